"""Which questions and legs a road's `now` bears on, and what it does to a leg's times."""

import datetime as dt

from hivewise.api.legs import Times, deviation_of
from hivewise.api.replies import Now
from hivewise.model.estimate import Stops
from hivewise.model.now import AHEAD_S, LASTS_S, factor_over


def is_at_hand(date: dt.date | None, hour: int, present: dt.datetime) -> bool:
    """Whether that hour meets the time that `now` speaks of. `present` is on the city's clock."""
    start = dt.datetime.combine(date or present.date(), dt.time(hour))
    return -3600 - LASTS_S < (start - present.replace(tzinfo=None)).total_seconds() < AHEAD_S


def now_factor(times: Times, now: Now | None, ahead_s: float) -> float:
    """For a leg that begins so long after the present."""
    if now is None or times.whole[0] <= 0:
        return 1.0
    ratio, spread = now.seconds / times.whole[0], deviation_of(times.whole)
    return round(factor_over(ratio, spread, now.vehicles, now.age_ms / 1000, ahead_s), 3)


def slowed(times: Times, factor: float) -> Times:
    waits = [(part, _longer(stops, factor), jam) for part, stops, jam in times.waits]
    return times.scaled(factor, waits, times.allowance)


def _longer(stops: Stops, factor: float) -> Stops:
    times_s = factor * stops.wait_s, factor * stops.wait_deviation_s, factor * stops.moving_s
    return Stops(stops.share, *times_s, stops.moving_spread)
