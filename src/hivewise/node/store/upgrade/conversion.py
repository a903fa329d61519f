"""Brings a store of an earlier format up to date.

The new store is built in a file of its own and then takes the old one's name. So a crash or a full
disk leaves the old store as it was, and the room that it takes is known beforehand.
"""

import logging
import re
import shutil
import sqlite3
from collections.abc import Iterator
from contextlib import closing, suppress
from datetime import UTC, date, datetime
from hashlib import blake2s
from pathlib import Path
from typing import Final
from zlib import crc32

import msgspec
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.api.device import Switches
from hivewise.model.areas import Area
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.context import WEATHERS, describe_slot
from hivewise.model.holdback import HoldBack, Leg
from hivewise.model.observation import Observation
from hivewise.model.offsets import offsets_of
from hivewise.node.store.learn.freshness import uptime_s
from hivewise.node.store.rider.settings import Wishes
from hivewise.node.store.rows.observation import time_of
from hivewise.node.store.rows.roads import Roads
from hivewise.node.store.rows.table import Trip, TripTable, count_trips, index_again, put_trips
from hivewise.node.store.sqlite.database import (
    READINGS,
    Database,
    Row,
    StoreDamaged,
    StoreUnwritable,
    explained,
    unsealed,
)
from hivewise.node.store.sqlite.schema import FORMAT, KEY_TABLES
from hivewise.node.store.store_state import State, kept_in
from hivewise.node.store.upgrade.former_rows import (
    FormerEntry,
    FormerMap,
    convert_log,
    convert_roads,
    former_log,
)

ROOM: Final = 1.6
"""Times the old file's size. With 100,000 trips the new one was 0.9 to 1.3 times as large."""
_ROAD_BYTES: Final = 4000
"""A road's row takes a page and more. The first commit describes each anew, with two journals."""
_LEAST_ROOM_BYTES: Final = 256 << 10
"""An empty store, its journal and the rider's controls."""

_FILE_ROW: Final = re.compile(r"\d{4}-[-\dT:.]+/-?\d+/[crsf]/[\d.e-]+/(?:(\d+)|(x[0-9a-f]{8}))")
"""The id that format 1 gave a file's row: its content, then its repeat or a hash of its own id."""
_MADE_ID: Final = re.compile(r"(?P<source>.+)/(?P<id>(?P<name>[0-9a-f]{16})/(?P<nth>\d{1,9}))")
"""The id that an import with a source gave a row that had none."""
_ROWS_A_JOIN: Final = 10_000
_ROWS_A_SORT: Final = 1_000_000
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
    needed = int(ROOM * old.size()) + _ROAD_BYTES * _count_roads(old, found) + _LEAST_ROOM_BYTES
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
            (_from_format_1 if found == 1 else _from_later_format)(old, new)
            _find_exits(new)
            index_again(new)
    except StoreUnwritable as error:
        raise StoreUnwritable(f"{error}; {advice}") from error


def _count_roads(old: Database, found: int) -> int:
    """In every format, the second column of a table of trips is their segment."""
    tables = ("filed", "recent") if found == 1 else ("trips",)
    columns = {table: old.select(f"PRAGMA table_info({table})")[1:2] for table in tables}
    each = (f"SELECT DISTINCT {one[1]} FROM {table}" for table in tables for one in columns[table])
    return len(old.select(" UNION ".join(each)))


def _find_exits(new: Database) -> None:
    """Earlier formats kept none, but a journey's legs were stored side by side."""
    roads = Roads(new, CityMap([]))
    seen = ((roads.now(key), row.seen.road) for key, row in roads.described().items() if row)
    streets = CityMap(replace(road, segment=id) for id, road in seen if id is not None)
    table = TripTable(new, roads, UTC)
    for first in range(1, table.last_number(), _ROWS_A_JOIN) if streets.segments else ():
        table.join(range(first, first + _ROWS_A_JOIN + 1), streets)
    roads.save()


class _LaterState(msgspec.Struct):
    """What formats 2 to 4 kept in their state, and this one does not."""

    calendar: Calendar = USUAL
    zones: tuple[str, ...] = ()
    by_old_calendar: frozenset[int] = frozenset()
    held: list[tuple[list[Leg], float, float, float, int]] = []
    """As format 2 had them. Their waits start again."""


def _from_later_format(old: Database, new: Database) -> None:
    tables = {name for (name,) in old.select("SELECT name FROM sqlite_master")}
    state, more = kept_in(old, "state", State), kept_in(old, "state", _LaterState)
    if state is None or more is None:
        if old.select("SELECT 1 FROM state UNION ALL SELECT 1 FROM trips LIMIT 1"):
            raise StoreDamaged(old.path, "its checksums do not match")
        return
    _copy_trips(old, new)
    digest, last, columns = state.map_digest, FormerMap(), "segment, 0, place"
    if "last_map" in tables:
        digest, columns = "", "*"
        if found := kept_in(old, "last_map", FormerMap):
            digest, last = old.select("SELECT digest FROM last_map")[0][0].partition("/")[0], found
    roads = convert_roads(new, old.select(f"SELECT {columns} FROM roads"), digest, last)
    calendar = more.calendar
    for zone in more.zones[-1:]:
        with suppress(ValueError):
            calendar = replace(calendar, zone=zone, offsets=offsets_of(zone))
    log = convert_log(new, former_log(old, state.log), roads, last, calendar, more.by_old_calendar)
    (held := HoldBack(b"")).add((leg for legs, *_ in more.held for leg in legs), uptime_s())
    state = replace(state, has_old_holes=state.erased > 0)
    replace(state, revision=0, log=log, held=state.held + held.trips).save(new)


