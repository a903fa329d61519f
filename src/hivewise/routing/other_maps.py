"""A segment's id means something only on one map, so what crosses to another names the road itself.

The receiver looks for that road on its own map, by the rule that stored trips follow. A road that
is gone or in doubt has no id there: a query about it is refused, and an offer for it is left out.
"""

from typing import Final

from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.model.same_road import MapChange, Place, landmarks_of
from hivewise.routing.messages import (
    MAX_LANDMARKS,
    Landmarks,
    Road,
    ZoneOffers,
    encode,
    pack,
    unpack,
)

_FARTHEST_M: Final = 1e9
"""A peer may send any numbers, and larger ones could overflow."""
_KEPT: Final = 8
"""Other maps. Each may come to hold an index of this one."""


def number_of(city: CityMap) -> int:
    return int(city.digest, 16)


def describe(city: CityMap, segment: int) -> Road:
    s = city.segments[segment]
    return Road(segment, s.from_node, s.to_node, s.x, s.y, s.length_m, city.geographic)


def _place(road: Road) -> Place | None:
    if not abs(road.x) + abs(road.y) + abs(road.length_m) < _FARTHEST_M:
        return None
    segment = Segment(road.segment, road.from_node, road.to_node, road.x, road.y, road.length_m, 0)
    return Place(road.geographic, segment)


class OtherMap:
    """How a peer's map stands to this node's."""

    def __init__(self, city: CityMap, landmarks: Landmarks | None = None) -> None:
        self._city = city
        self.number = None if landmarks is None else landmarks.map
        """None until its landmarks have come. Only they can show a change of coordinates."""
        roads = [] if landmarks is None else landmarks.roads
        places = [place for road in roads if (place := _place(road)) is not None]
        # Roads that only one of the two has say nothing of their coordinates.
        shared = [place for place in places if place.road.segment in city.segments]
        self._change = MapChange(city, shared or places)

    def describe(self, segment: int) -> Road:
        return describe(self._city, segment)

    def roads_of(self, zones: list[ZoneOffers]) -> list[Road]:
        segments = {context >> 8 for _, _, offers in zones for context in unpack(offers)}
        return [self.describe(segment) for segment in sorted(segments)]

    def find(self, road: Road | None) -> int | None:
        """Its id on this node's map."""
        if road is None or (place := _place(road)) is None:
            return None
        change = self._change
        found = change.find(change.carried(place) if change.is_redrawn else place)
        return None if found is None else found.segment

    def translated(
        self, zones: list[ZoneOffers], roads: list[Road]
    ) -> tuple[list[ZoneOffers], set[int]]:
        """A peer's offers under this node's ids. The zones are still the peer's.

        Also returns the ids of those that are for a rebuilt road. It has its id and junctions here,
        but is not the same, though it may be on the map of a hub with this one's layout.
        """
        ids = {road.segment: own for road in roads if (own := self.find(road)) is not None}
        rebuilt = {road.segment for road in roads if self._has_ends_of(road)}
        rebuilt -= {*ids, *ids.values()}
        ids.update({segment: segment for segment in rebuilt})
        result: list[ZoneOffers] = []
        for zone, stamp, offers in zones:
            known = [(c, value) for c, value in unpack(offers).items() if c >> 8 in ids]
            result.append((zone, stamp, pack([(ids[c >> 8] << 8 | c & 255, v) for c, v in known])))
        return result, rebuilt

    def _has_ends_of(self, road: Road) -> bool:
        own = self._city.segments.get(road.segment)
        return own is not None and junctions(own) == (road.from_node, road.to_node)


class OtherMaps:
    def __init__(self, city: CityMap) -> None:
        self._city = city
        self.unknown = OtherMap(city)
        self._known: dict[bytes, OtherMap] = {}
        self._own: Landmarks | None = None

    def landmarks(self) -> Landmarks:
        if self._own is None:
            sample = landmarks_of(self._city.segments)[:MAX_LANDMARKS]
            roads = [describe(self._city, segment) for segment in sample]
            self._own = Landmarks(number_of(self._city), roads)
        return self._own

    def with_landmarks(self, landmarks: Landmarks) -> OtherMap:
        key = encode(landmarks)
        if key not in self._known:
            if len(self._known) >= _KEPT:
                del self._known[next(iter(self._known))]
            self._known[key] = OtherMap(self._city, landmarks)
        return self._known[key]
