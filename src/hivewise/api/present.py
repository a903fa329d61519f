"""Which questions and legs a road's `now` or notice bears on, and what they do to a leg's times."""

import datetime as dt
from math import exp, fsum, pow, sqrt
from typing import Final

from hivewise.api.legs import Times, deviation_of
from hivewise.api.replies import Notice, Now
from hivewise.model.estimate import Stops
from hivewise.model.now import AHEAD_S, LASTS_S, factor_over
from hivewise.model.stops import log_delay

_WAIT_LEFT: Final = 0.2  # of a wait, even in a jam that is slower than the stopped trips were
_PLATOON: Final = 2.0
"""Those who waited leave together, so they share their luck more than other vehicles do."""


def is_at_hand(date: dt.date | None, hour: int, present: dt.datetime) -> bool:
    """Whether that hour meets the time that `now` speaks of. `present` is on the city's clock."""
    start = dt.datetime.combine(date or present.date(), dt.time(hour))
    return -3600 - LASTS_S < (start - present.replace(tzinfo=None)).total_seconds() < AHEAD_S


def holding(notice: Notice | None, clock: dt.datetime) -> Notice | None:
    """The notice, unless it will have ended by then. The asker's own clock plays no part."""
    return notice if notice is not None and clock < notice.until else None


def now_factor(times: Times, now: Now | None, ahead_s: float) -> float:
    """For a leg that begins so long after the present.

    `now` is a mean of log times, which hides a batch's lone stop. So in usual traffic it lies
    anywhere from the moving time up to that mean over all of the leg's trips.
    """
    if now is None or (moving_s := times.moving[0]) <= 0:
        return 1.0
    variance = deviation_of(times.moving) ** 2
    for part, stops, jam in times.waits:
        if not jam:  # which lasts, and is just what `now` should show
            variance += _PLATOON * part * stops.share * (1 - stops.share) * log_delay(stops) ** 2
    ratio = now.seconds / min(max(now.seconds, moving_s), moving_s * _with_stops(times))
    return round(factor_over(ratio, sqrt(variance), now.vehicles, now.age_ms / 1000, ahead_s), 3)


def _with_stops(times: Times) -> float:
    """The geometric mean of all its trips, over the moving time."""
    return exp(fsum([part * stops.share * log_delay(stops) for part, stops, _ in times.waits]))


def slowed(times: Times, factor: float) -> Times:
    """The factor is on the geometric mean. A delay falls first on the trips that kept moving.

    The slow ones may be this very jam, which the box has just learned, and must not count twice.
    """
    if factor < 1 or not times.waits:
        waits = [(part, _scaled(stops, factor, factor), jam) for part, stops, jam in times.waits]
        return times.scaled(factor, waits, times.allowance)
    moving = max(1 - fsum([part * stops.share for part, stops, _ in times.waits]), 0.1)
    slower = min(pow(factor, 1 / moving), factor * _with_stops(times))
    added_s = (slower - 1) * times.moving[0]
    waits = [
        (part, _scaled(stops, slower, max(1 - added_s / stops.wait_s, _WAIT_LEFT)), jam)
        for part, stops, jam in times.waits
    ]
    found = times.scaled(slower, waits, times.allowance)
    (a, b, c), (x, y, z) = times.whole, found.moving
    found.whole = max(a, x), max(b, y), max(c, z)
    found.delay_s = fsum([part * stops.share * stops.wait_s for part, stops, _ in waits])
    return found


def _scaled(stops: Stops, moving: float, waiting: float) -> Stops:
    times_s = waiting * stops.wait_s, waiting * stops.wait_deviation_s, moving * stops.moving_s
    return Stops(stops.share, *times_s, stops.moving_spread)