def _copy_trips(old: Database, new: Database) -> None:
    """A row's number and content stay as they are, since erases' fingerprints are made of them."""
    for rows in old.stream("SELECT * FROM trips"):
        put_trips(new, [_with_source(Trip(*row)) for row in rows])
    # Only a further key showed that a row had also been sent under a shorter id.
    keys = " UNION ALL ".join(f"SELECT * FROM {table} WHERE key < 0" for table in KEY_TABLES)
    for rows in old.stream(f"SELECT key, number, id FROM ({keys}) CROSS JOIN trips USING (number)"):
        for key, number, id in rows:
            if isinstance(id, str) and key != ~crc32(id.encode()):
                ends = (id.split("/", n)[-1].removesuffix(".0") for n in range(id.count("/") + 1))
                for alias in (name for end in ends for name in (end, f"{end}.0")):
                    if key == ~crc32(alias.encode()):
                        new.select("UPDATE trips SET alias = ? WHERE number = ?", alias, number)
    if "copy" in {column[1] for column in old.select("PRAGMA table_info(trips)")}:
        _number_by_moment(new)
    else:
        _number_copies(new)


def _with_source(trip: Trip) -> Trip:
    """Those formats put the source before the id. Only an id that they made shows where."""
    if not isinstance(trip.id, str) or "/" not in trip.id or not trip.content():
        return trip
    if not (made := _MADE_ID.fullmatch(trip.id)):
        return replace(trip, source="")
    time = time_of(trip.time, None, None).isoformat()
    text = f"{time}/{trip.sent_as}/{WEATHERS[trip.weather]}/{trip.seconds}"
    # Otherwise it was made under another map or clock, or is an app's own that only looks made.
    is_sure = blake2s(text.encode(), digest_size=8).hexdigest() == made["name"]
    alias = None if is_sure else trip.id
    return replace(trip, source=made["source"], id=made["id"], nth=int(made["nth"]), alias=alias)


def _equal_rows(new: Database, having: str) -> Iterator[list[Trip]]:
    """Groups of rows with equal content. A part at a time, as SQLite sorts them in memory."""
    parts = count_trips(new) // _ROWS_A_SORT + 1
    for part in range(parts):
        for (numbers,) in new.select(
            f"SELECT group_concat(number) FROM trips WHERE checksum % {parts} = {part}"
            f" GROUP BY checksum, time, sent_as, generation HAVING {having}"
        ):
            rows = new.select(f"SELECT * FROM trips WHERE number IN ({numbers}) ORDER BY number")
            yield [Trip(*row) for row in rows]


def _number_copies(new: Database) -> None:
    for equal in _equal_rows(new, "count(*) > 1"):
        put_trips(new, [replace(trip, copy=copy) for copy, trip in enumerate(equal)])


def _number_by_moment(new: Database) -> None:
    """Format 4 numbered a file's equal rows by the city's clock, which repeats an hour."""
    if len(new.select("SELECT DISTINCT clock FROM trips WHERE clock NOT NULL LIMIT 2")) < 2:
        return
    for equal in _equal_rows(new, "min(clock) < max(clock)"):
        for trip in equal:
            others = [other for other in equal if other.clock != trip.clock]
            repeat = trip.repeat - sum(0 < other.repeat < trip.repeat for other in others)
            nths = [other.nth for other in others if other.nth and other.source == trip.source]
            nth = trip.nth and trip.nth - sum(other < trip.nth for other in nths)
            put_trips(new, [replace(trip, repeat=repeat, nth=nth)])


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
            put_trips(new, list(map(_with_source, trips)))
            count += len(rows)
    _number_copies(new)
    roads = convert_roads(new, [], "", FormerMap())
    waiting = {
        (segment, slot): len(cell[2])
        for rows in old.stream("SELECT changes FROM cells ORDER BY position")
        for (blob,) in rows
        for segment, slot, cell in _FORMER_CELLS.decode(blob)
    }
    entries = [FormerEntry(*at, count) for at, count in waiting.items()]
    log = convert_log(new, entries, roads, FormerMap(), USUAL, frozenset())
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
        trip.sent = 1
    elif not (from_file := _FILE_ROW.fullmatch(id)):
        trip.id = id
    elif from_file[1]:
        trip.repeat = int(from_file[1])
    else:
        trip.id = f"imported/{from_file[2]}"
    return trip
