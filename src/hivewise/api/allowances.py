"""What a route allows for because its experts have few trips, and no device shows a lone stop.

Most of it is guesswork about where lights may be, which a map that marks them makes needless.
journal/stops.md and journal/sketch.md have the measurements.
"""

from math import hypot, sqrt
from typing import Final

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
_ORDINARY_DELAY_S: Final[tuple[float, ...]] = (10.0, 32.0)
"""Its mean, and how far above that one trip in ten lies."""
_ONE_CROSSING: Final[tuple[float, ...]] = (47.0, 4.0)
"""How far on each of so few legs, where one long wait decides it."""
_BLIND_WITH_SIX: Final = 0.8
_HELD_UP: Final = 2  # times the free-flow time, beyond which a time may hold a stop
_MAY_BE_QUICK: Final = 0.35  # the share of trips that keep moving, where a few trips all stopped
_ALL_QUICK: Final = 1.5  # times that mean saving: how much more a lucky trip saves on one leg
_GIVEN_UP: Final = 0.3  # of the reach below the median, by legs that are widened above it
_UNTOLD: Final = 0.75  # an answer does not say whether its riders told their mode
_WALKED_REACH: Final = 1.2  # times a leg's `walked_s`, how much further a slow trip may lie
_GUESSED_REACH: Final = 1.0
"""The same for `guessed_s`. A map knows neither how bad a city's rush is nor when it comes, so its
guesses may all be far too quick together. journal/matching.md has the measurements."""


class Allowance:
    def __init__(
        self, unseen_s: float = 0.0, blind: float = 0.0, quicker_s: float = 0.0,
        walked_s: float = 0.0, shows: float = 0.0, met_s: float = 0.0, met_square: float = 0.0,
        guessed_s: float = 0.0,
    ) -> None:  # fmt: skip
        self.unseen_s = unseen_s
        """The mean delay that its few stops stand for on like roads, which show none."""
        self.blind = blind
        """From 0 to 1, how far its experts have too few trips to rule out stops."""
        self.quicker_s = quicker_s
        """What it may save on average, if their few trips all stopped and others do not."""
        self.walked_s = walked_s
        """A wait that it may show too seldom, as riders took it for a walk or have few trips."""
        self.shows = shows
        """1 if it shows stops."""
        self.met_s = met_s
        """The mean delay that its trips met, if they are so few that they might have missed it."""
        self.met_square = met_square
        """That delay's mean square."""
        self.guessed_s = guessed_s
        """Its time, if that is only the map's guess at the traffic."""

    def figures(self) -> tuple[float, ...]:
        return (
            self.unseen_s, self.blind, self.quicker_s, self.walked_s, self.shows, self.met_s,
            self.met_square, self.guessed_s,
        )  # fmt: skip


NO_ALLOWANCE: Final = Allowance()


