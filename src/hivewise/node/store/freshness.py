"""Tells which arriving observations may be part of a fresh trip, and so must be held back."""

import time
from collections import deque
from collections.abc import Iterable, Sequence
from datetime import date, datetime, tzinfo
from itertools import pairwise
from math import inf
from typing import Final

from hivewise.model.citymap import CityMap
from hivewise.model.ends import driven
from hivewise.model.holdback import FEWEST_LEGS, LATEST_S, LONGEST_TRIP_S, HoldBack, Leg
from hivewise.model.observation import MAX_SECONDS, Observation
from hivewise.model.pieces import LONGEST_LEG_S, Driven, find_pieces
from hivewise.node.store.trip_ends import TripEnds
from hivewise.node.store.trip_table import Numbered

_DAY_S: Final = 86_400
_FRESH_S: Final = LATEST_S + LONGEST_TRIP_S
"""An older leg cannot be part of a trip that must still wait."""
_DRIFT_S: Final = 1.0
_LARGE_STEP_S: Final = 60.0
"""A step of the clock that may make one trip look like two."""


def uptime_s() -> float:
    """The clock that waits run on. Nobody can set it, and it outlasts the process.

    On Linux it also runs while the device sleeps. Elsewhere a sleep may prolong a wait.
    """
    return time.clock_gettime(getattr(time, "CLOCK_BOOTTIME", time.CLOCK_MONOTONIC))


class Freshness:
    """A phone's defences. A fog box has none."""

    def __init__(
        self,
        zone: tzinfo,
        fixed_today: date | None = None,
        *,
        time_lapse: bool = False,
        hide_ends: bool = True,
    ) -> None:
        """With `fixed_today`, a date far from the clock's is a replay and not a wrong clock."""
        self.hide_ends = hide_ends
        self.zone, self._fixed_today, self._time_lapse = zone, fixed_today, time_lapse
        self._settings: deque[tuple[float, float]] = deque()
        """How far the wall clock has lately been ahead of the uptime, and until when."""
        self.watch_clock()

    def watch_clock(self) -> tuple[float, float]:
        """Returns the least and the most that the clock was ahead while a fresh trip was timed."""
        now, settings = uptime_s(), self._settings
        ahead_s = time.time() - now
        if not settings or abs(ahead_s - settings[-1][0]) > _DRIFT_S:
            if settings:
                settings[-1] = settings[-1][0], now
            settings.append((ahead_s, inf))
        while settings[0][1] < now - _FRESH_S:
            settings.popleft()
        recent = [ahead_s, *(earlier_s for earlier_s, _ in settings)]
        return min(recent), max(recent)

    def hold(
        self, new: Sequence[Numbered], held: HoldBack, city: CityMap, ends: TripEnds
    ) -> list[Numbered]:
        """Returns those that are plainly old, and gives the others to `held`."""
        least_s, most_s = self.watch_clock()
        now, old, legs = uptime_s(), [], []
        # The app may have timed the trip before the clock was set forward.
        app_now, latest_now = now + least_s, now + most_s
        # Most of an import is far older than this, which spares it the slower test.
        recent = datetime.fromtimestamp(app_now - MAX_SECONDS - _DAY_S, self.zone)
        recent = recent.replace(tzinfo=None)
        lasts_s = _untimed_trips([driven(o) for _, o in new if o.wall_time > recent], city)
        followed = _followed([(n, o) for n, o in new if o.journey and o.wall_time > recent])
        for number, o in new:
            span = None
            if self._time_lapse or o.wall_time > recent:
                seconds = lasts_s.get(driven(o), o.seconds)
                span = self._span(o.time, seconds, app_now, latest_now)
            if span is None:
                old.append((number, o))
                continue
            leg = number, city.zone_of.get(o.segment, -1), *span
            ongoing = o.ongoing or number in followed
            if self._time_lapse:
                legs.append(Leg(*leg, ongoing=ongoing))
            else:
                hour_at = span[0] - 60 * o.time.minute - o.time.second
                shift_s = ends.found.shift_s(o)
                legs.append(Leg(*leg, hour_at, shift_s, ends.passes_through(o.segment), ongoing))
        if legs:
            held.add(legs, now, None if self._time_lapse else app_now)
            if most_s - least_s > _LARGE_STEP_S:
                held.wait_together()
        return old

    def end_journeys(self, sent: Iterable[Observation], held: HoldBack) -> None:
        """An app ends a journey after the fact by sending its last leg again, as not ongoing."""
        if held.is_ongoing():
            times = (o.time for o in sent if not o.ongoing)
            starts = {time.replace(tzinfo=time.tzinfo or self.zone).timestamp() for time in times}
            held.end(starts, uptime_s())

    def _span(
        self, time: datetime, seconds: float, app_now: float, latest_now: float
    ) -> tuple[float, float] | None:
        """From when to when a leg may have been driven, if it may be fresh."""
        zone = time.tzinfo or self.zone
        first, second = sorted(time.replace(tzinfo=zone, fold=n).timestamp() for n in (0, 1))
        if self._time_lapse:
            return (first, first + seconds) if time.date() == self._fixed_today else None
        # The hour that autumn repeats has two readings. The leg spans both, once the later can be.
        ends_at = (second if second <= latest_now + LATEST_S else first) + seconds
        replayed = self._fixed_today is not None and first > latest_now + _DAY_S
        return None if replayed or ends_at < app_now - _FRESH_S else (first, ends_at)


def _followed(named: Sequence[Numbered]) -> set[int]:
    """The numbers of the legs that came with a later one of their journey, whatever the gap."""
    legs = sorted((leg[3], leg[0], number) for number, o in named for leg in [driven(o)])
    return {
        number
        for (journey, starts_s, number), (its, later_s, _) in pairwise(legs)
        if its == journey and later_s - starts_s < LONGEST_LEG_S
    }


def _untimed_trips(legs: list[Driven], city: CityMap) -> dict[Driven, float]:
    """For each leg of a trip that gives only its time of departure, how long the trip lasted."""
    return {
        leg: lasts_s
        for trip in find_pieces(legs, city.segments)
        if len(trip.legs) >= FEWEST_LEGS and not trip.is_timed
        for lasts_s in [sum(leg[2] for leg in trip.legs)]
        for leg in trip.legs
    }
