"""The evidence about one context, and the Normal-Inverse-Gamma posterior over its log time.

The prior says nothing about the mean and a good deal about the variance. Routing takes the highest
of many scores, so with a weak prior it would take whoever's few trips happened to agree.
"""

from collections.abc import Sequence
from functools import lru_cache
from math import log, sqrt
from typing import Final, TypeAlias

import msgspec

STEP: Final = 3
"""Evidence grows by at least this many observations at a time."""
HALF_LIFE_DAYS: Final = 60
PRIOR_WEIGHT: Final = 15
"""How many observations the prior on the variance is worth."""

_ABSURD: Final = log(5)  # this far from the median of its step, an observation is left out
_KNEE: Final = 2.0  # deviations, beyond which a trip is more likely an incident than the road
_SLOPE: Final = 0.3  # of its influence beyond the knee. Above 0, so that it still counts
_MAD_TO_DEVIATION: Final = 1.4826

Trip: TypeAlias = tuple[int, float]
"""A date's ordinal and the logarithm of a travel time."""


class Evidence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Sufficient statistics of log times, in which older trips weigh less."""

    count: int = 0
    weight: float = 0.0
    """As of `day`, when a trip made on that day weighs 1."""
    mean: float = 0.0
    squares: float = 0.0
    """The weighted sum of squared distances from the mean."""
    day: int = 0

    @property
    def freedom(self) -> float:
        """How many observations the evidence about the variance is worth."""
        return self.weight * (1 - 1 / self.count) if self.count else 0.0

    @property
    def spread(self) -> float:
        """The standard deviation with no prior, corrected for how a small sample understates it."""
        return sqrt(self.squares / self.freedom) * (1 + 1 / (4 * (self.count - 1)))

    def variance(self, prior: float) -> float:
        return (PRIOR_WEIGHT * prior + self.squares) / (PRIOR_WEIGHT + self.freedom)


def credible(trips: list[Trip]) -> list[Trip]:
    """The trips that count. Judged among themselves, so that a road may really change."""
    values = [value for _, value in trips]
    if max(values) - min(values) <= _ABSURD:
        return trips
    middle = _median(values)
    return [trip for trip in trips if abs(trip[1] - middle) <= _ABSURD]


def absorb(evidence: Evidence, trips: Sequence[Trip], prior: float) -> Evidence:
    """The evidence after one step of at least `STEP` credible trips."""
    trips = sorted(trips)
    values = _softened([value for _, value in trips], evidence, prior)
    day = max(evidence.day, trips[-1][0])
    kept = _fade(day - evidence.day)
    weight, mean, squares = evidence.weight * kept, evidence.mean, evidence.squares * kept
    # Trips share one weight in groups of STEP or more. Otherwise one new trip among old ones would
    # outweigh them, and the step would reveal it. Newest first, as the oldest may weigh nothing.
    end = len(trips)
    while end:
        start = end - STEP if end >= 2 * STEP else 0
        each = sum([_fade(day - when) for when, _ in trips[start:end]]) / (end - start)
        for value in values[start:end]:
            weight += each
            distance = value - mean
            mean += distance * each / weight
            squares += each * distance * (value - mean)
        end = start
    return Evidence(evidence.count + len(trips), weight, mean, max(squares, 0.0), day)


def _softened(values: list[float], evidence: Evidence, prior: float) -> list[float]:
    """Draws far values toward the centre, so that incidents move neither mean nor spread much."""
    if evidence.weight > len(values):
        centre, variance = evidence.mean, evidence.variance(prior)
    else:
        centre, freedom = _median(values), len(values) - 1
        own = _MAD_TO_DEVIATION * _median([abs(value - centre) for value in values])
        variance = (PRIOR_WEIGHT * prior + freedom * own * own) / (PRIOR_WEIGHT + freedom)
    knee = _KNEE * sqrt(variance)
    low, high = centre - knee, centre + knee
    return [
        high + _SLOPE * (v - high) if v > high else low + _SLOPE * (v - low) if v < low else v
        for v in values
    ]


@lru_cache(maxsize=1024)
def _fade(age_days: int) -> float:
    return float(0.5 ** (age_days / HALF_LIFE_DAYS))


def _median(values: list[float]) -> float:
    # The statistics module would cost every node its imports: decimal and fractions.
    ordered = sorted(values)
    return (ordered[len(ordered) // 2] + ordered[(len(ordered) - 1) // 2]) / 2
