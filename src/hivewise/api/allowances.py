"""What a route allows for because its experts have few trips, and no device shows a lone stop.

Most of it is guesswork about where lights may be, which a map that marks them makes needless.
journal/stops.md and journal/sketch.md have the measurements.
"""

from collections.abc import Sequence
from math import hypot, sqrt
from typing import Final, NamedTuple

from msgspec.structs import astuple

from hivewise.api.replies import Consensus
from hivewise.model.citymap import Segment
from hivewise.model.confidence import NORMAL_90
from hivewise.model.estimate import Stops
from hivewise.model.pooling import FEW_POOLED
from hivewise.model.posterior import STEP
from hivewise.model.stops import delay_square, unseen_part
from hivewise.model.walks import walked_s

_FEW_STOPS: Final = 3  # in a whole pool. Where so few show, other roads hide theirs altogether
_LONE: Final = 4  # times what the share lacks of the next figure: the lone stops for each pair
_NONE_LONE: Final = 0.75
_LIKELY: Final = 0.7  # of what may be unseen. This much moves the time
_ORDINARY_DELAY_S: Final = (10.0, 32.0)  # its mean, and how far above that one trip in ten lies
_ONE_CROSSING: Final = (47.0, 4)  # how far on each of so few legs, where one long wait decides it
_BLIND_WITH_SIX: Final = 0.8
_HELD_UP: Final = 2  # times the free-flow time, beyond which a time may hold a stop
_MAY_BE_QUICK: Final = 0.35  # the share of trips that keep moving, where a few trips all stopped
_ALL_QUICK: Final = 1.5  # times that mean saving: how much more a lucky trip saves on one leg
_GIVEN_UP: Final = 0.3  # of the reach below the median, by legs that are widened above it
_UNTOLD: Final = 0.75  # an answer does not say whether its riders told their mode
_WALKED_REACH: Final = 1.2  # times a leg's `walked_s`, how much further a slow trip may lie


class Allowance(NamedTuple):
    unseen_s: float = 0.0
    """The mean delay that its few stops stand for on like roads, which show none."""
    blind: float = 0.0
    """From 0 to 1, how far its experts have too few trips to rule out stops."""
    quicker_s: float = 0.0
    """What it may save on average, if their few trips all stopped and others do not."""
    walked_s: float = 0.0
    """A wait that it may show too seldom, as riders took it for a walk or have few trips."""
    shows: float = 0.0
    """1 if it shows stops."""
    met_s: float = 0.0
    """The mean delay that its trips met, if they are so few that they might have missed it."""
    met_square: float = 0.0
    """That delay's mean square."""


NO_ALLOWANCE: Final = Allowance()


