"""A segment's id means something only on one map, so what crosses to another names the road itself.

The receiver looks for that road on its own map, by the rule that stored trips follow. A road that
is gone or in doubt has no id there, and a query about it is refused. An offer for one in doubt is
marked so, and filed under each road that it may be. There it only has poorer answers labelled.

Ids can mislead in two ways. A street's two directions may swap theirs, so under new junction ids
the roads at its ends must show the direction. And an even grid that is numbered afresh is the same
file as one that has moved, so its roads are in doubt unless their lengths or times tell.
"""

from cmath import phase
from collections import Counter
from random import Random
from typing import Final

from hivewise.model.citymap import ZONE_M, CityMap, Segment, junctions
from hivewise.model.context import SLOT_BITS, SLOT_MASK
from hivewise.model.overlay import ASKEW, SLACK_M, Overlay, overlays_of
from hivewise.model.same_road import MapChange, Place, Way, as_long, point_of, sample_of
from hivewise.routing.messages import (
    MAX_LANDMARKS,
    MAX_OFFSET,
    Landmarks,
    Offset,
    Road,
    ZoneOffers,
    encode,
    pack,
    unpack,
)
from hivewise.routing.packing import IN_DOUBT, either, marked

_FARTHEST_M: Final = 1e9
"""A peer may send any numbers, and larger ones could overflow."""
_ACROSS_A_ZONE_M: Final = 1.5 * ZONE_M
_SAMPLED: Final = 256
_BY_CHANCE: Final = 2
"""Of so many roads, so many may meet another by chance: the two directions of one street."""
_KEPT: Final = 64
"""Other maps, of those that were met last: a year of weekly editions."""


def number_of(city: CityMap) -> int:
    return int(city.digest, 16)


def describe(city: CityMap, segment: int) -> Road:
    s = city.segments[segment]
    ids, place = (segment, s.from_node, s.to_node), Place.of(city, s)
    before, after = map(_offset, place.ways)
    return Road(*ids, s.x, s.y, s.length_m, city.geographic, before, after, place.twins)


def _offset(way: Way) -> Offset | None:
    return (round(way[0]), round(way[1])) if way and abs(complex(*way)) < MAX_OFFSET else None


def _place(road: Road, free_flow_s: float = 0.0) -> Place | None:
    if not abs(road.x) + abs(road.y) + abs(road.length_m) < _FARTHEST_M:
        return None
    ids = road.segment, road.from_node, road.to_node
    segment = Segment(*ids, road.x, road.y, road.length_m, free_flow_s)
    return Place(road.geographic, segment, ways=(road.before, road.after), twins=road.twins)


def _kind(road: Segment) -> tuple[float, float]:
    return round(road.length_m, 1), round(road.free_flow_s, 1)


