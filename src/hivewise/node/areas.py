"""Puts a rider's area on the network's map. Private areas and erases both go through here.

An area is given in the coordinates of the apps' map, which may have another origin or projection.
Hiding takes every road that may lie in it. An erase cannot be undone, so it goes by a road's line
where there is one, and takes no road that is in doubt.
"""

from collections.abc import Sequence
from math import inf

from msgspec.structs import replace

from hivewise.model.areas import Area, Landmarks
from hivewise.model.citymap import Segment, distance_m, unproject
from hivewise.model.lines import Line
from hivewise.node.ids import AppIds


class PlacedArea:
    def __init__(self, area: Area, ids: AppIds) -> None:
        """The area must fit the apps' map."""
        self.area, self._ids, self._city = area, ids, ids.city
        self._centre, self._slack_m = ids.carry.point(*area.centre()), ids.carry.slack_m
        self.is_placed = self._slack_m < inf
        """If not, nothing shows whether a road that the apps' map lacks lies in it."""

    def roads_to_hide(self) -> set[int]:
        """The open roads that may reach into it, by either map."""
        ids, found = self._ids, set[int | None]()
        if self.is_placed:
            near = self._city.near(*self._centre, self.area.radius_m + self._slack_m)
            found.update(road.segment for road in near)
        for id in self.area.segments(ids.map) if ids.map is not self._city else ():
            found.update([ids.permanent(id)], (heir.segment for heir in ids.successors(id)))
        return {id for id in found if id is not None and id in self._city.segments}

    def may_reach(self, road: Segment) -> bool:
        """The road is in the network's coordinates."""
        return self._beyond_m(road) - road.length_m / 2 <= self._slack_m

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
        city, own = self._city, self._ids.map
        if road is not None:
            most_m = self._beyond_m(road)
            least_m = most_m - road.length_m / 2
            if city.segments.get(road.segment) == road:
                line = city.lines.get(road.segment)
            if line is not None and city.geographic:
                least_m = most_m = line.away_m(unproject(*self._centre)) - self.area.radius_m
            elif not city.lines:
                most_m = least_m
            if most_m <= -self._slack_m or least_m > self._slack_m:
                return most_m <= 0
        if own_id is None or own_id not in own.segments:
            return None
        return self.area.crosses(own, own_id)

    def holds(self, road: Segment) -> bool:
        """Its middle, that is. A circle round one road reaches the end of the next."""
        return self._beyond_m(road) <= 0 and self.is_placed

    def _beyond_m(self, road: Segment) -> float:
        return distance_m(road, *self._centre, self._city.geographic) - self.area.radius_m


def landmarks_of(area: Area, ids: AppIds, former: Sequence[Segment] | None = None) -> Landmarks:
    """`former` is all that is known of the map that it was made on, if that was another."""
    marks = Landmarks.of(area, ids.drawn_on, former)
    return marks if former is not None else replace(marks, frame=ids.map.frame)


def stands(marks: Landmarks, ids: AppIds) -> bool:
    """Whether their area still means the place that it did."""
    return marks.stand(ids.map) or marks.stand(ids.drawn_on)
