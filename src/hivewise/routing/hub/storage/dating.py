"""Which days of a context's answers go on the disk.

Exact days would help a thief to join a phone's aliases. So they are kept only where the times lie
so far apart that it may matter which are the newer.
"""

from collections.abc import Callable, Iterator
from itertools import islice
from typing import Final

from mypy_extensions import mypyc_attr

from hivewise.model.news import may_hold_news
from hivewise.model.posterior import STEP
from hivewise.model.recency import blurred, shared_day
from hivewise.routing.hub.storage.held import Held, hide

_ALIKE: Final = 1.3
"""Times within this factor are too close for either to be news against the other."""
_FEW: Final = 12
"""Up to so many are read again when they are needed."""


@mypyc_attr(acyclic=True)
class Glance:
    """As much of an offer as this needs."""

    def __init__(self, held: Held, confidence: int, day: int, times: tuple[float, float]) -> None:
        self.held, self.confidence, self.day = held, confidence, day
        self.least_s, self.most_s = times


def _rank(one: Glance) -> tuple[int, str]:
    return -one.confidence, one.held.node


def _extremes(every: list[Glance]) -> list[Glance]:
    """The leader, and the slowest, the quickest and the newest. No other can change the result."""
    slowest = sorted(every, key=lambda one: -one.most_s)[: STEP + 1]
    quickest = sorted(every, key=lambda one: one.least_s)[: STEP + 1]
    exact = [one for one in every if one.day > blurred(one.day)]
    newest = sorted(exact, key=lambda one: -one.day)[:STEP]
    return list(dict.fromkeys([min(every, key=_rank), *slowest, *quickest, *newest]))


@mypyc_attr(acyclic=True)
class Dating:
    """A row has one only once it has had an exact day that the disk may lack."""

    def __init__(self, glances: Iterator[Glance]) -> None:
        self.contested, self._shared_day = False, 0
        self._extremes: list[Glance] | None = None
        hide(self)
        self._judge(glances)

    def add(self, new: Glance, read_all: Callable[[], Iterator[Glance]]) -> bool:
        """Returns whether that changes `on_disk` for the others."""
        before = self._shared_day
        self._judge(read_all() if self._extremes is None else iter([*self._extremes, new]))
        return self.contested or self._shared_day != before

    def _judge(self, glances: Iterator[Glance]) -> None:
        """It reads no more of a crowd than it needs to."""
        every, is_crowd = list[Glance](), self._extremes is not None
        while not self.contested and (more := list(islice(glances, 2 * _FEW))):
            every += more
            if len(every) > _FEW:
                every, is_crowd = _extremes(every), True
            self._shared_day = max(self._shared_day, shared_day([one.day for one in every]))
            least_s, most_s = min([o.least_s for o in every]), max([o.most_s for o in every])
            if most_s > _ALIKE * least_s:
                times = [(one.least_s, one.most_s) for one in sorted(every, key=_rank)]
                self.contested = may_hold_news(times)
        self._extremes = every if is_crowd and not self.contested else None

    def remove(self, held: Held) -> None:
        if self._extremes is not None and any(one.held is held for one in self._extremes):
            self._extremes = None

    def on_disk(self, day: int) -> int:
        """Where all agree, the newest keep one day between them, and the rest their period.

        That is enough for old news that comes late not to seem the newer.
        """
        if self.contested:
            return day
        return self._shared_day if blurred(day) < self._shared_day <= day else blurred(day)
