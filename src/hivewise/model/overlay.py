"""Where the roads of a map may lie on this one, if no id and no coordinate ties the two together.

Two of its landmarks are laid on two roads that are as long and as far apart, and the rest show how
well that fits. On an even grid many ways fit, so this is a guess: it must never name a road.
"""

from cmath import phase
from collections.abc import Iterator, Sequence
from heapq import nsmallest
from itertools import pairwise, product
from math import radians
from typing import Final, NamedTuple

from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment, distance_m
from hivewise.model.same_road import MapChange, Place, as_long, point_of

ASKEW: Final = radians(20)
"""Two projections of one city turn it by less. A new numbering seems to turn it by 90 or more."""
_ANCHORS: Final = 8
_CANDIDATES: Final = 128
"""For each anchor, of the roads that are nearest to it in length."""
_TRIED: Final = 16
"""Ways to lay each pair of anchors."""
_TIED: Final = 4
"""If more ways fit equally well, the true one may not be among those tried."""
_FARTHEST_M: Final = 1e8
_STRETCH: Final = 0.01
SLACK_M: Final = 25


class Overlay(NamedTuple):
    geographic: bool
    scale: complex
    shift: complex

    def carried(self, place: Place, slack_m: float = SLACK_M) -> Place:
        point = self.scale * point_of(place.road) + self.shift
        return Place(self.geographic, replace(place.road, x=point.real, y=point.imag), slack_m)

    def differs(self, other: "Overlay", landmarks: Sequence[Place]) -> bool:
        return any(self.carried(m).away_m(other.carried(m).road) > SLACK_M for m in landmarks)


def overlays_of(city: CityMap, landmarks: Sequence[Place]) -> list[Overlay]:
    """The best, if over three in four landmarks land on a like road, and no fewer than unmoved."""
    has_alike = MapChange(city).has_alike
    least = max(3 * len(landmarks) // 4 + 1, sum(map(has_alike, landmarks)))
    anchors = [(mark, _candidates(city, mark.road)) for mark in landmarks[:_ANCHORS]]
    best: list[Overlay] = []
    for one, other in pairwise(anchors):
        for _, overlay in nsmallest(_TRIED, _laid(city, one, other), key=lambda way: way[0]):
            met = sum([has_alike(overlay.carried(mark, 0)) for mark in landmarks])
            if met > least:
                best, least = [], met
            if met == least and all(overlay.differs(known, landmarks) for known in best):
                best.append(overlay)
    return best if len(best) <= _TIED else []


def _candidates(city: CityMap, road: Segment) -> list[Segment]:
    """Where many roads are as long, only a corner stands out."""
    corners, nearest = city.index.corners, city.index.nearest_in_length(road.length_m, _CANDIDATES)
    return [own for own in dict.fromkeys([*corners, *nearest]) if as_long(own, road)]


def _laid(
    city: CityMap, one: tuple[Place, list[Segment]], other: tuple[Place, list[Segment]]
) -> Iterator[tuple[float, Overlay]]:
    """Each way to lay two landmarks on their candidates, with the metres by which it is out."""
    a, b = one[0].road, other[0].road
    apart_m = distance_m(a, b.x, b.y, one[0].geographic)
    if apart_m <= 2 * SLACK_M:
        return
    for own_a, own_b in product(one[1], other[1]):
        out_m = abs(city.distance_m(own_a, own_b.x, own_b.y) - apart_m)
        if out_m <= SLACK_M + _STRETCH * apart_m:
            scale = (point_of(own_b) - point_of(own_a)) / (point_of(b) - point_of(a))
            shift = point_of(own_a) - scale * point_of(a)
            if abs(phase(scale)) < ASKEW and abs(scale) < 2 and abs(shift) < _FARTHEST_M:
                out_m += abs(own_a.length_m - a.length_m) + abs(own_b.length_m - b.length_m)
                yield out_m, Overlay(city.geographic, scale, shift)