class OtherMap:
    """How a peer's map stands to this node's."""

    def __init__(self, city: CityMap, landmarks: Landmarks | None = None) -> None:
        self._city = city
        self.number = None if landmarks is None else landmarks.map
        """None until its landmarks have come. Only they can show a change of coordinates."""
        roads = [] if landmarks is None else zip(landmarks.roads, landmarks.free_flow_s)  # noqa: B905
        places = [place for road in roads if (place := _place(*road)) is not None]
        # Roads that only one of the two has say nothing of their coordinates.
        shared = [place for place in places if place.road.segment in city.segments]
        others = [place for place in places if shared and place not in shared]
        self._change = change = MapChange(city, shared or places, others)
        self._is_redrawn = change.is_redrawn or (change.keeps_ids and self._has_left(shared))
        moved = 2 * sum([change.has_in_place(place) for place in places]) < len(places)
        same = moved and landmarks is not None and landmarks.shape == city.index.shape
        self._only_moved = same and self._kinds_follow_ids(shared)
        """Whether every id, junction and length is the same, and still names the same road."""
        self._marks, self._roads = places, [] if landmarks is None else landmarks.roads
        is_placed = self._is_redrawn or self._only_moved or not (moved or change.is_in_doubt)
        self._is_adrift = not is_placed
        """Whether no id shows where its roads lie on this map."""
        self._laid: list[Overlay] | None = None

    @property
    def _overlays(self) -> list[Overlay]:
        if self._laid is None:  # once compiled, a `cached_property` keeps nothing
            self._laid = overlays_of(self._city, self._marks) if self._is_adrift else []
        return self._laid

    @property
    def is_foreign(self) -> bool:
        """Whether its landmarks have come, and none of them can be found here."""
        return bool(self._roads) and all(self.find(road) is None for road in self._roads)

    def _has_left(self, marks: list[Place]) -> bool:
        """Whether the roads have moved as one, unturned. New ids leave roads where those were."""
        change, own = self._change, self._city.segments
        if change.is_in_doubt or 2 * sum([change.has_alike(mark) for mark in marks]) >= len(marks):
            return False
        if marks[0].geographic == self._city.geographic and self._overlaps_itself():
            return False
        pairs = [(point_of(mark.road), point_of(own[mark.road.segment])) for mark in marks]
        was, now = (sum(side) / len(pairs) for side in zip(*pairs, strict=True))
        turns = [phase((new - now) * (old - was).conjugate()) for old, new in pairs]
        return 4 * sum([abs(turn) > ASKEW for turn in turns]) <= len(turns)

    def _overlaps_itself(self) -> bool:
        """Whether the move puts roads just where others were, as whole blocks of a grid do."""
        change, roads, met = self._change, self._city.index.roads, 0
        for road in Random(0).sample(roads, min(len(roads), _SAMPLED)):
            place = change.carried(Place(self._city.geographic, road))
            met += any(s is not road and place.is_copied_by(s) for s in change.alike(place))
        return met > _BY_CHANCE

    def _kinds_follow_ids(self, marks: list[Place]) -> bool:
        """Whether lengths and times vary, and have stayed with the ids and not with the places."""
        kinds = [_kind(mark.road) for mark in marks]
        by_id = [_kind(self._city.segments[mark.road.segment]) for mark in marks]
        if kinds != by_id or 4 * max(Counter(kinds).values(), default=1) > 3 * len(kinds):
            return False
        there = [[_kind(s) for s in self._change.lying_at(mark)] for mark in marks]
        stayed = [kind in found for kind, found in zip(kinds, there, strict=True) if found]
        return 8 * stayed.count(False) >= stayed.count(True)

    def describe(self, segment: int) -> Road:
        return describe(self._city, segment)

    def roads_of(self, zones: list[ZoneOffers]) -> list[Road]:
        segments = {context >> SLOT_BITS for _, _, offers in zones for context in unpack(offers)}
        return [self.describe(segment) for segment in sorted(segments)]

    def find(self, road: Road | None) -> int | None:
        """Its id on this node's map."""
        if road is None or (place := _place(road)) is None:
            return None
        if self._only_moved and not self._is_redrawn:
            return road.segment if self.has_ends_of(road) else None
        place, change = self._here(place), self._change
        found = change.find(place)
        if found is None and (named := self._named(place)) is not None:
            found = change.facing(place, named)
        if found is None:
            return None
        kept = found.from_node == road.from_node or found.to_node == road.to_node
        is_sure = (kept and not change.renames_junctions) or change.runs_like(place, found) > 0
        return found.segment if is_sure else None

    def _here(self, place: Place) -> Place:
        return self._change.carried(place) if self._is_redrawn else place

    def _named(self, place: Place) -> Segment | None:
        """Two cases in which the id is believed, though no stored trip would follow it."""
        own, change = self._city.segments.get(place.road.segment), self._change
        if own is None or place.geographic != self._city.geographic:
            return None
        if place.resembles(own):  # a street with two directions, between junctions with new ids
            back = own.to_node, own.from_node
            beside = [s for s in change.alike(place) if s is not own and junctions(s) != back]
            nearer = [s for s in beside if place.away_m(s) <= place.away_m(own)]
            rivalled = any(change.runs_like(place, s) >= 0 for s in nearer)
            renamed = change.renames_junctions or change.runs_like(place, own) > 0
            return own if renamed and change.keeps_ids and not rivalled else None
        # The tolerance is a share of the length, and the peer goes by this map's.
        mutual = Place(place.geographic, own, place.slack_m).resembles(place.road)
        return own if mutual and junctions(own) == junctions(place.road) else None

    def _versions(self, road: Road, place: Place) -> list[Segment]:
        """The segments that may be this road as another hub has it, at another place or length.

        Hubs that vouch together have the same ids and junctions, and each road in the same zone.
        """
        city, change = self._city, self._change
        if self.has_ends_of(road):
            return [city.segments[road.segment]]
        if place.geographic != city.geographic:
            return []
        found = [] if change.renames_junctions else city.meeting().get(road.from_node, [])
        found = [s for s in found if junctions(s) == junctions(place.road)]
        named = city.segments.get(road.segment)
        if named is not None and (change.keeps_ids or named in change.lying_at(place)):
            street = [s for s in city.meeting()[named.to_node] if s.to_node == named.from_node]
            found += [s for s in (named, *street) if change.runs_like(place, s) >= 0]
        return [s for s in found if place.away_m(s) <= _ACROSS_A_ZONE_M]

    def _may_be(self, road: Road) -> dict[int, bool]:
        """The segments that a road which was not found could be, and whether each is in doubt."""
        if (place := _place(road)) is None:
            return {}
        place = self._here(place)
        versions = {s.segment: as_long(s, place.road) for s in self._versions(road, place)}
        alike = self._change.alike(place)
        if self._change.is_in_doubt and (fitted := self._change.carried(place)).slack_m <= SLACK_M:
            alike += self._change.alike(fitted)  # a close fit may still be right
        for overlay in self._overlays:
            alike += self._change.alike(overlay.carried(place))
        return versions | {s.segment: True for s in alike}

    def translated(
        self, zones: list[ZoneOffers], roads: list[Road]
    ) -> tuple[list[ZoneOffers], set[int]]:
        """A peer's offers under this node's ids. The zones are still the peer's.

        Also returns the ids of those that are for a rebuilt road. It has another length here, but
        may have the peer's on the map of a hub with this one's layout.
        """
        found = {road.segment: own for road in roads if (own := self.find(road)) is not None}
        taken, ids = set(found.values()), {theirs: {own: False} for theirs, own in found.items()}
        rebuilt: set[int] = set()
        for road in [road for road in roads if road.segment not in found]:
            ids[road.segment] = {n: d for n, d in self._may_be(road).items() if n not in taken}
            rebuilt.update([n for n, in_doubt in ids[road.segment].items() if not in_doubt])
        result: list[ZoneOffers] = []
        for zone, stamp, offers in zones:
            filed: dict[int, int] = {}  # several roads may be filed under one
            for context, offer in unpack(offers).items():
                for own, in_doubt in ids.get(context >> SLOT_BITS, {}).items():
                    here = own << SLOT_BITS | context & SLOT_MASK
                    new = marked(offer, IN_DOUBT) if in_doubt else offer
                    filed[here] = either(filed.get(here, new), new)
            result.append((zone, stamp, pack(filed.items())))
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
        self.of_hubs: OtherMap | None = None
        """The map of the last hub to link to this node, if it differs. It outlasts the link."""

    def warnings(self) -> list[str]:
        if self.of_hubs is None or not self.of_hubs.is_foreign:
            return []
        return [
            "this node's map cannot be matched to a hub's, so its questions may be refused and "
            "its answers go unused; load the hubs' map"
        ]

    def landmarks(self) -> Landmarks:
        if self._own is None:
            sample = sample_of(self._city, MAX_LANDMARKS)
            roads = [describe(self._city, road.segment) for road in sample]
            times = [road.free_flow_s for road in sample]
            self._own = Landmarks(number_of(self._city), self._city.index.shape, roads, times)
        return self._own

    def with_landmarks(self, landmarks: Landmarks) -> OtherMap:
        key = encode(landmarks)
        other = self._known.pop(key, None) or OtherMap(self._city, landmarks)
        self._known[key] = other
        if len(self._known) > _KEPT:
            del self._known[next(iter(self._known))]
        return other
