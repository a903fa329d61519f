"""When each vehicle will reach a stop. The timetable is the prior, and the network corrects it."""

import datetime as dt
from collections.abc import Iterator
from math import fsum, tanh
from typing import Final

import msgspec

from hivewise.api.questions import MAX_LEGS
from hivewise.api.replies import Trip
from hivewise.blocking import BlockingClient
from hivewise.model.context import Weather
from hivewise.transit.courses import OFF_COURSE_M, Courses, Run
from hivewise.transit.positions import Position, Snapshot
from hivewise.transit.timing import GAP_S

_TRUST: Final = {"answer": 0.7, "other_hour": 0.5, "road": 0.5, "class": 0.25, "map": 0.0}
"""How much a leg's learned time counts beside the timetable's, by what it rests on."""
_MADE_UP: Final = 0.15
"""Of its time, the most that a late driver makes up or an early one waits. It is never over half
of the lateness. journal/transit.md has the fit."""
_DEADLINE_MS: Final = 2000
_LOW, _HIGH = 0.8, 1.25
"""The interval of a time that is the timetable's alone."""


class Arrival(msgspec.Struct, frozen=True):
    route: str
    headsign: str
    trip: str
    vehicle: str
    time: dt.datetime
    earliest: dt.datetime
    latest: dt.datetime
    """The ends of the 80% interval."""
    scheduled: dt.datetime
    seen: dt.datetime
    """When the vehicle's position was taken."""
    learned_share: float
    """How much of the time rests on what the network has learned."""
    degraded: bool
    closed: list[int]


class Board:
    def __init__(self, client: BlockingClient, courses: Courses, weather: Weather) -> None:
        self._client, self._courses, self._weather = client, courses, weather
        self._zone = courses.timetable.zone

    def at(self, stop: str, snapshot: Snapshot) -> list[Arrival]:
        """Of the vehicles that are on their way there, the soonest first."""
        if stop not in self._courses.timetable.stops:
            raise ValueError(f"the timetable has no stop with the stop_id {stop[:40]!r}")
        latest = {fix.vehicle: fix for fix in sorted(snapshot.positions, key=lambda fix: fix.at_s)}
        fresh = [fix for fix in latest.values() if fix.at_s >= snapshot.at_s - GAP_S]
        return sorted([one for fix in fresh for one in self._of(fix, stop)], key=lambda a: a.time)

    def _of(self, fix: Position, stop: str) -> Iterator[Arrival]:
        trip = self._courses.timetable.trips.get(fix.trip)
        if trip is None or stop not in trip.pattern.stops:
            return
        run = self._courses.run_of(fix.trip, fix.start)
        if (
            run
            and not run.trip.repeats
            and (along_m := run.locate(fix.place, fix.at_s)) is not None
        ):
            calls = zip(run.trip.pattern.stops, run.course.stops_m, strict=True)
            if ahead := [stop_m for id, stop_m in calls if id == stop and stop_m >= along_m]:
                yield self.predict(fix, run, along_m, ahead[0])

    def predict(self, fix: Position, run: Run, from_m: float, to_m: float) -> Arrival:
        late_s = run.late_s(from_m, fix.at_s)
        has_yet_to_leave = from_m < run.course.stops_m[0] + OFF_COURSE_M and late_s < 0
        leaves_s = fix.at_s - late_s * has_yet_to_leave
        legs = [leg for leg in run.course.legs if leg.to_m > from_m and leg.from_m < to_m]
        del legs[MAX_LEGS:]
        trip = self._ask([leg.road.segment for leg in legs], leaves_s, run) if legs else None
        seconds = planned_s = run.due_s(to_m) - run.due_s(from_m)
        learned_s, low, high = 0.0, _LOW, _HIGH
        if trip is not None and trip.seconds:
            # A whole trip meets delays that its legs' typical times leave out.
            longer = trip.seconds / fsum([one.seconds for one in trip.legs])
            low, high = trip.low_s / trip.seconds, trip.high_s / trip.seconds
            for leg, said in zip(legs, trip.legs, strict=True):
                start_m, end_m = max(leg.from_m, from_m), min(leg.to_m, to_m)
                due_s, trust = run.due_s(end_m) - run.due_s(start_m), _TRUST[said.rests_on]
                known_s = (
                    trust * longer * said.seconds * (end_m - start_m) / (leg.to_m - leg.from_m)
                )
                seconds += known_s + (1 - trust) * due_s * said.now_factor - due_s
                learned_s += known_s
        share = round(learned_s / seconds, 2) if seconds else 0.0
        if seconds and not has_yet_to_leave:
            seconds *= 1 - _MADE_UP * tanh(late_s / (2 * _MADE_UP * seconds))
        due_at_s = fix.at_s - late_s + planned_s
        rests_m = [run.course.stops_m[place] for place in run.trip.rests]
        if any(from_m - OFF_COURSE_M < rest_m < to_m for rest_m in rests_m):
            leaves_s = max(leaves_s, due_at_s - seconds)  # it leaves there no sooner than is due
        times_s = *[leaves_s + part * seconds for part in (1, low, high)], due_at_s, fix.at_s
        time, earliest, latest, scheduled, seen = map(self._clock, times_s)
        return Arrival(
            run.trip.route, run.trip.headsign, fix.trip, fix.vehicle, time, earliest, latest,
            scheduled, seen, share,
            trip is None or trip.degraded, [] if trip is None else trip.closed,
        )  # fmt: skip

    def _ask(self, segments: list[int], leaves_s: float, run: Run) -> Trip:
        leaves, mode = self._clock(leaves_s), run.trip.pattern.mode
        return self._client.trip(
            segments, leaves, self._weather, mode=mode, deadline_ms=_DEADLINE_MS
        )

    def _clock(self, at_s: float) -> dt.datetime:
        return dt.datetime.fromtimestamp(round(at_s), self._zone)
