"""Puts a rider's area on the network's map. Private areas and erases both go through here.

An area is given in the coordinates of the apps' map, which may have another origin or projection.
Hiding takes every road that may lie in it. An erase cannot be undone, so it goes by a road's line
where there is one, and takes no road that is in doubt.
"""

from collections.abc import Sequence
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from hivewise.model.areas import Area, Landmarks
from hivewise.model.citymap import Segment, distance_m, unproject
from hivewise.model.lines import Line
from hivewise.node.ids import AppIds


class Circle(NamedTuple):
    """In the network's coordinates. It keeps no map open."""

    centre: tuple[float, float]
    radius_m: float
    slack_m: float
    """How far off the centre may be. If that is infinite, only the apps' map can place it."""
    geographic: bool

    @property
    def is_placed(self) -> bool:
        return self.slack_m < inf

    def beyond_m(self, road: Segment) -> float:
        """How far outside the road's middle lies."""
        return distance_m(road, *self.centre, self.geographic) - self.radius_m

    def may_reach(self, road: Segment) -> bool:
        return self.beyond_m(road) - road.length_m / 2 <= self.slack_m

    def holds(self, road: Segment) -> bool:
        """Its middle, that is. A circle round one road reaches the end of the next."""
        return self.beyond_m(road) <= 0 and self.is_placed


class PlacedArea:
    def __init__(self, area: Area, ids: AppIds) -> None:
        """The area must fit the apps' map."""
        self.area, self._ids, self._city = area, ids, ids.city
        centre = ids.carry.point(*area.centre())
        self.circle = Circle(centre, area.radius_m, ids.carry.slack_m, ids.city.geographic)

    def roads_to_hide(self) -> set[int]:
        """The open roads that may reach into it, by either map."""
        ids, found = self._ids, set[int | None]()
        if (circle := self.circle).is_placed:
            near = self._city.near(*circle.centre, circle.radius_m + circle.slack_m)
            found.update(road.segment for road in near)
        for id in self.area.segments(ids.map) if ids.map is not self._city else ():
            found.update([ids.permanent(id)], (heir.segment for heir in ids.successors(id)))
        return {id for id in found if id is not None and id in self._city.segments}

    def roads_to_erase(self) -> set[int]:
        segments = self._city.segments
        return {id for id in self.roads_to_hide() if self.has(segments[id], self._ids.own(id))}

    def has(
        self, road: Segment | None, own_id: int | None, line: Line | None = None
    ) -> bool | None:
        """Whether a road runs through it, or None if that is in doubt.

        `road` is as the network's map places it, and `line` is for one that is no longer open.
        On a map with no lines, a road is all that its midpoint and length can reach.
        """
        city, own, circle = self._city, self._ids.map, self.circle
        if road is not None:
            most_m = circle.beyond_m(road)
            least_m = most_m - road.length_m / 2
            if city.segments.get(road.segment) == road:
                line = city.lines.get(road.segment)
            if line is not None and city.geographic:
                least_m = most_m = line.away_m(unproject(*circle.centre)) - self.area.radius_m
            elif not city.lines:
                most_m = least_m
            if most_m <= -circle.slack_m or least_m > circle.slack_m:
                return most_m <= 0
        if own_id is None or own_id not in own.segments:
            return None
        return self.area.crosses(own, own_id)


def landmarks_of(area: Area, ids: AppIds, former: Sequence[Segment] | None = None) -> Landmarks:
    """`former` is all that is known of the map that it was made on, if that was another."""
    marks = Landmarks.of(area, ids.drawn_on, former)
    return marks if former is not None else replace(marks, frame=ids.map.frame)


def stands(marks: Landmarks, ids: AppIds) -> bool:
    """Whether their area still means the place that it did."""
    return marks.stand(ids.map) or marks.stand(ids.drawn_on)
