"""Who could reach whom, under partitions and blocks."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cached_property
from itertools import groupby
from math import inf
from typing import NamedTuple, TypeAlias

import numpy as np
from numpy.typing import NDArray
from scipy.sparse.csgraph import connected_components

from hivewise.lab.check.lookup import Bools, Parts, Spans
from hivewise.lab.world import BLOCKS, CUTS, Event, Floats, Ints
from hivewise.lab.world.blocks import Block, blocks_after

Joining: TypeAlias = Callable[[int, Ints, Ints], tuple[Bools, Parts]]
"""For a period's number and some pairs: which are joined throughout it, and when others are."""


class _Groups(NamedTuple):
    """The running fog boxes, in groups that chains of pairs join."""

    of: NDArray[np.int32]
    """Each device's group, or -1 unless it is a running box."""
    row: NDArray[np.int32]
    """Each device's row of `touches`. Devices that the cuts treat alike share one."""
    touches: NDArray[np.uint64]
    """A bit for each group: whether the device is in it, or pairs with one of its boxes."""


class State:
    """The network between two changes."""

    def __init__(
        self, cuts: Sequence[Bools], blocks: Sequence[tuple[Bools, Bools]], is_fog: Bools, up: Ints
    ) -> None:
        """`up` lists the running fog boxes."""
        self.cuts, self.blocks, self._is_fog, self._up = cuts, blocks, is_fog, up
        self.is_whole = not cuts and not blocks

    def joins(self, one: Ints, other: Ints, through: Bools | None = None) -> Bools:
        """Under a block, only by way of the groups `through`, if any are chosen."""
        if not self.blocks:
            return self._paired(one, other)
        shared = self._shared(one, other)
        joined: Bools = np.any(shared if through is None else shared & _packed(through), axis=1)
        # A box that is not running is in no group, but is still reachable by its own pairs.
        rows = np.flatnonzero(~joined)
        one, other, group_of = one[rows], other[rows], self._groups.of
        direct = (self._is_fog[one] | self._is_fog[other]) & self._paired(one, other)
        joined[rows] = (one == other) | direct & (group_of[one] < 0) & (group_of[other] < 0)
        return joined

    @property
    def group_of(self) -> Ints:
        return self._groups.of.astype(np.int64)

    def group_sizes(self) -> tuple[Ints, Bools]:
        """How many boxes each group has, and whether its side of the partitions has another."""
        _, first, sizes = np.unique(self.group_of[self._up], return_index=True, return_counts=True)
        side, _ = _alike([inside[self._up[first]] for inside in self.cuts], len(sizes))
        return sizes, np.bincount(side)[side] > 1

    def touches(self, devices: Ints, groups: Bools) -> Bools:
        """Whether each device reaches any of the chosen groups."""
        _, row, touches = self._groups
        reaches: Bools = np.count_nonzero(touches[row[devices]] & _packed(groups), axis=1) > 0
        return reaches

    def shared_groups(self, one: Ints, other: Ints) -> tuple[Ints, Ints]:
        """A pair's row and a group, for each group that joins it."""
        shared = self._shared(one, other)
        rows, words = np.nonzero(shared)
        octets = shared[rows, words, None].view(np.uint8)
        places, bits = np.nonzero(np.unpackbits(octets, axis=1))
        return rows[places], 64 * words[places] + bits

    def _shared(self, one: Ints, other: Ints) -> NDArray[np.uint64]:
        _, row, touches = self._groups
        return touches[row[one]] & touches[row[other]]

    def _paired(self, one: Ints, other: Ints) -> Bools:
        """On one side of every partition, and unblocked both ways."""
        parted = np.zeros(np.broadcast_shapes(one.shape, other.shape), bool)
        for inside in self.cuts:
            parted |= inside[one] != inside[other]
        for sends, receives in self.blocks:
            parted |= sends[one] & receives[other] | sends[other] & receives[one]
        return ~parted

    @cached_property
    def _groups(self) -> _Groups:
        """Works on kinds of devices that the cuts treat alike: a city has few, but many boxes."""
        up, size = self._up, len(self._is_fog)
        kind, examples = _alike([*self.cuts, *(m for block in self.blocks for m in block)], size)
        box_kinds, kind_of_box = np.unique(kind[up], return_inverse=True)
        paired = self._paired(examples[:, None], examples[box_kinds])
        count, joined = connected_components(paired[box_kinds], directed=False)
        # Boxes of a kind that pairs with no kind, not even its own, are each a group.
        alone = paired[box_kinds].sum(1)[kind_of_box] == 0
        labels = np.where(alone, count + np.arange(len(up)), joined[kind_of_box])
        found, group = np.unique(labels, return_inverse=True)
        members = np.zeros((len(box_kinds), len(found)), np.float32)
        members[kind_of_box, group] = 1
        touches = np.vstack([paired @ members > 0, np.eye(len(found), dtype=bool)])
        of, row = np.full(size, -1, np.int32), kind.astype(np.int32)
        of[up], row[up] = group, len(examples) + group
        return _Groups(of, row, _packed(touches))


