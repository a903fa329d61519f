"""The tables of the store's present format."""

from typing import Final

FORMAT: Final = 4
KEY_TABLES: Final = ("keys_new", "keys_middle", "keys_old")
SCHEMA: Final = (
    "CREATE TABLE trips (number INTEGER PRIMARY KEY, sent_as INTEGER, time INTEGER,"
    " weather INTEGER, seconds REAL, checksum INTEGER, id TEXT, repeat INTEGER, sent INTEGER,"
    " generation INTEGER, copy INTEGER, clock INTEGER)",
    *(
        f"CREATE TABLE {name} (key INTEGER, number INTEGER, PRIMARY KEY (key, number))"
        " WITHOUT ROWID"
        for name in KEY_TABLES
    ),
    "CREATE TABLE roads (segment INTEGER, generation INTEGER, place BLOB,"
    " PRIMARY KEY (segment, generation)) WITHOUT ROWID",
    "CREATE TABLE last_map (digest TEXT, value BLOB)",
    "CREATE TABLE cell_log (position INTEGER PRIMARY KEY, changes BLOB)",
    "CREATE TABLE state (copy INTEGER PRIMARY KEY, value BLOB)",
)
