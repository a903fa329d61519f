"""Adds up the legs of one vehicle on roads that are now parts of one road."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from datetime import datetime
from math import inf
from typing import Final, NamedTuple

from hivewise.model.citymap import Successor, junctions
from hivewise.model.observation import Observation
from hivewise.model.pieces import LONGEST_LEG_S
from hivewise.node.store.rows.observation import RoadKey, Trip
from hivewise.node.store.rows.roads import Roads

_LEAST_COVERED: Final = 0.3
"""A smaller part of a joined road says too little of the whole, and its stops would be scaled."""
_MOSTLY: Final = 2 / 3
"""A time that was mostly spent on another road says less still, and must cover so much."""
_SEAMLESS_S: Final = 2
_ROUNDING_S: Final = 60
"""Many logs give a leg's start in whole minutes."""
_MOST_AT_ONCE: Final = 64
"""Vehicles on one joined road whose legs are matched up. It bounds the work for each leg."""


class Part(NamedTuple):
    """A leg on a road that is now only a part of its heir."""

    leg: Observation
    trip: Trip
    heir: Successor


def passages(parts: list[Part], roads: Roads) -> Iterator[tuple[list[Part], float]]:
    """Those that count, each with the time that it gives for the whole road."""
    groups: defaultdict[object, list[Part]] = defaultdict(list)
    for part in parts:
        groups[part.heir.segment, part.trip.source, part.trip.journey, part.trip.mode].append(part)
    latest = _latest(parts)
    found, alone = list[list[Part]](), defaultdict[object, list[Part]](list)
    for group in groups.values():
        for passage in _linked(
            group, roads, LONGEST_LEG_S if group[0].trip.journey else _ROUNDING_S
        ):
            if len(passage) > 1:
                found.append(passage)
            else:  # a log may give each leg a journey of its own, or each road a source
                alone[passage[0].heir.segment, passage[0].trip.mode] += passage
    for group in alone.values():
        found += _linked(group, roads, _ROUNDING_S, _may_be_rounded)
    for passage in found:
        covers = sum(part.heir.covers for part in passage)
        is_its_own = any(part.heir.share >= _MOSTLY for part in passage)
        last = passage[0].heir.segment, max(part.trip.number for part in passage)
        waits = last in latest and _goes_on(passage, roads)
        if covers >= (_LEAST_COVERED if is_its_own else _MOSTLY) and not waits:
            yield passage, sum(part.leg.seconds * part.heir.share for part in passage) / covers


def _may_be_rounded(part: Part) -> bool:
    return not (part.leg.time.second or part.leg.time.microsecond)


def _linked(
    parts: list[Part], roads: Roads, gap_s: float, is_loose: Callable[[Part], bool] = bool
) -> list[list[Part]]:
    """Legs that follow each other exactly go first, or a stray one would shift every later pair."""
    keys = {part.trip.road for part in parts}
    names = {key: _road(key, roads) for key in keys}
    if (whole := len(set(names.values()))) == 1:
        return [[part] for part in parts]
    upstream = _upstream(keys, roads)

    def takes(passage: list[Part], part: Part) -> bool:
        road, time = part.trip.road, part.leg.wall_time
        return not any(
            names[p.trip.road] == names[road]
            or ((road, p.trip.road) in upstream and p.leg.wall_time < time)
            for p in passage
        )

    def link(some: Iterable[Part], early_s: float, late_s: float) -> list[list[Part]]:
        found: list[list[Part]] = []
        ends_s: dict[int, float] = {}  # of those under way, by their places in `found`
        for part in sorted(some, key=lambda p: (p.leg.wall_time, p.leg.seconds, p.heir.covers)):
            now_s = (part.leg.wall_time - datetime.min).total_seconds()
            ends_s = {n: s for n, s in list(ends_s.items())[-_MOST_AT_ONCE:] if now_s - s <= late_s}
            nearest = sorted((abs(now_s - s), n) for n, s in ends_s.items() if s - now_s <= early_s)
            place = next((n for _, n in nearest if takes(found[n], part)), len(found))
            if place == len(found):
                found.append([])
            found[place].append(part)
            ends_s[place] = max(ends_s.get(place, 0), now_s + part.leg.seconds)
        return found

    exact = link(parts, _SEAMLESS_S, _SEAMLESS_S)
    settled, left = list[list[Part]](), list[Part]()
    for passage in exact:
        if len(passage) < whole and all(map(is_loose, passage)):
            left += passage
        else:
            settled.append(passage)
    return settled + link(left, inf, gap_s)


def _upstream(keys: set[RoadKey], roads: Roads) -> set[tuple[RoadKey, RoadKey]]:
    """The pairs of which the first leads to the second, and not round a loop the other way too."""
    rows = ((key, roads.row(key)) for key in keys)
    ends = {key: junctions(row.described.road) for key, row in rows if row and row.described}
    pairs = set[tuple[RoadKey, RoadKey]]()
    for first in ends:
        for key in (reached := [first]):
            reached += [k for k in ends if ends[k][0] == ends[key][1] and k not in reached]
        pairs.update((first, key) for key in reached[1:])
    return {(a, b) for a, b in pairs if (b, a) not in pairs}


def _latest(parts: list[Part]) -> set[tuple[int, int]]:
    """The segment and number of each leg after which only legs of the same hour have arrived."""
    found, spans = set[tuple[int, int]](), dict[int, tuple[int, int]]()
    for part in sorted(parts, key=lambda part: -part.trip.number):
        segment, time = part.heir.segment, part.trip.time
        first, last = spans.get(segment, (time, time))
        spans[segment] = min(first, time), max(last, time)
        if max(time - first, last - time) <= LONGEST_LEG_S * 1_000_000:
            found.add((segment, part.trip.number))
    return found


def _goes_on(passage: list[Part], roads: Roads) -> bool:
    """Whether a named journey turned into a further part, and lacks that leg.

    While it is among the latest, it waits for that. Otherwise one that is sent a leg at a time
    would first be published with one part's pace, and then corrected.
    """
    if not passage[0].trip.journey:
        return False
    driven, segment = {_road(part.trip.road, roads) for part in passage}, passage[0].heir.segment
    exits = (roads.exit_of(part.trip.road, part.trip.exit) for part in passage)
    return segment in roads.joined_into(e for e in exits if e and _road(e, roads) not in driven)


def _road(key: RoadKey, roads: Roads) -> object:
    """A road has a row for each id and each survey that it was driven under."""
    return key if (now := roads.now(key)) is None else now
