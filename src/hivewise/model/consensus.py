"""Several experts' estimates of one context: whose turn it is about, who is outvoted, who replies.

Each expert has its own bias, so pooling them is more accurate than the best alone. Any one of them
may also be far off, by mistake or on purpose, and may claim any certainty. journal/consensus.md and
journal/pool.md have the measurements behind the limits.
"""

from collections.abc import Sequence
from math import exp, fsum, log, prod, sqrt
from typing import Final

from msgspec.structs import replace

from hivewise.model.choosing import MOST_POOLED, chosen, turned_into
from hivewise.model.citymap import Segment
from hivewise.model.confidence import entropy_of
from hivewise.model.estimate import Consensus as Consensus
from hivewise.model.estimate import Estimate, Figures
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS
from hivewise.model.pooling import FEW_POOLED, Opinion, consensus_of, pooled, stopped_share
from hivewise.model.posterior import STEP, USUAL_SPREAD
from hivewise.model.sifting import median
from hivewise.model.stops import delay_square, expected_on, log_mean_s, mean_s

# How far apart two experts must be to contradict each other: both in standard errors of their
# difference and in log time. One expert alone must be much further off than each of two.
TWO_AGAINST: Final[tuple[float, ...]] = (2.7, log(1.35))
ONE_AGAINST: Final[tuple[float, ...]] = (4.0, log(1.6))
APART: Final[tuple[float, ...]] = (5.5, log(1.35))
"""The same, between the most confident and the middle of the rest, for it to lose the reply. Some
honest rider is always unlucky, and on a busy road that rider's answer goes to thousands."""
_SAME_TURN: Final[tuple[float, ...]] = (2.0, log(1.2))
"""Within both of these of those who took a turn, one who took another is pooled with them."""
_WIDER_IN_A_CROWD: Final = 1.08  # where even the pooled experts are the steadiest of many
ENOUGH_TRIPS: Final = 12  # for their being steady to be more than luck
_LEAST_LUCK: Final = 0.002  # a chance that one of a busy road's hundreds of riders will have had
_MOST_ALIKE: Final = 3  # riders. A larger pool has more who were lucky alike, and is no less fair
_COMMON_STOPS: Final = 0.25  # a share from which another rider may well have seen over half


def weigh(
    estimates: Sequence[Estimate], exit: int | None = None, road: Segment | None = None
) -> tuple[Consensus, int, bool]:
    """Of one or more estimates, most confident first, for a rider who leaves the road by `exit`.

    Returns their consensus, the index of the one to reply with, and whether that reply is
    disputed. The reply is the first, unless half of all, and two at least, agree against it by
    more than chance explains: then it is the most confident of those.
    """
    opinions, other_turn = heard(estimates, exit)
    consensus, reply, disputed = voted(opinions, road)
    if (
        exit is not None
        and road is not None
        and not any(turned_into(one, exit) for one in estimates)
    ):
        # Those who queued for an exit that they withhold may have taken this very one.
        left_out = set(chosen(estimates, exit)).difference([one.place for one in opinions])
        other_turn = other_turn or any(turned_into(estimates[n], road.segment) for n in left_out)
    turns_s = None if exit is None else _by_any_exit(estimates, len(opinions))
    if other_turn or turns_s:
        consensus = replace(consensus, other_turn=other_turn, turns_s=turns_s)
    return consensus, 0 if opinions[0].place else reply, disputed


def _by_any_exit(estimates: Sequence[Estimate], hearing: int) -> tuple[float, float] | None:
    """None unless some expert was left out for its turn, or has figures for one."""
    own = [turn.own for one in estimates for turn in one.turns if turn.own is not None]
    if not own and hearing == min(len(estimates), MOST_POOLED):
        return None
    times_s = [log_mean_s(one.seconds, one.stops) for one in [*estimates, *own]]
    return min(times_s), max(times_s)


def contradicts(
    others: Consensus, figures: Figures, road: Segment | None,
    limits: tuple[float, ...] = TWO_AGAINST,
) -> bool:  # fmt: skip
    """Whether the experts behind a consensus would outvote one who was not heard with them."""
    count, times_s = max(others.trips, 1), (others.seconds, others.low_s, others.high_s)
    entropy = entropy_of(figures.variance, count)
    theirs = Figures(*times_s, 0.0, count, figures.variance, entropy, others.stops)
    both = [Opinion(figures, 0, False), Opinion(theirs, 1, False)]
    _note_luck(both, road)
    return bool(side(both[0], both[1], limits) and side(both[1], both[0], limits))


