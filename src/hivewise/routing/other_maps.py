"""A segment's id means something only on one map, so what crosses to another names the road itself.

The receiver looks for that road on its own map, by the rule that stored trips follow. A road that
is gone or in doubt has no id there, and a query about it is refused. An offer for one in doubt is
filed under each road that it may be, where it gives no answer but has poorer ones labelled.
"""

from typing import Final
from zlib import crc32

from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.model.same_road import MapChange, Place, as_long, landmarks_of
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


def _shape_of(city: CityMap) -> int:
    """Equal for maps that differ only in coordinates and times."""
    roads = [(n, *junctions(s), round(s.length_m, 1)) for n, s in city.segments.items()]
    return crc32(repr(sorted(roads)).encode())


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
        self._change = change = MapChange(city, shared or places)
        # On an even grid new ids look like a new origin, but leave roads where those were.
        vacated = 2 * sum([change.has_alike(place) for place in shared]) < len(shared)
        self._is_redrawn = change.is_redrawn or (vacated and change.keeps_ids)
        moved = 2 * sum([change.has_in_place(place) for place in places]) < len(places)
        self._only_moved = moved and landmarks is not None and landmarks.shape == _shape_of(city)
        """Whether every id, junction and length is the same, as on a grid with a new origin."""

    def describe(self, segment: int) -> Road:
        return describe(self._city, segment)

    def roads_of(self, zones: list[ZoneOffers]) -> list[Road]:
        segments = {context >> 8 for _, _, offers in zones for context in unpack(offers)}
        return [self.describe(segment) for segment in sorted(segments)]

    def find(self, road: Road | None) -> int | None:
        """Its id on this node's map."""
        if road is None or (place := _place(road)) is None:
            return None
        if self._only_moved and not self._is_redrawn:
            return road.segment if self.has_ends_of(road) else None
        place = self._here(place)
        found = self._change.find(place) or self._named(place)
        return None if found is None else found.segment

    def _here(self, place: Place) -> Place:
        return self._change.carried(place) if self._is_redrawn else place

    def _named(self, place: Place) -> Segment | None:
        """Two cases in which the id is believed, though no stored trip would follow it."""
        own, change = self._city.segments.get(place.road.segment), self._change
        if own is None or place.geographic != self._city.geographic:
            return None
        if place.resembles(own):  # a street with two directions, between junctions with new ids
            return own if change.renames_junctions and change.keeps_ids else None
        # The tolerance is a share of the length, and the peer goes by this map's.
        mutual = Place(place.geographic, own, place.slack_m).resembles(place.road)
        return own if mutual and junctions(own) == junctions(place.road) else None

    def _may_be(self, road: Road) -> list[int]:
        """The segments that a road which was not found could be."""
        if (place := _place(road)) is None:
            return []
        alike = [segment.segment for segment in self._change.alike(self._here(place))]
        moved = self.has_ends_of(road) and as_long(self._city.segments[road.segment], place.road)
        return [*alike, road.segment] if moved else alike

    def translated(
        self, zones: list[ZoneOffers], roads: list[Road]
    ) -> tuple[list[ZoneOffers], set[int]]:
        """A peer's offers under this node's ids. The zones are still the peer's.

        Also returns the ids of those that are for a rebuilt road. It has its id and junctions here,
        but is not the same, though it may be on the map of a hub with this one's layout.
        """
        found = {road.segment: own for road in roads if (own := self.find(road)) is not None}
        lost, taken = [road for road in roads if road.segment not in found], set(found.values())
        ids = {road.segment: [n for n in self._may_be(road) if n not in taken] for road in lost}
        ids.update({theirs: [own] for theirs, own in found.items()})
        taken.update(*ids.values())
        rebuilt = {road.segment for road in lost if self.has_ends_of(road)} - taken
        ids.update({segment: [*ids[segment], segment] for segment in rebuilt})
        result: list[ZoneOffers] = []
        for zone, stamp, offers in zones:
            best: dict[int, int] = {}  # several roads in doubt may be filed under one
            for context, value in unpack(offers).items():
                for own in ids.get(context >> 8, ()):
                    here = own << 8 | context & 255
                    best[here] = max(value, best.get(here, 0))
            result.append((zone, stamp, pack(best.items())))
        return result, rebuilt

    def has_ends_of(self, road: Road) -> bool:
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
            self._own = Landmarks(number_of(self._city), _shape_of(self._city), roads)
        return self._own

    def with_landmarks(self, landmarks: Landmarks) -> OtherMap:
        key = encode(landmarks)
        if key not in self._known:
            if len(self._known) >= _KEPT:
                del self._known[next(iter(self._known))]
            self._known[key] = OtherMap(self._city, landmarks)
        return self._known[key]
