"""Whether a road's latest dates contradict its figures. See journal/unsettled.md.

Two odd dates prove no change, and are too few to publish. But they are enough for a label.
This checks the result, so it does not matter which mix of days, turns and changes led to it.
"""

from itertools import pairwise, takewhile
from math import inf, log, sqrt
from typing import Final, TypeAlias

from hivewise.model.estimate import EVERY_DAY
from hivewise.model.history import Trip
from hivewise.model.recency import WEEK_DAYS
from hivewise.model.sifting import by_day, median
from hivewise.model.weekdays import bit_of

_ODD_DATES: Final = 2
"""One bad day is no sign of the next, and an answer must not tell of a single trip."""
_LEAST_GAP: Final = log(1.25)
_CHANGES: Final = 2.5
"""Times the mean change between dates. At a light that is large, so a few reds prove nothing."""
_FEWEST_CHANGES: Final = 4
_FEW: Final = 2.0  # over their number. A few dates may lie close together by luck

Served: TypeAlias = list[tuple[int, list[Trip]]]
"""Masks of days, each with the trips behind the figures that those days are given."""


def unsettled_days(ways: list[tuple[list[Trip], Served]]) -> int:
    """A mask of the days whose latest dates, by some exit, are far from what they would be given.

    Each way out of the road has all its trips, and what it is served. The mask has every day if
    the road's latest dates are far off, by one exit or by all, whichever days those were.
    """
    weekly: list[list[Trip]] = []  # one exit's dates on one day of the week, and how far off
    by_exit: list[list[Trip]] = []  # its dates that count, on any day
    for trips, served in ways:
        starts, levels = by_day(trips)
        dates = [(trips[start][0], levels[n]) for n, start in enumerate(starts)]
        by_exit.append(current := [])
        for mask, behind in served:
            usual, own = median(sorted([value for _, value in behind])), dict[int, list[Trip]]()
            for day, level in dates:
                if (bit := bit_of(day)) & mask:
                    own.setdefault(bit, []).append((day, level - usual))
            # A day that has not come since the road changed says nothing of it.
            weekly += [offs for offs in own.values() if offs[-1][0] >= behind[0][0]]
            current += [one for offs in own.values() for one in offs if one[0] >= behind[0][0]]
    if not (every := sorted([one for current in by_exit for one in current])):
        return 0
    each = [[off for _, off in offs] for offs in weekly]
    # A market that has no figures widens the changes from day to day, and works those by the week.
    chance = min(_by_chance(each), _by_chance([by_day(every)[1]]))
    for current in [every, *map(sorted, filter(None, by_exit))] if by_exit[1:] else [every]:
        starts, offs = by_day(current)
        if _is_beyond(chance, offs) and every[-1][0] - current[starts[-2]][0] <= WEEK_DAYS:
            return EVERY_DAY
    return sum({bit_of(weekly[n][0][0]) for n, offs in enumerate(each) if _is_beyond(chance, offs)})


def _by_chance(series: list[list[float]]) -> float:
    """How far off two dates in a row may be by luck."""
    changes = [abs(one - other) for offs in series for one, other in pairwise(offs)]
    if len(changes) < _FEWEST_CHANGES:
        return inf
    return _CHANGES * sum(changes) / len(changes) * (1 + _FEW / len(changes))


def _is_beyond(chance: float, offs: list[float]) -> bool:
    """Whether the latest are all far to one side. The longer their run, the less far it need be."""
    side = 1 if offs[-1] > 0 else -1
    run = sorted(takewhile(lambda off: off > _LEAST_GAP, (side * off for off in reversed(offs))))
    return len(run) >= _ODD_DATES and median(run) * sqrt(len(run) / _ODD_DATES) > chance
