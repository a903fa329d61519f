"""Several experts' estimates of one context, taken together.

Each expert has its own bias, so pooling them is more accurate than the best alone. Any one of them
may also be far off, by mistake or on purpose, and may claim any certainty. journal/consensus.md has
the measurements behind the limits.
"""

from collections.abc import Sequence
from math import e, exp, fsum, inf, log, pi, prod, sqrt
from typing import Final

from msgspec.structs import astuple, replace

from hivewise.model.citymap import Segment
from hivewise.model.confidence import DRIFT, NORMAL_90, idle_of, significant
from hivewise.model.estimate import Consensus as Consensus
from hivewise.model.estimate import Estimate, Stops
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS
from hivewise.model.posterior import HALF_LIFE_DAYS
from hivewise.model.rounding import COUNTS, PERIOD_DAYS
from hivewise.model.stops import held_between, hidden_share, is_short, is_sound, mixed, times_with

# How far apart two experts must be to contradict each other: both in standard errors of their
# difference and in log time. One expert alone must be much further off than each of two.
TWO_AGAINST: Final[tuple[float, ...]] = (2.7, log(1.35))
ONE_AGAINST: Final[tuple[float, ...]] = (4.0, log(1.6))
APART: Final[tuple[float, ...]] = (5.5, log(1.35))
"""The same, between the most confident and the middle of the rest, for it to lose the reply. Some
honest rider is always unlucky, and on a busy road that rider's answer goes to thousands."""
_NARROWER: Final = 0.98  # than one expert's interval, which allows for the error of its own time
_NARROWER_MOVING: Final = 0.95  # the same of its moving trips, which are fewer
_WIDER_IN_A_CROWD: Final = 1.08  # where even the pooled experts are the steadiest of many
_ERRORS: Final[tuple[float, ...]] = (0.02, 0.3)  # a claimed standard error is clamped to this
_ENOUGH_TRIPS: Final = 12  # for their being steady to be more than luck
_LEAST_LUCK: Final = 0.002  # a chance that one of a busy road's hundreds of riders will have had
_COMMON_STOPS: Final = 0.25  # a share from which another rider may well have seen over half
_LONE_DELAY_S: Final = 30.0  # the most that stops add to an average trip, on one expert's word
_SURE_TO_SHOW: Final = 4.5  # stops expected. Two or more then happen 19 times in 20
_NEARLY_NONE: Final = 0.25  # of the way between the two groups, within which a time is of one
_MUCH_OLDER: Final = HALF_LIFE_DAYS // PERIOD_DAYS  # periods, in which a weight about halves
_ROUNDS: Final = 3  # in which the share of stops and the trips that it implies settle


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
        self.own_doubt: float = max(error, _ERRORS[0]) ** 2
        """With no cap: doubt does not excuse an expert, but it does weaken its word on others."""
        self.is_sure: bool = error <= _ERRORS[1]
        self.idle: int = idle_of(estimate)
        self.fade: float = 0.5 ** (self.idle * PERIOD_DAYS / HALF_LIFE_DAYS)
        self.count: int = min(max(estimate.count, 1), COUNTS[-1])
        stops = estimate.stops
        self.stops: Stops | None = stops if stops is not None and is_sound(stops) else None
        self.alike: int = 1
        """The riders of few trips who say much the same, itself included."""
        self.lucky_by: set[int] = set()
        """The places of the experts among whose trips its few may lie by luck."""
        # The same three times, of the trips that met no stop.
        self.moving: float = time
        self.below: float = time - low
        self.above: float = high - time
        if self.stops is not None:
            self.moving = log(self.stops.moving_s)
            self.below = self.above = NORMAL_90 * self.stops.moving_spread


