"""Which days of a context's answers go on the disk.

Exact days would help a thief to join a phone's aliases. So they are kept only where the times lie
so far apart that it may matter which are the newer.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from mypy_extensions import mypyc_attr

from hivewise.model.news import may_hold_news
from hivewise.model.posterior import STEP
from hivewise.model.recency import blurred, shared_day
from hivewise.routing.hub.storage.held import Held, hide

_ALIKE: Final = 1.3
"""Times within this factor are too close for either to be news against the other."""
_FEW: Final = 16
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
    def __init__(self) -> None:
        self.contested = False
        self._least_s, self._most_s, self._shared_day = inf, 0.0, 0
        self._extremes: list[Glance] | None = None
        hide(self)

    def add(self, new: Glance, read_all: Callable[[], list[Glance]] | None) -> bool:
        """Returns whether that changes `on_disk` for the others. With no `read_all` it is alone."""
        self._least_s, self._most_s = min(self._least_s, new.least_s), max(self._most_s, new.most_s)
        every, before = self._extremes, self._shared_day
        if every is not None:
            every.append(new)
        is_newer = new.day > max(before, blurred(new.day))
        is_spread = self._most_s > _ALIKE * self._least_s
        if every is None and read_all is not None and (is_newer or is_spread):
            every = read_all()
        if every is None:
            return False
        if len(every) > _FEW:
            every = self._extremes = _extremes(every)
        if is_newer:
            self._shared_day = max(before, shared_day([one.day for one in every]))
        if is_spread:
            times = [(one.least_s, one.most_s) for one in sorted(every, key=_rank)]
            self.contested = may_hold_news(times)
        if self.contested:
            self._extremes = None
        return self.contested or self._shared_day != before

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
