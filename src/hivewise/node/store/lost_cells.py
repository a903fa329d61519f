"""What was last published for the roads that the map has lost.

If the calendar has changed, a road's trips may no longer give that. When the road returns, the old
cell shows whether the difference is a whole step. It shapes no answer while the road is away.
"""

from collections import defaultdict
from collections.abc import Collection, Mapping
from typing import Final, NamedTuple, TypeAlias

import msgspec
from msgspec import msgpack

from hivewise.model.context import Context, context_of, split
from hivewise.model.publishing import Cell
from hivewise.model.rounding import REVISION

RoadKey: TypeAlias = tuple[int, int]
"""A segment's id as it was sent, and its generation."""
Group: TypeAlias = tuple[RoadKey, ...]
"""All the roads whose trips count for one segment."""

_CELLS: Final = msgpack.Decoder(dict[int, Cell])


class Lost(msgspec.Struct, frozen=True, array_like=True):
    roads: Group
    revision: int
    cells: bytes
    """By slot. They are read only under the same rules of the model."""


class Groups(NamedTuple):
    """The segment for which each group's trips count, on the last map and on the new one."""

    before: Mapping[Group, int] = {}
    now: Mapping[Group, int] = {}

    @classmethod
    def of(cls, moves: Mapping[RoadKey, tuple[int | None, int | None]]) -> "Groups":
        before = _grouped({key: move[0] for key, move in moves.items()})
        return cls(before, _grouped({key: move[1] for key, move in moves.items()}))

    def heirs(self, segments: Collection[int]) -> dict[int, int]:
        """The new id of each of these whose trips stay together, with no others."""
        before, now, wanted = *self, set(segments)
        return {s: now[group] for group, s in before.items() if s in wanted and group in now}

    def returned(self, lost: Collection[Lost]) -> dict[Context, Cell]:
        return {
            context_of(self.now[one.roads], slot): cell
            for one in lost
            if one.roads in self.now and one.revision == REVISION
            for slot, cell in _CELLS.decode(one.cells).items()
        }

    def still_lost(self, lost: Collection[Lost], cells: Mapping[Context, Cell]) -> list[Lost]:
        """`cells` are under the last map's ids."""
        counting = {key for group in self.now for key in group}
        gone = {s: group for group, s in self.before.items() if counting.isdisjoint(group)}
        by_group: defaultdict[Group, dict[int, Cell]] = defaultdict(dict)
        for context, cell in cells.items() if gone else ():
            segment, slot = split(context)
            if segment in gone:
                by_group[gone[segment]][slot] = cell
        new = (Lost(group, REVISION, msgpack.encode(some)) for group, some in by_group.items())
        return [*(one for one in lost if counting.isdisjoint(one.roads)), *new]


def _grouped(segments: Mapping[RoadKey, int | None]) -> dict[Group, int]:
    keys: defaultdict[int, list[RoadKey]] = defaultdict(list)
    for key, segment in segments.items():
        if segment is not None:
            keys[segment].append(key)
    return {tuple(sorted(group)): segment for segment, group in keys.items()}
