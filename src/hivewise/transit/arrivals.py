"""When each vehicle will reach a stop. The timetable is the prior, and the network corrects it."""

import datetime as dt
from collections.abc import Iterator
from math import fsum, tanh
from typing import Final, NamedTuple

import msgspec
from msgspec.structs import replace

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
_AS_LIKELY: Final = 1.0
"""A vehicle may be on any pass of its place that is no more doubtful than the likeliest by this."""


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


class _Stretch(NamedTuple):
    """A part of the way with no rest."""

    seconds: float
    learned_s: float
    low: float
    high: float
    """The ends of its interval, as shares of its time."""
    trip: Trip | None


class Board:
    def __init__(self, client: BlockingClient, courses: Courses, weather: Weather) -> None:
        self._client, self._courses, self._weather = client, courses, weather
        self._zone = courses.timetable.zone

    def at(self, stop: str, snapshot: Snapshot) -> list[Arrival]:
        """Of the vehicles that are on their way there, the soonest first."""
        timetable = self._courses.timetable
        if stop not in timetable.stops:
            raise ValueError(f"the timetable has no stop with the stop_id {stop[:40]!r}")
        stops = {stop, *[id for id, station in timetable.stations.items() if station == stop]}
        if all(stops.isdisjoint(trip.pattern.stops) for trip in timetable.trips.values()):
            raise ValueError(f"no bus or tram of the timetable calls at {stop[:40]!r}")
        latest = {fix.vehicle: fix for fix in sorted(snapshot.positions, key=lambda fix: fix.at_s)}
        fresh = [fix for fix in latest.values() if fix.at_s >= snapshot.at_s - GAP_S]
        return sorted([one for fix in fresh for one in self._of(fix, stops)], key=lambda a: a.time)

    def _of(self, fix: Position, stops: set[str]) -> Iterator[Arrival]:
        trip = self._courses.timetable.trips.get(fix.trip)
        if trip is None or stops.isdisjoint(trip.pattern.stops):
            return
        run = self._courses.run_of(fix.trip, fix.start)
        if run is None or run.trip.repeats:
            return
        calls = zip(run.trip.pattern.stops, run.course.stops_m, strict=True)
        stops_m, passes_m = [at_m for id, at_m in calls if id in stops], run.locate(fix, _AS_LIKELY)
        found = [
            self.predict(fix, run, along_m, min(ahead))
            for along_m in passes_m
            if (ahead := [stop_m for stop_m in stops_m if stop_m >= along_m])
        ]
        if found:
            yield replace(
                found[0],
                earliest=min([one.earliest for one in found]),
                latest=max([one.latest for one in found]),
                degraded=found[0].degraded or len(passes_m) > 1,
            )

    def predict(self, fix: Position, run: Run, from_m: float, to_m: float) -> Arrival:
        """Stretch by stretch. It leaves each rest when it is due to, or as soon as it has come."""
        day_s, times_s = run.day_s(from_m, fix.at_s), [float(fix.at_s)] * 3
        rests = [rest for rest in run.rests[:-1] if from_m - OFF_COURSE_M < rest.along_m < to_m]
        start_m, due_s, stretches = from_m, day_s + run.due_s(from_m), list[_Stretch]()
        for rest in (*rests, None):
            end_m = to_m if rest is None else rest.along_m
            if end_m > start_m or rest is None:
                stretches.append(one := self._stretch(run, start_m, end_m, times_s[0]))
                seconds, parts = one.seconds, zip(times_s, (1, one.low, one.high), strict=True)
                if seconds:
                    seconds *= 1 - _MADE_UP * tanh((times_s[0] - due_s) / (2 * _MADE_UP * seconds))
                start_m, times_s = end_m, [at_s + part * seconds for at_s, part in parts]
            if rest is not None:
                due_s = day_s + rest.leaves_s + run.running_s(rest.along_m, start_m)
                times_s = [max(at_s, due_s) for at_s in times_s]
        clocked = map(self._clock, (*times_s, day_s + run.due_s(to_m), fix.at_s))
        time, earliest, latest, scheduled, seen = clocked
        all_s, trips = fsum([one.seconds for one in stretches]), [one.trip for one in stretches]
        share = round(fsum([one.learned_s for one in stretches]) / all_s, 2) if all_s else 0.0
        return Arrival(
            run.trip.route, run.trip.headsign, fix.trip, fix.vehicle, time, earliest, latest,
            scheduled, seen, share, not any(trips) or any(trip.degraded for trip in trips if trip),
            list(dict.fromkeys([road for trip in trips if trip for road in trip.closed])),
        )  # fmt: skip

    def _stretch(self, run: Run, from_m: float, to_m: float, leaves_s: float) -> _Stretch:
        legs = [leg for leg in run.course.legs if leg.to_m > from_m and leg.from_m < to_m]
        del legs[MAX_LEGS:]
        trip = self._ask([leg.road.segment for leg in legs], leaves_s, run) if legs else None
        seconds, learned_s = run.running_s(from_m, to_m), 0.0
        if trip is None or not trip.seconds:
            return _Stretch(seconds, learned_s, _LOW, _HIGH, trip)
        # A whole trip meets delays that its legs' typical times leave out.
        longer = trip.seconds / fsum([one.seconds for one in trip.legs])
        for leg, said in zip(legs, trip.legs, strict=True):
            start_m, end_m = max(leg.from_m, from_m), min(leg.to_m, to_m)
            due_s, trust = run.running_s(start_m, end_m), _TRUST[said.rests_on]
            known_s = trust * longer * said.seconds * (end_m - start_m) / (leg.to_m - leg.from_m)
            seconds += known_s + (1 - trust) * due_s * said.now_factor - due_s
            learned_s += known_s
        low, high = trip.low_s / trip.seconds, trip.high_s / trip.seconds
        return _Stretch(seconds, learned_s, low, high, trip)

    def _ask(self, segments: list[int], leaves_s: float, run: Run) -> Trip:
        leaves, mode = self._clock(leaves_s), run.trip.pattern.mode
        return self._client.trip(
            segments, leaves, self._weather, mode=mode, deadline_ms=_DEADLINE_MS
        )

    def _clock(self, at_s: float) -> dt.datetime:
        return dt.datetime.fromtimestamp(round(at_s), self._zone)
