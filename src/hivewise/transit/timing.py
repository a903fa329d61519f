"""Times each vehicle over its legs, from fixes that may be minutes apart.

A leg is timed only along an unbroken chain of fixes, which a rest, a detour or a long silence
ends. Between two fixes, time is shared out as the timetable shares it. A row's id names the run
and the leg, so whatever is sent again is stored once.
"""

import datetime as dt
from collections import Counter
from collections.abc import Iterator
from typing import Final

import msgspec

from hivewise.model.context import Weather
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS, Observation
from hivewise.model.plausibility import is_possible
from hivewise.transit.courses import OFF_COURSE_M, Courses, Leg, Run, could_drive
from hivewise.transit.gtfs import Place
from hivewise.transit.hops import id_of
from hivewise.transit.positions import Position, Snapshot
from hivewise.transit.tracing import between

GAP_S: Final = 400
"""Fixes that are further apart say too little of the legs between them."""
_CLEAR: Final = 4.0
"""A fix counts only if any other pass of its place is so much more doubtful."""
_LEAP_S: Final = 60
"""Of the timetable's running time, beyond twice its pace. A feed's places may be so stale."""
_LEGS_KEPT: Final = 200
_SOURCE: Final = "gtfs"


class Seen(msgspec.Struct, array_like=True):
    """A vehicle's last fix."""

    trip: str
    at_s: int
    place: Place
    along_m: float
    entered: tuple[int, float] | None = None
    """The segment that it is on, and since when, if it was seen before that."""
    repeated_s: int = 0
    """When the feed last gave that place, if it does not date its positions."""
    maybe_m: list[float] | None = None
    """If it is unclear where it was, in place of `along_m`. Empty if it was off its course."""
    timed: list[int] = []
    """The last legs that it has been timed on, since it may turn back and drive some again."""

    @property
    def heard_s(self) -> int:
        return max(self.at_s, self.repeated_s)


class Timing:
    def __init__(
        self, courses: Courses, seen: dict[str, Seen], weather: Weather, old_ids_s: float = 0.0
    ) -> None:
        """Legs from before `old_ids_s` may be stored already, under the ids that 0.9.0 gave."""
        self.courses, self.seen, self._weather, self._old_ids_s = courses, seen, weather, old_ids_s
        self.fixes = Counter[str]()
        """By what became of them: `used`, `unknown_trip`, `off_course` or `off_map`."""

    def go_by(self, courses: Courses) -> None:
        if courses is not self.courses and courses.city.lines:  # other roads give other distances
            self.seen.clear()
        self.courses = courses

    def take(self, snapshot: Snapshot) -> list[Observation]:
        rows = [row for one in sorted(snapshot.positions) for row in self._move(one)]
        for vehicle, seen in list(self.seen.items()):
            if abs(snapshot.at_s - seen.heard_s) > 2 * GAP_S:
                del self.seen[vehicle]
        return rows

    def _move(self, fix: Position) -> Iterator[Observation]:
        last = self.seen.get(fix.vehicle)
        timed = last.timed if last and last.trip == fix.trip and last.at_s < fix.at_s else []
        if last is not None and (last.trip != fix.trip or abs(fix.at_s - last.heard_s) > GAP_S):
            last = None
        if last and fix.at_s <= last.heard_s:
            return
        if last and fix.place == last.place and not fix.is_dated:
            last.repeated_s = fix.at_s
            return
        if last and fix.at_s - last.at_s > GAP_S:  # it stood, unless it now leaps ahead
            last.at_s = last.heard_s
        if (run := self.courses.run_of(fix.trip, fix.start)) is None:
            self.fixes["unknown_trip"] += fix.trip not in self.courses.timetable.others
            return
        was_m = [] if not last else [last.along_m] if last.maybe_m is None else last.maybe_m
        passes_m = run.locate(fix, _CLEAR, was_m, fix.at_s - last.at_s if last else 0)
        self.fixes["off_course" if not passes_m else "used" if run.course.legs else "off_map"] += 1
        seen = Seen(fix.trip, fix.at_s, fix.place, passes_m[0] if passes_m else 0.0, timed=timed)
        if len(passes_m) != 1:
            # It says nothing, so the chain goes on from the last fix. But a detour ends that.
            if not was_m or (not passes_m and run.course.is_left(fix.place)):
                self.seen[fix.vehicle], seen.maybe_m = seen, passes_m
            return
        self.seen[fix.vehicle] = seen
        if last and _follows(run, last, seen):
            seen.along_m, seen.entered = max(seen.along_m, last.along_m), last.entered
            yield from self._legs(fix, run, last, seen)

    def _legs(self, fix: Position, run: Run, last: Seen, seen: Seen) -> Iterator[Observation]:
        def passed_s(along_m: float) -> float:
            marks = 0.0, run.running_s(last.along_m, seen.along_m)
            return between(run.running_s(last.along_m, along_m), marks, (last.at_s, seen.at_s))

        for leg in run.course.legs:
            road = leg.road
            if last.along_m < leg.from_m <= seen.along_m:
                seen.entered = road.segment, passed_s(leg.from_m)
            if last.along_m < leg.to_m <= seen.along_m and seen.entered:
                (segment, at_s), seen.entered, mode = seen.entered, None, run.trip.pattern.mode
                seconds = round(passed_s(leg.to_m) - at_s, 1)
                is_sound = MIN_SECONDS <= seconds <= MAX_SECONDS and is_possible(
                    road, seconds, mode
                )
                if segment == road.segment and is_sound:
                    yield Observation(
                        segment, dt.datetime.fromtimestamp(round(at_s), dt.UTC), self._weather,
                        seconds, self._id(fix, run, leg, round(at_s), seen), mode=mode,
                        source=_SOURCE,
                    )  # fmt: skip

    def _id(self, fix: Position, run: Run, leg: Leg, entered_s: int, seen: Seen) -> str:
        """The second depends on the timetable and on earlier fixes, so it is a last resort."""
        vehicle = f"{id_of(fix.vehicle, fix.trip):x}"
        if entered_s < self._old_ids_s or run.trip.repeats:
            return f"{vehicle}-{leg.road.segment:x}-{entered_s:x}"
        day = round(run.day_s(leg.from_m, entered_s))
        turn = sum([one.name == leg.name and one.from_m < leg.from_m for one in run.course.legs])
        name = id_of(str(day), fix.start, str(leg.name), str(turn))
        seen.timed = [*seen.timed[-_LEGS_KEPT:], name]
        return f"{vehicle}-{name:x}.{seen.timed.count(name)}"


def _follows(run: Run, last: Seen, seen: Seen) -> bool:
    """Whether all the time between those two fixes was spent on the way between them."""
    from_m, to_m = last.along_m - OFF_COURSE_M, seen.along_m + OFF_COURSE_M
    if last.maybe_m is not None or any(from_m <= rest.along_m <= to_m for rest in run.rests):
        return False
    seconds, has_stood = seen.at_s - last.at_s, last.at_s == last.repeated_s
    if has_stood and run.running_s(last.along_m, seen.along_m) > 2 * seconds + _LEAP_S:
        return False  # it was its tracker that stood
    return could_drive(last.along_m, seen.along_m, seconds)
