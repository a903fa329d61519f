"""Brings a store of an earlier format up to date.

The new store is built in a file of its own and then takes the old one's name. So a crash or a full
disk leaves the old store as it was, and the room that it takes is known beforehand.
"""

import logging
import re
import shutil
import sqlite3
from contextlib import closing, suppress
from datetime import date, datetime
from itertools import chain, groupby
from operator import itemgetter
from pathlib import Path
from typing import Final

import msgspec
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.api.device import Switches
from hivewise.model.areas import Area
from hivewise.model.context import describe_slot
from hivewise.model.observation import Observation
from hivewise.node.store.cell_log import Entry, LogEnd, append_log
from hivewise.node.store.controls import Wishes
from hivewise.node.store.database import (
    FORMAT,
    KEY_TABLES,
    READINGS,
    Database,
    Row,
    StoreDamaged,
    StoreUnwritable,
    explained,
    unsealed,
)
from hivewise.node.store.store_state import State
from hivewise.node.store.trip_table import Trip, put_trips

ROOM: Final = 1.6
"""Times the old file's size. With 100,000 trips the new one was 0.9 to 1.3 times as large."""
_LEAST_ROOM_BYTES: Final = 256 << 10
"""An empty store, its journal and the rider's controls."""

_FILE_ROW: Final = re.compile(r"\d{4}-[-\dT:.]+/-?\d+/[crsf]/[\d.e-]+/(?:(\d+)|(x[0-9a-f]{8}))")
"""The id that format 1 gave a file's row: its content, then its repeat or a hash of its own id."""
_FORMER_CELLS: Final = msgpack.Decoder(list[tuple[int, int, tuple[object, float, list[object]]]])

_log = logging.getLogger(__name__)


def load_state(database: Database) -> State | None:
    """None for a new store. One of an earlier format is converted first."""
    with explained(database.path):
        _drop_foreign_log(database)
        if (found := database.check()) < FORMAT:
            _convert(database, found)
        return State.load(database)


def _drop_foreign_log(database: Database) -> None:
    """Nothing ties an earlier format's log to its file, which may be an older copy put back.

    Together they are then damaged or miscounted, where the file alone is sound.
    """
    path, log = database.path, database.log
    if not (path.exists() and path.stat().st_size and log.exists() and log.stat().st_size):
        return
    for _ in range(READINGS):
        if not (_adds_up(path, "mode=ro") is False and _adds_up(path, "immutable=1")):
            return
        database.read_through()
    _log.warning("%s is of another copy of the store, and is left out", log)
    log.unlink()


def _adds_up(path: Path, how: str) -> bool | None:
    """None where that cannot be told. Neither file is changed."""
    with closing(sqlite3.connect(f"{path.resolve().as_uri()}?{how}", uri=True)) as connection:
        try:
            if connection.execute("PRAGMA quick_check(1)").fetchone() != ("ok",):
                return False
            (rows,) = connection.execute("SELECT count(*) FROM trips").fetchone()
            for (value,) in connection.execute("SELECT CAST(value AS BLOB) FROM state"):
                with suppress(msgspec.DecodeError):
                    return bool(msgpack.decode(unsealed(value) or b"")["count"] == rows)
        except sqlite3.OperationalError:  # format 1, or a disk that fails
            return None
        except sqlite3.DatabaseError:
            return False
    return not rows


def _convert(old: Database, found: int) -> None:
    needed = int(ROOM * old.size()) + _LEAST_ROOM_BYTES
    advice = (
        f"converting it from format {found} to {FORMAT} needs {needed / 1e6:,.1f} MB free."
        " Nothing was changed, so the release that wrote it can still open it"
    )
    old.drop_draft()  # one that a crash left would count against the room
    if (free := shutil.disk_usage(old.path.parent).free) < needed:
        raise StoreUnwritable(f"the disk of {old.path} has {free / 1e6:,.1f} MB free, and {advice}")
    _log.info("converting %s from format %d to %d", old.path, found, FORMAT)
    try:
        with old.replacement() as new:
            {1: _from_format_1, 2: _from_format_2, 3: _from_format_3}[found](old, new)
            _number_copies(new)
            if state := State.load(new):  # those releases could store a wrong model
                replace(state, revision=0).save(new)
    except StoreUnwritable as error:
        raise StoreUnwritable(f"{error}; {advice}") from error


def _number_copies(new: Database) -> None:
    """Equal trips have equal keys, which are in order already. The keys of ids are negative."""
    keys = " UNION ".join(f"SELECT key, number FROM {table} WHERE key >= 0" for table in KEY_TABLES)
    rows = chain.from_iterable(new.stream(f"{keys} ORDER BY key, number"))
    for _, equal in groupby(rows, itemgetter(0)):
        for copy, (_, number) in enumerate(equal):
            if copy:
                new.select("UPDATE trips SET copy = ? WHERE number = ?", copy, number)


def _from_format_3(old: Database, new: Database) -> None:
    _copy(old, new, {"trips": "*, 0, NULL", "roads": "*", "last_map": "*"})


def _from_format_2(old: Database, new: Database) -> None:
    """Format 2 had one generation of each road, described as on the last map that had it."""
    _copy(old, new, {"trips": "*, 0, 0, NULL", "roads": "segment, 0, place"})


def _copy(old: Database, new: Database, tables: dict[str, str]) -> None:
    """Those columns of those tables, and the tables that have never changed."""
    for table, columns in (tables | dict.fromkeys((*KEY_TABLES, "cell_log", "state"), "*")).items():
        for rows in old.stream(f"SELECT {columns} FROM {table}"):
            new.put(table, rows)


class _FormerState(msgspec.Struct):
    today: date = date.min
    version: int = 0
    sharing: bool = True
    areas: tuple[Area, ...] = ()


def _from_format_1(old: Database, new: Database) -> None:
    """The cells are left to be learned again, so trips that an erase had retired count again."""
    count = 0
    for table in ("filed", "recent"):
        for rows in old.stream(f"SELECT * FROM {table} ORDER BY rowid"):
            trips = [_trip(old, row, count + n) for n, row in enumerate(rows, 1)]
            put_trips(new, trips, KEY_TABLES[-1])
            count += len(rows)
    new.select("INSERT INTO roads SELECT DISTINCT sent_as, 0, NULL FROM trips")
    waiting = {
        (segment, slot): len(cell[2])
        for rows in old.stream("SELECT changes FROM cells ORDER BY position")
        for (blob,) in rows
        for segment, slot, cell in _FORMER_CELLS.decode(blob)
    }
    log = append_log(new, LogEnd(), (Entry(*at, n, 0, None) for at, n in waiting.items() if n))
    settings = {row[0]: row[1] for row in old.select("SELECT * FROM settings")}
    former = msgpack.decode(settings.get("state", b"\x80"), type=_FormerState)
    switches = msgspec.json.decode(settings.get("switches", b"{}"), type=Switches)
    wishes = Wishes(
        share=former.sharing,
        relay=switches.relay,
        suspended=bool(switches.suspended),
        areas=former.areas,
    )
    State(former.today, wishes, version=former.version, count=count, log=log).save(new)


def _trip(old: Database, row: Row, number: int) -> Trip:
    id, segment, slot, time, seconds = row
    try:
        weather = describe_slot(slot)[2]
        trip = Trip.of(Observation(segment, datetime.fromisoformat(time), weather, seconds))
    except (ValueError, TypeError, IndexError) as error:
        raise StoreDamaged(old.path, f"a trip cannot be read ({error})") from None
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
