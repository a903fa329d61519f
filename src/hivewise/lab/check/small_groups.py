"""The label rule's one exception to who is reachable, in a world of over 100 fog boxes.

No hub can tell an isolated box from a dead one, and a city's phones cannot all probe every dead
box. So a group of boxes that `block` has cut off, with under a tenth of those listed, joins a phone
that is no hub to nobody. That ends when the phone has a link into the group, at any time from 10 s
before the cut, and holds again only once the phone has restarted.
"""

from collections.abc import Iterator
from functools import cached_property
from math import inf
from typing import Final, NamedTuple

import numpy as np

from hivewise.lab.check.links import Links
from hivewise.lab.check.lookup import Bools, Parts, Spans, joined_parts
from hivewise.lab.check.reach import State
from hivewise.lab.check.run import Run
from hivewise.lab.world import Floats, Ints

MANY_BOXES: Final = 100
SMALL_PART: Final = 10
LINKED_BEFORE_S: Final = 10.0


class _Cut(NamedTuple):
    is_small: Bools
    """For each group of running boxes."""
    linked: Spans
    """Since when a phone has had a link into a small group, under `_key`."""


class SmallGroups:
    def __init__(self, run: Run, links: Links) -> None:
        self._run, self._links, self._reach = run, links, run.timeline.reach
        self._boxes = np.flatnonzero(run.is_fog)

    @cached_property
    def matter(self) -> bool:
        """With no record of links nobody is excused, since any phone may have had one."""
        return (
            len(self._boxes) > MANY_BOXES
            and any(state.blocks for state, _, _ in self._reach.periods)
            and len(self._links.opened.device) > 0
        )

    def spans(self, one: Ints, other: Ints) -> Spans:
        """When each pair is held to reach each other. A pair's key is its row."""
        return self._reach.spans(one, other, self._parts if self.matter else None)

    def _parts(self, period: int, one: Ints, other: Ints) -> tuple[Bools, Parts]:
        """Which pairs are joined for all of a period, and when the others are."""
        state, start_s, end_s = self._reach.periods[period]
        if (cut := self._cuts[period]) is None:
            return state.joins(one, other), (one[:0], np.zeros(0), np.zeros(0))
        joined = state.joins(one, other, through=~cut.is_small)
        rest = np.flatnonzero(~joined)
        pairs, groups = state.shared_groups(one[rest], other[rest])
        pairs = rest[pairs]
        from_s, to_s = np.full(len(pairs), start_s), np.full(len(pairs), end_s)
        for ends in (one, other):
            as_hub = self._links.hubs.within(ends[pairs], from_s, to_s)
            by_link = cut.linked.within(self._key(ends[pairs], groups), from_s, to_s)
            kept, from_s, to_s = joined_parts([as_hub, by_link])
            pairs, groups = pairs[kept], groups[kept]
        return joined, (pairs, from_s, to_s)

    @cached_property
    def _cuts(self) -> list[_Cut | None]:
        return list(self._find_cuts())

    def _find_cuts(self) -> Iterator[_Cut | None]:
        """A group was cut off when the first of its boxes, running or not, lost the large ones."""
        run, boxes = self._run, self._boxes
        phone, peer, from_s, to_s = self._links.opened
        stop_s, restart_s = run.timeline.end_of_life(phone, from_s)
        to_s, apart_s = np.minimum(to_s, stop_s), np.full(len(boxes), inf)
        for state, start_s, end_s in self._reach.periods:
            is_small = self._small(state)
            apart = ~state.touches(boxes, ~is_small) if state.blocks else boxes < 0
            apart_s = np.where(apart, np.minimum(apart_s, start_s), inf)
            if not is_small.any():
                yield None
                continue
            cut_s: Floats = np.full(len(is_small) + 1, inf)  # the last is for no group
            np.minimum.at(cut_s, state.group_of[boxes], apart_s)
            cut_s[-1] = inf
            groups = state.group_of[peer]
            counts = (to_s >= cut_s[groups] - LINKED_BEFORE_S) & (cut_s[groups] < inf)
            counts &= ~run.is_fog[phone] & (from_s < end_s) & (restart_s > start_s)
            keys = self._key(phone[counts], groups[counts])
            yield _Cut(is_small, Spans.union([(keys, from_s[counts], restart_s[counts])]))

    def _small(self, state: State) -> Bools:
        if not state.blocks:
            return np.zeros(0, bool)
        sizes, is_cut_off = state.group_sizes()
        small: Bools = is_cut_off & (sizes * SMALL_PART < len(self._boxes))
        return small

    def _key(self, phones: Ints, groups: Ints) -> Ints:
        return phones * len(self._boxes) + groups
