"""Finds the trips that an erasure names."""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import datetime, tzinfo
from typing import Final
from zlib import crc32

from msgspec import msgpack
from msgspec.structs import asdict, replace

from hivewise.api.device import Erasure
from hivewise.model.areas import Area, Landmarks
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.same_road import MapChange, Place
from hivewise.node.store.clocks import zones_named
from hivewise.node.store.database import StoreError
from hivewise.node.store.roads import Described, RoadKey, Roads
from hivewise.node.store.trip_table import Trip, TripTable, microseconds

_TWO_DAYS_US: Final = 2 * 86_400_000_000  # more than any two zones differ by
_MOST_LISTED: Final = 400
"""Roads, of all the erasures that wait. So many fit in the room that the controls have reserved."""
_MOST_PLACES: Final = 10
"""Segments that a sealed erasure describes. More would show in its size."""


class Pinned(Erasure, frozen=True, omit_defaults=True):
    """An erasure that may have to wait, while the map or the store is exchanged for another."""

    roads: list[tuple[int, int, int]] | None = None
    """Its segments and its area on any other map: each road's key, and its mark."""
    map_digest: str = ""
    """Of the map by which its segments and its area are meant."""
    zone: str = ""
    """By whose clock its period is meant."""
    roads_digest: int = 0
    """Of the roads that it names on its map. It means the same on any map that has just those."""
    missed_at: int = 0
    """The serial at which a store was found to have missed it. Other copies go by their keys."""
    places: tuple[Place, ...] = ()
    landmarks: Landmarks | None = None
    """These two show its segments and its area to a store that missed it, on a later map."""
    given_at: int = 0
    """The serial at which it began to wait, if known. No store takes trips while it waits."""

    @property
    def needs_map(self) -> bool:
        return self.roads is None and (self.segments is not None or self.area is not None)

    def is_listed_for_another(self, city: CityMap) -> bool:
        """It then knows only the roads of the store that was in place."""
        return self.roads is not None and self.map_digest != city.digest


def as_meant(erasure: Erasure, city: CityMap, zone: tzinfo) -> Pinned:
    roads_digest = _roads_digest(erasure, city)
    return Pinned(
        **asdict(erasure), map_digest=city.digest, zone=str(zone), roads_digest=roads_digest
    )


def for_any_map(erasure: Pinned, city: CityMap) -> Pinned:
    ids = sorted(set(erasure.segments or ()))[:_MOST_PLACES]
    places = tuple(Place.of(city, city.segments[id]) for id in ids if id in city.segments)
    landmarks = None if erasure.area is None else Landmarks.of(erasure.area, city)
    return replace(erasure, places=places, landmarks=landmarks)


def _roads_digest(erasure: Erasure, city: CityMap) -> int:
    named = {*(erasure.segments or ()), *(erasure.area.segments(city) if erasure.area else ())}
    roads = [city.segments[id] for id in sorted(named) if id in city.segments]
    return crc32(msgpack.encode(roads)) if roads else 0


def to_wait(by_map: Pinned, city: CityMap, roads: Roads, others: Iterable[Pinned]) -> Pinned:
    """A long list of roads would need room on a disk that may be full, so it is put off."""
    with suppress(StoreError):
        by_roads = pinned(by_map, city, roads)
        listed = sum(max(len(e.roads or ()), len(e.segments or ())) for e in (*others, by_roads))
        if listed <= _MOST_LISTED or not roads.is_saved():
            return by_roads
    return by_map


def at_start(erasure: Pinned, city: CityMap, roads: Roads, stored_map: str) -> Pinned | None:
    """`roads` are still on the store's map. None if neither map tells what was meant."""
    if not erasure.needs_map or city.digest == (meant := erasure.map_digest or stored_map):
        return erasure
    if meant == stored_map:
        return pinned(erasure, None, roads)
    if erasure.roads_digest and erasure.roads_digest == _roads_digest(erasure, city):
        return replace(erasure, map_digest=city.digest)
    if followed := _followed(erasure, city, roads):
        return followed
    return pinned(erasure, None, roads) if _names_stored_roads(erasure, roads) else None


def _names_stored_roads(erasure: Pinned, roads: Roads) -> bool:
    """Whether the store has just its roads under its ids, each exactly as it describes them."""
    named = set(erasure.segments or ())
    if erasure.area is not None or len(erasure.places) < len(named):
        return False
    rows = [row for key, row in roads.described().items() if _id_of(key, roads) in named]
    stored = {row.seen.road if row else None for row in rows}
    return stored == {place.road for place in erasure.places}


def _followed(erasure: Pinned, city: CityMap, roads: Roads) -> Pinned | None:
    """In this map's ids. None unless it has all the segments, and has not moved the area."""
    if erasure.area is not None and not (erasure.landmarks and erasure.landmarks.stand(city)):
        return None
    if erasure.segments is not None:
        change = MapChange(city)
        ids = {now.segment for place in erasure.places if (now := change.find(place))}
        # A road that the map has lost goes by its old id, and may not be the one that was meant.
        rows = roads.described(ids).values()
        is_clear = all(
            row is None or change.find(Place(row.seen.geographic, row.seen.road)) for row in rows
        )
        if len(ids) < len(set(erasure.segments)) or not is_clear:
            return None
        erasure = replace(erasure, segments=sorted(ids))
    return replace(erasure, map_digest=city.digest, roads_digest=_roads_digest(erasure, city))


