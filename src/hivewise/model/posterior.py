"""The evidence about one context: weighted moments of its log times, and of its stops."""

from collections import Counter
from collections.abc import Sequence
from functools import lru_cache
from math import copysign, exp, sqrt
from typing import Final

import msgspec

from hivewise.model.history import Trip
from hivewise.model.sifting import median, slowest_moving

STEP: Final = 3
"""Evidence grows by at least this many observations at a time."""
HALF_LIFE_DAYS: Final = 60
PRIOR_WEIGHT: Final = 20
"""How many observations the prior on the variance is worth."""
USUAL_SPREAD: Final = 0.215
"""Of log times in a context, before a device knows better. Most devices' priors round to it."""
SAME_DAY: Final = 0.06
"""The correlation between two trips of one day."""

_USUAL_SKEW: Final = 0.4  # of log times: a trip can be delayed far more than it can be hurried
_SKEW_WEIGHT: Final = 6  # observations' worth
_KNEE: Final = 2.0  # deviations, beyond which a trip is more likely an incident than the road
_SLOPE: Final = 0.3  # of its influence beyond the knee. Above 0, so that it still counts
_TO_DEVIATION: Final = 1.25  # from the mean distance
_USUAL_WEIGHT: Final = 7  # in trips. It gives way wholly to twice as many
_MOST_HALVINGS: Final = 30  # so that no weight is ever 0
_LEAST_STEP_WEIGHT: Final = 2.5  # times its heaviest trip's. Three in a row always weigh alike


class Waits(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The trips that met a stop, by how much longer they took than the others."""

    count: int
    share: float
    mean_s: float
    deviation_s: float


class Evidence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Older trips weigh less. Trips that met a stop are in `waits` alone."""

    count: int = 0
    weight: float = 0.0
    """As of `day`, when a trip made on that day weighs 1."""
    mean: float = 0.0
    squares: float = 0.0
    """The weighted sum of squared distances from the mean."""
    day: int = 0
    cubes: float = 0.0
    repeats: float = 0.0
    """The weight of the trips that were not the first of their day."""
    waits: Waits | None = None

    @property
    def freedom(self) -> float:
        """How many observations the evidence about the variance is worth."""
        return self.weight * (1 - 1 / self.count) if self.count else 0.0

    @property
    def independent(self) -> float:
        """How many trips on separate days these are worth, by Kish's design effect."""
        days = max(self.weight - self.repeats, 1)
        return self.weight / (1 + SAME_DAY * max(self.weight / days - 1, 0))

    @property
    def median(self) -> float:
        """A sixth of the skew below the mean, in deviations: the Cornish-Fisher expansion."""
        deviation = sqrt(self.squares / self.freedom)
        if deviation < 1e-6:
            return self.mean
        worth = self.freedom * max(1 - 2 / self.count, 0)  # a small sample understates its skew
        skew = (_SKEW_WEIGHT * _USUAL_SKEW + self.cubes / deviation**3) / (_SKEW_WEIGHT + worth)
        return self.mean - (skew if -2 < skew < 2 else copysign(2, skew)) * deviation / 6

    def variance(self, prior: float) -> float:
        return (PRIOR_WEIGHT * prior + self.squares) / (PRIOR_WEIGHT + self.freedom)


NO_EVIDENCE: Final = Evidence()


def evidence_of(trips: list[Trip]) -> Evidence:
    """Of sorted trips, all of which count."""
    if len(trips) < 2:
        return NO_EVIDENCE
    ordered = sorted([value for _, value in trips])
    today, slowest = trips[-1][0], slowest_moving(ordered)
    if slowest == ordered[-1]:
        return _moments(trips, ordered, today)
    moving = [trip for trip in trips if trip[1] <= slowest]
    evidence = _moments(moving, ordered[: len(moving)], today)
    waits = _waits([trip for trip in trips if trip[1] > slowest], evidence)
    return msgspec.structs.replace(evidence, waits=waits)


def is_a_step(before: list[Trip], after: list[Trip]) -> bool:
    """Whether evidence from these two sorted lists differs by enough trips to hide each of them.

    A trip hides another only as far as it weighs, so a few from years ago do not hide today's.
    """
    weights = _only_in(after, before) + _only_in(before, after)
    return len(weights) >= STEP and sum(weights) >= _LEAST_STEP_WEIGHT * max(weights)


def _only_in(trips: list[Trip], others: list[Trip]) -> list[float]:
    """The weights of the trips that the others lack."""
    weights = dict(zip(trips, _weights(trips, trips[-1][0]), strict=True))
    return [weights[trip] for trip in (Counter(trips) - Counter(others)).elements()]


def _moments(trips: Sequence[Trip], ordered: Sequence[float], today: int) -> Evidence:
    """Sums powers of the distance from the median, then moves them to the mean."""
    centre = median(ordered)
    knee = _KNEE * _deviation(sorted([abs(value - centre) for value in ordered]))
    weights = _weights(trips, today)
    first = second = third = 0.0
    for each, (_, value) in zip(weights, trips, strict=True):
        off = value - centre
        if off > knee:
            off = knee + _SLOPE * (off - knee)
        elif off < -knee:
            off = _SLOPE * (off + knee) - knee
        first += (term := each * off)
        second += (term := term * off)
        third += term * off
    weight = sum(weights)
    shift = first / weight
    return Evidence(
        len(trips),
        weight,
        centre + shift,
        max(second - first * shift, 0.0),
        today,
        third - 3 * shift * second + 2 * first * shift * shift,
        weight * (1 - len({day for day, _ in trips}) / len(trips)),
    )


def _deviation(distances: Sequence[float]) -> float:
    """From sorted distances to the median. A few trips borrow from the usual spread.

    The device's own prior would make this depend on the order in which its roads were learned.
    """
    count = len(distances)
    # The mean of the distances, where the largest count as no more than the one before them.
    kept = count - 1 - count // 12
    own = (
        _TO_DEVIATION * (sum(distances[:kept]) + (count - kept) * distances[kept - 1]) / (count - 1)
    )
    usual = max(_USUAL_WEIGHT - count / 2, 0)
    return sqrt((usual * USUAL_SPREAD**2 + count * own * own) / (usual + count))


def _waits(stopped: Sequence[Trip], moving: Evidence) -> Waits:
    moving_s, weights = exp(moving.mean), _weights(stopped, moving.day)
    waits = [(each, exp(trip[1]) - moving_s) for each, trip in zip(weights, stopped, strict=True)]
    weight, count = sum(weights), len(stopped)
    mean_s = sum(each * wait_s for each, wait_s in waits) / weight
    variance = sum(each * (wait_s - mean_s) ** 2 for each, wait_s in waits) / weight
    share = weight / (weight + moving.weight)
    return Waits(count, share, mean_s, sqrt(variance * count / (count - 1)))


def _weights(trips: Sequence[Trip], today: int) -> list[float]:
    """Trips share one weight in groups of `STEP` or more. The oldest group takes the remainder.

    Otherwise one new trip among old ones would outweigh them, and the step would reveal it.
    """
    weights = [_fade(today - day) for day, _ in trips]
    end = len(trips)
    while end:
        start = end - STEP if end >= 2 * STEP else 0
        weights[start:end] = [sum(weights[start:end]) / (end - start)] * (end - start)
        end = start
    return weights


@lru_cache(maxsize=1024)
def _fade(age_days: int) -> float:
    return float(0.5 ** min(age_days / HALF_LIFE_DAYS, _MOST_HALVINGS))
