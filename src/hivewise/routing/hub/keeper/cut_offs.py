"""One zone's cut-offs. Only rows that changed are worked out, and only those are sent again."""

from collections.abc import Iterable
from math import inf

from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context
from hivewise.routing.hub.keeper.offers import Holding, Row
from hivewise.routing.packing import Ranks, pack_slots, unpack


class _Segment:
    __slots__ = ("ranks", "set_by", "version", "whole")

    def __init__(self) -> None:
        self.ranks: dict[int, int] = {}
        self.set_by: dict[int, int] = {}
        """The version that last changed each slot."""
        self.version = 0
        self.whole = b""

    def since(self, version: int) -> bytes:
        if not version and self.whole:
            return self.whole
        slots = [slot for slot, set_by in self.set_by.items() if set_by > version]
        packed = pack_slots(slots, [self.ranks[slot] for slot in slots])
        self.whole = self.whole if version else packed
        return packed


class CutOffTable:
    __slots__ = ("_first", "_segments", "made_at", "stale", "version")

    def __init__(self, version: int) -> None:
        """The first version is random, so that another table's is not taken for one of these."""
        self._first = self.version = version
        self.made_at = -inf
        self.stale: set[Context] = set()
        self._segments: dict[int, _Segment] = {}

    def update(
        self, holdings: Iterable[Holding], rows: dict[Context, Row], rejoined_at: float, now: float
    ) -> None:
        stale, version = self.stale, self.version + 1
        self.stale, self.made_at = set(), now
        for holding in holdings:
            if holding.regrade(rejoined_at, now):
                stale.update(unpack(holding.offers))
        for context in stale:
            row = rows.get(context)
            self._set(context, 0 if row is None else row.set_cut_off(context, now), version)
            if row is not None and now < row.open_until:
                self.stale.add(context)

    def _set(self, context: Context, rank: int, version: int) -> None:
        segment, slot = self._segments.get(context >> SLOT_BITS), context & SLOT_MASK
        if rank != (0 if segment is None else segment.ranks.get(slot, 0)):
            if segment is None:
                segment = self._segments[context >> SLOT_BITS] = _Segment()
            segment.ranks[slot], segment.set_by[slot], segment.whole = rank, version, b""
            self.version = segment.version = version

    def since(self, version: int) -> tuple[int, Ranks]:
        """The changes, after the version that they amend. That is 0 if they are the whole table."""
        if not self._first <= version <= self.version:
            version = 0
        segments = self._segments.items()
        return version, [(n, one.since(version)) for n, one in segments if one.version > version]
