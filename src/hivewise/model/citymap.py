"""The public map: which zone each segment lies in, and where each zone lies on the line."""

import struct
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable
from functools import lru_cache
from hashlib import blake2s
from math import asinh, cos, cosh, hypot, pi, radians, remainder, tan
from typing import Final

import msgspec

ZONE_M: Final = 500
_SIDE: Final = 1 << 17  # zones along each axis: enough for any projection of the Earth
ZONES: Final = _SIDE * _SIDE
LINE: Final = 1 << 32
"""Places on the line are integers below this. The line's ends are joined."""

MAX_LATITUDE: Final = 85
_TRUE_AT: Final = cos(radians(45))
_RADIUS: Final = 6_371_009 * _TRUE_AT
_ROAD: Final = struct.Struct("<3q4d")


class Segment(msgspec.Struct, frozen=True, gc=False):
    segment: int
    from_node: int
    to_node: int
    x: float
    y: float
    length_m: float
    free_flow_s: float


def project(lon: float, lat: float) -> tuple[float, float]:
    """Degrees to x and y, by the Mercator projection that is true to scale at 45 degrees.

    It has no origin or scale of the map's own, or a new road could move every other one's zone.
    The price is that a unit is a metre only at 45 degrees: measure with `CityMap.distance_m`.
    Whole units hide the last digit, in which two machines' maths libraries may differ.
    """
    if not (abs(lon) <= 180 and abs(lat) <= MAX_LATITUDE):
        raise ValueError(
            f"lon {lon}, lat {lat} is no place: they are degrees, with lon from -180 to 180 and"
            f" lat from -{MAX_LATITUDE} to {MAX_LATITUDE}; are the two swapped?"
        )
    return float(round(_RADIUS * radians(lon))), float(round(_RADIUS * asinh(tan(radians(lat)))))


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

    def __init__(self, segments: Iterable[Segment], *, geographic: bool = False) -> None:
        self.segments = {s.segment: s for s in segments}
        self.geographic = geographic
        """Whether x and y came from `project`, so that a longitude and latitude can be found."""
        self.digest = _digest(self.segments)
        """Twelve hex digits: equal for the same roads, however a file orders or spells them."""
        self.zone_of = {s.segment: zone_at(s.x, s.y) for s in self.segments.values()}
        sizes = Counter(self.zone_of.values())
        self.zones = sorted(sizes)
        self.place_of: dict[int, int] = {}
        before = 0
        for zone in self.zones:
            self.place_of[zone] = (2 * before + sizes[zone]) * LINE // (2 * len(self.zone_of))
            before += sizes[zone]
        self._places = list(self.place_of.values())
        self._meeting: dict[int, list[Segment]] = {}

    def zone_from(self, place: int) -> int:
        """The first zone at or after a place, going round the end of the line."""
        return self.zones[bisect_left(self._places, place % LINE) % len(self.zones)]

    def zones_between(self, first: int, end: int) -> list[int]:
        return between(self.zones, first, end)

    def meeting(self) -> dict[int, list[Segment]]:
        """The segments at each junction. It is worked out on the first call."""
        if not self._meeting:
            meeting: dict[int, list[Segment]] = {}  # another thread must not see half of it
            for segment in self.segments.values():
                for junction in junctions(segment):
                    meeting.setdefault(junction, []).append(segment)
            self._meeting = meeting
        return self._meeting

    def adjoining(self, road: Segment, junction: int) -> list[Segment]:
        """The roads at one of its ends, but for those that are at the other too."""
        other = road.to_node if junction == road.from_node else road.from_node
        return [s for s in self.meeting()[junction] if other not in junctions(s)]

    def distance_m(self, segment: Segment, x: float, y: float) -> float:
        return distance_m(segment, x, y, self.geographic)


def distance_m(segment: Segment, x: float, y: float, geographic: bool) -> float:
    """Over the ground, from a segment's midpoint to a point in its map's coordinates."""
    if not geographic:
        return hypot(segment.x - x, segment.y - y)
    east = remainder(segment.x - x, 2 * pi * _RADIUS)  # the shorter way round the Earth
    return hypot(east, segment.y - y) / (_TRUE_AT * cosh((segment.y + y) / (2 * _RADIUS)))


def junctions(road: Segment) -> tuple[int, int]:
    return road.from_node, road.to_node


def _digest(segments: dict[int, Segment]) -> str:
    digest = blake2s(digest_size=6)
    for _, s in sorted(segments.items()):
        measures = s.x + 0.0, s.y + 0.0, s.length_m + 0.0, s.free_flow_s + 0.0  # -0.0 becomes 0.0
        digest.update(_ROAD.pack(s.segment, s.from_node, s.to_node, *measures))
    return digest.hexdigest()
