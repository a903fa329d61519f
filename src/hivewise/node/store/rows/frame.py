"""Coordinates of the store's own, in which a road stays where it is when a map's origin moves."""

from collections.abc import Sequence
from statistics import fmean
from typing import TypeAlias

import msgspec

from hivewise.model.carrying import RESURVEY_M, STAYS, Carry, as_long
from hivewise.model.citymap import CityMap, Segment, junctions

_Point: TypeAlias = tuple[float, float]


class Frame(msgspec.Struct, frozen=True, array_like=True):
    """Its points are in the present map's coordinates."""

    axes: tuple[_Point, ...] = ((0, 0), (1, 0), (0, 1))
    """The first map's origin, and a step east and north of that."""
    box: tuple[float, ...] = ()
    """How far west, south, east and north the present map goes."""

    def on(self, city: CityMap, carry: Carry | None) -> "Frame":
        """With no `carry`, as when all ids are new, only an outline of one size shows a move."""
        box = tuple(road.y if side % 2 else road.x for side, road in enumerate(city.outline))
        if carry is None and self.box and box:
            west, south, east, north = (now - was for was, now in zip(self.box, box, strict=True))
            if max(abs(east - west), abs(north - south)) <= RESURVEY_M:
                carry = Carry(shift=complex(west, south))
        return Frame(tuple((carry or STAYS).point(*point) for point in self.axes), box)

    def finds(self, roads: Sequence[Segment], earlier: "Frame", city: CityMap) -> bool:
        """Whether most of these roads, which lie in an earlier frame, are where they were."""
        shift = complex(*self.axes[0]) - complex(*earlier.axes[0])
        found = 0
        for road in roads:
            near = city.near(x := road.x + shift.real, y := road.y + shift.imag, RESURVEY_M)
            there = (one for one in near if city.distance_m(one, x, y) <= RESURVEY_M)
            found += any(as_long(road.length_m, one.length_m) for one in there)
        return 4 * found >= 3 * len(roads)

    def place(self, road: Segment) -> complex:
        origin, east, north = (complex(*point) for point in self.axes)
        offset = complex(road.x, road.y) - origin
        return complex((offset / (east - origin)).real, (offset / (north - origin)).real)

    def point(self, place: complex) -> _Point:
        """The reverse of `place`."""
        origin, east, north = (complex(*point) for point in self.axes)
        at = origin + place.real * (east - origin) + place.imag * (north - origin)
        return at.real, at.imag

    def heading(self, road: Segment, others: Sequence[Segment]) -> complex:
        """A unit vector, or 0. A CSV has only midpoints, so the roads at its ends must show it."""

        def beyond(end: int, other_end: int) -> complex:
            there = [s for s in others if end in junctions(s) and other_end not in junctions(s)]
            places = [self.place(s) for s in there or [road]]
            return complex(fmean(p.real for p in places), fmean(p.imag for p in places))

        along = beyond(road.to_node, road.from_node) - beyond(road.from_node, road.to_node)
        return along and along / abs(along)
