"""Which legs are at the ends of a rider's trips, and which roads other trips pass along."""

import struct
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Iterator, Mapping, Set
from typing import Final, TypeAlias
from zlib import compress, decompress

import msgspec

from hivewise.model.pieces import Driven
from hivewise.model.posterior import STEP

_LEG: Final = struct.Struct("<dq??qq")
"""Its start and road, whether it is a trip's, whether it is near an end, and two junctions."""
_ANY: Final = -(2**63)
"""In place of the junctions, for a leg that is hidden whether or not its end is a home."""

Homes: TypeAlias = Set[int | None]
LegName: TypeAlias = tuple[float, int]
"""Its start and its road."""


def listed(on_trips: Set[Driven], at_ends: Mapping[Driven, Set[int | None]]) -> bytes:
    """One hour's legs. Each of `at_ends` is hidden if one of its junctions is a home, or None."""

    def packed(leg: Driven) -> bytes:
        ends = at_ends.get(leg, frozenset())
        homes = sorted(end for end in ends if end is not None)
        if None in ends or not 0 < len(homes) <= 2:
            homes = [_ANY]
        return _LEG.pack(leg[0], leg[1], leg in on_trips, bool(ends), homes[0], homes[-1])

    return deflated(b"".join(map(packed, sorted({*on_trips, *at_ends}))))


def deflated(legs: bytes) -> bytes:
    """A phone holds years of legs, and seldom looks at any but the latest."""
    return legs and compress(legs, 1)


def inflated(legs: bytes) -> bytes:
    return legs and decompress(legs)


class Passes(msgspec.Struct, frozen=True, array_like=True):
    """A later leg may join an hour's legs anew, so they are kept by the hour."""

    by_hour: dict[int, bytes] = {}
    counts: dict[tuple[int, bool, int, int], int] = {}
    """Of the legs that may pass: by road, whether they are near an end, and its junctions."""
    edition: int = 0
    """It stays the same while `along` would."""

    def with_hours(self, hours: Mapping[int, bytes]) -> "Passes":
        """Each is as `listed`."""
        counts, change = Counter(self.counts), Counter[tuple[int, bool, int, int]]()
        for hour, legs in hours.items():
            if legs != (old := self.by_hour.get(hour, b"")):
                change.update(_may_pass(legs))
                change.subtract(_may_pass(old))
        counts.update(change)
        matters = any(min(self.counts.get(k, 0), counts[k]) < STEP for k in +change + -change)
        return Passes({**self.by_hour, **hours}, counts, self.edition + matters)

    def along(self, homes: Homes, name_of: Mapping[int, int]) -> set[int]:
        """The names of the roads that enough trips pass along for an answer of their own."""
        counts: defaultdict[int, int] = defaultdict(int)
        for (road, is_near, one, other), count in self.counts.items():
            if road in name_of and not (is_near and (one in homes or other in homes)):
                counts[name_of[road]] += count
        return {name for name, count in counts.items() if count >= STEP}

    def at_ends(self, hour: int, homes: Homes, roads: Container[int]) -> frozenset[LegName]:
        """The hidden legs of that hour on those roads."""
        return frozenset(
            (starts_s, road)
            for starts_s, road, _, is_near, one, other in _LEG.iter_unpack(
                inflated(self.by_hour.get(hour, b""))
            )
            if is_near and road in roads and (one == _ANY or one in homes or other in homes)
        )


def _may_pass(legs: bytes) -> Iterator[tuple[int, bool, int, int]]:
    rows: Iterable[tuple[float, int, bool, bool, int, int]] = _LEG.iter_unpack(inflated(legs))
    return (
        (road, is_near, one, other)
        for _, road, is_on_trip, is_near, one, other in rows
        if is_on_trip and not (is_near and one == _ANY)
    )
