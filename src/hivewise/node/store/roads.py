"""Keeps each trip with the road that it was made on, whatever the map does.

A segment's id means something only on one map. So a trip is stored with the id that it was sent
under and a generation, and the two name a row that describes the road as the map then had it.
Each new map is searched for those roads. A road's trips count for the segment that is found, and
are set aside while there is none. No trip is rewritten, so any change of map can be undone.

A map with a new origin, or in degrees, seems to have moved every road. A sample of the last map
tells that case from a road that did move, and the rows are then described anew.
"""

from collections.abc import Collection, Iterable, Iterator
from itertools import count, islice
from typing import Final, NamedTuple, TypeAlias

import msgspec
from msgspec import msgpack

from hivewise.model.citymap import CityMap, Segment, as_long, junctions
from hivewise.node.store.database import Database, sealed, unsealed

_CUT_SHORT: Final = 0.99
"""A map with less than this share of the last one's segments draws a warning."""
_IDS_SHOWN: Final = 5
_LANDMARKS: Final = 32
_LEAST_LENGTHS: Final = 8
"""Different lengths among the landmarks. On an even grid, new ids look just like a new origin."""

RoadKey: TypeAlias = tuple[int, int]
"""A segment's id as it was sent, and its generation."""


class Place(NamedTuple):
    geographic: bool
    road: Segment


class _LastMap(msgspec.Struct, frozen=True):
    """The map under which the stored model was learned."""

    segments: int = 0
    landmarks: list[Place] = []
    moved: list[tuple[int, int, int | None]] = []


_PLACE: Final = msgpack.Decoder(Place)


