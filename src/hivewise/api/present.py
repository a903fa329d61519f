"""Which questions and legs a road's `now` bears on, and what it does to a leg's times."""

import datetime as dt
from math import exp, sqrt
from typing import Final

from hivewise.api.legs import Times, deviation_of
from hivewise.api.replies import Now
from hivewise.model.estimate import Stops
from hivewise.model.now import AHEAD_S, LASTS_S, factor_over
from hivewise.model.stops import log_delay

_PLATOON: Final = 2.0
"""Those who waited leave together, so they share their luck more than other vehicles do."""


def is_at_hand(date: dt.date | None, hour: int, present: dt.datetime) -> bool:
    """Whether that hour meets the time that `now` speaks of. `present` is on the city's clock."""
    start = dt.datetime.combine(date or present.date(), dt.time(hour))
    return -3600 - LASTS_S < (start - present.replace(tzinfo=None)).total_seconds() < AHEAD_S


def now_factor(times: Times, now: Now | None, ahead_s: float) -> float:
    """For a leg that begins so long after the present.

    `now` is a mean of log times, which hides a batch's lone stop. So in usual traffic it lies
    anywhere from the moving time up to that mean over all of the leg's trips.
    """
    if now is None or (moving_s := times.moving[0]) <= 0:
        return 1.0
    delay, variance = 0.0, deviation_of(times.moving) ** 2
    for part, stops, jam in times.waits:
        delay += part * stops.share * log_delay(stops)
        if not jam:  # which lasts, and is just what `now` should show
            variance += _PLATOON * part * stops.share * (1 - stops.share) * log_delay(stops) ** 2
    ratio = now.seconds / min(max(now.seconds, moving_s), moving_s * exp(delay))
    return round(factor_over(ratio, sqrt(variance), now.vehicles, now.age_ms / 1000, ahead_s), 3)


def slowed(times: Times, factor: float) -> Times:
    waits = [(part, _longer(stops, factor), jam) for part, stops, jam in times.waits]
    return times.scaled(factor, waits, times.allowance)


def _longer(stops: Stops, factor: float) -> Stops:
    times_s = factor * stops.wait_s, factor * stops.wait_deviation_s, factor * stops.moving_s
    return Stops(stops.share, *times_s, stops.moving_spread)
