"""Places that a rider keeps to themselves."""

from collections.abc import Collection
from heapq import nsmallest
from math import cos, inf, isfinite, radians
from typing import Final, Self

import msgspec

from hivewise.model.carrying import apart_m, reach_of, with_its_id, with_its_junctions
from hivewise.model.citymap import MAX_LATITUDE, CityMap, Segment, distance_m, project, unproject
from hivewise.model.lines import Line

_LANDMARKS: Final = 5
SQUARE_M: Final = 500.0
"""A private area shows only in which square of this side its centre lies. A larger square hides
the centre better, and withholds more roads: see journal/private-areas.md."""
_TO_A_CORNER: Final = 0.72
"""Of a side, from the middle, with a little to spare for the curve of the Earth."""
_DEGREE_M: Final = 111_195.0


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

    def blurred(self) -> "Area":
        """A wider circle that holds this one, round the middle of its centre's square.

        The grid is the same for everyone. A secret offset would be drawn anew for another area or
        on another phone, and the holes together would show more than one.
        """
        radius_m = self.radius_m + _TO_A_CORNER * SQUARE_M
        if self.lon is None or self.lat is None:
            x, y = (_middle(value, SQUARE_M, inf) for value in self.centre())
            return Area(x, y, radius_m)
        lat = _middle(self.lat, side := SQUARE_M / _DEGREE_M, MAX_LATITUDE)
        return Area(None, None, radius_m, _middle(self.lon, side / cos(radians(lat)), 180), lat)

    def fits(self, city: CityMap) -> bool:
        return city.geographic == (self.x is None)

    def segments(self, city: CityMap) -> set[int]:
        """Those of which any part may lie inside. A map gives only a midpoint and a length."""
        return {road.segment for road in city.near(*self.centre(), self.radius_m)}

    def reaches(self, road: Segment, geographic: bool, line: Line | None = None) -> bool:
        """`geographic` is of the road's map. With no line, it goes by the midpoint and length."""
        if geographic != (self.x is None):
            return False
        if line is not None and geographic:
            return line.away_m(unproject(*self.centre())) <= self.radius_m
        return distance_m(road, *self.centre(), geographic) <= self.radius_m + road.length_m / 2

    def nearest(self, city: CityMap, count: int) -> list[Segment]:
        """By their midpoints. It reads no more of the map than it must."""
        (x, y), reach_m, roads = self.centre(), 100.0, list[Segment]()
        while len(roads) < min(count, len(city.segments)) and isfinite(reach_m):
            roads = [s for s in city.near(x, y, reach_m) if city.distance_m(s, x, y) <= reach_m]
            reach_m *= 2
        return nsmallest(count, roads, key=lambda road: city.distance_m(road, x, y))

    def crosses(self, city: CityMap, segment: int) -> bool:
        """By the road's line, if the map has it."""
        return self.reaches(city.segments[segment], city.geographic, city.lines.get(segment))

    def check_fits(self, city: CityMap) -> None:
        if not self.fits(city):
            raise ValueError(
                f"this node's map places roads by {_axes(city)}; give the area that way"
            )

    def empty_on(self, city: CityMap) -> ValueError:
        """For an area that would do nothing."""
        x, y = self.centre()
        nearest_m = min((city.distance_m(s, x, y) for s in self.nearest(city, 1)), default=inf)
        if city.lines:
            lines = (city.lines[road.segment] for road in city.near(x, y, nearest_m))
            nearest_m = min(line.away_m(unproject(x, y)) for line in lines)
        return ValueError(
            f"no road lies {self}: the nearest is {nearest_m:,.0f} m away."
            f" The centre must be the map's {_axes(city)}, in that order"
        )

    def centre(self) -> tuple[float, float]:
        match self.x, self.y, self.lon, self.lat:
            case x, y, None, None if x is not None and y is not None:
                return x, y
            case None, None, lon, lat if lon is not None and lat is not None:
                return project(lon, lat)
        raise ValueError("an area needs either x and y, or lon and lat")


def _middle(value: float, side: float, most: float) -> float:
    return min(max(value - value % side + side / 2, -most), most)


def _axes(city: CityMap) -> str:
    return "lon and lat" if city.geographic else "x and y, in metres"


class Landmarks(msgspec.Struct, frozen=True, array_like=True):
    """The roads nearest an area's centre when it was made. They show whether a new map moved it."""

    area: Area
    roads: tuple[Segment, ...]
    frame: str = ""
    """That of its map, if known."""

    @classmethod
    def of(cls, area: Area, city: CityMap, former: Collection[Segment] | None = None) -> Self:
        """`former` is all that is known of the map that it was made on, if that was another."""
        if former is None:
            return cls(area, tuple(area.nearest(city, _LANDMARKS)), city.frame)
        nearest = nsmallest(_LANDMARKS, former, key=lambda s: city.distance_m(s, *area.centre()))
        return cls(area, tuple(nearest))

    def stand(self, city: CityMap) -> bool:
        """Whether most are where they were, under any id. A street or so may have been rebuilt."""

        def stands(road: Segment) -> bool:
            alike = with_its_id(city, road) + with_its_junctions(city, road)
            if city.frame == city.register and road.segment in city.retired:  # nothing has moved
                alike.append(city.retired[road.segment].road)
            return any(apart_m(city, road, other) <= reach_of(road) for other in alike)

        if not self.area.fits(city):
            return False
        return self.frame == city.frame or 2 * sum(map(stands, self.roads)) > len(self.roads)
