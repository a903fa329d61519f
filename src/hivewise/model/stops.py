"""Roads on which some trips stop and wait: at a red light, a level crossing or a ferry.

`Stops` is a sketch of their times as two log-normal groups, one that keeps moving and one that also
waits. A device, the map's prior, a pool and a route's leg all use it.
"""

from collections.abc import Sequence
from functools import lru_cache
from math import erf, exp, fsum, log, sqrt
from typing import Final

from hivewise.model.citymap import Segment
from hivewise.model.estimate import Stops
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS
from hivewise.model.sifting import FAR

# Rules of thumb for a road that the map marks: the share that stop, their wait and its deviation.
_SIGNAL: Final = (0.45, 30.0, 25.0)
_CROSSING: Final = (0.15, 90.0, 60.0)
_FERRY: Final = (0.5, 900.0, 600.0)

_LEAST_SHARE: Final = 1e-6
_MOST_SPREAD: Final = 2.0
_LEAST_SPREAD: Final = 1e-3
_HALVINGS: Final = 20
_ROOT_HALF: Final = sqrt(0.5)


def is_sound(stops: Stops) -> bool:
    """A peer may send any numbers."""
    return (
        _LEAST_SHARE <= stops.share <= 1
        and MIN_SECONDS <= stops.wait_s <= MAX_SECONDS
        and 0 <= stops.wait_deviation_s <= MAX_SECONDS
        and MIN_SECONDS <= stops.moving_s <= MAX_SECONDS
        and 0 <= stops.moving_spread <= _MOST_SPREAD
    )


def expected_on(road: Segment | None, moving_s: float, spread: float) -> Stops | None:
    """What the map alone suggests, if it marks a reason to stop."""
    if road is None or not (road.signal or road.crossing or road.ferry):
        return None
    share, wait_s, deviation_s = _FERRY if road.ferry else _SIGNAL if road.signal else _CROSSING
    return Stops(share, wait_s, deviation_s, max(moving_s, MIN_SECONDS), spread)


def mean_s(stops: Stops) -> float:
    return stops.moving_s + stops.share * stops.wait_s


def log_delay(stops: Stops) -> float:
    """What a stop adds to a trip's log time."""
    return log(1 + stops.wait_s / stops.moving_s)


def log_mean_s(seconds: float, stops: Stops | None) -> float:
    """The geometric mean of the trips whose median is `seconds`."""
    if stops is None or not is_sound(stops):
        return seconds
    return stops.moving_s * exp(stops.share * log_delay(stops))


def delay_square(stops: Stops) -> float:
    """The mean square of the delay over all trips, stopped or not."""
    return stops.share * (stops.wait_s**2 + stops.wait_deviation_s**2)


@lru_cache(maxsize=1 << 10)
def times_with(stops: Stops) -> tuple[float, float, float]:
    """The median trip, and the ends of the 80% interval."""
    share, quick, spread = stops.share, log(stops.moving_s), max(stops.moving_spread, _LEAST_SPREAD)
    moving_s = stops.moving_s * exp(spread**2 / 2)
    slow_s = moving_s + stops.wait_s
    variance = moving_s**2 * (exp(spread**2) - 1) + stops.wait_deviation_s**2
    slow_spread = max(sqrt(log(1 + variance / slow_s**2)), _LEAST_SPREAD)
    slow = log(slow_s) - slow_spread**2 / 2
    times = []
    for below in (0.5, 0.1, 0.9):
        low = min(quick - 2 * spread, slow - 2 * slow_spread)
        high = max(quick + 2 * spread, slow + 2 * slow_spread)
        for _ in range(_HALVINGS):
            time = (low + high) / 2
            moved = (1 - share) * erf((time - quick) / spread * _ROOT_HALF)
            if 1 + moved + share * erf((time - slow) / slow_spread * _ROOT_HALF) < 2 * below:
                low = time
            else:
                high = time
        times.append(exp(low))
    return times[0], times[1], times[2]


def unseen_part(stops: Stops) -> float:
    """Of a lone stop. A device leaves one out that is far from the rest, and damps any other."""
    return min(log_delay(stops) / FAR, 1.0)


def hidden_share(share: float, count: int) -> float:
    """Of a rider's trips, how many are of a group that the rider does not show.

    The group has this share of all trips. One trip alone is never published as a group.
    """
    return share / (1 - share + count * share)


def mixed(parts: Sequence[tuple[float, Stops]], moving_s: float, spread: float) -> Stops:
    """Several views of one road, each with its weight. Any weight short of 1 saw no stops."""
    share = fsum([weight * part.share for weight, part in parts])
    wait_s = fsum([weight * part.share * part.wait_s for weight, part in parts]) / share
    square = fsum([weight * delay_square(part) for weight, part in parts]) / share
    return Stops(min(share, 1.0), wait_s, sqrt(max(square - wait_s**2, 0.0)), moving_s, spread)
