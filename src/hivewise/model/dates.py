"""A verdict for one date: by its day of the week, and allowing for a lull that may be over.

Where no figures can be trusted for the date, or those of the most confident expert cannot, the
reply is disputed. That is the one label of an answer that no release tries again.
"""

from collections.abc import Sequence
from math import exp, isfinite, log
from typing import Final

from msgspec.structs import astuple, replace

from hivewise.model.choosing import turned_into
from hivewise.model.citymap import Segment
from hivewise.model.confidence import significant
from hivewise.model.consensus import TWO_AGAINST, contradicts, weigh
from hivewise.model.estimate import EVERY_DAY, MOST_LULL, Consensus, Estimate, Figures, Lull
from hivewise.model.news import Verdict, judge
from hivewise.model.observation import MAX_SECONDS
from hivewise.model.sifting import median

_ANOTHER_DAY: Final[tuple[float, ...]] = (2.0, log(1.15))
"""In standard errors and in log time. A rider of another day who is nearer is pooled as usual."""
_WITNESSES: Final = 1 / 3
"""Of those heard, who must have seen a lull or odd dates. The rest may be away, or drive seldom."""
_NEAR: Final = exp(TWO_AGAINST[1])
_DEEP: Final = 1.4
"""A factor, which is rounded up. A lesser lull only widens the interval."""


def judge_on(
    bit: int, estimates: Sequence[Estimate], days: Sequence[int], exit: int | None,
    road: Segment | None, today: int = 0,
) -> Verdict:  # fmt: skip
    """As `judge`, for the day of the week with that bit, or with 0 for the usual days."""
    if bit and any(estimate.weekdays for estimate in estimates):
        verdict = _by_weekday(bit, estimates, days, exit, road, today)
    else:
        verdict = judge(estimates, days, exit, road, today)
    _allow_for_lull(verdict, estimates)
    heard = [estimates[n] for n in verdict.behind]
    # Those who never take this exit cannot outvote the doubts of those who do.
    takers = [one for one in heard if turned_into(one, exit) is not None]
    is_unsettled = _enough_doubt(bit, heard) or (bool(takers) and _enough_doubt(bit, takers))
    if is_unsettled or _rests_on_a_guess(estimates[verdict.winners[0]], estimates):
        verdict.disputed = True
    return verdict


def _enough_doubt(bit: int, heard: list[Estimate]) -> bool:
    """Two are enough among many, since most who have seen the change still wait for a step."""
    return _unsettled(bit, heard) >= min(_WITNESSES * len(heard), 2)


def _unsettled(bit: int, heard: list[Estimate]) -> int:
    """How many doubt their figures for the day.

    One does not count if it has grouped that day with others, which another expert tells apart.
    """
    asked = bit or EVERY_DAY
    if not (doubting := [one for one in heard if one.unsettled & asked == asked]):
        return 0
    known = [d.mask for one in heard if one not in doubting for d in one.weekdays if d.own]
    groups = [sum([d.mask for d in one.weekdays if d.own and d.mask & bit]) for one in doubting]
    return sum([not any(own & mask and own & ~mask for mask in known) for own in groups])


def goes_by_weekday(estimate: Estimate) -> bool:
    return bool(estimate.weekdays) or estimate.unsettled not in (0, EVERY_DAY)


def _rests_on_a_guess(said: Estimate, estimates: Sequence[Estimate]) -> bool:
    """Riders who meet one queue all guess alike. Only one who need not guess can bear it out."""
    return said.guessed and not any(
        not one.guessed and _is_near(one.seconds, said.seconds) for one in estimates
    )


def _by_weekday(
    bit: int, estimates: Sequence[Estimate], days: Sequence[int], exit: int | None,
    road: Segment | None, today: int,
) -> Verdict:  # fmt: skip
    views = [on_day(bit, one) for one in estimates]
    places = list(range(len(views)))
    absent = {n for n in places if _lacks(bit, estimates[n])}
    witnesses = [n for n in places if estimates[n].weekdays and n not in absent]
    tell_apart = [n for n in witnesses if estimates[n].weekdays[0].own is not None]
    nearest = witnesses or [n for n in places if n not in absent]
    if nearest and (absent or tell_apart):
        theirs = weigh([views[n] for n in nearest], None, road)[0]
        unlike = {n for n in absent if contradicts(theirs, views[n], road, _ANOTHER_DAY)}
        if tell_apart:
            unlike |= {n for n in places if n not in witnesses and _mixes_days(views[n], theirs)}
        places = [n for n in places if n not in unlike]
    verdict = judge([views[n] for n in places], [days[n] for n in places], exit, road, today)
    verdict.winners = [places[n] for n in verdict.winners] if verdict.disputed else [0]
    verdict.behind = sorted({0, *[places[n] for n in verdict.behind]})
    consensus, first = verdict.consensus, verdict.winners[0]
    if first not in places and not _is_near(views[first].seconds, consensus.seconds):
        alike = [n for n in places if _is_near(views[n].seconds, consensus.seconds)]
        verdict.winners, verdict.disputed = alike or verdict.winners, True
    if not nearest or _is_doubted(bit, consensus, [views[n] for n in witnesses], exit, road):
        verdict.disputed = True
    return verdict


