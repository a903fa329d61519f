"""Places that a rider keeps to themselves."""

from collections.abc import Collection, Iterable
from heapq import nsmallest
from math import isfinite
from typing import Final, Self

import msgspec

from hivewise.model.citymap import CityMap, Segment, distance_m, project
from hivewise.model.same_road import MapChange, Place

_LANDMARKS: Final = 5


class Area(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A circle round `x` and `y` or round `lon` and `lat`, whichever the map has."""

    x: float | None = None
    y: float | None = None
    radius_m: float = 0.0
    lon: float | None = None
    lat: float | None = None

    def __post_init__(self) -> None:
        if not (isfinite(sum(self.centre()) + self.radius_m) and self.radius_m > 0):
            raise ValueError("an area needs a finite centre, and a radius_m above 0")

    def __str__(self) -> str:
        centre = f"lon {self.lon}, lat {self.lat}" if self.x is None else f"x {self.x}, y {self.y}"
        return f"within {self.radius_m} m of {centre}"

    def fits(self, city: CityMap) -> bool:
        return city.geographic == (self.x is None)

    def segments(self, city: CityMap, among: Iterable[Segment] | None = None) -> set[int]:
        """Those of which any part may lie inside. A map gives only a midpoint and a length."""
        centre, roads = self.centre(), city.segments.values() if among is None else among
        return {road.segment for road in roads if self._reaches(road, centre, city.geographic)}

    def reaches(self, place: Place) -> bool:
        fits = place.geographic == (self.x is None)
        return fits and self._reaches(place.road, self.centre(), place.geographic)

    def _reaches(self, road: Segment, centre: tuple[float, float], geographic: bool) -> bool:
        return distance_m(road, *centre, geographic) <= self.radius_m + road.length_m / 2

    def check(self, city: CityMap, former: Iterable[Segment] = ()) -> None:
        """Raises ValueError for an area that would do nothing. `former` roads have left the map."""
        given = "lon and lat" if city.geographic else "x and y, in metres"
        if not self.fits(city):
            raise ValueError(f"this node's map places roads by {given}; give the area that way")
        if not (self.segments(city) or self.segments(city, former)):
            x, y = self.centre()
            nearest_m = min(city.distance_m(road, x, y) for road in city.segments.values())
            raise ValueError(
                f"no road lies {self}: the nearest is {nearest_m:,.0f} m away."
                f" The centre must be the map's {given}, in that order"
            )

    def centre(self) -> tuple[float, float]:
        match self.x, self.y, self.lon, self.lat:
            case x, y, None, None if x is not None and y is not None:
                return x, y
            case None, None, lon, lat if lon is not None and lat is not None:
                return project(lon, lat)
        raise ValueError("an area needs either x and y, or lon and lat")


class Landmarks(msgspec.Struct, frozen=True, array_like=True):
    """The roads nearest an area's centre when it was made. They show whether a new map moved it."""

    area: Area
    roads: tuple[Segment, ...]

    @classmethod
    def of(cls, area: Area, city: CityMap, former: Collection[Segment] | None = None) -> Self:
        """`former` is all that is known of the map that it was made on, if that was another."""
        (x, y), roads = area.centre(), city.segments.values() if former is None else former
        nearest = nsmallest(_LANDMARKS, roads, key=lambda road: city.distance_m(road, x, y))
        return cls(area, tuple(nearest))

    def stand(self, city: CityMap) -> bool:
        """Whether most are where they were, under any id. A street or so may have been rebuilt."""
        change, geographic = MapChange(city), self.area.x is None
        standing = sum(change.has_in_place(Place(geographic, road)) for road in self.roads)
        return 2 * standing > len(self.roads)