class Roads:
    def __init__(self, database: Database, city: CityMap) -> None:
        """Call `follow` before the model is used: until then, trips lie as on the last map."""
        self._database, self._city = database, city
        self._digest, last = "", _LastMap()
        self._in_doubt = False
        """Whether it is not known where the stored model took the trips to lie."""
        for digest, value in database.select("SELECT digest, CAST(value AS BLOB) FROM last_map"):
            if content := unsealed(value):
                self._digest, last = digest, msgpack.decode(content, type=_LastMap)
            self._in_doubt = content is None
        self._segments, self._segments_before = last.segments, 0
        self._landmarks = last.landmarks
        self._described: dict[RoadKey, bytes | None] = {}
        """Rows that `follow` has described anew, for `save` to write."""
        self.moved: dict[RoadKey, int | None] = {(s, g): now for s, g, now in last.moved}
        """The roads that now have another id, and, with None, those that the map has lost."""
        self._set_aside = ""
        self._count_set_aside()

    @property
    def warnings(self) -> list[str]:
        found = [self._set_aside] if self._set_aside else []
        if self._segments < _CUT_SHORT * self._segments_before:
            found.append(
                f"the map has {self._segments:,} segments, and the last one had"
                f" {self._segments_before:,}; was the file cut short?"
            )
        return found

    def follow(self, city: CityMap) -> set[int]:
        """Returns the segments that gain or lose trips, to be learned again. It writes nothing."""
        if city.digest == self._digest:
            self._city = city
            return set()
        if self._is_saved():
            self._described = {}
        changed: set[int | None] = set(city.segments) if self._in_doubt else set()
        moved: dict[RoadKey, int | None] = {}
        redrawn = _is_redrawn(self._landmarks, city)
        for key, value in self._rows():
            before = now = self.moved.get(key, key[0])
            if value is None:
                if key[0] in city.segments:  # its trips could not be checked against it before
                    self._described[key] = _describe(key[0], city)
                    changed.add(now)
            elif (place := _place(value)) is None:
                now = None
            elif redrawn and before is not None and _joins_alike(place.road, before, city):
                self._described[key] = _describe(before, city)
            else:
                found = city.find(place.road, place.geographic)
                now = found.segment if found else None
            if now != key[0]:
                moved[key] = now
            if now != before:
                changed |= {before, now}
        self._city, self._digest, self.moved, self._in_doubt = city, city.digest, moved, False
        self._segments, self._segments_before = len(city.segments), self._segments
        sample = islice(city.segments.values(), 0, None, max(1, len(city.segments) // _LANDMARKS))
        self._landmarks = [Place(city.geographic, road) for road in sample]
        self._count_set_aside()
        return {segment for segment in changed if segment is not None}

    def save(self) -> None:
        """Inside the transaction that stores the model which was learned under this map."""
        if not self._is_saved():
            rows = [(*key, place) for key, place in self._rows() if key in self._described]
            self._database.put("roads", rows)
            self._save_last_map()

    def generations(self, segments: Iterable[int]) -> dict[int, int]:
        """Inside a transaction: for new trips on these segments of the present map."""
        places = {segment: _describe(segment, self._city) for segment in set(segments)}
        sql = "SELECT segment, generation, place FROM roads WHERE segment IN"
        rows = list(self._database.where_in(sql, list(places)))
        found = {s: g for s, g, place in rows if place == places[s] and (s, g) not in self.moved}
        taken = {(s, g) for s, g, _ in rows}
        new = {
            s: next(g for g in count() if (s, g) not in taken and (s, g) not in self.moved)
            for s in places.keys() - found.keys()
        }
        self._database.put("roads", [(s, g, places[s]) for s, g in new.items()])
        return found | new

    def sent_as(self, segments: Collection[int]) -> set[int]:
        """The ids under which trips on these segments may be stored."""
        return {*segments, *(sent for (sent, _), now in self.moved.items() if now in segments)}

    def drop_unused(self) -> None:
        """Inside the transaction that erased trips: a road's row would show where they were."""
        self.save()
        used = set(self._database.select("SELECT DISTINCT sent_as, generation FROM trips"))
        unused = [key for key, _ in self._rows() if key not in used]
        self._database.delete("roads", "segment = ? AND generation = ?", unused)
        if self.moved:
            self._save_last_map()
            self._count_set_aside()

    def forget_all(self) -> None:
        self._set_aside = ""

    def places(self) -> list[Place]:
        """Of the roads with trips, as they were when those were made."""
        return [place for _, value in self._rows() if (place := _place(value))]

    def lacking(self) -> dict[RoadKey, Place | None]:
        """The roads with trips that the map lacks. None is for one that no map has described."""
        on_map = self._city.segments
        return {
            key: _place(value)
            for key, value in self._rows()
            if self.moved.get(key, key[0]) not in on_map
        }

    def _rows(self) -> Iterator[tuple[RoadKey, object]]:
        for segment, generation, value in self._database.select("SELECT * FROM roads"):
            yield (segment, generation), self._described.get((segment, generation), value)

    def _is_saved(self) -> bool:
        return self._database.select("SELECT digest FROM last_map") == [(self._digest,)]

    def _save_last_map(self) -> None:
        moved = self.moved
        kept = [(*key, moved[key]) for key, _ in self._rows() if key in moved] if moved else []
        value = sealed(msgpack.encode(_LastMap(self._segments, self._landmarks, kept)))
        self._database.delete("last_map")
        self._database.put("last_map", [(self._digest, value)])

    def _count_set_aside(self) -> None:
        lost = {key for key, now in self.moved.items() if now is None}
        ids = sorted({key[0] for key, _ in self._rows() if key in lost}) if lost else []
        shown = ", ".join(map(str, ids[:_IDS_SHOWN])) + ", ..." * (len(ids) > _IDS_SHOWN)
        self._set_aside = shown and (
            f"the trips on {len(ids):,} of the roads are set aside, since the map no longer has"
            f" them with the same place, length and direction (their ids were {shown}). They count"
            " again under a map that does, or can be erased"
        )


def _is_redrawn(landmarks: list[Place], city: CityMap) -> bool:
    """Whether most roads are as they were, but for their coordinates."""
    lengths = [
        round(road.length_m)
        for geographic, road in landmarks
        if _joins_alike(road, road.segment, city) and not city.find(road, geographic)
    ]
    return 2 * len(lengths) > len(landmarks) and len(set(lengths)) >= _LEAST_LENGTHS


def _joins_alike(road: Segment, segment: int, city: CityMap) -> bool:
    """Whether a segment has this road's junctions and length, wherever it lies."""
    now = city.segments.get(segment)
    return now is not None and junctions(now) == junctions(road) and as_long(now, road)


def _describe(segment: int, city: CityMap) -> bytes | None:
    road = city.segments.get(segment)
    return sealed(msgpack.encode(Place(city.geographic, road))) if road else None


def _place(value: object) -> Place | None:
    content = unsealed(value)
    return _PLACE.decode(content) if content else None
