"""The public map: which zone each segment lies in, and where each zone lies on the line."""

import struct
from bisect import bisect_left, bisect_right
from collections import Counter
from collections.abc import Collection, Iterable, Iterator
from functools import cached_property, lru_cache
from hashlib import blake2s
from math import asinh, cos, cosh, hypot, pi, radians, remainder, tan
from operator import attrgetter
from typing import Final
from zlib import crc32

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
CORNERS: Final = (1 + 1j, 1 - 1j, -1 + 1j, -1 - 1j)
_COLUMN: Final = 512
_X: Final = attrgetter("x")
_LENGTH: Final = attrgetter("length_m")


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


class RoadIndex:
    """All that takes a pass over the whole map, of what is needed to match another map to it."""

    def __init__(self, roads: Collection[Segment]) -> None:
        self.roads = list(roads)
        self.corners = [farthest(roads, way) for way in CORNERS if roads]
        by_id = sorted(roads, key=attrgetter("segment"))
        shapes = (repr((s.segment, *junctions(s), round(s.length_m, 1))) for s in by_id)
        self.shape = crc32(f"[{', '.join(shapes)}]".encode())
        """Equal for maps that differ only in coordinates and times."""
        self.lengths = {round(road.length_m) for road in roads}
        self._by_length = sorted(roads, key=_LENGTH)
        self._west_to_east = sorted(roads, key=_X)
        ys = [road.y for road in self._west_to_east]
        runs = (range(len(ys))[first : first + _COLUMN] for first in range(0, len(ys), _COLUMN))
        columns = (sorted(run, key=ys.__getitem__) for run in runs)
        self._columns = [(ranks, [ys[rank] for rank in ranks]) for ranks in columns]
        """Runs of `_west_to_east`, each from south to north: the places in that list, and the y."""
        self._xs = [road.x for road in self._west_to_east]

    def around(self, x: float, y: float, reach: float) -> Iterator[Segment]:
        """Those with their midpoints in a square, from west to east."""
        first, last = bisect_left(self._xs, x - reach), bisect_right(self._xs, x + reach)
        for ranks, ys in self._columns[first // _COLUMN : last // _COLUMN + 1]:
            for rank in sorted(ranks[bisect_left(ys, y - reach) : bisect_right(ys, y + reach)]):
                if first <= rank < last:
                    yield self._west_to_east[rank]

    def of_length(self, length_m: float) -> Iterator[Segment]:
        roads = self._by_length
        first, last = (find(roads, length_m, key=_LENGTH) for find in (bisect_left, bisect_right))
        return map(roads.__getitem__, range(first, last))

    def nearest_in_length(self, length_m: float, most: int) -> list[Segment]:
        middle = bisect_left(self._by_length, length_m, key=_LENGTH)
        roads = self._by_length[max(0, middle - most) : middle + most]
        return sorted(roads, key=lambda road: abs(road.length_m - length_m))[:most]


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

    @cached_property
    def index(self) -> RoadIndex:
        return RoadIndex(self.segments.values())

    def indexed(self) -> "CityMap":
        """A node calls this before it serves, or questions would wait when it meets another map."""
        _ = self.meeting(), self.index
        return self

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


def farthest(roads: Iterable[Segment], way: complex) -> Segment:
    east, north = way.real, way.imag
    return max(roads, key=lambda road: road.x * east + road.y * north)


def _digest(segments: dict[int, Segment]) -> str:
    digest = blake2s(digest_size=6)
    for _, s in sorted(segments.items()):
        measures = s.x + 0.0, s.y + 0.0, s.length_m + 0.0, s.free_flow_s + 0.0  # -0.0 becomes 0.0
        digest.update(_ROAD.pack(s.segment, s.from_node, s.to_node, *measures))
    return digest.hexdigest()
