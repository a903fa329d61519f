"""Finds the trips among a device's observations. Apps send legs, in any order and in any pieces.

A trip is three or more legs, of which each starts at the junction where the last one ended, with no
stop of 5 minutes between them. An app may give them all the time of departure. A map may give a
street once for both directions, so a road can be driven either way.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import groupby
from operator import itemgetter
from typing import Final, TypeAlias

from hivewise.model.citymap import Segment
from hivewise.model.holdback import STOP_S

_MOST_AT_ONCE: Final = 8
"""Trips that may wait at one junction. It bounds the work for a leg."""
LONGEST_LEG_S: Final = 3600.0
"""A longer one ends its trip. So what a leg is to its trip depends on nearby hours alone."""

Driven: TypeAlias = tuple[float, int, float]
"""When a leg began, in seconds on the city's clock, its segment and the seconds that it took."""


class Trip:
    __slots__ = ("destination", "legs", "origin")

    def __init__(self, origin: int, destination: int) -> None:
        self.legs: list[Driven] = []
        self.origin, self.destination = origin, destination
        """Junctions."""

    @property
    def is_timed(self) -> bool:
        """Whether its legs have times of their own, which tell where it began."""
        return self.legs[0][0] < self.legs[-1][0]

    def waits(self, junction: int, now_s: float) -> bool:
        """Until its clock has moved, nothing says which way it is going, so it waits at both."""
        starts_s, _, seconds = self.legs[-1]
        is_here = junction == self.destination or (
            junction == self.origin and self.legs[0][0] == starts_s
        )
        return is_here and now_s - starts_s < min(seconds + STOP_S, LONGEST_LEG_S)


_Waiting: TypeAlias = defaultdict[int, list[Trip]]
"""The trips that have come to each junction. Two overlap if two logs hold the same journey."""


def find_pieces(legs: Iterable[Driven], roads: Mapping[int, Segment]) -> list[Trip]:
    """Each run of legs that join. One of `FEWEST_LEGS` or more is a trip."""
    found: list[Trip] = []
    waiting_at: _Waiting = defaultdict(list)
    for _, group in groupby(sorted({leg for leg in legs if leg[1] in roads}), itemgetter(0)):
        together = list(group)
        for leg in together if len(together) == 1 else _in_order(together, roads, waiting_at):
            road = roads[leg[1]]
            if trip := _taker(waiting_at[road.from_node], leg, road.from_node, roads):
                trip.destination = road.to_node
            elif trip := _taker(waiting_at[road.to_node], leg, road.to_node, roads):
                trip.destination = road.from_node
            else:
                found.append(trip := Trip(road.from_node, road.to_node))
                waiting_at[trip.origin].append(trip)
            trip.legs.append(leg)
            waiting_at[trip.destination].append(trip)
    return found


def _taker(
    waiting: list[Trip], leg: Driven, junction: int, roads: Mapping[int, Segment]
) -> Trip | None:
    """The trip that goes on from a junction by this leg. One road twice is two observations."""
    waiting[:] = [trip for trip in waiting[-_MOST_AT_ONCE:] if trip.waits(junction, leg[0])]
    if len(waiting) > 1:  # the one that arrived first, since the other may still be in a jam
        waiting.sort(key=lambda trip: trip.legs[-1][0] + trip.legs[-1][2])
    for trip in waiting:
        is_ahead = junction == trip.destination
        if roads[trip.legs[-1 if is_ahead else 0][1]].segment != roads[leg[1]].segment:
            waiting.remove(trip)
            if not is_ahead:
                trip.legs.reverse()
                trip.origin = trip.destination
            return trip
    return None


def _in_order(
    legs: list[Driven], roads: Mapping[int, Segment], waiting_at: _Waiting
) -> Iterator[Driven]:
    """An app that gives whole minutes has several legs at one time. The map puts them in order."""
    touching: defaultdict[int, list[Driven]] = defaultdict(list)
    for leg in legs:
        touching[roads[leg[1]].from_node].append(leg)
        touching[roads[leg[1]].to_node].append(leg)

    def rank(junction: int) -> tuple[bool, bool]:
        """First where a trip waits, and then the ends of a chain."""
        waits = any(trip.waits(junction, legs[0][0]) for trip in waiting_at[junction])
        return not waits, len(touching[junction]) != 1

    left = set(legs)
    for start in sorted(touching, key=rank):
        junction = start
        while touching[junction]:
            if (leg := touching[junction].pop()) in left:
                left.remove(leg)
                yield leg
                road = roads[leg[1]]
                junction = road.to_node if junction == road.from_node else road.from_node
