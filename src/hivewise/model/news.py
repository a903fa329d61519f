"""Whether a road has changed since its experts learned it. journal/news.md has the measurements.

The vote knows nothing of dates. On a busy road three newcomers outvote nobody, and the veterans'
figures take days to follow. So the experts are also parted into newer and older, whoever is the
most confident. If enough of the newer contradict the older, the consensus is theirs.
"""

from collections.abc import Sequence
from itertools import pairwise
from math import exp, fsum, inf, log, prod, sqrt
from typing import Final

from msgspec.structs import replace

from hivewise.model.choosing import chosen, newest, turned_into
from hivewise.model.citymap import Segment
from hivewise.model.confidence import DRIFT
from hivewise.model.consensus import (
    ENOUGH_TRIPS,
    ONE_AGAINST,
    TWO_AGAINST,
    heard,
    reconciled,
    voted,
    weigh,
)
from hivewise.model.estimate import Consensus, Estimate
from hivewise.model.observation import MIN_SECONDS
from hivewise.model.pooling import LEAST_DOUBT, Opinion, stops_seen
from hivewise.model.posterior import STEP
from hivewise.model.recency import as_of
from hivewise.model.rounding import PERIOD_DAYS
from hivewise.model.sifting import median
from hivewise.model.stops import expected_on, log_delay

CHANGED: Final[tuple[float, ...]] = (3.1, log(1.3))
"""How far the newer together must lie from the older: in standard errors, and in log time."""
_EACH: Final = log(1.1)
"""Three trips are rounded coarsely, so each rider need show only a part of the change."""
_MOST_SAY: Final = 0.3  # in log time, from the middle of its group
_CLAIMS_WEIGHT: Final = 3.0  # in experts, against the scatter that is seen among them
_LUCK: Final = 0.75  # of the variance that stops add. A device damps a lone one
_SIGN_OF_NEWS: Final = 1.9
"""The product of three riders' ratios to the leader: one at twice its time, or two at 1.4."""


class Verdict:
    def __init__(
        self, consensus: Consensus, winners: list[int], disputed: bool, behind: list[int]
    ) -> None:
        self.consensus, self.disputed = consensus, disputed
        self.winners = winners
        """The place of the estimate to reply with, and then of any that could stand in for it."""
        self.behind = behind
        """The places of all that shaped it."""

    def says_as(self, other: "Verdict") -> bool:
        is_alike = self.consensus == other.consensus and self.disputed == other.disputed
        return is_alike and self.winners == other.winners


class _Level:
    """Some experts' time, and the doubt about it. Age adds none, as it is what is in question."""

    def __init__(self, group: list[Opinion]) -> None:
        weights = [1 / max(one.own_doubt - DRIFT**2 * one.idle, LEAST_DOUBT) for one in group]
        middle, total = median(sorted([one.time for one in group])), fsum(weights)
        offs = [min(max(one.time - middle, -_MOST_SAY), _MOST_SAY) for one in group]
        self.group = group
        self.time: float = middle + fsum([weights[n] * off for n, off in enumerate(offs)]) / total
        self.doubt: float = 1 / total


class _Change:
    def __init__(self, before: _Level, since: _Level) -> None:
        self.before, self.since, self.witnesses = before, since, since.group
        self.gap: float = abs(since.time - before.time)

    def errors(self, every: list[Opinion]) -> float:
        """The gap in standard errors. Those are wider if experts differ by more than they claim."""
        squares = _CLAIMS_WEIGHT
        for one in every:
            level = self.since if one in self.witnesses else self.before
            squares += min((one.time - level.time) ** 2 / one.own_doubt, CHANGED[0] ** 2)
        scatter = max(squares / (_CLAIMS_WEIGHT + len(every) - 2), 1.0)
        return self.gap / sqrt((self.before.doubt + self.since.doubt) * scatter)

    def is_known_to(self, one: Opinion) -> bool:
        is_nearer = abs(one.time - self.since.time) < abs(one.time - self.before.time)
        return is_nearer or one in self.witnesses

    def is_proved(self) -> bool:
        """One or two riders of a few trips may be odd, however new."""
        return len(self.witnesses) >= STEP or all(o.count >= ENOUGH_TRIPS for o in self.witnesses)