def interval(estimate: Estimate, consensus: Consensus | None) -> tuple[float, float]:
    """A reply's 80% interval. The steadiest of many riders has one too narrow for the rest."""
    if consensus is None or not consensus.crowded:
        return estimate.low_s, estimate.high_s
    low_s, high_s = min(estimate.low_s, consensus.low_s), max(estimate.high_s, consensus.high_s)
    if not MIN_SECONDS <= low_s <= high_s <= MAX_SECONDS:
        return estimate.low_s, estimate.high_s
    if consensus.experts > FEW_POOLED:
        return low_s, high_s
    more = exp(log(high_s / low_s) * (_WIDER_IN_A_CROWD - 1) / 2)
    return min(round(low_s / more, 2), low_s), max(round(high_s * more, 2), high_s)


def heard(estimates: Sequence[Estimate], exit: int | None) -> tuple[list[Opinion], bool]:
    """Those whose times may be of this turn, and whether all are known to have taken another."""
    took: list[Opinion] = []
    untold: list[Opinion] = []
    every: list[Opinion] = []
    for place in chosen(estimates, exit):
        estimate = estimates[place]
        own = turned_into(estimate, exit)
        every.append(opinion := Opinion(own or estimate, place, estimate.jam))
        if own is not None:
            took.append(opinion)
        elif exit is None or not estimate.turns:
            untold.append(opinion)
    nearest = took or untold
    if len(nearest) in (0, len(every)):
        return every, not nearest
    # At most junctions the turn makes no difference, and there the others' trips help.
    doubt = 1 / fsum([1 / o.doubt for o in nearest])
    time = doubt * fsum([_with_delay(o) / o.doubt for o in nearest])
    errors, most = _SAME_TURN
    reach, trips = min(errors * sqrt(doubt), most), sum([o.count for o in nearest])
    return [
        o
        for o in every
        if o in nearest
        or abs(_with_delay(o) - time) < reach
        or (o in untold and not _is_of_another_turn(o, exp(time), doubt, trips))
    ], False


def _with_delay(one: Opinion) -> float:
    return one.time if one.stops is None else log(mean_s(one.stops))


def _is_of_another_turn(one: Opinion, turn_s: float, doubt: float, trips: int) -> bool:
    """Of an expert that names no exit. The turn's few trips may just have missed its stops."""
    own_s = exp(_with_delay(one))
    variance = own_s**2 * one.doubt + turn_s**2 * doubt
    if (stops := one.stops) is not None:
        variance += max(delay_square(stops) - (stops.share * stops.wait_s) ** 2, 0.0) / trips
    return abs(own_s - turn_s) > TWO_AGAINST[0] * sqrt(variance)