def weigh(
    estimates: Sequence[Estimate], exit: int | None = None, road: Segment | None = None
) -> tuple[Consensus, int, bool]:
    """Of one to four estimates, most confident first.

    Returns their consensus, the index of the one to reply with, and whether that reply is
    disputed. The reply is the first, unless two others agree against it by more than chance
    explains: then it is the most confident of those.
    """
    if len(estimates) == 1:
        only = estimates[0]
        return Consensus(only.seconds, only.low_s, only.high_s, 1, only.stops), 0, False
    opinions = [_Opinion(estimate) for estimate in estimates]
    first = opinions[0]
    # It was chosen as the most confident, so a wide interval does not excuse it.
    first.doubt = min(opinion.doubt for opinion in opinions)
    few = [o for o in opinions if o.count < _ENOUGH_TRIPS and o.stops is None]
    for one in few:
        one.alike = sum([abs(one.time - other.time) < TWO_AGAINST[1] for other in few])
        one.lucky_by = {n for n, other in enumerate(opinions) if _may_be_luck(one, other)}
    voters = [opinion for opinion in opinions if not _outdated(opinion, opinions)]
    rivals = _agreed_against(first, voters)
    contradicted = bool(rivals) or _outvoted(first, voters)
    disputed = first not in voters or (contradicted and _is_apart(first, voters))
    left = _left_in(first, bool(rivals), voters)
    reply = opinions.index(rivals[0]) if rivals and disputed else 0
    if len(left) == 1 or (len(left) == 2 and _side(left[0], left[1], ONE_AGAINST)):
        # Nothing tells which of two is right, and a time between them would be wrong either way.
        low, high = min(o.low for o in left), max(o.high for o in left)
        consensus = _consensus(left[0].time, low, high, len(left), left[0].stops, False)
        disputed = disputed or len(left) == len(opinions)
    else:
        consensus = _pooled(left)
    return consensus, reply, disputed or _is_overruled(first, voters, consensus)


def interval(estimate: Estimate, consensus: Consensus | None) -> tuple[float, float]:
    """A reply's 80% interval. The steadiest of many riders has one too narrow for the rest."""
    if consensus is None or not consensus.crowded:
        return estimate.low_s, estimate.high_s
    low_s, high_s = min(estimate.low_s, consensus.low_s), max(estimate.high_s, consensus.high_s)
    if not MIN_SECONDS <= low_s <= high_s <= MAX_SECONDS:
        return estimate.low_s, estimate.high_s
    more = exp(log(high_s / low_s) * (_WIDER_IN_A_CROWD - 1) / 2)
    return min(round(low_s / more, 2), low_s), max(round(high_s * more, 2), high_s)


def _left_in(first: _Opinion, has_rivals: bool, voters: list[_Opinion]) -> list[_Opinion]:
    """Those of the voters that make up the consensus."""
    left = voters[:]
    is_green = first in left and not has_rivals and _gives_way(first, left)
    if is_green or (first in left and has_rivals):
        left.remove(first)  # the pool loses little by that, even where it was only unlucky
    while outvoted := [opinion for opinion in left if _outvoted(opinion, left)]:
        middle = fsum([opinion.time for opinion in left]) / len(left)
        left.remove(max(outvoted, key=lambda opinion: abs(opinion.time - middle)))
    if is_green and not _gives_way(first, left):  # one who said so was outvoted
        left.insert(0, first)
    if any(opinion.is_sure for opinion in voters):
        return left
    # Where nobody is sure, any may have met only green. This comes after the vote, so that one
    # who is far off cannot first remove those who would outvote it.
    return [opinion for opinion in left if not _gives_way(opinion, left)]


def _side(one: _Opinion, other: _Opinion, limits: tuple[float, ...], capped: bool = False) -> int:
    """1 if `other` says that `one` is far too slow, -1 if far too quick, and otherwise 0."""
    errors, least = limits
    gap = one.time - other.time
    doubt = one.doubt + (other.doubt if capped else other.own_doubt)
    if abs(gap) <= max(errors * sqrt(doubt), least):
        return 0
    # Where about half of the trips stop, the median falls among the quick or the slow by chance.
    # And a rider with few trips may have met the one kind only.
    if _explains(other, one) or _may_be_luck(other, one) or one.lucky_by & other.lucky_by:
        return 0
    return 1 if gap > 0 else -1


def _may_be_luck(rider: _Opinion, one: _Opinion) -> bool:
    """Whether chance may have given them such different shares of stops, on the road as it is."""
    if one.stops is None or not _explains(one, rider) or _is_newer(rider, one):
        return False
    share = rider.stops.share if rider.stops else round(_stopped_share(rider, one.stops))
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


def _is_newer(other: _Opinion, one: _Opinion) -> bool:
    return 2 * other.idle + 2 <= one.idle


def _explains(one: _Opinion, other: _Opinion) -> bool:
    """Whether its stops are common, and the other's time lies among its trips."""
    common = one.stops is not None and one.stops.share >= _COMMON_STOPS
    return common and one.moving - 2 * one.below <= other.time <= one.high


def _outvoted(one: _Opinion, opinions: list[_Opinion]) -> bool:
    """Whether two others contradict it from the same side."""
    return abs(sum(_side(one, other, TWO_AGAINST) for other in opinions)) >= 2


