"""Roads on which some trips stop and wait: at a red light, a level crossing or a ferry.

Their times are a mixture of two log-normal groups, one that keeps moving and one that also waits.
"""

from collections.abc import Sequence
from functools import lru_cache
from math import erf, exp, fsum, log, sqrt
from typing import Final, TypeAlias

from msgspec.structs import replace

from hivewise.model.estimate import Stops
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS

_LEAST_SHARE: Final = 1e-6
_MOST_SPREAD: Final = 2.0
_LEAST_SPREAD: Final = 1e-3
_HALVINGS: Final = 20
_ROOT_HALF: Final = sqrt(0.5)
_NEAR: Final = 0.005  # as a share of a time. About the last digit that is published
_ALIKE: Final = 0.2  # in log time. A route's trips that are as near as this form one group
_NEGLIGIBLE: Final = 1e-7  # a share of a route's trips
_FEW_STOPS: Final = 3  # among one rider's trips. Where so few are expected, some riders see one
_MOST_EXPERTS: Final = 4  # in a consensus, so that more riders may know the road
_LUCK: Final = 0.45  # standard errors by which experts picked from many have waited too little
_LIKELY: Final = 0.3  # of what may be unseen. This much moves the time, and the rest widens it
_BLINDNESS: Final = {3: (1.0, 1.0), 6: (0.8, 0.0)}  # by count, of a sole expert and of several
_ORDINARY_DELAY_S: Final = (10.0, 32.0)  # its mean, and how far above that one trip in ten lies
_ONE_CROSSING: Final = (47.0, 4)  # how far on each of so few legs, where one long wait decides it

_Group: TypeAlias = tuple[float, float, float]
"""A share of the trips, with the mean and the deviation of their log times."""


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
    return _times(_groups([stops], stops.moving_s, stops.moving_spread))


def held_between(stops: Stops, least_s: float, most_s: float) -> Stops:
    """Changed as little as will bring the median trip within these two times.

    An average of mixtures can have a median far from that of each. Then either its share of stops
    or all its times are moved, whichever does less to the mean, on which routes depend.
    """
    groups = _groups([stops], stops.moving_s, stops.moving_spread)
    if _quicker(groups, log(least_s)) < 0.5 < _quicker(groups, log(most_s)):
        return stops
    seconds = times_with(stops)[0]
    wanted_s = min(max(seconds, least_s), most_s)
    factor = wanted_s / seconds
    quick, slow = (_quicker([(1.0, *groups[n][1:])], log(wanted_s)) for n in (0, -1))
    if slow < 0.5 < quick:
        moved = replace(stops, share=max(round((quick - 0.5) / (quick - slow), 3), _LEAST_SHARE))
        # In the gap between two groups the median leaps, and no share gives the time.
        is_met = abs(times_with(moved)[0] / wanted_s - 1) < _NEAR
        if is_met and abs(mean_s(moved) / mean_s(stops) - 1) < abs(factor - 1):
            return moved
    return scaled(stops, factor, factor * stops.moving_s)


def scaled(stops: Stops, factor: float, moving_s: float) -> Stops:
    """With waits that are longer by a factor."""
    waits_s = factor * stops.wait_s, factor * stops.wait_deviation_s
    return Stops(stops.share, *waits_s, moving_s, stops.moving_spread)


def is_short(stops: Stops) -> bool:
    """Whether a rider may take one for an ordinary slow trip."""
    return stops.wait_s <= 2 * stops.moving_s


def mean_s(stops: Stops) -> float:
    return stops.moving_s + stops.share * stops.wait_s


def in_a_row(
    legs: Sequence[Stops], unseen: Sequence[float], moving_s: float, spread: float
) -> tuple[float, float, float]:
    """A route's median and 80% interval, from its legs' stops and their `unseen_s`.

    Whether one light is red says nothing about the next, so the stops partly cancel. But legs that
    are alike all err the same way, and those errors add up.
    """
    more_s, less_s = (_together([max(sign * off_s, 0) for off_s in unseen]) for sign in (1, -1))
    groups = _groups(legs, moving_s, spread, _LIKELY * more_s)
    seconds, low_s, high_s = _times(groups)
    return seconds, max(low_s - (1 - _LIKELY) * less_s, low_s / 2), high_s + (1 - _LIKELY) * more_s


