"""Turns the roads and the model's log of formats 1 to 4 into today's. Only a conversion uses it."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from datetime import date
from struct import iter_unpack
from typing import Any, Final, NamedTuple
from zlib import crc32

import msgspec
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import Segment
from hivewise.node.store.learn.cell_log import Changes, Debt, Entry, LogEnd, append_log
from hivewise.node.store.rows.new_map import (
    Described,
    LastMap,
    Road,
    Sighting,
    packed,
    set_aside_under,
)
from hivewise.node.store.rows.observation import RoadKey
from hivewise.node.store.rows.roads import put_roads
from hivewise.node.store.sqlite.database import Database, Row, unsealed

_WEEKDAY_SLOTS: Final = 96
_DAY_SHIFT: Final = 42
"""Of the 64 bits in which those formats' cells kept each observation."""


class _Place(NamedTuple):
    geographic: bool
    road: Segment
    slack_m: float = 0.0
    ways: object = None
    is_alone: bool = False
    twins: tuple[tuple[float, float, float], ...] = ()
    """Other roads between its junctions: how much further east and north, and how much longer."""


class _Described(msgspec.Struct, array_like=True):
    geographic: bool
    road: Segment
    later: tuple[_Place, ...] = ()
    lost_at: _Place | None = None
    is_placed: bool = True
    has_double: bool = False
    has_old_junctions: bool = False
    ways: object = None
    is_alone: bool = False
    twins: tuple[tuple[float, float, float], ...] = ()


class FormerMap(msgspec.Struct):
    """What formats 3 and 4 had found out about their last map."""

    segments: int = 0
    landmarks: list[_Place] = []
    moved: list[tuple[int, int, int | None]] = []
    waiting: list[tuple[int, int, dict[int, int]]] = []
    revision: int = 0
    """0 if release 0.5.0 searched it, which lost roads that it could have found."""


class FormerEntry(msgspec.Struct, array_like=True):
    segment: int
    slot: int
    waiting: int
    relearn_on: int = 0
    cell: msgspec.Raw = msgspec.Raw(b"\xc0")


def former_log(old: Database, end: LogEnd) -> list[FormerEntry]:
    """The last entry of each context. A damaged log has none."""
    blobs = [
        b or b""
        for (b,) in old.select("SELECT CAST(changes AS BLOB) FROM cell_log ORDER BY position")
    ]
    if crc32(b"".join(blobs)) != end.checksum:
        return []
    entries = (entry for blob in blobs for entry in msgpack.decode(blob, type=list[FormerEntry]))
    return list({(entry.segment, entry.slot): entry for entry in entries}.values())


def convert_roads(
    new: Database, rows: list[Row], digest: str, last: FormerMap
) -> dict[RoadKey, Road]:
    """Once the observations are in place. What the old release had matched is not matched again."""
    places = {(sent_as, generation): place for sent_as, generation, place in rows}
    moved = {(sent_as, generation): now for sent_as, generation, now in last.moved}
    clocks: defaultdict[RoadKey, list[int | None]] = defaultdict(list)
    for sent_as, generation, clock in new.select(
        "SELECT DISTINCT sent_as, generation, clock FROM trips WHERE typeof(sent_as) = 'integer'"
        " AND typeof(generation) = 'integer' AND typeof(clock) IN ('integer', 'null')"
    ):
        clocks[sent_as, generation].append(clock)
    roads, uses = dict[RoadKey, Road](), Counter[int]()
    for key, some in clocks.items():
        roads[key] = row = Road(aside=set_aside_under(key), clocks=tuple(some))
        if (place := places.get(key)) is None:
            continue
        if (now := moved.get(key, key[0])) is not None:
            row = replace(row, segment=now, heirs=((now, 1.0),), ids=((digest, now),))
        if content := unsealed(place):
            was = msgpack.decode(content, type=_Described)
            first = _Place(was.geographic, was.road, twins=was.twins)
            seen = was.lost_at or (*was.later, first)[0]
            road = seen.road if now is None else replace(seen.road, segment=now)
            uses[road.segment] += now is None
            name = f"lost {uses[road.segment]}" if now is None else digest
            sighting = Sighting(name, seen.geographic, road, packed(_twins(seen)))
            row = replace(
                row, described=Described(was.geographic, was.road, sighting, was.is_placed)
            )
        elif now is None:  # or it would be taken for the road that has its id now
            row = replace(row, ids=(("", key[0]),))
        roads[key] = row
    marks = packed([mark.road for mark in last.landmarks])
    landmarks = next((Sighting(digest, *mark[:2], marks) for mark in last.landmarks), None)
    put_roads(new, roads, LastMap((digest,) * bool(last.revision), "", last.segments, landmarks))
    return roads


def _twins(place: _Place) -> list[Segment]:
    """Their ids were not kept, so they get ones that no map is likely to have."""
    road = place.road
    return [
        replace(road, segment=id, x=road.x + east, y=road.y + north, length_m=road.length_m + more)
        for east, north, more in place.twins
        for id in [-(2**62) - crc32(repr((road, east, north, more)).encode())]
    ]


def convert_log(
    new: Database,
    entries: list[FormerEntry],
    roads: Mapping[RoadKey, Road],
    last: FormerMap,
    calendar: Calendar,
    by_old_calendar: frozenset[int],
) -> LogEnd:
    """Every road is left to be learned again, with its waiting counts."""
    filed = {key[0]: row.aside for key, row in roads.items() if not (row.described or row.ids)}
    filed |= {row.segment: row.segment for row in roads.values() if row.segment is not None}
    waiting = [(filed[e.segment], e.slot, e.waiting) for e in entries if e.segment in filed]
    for sent_as, generation, slots in last.waiting:
        if row := roads.get((sent_as, generation)):
            waiting += [(row.aside, slot, count) for slot, count in slots.items()]
    # A weekday's cell that still has a holiday's observations was guarded, and must be so again.
    calendars = dict.fromkeys(by_old_calendar, calendar)
    for entry in entries:
        if entry.segment in calendars and entry.slot < _WEEKDAY_SLOTS:
            own = calendars[entry.segment]
            calendars[entry.segment] = replace(own, holidays=own.holidays - _days(entry.cell))
    digests = {one: one.digest for one in {*calendars.values(), calendar}}
    segments = {segment for row in roads.values() for segment in row.filed_under}
    first = Changes[None]({s: Debt(True, digests[calendars.get(s, calendar)]) for s in segments})
    first.calendars = [*digests, calendar]
    return append_log(new, LogEnd(), first, (Entry(*one, 0, None) for one in waiting if one[2]))


def _days(cell: msgspec.Raw) -> set[date]:
    fields: Any = msgpack.decode(cell) or ()
    history = next((field for field in fields if isinstance(field, bytes)), b"")
    return {date.fromordinal(key >> _DAY_SHIFT) for (key,) in iter_unpack("<Q", history)}
