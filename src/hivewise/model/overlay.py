"""Where the roads of a map may lie on this one, if no id and no coordinate ties the two together.

Two of its landmarks are laid on two roads that are as long and as far apart, and the rest show how
well that fits. On an even grid many ways fit, so this is a guess: it must never name a road.
"""

from cmath import phase
from collections.abc import Iterator, Sequence
from heapq import nsmallest
from itertools import pairwise, product
from math import radians
from operator import itemgetter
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
    is_mirrored: bool

    @property
    def is_upright(self) -> bool:
        return not self.is_mirrored and abs(phase(self.scale)) < ASKEW

    def carried(self, place: Place, slack_m: float = SLACK_M) -> Place:
        point = self.scale * _point(place.road, self.is_mirrored) + self.shift
        return Place(self.geographic, replace(place.road, x=point.real, y=point.imag), slack_m)

    def differs(self, other: "Overlay", landmarks: Sequence[Place]) -> bool:
        return any(self.carried(m).away_m(other.carried(m).road) > SLACK_M for m in landmarks)


def overlays_of(city: CityMap, landmarks: Sequence[Place]) -> list[Overlay]:
    """A map is taken to be turned or mirrored only if it fits in no other way."""
    anchors = [(mark, _candidates(city, mark.road)) for mark in landmarks[:_ANCHORS]]
    laid = [list(_laid(city, one, other)) for one, other in pairwise(anchors)]
    for upright in True, False:
        some = ([way for way in ways if way[1].is_upright == upright] for ways in laid)
        tried = [way[1] for ways in some for way in nsmallest(_TRIED, ways, key=itemgetter(0))]
        if best := _best(city, landmarks, tried):
            return best if len(best) <= _TIED else []
    return []


def _best(city: CityMap, landmarks: Sequence[Place], overlays: list[Overlay]) -> list[Overlay]:
    """Over three in four landmarks must land on a like road, and no fewer than unmoved."""
    has_alike = MapChange(city).has_alike
    least = max(3 * len(landmarks) // 4 + 1, sum(map(has_alike, landmarks)))
    best: list[Overlay] = []
    for overlay in overlays:
        met = sum([has_alike(overlay.carried(mark, 0)) for mark in landmarks])
        if met > least:
            best, least = [], met
        if met == least and all(overlay.differs(known, landmarks) for known in best):
            best.append(overlay)
    return best


def _point(road: Segment, is_mirrored: bool) -> complex:
    return complex(road.x, -road.y if is_mirrored else road.y)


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
        if out_m > SLACK_M + _STRETCH * apart_m:
            continue
        out_m += abs(own_a.length_m - a.length_m) + abs(own_b.length_m - b.length_m)
        for is_mirrored in False, True:
            start, end = _point(a, is_mirrored), _point(b, is_mirrored)
            scale = (point_of(own_b) - point_of(own_a)) / (end - start)
            shift = point_of(own_a) - scale * start
            if abs(scale) < 2 and abs(shift) < _FARTHEST_M:
                yield out_m, Overlay(city.geographic, scale, shift, is_mirrored)