def pinned(
    erasure: Pinned, city: CityMap | None, roads: Roads, *, by_middles: bool = True
) -> Pinned:
    """`city` is the map that `roads` are on, if that is still at hand.

    On its own map its list grows, as this copy of the store may have roads that the last lacked.
    """
    is_meant = erasure.roads is not None and city and not erasure.is_listed_for_another(city)
    if not (erasure.needs_map or is_meant):
        return erasure
    keys = roads.in_use()
    if erasure.segments is not None:
        keys &= roads.called(erasure.segments)
    if (area := erasure.area) is not None:
        on_map = area.segments(city) if city else set()
        rows = _lacking(city, roads) if city else roads.described()
        # Coordinates that may be another map's count only if the area means nothing on this one.
        places = {k: row.seen for k, row in rows.items() if row and (row.is_placed or not on_map)}
        keys = {
            k
            for k in keys
            if on_map.intersection(roads.counts_for(k))
            or (k in places and area.reaches(Place(places[k].geographic, places[k].road)))
        }
        if by_middles and city and erasure.segments is not None and erasure.ids is None:
            lying = {k: city.segments[now] for k in keys if (now := roads.now(k)) in on_map}
            lying = {k: places[k].road for k in keys if k in places} | lying
            keys -= _neighbours(area, lying, city, roads)
    marks = _marks(keys, roads)
    listed = {(sent_as, generation): mark for sent_as, generation, mark in erasure.roads or ()}
    listed |= {key: marks.get(key, 0) for key in keys}
    return replace(erasure, roads=[(*key, listed[key]) for key in sorted(listed)])


def _neighbours(
    area: Area, lying: dict[RoadKey, Segment], city: CityMap, roads: Roads
) -> set[RoadKey]:
    """Those that an area only reaches, and whose id may be meant for another road.

    That one may have been erased already, and then nothing tells of it.
    """
    by_id: dict[int, dict[RoadKey, Segment]] = {}
    for key, road in lying.items():
        by_id.setdefault(_id_of(key, roads), {})[key] = road
    spared: set[RoadKey] = set()
    for named in by_id.values():
        if not any(roads.now(key) != key[0] or key[1] for key in named):
            continue
        meant = {key for key, road in named.items() if _holds(area, road, city)}
        for _ in named:  # it may have been rebuilt several times
            meant |= {k for k in named for m in meant if _is_one_road(named[k], named[m], city)}
        spared |= named.keys() - meant
    return spared


def _holds(area: Area, road: Segment, city: CityMap) -> bool:
    """Its middle, that is. A circle round one road reaches the end of the next."""
    return city.distance_m(road, *area.centre()) <= area.radius_m


def _is_one_road(road: Segment, other: Segment, city: CityMap) -> bool:
    """Before and after it was rebuilt. A street beside it has other junctions at both ends."""
    shares_an_end = road.from_node == other.from_node or road.to_node == other.to_node
    return shares_an_end and _overlap(road, other, city)


def _overlap(road: Segment, other: Segment, city: CityMap) -> bool:
    return city.distance_m(road, other.x, other.y) < max(road.length_m, other.length_m) / 2


def _marks(keys: Iterable[RoadKey], roads: Roads) -> dict[RoadKey, int]:
    """Another copy of the store may have given a key to another road. Its mark then differs."""
    rows = roads.described({sent_as for sent_as, _ in keys})
    return {key: crc32(msgpack.encode(row.road)) for key, row in rows.items() if row}


def _still_meant(listed: list[tuple[int, int, int]], roads: Roads) -> set[RoadKey]:
    meant = {(sent_as, generation): mark for sent_as, generation, mark in listed}
    marks = _marks(meant, roads)
    return {key for key, mark in meant.items() if not mark or marks.get(key, mark) == mark}


def unplaced(city: CityMap, roads: Roads) -> list[int]:
    """Segments with trips that an area may miss, as no map told where they lie on this one."""
    placed, lacking = _off_map(city, roads), _lacking(city, roads).items()
    return sorted({k[0] for k, row in lacking if not (k in placed and row and row.is_placed)})


def _lacking(city: CityMap, roads: Roads) -> dict[RoadKey, Described | None]:
    return {k: row for k, row in roads.described().items() if roads.now(k) not in city.segments}


def _off_map(city: CityMap, roads: Roads) -> dict[RoadKey, Segment]:
    """Where each road that the map lacks would lie on it."""
    places = {key: row.seen for key, row in _lacking(city, roads).items() if row}
    return {key: place.road for key, place in places.items() if place.geographic == city.geographic}