def _packed(bits: Bools) -> NDArray[np.uint64]:
    """The last axis, as 64 bits to a word."""
    padding = [(0, 0)] * (bits.ndim - 1) + [(0, -bits.shape[-1] % 64)]
    return np.packbits(np.pad(bits, padding), axis=-1).view(np.uint64)


def _alike(masks: Sequence[Bools], size: int) -> tuple[Ints, Ints]:
    """Numbers the rows so that those on which all masks agree share a number, with one of each."""
    kind, examples = np.zeros(size, np.int64), np.zeros(min(size, 1), np.int64)
    for first in range(0, len(masks), 32):
        for mask in masks[first : first + 32]:
            kind = 2 * kind + mask
        _, examples, kind = np.unique(kind, return_index=True, return_inverse=True)
    return kind, examples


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
        starts_s, self._states = [-inf], [State([], [], is_fog, boxes)]
        before: object = ([], [], b"")
        box_names = {name for name, index in index_of.items() if is_fog[index]}
        telling = [e for e in events if e.action in CUTS or not box_names.isdisjoint(e.devices)]
        for at_s, cuts, blocks in _standing(telling):
            up = boxes[runs(boxes, at_s)] if blocks else boxes[:0]
            if (now := (cuts, blocks, up.tobytes())) != before:
                masked = [(mask(senders), mask(receivers)) for senders, receivers in blocks]
                self._states.append(State(list(map(mask, cuts)), masked, is_fog, up))
                starts_s.append(at_s)
                before = now
        self._masks = [is_fog, *masks.values()]
        self._from_s, self._to_s = np.array(starts_s), np.array([*starts_s[1:], inf])
        self.periods = list(zip(self._states, starts_s, self._to_s.tolist(), strict=True))

    def throughout(self, one: Ints, other: Ints, from_s: Floats, to_s: Floats) -> Bools:
        joined = np.ones(len(one), bool)
        for state, rows in self._during(from_s, to_s):
            joined[rows] &= state.joins(one[rows], other[rows])
        return joined

    def has_cuts(self, from_s: Floats, to_s: Floats) -> Bools:
        """Whether any partition or block stands in each window."""
        cuts = np.append(0, np.cumsum([not state.is_whole for state in self._states]))
        return np.asarray(cuts[self._state_at(to_s) + 1] > cuts[self._state_at(from_s)])

    def kinds(self, *masks: Bools) -> Ints:
        """Devices share a number if every cut, and each of these, treats them alike."""
        return _alike([*self._masks, *masks], len(self._masks[0]))[0]

    def cut_throughout(self, one: Ints, other: Ints, from_s: Floats, to_s: Floats) -> Bools:
        """Whether one and the same partition lies between them for the whole time."""
        parted = np.zeros(len(one), bool)
        first, last = self._state_at(from_s), self._state_at(to_s)
        for inside in {id(cut): cut for state in self._states for cut in state.cuts}.values():
            stands = [any(cut is inside for cut in state.cuts) for state in self._states]
            gaps = np.append(0, np.cumsum(np.logical_not(stands)))
            parted |= (gaps[last + 1] == gaps[first]) & (inside[one] != inside[other])
        return parted

    def spans(self, one: Ints, other: Ints, joining: Joining | None = None) -> Spans:
        """When each pair could reach each other. A pair's key is its row."""
        rows, since_s = np.arange(len(one)), np.full(len(one), -inf)
        ended: list[Parts] = []
        for period, (state, at_s, _) in enumerate(self.periods):
            if joining is None:
                joined = state.joins(one, other)
            else:
                joined, partly = joining(period, one, other)
                ended.append(partly)
            parts = rows[~joined & (since_s < inf)]
            ended.append((parts, since_s[parts], np.full(len(parts), at_s)))
            since_s = np.where(joined, np.minimum(since_s, at_s), inf)
        lasting = rows[since_s < inf]
        ended.append((lasting, since_s[lasting], np.full(len(lasting), inf)))
        return Spans.union(ended)

    def _state_at(self, at_s: Floats) -> Ints:
        return np.searchsorted(self._from_s, at_s, side="right") - 1

    def _during(self, from_s: Floats, to_s: Floats) -> Iterator[tuple[State, Ints]]:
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
