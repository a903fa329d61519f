"""Finds the trips that an erasure names."""

from collections.abc import Iterable, Iterator
from datetime import datetime, tzinfo
from itertools import chain
from typing import Final

from hivewise.api.device import Erasure
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, junctions
from hivewise.node.store.roads import RoadKey, Roads
from hivewise.node.store.trip_table import Trip, TripTable, microseconds

_TWO_DAYS_US: Final = 2 * 86_400_000_000  # more than any two zones differ by


def unplaced(city: CityMap, roads: Roads) -> list[int]:
    """Segments with trips that an area cannot find, as no map told where they lie on this one."""
    return sorted({key[0] for key, places in _off_map(city, roads).items() if not places})


def _off_map(city: CityMap, roads: Roads) -> dict[RoadKey, list[Segment]]:
    """Where each road that the map lacks may lie. If the map has a new origin, it seems to lack
    every road, so one that still joins the same junctions is looked for there too."""
    found: dict[RoadKey, list[Segment]] = {}
    for key, place in roads.lacking().items():
        found[key] = [*city.joining(*junctions(place.road))] if place else []
        if place and place.geographic == city.geographic:
            found[key].append(place.road)
    return found


def check(erasure: Erasure, city: CityMap, roads: Roads, zone: tzinfo) -> None:
    """Raises ValueError for an erasure that could not do what was meant."""
    filters = erasure.ids, erasure.segments, erasure.area, erasure.since, erasure.until
    if erasure.everything == any(value is not None for value in filters):
        raise ValueError("give either filters (ids, segments, area, since, until) or everything")
    if erasure.area is not None:
        erasure.area.check(city, [*chain.from_iterable(_off_map(city, roads).values())])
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
    inside = None if erasure.area is None else _Inside(erasure.area, city, roads)
    if inside is not None:
        segments = inside.segments if segments is None else segments & inside.segments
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
        if inside is not None:
            trips = list(filter(inside.holds, trips))
        if since or until:
            trips = [trip for trip in trips if _within(trip, since, until, zone)]
        yield trips


class _Inside:
    """An id may name a road on the map and also one that it has lost, each in its own place."""

    def __init__(self, area: Area, city: CityMap, roads: Roads) -> None:
        self._on_map = area.segments(city)
        off_map = _off_map(city, roads)
        self._lost = {key for key, places in off_map.items() if area.segments(city, places)}
        self.segments = self._on_map | {segment for segment, _ in self._lost}

    def holds(self, trip: Trip) -> bool:
        if trip.set_aside:
            return (trip.sent_as, trip.generation) in self._lost
        return trip.segment in self._on_map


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
