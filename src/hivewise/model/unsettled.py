"""Whether a road's latest dates contradict its figures. See journal/unsettled.md.

Two odd dates prove no change, and are too few to publish. But they are enough for a label.
"""

from math import log
from typing import Final

from hivewise.model.estimate import EVERY_DAY
from hivewise.model.history import Trip
from hivewise.model.recency import WEEK_DAYS
from hivewise.model.sifting import by_day, median
from hivewise.model.weekdays import bit_of

_ODD_DATES: Final = 2
"""One bad day is no sign of the next, and an answer must not tell of a single trip."""
_FEWEST_OTHERS: Final = 7
_MOST_DATES: Final = 20
_LEAST_GAP: Final = log(1.25)
_DISTANCES: Final = 3.0
"""Times the other dates' median distance from their middle, which makes two deviations."""
_FEW: Final = 4.0  # over their number. A few dates may lie close together by luck
_MOST_ALIKE: Final = 0.2
"""If more of the others are like the odd dates, the road has such days, as at a light."""


def unsettled_days(trips: list[Trip]) -> int:
    """Of sorted trips: `EVERY_DAY`, or a mask of the weekdays whose latest dates are odd."""
    starts, levels = by_day(trips)
    if len(starts) < _ODD_DATES + _FEWEST_OTHERS:
        return 0
    days, levels = [trips[start][0] for start in starts[-_MOST_DATES:]], levels[-_MOST_DATES:]
    is_a_run = days[-1] - days[-_ODD_DATES] <= WEEK_DAYS
    if is_a_run and _stand_out(levels[-_ODD_DATES:], levels[:-_ODD_DATES]):
        return EVERY_DAY
    bits, mask = [bit_of(day) for day in days], 0
    for bit in set(bits):
        own = [level for n, level in enumerate(levels) if bits[n] == bit]
        if _stand_out(own[-_ODD_DATES:], [one for n, one in enumerate(levels) if bits[n] != bit]):
            mask |= bit
    return mask


def _stand_out(latest: list[float], others: list[float]) -> bool:
    if len(latest) < _ODD_DATES or len(others) < _FEWEST_OTHERS:
        return False
    usual = median(sorted(others))
    if (gap := max(min(latest) - usual, usual - max(latest))) < _LEAST_GAP:
        return False
    distance = median(sorted([abs(level - usual) for level in others]))
    off = median(sorted(latest)) - usual
    is_rare = sum([(level - usual) / off > 0.5 for level in others]) <= _MOST_ALIKE * len(others)
    return is_rare and gap > _DISTANCES * distance * (1 + _FEW / (len(others) - 1))