def allowance_for(
    road: Segment, pooled: Consensus, moving_s: float, free_s: float, marks_stops: bool
) -> Allowance:
    trips, experts, is_marked = pooled.trips, pooled.experts, marks_stops or road.ferry
    each = max(trips // max(experts, 1), STEP)
    # A few experts help little, since a router may have picked those who met no stop.
    is_thin = trips == STEP * experts and experts <= FEW_POOLED
    blind = 1.0 if is_thin else _BLIND_WITH_SIX if trips == 2 * STEP else 0.0
    held_s = max(moving_s - _HELD_UP * free_s, 0)
    quicker_s = blind * _MAY_BE_QUICK * held_s
    if pooled.stops is None:
        if is_marked or not blind:
            return NO_ALLOWANCE
        met_s = blind * held_s - quicker_s
        return Allowance(0, blind, quicker_s, met_s=met_s, met_square=met_s * held_s)
    stops = Stops(*astuple(pooled.stops))
    if is_marked:
        error_s = blind * sqrt(delay_square(stops) / max(trips, STEP))  # of its mean delay
        return Allowance(quicker_s=quicker_s, walked_s=error_s) if blind else NO_ALLOWANCE
    unseen_s, hidden_s = 0.0, _UNTOLD * walked_s(road, stops, each)
    if stops.share * trips < _FEW_STOPS * sqrt(max(experts, 1)):
        # The rarer the stops, the more roads met just one for each road that met two.
        lone = _LONE * max(_NONE_LONE - stops.share, 0) * unseen_part(stops)
        unseen_s = lone * stops.wait_s / max(trips, STEP)
    met_s = blind * stops.share * stops.wait_s
    return Allowance(unseen_s, 0, 0, hidden_s, 1, met_s, blind * delay_square(stops))


def blended(own: Allowance, other: Allowance, weight: float) -> Allowance:
    if own == other:
        return own
    return Allowance(*[one + weight * (two - one) for one, two in zip(own, other, strict=True)])


def widened(
    times_s: tuple[float, float, float], legs: Sequence[Allowance], free_s: float
) -> tuple[float, float, float]:
    """A median and its interval as they are given out."""
    seconds, low_s, high_s = times_s
    if any(leg is not NO_ALLOWANCE for leg in legs):
        _, blind, quicker_s, hidden_s, *_ = zip(*legs, strict=True)
        high_s += _unseen_s(legs)
        high_s = seconds + hypot(high_s - seconds, _WALKED_REACH * hypot(*hidden_s))
        if any(blind):
            high_s = _with_blind_legs(seconds, high_s, blind, _delay_like(legs))
            # With nearly no trips left above the interval, more may lie below it.
            low_s *= (seconds / low_s) ** (_GIVEN_UP * sum(blind) / len(blind)) if low_s else 1
        less_s = sum(quicker_s) + _ALL_QUICK * hypot(*quicker_s)
        low_s = max(low_s - less_s, min(low_s, free_s))
    return round(seconds, 2), round(low_s, 2), round(high_s, 2)


def likely_unseen_s(legs: Sequence[Allowance]) -> float:
    """The mean delay that a route's legs are likely to hide between them."""
    return _LIKELY * _unseen_s(legs)


def _unseen_s(legs: Sequence[Allowance]) -> float:
    """It needs legs that show no stops to hide on."""
    if not (showing := sum([leg.shows for leg in legs])):
        return 0.0
    return _together([leg.unseen_s for leg in legs]) * min(len(legs) / showing - 1, 1)


def _delay_like(legs: Sequence[Allowance]) -> tuple[float, float]:
    """What a blind leg may hide, in the form of `_ORDINARY_DELAY_S`, which is the least.

    Its few trips may just have been luckier than those of the route's average leg.
    """
    blind = sum([leg.blind for leg in legs])
    usual_s = sum([leg.met_s for leg in legs]) / len(legs)
    usual_square = sum([leg.met_square for leg in legs]) / len(legs)
    mean_s = sum([leg.blind * max(usual_s - leg.met_s, 0) for leg in legs]) / blind
    square = sum([leg.blind * max(usual_square - leg.met_square, 0) for leg in legs]) / blind
    deviation_s = sqrt(max(square - mean_s**2, 0))
    mean_s -= (1 + _LIKELY) * _unseen_s(legs) / blind  # already in the time and in its high end
    light_s, reach_s = _ORDINARY_DELAY_S
    return max(mean_s, light_s), max(NORMAL_90 * deviation_s, reach_s)


def _with_blind_legs(
    seconds: float, high_s: float, blind: Sequence[float], delay_s: tuple[float, float]
) -> float:
    """The high end of an interval, if each blind leg may hide this delay."""
    mean_s, deviation_s = delay_s
    legs, (further_s, few) = hypot(*blind) ** 2, _ONE_CROSSING
    variance = max(deviation_s**2 * legs, further_s**2 * min(legs, few))
    return seconds + mean_s * sum(blind) + sqrt((high_s - seconds) ** 2 + variance)


def _together(errors: Sequence[float]) -> float:
    """Nearly their sum, but nothing for one alone, whose own interval allows for it."""
    return sqrt(max(sum(errors) ** 2 - hypot(*errors) ** 2, 0))
