"""Whether a road has changed since its experts learned it. journal/news.md has the measurements.

On a busy road three newcomers outvote nobody, and the veterans' figures take days to follow. So the
few whose knowledge is newest are heard apart. If most of them contradict the rest, the reply is
disputed and its consensus is theirs. It stays the most confident device's own answer.
"""

from collections.abc import Sequence
from math import fsum, sqrt

from hivewise.model.choosing import chosen, newest, turned_into
from hivewise.model.citymap import Segment
from hivewise.model.consensus import TWO_AGAINST, heard, side, weigh
from hivewise.model.estimate import Consensus, Estimate
from hivewise.model.pooling import Opinion, pooled
from hivewise.model.posterior import STEP
from hivewise.model.sifting import median


class Verdict:
    def __init__(
        self, consensus: Consensus, winners: list[int], disputed: bool, behind: list[int]
    ) -> None:
        self.consensus, self.disputed = consensus, disputed
        self.winners = winners
        """The place of the estimate to reply with, and then of any that could stand in for it."""
        self.behind = behind
        """The places of all that shaped it."""


def judge(
    estimates: Sequence[Estimate], days: Sequence[int], exit: int | None, road: Segment | None
) -> Verdict:
    """As `weigh` does, but knowing each estimate's `Published.day_of`."""
    consensus, place, disputed = weigh(estimates, exit, road)
    behind = chosen(estimates, exit)
    if disputed or not (witnesses := _witnesses(estimates, days, exit)):
        return Verdict(consensus, _like(estimates, place) if place else [0], disputed, behind)
    behind = sorted({*behind, *[one.place for one in witnesses]})
    return Verdict(pooled(witnesses, road), [0], True, behind)


def _like(estimates: Sequence[Estimate], first: int) -> list[int]:
    times = [Opinion(one, 0, False).time for one in estimates]
    return [n for n in range(first, len(times)) if abs(times[n] - times[first]) <= TWO_AGAINST[1]]


def _witnesses(
    estimates: Sequence[Estimate], days: Sequence[int], exit: int | None
) -> list[Opinion]:
    """The newest who contradict the first, if they are enough, and it is not merely unlucky."""
    places = [place for place in newest(estimates, days, exit) if days[place] > min(days)]
    if len(places) < STEP:
        return []
    others = heard(estimates, exit)[0]
    first = others[0]
    newer = [
        Opinion(turned_into(estimates[place], exit) or estimates[place], place, False)
        for place in places
        if days[place] > days[first.place]
    ]
    errors, least = TWO_AGAINST
    for direction in 1, -1:
        # Three trips are rounded coarsely, so each rider need show only half of the change.
        against = [one for one in newer if side(first, one, (0.0, least / 2)) == direction]
        if len(against) >= STEP:
            since = min([days[one.place] for one in against])
            before = median(sorted([one.time for one in others if days[one.place] < since]))
            gap = direction * (before - median(sorted([one.time for one in against])))
            doubt = first.doubt + 1 / fsum([1 / one.own_doubt for one in against])
            return against if gap > max(errors * sqrt(doubt), least) else []
    return []