def _met_only_green(one: _Opinion, opinions: list[_Opinion]) -> bool:
    """Whether its few trips are far quicker than two others', who may be too unsure to vote."""
    if any(other.count > COUNTS[0] for other in opinions):  # more trips may bear it out
        return False
    return sum([_side(one, other, TWO_AGAINST, capped=True) for other in opinions]) <= -2


def _gives_way(one: _Opinion, opinions: list[_Opinion]) -> bool:
    """Whether it met only green, by the word of those not much older: the road may have changed."""
    recent = [other for other in opinions if other.idle - one.idle < _MUCH_OLDER]
    # An older expert puts nobody out, but may still bear it out.
    return _met_only_green(one, opinions) and _met_only_green(one, recent)


def _is_overruled(one: _Opinion, opinions: list[_Opinion], consensus: Consensus) -> bool:
    """Whether it was left out for meeting only green, and the consensus is far from two who agree.

    A light gives such answers, but so do two vans that stop on a clear road.
    """
    agreed = [other for other in opinions if abs(other.time - one.time) < TWO_AGAINST[1]]
    slower = [other for other in opinions if other.time - one.time > ONE_AGAINST[1]]
    if len(agreed) < 2 or len(slower) < 2 or not _met_only_green(one, opinions):
        return False
    # An unsure rider may agree by luck, so its word counts only where nobody is sure.
    if any(other.is_sure for other in opinions) and not all(other.is_sure for other in agreed):
        return False
    errors, least = APART
    doubt = 1 / fsum([1 / other.doubt for other in agreed])
    return log(consensus.seconds) - one.time > max(errors * sqrt(doubt), least)