def voted(opinions: list[Opinion], road: Segment | None) -> tuple[Consensus, int, bool]:
    """As `weigh`, of those who are heard."""
    first, times = opinions[0], [opinion.time for opinion in opinions]
    # It was chosen as the most confident, so a wide interval does not excuse it.
    first.doubt = min([opinion.doubt for opinion in opinions])
    if max(times) - min(times) <= TWO_AGAINST[1]:
        return pooled(opinions, road), 0, False
    _note_luck(opinions, road)
    rivals = _agreed_against(first, opinions)
    contradicted = bool(rivals) or _outvoted(first, opinions)
    disputed = contradicted and _is_apart(first, opinions)
    # The pool loses little without the first, even where it was only unlucky.
    left = [opinion for opinion in opinions if opinion is not first or not rivals]
    while outvoted := [opinion for opinion in left if _outvoted(opinion, left)]:
        middle = fsum([opinion.time for opinion in left]) / len(left)
        left.remove(max(outvoted, key=lambda opinion: abs(opinion.time - middle)))
    reply = rivals[0].place if rivals and disputed else 0
    if len(left) == 1 or (len(left) == 2 and side(left[0], left[1], ONE_AGAINST)):
        # Nothing tells which of two is right, and a time between them would be wrong either way.
        low, high = min([o.low for o in left]), max([o.high for o in left])
        consensus = consensus_of(left, left[0].time, low, high, left[0].stops)
        return consensus, reply, disputed or len(left) == len(opinions)
    consensus = pooled(left, road)
    if len(opinions) - len(left) >= max(2, len(opinions) // 4):
        consensus = replace(consensus, divided=True)
    # Two groups that are too unsure to outvote each other leave a time that nobody drove.
    gaps = sorted([opinion.time - log(consensus.seconds) for opinion in left])
    is_split = gaps[1] < 0 < gaps[-2] and min([abs(gap) for gap in gaps]) > ONE_AGAINST[1]
    return consensus, reply, disputed or (is_split and consensus.stops is None)


def side(one: Opinion, other: Opinion, limits: tuple[float, ...]) -> int:
    """1 if `other` says that `one` is far too slow, -1 if far too quick, and otherwise 0."""
    gap = one.time - other.time
    if abs(gap) <= limits[1] or abs(gap) <= limits[0] * sqrt(one.doubt + other.own_doubt):
        return 0
    return 0 if reconciled(one, other) else 1 if gap > 0 else -1


def reconciled(one: Opinion, other: Opinion) -> bool:
    """Where about half of the trips stop, the median falls among the quick or the slow by chance.

    And a rider with few trips may have met the one kind only.
    """
    shared = bool(one.lucky_by & other.lucky_by)
    return shared or _explains(other, one) or _may_be_luck(other, one)


def quorum_of(experts: int) -> int:
    """How many of them it takes to outvote one."""
    return max((experts + 1) // 2, 2)


def _outvoted(one: Opinion, opinions: list[Opinion]) -> bool:
    """Whether enough others contradict it from the same side."""
    return abs(sum([side(one, other, TWO_AGAINST) for other in opinions])) >= quorum_of(
        len(opinions)
    )


def _agreed_against(one: Opinion, opinions: list[Opinion]) -> list[Opinion]:
    """If they are enough, those that contradict it and agree with another on the same side."""
    against = [other for other in opinions if side(one, other, TWO_AGAINST)]
    rivals = [
        rival
        for rival in against
        if any(
            ally is not rival
            and (ally.time > one.time) == (rival.time > one.time)
            and not side(rival, ally, TWO_AGAINST)
            for ally in against
        )
    ]
    if 2 * len(rivals) == len(opinions):  # a tie goes to the surer of the others
        say = [(1 if o in rivals else -1) / o.own_doubt for o in opinions if o is not one]
        rivals = rivals if fsum(say) >= 0 else []
    return rivals if len(rivals) >= quorum_of(len(opinions)) else []


def _is_apart(one: Opinion, opinions: list[Opinion]) -> bool:
    """From the median of the others, which no single one of three or more can move far."""
    others = [other for other in opinions if other is not one]
    middle = median(sorted([other.time for other in others]))
    doubt = one.doubt + 1 / fsum([1 / other.own_doubt for other in others])
    errors, least = APART
    if one.count < ENOUGH_TRIPS or one.stops is not None:
        # Among hundreds, some rider's few trips agree, or the slower of them look like stops.
        least = ONE_AGAINST[1]
    return abs(one.time - middle) > max(errors * sqrt(doubt), least)


def _note_luck(opinions: list[Opinion], road: Segment | None) -> None:
    """A witness to a road's stops is an expert who shows them, or the map."""
    witnesses = [one for one in opinions if one.stops is not None]
    if prior := expected_on(road, exp(min([one.moving for one in opinions])), USUAL_SPREAD):
        seconds = prior.moving_s
        figures = Figures(seconds, seconds, seconds, 0.0, STEP, 1.0, 0.0, prior)
        witnesses.append(Opinion(figures, -1, False))
    few = [one for one in opinions if one.count < ENOUGH_TRIPS and one.stops is None]
    for one in few if witnesses else ():
        alike = sum([abs(one.time - other.time) < TWO_AGAINST[1] for other in few])
        one.alike = min(alike, _MOST_ALIKE)
        one.lucky_by = sum([1 << n for n, w in enumerate(witnesses) if _may_be_luck(one, w)])


def _explains(one: Opinion, other: Opinion) -> bool:
    """Whether its stops are common, and the other's time lies among its trips."""
    if (stops := one.stops) is None or stops.share < _COMMON_STOPS:
        return False
    slowest = log(stops.moving_s + stops.wait_s + 3 * stops.wait_deviation_s)
    return one.moving - 2 * one.below <= other.time <= max(slowest, one.high)


def _may_be_luck(rider: Opinion, one: Opinion) -> bool:
    """Whether chance may have given them such different shares of stops, on the road as it is."""
    if one.stops is None or not _explains(one, rider):
        return False
    share = rider.stops.share if rider.stops else round(stopped_share(rider, one.stops))
    usual = one.stops.share
    if share > usual:
        share, usual = 1 - share, 1 - usual
    chance = _chance_of_at_most(round(share * rider.count), rider.count, usual, one.count)
    # For several riders to have had such luck, it must be far commoner.
    return chance >= _LEAST_LUCK * rider.alike**2


def _chance_of_at_most(met: int, trips: int, share: float, known: int) -> float:
    """That so few of these trips are of a kind that had this share of the `known` ones."""
    hits, misses = share * known + 0.5, (1 - share) * known + 0.5
    total = chance = prod([(misses + n) / (hits + misses + n) for n in range(trips)])
    for n in range(met):  # the terms of the beta-binomial distribution
        chance *= (trips - n) * (hits + n) / ((n + 1) * (misses + trips - n - 1))
        total += chance
    return total
