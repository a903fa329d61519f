"""Roads on which some trips stop and wait: at a red light, a level crossing or a ferry.

Their times are a mixture of two log-normal groups, one that keeps moving and one that also waits.
"""

from collections.abc import Sequence
from functools import lru_cache
from math import erf, exp, fsum, log, prod, sqrt
from typing import Final

from msgspec.structs import replace

from hivewise.model.estimate import Stops
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS

_LEAST_SHARE: Final = 1e-6
_MOST_SPREAD: Final = 2.0
_HALVINGS: Final = 20
_FEW_STOPS: Final = 3  # among one rider's trips. Where so few are expected, some riders see one
_MOST_EXPERTS: Final = 4  # in a consensus, so that more riders may know the road
_LUCK: Final = 0.45  # standard errors by which experts picked from many have waited too little
_LIKELY: Final = 0.3  # of what may be unseen. This much moves the time, and the rest widens it


def is_sound(stops: Stops) -> bool:
    """A peer may send any numbers."""
    return (
        _LEAST_SHARE <= stops.share <= 1
        and MIN_SECONDS <= stops.wait_s <= MAX_SECONDS
        and 0 <= stops.wait_deviation_s <= MAX_SECONDS
        and MIN_SECONDS <= stops.moving_s <= MAX_SECONDS
        and 0 <= stops.moving_spread <= _MOST_SPREAD
    )


@lru_cache(maxsize=1 << 10)
def times_with(stops: Stops) -> tuple[float, float, float]:
    """The median trip, and the ends of the 80% interval."""
    quick, spread = log(stops.moving_s), max(stops.moving_spread, 1e-3)
    moving_s = stops.moving_s * exp(spread**2 / 2)
    slow_s = moving_s + stops.wait_s
    variance = moving_s**2 * (exp(spread**2) - 1) + stops.wait_deviation_s**2
    slow_spread = max(sqrt(log(1 + variance / slow_s**2)), 1e-3)
    slow = log(slow_s) - slow_spread**2 / 2

    def quantile(below: float) -> float:
        low = min(quick - 2 * spread, slow - 2 * slow_spread)
        high = max(quick + 2 * spread, slow + 2 * slow_spread)
        for _ in range(_HALVINGS):
            time = (low + high) / 2
            share = (1 - stops.share) * _normal((time - quick) / spread)
            share += stops.share * _normal((time - slow) / slow_spread)
            low, high = (time, high) if share < below else (low, time)
        return exp(low)

    return quantile(0.5), quantile(0.1), quantile(0.9)


def in_a_row(
    legs: Sequence[tuple[Stops, float]], moving_s: float, spread: float
) -> tuple[float, float, float]:
    """A route's median and 80% interval, from each leg's stops and its `unseen_s`.

    Whether one light is red says nothing about the next, so the stops partly cancel. But legs that
    are alike all err the same way, and those errors add up.
    """
    delays_s = [leg.share * leg.wait_s for leg, _ in legs]
    variance = fsum(_square(leg) for leg, _ in legs) - fsum(delay_s**2 for delay_s in delays_s)
    share = 1 - prod(1 - leg.share for leg, _ in legs)
    route = _stops(share, fsum(delays_s), variance + fsum(delays_s) ** 2, moving_s, spread)
    more_s, less_s = (_together([max(sign * off_s, 0) for _, off_s in legs]) for sign in (1, -1))
    seconds, low_s, high_s = times_with(replace(route, wait_s=route.wait_s + _LIKELY * more_s))
    return seconds, max(low_s - (1 - _LIKELY) * less_s, low_s / 2), high_s + (1 - _LIKELY) * more_s


def unseen_s(stops: Stops, count: int, experts: int) -> float:
    """How far short a road's mean delay may be, if its experts have `count` trips each.

    A lone slow trip is never published, so for each rare stop that a sole expert shows, another
    road's is missing altogether. And where experts were picked from more riders, those who met
    fewer stops are the more confident. Where most trips stop it is a lone quick one that is
    missing, and the result is negative. journal/stops.md has the measurements.
    """
    one_s = stops.wait_s / count
    if stops.share >= 0.5:
        return -one_s if (1 - stops.share) * count < _FEW_STOPS else 0.0
    hidden = 0 if stops.share * count >= _FEW_STOPS else 2 if experts == 1 else 1
    variance = max(_square(stops) - (stops.share * stops.wait_s) ** 2, 0.0)
    luck_s = _LUCK * sqrt(variance / count) if experts >= _MOST_EXPERTS else 0.0
    return max(hidden * one_s, luck_s)


def mixed(parts: Sequence[tuple[float, Stops]], moving_s: float, spread: float) -> Stops:
    """Several views of one road, each with its weight. Any weight short of 1 saw no stops."""
    share = fsum(weight * part.share for weight, part in parts)
    delay_s = fsum(weight * part.share * part.wait_s for weight, part in parts)
    square = fsum(weight * _square(part) for weight, part in parts)
    return _stops(min(share, 1.0), delay_s, square, moving_s, spread)


def _stops(share: float, delay_s: float, square: float, moving_s: float, spread: float) -> Stops:
    """From the mean and mean square of the delay over all trips, stopped or not."""
    wait_s = delay_s / share
    return Stops(share, wait_s, sqrt(max(square / share - wait_s**2, 0)), moving_s, spread)


def _together(errors_s: Sequence[float]) -> float:
    """Nearly their sum, but nothing for one alone, whose own interval allows for it."""
    return sqrt(max(fsum(errors_s) ** 2 - fsum(error_s**2 for error_s in errors_s), 0))


def _square(stops: Stops) -> float:
    return stops.share * (stops.wait_s**2 + stops.wait_deviation_s**2)


def _normal(deviations: float) -> float:
    return (1 + erf(deviations / sqrt(2))) / 2