def _is_apart(one: _Opinion, opinions: list[_Opinion]) -> bool:
    """From the median of two or three others, which no single one of three can move far."""
    others = [other for other in opinions if other is not one]
    times = sorted(other.time for other in others)
    middle = (times[(len(times) - 1) // 2] + times[len(times) // 2]) / 2
    doubt = one.doubt + 1 / fsum([1 / other.own_doubt for other in others])
    errors, least = APART
    if one.count < _ENOUGH_TRIPS or one.stops is not None:
        # Among hundreds, some rider's few trips agree, or the slower of them look like stops.
        least = ONE_AGAINST[1]
    return abs(one.time - middle) > max(errors * sqrt(doubt), least)


def _outdated(one: _Opinion, opinions: list[_Opinion]) -> bool:
    """Whether all who drove the road much more recently contradict it: the road has changed."""
    newer = [other for other in opinions if _is_newer(other, one)]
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
    weights = [o.fade / max(o.doubt, least + DRIFT**2 * o.idle) for o in opinions]
    # One that three others come near, in trips or in certainty, has won partly by luck.
    first = opinions[0]
    near = [o for o in opinions[1:] if 2 * o.count >= first.count or o.doubt <= 2 * first.doubt]
    crowded = len(near) >= 3

    def mean(values: list[float]) -> float:
        return fsum([w * one for w, one in zip(weights, values, strict=True)]) / fsum(weights)

    def reach(reaches: list[float]) -> float:
        widest = 2 * sorted(reaches)[-2]  # so that one expert cannot make the interval useless
        return _NARROWER * mean([min(one, widest) for one in reaches])

    below, above = reach([o.below for o in opinions]), reach([o.above for o in opinions])
    if not _has_stops(opinions):
        time = mean([o.time for o in opinions])
        return _consensus(time, time - below, time + above, len(opinions), None, crowded)
    # The vote was on the whole times, so these have yet to be held near each other.
    seen = _seen(opinions)
    quick = [_stopped_share(o, seen) < _NEARLY_NONE for o in opinions]
    moving = [o for o, is_quick in zip(opinions, quick, strict=True) if o.stops or is_quick]
    weights = [w for o, w in zip(opinions, weights, strict=True) if o in moving]
    times, limit = [o.moving for o in moving], ONE_AGAINST[1]
    usual = sorted(times)[len(times) // 2] if len(times) > 2 else times[0]
    time = mean([min(max(one, usual - limit), usual + limit) for one in times])
    # The others' intervals also hold the stops that they could not set apart.
    spread = min(_NARROWER_MOVING * seen.moving_spread, (below + above) / (2 * NORMAL_90), 1.0)
    stops = _pooled_stops(opinions, seen, exp(time), spread)
    least, most = min(o.time for o in opinions), max(o.time for o in opinions)
    stops = _published(stops)
    if stops.share == 0.5:  # the median could then be anywhere between the two groups
        stops = replace(stops, share=0.501)
    stops = _published(held_between(stops, exp(least), exp(most)))
    median, low, high = (log(time_s) for time_s in times_with(stops))
    median = min(max(median, least), most)
    return _consensus(median, min(low, median), max(high, median), len(opinions), stops, crowded)


def _has_stops(opinions: list[_Opinion]) -> bool:
    """Short stops that few experts saw are delays that the others' intervals already allow for."""
    seen = [o.stops for o in opinions if o.stops is not None]
    with_stops = sum(o.count for o in opinions if o.stops is not None)
    return (
        2 * len(seen) >= len(opinions)
        or not all(map(is_short, seen))
        or with_stops > 2 * sum(o.count for o in opinions if o.stops is None)
    )


def _seen(opinions: list[_Opinion]) -> Stops:
    """The stops of those who show any, by their numbers of trips."""
    shown = [(o.count, o.stops) for o in opinions if o.stops is not None]
    trips = sum(count for count, _ in shown)
    moving = fsum([count * log(stops.moving_s) for count, stops in shown]) / trips
    # Each one's spread also allows for the error of its own time, which pooling shrinks.
    spread = fsum([n * stops.moving_spread / sqrt(1 + 1 / (2 * n)) for n, stops in shown])
    return mixed([(count / trips, stops) for count, stops in shown], exp(moving), spread / trips)


def _stopped_share(one: _Opinion, seen: Stops) -> float:
    """How far its time lies from the quick group that others see toward their slow one."""
    quick, slow = log(seen.moving_s), log(seen.moving_s + seen.wait_s)
    return min(max((one.time - quick) / max(slow - quick, 1e-9), 0.0), 1.0)


def _pooled_stops(opinions: list[_Opinion], seen: Stops, moving_s: float, spread: float) -> Stops:
    """By the number of trips. An expert that shows no stops may have met none, some or all."""
    views = [o.stops or _implied(o, seen, moving_s) for o in opinions]
    delays_s = [view.share * view.wait_s for view in views]
    most_s, most_trips = inf, COUNTS[-1]
    longest = delays_s.index(max(delays_s))
    # One expert's word is held to the next one's only if the others have the trips to judge it.
    others = sum(o.count for n, o in enumerate(opinions) if n != longest and o.count > COUNTS[0])
    if others >= 2 * _ENOUGH_TRIPS or others * views[longest].share >= _SURE_TO_SHOW:
        most_s = max(2 * sorted(delays_s)[-2], _LONE_DELAY_S)
        most_trips = sorted(o.count for o in opinions)[-2]
    weights = [o.fade * min(o.count, most_trips) for o in opinions]
    weights = [weight / fsum(weights) for weight in weights]
    # Experts who were picked from many are no fair sample: the steadiest show their stops.
    if max(delays_s) <= most_s and (len(opinions) < 4 or others < 2 * _ENOUGH_TRIPS):
        for _ in range(_ROUNDS):
            share = fsum([weight * view.share for weight, view in zip(weights, views, strict=True)])
            views = [o.stops or _implied(o, seen, moving_s, share) for o in opinions]
    parts = [
        (weight * (most_s / delay_s if delay_s > most_s else 1.0), view)
        for view, weight, delay_s in zip(views, weights, delays_s, strict=True)
    ]
    return mixed(parts, moving_s, spread)


def _implied(one: _Opinion, seen: Stops, moving_s: float, usual: float | None = None) -> Stops:
    """The stops behind a time that is published without any.

    Given the road's `usual` share of them, it allows for a lone trip of the other group.
    """
    share = _stopped_share(one, seen)
    if share < _NEARLY_NONE:
        return replace(seen, share=0.0 if usual is None else hidden_share(usual, one.count))
    if share <= 1 - _NEARLY_NONE:
        return replace(seen, share=share)
    share = 1.0 if usual is None else 1 - hidden_share(1 - usual, one.count)
    seconds, spread = exp(one.time), min((one.below + one.above) / (2 * NORMAL_90), 1.0)
    return Stops(share, max(seconds - moving_s, MIN_SECONDS), seconds * spread, moving_s, 0.0)


def _published(stops: Stops) -> Stops:
    return Stops(*[significant(figure) for figure in astuple(stops)])


def _consensus(
    time: float, low: float, high: float, experts: int, stops: Stops | None, crowded: bool
) -> Consensus:
    seconds, low_s, high_s = (significant(exp(value)) for value in (time, low, high))
    return Consensus(seconds, low_s, high_s, experts, stops, crowded)