def _lacks(bit: int, estimate: Estimate) -> bool:
    """Whether it says which days it knows, and that is not among them."""
    days = estimate.weekdays
    return any(one.own is None for one in days) and not any(one.mask & bit for one in days)


def _mixes_days(one: Estimate, theirs: Consensus) -> bool:
    """A rider with too few weeks to tell the days apart shows a slow day as stops."""
    has_theirs = one.stops is not None and one.low_s / _NEAR < theirs.seconds < one.high_s * _NEAR
    return has_theirs and not _is_near(one.seconds, theirs.seconds)


def on_day(bit: int, estimate: Estimate) -> Estimate:
    """With that day's figures, if it has its own. Its confidence stays the one that is offered."""
    for one in estimate.weekdays:
        if one.mask & bit and (own := one.own) is not None and _is_sound(own):
            fields = dict(zip(Figures.__struct_fields__, astuple(own), strict=True))
            return replace(estimate, **fields | {"confidence": estimate.confidence})
    return estimate


def _is_sound(own: Figures) -> bool:
    times_s = 0 < own.low_s <= own.seconds <= own.high_s
    return times_s and isfinite(own.high_s + own.variance + own.entropy)


def _is_doubted(
    bit: int, consensus: Consensus, witnesses: list[Estimate], exit: int | None,
    road: Segment | None,
) -> bool:  # fmt: skip
    """Those who know the day may be outnumbered, and their turns' figures are of other days."""
    for one in witnesses:
        is_odd = any(days.mask & bit and days.own for days in one.weekdays)
        if is_odd and any(turn.exit == exit and turn.own for turn in one.turns):
            return True
    return bool(witnesses) and all(
        not _is_near(consensus.seconds, said.seconds)
        if one.weekdays[0].own is not None and said.stops is None
        else contradicts(consensus, said, road)
        for one in witnesses
        for said in [turned_into(one, exit) or one]
    )


def _is_near(one_s: float, other_s: float) -> bool:
    return one_s <= _NEAR * other_s and other_s <= _NEAR * one_s


def _allow_for_lull(verdict: Verdict, estimates: Sequence[Estimate]) -> None:
    """No trip can tell that the holidays end tomorrow. A drop that lasts comes to be trusted."""
    heard, consensus = [estimates[n] for n in verdict.behind], verdict.consensus
    quiet = [one for one in heard if one.lull is not None]
    first = estimates[verdict.winners[0]]
    if first.lull is None and len(quiet) < _WITNESSES * len(heard):
        return
    if _may_end(first) or sum([_may_end(one) for one in quiet]) >= _WITNESSES * len(heard):
        verdict.disputed = True
    # A turn or a day may be slower than the figures that the factor goes with.
    before = [_before_s(one.lull, max(one.seconds, consensus.seconds)) for one in quiet]
    if before and (earlier_s := median(sorted(before))) > consensus.seconds:
        lull = significant(min(earlier_s / consensus.seconds, MOST_LULL))
        verdict.consensus = replace(consensus, lull=lull)
        if earlier_s > consensus.high_s:  # `jam` is for phones that do not read `lull`
            verdict.consensus = replace(verdict.consensus, high_s=earlier_s, jam=True)


def in_lull(figures: Estimate, lull: Lull | None) -> Estimate:
    """Its interval takes in the road's earlier time, for keepers and phones that know no lulls."""
    return replace(figures, high_s=max(figures.high_s, _before_s(lull, figures.seconds)))


def _before_s(lull: Lull | None, seconds: float) -> float:
    """A peer may send any factor."""
    factor = min(lull.factor, MOST_LULL) if lull is not None and lull.factor > 1 else 1.0
    return significant(min(seconds * factor, float(MAX_SECONDS)))


def _may_end(estimate: Estimate) -> bool:
    return estimate.lull is not None and estimate.lull.is_new and estimate.lull.factor > _DEEP
