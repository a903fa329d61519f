"""Where a road runs, and what OpenStreetMap calls it."""

from collections.abc import Sequence
from itertools import accumulate, groupby, pairwise
from math import cos, hypot, radians, remainder
from operator import sub
from typing import Final, TypeAlias

import msgspec

Point: TypeAlias = tuple[float, float]
"""A longitude and a latitude."""

STEPS: Final = 10_000_000
"""In a degree. OpenStreetMap holds places as whole numbers of these, each about a centimetre."""
DEGREE_M: Final = 111_195
"""Of latitude."""

_IDS: Final = 1 << 40
_ADDED: Final = 1 << 60
_ENCODE: Final = msgspec.msgpack.Encoder().encode
_DECODE: Final = msgspec.msgpack.Decoder(tuple[list[int], list[int], list[int], list[int]]).decode


class Line(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Everything that it returns is in the direction of travel."""

    packed: bytes
    """Both directions of a street have the same bytes, so the second compresses to nothing."""
    backward: bool = False
    service: bool = False
    """Whether it is a service road. A map of release 0.8.0 says neither this nor the next."""
    banned: tuple[int, ...] = ()
    """The ways that a car may not turn into at its end."""

    def fields(self) -> tuple[object, ...]:
        """As a map has them. A line with no marks keeps its bytes, so an edition leaves it out."""
        return msgspec.structs.astuple(self)[: 4 if self.service or self.banned else 2]

    def spelling(self) -> bytes:
        """For a map's digest."""
        return self.packed + _ENCODE(marks) if (marks := self.fields()[2:]) else self.packed

    @classmethod
    def of(
        cls, lons: Sequence[int], lats: Sequence[int], ways: Sequence[int], nodes: Sequence[int]
    ) -> "Line":
        """The places are in `STEPS`."""
        return cls(_ENCODE((_differences(lons), _differences(lats), ways, _differences(nodes))))

    def points(self) -> list[Point]:
        lons, lats, _, _ = _DECODE(self.packed)
        both = zip(accumulate(lons), accumulate(lats), strict=True)
        points = [(lon / STEPS, lat / STEPS) for lon, lat in both]
        return points[::-1] if self.backward else points

    def away_m(self, point: Point) -> float:
        """From a place to the nearest part of it."""
        corners = [complex(*offset_m(point, corner)) for corner in self.points()]
        return min(
            abs(a + (b - a) * min(max((a / (a - b)).real, 0), 1)) if a != b else abs(a)
            for a, b in pairwise([corners[0], *corners])
        )

    def ways(self) -> list[int]:
        """Negative where the road runs against a way."""
        ways = _DECODE(self.packed)[2]
        return [-way for way in reversed(ways)] if self.backward else ways

    def nodes(self) -> list[int]:
        """OpenStreetMap's id for each point."""
        nodes = list(accumulate(_DECODE(self.packed)[3]))
        return nodes[::-1] if self.backward else nodes

    def real_nodes(self) -> list[int]:
        """For other programs. A node that was added counts as the one that it is beside."""
        real = [n if n < _ADDED else n % _IDS - _IDS // 2 for n in self.nodes()]
        return [node for node, _ in groupby(real)]


def added_node(beside: int, toward: int) -> int:
    """An id for a point next to a node, far above any of OpenStreetMap's."""
    return _ADDED + toward % (_ADDED // _IDS) * _IDS + beside + _IDS // 2


def offset_m(origin: Point, point: Point) -> tuple[float, float]:
    """Metres east and north, the shorter way round the Earth. For places in one region."""
    east = remainder(point[0] - origin[0], 360) * cos(radians(origin[1] + point[1]) / 2)
    return DEGREE_M * east, DEGREE_M * (point[1] - origin[1])


def between_m(a: Point, b: Point) -> float:
    return hypot(*offset_m(a, b))


def _differences(values: Sequence[int]) -> list[int]:
    return list(map(sub, values, (0, *values)))
