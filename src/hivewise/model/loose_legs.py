"""The legs that belong to no trip, found by their place and time.

A lost signal parts such legs from a trip's end. A fleet's or a sensor's log has thousands of them
in one minute, so they are kept in nested boxes, and a search opens only those that could match.
"""

from collections.abc import Callable, Iterator, Mapping
from functools import cached_property
from math import copysign
from operator import itemgetter
from typing import Final, Protocol, TypeAlias

from hivewise.model.citymap import Segment
from hivewise.model.pieces import LONGEST_LEG_S, Driven

_GAP_S: Final = 900.0
"""A lost signal may part a trip from its real end for this long."""
FASTEST_M_S: Final = 200 / 3.6
_AROUND_M_S: Final = 1.0
"""About the reach round an end, over `_GAP_S`."""
_MOST_IN_A_BOX: Final = 8
_LEAST_SCALE: Final = 0.8
"""A map in degrees has no one scale, so a leg may be a little nearer than its box seems."""

_Point: TypeAlias = tuple[float, float, float, float, float, Driven]
"""A leg's time as a distance, its x and y, its road's length, its `_until_s`, and the leg.
x has no sign, which would flip at longitude 180."""


class Streets(Protocol):
    @property
    def segments(self) -> Mapping[int, Segment]: ...

    def distance_m(self, segment: Segment, x: float, y: float) -> float: ...


