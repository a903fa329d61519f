"""What a store knows about itself, and how a store of format 1 comes to know it."""

import re
from datetime import date, datetime
from typing import Final

import msgspec
from msgspec import msgpack

from hivewise.api.device import Switches
from hivewise.model.areas import Area
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.context import describe_slot
from hivewise.model.holdback import HeldTrip
from hivewise.model.observation import Observation
from hivewise.node.store.cell_log import Entry, LogEnd, append_log
from hivewise.node.store.controls import Wishes
from hivewise.node.store.database import (
    FORMAT,
    SCHEMA,
    Database,
    Row,
    StoreDamaged,
    explained,
    sealed,
    unsealed,
)
from hivewise.node.store.trip_table import Trip, TripTable

_FILE_ROW: Final = re.compile(r"\d{4}-[-\dT:.]+/-?\d+/[crsf]/[\d.e-]+/(?:(\d+)|(x[0-9a-f]{8}))")
"""The id that format 1 gave a file's row: its content, then its repeat or a hash of its own id."""


class State(msgspec.Struct, frozen=True):
    """Written in every commit, twice, so that one damaged copy loses nothing."""

    today: date
    wishes: Wishes
    emptied: int = 0
    erased: int = 0
    """These two say how far the store has obeyed `Wishes`. An old copy of it is behind."""
    version: int = 0
    count: int = 0
    revision: int = 0
    calendar: Calendar = USUAL
    """The rules under which the cells were learned."""
    map_digest: str = ""
    log: LogEnd = LogEnd()
    held: tuple[HeldTrip, ...] = ()
    scrub_due: bool = False

    def save(self, database: Database) -> None:
        value = sealed(msgpack.encode(self))
        database.put("state", [(1, value), (2, value)])


def load_state(database: Database) -> State | None:
    """None for a new store. One of format 1 is brought up to date, in a single commit."""
    with explained(database.path):
        if database.check() < FORMAT:
            with database.transaction():
                _migrate(database).save(database)
        for (value,) in database.select("SELECT CAST(value AS BLOB) FROM state"):
            if content := unsealed(value):
                return msgpack.decode(content, type=State)
    if database.select("SELECT 1 FROM state UNION ALL SELECT 1 FROM trips LIMIT 1"):
        raise StoreDamaged(database.path, "its checksums do not match")
    return None


class _FormerState(msgspec.Struct):
    today: date = date.min
    version: int = 0
    sharing: bool = True
    areas: tuple[Area, ...] = ()


_FORMER_CELLS: Final = msgpack.Decoder(list[tuple[int, int, tuple[object, float, list[object]]]])


def _migrate(database: Database) -> State:
    """The cells are left to be learned again, so trips that an erase had retired count again."""
    for statement in SCHEMA:
        database.select(statement)
    table, count = TripTable(database), 0
    for name in ("filed", "recent"):
        after = 0
        sql = f"SELECT rowid, * FROM {name} WHERE rowid > ? ORDER BY rowid LIMIT 10000"
        while rows := database.select(sql, after):
            table.put([_trip(database, row, count + n) for n, row in enumerate(rows, 1)])
            after, count = rows[-1][0], count + len(rows)
    waiting = {
        (segment, slot): len(cell[2])
        for (blob,) in database.select("SELECT changes FROM cells ORDER BY position")
        for segment, slot, cell in _FORMER_CELLS.decode(blob)
    }
    log = append_log(database, LogEnd(), (Entry(*at, n, 0, None) for at, n in waiting.items() if n))
    settings = {row[0]: row[1] for row in database.select("SELECT * FROM settings")}
    former = msgpack.decode(settings.get("state", b"\x80"), type=_FormerState)
    switches = msgspec.json.decode(settings.get("switches", b"{}"), type=Switches)
    database.select("DROP VIEW observations")
    for name in ("filed", "recent", "cells", "spent", "settings"):
        database.select(f"DROP TABLE {name}")
    database.select(f"PRAGMA user_version = {FORMAT}")
    database.select("INSERT INTO roads SELECT DISTINCT segment, NULL FROM trips")
    wishes = Wishes(
        share=former.sharing,
        relay=switches.relay,
        suspended=bool(switches.suspended),
        areas=former.areas,
    )
    return State(former.today, wishes, version=former.version, count=count, log=log, scrub_due=True)


def _trip(database: Database, row: Row, number: int) -> Trip:
    _, id, segment, slot, time, seconds = row
    try:
        weather = describe_slot(slot)[2]
        trip = Trip.of(Observation(segment, datetime.fromisoformat(time), weather, seconds))
    except (ValueError, TypeError, IndexError) as error:
        raise StoreDamaged(database.path, f"a trip cannot be read ({error})") from None
    trip.number = number
    if id is None:
        trip.sent = True
    elif not (from_file := _FILE_ROW.fullmatch(id)):
        trip.id = id
    elif from_file[1]:
        trip.repeat = int(from_file[1])
    else:
        trip.id = f"imported/{from_file[2]}"
    return trip
