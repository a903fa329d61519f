"""Several experts' estimates of one context, taken together.

Each expert has its own bias, so pooling them is more accurate than the best alone. Any one of them
may also be far off, by mistake or on purpose, and may claim any certainty. journal/consensus.md has
the measurements behind the limits.
"""

from collections.abc import Sequence
from math import e, exp, fsum, log, pi, sqrt
from typing import Final

from hivewise.model.confidence import DRIFT, idle_of
from hivewise.model.estimate import Consensus as Consensus
from hivewise.model.estimate import Estimate
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS
from hivewise.model.posterior import HALF_LIFE_DAYS
from hivewise.model.rounding import PERIOD_DAYS

# How far apart two experts must be to contradict each other: both in standard errors of their
# difference and in log time. One expert alone must be much further off than each of two.
TWO_AGAINST: Final[tuple[float, ...]] = (2.7, log(1.35))
ONE_AGAINST: Final[tuple[float, ...]] = (4.0, log(1.6))
_NARROWER: Final = 0.98  # than one expert's interval, which allows for the error of its own time
_ERRORS: Final[tuple[float, ...]] = (0.02, 0.3)  # a claimed standard error is clamped to this


class _Opinion:
    """In log time. `doubt` is the variance of the error in `time`, and `idle` is in periods."""

    def __init__(self, estimate: Estimate) -> None:
        """A peer may send any finite numbers."""
        low, time, high = sorted(
            log(min(max(seconds, MIN_SECONDS), MAX_SECONDS))
            for seconds in (estimate.low_s, estimate.seconds, estimate.high_s)
        )
        error = exp(min(estimate.entropy, 1e2)) / sqrt(2 * pi * e)
        self.time: float = time
        self.low: float = low
        self.high: float = high
        self.doubt: float = min(max(error, _ERRORS[0]), _ERRORS[1]) ** 2
        self.idle: int = idle_of(estimate)


def weigh(estimates: Sequence[Estimate]) -> tuple[Consensus, int, bool]:
    """Of one to four estimates, most confident first.

    Returns their consensus, the index of the one to reply with, and whether that reply is
    disputed. The reply is the first, unless two others agree against it: then it is the most
    confident of those.
    """
    if len(estimates) == 1:
        only = estimates[0]
        return Consensus(only.seconds, only.low_s, only.high_s, 1), 0, False
    opinions = [_Opinion(estimate) for estimate in estimates]
    first = opinions[0]
    # It was chosen as the most confident, so a wide interval does not excuse it.
    first.doubt = min(opinion.doubt for opinion in opinions)
    voters = [opinion for opinion in opinions if not _outdated(opinion, opinions)]
    rivals = _agreed_against(first, voters)
    disputed = bool(rivals) or first not in voters or _outvoted(first, voters)
    if rivals and first in voters:
        voters.remove(first)
    while outvoted := [opinion for opinion in voters if _outvoted(opinion, voters)]:
        middle = fsum([opinion.time for opinion in voters]) / len(voters)
        voters.remove(max(outvoted, key=lambda opinion: abs(opinion.time - middle)))
    reply = opinions.index(rivals[0]) if rivals else 0
    if len(voters) == 1 or (len(voters) == 2 and _side(voters[0], voters[1], ONE_AGAINST)):
        # Nothing tells which of two is right, and a time between them would be wrong either way.
        low, high = min(o.low for o in voters), max(o.high for o in voters)
        consensus = _consensus(voters[0].time, low, high, len(voters))
        return consensus, reply, disputed or len(voters) == len(opinions)
    return _pooled(voters), reply, disputed


def pool(estimates: Sequence[Estimate]) -> tuple[Consensus, bool]:
    """`weigh`, for a caller that always replies with the first estimate."""
    consensus, _, disputed = weigh(estimates)
    return consensus, disputed


def _side(one: _Opinion, other: _Opinion, limits: tuple[float, ...]) -> int:
    """1 if `other` says that `one` is far too slow, -1 if far too quick, and otherwise 0."""
    errors, least = limits
    gap = one.time - other.time
    if abs(gap) <= max(errors * sqrt(one.doubt + other.doubt), least):
        return 0
    return 1 if gap > 0 else -1


def _outvoted(one: _Opinion, opinions: list[_Opinion]) -> bool:
    """Whether two others contradict it from the same side."""
    return abs(sum(_side(one, other, TWO_AGAINST) for other in opinions)) >= 2


def _outdated(one: _Opinion, opinions: list[_Opinion]) -> bool:
    """Whether all who drove the road much more recently contradict it: the road has changed."""
    newer = [other for other in opinions if 2 * other.idle + 2 <= one.idle]
    return bool(newer) and all(_side(one, other, TWO_AGAINST) for other in newer)


def _agreed_against(one: _Opinion, opinions: list[_Opinion]) -> list[_Opinion]:
    """Those that contradict it, and agree with another that does so from the same side."""
    against = [other for other in opinions if _side(one, other, TWO_AGAINST)]
    return [
        rival
        for rival in against
        if any(
            ally is not rival
            and (ally.time > one.time) == (rival.time > one.time)
            and not _side(rival, ally, TWO_AGAINST)
            for ally in against
        )
    ]


def _pooled(opinions: list[_Opinion]) -> Consensus:
    """By inverse variance and by age. But for its age, the surest weighs no more than the next."""
    least = sorted(o.doubt - DRIFT**2 * o.idle for o in opinions)[1]
    weights = [
        0.5 ** (o.idle * PERIOD_DAYS / HALF_LIFE_DAYS) / max(o.doubt, least + DRIFT**2 * o.idle)
        for o in opinions
    ]

    def mean(values: list[float]) -> float:
        return fsum([w * one for w, one in zip(weights, values, strict=True)]) / fsum(weights)

    def reach(reaches: list[float]) -> float:
        widest = 2 * sorted(reaches)[-2]  # so that one expert cannot make the interval useless
        return _NARROWER * mean([min(one, widest) for one in reaches])

    time = mean([o.time for o in opinions])
    below, above = (
        reach([o.time - o.low for o in opinions]),
        reach([o.high - o.time for o in opinions]),
    )
    return _consensus(time, time - below, time + above, len(opinions))


def _consensus(time: float, low: float, high: float, experts: int) -> Consensus:
    seconds, low_s, high_s = (float(f"{exp(value):.3g}") for value in (time, low, high))
    return Consensus(seconds, low_s, high_s, experts)
