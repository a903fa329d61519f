"""Who could reach whom, under partitions and blocks."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import groupby
from math import inf

import numpy as np
from scipy.sparse.csgraph import connected_components

from hivewise.lab.check.lookup import Bools, Spans
from hivewise.lab.world import BLOCKS, Event, Floats, Ints
from hivewise.lab.world.blocks import Block, blocks_after


class _State:
    """The network between two changes."""

    def __init__(
        self, cuts: Sequence[Bools], blocks: Sequence[tuple[Bools, Bools]], is_fog: Bools, up: Ints
    ) -> None:
        """`up` lists the running fog boxes."""
        self.cuts, self._blocks, self._is_fog, self._up = cuts, blocks, is_fog, up
        self.is_whole = not cuts and not blocks

    def joins(self, one: Ints, other: Ints) -> Bools:
        if not self._blocks:
            return self._paired(one, other)
        direct = self._paired(one, other) & (self._is_fog[one] | self._is_fog[other])
        joined: Bools = (one == other) | direct | (self._touches[one] & self._touches[other]).any(1)
        return joined

    def _paired(self, one: Ints, other: Ints) -> Bools:
        """On one side of every partition, and unblocked both ways."""
        parted = np.zeros(np.broadcast_shapes(one.shape, other.shape), bool)
        for inside in self.cuts:
            parted |= inside[one] != inside[other]
        for sends, receives in self._blocks:
            parted |= sends[one] & receives[other] | sends[other] & receives[one]
        paired: Bools = ~parted | (one == other)
        return paired

    @cached_property
    def _touches(self) -> Bools:
        """For each device, a bit for each group of joined fog boxes: whether it pairs with one."""
        up, everyone = self._up, np.arange(len(self._is_fog))
        groups, group_of = connected_components(self._paired(up[:, None], up), directed=False)
        touches = np.zeros((len(everyone), groups), bool)
        for group in range(groups):
            untouched = everyone
            for box in up[group_of == group]:
                untouched = untouched[~self._paired(untouched, np.array([box]))]
            touches[:, group] = ~np.isin(everyone, untouched)
        return np.packbits(touches, axis=1)  # type: ignore[return-value]


class Reach:
    def __init__(
        self,
        events: Sequence[Event],
        index_of: Mapping[str, int],
        is_fog: Bools,
        runs: Callable[[Ints, float], Bools],
    ) -> None:
        """`runs` says which of some devices are running at a moment. Events are in order."""
        masks: dict[frozenset[str], Bools] = {}

        def mask(names: frozenset[str]) -> Bools:
            if names not in masks:
                masks[names] = np.zeros(len(is_fog), bool)
                masks[names][[index_of[name] for name in names]] = True
            return masks[names]

        boxes = np.flatnonzero(is_fog)
        starts_s, self._states = [-inf], [_State([], [], is_fog, boxes)]
        before: object = ([], [], [])
        for at_s, cuts, blocks in _standing(events):
            up = boxes[runs(boxes, at_s)] if blocks else boxes[:0]
            if (now := (cuts, blocks, up.tolist())) != before:
                masked = [(mask(senders), mask(receivers)) for senders, receivers in blocks]
                self._states.append(_State(list(map(mask, cuts)), masked, is_fog, up))
                starts_s.append(at_s)
                before = now
        self._from_s, self._to_s = np.array(starts_s), np.array([*starts_s[1:], inf])

    def throughout(self, one: Ints, other: Ints, from_s: Floats, to_s: Floats) -> Bools:
        joined = np.ones(len(one), bool)
        for state, rows in self._during(from_s, to_s):
            joined[rows] &= state.joins(one[rows], other[rows])
        return joined

    def cut_throughout(self, one: Ints, other: Ints, from_s: Floats, to_s: Floats) -> Bools:
        """Whether one and the same partition lies between them for the whole time."""
        parted = np.zeros(len(one), bool)
        first, last = self._state_at(from_s), self._state_at(to_s)
        for inside in {id(cut): cut for state in self._states for cut in state.cuts}.values():
            stands = [any(cut is inside for cut in state.cuts) for state in self._states]
            gaps = np.append(0, np.cumsum(np.logical_not(stands)))
            parted |= (gaps[last + 1] == gaps[first]) & (inside[one] != inside[other])
        return parted

    def spans(self, one: Ints, other: Ints) -> Spans:
        """When each pair could reach each other. A pair's key is its row."""
        rows, since_s = np.arange(len(one)), np.full(len(one), -inf)
        ended: list[tuple[Ints, Floats, Floats]] = []
        for state, at_s in zip(self._states, self._from_s, strict=True):
            joined = state.joins(one, other)
            parts = rows[~joined & (since_s < inf)]
            ended.append((parts, since_s[parts], np.full(len(parts), at_s)))
            since_s = np.where(joined, np.minimum(since_s, at_s), inf)
        lasting = rows[since_s < inf]
        ended.append((lasting, since_s[lasting], np.full(len(lasting), inf)))
        return Spans(*map(np.concatenate, zip(*ended, strict=True)))

    def _state_at(self, at_s: Floats) -> Ints:
        return np.searchsorted(self._from_s, at_s, side="right") - 1

    def _during(self, from_s: Floats, to_s: Floats) -> Iterator[tuple[_State, Ints]]:
        """Each state with a cut in it, and the windows that overlap it."""
        if all(state.is_whole for state in self._states) or not len(from_s):
            return
        order = np.argsort(from_s, kind="stable")
        longest_s = (to_s - from_s).max() + 1e-6
        firsts, ends = np.searchsorted(from_s[order], [self._from_s - longest_s, self._to_s])
        for state, at_s, first, end in zip(self._states, self._from_s, firsts, ends, strict=True):
            if not state.is_whole:
                rows = order[first:end]
                yield state, rows[to_s[rows] >= at_s]


def _standing(events: Sequence[Event]) -> Iterator[tuple[float, list[frozenset[str]], list[Block]]]:
    """The partitions and blocks that stand after each moment's events."""
    cuts: list[frozenset[str]] = []
    blocks: list[Block] = []
    for at_s, together in groupby(events, lambda event: event.at_s):
        for _, action, names in together:
            if action == "partition":
                cuts.append(frozenset(names))
            elif action == "heal" and frozenset(names) in cuts:
                cuts.remove(frozenset(names))
            elif action in BLOCKS:
                blocks = blocks_after(blocks, action, names)
        yield at_s, list(cuts), blocks
