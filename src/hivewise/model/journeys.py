"""Puts a device's legs together into journeys, and finds the turn at the end of each leg.

A journey ends where the app says that it does, or where the rider may have stood for 5 minutes. A
gap in its legs is no end, as long as the rider can have been on the way throughout.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from math import inf
from typing import Final
from zlib import crc32

from msgspec.structs import replace

from hivewise.model.citymap import junctions
from hivewise.model.holdback import FEWEST_LEGS, STOP_S
from hivewise.model.loose_legs import FASTEST_M_S, Streets, between_m
from hivewise.model.observation import Observation
from hivewise.model.pieces import LONGEST_LEG_S, MOST_AT_ONCE, Driven, Piece, find_pieces

UNNAMED: Final = 0
_CRAWL_M_S: Final = 1.0
"""The app says that a named journey went on, so its gaps may have been crossed this slowly."""
_MINUTE_S: Final = 60.0
"""Some apps give whole minutes, so a leg may seem to begin this long before the last one ended."""
_SEAMLESS_S: Final = 2.0
"""With no name, only a leg that begins as another ends is surely the same vehicle's."""


def journey_of(o: Observation) -> int:
    """A number for the journey that the app named, which is the same at every start."""
    return UNNAMED if o.journey is None else 1 + crc32(repr((o.source, o.journey)).encode())


def find_journeys(legs: Iterable[Driven], city: Streets) -> list[Piece]:
    """Every leg is in one of these. Those of under `FEWEST_LEGS` legs have no ends to hide."""
    by_name: defaultdict[int, list[Driven]] = defaultdict(list)
    for leg in legs:
        by_name[leg[3]].append(leg)
    found, unnamed = [], by_name.pop(UNNAMED, [])
    for named in by_name.values():
        for journey in _across_gaps(find_pieces(named, city.segments), city, _CRAWL_M_S, 1):
            if len({leg[1] for leg in journey.legs}) >= FEWEST_LEGS:
                found.append(journey)
            else:  # a log that gives each leg a name of its own must still have its ends hidden
                unnamed += journey.legs
    return found + _across_gaps(find_pieces(unnamed, city.segments), city, inf, 2)


def _across_gaps(
    pieces: list[Piece], city: Streets, slowest_m_s: float, fewest_legs: int
) -> list[Piece]:
    """Joins those that have enough legs, and whose times tell which way they went."""
    apart: list[Piece] = []
    joined: list[Piece] = []
    for piece in sorted(pieces, key=lambda piece: piece.legs[0]):
        if len(piece.legs) < fewest_legs or not (piece.is_timed or len(piece.legs) == 1):
            apart.append(piece)
            continue
        for earlier in joined[-MOST_AT_ONCE:]:
            if _went_on(earlier.legs[-1], piece.legs[0], city, slowest_m_s):
                earlier.legs += piece.legs
                earlier.destination = piece.destination
                break
        else:
            joined.append(piece)
    return apart + joined


def _went_on(leg: Driven, later: Driven, city: Streets, slowest_m_s: float) -> bool:
    apart_s = later[0] - leg[0]
    gap_s = apart_s - leg[2]
    if gap_s < -_MINUTE_S or not 0 < apart_s < LONGEST_LEG_S:
        return False
    gap_m = max(between_m(city, leg, later), 0)
    return gap_m <= FASTEST_M_S * apart_s and gap_s - gap_m / slowest_m_s < STOP_S


def with_exits(batch: Sequence[Observation], city: Streets) -> list[Observation]:
    """The same, with `next_segment` filled in wherever the next leg is in the batch too."""
    by_journey: defaultdict[object, list[int]] = defaultdict(list)
    for place, o in enumerate(batch):
        by_journey[o.source, o.journey, o.mode].append(place)
    filled, times = list(batch), [o.wall_time for o in batch]
    for places in by_journey.values():
        for place, after in pairwise(sorted(places, key=times.__getitem__)):
            o, apart_s = batch[place], (times[after] - times[place]).total_seconds()
            if o.journey is None:
                follows = apart_s > 0 and abs(apart_s - o.seconds) <= _SEAMLESS_S
            else:
                follows = apart_s - o.seconds < STOP_S
            if follows and o.next_segment is None and _meet(city, o, batch[after]):
                filled[place] = replace(o, next_segment=batch[after].segment)
    return filled


def _meet(city: Streets, one: Observation, other: Observation) -> bool:
    road, next_road = city.segments.get(one.segment), city.segments.get(other.segment)
    if road is None or next_road is None or one.segment == other.segment:
        return False
    return not set(junctions(road)).isdisjoint(junctions(next_road))
