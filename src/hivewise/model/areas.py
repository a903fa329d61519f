"""Places that a rider keeps to themselves."""

from collections.abc import Callable, Iterable
from math import hypot, isfinite

import msgspec

from hivewise.model.citymap import CityMap, Segment


class Area(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A circle, in the map's metres."""

    x: float
    y: float
    radius_m: float

    def __post_init__(self) -> None:
        if not (isfinite(self.x + self.y + self.radius_m) and self.radius_m > 0):
            raise ValueError("an area needs a finite x and y, and a radius_m above 0")

    def touches(self, segment: Segment) -> bool:
        """Whether any part of it may lie inside. The map gives only a midpoint and a length."""
        return hypot(segment.x - self.x, segment.y - self.y) <= self.radius_m + segment.length_m / 2

    def segments(self, city: CityMap) -> list[int]:
        return [s.segment for s in city.segments.values() if self.touches(s)]


def privacy(city: CityMap, areas: Iterable[Area], sharing: bool) -> Callable[[int], bool]:
    """Tells whether a segment is withheld. One that has left the map is, as it has no zone."""
    hidden = {segment for area in areas for segment in area.segments(city)}
    return lambda segment: not sharing or segment in hidden or segment not in city.segments
