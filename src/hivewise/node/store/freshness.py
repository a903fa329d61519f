"""Tells which arriving observations may be part of a fresh trip, and so must be held back."""

import time
from collections import deque
from collections.abc import Sequence
from datetime import date, datetime, tzinfo
from math import inf
from typing import Final

import msgspec
from msgspec import msgpack

from hivewise.model.citymap import CityMap
from hivewise.model.ends import Ends
from hivewise.model.holdback import LATEST_S, LONGEST_TRIP_S, HeldTrip, HoldBack, Leg
from hivewise.model.observation import MAX_SECONDS, Observation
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
        self._zone, self._fixed_today, self._time_lapse = zone, fixed_today, time_lapse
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
        self, new: Sequence[Numbered], held: HoldBack, city: CityMap, ends: Ends
    ) -> list[Numbered]:
        """Returns those that are plainly old, and gives the others to `held`."""
        least_s, most_s = self.watch_clock()
        now, old, legs = uptime_s(), [], []
        # The app may have timed the trip before the clock was set forward.
        app_now, latest_now = now + least_s, now + most_s
        # Most of an import is far older than this, which spares it the slower test.
        recent = datetime.fromtimestamp(app_now - MAX_SECONDS - _DAY_S, self._zone)
        recent = recent.replace(tzinfo=None)
        for number, o in new:
            may_wait = self._time_lapse or o.time > recent
            if not may_wait or (starts_at := self._starts_at(o, app_now, latest_now)) is None:
                old.append((number, o))
                continue
            leg = number, city.zone_of.get(o.segment, -1), starts_at, starts_at + o.seconds
            if self._time_lapse:
                legs.append(Leg(*leg))
            else:
                hour_at = starts_at - 60 * o.time.minute - o.time.second
                legs.append(Leg(*leg, hour_at, ends.shift_s(o), ends.passes_through(o.segment)))
        if legs:
            held.add(legs, now, None if self._time_lapse else app_now)
            if most_s - least_s > _LARGE_STEP_S:
                held.wait_together()
        return old

    def _starts_at(self, o: Observation, app_now: float, latest_now: float) -> float | None:
        first, second = sorted(
            o.time.replace(tzinfo=self._zone, fold=n).timestamp() for n in (0, 1)
        )
        if self._time_lapse:
            return first if o.time.date() == self._fixed_today else None
        # The hour that autumn repeats has two readings. The later one is the safer, once it can be.
        starts_at = second if second <= latest_now + LATEST_S else first
        replayed = self._fixed_today is not None and starts_at > latest_now + _DAY_S
        return None if replayed or starts_at + o.seconds < app_now - _FRESH_S else starts_at


class _FormatTwo(msgspec.Struct):
    held: list[tuple[list[Leg], float, float, float, int]] = []


def formerly_held(state: bytes) -> tuple[HeldTrip, ...]:
    """The trips that a store of format 2 was holding back. Their waits start again."""
    held = HoldBack(b"")
    trips = msgpack.decode(state, type=_FormatTwo).held
    held.add((leg for legs, *_ in trips for leg in legs), uptime_s())
    return held.trips
