"""A trip's way over the node's map, and where on it a vehicle is."""

import datetime as dt
from bisect import bisect
from collections.abc import Sequence
from contextlib import suppress
from functools import cache
from itertools import pairwise
from typing import TYPE_CHECKING, Final, NamedTuple

from hivewise.matching.course import finished, follow, spaced
from hivewise.matching.roads import Roads
from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.model.context import Mode
from hivewise.transit.gtfs import Pattern, Place, Timetable, Trip, seconds_of
from hivewise.transit.hops import id_of, rests_of, running_to_each, trace_of
from hivewise.transit.tracing import Trace, between

if TYPE_CHECKING:  # it loads protocol buffers
    from hivewise.transit.positions import Position

OFF_COURSE_M: Final = 100.0
_GPS_M: Final = 30.0
_LATE_S: Final = 600.0
"""A fix is so far off, or so late, about as often. Each adds 1 to the doubt about a pass."""
_AGAINST_THE_FEED: Final = 9.0
"""The doubt about a pass that does not lead to the stop which the feed names."""
_FASTEST_M_S: Final = 40.0


class Leg(NamedTuple):
    road: Segment
    from_m: float
    to_m: float
    name: int
    """The same by any timetable, also where a new map has given the hop another id."""


class Course(NamedTuple):
    trace: Trace
    stops_m: list[float]
    legs: list[Leg]
    """They leave gaps where the map lacks the way."""
    is_sketched: bool = False
    """Whether it goes straight from stop to stop, since the true way is unknown."""

    def is_left(self, place: Place) -> bool:
        """A street that turns a corner between two stops strays by up to half their distance."""
        for off_m, along_m in self.trace.passes(place):
            next = min(max(bisect(self.stops_m, along_m), 1), len(self.stops_m) - 1)
            slack_m = self.is_sketched * (self.stops_m[next] - self.stops_m[next - 1]) / 2
            if off_m <= max(OFF_COURSE_M, slack_m + _GPS_M):
                return False
        return True


class Rest(NamedTuple):
    along_m: float
    leaves_s: float
    lasts_s: float = 0.0


def could_drive(from_m: float, to_m: float, seconds: float) -> bool:
    return -OFF_COURSE_M < to_m - from_m < _FASTEST_M_S * seconds + OFF_COURSE_M


class Run:
    """One trip on its course."""

    def __init__(self, trip: Trip, course: Course, zone: dt.tzinfo) -> None:
        self.trip, self.course, self._zone = trip, course, zone
        self._running_s = running_to_each(trip, course.stops_m)
        on_the_way = {0: 0, **rests_of(trip, course.stops_m), len(course.stops_m) - 1: 0}.items()
        self.rests = [Rest(course.stops_m[n], (trip.due_s[n] or 0) + s, s) for n, s in on_the_way]
        """In order. It may also rest at its first and last stops, between trips."""

    def running_s(self, from_m: float, to_m: float) -> float:
        """By the timetable, with no rests."""
        marks = self.course.stops_m, self._running_s
        return between(to_m, *marks) - between(from_m, *marks)

    def due_s(self, along_m: float) -> float:
        rested_s = sum([rest.lasts_s for rest in self.rests if rest.along_m < along_m])
        return between(along_m, self.course.stops_m, self._running_s) + rested_s

    def day_s(self, along_m: float, at_s: float) -> float:
        """A timetable's day begins 12 hours before noon. The nearest day is taken to be meant."""
        noon = dt.datetime.fromtimestamp(at_s - self.due_s(along_m) + 43_200, self._zone)
        return noon.replace(hour=12, minute=0, second=0, microsecond=0).timestamp() - 43_200

    def late_s(self, along_m: float, at_s: float) -> float:
        return at_s - self.day_s(along_m, at_s) - self.due_s(along_m)

    def locate(
        self, fix: "Position", margin: float, was_m: Sequence[float] = (), since_s: float = 0.0
    ) -> list[float]:
        """How far along its course a vehicle may be, the likeliest first. Nowhere if it is off it.

        A spur or a loop passes a place twice. Those passes are left out that are more doubtful
        than the likeliest by the `margin`. It was at one of `was_m` so many seconds before.
        """
        passes = [one for one in self.course.trace.passes(fix.place) if one[0] <= OFF_COURSE_M]
        moves = [
            (off_m, along_m, self._doubt_of_move(from_m, along_m, since_s))
            for off_m, along_m in passes
            for from_m in was_m
            if could_drive(from_m, along_m, since_s)
        ] or [(*one, (self.late_s(one[1], fix.at_s) / _LATE_S) ** 2) for one in passes]
        doubts = sorted(
            (doubt + (off_m / _GPS_M) ** 2 + _AGAINST_THE_FEED * self._belies(fix, at_m), at_m)
            for off_m, at_m, doubt in moves
        )
        close = [along_m for doubt, along_m in doubts if doubt < doubts[0][0] + margin]
        return close[:1] + [along_m for along_m in close if abs(along_m - close[0]) > 2 * _GPS_M]

    def _doubt_of_move(self, from_m: float, to_m: float, seconds: float) -> float:
        """A vehicle may well stand still. It seldom doubles the timetable's pace, or backs."""
        gained_s = self.running_s(from_m, to_m) - seconds
        pace = gained_s / (15 + seconds / 2) if gained_s > 0 else max(gained_s / seconds, -1.0)
        return pace**2 + (max(from_m - to_m, 0.0) / _GPS_M) ** 2

    def _belies(self, fix: "Position", along_m: float) -> bool:
        """Whether the feed names a stop that is not the next from there."""
        stops_m, trip = self.course.stops_m, self.trip
        named = [n for n, sequence in enumerate(trip.sequences) if sequence == fix.sequence]
        named = named or [n for n, stop in enumerate(trip.pattern.stops) if stop == fix.stop]
        return not any(
            stops_m[max(n - 1, 0)] - _GPS_M <= along_m <= stops_m[n] + _GPS_M for n in named
        )


class Courses:
    """A course is worked out when a vehicle is first seen on it."""

    def __init__(self, timetable: Timetable, city: CityMap) -> None:
        self.timetable, self.city = timetable, city
        self.lacking = set[tuple[str, str]]()
        """The hops of those courses that a map of stops does not have."""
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
        legs = []
        for (start, from_m), (end, to_m) in pairwise(zip(pattern.stops, stops_m, strict=True)):
            if (road := self._hop(pattern.mode, id_of(start), id_of(end))) is None:
                self.lacking.add((start, end))
            elif to_m > from_m:
                legs.append(Leg(road, from_m, to_m, id_of(pattern.mode, start, end)))
        return Course(trace, stops_m, legs, not pattern.shape)

    def _hop(self, mode: Mode, start: int, end: int) -> Segment | None:
        """By its stops, since a map that is built after another may give it a new id."""
        roads = self.city.meeting().get(start) or ()
        hops = [road for road in roads if junctions(road) == (start, end) and mode in road.modes]
        return hops[0] if hops else None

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
        marks = trace.along_m
        legs = [Leg(road, marks[first], marks[last], road.segment) for road, first, last in spans]
        return Course(trace, trace.in_order(stops), legs)