def allowance_for(
    road: Segment, pooled: Consensus, moving_s: float, free_s: float, marks_stops: bool
) -> Allowance:
    trips, experts, is_marked = pooled.trips, pooled.experts, marks_stops or road.ferry
    each = max(trips // max(experts, 1), STEP)
    # A few experts help little, since a router may have picked those who met no stop.
    is_thin = trips == STEP * experts and experts <= FEW_POOLED
    blind = 1.0 if is_thin else _BLIND_WITH_SIX if trips == 2 * STEP else 0.0
    held_s = max(moving_s - _HELD_UP * free_s, 0.0)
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
        lone = _LONE * max(_NONE_LONE - stops.share, 0.0) * unseen_part(stops)
        unseen_s = lone * stops.wait_s / max(trips, STEP)
    met_s = blind * stops.share * stops.wait_s
    return Allowance(unseen_s, 0, 0, hidden_s, 1, met_s, blind * delay_square(stops))


def blended(own: Allowance, other: Allowance, weight: float) -> Allowance:
    if own is other:
        return own
    return Allowance(
        towards(own.unseen_s, other.unseen_s, weight),
        towards(own.blind, other.blind, weight),
        towards(own.quicker_s, other.quicker_s, weight),
        towards(own.walked_s, other.walked_s, weight),
        towards(own.shows, other.shows, weight),
        towards(own.met_s, other.met_s, weight),
        towards(own.met_square, other.met_square, weight),
        towards(own.guessed_s, other.guessed_s, weight),
    )


def towards(one: float, two: float, weight: float) -> float:
    return one + weight * (two - one)


class _Sums:
    """Of some legs' allowances, and of their squares."""

    def __init__(self, legs: list[Allowance]) -> None:
        self.blind = self.blind_square = self.quicker_s = self.quicker_square = 0.0
        self.walked_square = self.met_s = self.met_square = 0.0
        showing = unseen_s = unseen_square = guessed_s = guessed_square = 0.0
        for leg in legs:
            self.blind += leg.blind
            self.blind_square += leg.blind * leg.blind
            self.quicker_s += leg.quicker_s
            self.quicker_square += leg.quicker_s * leg.quicker_s
            self.walked_square += leg.walked_s * leg.walked_s
            self.met_s += leg.met_s
            self.met_square += leg.met_square
            guessed_s += leg.guessed_s
            guessed_square += leg.guessed_s * leg.guessed_s
            showing += leg.shows
            unseen_s += leg.unseen_s
            unseen_square += leg.unseen_s * leg.unseen_s
        # Nearly their sum, but nothing for one alone, whose own interval allows for it.
        self.guessed_s = sqrt(max(guessed_s * guessed_s - guessed_square, 0.0))
        together_s = sqrt(max(unseen_s * unseen_s - unseen_square, 0.0))
        self.unseen_s = together_s * min(len(legs) / showing - 1, 1.0) if showing else 0.0
        """It needs legs that show no stops to hide on."""


def widened(
    times_s: tuple[float, float, float], legs: list[Allowance], free_s: float
) -> tuple[float, float, float]:
    """A median and its interval as they are given out."""
    seconds, low_s, high_s = times_s
    if any(leg is not NO_ALLOWANCE for leg in legs):
        sums = _Sums(legs)
        high_s += sums.unseen_s
        hidden_s = _WALKED_REACH * sqrt(sums.walked_square)
        # The route's known legs tell something of the rest.
        guessed_s = sums.guessed_s * sqrt(min(sums.guessed_s / (seconds or 1.0), 1.0))
        high_s = seconds + hypot(high_s - seconds, hidden_s, _GUESSED_REACH * guessed_s)
        if sums.blind:
            high_s = _with_blind_legs(seconds, high_s, sums, _delay_like(legs, sums))
            # With nearly no trips left above the interval, more may lie below it.
            low_s *= (seconds / low_s) ** (_GIVEN_UP * sums.blind / len(legs)) if low_s else 1.0
        less_s = sums.quicker_s + _ALL_QUICK * sqrt(sums.quicker_square)
        low_s = max(low_s - less_s, min(low_s, free_s))
    return round(seconds, 2), round(low_s, 2), round(high_s, 2)


def likely_unseen_s(legs: list[Allowance]) -> float:
    """The mean delay that a route's legs are likely to hide between them."""
    return _LIKELY * _Sums(legs).unseen_s


def _delay_like(legs: list[Allowance], sums: _Sums) -> tuple[float, float]:
    """What a blind leg may hide, in the form of `_ORDINARY_DELAY_S`, which is the least.

    Its few trips may just have been luckier than those of the route's average leg.
    """
    usual_s, usual_square = sums.met_s / len(legs), sums.met_square / len(legs)
    mean_s = square = 0.0
    for leg in legs:
        mean_s += leg.blind / sums.blind * max(usual_s - leg.met_s, 0.0)
        square += leg.blind / sums.blind * max(usual_square - leg.met_square, 0.0)
    deviation_s = sqrt(max(square - mean_s * mean_s, 0.0))
    mean_s -= (1 + _LIKELY) * sums.unseen_s / sums.blind  # already in the time and in its high end
    light_s, reach_s = _ORDINARY_DELAY_S
    return max(mean_s, light_s), max(NORMAL_90 * deviation_s, reach_s)


def _with_blind_legs(
    seconds: float, high_s: float, sums: _Sums, delay_s: tuple[float, float]
) -> float:
    """The high end of an interval, if each blind leg may hide this delay."""
    mean_s, deviation_s = delay_s
    legs, (further_s, few) = sums.blind_square, _ONE_CROSSING
    reach_s = max(deviation_s * sqrt(legs), further_s * sqrt(min(legs, few)))
    return seconds + mean_s * sums.blind + hypot(high_s - seconds, reach_s)