def _id_of(key: RoadKey, roads: Roads) -> int:
    """Trips that are set aside go by the id that they were sent with."""
    return key[0] if (now := roads.now(key)) is None else now


def check(erasure: Erasure, city: CityMap, roads: Roads, zone: tzinfo) -> None:
    """Raises ValueError for an erasure that could not do what was meant."""
    filters = erasure.ids, erasure.segments, erasure.area, erasure.since, erasure.until
    if erasure.everything == any(value is not None for value in filters):
        raise ValueError("give either filters (ids, segments, area, since, until) or everything")
    if erasure.area is not None:
        is_on_map = erasure.area.segments(city)  # if so, a store that is locked need not be read
        erasure.area.check(city, () if is_on_map else _off_map(city, roads).values())
    if erasure.since is not None and erasure.until is not None:
        since, until = erasure.since, erasure.until
        since = since.replace(tzinfo=since.tzinfo or zone)
        if since >= until.replace(tzinfo=until.tzinfo or zone, fold=1):
            raise ValueError(
                "the period is empty, as until is not after since. It ends just before until,"
                " so for a whole day give the midnight that follows it"
            )


def check_ids(erasure: Pinned, city: CityMap, table: TripTable) -> None:
    """Raises ValueError if an id would take a lost road's trips, and those of another road too."""
    if erasure.segments is None or erasure.ids is not None:
        return
    if erasure.area is not None:
        _check_middles(erasure, city, table)
        return
    roads, named = table.roads, set(erasure.segments)
    ids = sorted({key[0] for key in roads.described(named) if roads.now(key) is None})
    if not ids:
        return
    found = matching(pinned(replace(erasure, segments=ids), city, roads), table)
    keys, rows = {trip.road for trips in found for trip in trips}, roads.described(ids)
    driven = {roads.now(key) for key in keys}
    taken_over = {roads.now(key) for key in keys if roads.now(key) != key[0]}
    lost = [key for key in keys if roads.now(key) is None and key[0] in driven]
    unclear = {k[0] for k in lost if k[0] in taken_over or not _is_rebuilt(rows.get(k), k[0], city)}
    if unclear:
        raise ValueError(
            "nothing was erased, as each of these ids names two roads with trips, one that the map"
            f" has lost and one that has its id now: {', '.join(map(str, sorted(unclear)))}. Give"
            " an area as well, round the one that you mean or round both, or the trips' own ids"
        )


def _check_middles(erasure: Pinned, city: CityMap, table: TripTable) -> None:
    def ids_taken(*, by_middles: bool) -> set[int]:
        found = matching(pinned(erasure, city, table.roads, by_middles=by_middles), table)
        return {_id_of(trip.road, table.roads) for trips in found for trip in trips}

    if spared := ids_taken(by_middles=False) - ids_taken(by_middles=True):
        raise ValueError(
            "nothing was erased. The map has changed, so an id may mean another road, and the area"
            f" holds the middle of no road with trips under: {', '.join(map(str, sorted(spared)))}."
            " Leave out those ids, or the area if you mean the roads that it only reaches"
        )


def _is_rebuilt(row: Described | None, segment: int, city: CityMap) -> bool:
    """Whether a segment lies where a lost road did, so that a rider takes the two for one."""
    if row is None or (road := city.segments.get(segment)) is None:
        return True  # nothing tells them apart
    is_near = _overlap(road, row.seen.road, city)
    return is_near and row.is_placed and row.seen.geographic == city.geographic


def matching(erasure: Pinned, table: TripTable) -> Iterator[list[Trip]]:
    zone, *_ = *zones_named([erasure.zone]), table.zone
    keys = None if erasure.roads is None else _still_meant(erasure.roads, table.roads)
    segments = None if keys is None else {_id_of(key, table.roads) for key in keys}
    since, until = erasure.since, erasure.until
    found: Iterable[list[Trip]]
    if erasure.ids is not None:
        found = [table.named(erasure.ids)]
    else:
        first = microseconds((since or datetime.min).replace(tzinfo=None)) - _TWO_DAYS_US
        last = microseconds((until or datetime.max).replace(tzinfo=None)) + _TWO_DAYS_US
        found = table.scan(segments, first, last)
    for trips in found:
        if keys is not None:
            trips = [trip for trip in trips if trip.road in keys]
        if since or until:
            trips = [trip for trip in trips if _within(trip, since, until, zone)]
        yield trips


def _within(trip: Trip, since: datetime | None, until: datetime | None, zone: tzinfo) -> bool:
    """A time in the hour that autumn repeats has two readings. With no offset, either counts."""
    if not trip.content():
        return True  # its time cannot be trusted, and it counts for nothing
    o = replace(trip, zone=zone).observation()
    time, zone = o.wall_time, o.time.tzinfo or zone
    return any(
        (since is None or since <= (reading if since.tzinfo else time))
        and (until is None or (reading if until.tzinfo else time) < until)
        for fold in (0, 1)
        for reading in [time.replace(tzinfo=zone, fold=fold)]
    )
