"""Finds which of many boxes touch another."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

_ROW: Final = 2048
"""A few zones. A box that is larger, as round a ferry, is tried against every question."""


class Box(NamedTuple):
    west: float
    south: float
    east: float
    north: float


class BoxIndex:
    """Each box is filed in the row that has its southern edge, in order from west to east."""

    def __init__(self, keys: Sequence[int], edges: Sequence[float]) -> None:
        """`edges` has the four of a `Box` for each key."""
        self._keys, self._edges = keys, edges
        self._large: list[int] = []
        rows: dict[float, list[int]] = {}
        for at in range(0, len(edges), 4):
            west, south, east, north = edges[at : at + 4]
            if max(east - west, north - south) > _ROW:
                self._large.append(at)
            else:
                rows.setdefault(south // _ROW * _ROW, []).append(at)
        self._souths = sorted(rows)
        self._rows = [array("I", sorted(rows[y], key=edges.__getitem__)) for y in self._souths]

    def touching(self, box: Box) -> Iterator[int]:
        found, west_of = list(self._large), self._edges.__getitem__
        first = bisect_left(self._souths, box.south - 2 * _ROW)
        for row in self._rows[first : bisect_right(self._souths, box.north)]:
            start = bisect_left(row, box.west - _ROW, key=west_of)
            found += row[start : bisect_right(row, box.east, key=west_of)]
        for at in found:
            west, south, east, north = self._edges[at : at + 4]
            if west <= box.east and east >= box.west and south <= box.north and north >= box.south:
                yield self._keys[at // 4]