def judge(
    estimates: Sequence[Estimate], days: Sequence[int], exit: int | None, road: Segment | None,
    today: int = 0,
) -> Verdict:  # fmt: skip
    """As `weigh` does, but knowing each estimate's `Published.day_of`."""
    consensus, reply, disputed = weigh(estimates, exit, road)
    behind, days = chosen(estimates, exit), as_of(days, today)
    if min(days) < max(days):
        latest = newest(estimates, days, exit)
        every = {one.place: one for one in heard(estimates, exit)[0]}
        leader = every[min(every)]
        for place in set(latest).difference(every):
            said = estimates[place]
            every[place] = Opinion(turned_into(said, exit) or said, place, said.jam)
        dated = [every[place] for place in sorted(every) if days[place]]
        _allow_for_stops(dated, road)
        if (change := _plainest_change(dated, days, latest)) is not None:
            behind = sorted({*behind, *every})
            aware = sum([change.is_known_to(one) for one in dated])
            is_common, is_proved = 2 * aware >= len(dated), change.is_proved()
            is_accepted = is_common and change.is_known_to(leader) and (is_proved or aware > 1)
            if is_proved and change.is_known_to(leader) and len(dated) - aware < STEP:
                # Riders who have long since left the road do not dispute one who drives it often.
                last = max([0, *[days[one.place] for one in dated if not change.is_known_to(one)]])
                is_accepted = is_accepted or last <= days[leader.place] - 2 * PERIOD_DAYS
            if is_common or is_proved:
                theirs, rival, disputed = voted(change.witnesses, road)
                consensus = replace(theirs, turns_s=consensus.turns_s)
                surest = change.witnesses[0].place
                has_left = 0 < days[0] <= days[surest] - 2 * PERIOD_DAYS and not leader.place
                if not surest or (has_left and aware > 1 and not change.is_known_to(leader)):
                    reply = rival or surest
                elif reply and not change.is_known_to(every[reply]):
                    reply = 0
            disputed = disputed or not is_accepted
            reply = reply if disputed else 0
    return Verdict(consensus, _like(estimates, reply) if reply else [0], disputed, behind)


def times_in(estimate: Estimate) -> tuple[float, float]:
    """The least and the most, by any exit. An `outline` may stand for any."""
    times_s = [estimate.seconds, *[turn.own.seconds for turn in estimate.turns if turn.own]]
    return max(min(times_s), MIN_SECONDS), max(times_s) or inf


def may_hold_news(times: Sequence[tuple[float, float]]) -> bool:
    """Whether the days may decide the verdict, now or with a rider or two more. It is cheap.

    It takes each expert's `times_in`, the leader's first.
    """
    (least_s, most_s), *others = times
    slower = sorted([max(high_s / least_s, 1.0) for _, high_s in others])
    quicker = sorted([max(most_s / low_s, 1.0) for low_s, _ in others])
    return max(prod(slower[-STEP:]), prod(quicker[-STEP:])) > _SIGN_OF_NEWS


def _like(estimates: Sequence[Estimate], first: int) -> list[int]:
    times = [Opinion(one, 0, False).time for one in estimates]
    return [n for n in range(first, len(times)) if abs(times[n] - times[first]) <= TWO_AGAINST[1]]


def _allow_for_stops(every: list[Opinion], road: Segment | None) -> None:
    """A few trips that all met green lights, or all red, are less sure than they look."""
    moving_s = exp(min([one.moving for one in every], default=0.0))
    if (stops := stops_seen(every) or expected_on(road, moving_s, 0.0)) is not None:
        variance = stops.share * (1 - stops.share) * log_delay(stops) ** 2
        for one in every:
            one.own_doubt = max(one.own_doubt, _LUCK * variance / one.count)


def _plainest_change(every: list[Opinion], days: list[int], latest: list[int]) -> _Change | None:
    """Tries each day as the first of a change. Most of the `latest` must show it, or it is over."""
    found, best = None, 0.0
    for last, first in pairwise(sorted({days[one.place] for one in every})):
        older = [one for one in every if days[one.place] < first]
        newer = [one for one in every if days[one.place] >= first]
        limits = CHANGED
        if len(newer) < STEP:
            if first - last < PERIOD_DAYS:
                continue
            limits = CHANGED if first - last >= 2 * PERIOD_DAYS else ONE_AGAINST
        before = _Level(older)
        against = _against(before, newer)
        if sum([one.place in latest for one in against]) >= min(STEP, len(newer)):
            change = _Change(before, _Level(against))
            # The witnesses were picked for being far off, the more so the fewer they are.
            errors = change.errors(every) * sqrt(len(against) / len(newer))
            if errors > max(limits[0], best) and change.gap > limits[1]:
                found, best = change, errors
    return found


def _against(before: _Level, newer: list[Opinion]) -> list[Opinion]:
    """Those who lie to one side of the older, if they are most of the newer."""
    usual = min(before.group, key=lambda one: abs(one.time - before.time) + sqrt(one.doubt))
    off = [o for o in newer if abs(o.time - before.time) > _EACH and not reconciled(usual, o)]
    for way in 1, -1:
        against = [one for one in off if way * (one.time - before.time) > 0]
        if 2 * len(against) > len(newer):
            return against
    return []
