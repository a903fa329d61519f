"""Tells which arriving observations may be part of a fresh trip, and so must be held back."""

import time
from collections import deque
from collections.abc import Iterable, Sequence
from datetime import date, datetime, tzinfo
from itertools import pairwise
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.app_clock import Lags, after_calls
from hivewise.model.citymap import CityMap
from hivewise.model.ends import driven
from hivewise.model.holdback import FEWEST_LEGS, FRESH_S, LATEST_S, HoldBack, Leg
from hivewise.model.journeys import journey_of
from hivewise.model.observation import MAX_SECONDS, Observation
from hivewise.model.pieces import MINUTE_S, Driven, find_pieces
from hivewise.node.store.learn.trip_ends import TripEnds
from hivewise.node.store.rows.table import Numbered

_DAY_S: Final = 86_400
_LONGEST_STOP_S: Final = _DAY_S / 2
"""After a longer one, an app is taken to have used a journey's name again."""
_DRIFT_S: Final = 1.0
_LARGE_STEP_S: Final = 60.0
"""A step of the clock that may make one trip look like two."""


class Ridden(Observation, frozen=True, gc=False):
    """A leg of a ride. The ride may have gone on long after the last leg that could be timed."""

    ongoing: bool | None = False
    to_last_fix_s: float = 0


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
        while settings[0][1] < now - FRESH_S:
            settings.popleft()
        recent = [ahead_s, *(earlier_s for earlier_s, _ in settings)]
        return min(recent), max(recent)

    def lags_after(self, new: Sequence[Numbered], lags: Lags) -> Lags:
        """What these show of their apps' clocks."""
        if self._time_lapse:
            return lags
        latest: dict[str | None, Observation] = {}
        for _, o in new:
            if o.wall_time >= latest.setdefault(app := _app(o), o).wall_time:
                latest[app] = o
        now = time.time()
        ages_s = {
            journey_of(app, ""): now - span[1]
            for app, o in latest.items()
            for seconds in [o.to_last_fix_s if isinstance(o, Ridden) else o.seconds]
            if (span := self._span(o.time, seconds, now))
        }
        return after_calls(lags, ages_s, now)

    def hold(
        self, new: Sequence[Numbered], held: HoldBack, city: CityMap, ends: TripEnds, lags: Lags
    ) -> list[Numbered]:
        """Returns those whose journeys are plainly old, and gives the others to `held`."""
        least_s, most_s = self.watch_clock()
        now, legs = uptime_s(), dict[int, Leg]()
        # The app may have timed the trip before the clock was set forward.
        app_now, latest_now = now + least_s, now + most_s
        # Most of an import is far older than this, which spares it the slower test.
        behind_s = {lag.app: lag.behind_s for lag in lags}
        since = app_now - max(behind_s.values(), default=0) - MAX_SECONDS - _DAY_S
        recent = datetime.fromtimestamp(max(since, 0), self.zone).replace(tzinfo=None)
        recent = recent if since > 0 else datetime.min
        late = [
            (number, o)
            for number, o in new
            if self._time_lapse or o.wall_time > recent or isinstance(o, Ridden)
        ]
        lasts_s = _roughly_timed([driven(o) for _, o in late if o.wall_time > recent], city)
        for number, o in late:
            seconds = o.to_last_fix_s if isinstance(o, Ridden) else lasts_s.get(driven(o))
            if span := self._span(o.time, seconds or o.seconds, latest_now):
                leg = self._leg(number, o, span, city, ends)
                legs[number] = replace(leg, behind_s=behind_s.get(journey_of(_app(o), ""), 0))
        legs |= _until_the_next(legs[n] for n, o in late if o.journey and n in legs)
        old = set[int]()
        if legs:
            old = held.add(legs.values(), now, None if self._time_lapse else app_now)
            if most_s - least_s > _LARGE_STEP_S and len(old) < len(legs):
                held.wait_together()
        return [(number, o) for number, o in new if number in old or number not in legs]

    def _leg(
        self, number: int, o: Observation, span: tuple[float, float], city: CityMap, ends: TripEnds
    ) -> Leg:
        zone = city.zone_of.get(o.segment, -1)
        leg = Leg(number, zone, *span, ongoing=o.ongoing, journey=_journey(o))
        if self._time_lapse:
            return leg
        hour_at = span[0] - 60 * o.time.minute - o.time.second
        goes_on = ends.passes_through(o.segment) and not isinstance(o, Ridden)
        return replace(leg, hour_at=hour_at, shift_s=ends.found.shift_s(o), goes_on=goes_on)

    def end_journeys(self, sent: Iterable[Observation], held: HoldBack) -> None:
        """An app ends a journey after the fact by sending its last leg again, as not ongoing.

        If its legs were marked as ongoing, it is enough to leave the mark off.
        If the clock was set back on the way, the last leg may seem to begin before the others.
        """
        if held.is_ongoing():
            set_back_s = self.watch_clock()[1] - self._settings[-1][0]
            starts = [
                (_journey(o), self._readings(o.time)[1] + set_back_s, o.ongoing is False)
                for o in sent
                if not o.ongoing
            ]
            starts.sort()
            held.end({name: at for name, at, _ in starts}, now := uptime_s())
            held.end({name: at for name, at, is_told in starts if is_told}, now, None)

    def _readings(self, time: datetime) -> list[float]:
        """In Unix seconds. The two differ in the hour that autumn repeats."""
        zone = time.tzinfo or self.zone
        return sorted(time.replace(tzinfo=zone, fold=n).timestamp() for n in (0, 1))

    def _span(
        self, time: datetime, seconds: float, latest_now: float
    ) -> tuple[float, float] | None:
        """From when to when a leg may have been driven, unless it is a replay."""
        first, second = self._readings(time)
        if self._time_lapse:
            return (first, first + seconds) if time.date() == self._fixed_today else None
        # The leg spans both readings, once the later can be.
        ends_at = (second if second <= latest_now + LATEST_S else first) + seconds
        replayed = self._fixed_today is not None and first > latest_now + _DAY_S
        return None if replayed else (first, ends_at)


def _app(o: Observation) -> str | None:
    """A ride's source only counts its stops, and no other can be empty."""
    return "" if isinstance(o, Ridden) else o.source


def _journey(o: Observation) -> int:
    """Legs with no name are told apart by the app that sent them."""
    return journey_of(o.source, o.journey or "")


def _until_the_next(named: Iterable[Leg]) -> dict[int, Leg]:
    """A leg that came with a later one of its journey lasts until that, across a gap or a stop."""
    legs = sorted(named, key=lambda leg: (leg.journey, leg.starts_at))
    return {
        leg.key: replace(leg, ends_at=later.starts_at)
        for leg, later in pairwise(legs)
        if leg.journey == later.journey and 0 < later.starts_at - leg.ends_at < _LONGEST_STOP_S
    }


def _roughly_timed(legs: list[Driven], city: CityMap) -> dict[Driven, float]:
    """For each leg of a trip in whole minutes, or with only its time of departure: how long after
    its time the trip ended, at the least. The legs' seconds tell more than their times do."""
    found = dict[Driven, float]()
    for trip in find_pieces(legs, city.segments):
        is_exact = trip.is_timed and any(leg[0] % MINUTE_S for leg in trip.legs)
        if len(trip.legs) >= FEWEST_LEGS and not is_exact:
            ends_s, doubt_s = -inf, MINUTE_S if trip.is_timed else inf
            for leg in trip.legs:
                ends_s = min(max(ends_s, leg[0]), leg[0] + doubt_s) + leg[2]
            found |= {leg: ends_s - leg[0] for leg in trip.legs}
    return found
