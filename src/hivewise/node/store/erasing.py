"""Finds the trips that an erasure names."""

from collections.abc import Iterable, Iterator
from datetime import datetime, tzinfo
from typing import Final

from msgspec import msgpack

from hivewise.api.device import Erasure
from hivewise.model.citymap import CityMap, Segment
from hivewise.node.store.database import Database, sealed, unsealed
from hivewise.node.store.trip_table import Trip, TripTable, microseconds

_TWO_DAYS_US: Final = 2 * 86_400_000_000  # more than any two zones differ by
_PLACE: Final = msgpack.Decoder(tuple[bool, Segment])


class Roads:
    """Where each road that has trips last lay, so that an area finds it after it leaves the map."""

    def __init__(self, database: Database) -> None:
        self._database = database

    def note(self, segments: Iterable[int], city: CityMap) -> None:
        """Inside a transaction."""
        new = set(segments)
        sql = "SELECT segment FROM roads WHERE segment IN"
        new -= {segment for (segment,) in self._database.where_in(sql, list(new))}
        self._database.put("roads", [(segment, _place(segment, city)) for segment in new])

    def follow(self, city: CityMap) -> None:
        """Inside a transaction, once the map has changed."""
        noted = self._database.select("SELECT segment FROM roads")
        self._database.put("roads", [(s, _place(s, city)) for (s,) in noted if s in city.segments])

    def gained(self, city: CityMap) -> set[int]:
        """Those that this map is the first to have."""
        unplaced = self._database.select("SELECT segment FROM roads WHERE place IS NULL")
        return {segment for (segment,) in unplaced if segment in city.segments}

    def drop(self, segments: Iterable[int]) -> None:
        self._database.delete("roads", "segment = ?", [(segment,) for segment in segments])

    def off_map(self, city: CityMap) -> tuple[list[Segment], list[int]]:
        """Those whose place is known in this map's coordinates, and the others."""
        placed, unplaced = [], []
        for segment, value in self._database.select("SELECT * FROM roads"):
            if segment not in city.segments:
                content = unsealed(value)
                if content and (place := _PLACE.decode(content))[0] == city.geographic:
                    placed.append(place[1])
                else:
                    unplaced.append(segment)
        return placed, unplaced


def _place(segment: int, city: CityMap) -> bytes | None:
    road = city.segments.get(segment)
    return sealed(msgpack.encode((city.geographic, road))) if road else None


def check(erasure: Erasure, city: CityMap, roads: Roads, zone: tzinfo) -> None:
    """Raises ValueError for an erasure that could not do what was meant."""
    filters = erasure.ids, erasure.segments, erasure.area, erasure.since, erasure.until
    if erasure.everything == any(value is not None for value in filters):
        raise ValueError("give either filters (ids, segments, area, since, until) or everything")
    if erasure.area is not None:
        erasure.area.check(city, roads.off_map(city)[0])
    if erasure.since is not None and erasure.until is not None:
        since, until = erasure.since, erasure.until
        since = since.replace(tzinfo=since.tzinfo or zone)
        if since >= until.replace(tzinfo=until.tzinfo or zone, fold=1):
            raise ValueError(
                "the period is empty, as until is not after since. It ends just before until,"
                " so for a whole day give the midnight that follows it"
            )


def matching(
    erasure: Erasure, table: TripTable, city: CityMap, roads: Roads, zone: tzinfo
) -> Iterator[list[Trip]]:
    segments = None if erasure.segments is None else set(erasure.segments)
    if (area := erasure.area) is not None:
        inside = area.segments(city) | area.segments(city, roads.off_map(city)[0])
        segments = inside if segments is None else segments & inside
    since, until = erasure.since, erasure.until
    found: Iterable[list[Trip]]
    if erasure.ids is not None:
        named = table.named(erasure.ids)
        found = [[trip for trip in named if segments is None or trip.segment in segments]]
    else:
        first = microseconds((since or datetime.min).replace(tzinfo=None)) - _TWO_DAYS_US
        last = microseconds((until or datetime.max).replace(tzinfo=None)) + _TWO_DAYS_US
        found = table.scan(segments, first, last)
    for trips in found:
        if since or until:
            trips = [trip for trip in trips if _within(trip, since, until, zone)]
        yield trips


def _within(trip: Trip, since: datetime | None, until: datetime | None, zone: tzinfo) -> bool:
    """A time in the hour that autumn repeats has two readings. Either one counts."""
    if not trip.content():
        return True  # its time cannot be trusted, and it counts for nothing
    time = trip.observation().time
    return any(
        (since is None or since <= (reading if since.tzinfo else time))
        and (until is None or (reading if until.tzinfo else time) < until)
        for fold in (0, 1)
        for reading in [time.replace(tzinfo=zone, fold=fold)]
    )
