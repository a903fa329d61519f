"""A trip's way over the node's map, and where on it a vehicle is."""

import datetime as dt
from contextlib import suppress
from functools import cache
from itertools import pairwise
from typing import Final, NamedTuple

from hivewise.matching.course import finished, follow, spaced
from hivewise.matching.roads import Roads
from hivewise.model.citymap import CityMap, Segment
from hivewise.transit.gtfs import Pattern, Place, Timetable, Trip, seconds_of
from hivewise.transit.hops import due_at_each, id_of, trace_of
from hivewise.transit.tracing import Trace, between

OFF_COURSE_M: Final = 100.0
_GPS_M: Final = 30.0
_LATE_S: Final = 600.0
"""These two say which pass of a loop a fix is of: it is so far off, or so late, about as often."""


class Leg(NamedTuple):
    road: Segment
    from_m: float
    to_m: float


class Course(NamedTuple):
    trace: Trace
    stops_m: list[float]
    legs: list[Leg]
    """They leave gaps where the map lacks the way."""


class Run:
    """One trip on its course."""

    def __init__(self, trip: Trip, course: Course, zone: dt.tzinfo) -> None:
        self.trip, self.course, self._zone = trip, course, zone
        self._due_s = due_at_each(trip, course.stops_m)

    def due_s(self, along_m: float) -> float:
        return between(along_m, self.course.stops_m, self._due_s)

    def late_s(self, along_m: float, at_s: float) -> float:
        """A timetable's day begins 12 hours before noon. The nearest day is taken to be meant."""
        due_s = self.due_s(along_m)
        noon = dt.datetime.fromtimestamp(at_s - due_s + 43_200, self._zone)
        noon = noon.replace(hour=12, minute=0, second=0, microsecond=0)
        return at_s - (noon.timestamp() - 43_200 + due_s)

    def locate(self, place: Place, at_s: float, was_late_s: float = 0.0) -> float | None:
        """How far along its course a vehicle is. None if it is not on it."""
        costs = [
            ((off_m / _GPS_M) ** 2 + ((self.late_s(along_m, at_s) - was_late_s) / _LATE_S) ** 2,
             along_m)
            for off_m, along_m in self.course.trace.passes(place)
            if off_m <= OFF_COURSE_M
        ]  # fmt: skip
        return min(costs)[1] if costs else None


class Courses:
    """A course is worked out when a vehicle is first seen on it."""

    def __init__(self, timetable: Timetable, city: CityMap) -> None:
        self.timetable, self._city = timetable, city
        self._roads = cache(lambda mode: Roads(city, mode))
        self._course = cache(self._by_roads if city.lines else self._by_hops)

    def run_of(self, trip_id: str, start: str = "") -> Run | None:
        """A trip that repeats is moved to its `start`. With none, it still `repeats`."""
        trip = self.timetable.trips.get(trip_id)
        with suppress(ValueError):
            if trip and trip.repeats and (start_s := seconds_of(start)) is not None:
                later_s = start_s - (trip.due_s[0] or 0)
                due_s = tuple(None if at_s is None else at_s + later_s for at_s in trip.due_s)
                trip = trip._replace(due_s=due_s, repeats=False)
        return trip and Run(trip, self._course(trip.pattern), self.timetable.zone)

    def _by_hops(self, pattern: Pattern) -> Course:
        trace, stops_m = trace_of(self.timetable, pattern)
        legs = [
            Leg(road, from_m, to_m)
            for (start, from_m), (end, to_m) in pairwise(zip(pattern.stops, stops_m, strict=True))
            if (road := self._city.segments.get(id_of(pattern.mode, start, end))) and to_m > from_m
        ]
        return Course(trace, stops_m, legs)

    def _by_roads(self, pattern: Pattern) -> Course:
        """The course is the roads themselves, which are truer than a line from stop to stop."""
        stops, roads = [self.timetable.stops[s] for s in pattern.stops], self._roads(pattern.mode)
        drawn = self.timetable.shapes.get(pattern.shape, stops)
        points = [(roads.x_of(lon), roads.y_of(lat)) for lon, lat in drawn]
        places, spans, matched = list[Place](), list[tuple[Segment, int, int]](), -1
        for run in finished(follow(roads, points, finished(spaced(points)))):
            if not run.anchors:
                continue
            places += drawn[matched + 1 : run.anchors[0][0]]
            for one in run.passes:
                first, matched = len(places), run.anchors[-1][0]
                places += map(roads.place_of, one.road.xs, one.road.ys)
                spans.append((one.road.segment, first, len(places) - 1))
        trace = Trace([*places, *drawn[matched + 1 :]])
        legs = [Leg(road, trace.along_m[first], trace.along_m[last]) for road, first, last in spans]
        return Course(trace, trace.in_order(stops), legs)