class _Box:
    def __init__(self, points: list[_Point]) -> None:
        *axes, lengths_m, untils_s, _ = zip(*points, strict=True)
        legs = [point[-1] for point in points]
        self.first, self.last = min(legs), max(legs)
        self.until_s: float = max(untils_s)
        self.longest_m: float = max(lengths_m)
        spans = [(min(axis), max(axis)) for axis in axes]
        self.xs: tuple[float, float] = spans[1]
        self.ys: tuple[float, float] = spans[2]
        self.legs = legs if len(legs) <= _MOST_IN_A_BOX else []
        widths = [most - least for least, most in spans]
        self._widest = widths.index(max(widths))
        self._unsplit = [] if self.legs else points
        self._halves: list[_Box] = []

    @property
    def halves(self) -> list["_Box"]:
        """Made when they are first needed."""
        if self._unsplit:
            points, self._unsplit = sorted(self._unsplit, key=itemgetter(self._widest)), []
            self._halves = [_Box(points[: len(points) // 2]), _Box(points[len(points) // 2 :])]
        return self._halves


Given: TypeAlias = set[Driven | _Box]
"""The legs that searches have returned, and boxes that hold no others."""


class LooseLegs:
    def __init__(self, legs: list[Driven], city: Streets) -> None:
        self._city, self._legs = city, legs

    # A search opens few boxes if they have its own shape, so each kind has its own.
    @cached_property
    def _by_reach(self) -> list[_Box]:
        return self._boxed(FASTEST_M_S)

    @cached_property
    def _by_place(self) -> list[_Box]:
        return self._boxed(_AROUND_M_S)

    def _boxed(self, scale_m_s: float) -> list[_Box]:
        points = [
            (leg[0] * scale_m_s, abs(road.x), road.y, road.length_m, _until_s(leg), leg)
            for leg in self._legs
            for road in [self._city.segments[leg[1]]]
        ]
        return [_Box(points)] if points else []

    def first_before(self, legs: list[Driven]) -> list[Driven]:
        """The earliest, if any, from which the rider could have driven on to these."""
        end = legs[0]

        def may_hold(box: _Box) -> bool:
            return end[0] < box.until_s and self._in_reach(box, end, end[0] - box.first[0])

        return self._outermost(may_hold, lambda leg: self._may_lead_to(leg, end), False)

    def last_after(self, legs: list[Driven]) -> list[Driven]:
        """The latest, if any, to which the rider could have driven on from these."""
        end = legs[-1]

        def may_hold(box: _Box) -> bool:
            return box.first[0] < _until_s(end) and self._in_reach(box, end, box.last[0] - end[0])

        return self._outermost(may_hold, lambda leg: self._may_lead_to(end, leg), True)

    def around(
        self, legs: list[Driven], ends: list[Driven], reach_m: float, given: Given | None = None
    ) -> list[Driven]:
        """The others that are so near to one of these ends, in the time that a signal may be lost.

        They are also near to the legs in time, so that a trip's ends depend on nearby hours alone.
        Searches that share one `given` return each leg once between them.
        """
        first_s, last_s, own = legs[0][0] - _GAP_S - LONGEST_LEG_S, _until_s(legs[-1]), set(legs)
        found, given = [], set() if given is None else given
        for end in ends:
            for leg in self._around(end, reach_m, given):
                if first_s <= leg[0] < last_s and leg not in own:
                    given.add(leg)
                    found.append(leg)
        return sorted(found)

    def _around(self, end: Driven, reach_m: float, given: Given) -> Iterator[Driven]:
        boxes = self._by_place[:]
        while boxes:
            box = boxes.pop()
            in_time = box.first[0] - _GAP_S <= end[0] <= box.last[0] + _GAP_S
            if in_time and box not in given and self._least_m(box, end) <= reach_m:
                boxes += box.halves
                for leg in box.legs:
                    is_wanted = leg not in given and abs(leg[0] - end[0]) <= _GAP_S
                    if is_wanted and away_m(self._city, leg, end) <= reach_m:
                        yield leg
                if given.issuperset(box.legs or box.halves):
                    given.add(box)

    def _outermost(
        self, may_hold: Callable[[_Box], bool], fits: Callable[[Driven], bool], latest: bool
    ) -> list[Driven]:
        best: list[Driven] = []
        boxes = self._by_reach[:]
        while boxes:
            box = boxes.pop()
            is_beaten = bool(best) and (box.last < best[0] if latest else box.first > best[0])
            if not is_beaten and may_hold(box):
                best = sorted([*best, *filter(fits, box.legs)], reverse=latest)[:1]
                boxes += box.halves if latest else box.halves[::-1]
        return best

    def _may_lead_to(self, leg: Driven, next_leg: Driven) -> bool:
        """Whether the rider could have driven on from one to the other, with no signal."""
        if not leg[0] < next_leg[0] < _until_s(leg):
            return False
        city, apart_s = self._city, next_leg[0] - leg[0]
        is_another = city.segments[leg[1]].segment != city.segments[next_leg[1]].segment
        return is_another and between_m(city, leg, next_leg) <= FASTEST_M_S * apart_s

    def _in_reach(self, box: _Box, end: Driven, apart_s: float) -> bool:
        halves_m = (box.longest_m + self._city.segments[end[1]].length_m) / 2
        return apart_s > 0 and self._least_m(box, end) - halves_m <= FASTEST_M_S * apart_s

    def _least_m(self, box: _Box, end: Driven) -> float:
        road = self._city.segments[end[1]]
        x = copysign(min(max(abs(road.x), box.xs[0]), box.xs[1]), road.x)
        return _LEAST_SCALE * self._city.distance_m(road, x, min(max(road.y, box.ys[0]), box.ys[1]))


def between_m(city: Streets, leg: Driven, later: Driven) -> float:
    """At least, from the end of one's road to the start of the other's."""
    road, next_road = city.segments[leg[1]], city.segments[later[1]]
    return city.distance_m(next_road, road.x, road.y) - next_road.length_m / 2 - road.length_m / 2


def away_m(city: Streets, leg: Driven, end: Driven) -> float:
    """At most: a map does not place a junction, but it is within half a road of the middle."""
    road = city.segments[end[1]]
    return city.distance_m(city.segments[leg[1]], road.x, road.y) + road.length_m / 2


def _until_s(leg: Driven) -> float:
    """A leg that begins later cannot be the next of its trip."""
    return leg[0] + min(leg[2], LONGEST_LEG_S) + _GAP_S
