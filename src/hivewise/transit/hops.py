"""A map for a city that has only a timetable. Each segment is a *hop*, from a stop to the next."""

from collections import defaultdict
from collections.abc import Collection, Sequence
from functools import cache
from hashlib import blake2s
from itertools import pairwise
from statistics import fmean
from typing import Final

from hivewise.maps.building import ID_BYTES
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.context import DAY_PACE, Mode
from hivewise.model.paces import BUS_PACE
from hivewise.transit.gtfs import Pattern, Timetable, Trip
from hivewise.transit.tracing import Trace, between

_BAYS_M: Final = 100.0
_BAYS_S: Final = 120
"""No hop so short is due to take longer, even by a timetable in whole minutes."""


def id_of(*names: str) -> int:
    """By a hash, so that a hop has the same id by any timetable."""
    return int.from_bytes(blake2s("\n".join(names).encode(), digest_size=ID_BYTES).digest())


def trace_of(timetable: Timetable, pattern: Pattern) -> tuple[Trace, list[float]]:
    """With how far along it each stop is. With no shape, it goes straight from stop to stop."""
    stops = [timetable.stops[stop] for stop in pattern.stops]
    trace = Trace(timetable.shapes.get(pattern.shape, stops))
    return trace, trace.in_order(stops) if pattern.shape else trace.along_m


def rests_of(trip: Trip, stops_m: Sequence[float]) -> dict[int, int]:
    """With those that are written as a long hop from one bay to the next."""
    rests = dict(trip.rests)
    for place, (due_s, next_s) in enumerate(pairwise(trip.due_s)):
        is_bay = stops_m[place + 1] - stops_m[place] <= _BAYS_M
        if is_bay and due_s is not None and next_s is not None and next_s - due_s > _BAYS_S:
            rests[place] = next_s - due_s
    return dict(sorted(rests.items()))


def running_to_each(trip: Trip, stops_m: Sequence[float]) -> list[float]:
    """When it would be at each stop if it did not rest on its way.

    A stop with no time, or with the minute of the one before, is given one by its distance.
    """
    timed, rested_s, rests = list[tuple[float, float]](), 0, rests_of(trip, stops_m)
    for place, (along_m, due_s) in enumerate(zip(stops_m, trip.due_s, strict=True)):
        if due_s is not None and (not timed or due_s - rested_s > timed[-1][1]):
            timed.append((along_m, due_s - rested_s))
        rested_s += rests.get(place, 0)
    timed[-1] = stops_m[-1], timed[-1][1]
    marks, times_s = zip(*timed, strict=True)
    return [between(along_m, marks, times_s) for along_m in stops_m]


def map_of_stops(timetable: Timetable, modes: Collection[Mode]) -> CityMap:
    """A hop that nobody has timed is taken to last as long as the timetable says on average."""
    traced, times_s = cache(lambda one: trace_of(timetable, one)), defaultdict(list)
    first: dict[tuple[Mode, str, str], tuple[Trace, float, float]] = {}
    for trip in [trip for trip in timetable.trips.values() if trip.pattern.mode in modes]:
        trace, stops_m = traced(trip.pattern)
        calls = zip(trip.pattern.stops, stops_m, running_to_each(trip, stops_m), strict=True)
        for (start, from_m, from_s), (end, to_m, to_s) in pairwise(calls):
            first.setdefault(hop := (trip.pattern.mode, start, end), (trace, from_m, to_m))
            times_s[hop].append(to_s - from_s)
    if not first:
        raise ValueError(f"the timetable has no trip by {' or '.join(modes)}")
    roads = []
    for hop, (trace, from_m, to_m) in first.items():
        x, y = project(*trace.place_at((from_m + to_m) / 2))
        free_s = max(round(fmean(times_s[hop]) / (BUS_PACE * DAY_PACE), 2), 1.0)
        ids, length_m = (id_of(*hop), id_of(hop[1]), id_of(hop[2])), round(to_m - from_m, 1)
        roads.append(Segment(*ids, x, y, max(length_m, 0.1), free_s, modes=(hop[0],)))
    return CityMap(roads, geographic=True)
