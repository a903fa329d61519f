"""A line through the city, and how far along it a place is."""

from bisect import bisect_right
from collections.abc import Sequence
from itertools import accumulate, pairwise
from math import cos, radians, remainder
from typing import Final

from hivewise.model.lines import DEGREE_M
from hivewise.transit.gtfs import Place

_OTHER_PASS_M: Final = 100.0
"""A stop may belong to a part of the line that is so much further from it than the nearest."""
_SHORT_HOP_M: Final = 100.0


def between(at: float, marks: Sequence[float], values: Sequence[float]) -> float:
    """The value at that point, in proportion. Beyond the marks it is the first or the last."""
    after = bisect_right(marks, at)
    if not 0 < after < len(marks):
        return values[0 if not after else -1]
    share = (at - marks[after - 1]) / (marks[after] - marks[after - 1])
    return values[after - 1] + share * (values[after] - values[after - 1])


def _cost_of_hop(length_m: float) -> float:
    """To be out of order costs as much as to be off the line.

    A very short hop costs a little, since stops that face each other are on different passes.
    """
    return max(-length_m, 0.0) + min(max(_SHORT_HOP_M - length_m, 0.0), _SHORT_HOP_M) / 20


class Trace:
    def __init__(self, places: Sequence[Place]) -> None:
        self.places = places
        self._east_m = DEGREE_M * cos(radians(places[0][1]))
        self._points = [self._flat(place) for place in places]
        lengths = [abs(end - start) for start, end in pairwise(self._points)]
        self.along_m = [0.0, *accumulate(lengths)]

    def _flat(self, place: Place) -> complex:
        lon, lat = self.places[0]
        return complex(remainder(place[0] - lon, 360) * self._east_m, (place[1] - lat) * DEGREE_M)

    def place_at(self, along_m: float) -> Place:
        lons, lats = zip(*self.places, strict=True)
        return between(along_m, self.along_m, lons), between(along_m, self.along_m, lats)

    def passes(self, place: Place) -> list[tuple[float, float]]:
        """Each time that the line comes closest: how far from the place, and how far along."""
        point, found, was_nearing = self._flat(place), [], True
        for (start, end), along_m in zip(pairwise(self._points), self.along_m, strict=False):
            if way := end - start:
                share = ((point - start) / way).real
                if 0 < share < 1 or (share <= 0 and was_nearing):
                    share = max(share, 0.0)
                    found.append((abs(start + share * way - point), along_m + share * abs(way)))
                was_nearing = share >= 1
        return found + [(abs(self._points[-1] - point), self.along_m[-1])] * was_nearing

    def in_order(self, places: Sequence[Place]) -> list[float]:
        """How far along each is. A loop or a spur passes some twice."""
        ways: list[tuple[float, list[float]]] = [(0.0, [0.0])]
        for place in places:
            least_m = min(passes := self.passes(place))[0]
            ways = [
                min(
                    (cost + off_m + _cost_of_hop(along_m - way[-1]), [*way, max(along_m, way[-1])])
                    for cost, way in ways
                )
                for off_m, along_m in passes
                if off_m <= least_m + _OTHER_PASS_M
            ]
        return min(ways)[1][1:]
