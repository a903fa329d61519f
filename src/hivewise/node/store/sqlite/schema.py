"""The tables of the store's present format. docs/store.md says what each column means."""

from typing import Final

FORMAT: Final = 5
KEY_TABLES: Final = ("keys_new", "keys_middle", "keys_old")
SCHEMA: Final = (
    # Every commit changes this and the file's header, so it lies next to that.
    "CREATE TABLE latest (copy INTEGER PRIMARY KEY, value BLOB)",
    "CREATE TABLE state (copy INTEGER PRIMARY KEY, value BLOB)",
    "CREATE TABLE trips (number INTEGER PRIMARY KEY, sent_as INTEGER, time INTEGER,"
    " weather INTEGER, seconds REAL, checksum INTEGER, id TEXT, repeat INTEGER, sent INTEGER,"
    " generation INTEGER, copy INTEGER, clock INTEGER, source TEXT, nth INTEGER, alias TEXT,"
    " mode TEXT, journey TEXT, paused INTEGER, exit INTEGER)",
    *(
        f"CREATE TABLE {name} (key INTEGER, number INTEGER, PRIMARY KEY (key, number))"
        " WITHOUT ROWID"
        for name in KEY_TABLES
    ),
    "CREATE TABLE roads (sent_as INTEGER, generation INTEGER, segment INTEGER, value BLOB,"
    " PRIMARY KEY (sent_as, generation)) WITHOUT ROWID",
    "CREATE TABLE last_map (value BLOB)",
    "CREATE TABLE cell_log (position INTEGER PRIMARY KEY, changes BLOB)",
)
NAME: Final = "coalesce(nullif(source, '') || '/', '') || id"
"""`Trip.name`, in SQL."""
