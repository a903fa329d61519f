"""Times each vehicle over its legs, from fixes that may be minutes apart.

Between two fixes, time is shared out as the timetable shares it. The same fixes always give the
same observations, with the same ids. So whatever is sent again is stored once.
"""

import datetime as dt
from collections import Counter
from collections.abc import Iterator
from typing import Final

import msgspec

from hivewise.model.context import Weather
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS, Observation
from hivewise.model.plausibility import is_possible
from hivewise.transit.courses import OFF_COURSE_M, Courses, Run
from hivewise.transit.gtfs import Place
from hivewise.transit.hops import id_of
from hivewise.transit.positions import Position, Snapshot
from hivewise.transit.tracing import between

GAP_S: Final = 400
"""Fixes that are further apart say too little of the legs between them."""
_FASTEST_M_S: Final = 40.0
_SOURCE: Final = "gtfs"


class Seen(msgspec.Struct, array_like=True):
    """A vehicle's last fix on its course."""

    trip: str
    at_s: int
    place: Place
    along_m: float
    entered: tuple[int, float] | None = None
    """The segment that it is on, and since when, if it was seen before that."""


class Timing:
    def __init__(self, courses: Courses, seen: dict[str, Seen], weather: Weather) -> None:
        self._courses, self.seen, self._weather = courses, seen, weather
        self.fixes = Counter[str]()
        """By what became of them: `used`, `unknown_trip`, `off_course` or `off_map`."""

    def take(self, snapshot: Snapshot) -> list[Observation]:
        rows = [row for one in sorted(snapshot.positions) for row in self._move(one)]
        for vehicle, seen in list(self.seen.items()):
            if abs(snapshot.at_s - seen.at_s) > 2 * GAP_S:
                del self.seen[vehicle]
        return rows

    def _move(self, fix: Position) -> Iterator[Observation]:
        last = self.seen.get(fix.vehicle)
        if last is not None and (last.trip != fix.trip or abs(fix.at_s - last.at_s) > GAP_S):
            last = None
        if last and (fix.at_s <= last.at_s or (fix.place == last.place and not fix.is_dated)):
            return
        if (run := self._courses.run_of(fix.trip, fix.start)) is None:
            self.fixes["unknown_trip"] += fix.trip not in self._courses.timetable.others
            return
        was_late_s = run.late_s(last.along_m, last.at_s) if last else 0.0
        along_m = run.locate(fix.place, fix.at_s, was_late_s)
        self.fixes[
            "off_course" if along_m is None else "used" if run.course.legs else "off_map"
        ] += 1
        if along_m is None:
            return
        seen = self.seen[fix.vehicle] = Seen(fix.trip, fix.at_s, fix.place, along_m)
        # At either end it may be resting between trips.
        first_m, last_m = (
            run.course.stops_m[0] + OFF_COURSE_M,
            run.course.stops_m[-1] - OFF_COURSE_M,
        )
        if last and first_m < last.along_m and along_m < last_m:
            most_m = _FASTEST_M_S * (fix.at_s - last.at_s)
            if -OFF_COURSE_M < along_m - last.along_m < most_m + OFF_COURSE_M:
                seen.along_m, seen.entered = max(along_m, last.along_m), last.entered
                yield from self._legs(fix.vehicle, run, last, seen)

    def _legs(self, vehicle: str, run: Run, last: Seen, seen: Seen) -> Iterator[Observation]:
        def passed_s(along_m: float) -> float:
            marks = run.due_s(last.along_m), run.due_s(seen.along_m)
            return between(run.due_s(along_m), marks, (last.at_s, seen.at_s))

        for road, from_m, to_m in run.course.legs:
            if last.along_m < from_m <= seen.along_m:
                seen.entered = road.segment, passed_s(from_m)
            if last.along_m < to_m <= seen.along_m and seen.entered:
                (segment, at_s), seen.entered, mode = seen.entered, None, run.trip.pattern.mode
                seconds = round(passed_s(to_m) - at_s, 1)
                is_sound = MIN_SECONDS <= seconds <= MAX_SECONDS and is_possible(
                    road, seconds, mode
                )
                if segment == road.segment and is_sound:
                    yield Observation(
                        segment, dt.datetime.fromtimestamp(round(at_s), dt.UTC), self._weather,
                        seconds, f"{id_of(vehicle, seen.trip):x}-{segment:x}-{round(at_s):x}",
                        mode=mode, source=_SOURCE,
                    )  # fmt: skip
