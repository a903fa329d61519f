"""From rounded evidence to a published estimate.

Confidence is the probability that the typical time is within 5% of the true one. The constants are
fitted to *routed* answers, those of the most confident device: see journal/confidence.md.
"""

from collections.abc import Iterable
from functools import lru_cache
from math import e, erf, exp, fsum, log, pi, sqrt
from typing import Final, TypeAlias

from hivewise.model.context import ROAD_MODES, SLOT_MASK, SLOTS_A_MODE, Context
from hivewise.model.estimate import Estimate, Figures, Stops
from hivewise.model.posterior import PRIOR_WEIGHT, STEP, USUAL_SPREAD, Evidence
from hivewise.model.rounding import COUNTS, PERIOD_DAYS, TIME_GRID, rounded_prior
from hivewise.model.stops import times_with

TOLERANCE: Final = log(1.05)
NORMAL_90: Final = 1.2816
"""An 80% interval reaches this many deviations each way."""

BIAS: Final = 0.02
BIAS_SHARE: Final = 0.29
"""Of the road's deviation. With `BIAS`, the error that no number of trips averages away: the
rider's own pace, their own minute of the hour, and how one week differs from the next."""
DRIFT: Final = 0.04
"""How far a road's log time wanders in one period while the device does not drive it."""
SAMPLING: Final = 1.2
"""Times variance / count. Above 1 for the rounding of the time."""
OTHER_RIDERS: Final = 1.12
"""The interval is for anyone's trip. Those vary more than the steadiest rider's, who answers."""
Prior: TypeAlias = tuple[float, float, float, float]
"""A device's usual variance in each mode. It is 0 if it published none when the day began."""
NO_PRIOR: Final[Prior] = (0.0, 0.0, 0.0, 0.0)
_PRIORS: Final = 0, 1, 2, 3, 1

_USUAL_WEIGHT: Final = 12  # in observations. It gives way wholly to twice as many of the device's
_MOST_SAY: Final = 30  # observations' worth that one context has in its device's prior
_MOST_IDLE: Final = 16  # periods. Capped, so that years-old data still answers
# Where about half of the trips stop, the median may be a quick trip or a slow one, and confidence
# counts the whole spread. Doing so at every share would make experts of the luckiest riders.
_EVEN_ODDS: Final = 0.1
_SPREAD_GRID: Final = 0.04
# With no prior, an interval rests on the trips' own deviation. Both of these shrink with the root
# of their number: the share that is borrowed from the variance, and a widening like Student's.
_BORROWED: Final = 0.4
_WIDER: Final = 0.3
# The prior on a road's variance is a mixture of inverse gammas, as multiples of the device's usual
# variance, each with its share. A few trips that happen to agree cannot leave the main one, but a
# truly steady road does. They lie far apart, or among hundreds of devices one would by luck.
_KINDS: Final = {1 / 512: 0.0003, 1 / 64: 0.003, 1 / 8: 0.02, 1: 0.92, 4: 0.06}


def prior_of(contexts: Iterable[tuple[Context, Evidence]]) -> Prior:
    by_mode: list[list[Evidence]] = [[] for _ in ROAD_MODES]
    for context, evidence in contexts:
        by_mode[mode_number(context)].append(evidence)
    car, bus, bike, walk = map(_usual_variance, by_mode)
    return car, bus, bike, walk


