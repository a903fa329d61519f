"""From evidence to a published estimate.

Confidence is the probability that the typical time is within 5% of the true one. Everything here
is computed from the *rounded* mean, spread and weight, so no field, and no series of faded
versions, tells more than those three do. Rounding also lets all models share their floats.
"""

from functools import lru_cache
from math import e, erf, exp, log, log2, pi, sqrt
from typing import Final

from hivewise.model.estimate import Estimate
from hivewise.model.posterior import HALF_LIFE_DAYS, PRIOR_WEIGHT, Evidence
from hivewise.model.rounding import TIME_GRID

TOLERANCE: Final = log(1.05)
BIAS: Final = 0.03
"""How far one device's log times lie from everyone's. No number of trips averages it away."""

_SPREAD_GRID: Final = 0.02
_NORMAL_90: Final = 1.2816
# The interval is for someone else's trip. A device's own trips share a rider, a minute of the hour
# and often a day, so they vary less than everyone's.
_OTHER_RIDERS: Final = 1.09


def estimate(evidence: Evidence, prior: float, today: int) -> Estimate:
    """From evidence that is `rounded`. Only confidence and entropy depend on `today`."""
    time = round(2 * evidence.mean / TIME_GRID) / 2
    spread = round(log(evidence.variance(prior)) / 2 / _SPREAD_GRID)
    # A weight's level is its logarithm, scaled so that it falls by one a day.
    level = round(HALF_LIFE_DAYS * log2(evidence.weight))
    faded = level - max(0, today - evidence.day)
    floor = min(level, _lowest_level(evidence.count))
    confidence, entropy = _certainty(spread, max(faded, floor))
    variance, reach = _interval(spread, level)
    return Estimate(
        _seconds(time),
        _seconds(time - reach),
        _seconds(time + reach),
        confidence,
        evidence.count,
        variance,
        entropy,
    )


def entropy_of(variance: float, weight: float) -> float:
    """Of the posterior over the true typical log time, in nats."""
    freedom = PRIOR_WEIGHT + weight
    return log(2 * pi * e * (variance / weight + BIAS**2)) / 2 + 1 / freedom  # Student's t


def confidence_of(entropy: float) -> float:
    """The mass within the tolerance, for the normal distribution that has this entropy."""
    return erf(TOLERANCE * sqrt(pi * e) * exp(-entropy))


@lru_cache(maxsize=1 << 10)
def _lowest_level(count: int) -> int:
    """Old knowledge is still knowledge, and much of it is better than a little."""
    return round(HALF_LIFE_DAYS * log2(sqrt(count) / 2))


@lru_cache(maxsize=1 << 16)
def _certainty(spread: int, level: int) -> tuple[float, float]:
    entropy = round(entropy_of(_variance(spread), _weight(level)), 3)
    return max(0.001, round(confidence_of(entropy), 3)), entropy


@lru_cache(maxsize=1 << 16)
def _interval(spread: int, level: int) -> tuple[float, int]:
    """The variance, and how many steps of the time grid the 80% interval reaches each way."""
    variance, weight = _variance(spread), _weight(level)
    student_90 = _NORMAL_90 + (_NORMAL_90**3 + _NORMAL_90) / (4 * (PRIOR_WEIGHT + weight - 1))
    reach = max(TOLERANCE, _OTHER_RIDERS * student_90 * sqrt(variance * (1 + 1 / weight)))
    return float(f"{variance:.3g}"), round(reach / TIME_GRID)


@lru_cache(maxsize=1 << 12)
def _seconds(time: float) -> float:
    return float(f"{exp(time * TIME_GRID):.3g}")


def _variance(spread: int) -> float:
    return exp(2 * spread * _SPREAD_GRID)


def _weight(level: int) -> float:
    return float(2 ** (level / HALF_LIFE_DAYS))