def _groups(
    legs: Sequence[Stops], moving_s: float, spread: float, more_s: float = 0.0
) -> list[_Group]:
    """The trips that meet none of these stops, and then the others by how long they take.

    Trips that missed a ferry are nothing like those that met a red light, so they stay apart.
    `more_s` is added to every trip that stops.
    """
    none, stopped = 1.0, dict[int, list[float]]()
    for leg in legs:
        wait_s, square = leg.wait_s, leg.wait_s**2 + leg.wait_deviation_s**2
        before, stopped = stopped.values(), {}
        # Each is a share of the trips, with its mean delay and mean square times that share.
        parts = [(none * leg.share, none * leg.share * wait_s, none * leg.share * square)]
        for share, first, second in before:
            passes, stops = 1 - leg.share, leg.share
            parts.append((passes * share, passes * first, passes * second))
            second += 2 * first * wait_s + share * square
            parts.append((stops * share, stops * (first + share * wait_s), stops * second))
        for share, first, second in parts:
            if share > _NEGLIGIBLE:
                sums = stopped.setdefault(int(log(moving_s + first / share) / _ALIKE), [0.0] * 3)
                sums[0], sums[1], sums[2] = sums[0] + share, sums[1] + first, sums[2] + second
        none *= 1 - leg.share
    spread = max(spread, _LEAST_SPREAD)
    groups = [(none, log(moving_s), spread)]
    moving_s *= exp(spread**2 / 2)
    for share, first, second in stopped.values():
        slow_s = moving_s + first / share + more_s
        variance = moving_s**2 * (exp(spread**2) - 1) + max(second - first**2 / share, 0) / share
        slow_spread = max(sqrt(log(1 + variance / slow_s**2)), _LEAST_SPREAD)
        groups.append((share, log(slow_s) - slow_spread**2 / 2, slow_spread))
    return groups


def _times(groups: list[_Group]) -> tuple[float, float, float]:
    least = min(middle - 2 * spread for _, middle, spread in groups)
    most = max(middle + 2 * spread for _, middle, spread in groups)

    def quantile(below: float) -> float:
        low, high = least, most
        for _ in range(_HALVINGS):
            time = (low + high) / 2
            low, high = (time, high) if _quicker(groups, time) < below else (low, time)
        return exp(low)

    return quantile(0.5), quantile(0.1), quantile(0.9)


def unseen_s(stops: Stops, count: int, experts: int) -> float:
    """How far short a road's mean delay may be, if its experts have `count` trips each.

    A lone slow trip is never published, so for each rare stop that a sole expert shows, another
    road's is missing altogether. And where experts were picked from more riders, those who met
    fewer stops are the more confident. Where most trips stop it is a lone quick one that is
    missing, and the result is negative. journal/stops.md has the measurements.
    """
    one_s = stops.wait_s / count
    if experts >= _MOST_EXPERTS and is_short(stops):
        return 0.0  # a lone one is counted in its rider's time, and so was pooled
    if stops.share >= 0.5:
        return -one_s if (1 - stops.share) * count < _FEW_STOPS else 0.0
    met = stops.share * count
    mostly_unseen = experts == 1 or (experts == 2 and count in _BLINDNESS and 2 * met < _FEW_STOPS)
    hidden = 0 if met >= _FEW_STOPS else 2 if mostly_unseen else 1
    if experts >= _MOST_EXPERTS and count > max(_BLINDNESS):
        hidden = 0  # among so many trips, a stop shows
    variance = max(_square(stops) - (stops.share * stops.wait_s) ** 2, 0.0)
    luck_s = _LUCK * sqrt(variance / count) if experts >= _MOST_EXPERTS else 0.0
    return max(hidden * one_s, luck_s)


def blindness(count: int, experts: int) -> float:
    """From 0 to 1, how far experts who show no stops have too few trips to rule them out.

    More experts help little, since those who met none are the most confident.
    """
    return _BLINDNESS.get(count, (0.0, 0.0))[experts > 1]


def with_blind_legs(seconds: float, high_s: float, blind: Sequence[float]) -> float:
    """The high end of an interval, if each leg may have an ordinary light or crossing."""
    mean_s, deviation_s = _ORDINARY_DELAY_S
    legs, (further_s, few) = fsum(one * one for one in blind), _ONE_CROSSING
    variance = max(deviation_s**2 * legs, further_s**2 * min(legs, few))
    return seconds + mean_s * fsum(blind) + sqrt((high_s - seconds) ** 2 + variance)


def hidden_share(share: float, count: int) -> float:
    """Of a rider's trips, how many are of a group that the rider does not show.

    The group has this share of all trips. One trip alone is never published as a group.
    """
    return share / (1 - share + count * share)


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


def _quicker(groups: list[_Group], time: float) -> float:
    """The share of the trips whose log time is under this."""
    share = 0.0
    for size, middle, spread in groups:
        share += size * (1 + erf((time - middle) / spread * _ROOT_HALF))
    return share / 2