def mode_number(context: Context) -> int:
    """Its place in a `Prior`. Trams vary as buses do, and share theirs."""
    return _PRIORS[(context & SLOT_MASK) // SLOTS_A_MODE]


def _usual_variance(contexts: Iterable[Evidence]) -> float:
    """Of rounded evidence. It averages spreads, as a few wild contexts would rule variances."""
    spreads, weight = [], 0
    for evidence in contexts:
        freedom = evidence.count - 1
        weight += (say := freedom if freedom < _MOST_SAY else _MOST_SAY)
        # The last factor corrects for how a small sample understates its deviation.
        spreads.append(say * sqrt(evidence.squares / freedom) * (1 + 0.25 / freedom))
    usual = max(_USUAL_WEIGHT - weight / 2, 0)
    spread = (fsum(spreads) + usual * USUAL_SPREAD) / (weight + usual)
    return rounded_prior(spread**2) if weight else 0.0


def estimate(evidence: Evidence, prior: float, today: int) -> Estimate:
    """From evidence that is `rounded`. Only confidence and entropy depend on `today`."""
    periods = today // PERIOD_DAYS - evidence.day // PERIOD_DAYS
    # One period is not counted, as yesterday may lie in it. The rest round to a power of 2.
    idle = min(1 << (periods - 1).bit_length() - 1, _MOST_IDLE) if periods > 1 else 0
    freedom, squares, waits = evidence.count - 1, evidence.squares, evidence.waits
    if waits:  # only the trips that kept moving tell how much those vary
        moving = max(round(evidence.count * (1 - waits.share)), STEP) - 1
        freedom, squares = moving, squares * moving / freedom
    spread = _spread(freedom, squares, prior or USUAL_SPREAD**2)
    variance, entropy, confidence, reach = _figures(evidence.count, spread, idle)
    if not prior:
        *_, reach = _figures(evidence.count, _own_spread(freedom, squares, spread), idle)
    time = round(2 * evidence.mean / TIME_GRID) / 2
    seconds, low_s, high_s = _seconds(time), _seconds(time - reach), _seconds(time + reach)
    stops = None
    if waits:
        figures = waits.share, waits.mean_s, waits.deviation_s, seconds
        stops = Stops(*map(significant, (*figures, reach * TIME_GRID / NORMAL_90)))
        seconds, low_s, high_s = map(significant, times_with(stops))
        if abs(stops.share - 0.5) < _EVEN_ODDS:
            spread = round(log(log(high_s / low_s) / 2) / _SPREAD_GRID)
            variance, entropy, confidence, _ = _figures(evidence.count, spread, idle)
    return Estimate(seconds, low_s, high_s, confidence, evidence.count, variance, entropy, stops)


def significant(value: float) -> float:
    """To the three digits that are published."""
    return float(f"{value:.3g}")


def entropy_of(variance: float, count: int, idle: int = 0) -> float:
    """Of the belief about the true typical log time, in nats."""
    lasting = BIAS**2 + BIAS_SHARE**2 * variance + DRIFT**2 * idle
    return log(2 * pi * e * (SAMPLING * variance / count + lasting)) / 2


def idle_of(estimate: Figures) -> int:
    """The idle periods that its entropy includes, so that no further field need be published."""
    return _idle(estimate.variance, estimate.count, estimate.entropy)


@lru_cache(maxsize=1 << 14)
def _idle(variance: float, count: int, entropy: float) -> int:
    """A keeper asks this of every rider of a busy road, once for each exit."""
    variance, count = min(max(variance, 0.0), 1e3), min(max(count, 1), COUNTS[-1])
    drift = exp(2 * min(entropy, 1e2)) - exp(2 * entropy_of(variance, count))
    return round(min(max(drift / (2 * pi * e * DRIFT**2), 0), _MOST_IDLE))


def confidence_of(entropy: float) -> float:
    """The mass within the tolerance, for the normal distribution that has this entropy."""
    return erf(TOLERANCE * sqrt(pi * e) * exp(-entropy))


@lru_cache(maxsize=1 << 14)
def _figures(count: int, spread: int, idle: int) -> tuple[float, float, float, int]:
    """Variance, entropy, confidence, and the interval's reach each way on the time grid."""
    deviation = exp(spread * _SPREAD_GRID)
    variance = significant(deviation**2)
    entropy = round(entropy_of(variance, count, idle), 3)
    # A count stands for up to twice as many trips.
    reach = NORMAL_90 * OTHER_RIDERS * deviation * sqrt(1 + 1 / (2 * count))
    return (
        variance,
        entropy,
        max(0.001, round(confidence_of(entropy), 3)),
        round(reach / TIME_GRID) or 1,
    )


@lru_cache(maxsize=1 << 14)
def _spread(freedom: int, squares: float, prior: float) -> int:
    """The posterior deviation's place on its grid. Each kind of road weighs by how well it fits."""
    if freedom > PRIOR_WEIGHT:  # more trips tell more of this rider, but no more of the others
        freedom, squares = PRIOR_WEIGHT, squares * PRIOR_WEIGHT / freedom
    total = PRIOR_WEIGHT + freedom
    weights = weighted = 0.0
    usual = PRIOR_WEIGHT * prior + squares
    for times, share in _KINDS.items():
        kind = PRIOR_WEIGHT * prior * times + squares
        weight = share * times ** (PRIOR_WEIGHT / 2) * (usual / kind) ** (total / 2)
        weights += weight
        weighted += weight * kind
    return round(log(weighted / weights / total) / 2 / _SPREAD_GRID)


def _own_spread(freedom: int, squares: float, spread: int) -> int:
    """For the interval of a device with no prior, whose roads may all be steady or all wild."""
    own = log(squares / freedom) / 2 / _SPREAD_GRID
    return round(own + (_BORROWED * (spread - own) + _WIDER / _SPREAD_GRID) / sqrt(freedom))


@lru_cache(maxsize=1 << 12)
def _seconds(time: float) -> float:
    return significant(exp(time * TIME_GRID))
