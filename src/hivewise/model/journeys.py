"""Puts a device's legs together into journeys, and finds the turn at the end of each leg.

A journey ends where the app says that it does, or where the rider may have stood for 5 minutes. A
gap in its legs is no end, as long as the rider can have been on the way throughout.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from datetime import datetime, timedelta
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
_MINUTE: Final = timedelta(minutes=1)
_SEAMLESS_S: Final = 2.0
"""With no name, only a leg that begins as another ends is surely the same vehicle's."""


def journey_of(source: str | None, journey: str | None, is_ride: bool = False) -> int:
    """A number for the journey that the app named, which is the same at every start.

    A ride's is negative. It is known to be a whole journey, so it has ends however short it is.
    """
    number = UNNAMED if journey is None else 1 + crc32(repr((source, journey)).encode())
    return -number if is_ride else number


def find_journeys(legs: Iterable[Driven], city: Streets) -> list[Piece]:
    """Every leg is in one of these. Of those under `FEWEST_LEGS` legs, only rides have ends."""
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
        if batch[places[0]].journey is None and all(_is_whole_minute(times[n]) for n in places):
            for place, after in _following_by_minutes(batch, places, times, city):
                if batch[place].next_segment is None:
                    filled[place] = replace(batch[place], next_segment=batch[after].segment)
    return filled


def _is_whole_minute(time: datetime) -> bool:
    return not (time.second or time.microsecond)


def _following_by_minutes(
    batch: Sequence[Observation], places: list[int], times: list[datetime], city: Streets
) -> Iterator[tuple[int, int]]:
    """Each leg and its next. Whole minutes do not put legs in order, so the map must.

    The next is the only one that leaves its junction in a minute in which it may have ended.
    """
    leaving: dict[tuple[int, int], int | None] = {}
    endings = []
    for place in places:
        if road := city.segments.get(batch[place].segment):
            minute = (times[place] - datetime.min) // _MINUTE
            start = road.from_node, minute
            leaving[start] = None if start in leaving else place
            endings.append((place, road.to_node, minute + int(batch[place].seconds // _MINUTE_S)))
    following: dict[int, int] = {}
    for place, junction, minute in endings:
        found = {leaving.get((junction, minute), place), leaving.get((junction, minute + 1), place)}
        if len(found := found - {place}) == 1 and (after := found.pop()) is not None:
            following[place] = after
    for first in sorted(following.keys() - following.values()):
        row = [first]
        while row[-1] in following:
            row.append(following.pop(row[-1]))
        if times[first] < times[row[-1]]:  # legs that all have one time may be several vehicles'
            yield from pairwise(row)


def _meet(city: Streets, one: Observation, other: Observation) -> bool:
    road, next_road = city.segments.get(one.segment), city.segments.get(other.segment)
    if road is None or next_road is None or one.segment == other.segment:
        return False
    return not set(junctions(road)).isdisjoint(junctions(next_road))
