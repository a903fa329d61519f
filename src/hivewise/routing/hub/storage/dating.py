"""Which days of a context's answers go on the disk.

Exact days would help a thief to join a phone's aliases. So they are kept only where the times lie
so far apart that it may matter which are the newer.
"""

from collections.abc import Callable, Iterator
from itertools import islice
from math import inf
from typing import Final

from mypy_extensions import mypyc_attr

from hivewise.model.news import may_hold_news
from hivewise.model.posterior import STEP
from hivewise.model.recency import blurred, shared_day
from hivewise.routing.hub.storage.held import Held, hide

_ALIKE: Final = 1.3
"""Times within this factor are too close for either to be news against the other."""
_FEW: Final = 24
"""Of more offers, only the extremes are kept."""


@mypyc_attr(acyclic=True)
class Glance:
    """As much of an offer as this needs."""

    def __init__(self, held: Held, confidence: int, day: int, times: tuple[float, float]) -> None:
        self.held, self.confidence, self.day = held, confidence, day
        self.least_s, self.most_s = times


def _leader(every: list[Glance]) -> Glance:
    best = every[0]
    for one in every:
        if one.confidence >= best.confidence and (
            one.confidence > best.confidence or one.held.node < best.held.node
        ):
            best = one
    return best


def _furthest(every: list[Glance]) -> list[Glance]:
    """The leader, the slowest and the quickest. No other can make a row contested."""
    slowest = sorted(every, key=lambda one: -one.most_s)[: STEP + 1]
    quickest = sorted(every, key=lambda one: one.least_s)[: STEP + 1]
    return [_leader(every), *slowest, *quickest]


def _extremes(every: list[Glance]) -> list[Glance]:
    """With the newest, who decide the shared day."""
    exact = [one for one in every if one.day > blurred(one.day)]
    newest = sorted(exact, key=lambda one: -one.day)[:STEP]
    return list(dict.fromkeys([*_furthest(every), *newest]))


@mypyc_attr(acyclic=True)
class Dating:
    """A row has one only once it has had an exact day that the disk may lack."""

    def __init__(self, glances: Iterator[Glance]) -> None:
        self.contested = False
        self._least_s, self._most_s, self._shared_day = inf, 0.0, 0
        self._kept: list[Glance] | None = None
        """The offers that can change the result, or None once one of the furthest has gone."""
        hide(self)
        self._judge(glances)

    def add(self, new: Glance, read_all: Callable[[], Iterator[Glance]]) -> bool:
        """Returns whether that changes `on_disk` for the others."""
        before = self._shared_day
        if self._kept is None:
            self._judge(read_all())
        else:
            self._take(self._kept, [new])
        return self.contested or self._shared_day != before

    def _judge(self, glances: Iterator[Glance]) -> None:
        """It reads no more of a crowd than it needs to."""
        kept = self._kept = list[Glance]()
        hide(kept)
        while not self.contested and (more := list(islice(glances, _FEW))):
            self._take(kept, more)

    def _take(self, kept: list[Glance], more: list[Glance]) -> None:
        is_newer = False
        for one in more:
            self._least_s = min(self._least_s, one.least_s)
            self._most_s = max(self._most_s, one.most_s)
            is_newer = is_newer or (one.day > self._shared_day and one.day > blurred(one.day))
        kept += more
        if len(kept) > _FEW:
            kept[:] = _extremes(kept)
        if is_newer:
            self._shared_day = max(self._shared_day, shared_day([one.day for one in kept]))
        if self._most_s > _ALIKE * self._least_s:
            first = _leader(kept)
            others = [(one.least_s, one.most_s) for one in kept if one is not first]
            self.contested = may_hold_news([(first.least_s, first.most_s), *others])
        if self.contested:
            self._kept = None

    def remove(self, held: Held) -> None:
        """One of the newest goes with no search for another. The shared day never goes back."""
        if (kept := self._kept) is not None and any(one.held is held for one in kept):
            if any(one.held is held for one in _furthest(kept)):
                self._kept = None
            else:
                kept[:] = [one for one in kept if one.held is not held]

    def on_disk(self, day: int) -> int:
        """Where all agree, the newest keep one day between them, and the rest their period.

        That is enough for old news that comes late not to seem the newer.
        """
        if self.contested:
            return day
        return self._shared_day if blurred(day) < self._shared_day <= day else blurred(day)
