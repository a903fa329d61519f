"""Adds up the legs of one vehicle on roads that are now parts of one road."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Final, NamedTuple

from hivewise.model.citymap import Successor
from hivewise.model.observation import Observation
from hivewise.model.pieces import LONGEST_LEG_S
from hivewise.node.store.roads import Roads
from hivewise.node.store.trip import RoadKey, Trip

_LEAST_COVERED: Final = 0.3
"""A smaller part of a joined road says too little of the whole, and its stops would be scaled."""
_MOSTLY: Final = 2 / 3
"""A time that was mostly spent on another road says less still, and must cover so much."""
_ROUNDING_S: Final = 60
"""Many logs give a leg's start in whole minutes."""
_MOST_AT_ONCE: Final = 64
"""Vehicles on one joined road whose legs are matched up. It bounds the work for each leg."""


class Part(NamedTuple):
    """A leg on a road that is now only a part of its heir."""

    leg: Observation
    trip: Trip
    heir: Successor


def passages(parts: Iterable[Part], roads: Roads) -> Iterator[tuple[list[Part], float]]:
    """Those that count, each with the time that it gives for the whole road."""
    groups: defaultdict[object, list[Part]] = defaultdict(list)
    for part in parts:
        groups[part.heir.segment, vehicle_of(part.trip)].append(part)
    for passage in (one for group in groups.values() for one in _linked(group, roads)):
        covers = sum(part.heir.covers for part in passage)
        is_its_own = any(part.heir.share >= _MOSTLY for part in passage)
        if covers >= (_LEAST_COVERED if is_its_own else _MOSTLY) and not _goes_on(passage, roads):
            yield passage, sum(part.leg.seconds * part.heir.share for part in passage) / covers


def vehicle_of(trip: Trip) -> object:
    """Legs that differ in this are never added up."""
    return trip.source, trip.journey, trip.mode


def _linked(parts: list[Part], roads: Roads) -> list[list[Part]]:
    found: list[dict[object, Part]] = []
    under_way: list[dict[object, Part]] = []
    gap_s = LONGEST_LEG_S if parts[0].trip.journey else _ROUNDING_S

    def reaches(earlier: Part, part: Part) -> bool:
        apart = part.leg.wall_time - earlier.leg.wall_time
        return apart.total_seconds() <= earlier.leg.seconds + gap_s

    for part in sorted(parts, key=lambda p: (p.leg.wall_time, p.leg.seconds, p.heir.covers)):
        road = _road(part.trip.road, roads)
        under_way = [
            some
            for some in under_way[-_MOST_AT_ONCE:]
            if any(reaches(earlier, part) for earlier in some.values())
        ]
        if (passage := next((some for some in under_way if road not in some), None)) is None:
            found.append(passage := {})
            under_way.append(passage)
        passage[road] = part
    return [list(passage.values()) for passage in found]


def _goes_on(passage: list[Part], roads: Roads) -> bool:
    """Whether a named journey turned into a further part, and lacks that leg.

    It counts once it has. Otherwise one that is sent a leg at a time would first be published with
    one part's pace, and then corrected.
    """
    if not passage[0].trip.journey:
        return False
    driven, segment = {_road(part.trip.road, roads) for part in passage}, passage[0].heir.segment
    exits = (roads.exit_of(part.trip.road, part.trip.exit) for part in passage)
    return segment in roads.joined_into(e for e in exits if e and _road(e, roads) not in driven)


def _road(key: RoadKey, roads: Roads) -> object:
    """A road has a row for each id and each survey that it was driven under."""
    return key if (now := roads.now(key)) is None else now
