"""The public map: which zone each segment lies in, and where each zone lies on the line."""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable
from functools import lru_cache
from typing import Final

import msgspec

ZONE_M: Final = 500
_SIDE: Final = 1 << 17  # zones along each axis: enough for any projection of the Earth
ZONES: Final = _SIDE * _SIDE
LINE: Final = 1 << 32
"""Places on the line are integers below this. The line's ends are joined."""


class Segment(msgspec.Struct, frozen=True, gc=False):
    segment: int
    from_node: int
    to_node: int
    x: float
    y: float
    length_m: float
    free_flow_s: float


def zone_at(x: float, y: float) -> int:
    """The zone's index along a Hilbert curve. It depends on the coordinates alone."""
    return _hilbert(
        (int(x // ZONE_M) + _SIDE // 2) % _SIDE, (int(y // ZONE_M) + _SIDE // 2) % _SIDE
    )


@lru_cache(maxsize=4096)
def _hilbert(column: int, row: int) -> int:
    index = 0
    for level in reversed(range(_SIDE.bit_length() - 1)):
        east, north = column >> level & 1, row >> level & 1
        index = index << 2 | east << 1 | east ^ north
        if not north:
            column, row = (~row, ~column) if east else (row, column)
    return index


def between(zones: list[int], first: int, end: int) -> list[int]:
    """Of some sorted zones, those from `first` up to but not including `end`, round the end."""
    start, stop = bisect_left(zones, first), bisect_left(zones, end)
    return zones[start:stop] if first <= end else zones[start:] + zones[:stop]


class CityMap:
    """Each zone takes up as much of the line as it has segments, so empty land takes none."""

    def __init__(self, segments: Iterable[Segment]) -> None:
        self.segments = {s.segment: s for s in segments}
        self.zone_of = {s.segment: zone_at(s.x, s.y) for s in self.segments.values()}
        sizes = Counter(self.zone_of.values())
        self.zones = sorted(sizes)
        self.place_of: dict[int, int] = {}
        before = 0
        for zone in self.zones:
            self.place_of[zone] = (2 * before + sizes[zone]) * LINE // (2 * len(self.zone_of))
            before += sizes[zone]
        self._places = list(self.place_of.values())

    def zone_from(self, place: int) -> int:
        """The first zone at or after a place, going round the end of the line."""
        return self.zones[bisect_left(self._places, place % LINE) % len(self.zones)]

    def zones_between(self, first: int, end: int) -> list[int]:
        return between(self.zones, first, end)
