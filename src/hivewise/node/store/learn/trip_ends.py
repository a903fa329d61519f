"""The ends of the stored trips, which neither a new map nor an erase of other legs brings out.

Trips are found on the roads as they were when driven, so no later map cuts one in two. An erase
does, and the legs that it leaves at an end are noted by number, and withheld until they go too.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from copy import copy
from datetime import tzinfo
from functools import cache, cached_property
from hashlib import blake2b
from typing import Self

from msgspec.structs import replace

from hivewise.model.citymap import Segment, distance_m
from hivewise.model.ends import Ends, winter_s
from hivewise.model.journeys import journey_of
from hivewise.model.pieces import Driven
from hivewise.node.store.rows.observation import time_of
from hivewise.node.store.rows.ride_legs import is_of_ride
from hivewise.node.store.rows.roads import RoadKey, Roads
from hivewise.node.store.rows.table import Trip


class _AsDriven:
    """A map of the roads as their trips found them, under ids of its own. Implements `Streets`.

    A road that was driven under several maps has an entry for each, all with one `segment`.
    """

    def __init__(self, roads: Roads, zone: tzinfo) -> None:
        self.segments: dict[int, Segment] = {}
        self._roads, self._zone = roads, zone
        self._keys: dict[int, RoadKey] = {}
        self._in_degrees: set[Segment] = set()
        self._names: dict[Segment, int] = {}
        """By the road as it was last seen."""

    def distance_m(self, segment: Segment, x: float, y: float) -> float:
        return distance_m(segment, x, y, segment in self._in_degrees)

    def legs(self, trips: Iterable[Trip]) -> Iterator[tuple[int, Driven]]:
        sound = [(_id(trip.road), trip) for trip in trips if trip.content()]
        if new := {id: trip.road for id, trip in sound if id not in self._keys}:
            rows = self._roads.described({sent_as for sent_as, _ in new.values()})
            self._keys |= new
            for id, key in new.items():
                if row := rows.get(key):
                    name = self._names.setdefault(row.seen.road, id)
                    self.segments[id] = road = replace(row.road, segment=name)
                    self._in_degrees |= {road} if row.geographic else set()
        for id, trip in sound:
            starts_s = _starts_s(trip, self._zone)
            journey = journey_of(trip.source or None, trip.journey or None, is_of_ride(trip))
            yield (
                trip.number,
                (starts_s, id, trip.seconds, journey, trip.weather, bool(trip.paused)),
            )

    def on_map(self, ids: Iterable[int]) -> frozenset[int]:
        return frozenset(s for id in ids for s in self._roads.counts_for(self._keys[id]))

    def among(self, segments: frozenset[int]) -> Callable[[int], bool] | None:
        """Tells whether a road counts for any of these, which are the present map's."""
        return cache(lambda id: not segments.isdisjoint(self.on_map([id]))) if segments else None


class TripEnds:
    """`Ends` by the present map's ids. Like that it never changes, so a new map needs another."""

    def __init__(
        self,
        secret: bytes,
        roads: Roads,
        zone: tzinfo,
        kept: Collection[int] = (),
        private: frozenset[int] = frozenset(),
        hides: bool = True,
    ) -> None:
        """`kept` are the numbers of legs that were at an end until an erase cut their trip.

        `private` are the segments in the rider's private areas.
        """
        self._streets, self._kept = _AsDriven(roads, zone), frozenset(kept)
        self._kept_roads, self._private = frozenset[int](), private
        self.found = Ends(secret, self._streets, zone, self._streets.among(private), hides)
        self.hidden = frozenset[int]()
        """The segments to withhold."""

    def plus(self, batches: Iterable[Iterable[Trip]]) -> Self:
        kept = set[int]()

        def legs() -> Iterator[Driven]:
            for trips in batches:
                for number, leg in self._streets.legs(trips):
                    if number in self._kept:
                        kept.add(leg[1])
                    yield leg

        if (found := self.found.plus(legs())) is self.found:
            return self
        after = copy(self)
        if found.roads is not self.found.roads or found.passed is not self.found.passed:
            vars(after).pop("_used", None)
        after.found, after._kept_roads = found, self._kept_roads | kept
        if kept or found.hidden is not self.found.hidden:
            after.hidden = self._streets.on_map(found.hidden | after._kept_roads)
        return after

    def with_areas(self, private: frozenset[int]) -> Self:
        """It reads no trip from the disk, since a control must take effect whatever that says."""
        if private == self._private:
            return self
        after = copy(self)
        after._private, after.found = private, self.found.with_areas(self._streets.among(private))
        after.hidden = self._streets.on_map(after.found.hidden | self._kept_roads)
        return after

    def passes_through(self, segment: int) -> bool:
        """Whether trips have used this road, and it is not among those at their ends."""
        return segment in self._used and segment not in self.hidden

    def leaves_out(self, trip: Trip) -> bool:
        """Whether it is at an end, on a road that is on offer for other trips' sake."""
        found = self.found
        if not found.passed or (id := _id(trip.road)) not in found.passed:
            return False
        return found.leaves_out(_starts_s(trip, found.zone), id)

    def moved(self, after: Self) -> frozenset[int]:
        """The segments of those of its legs that another shifts or leaves out otherwise."""
        return self._streets.on_map(self.found.moved(after.found))

    def cut_loose(self, after: Self, left: Iterable[Iterable[Trip]]) -> tuple[int, ...]:
        """What to keep, of the trips that an erase has left, whose own ends are `after`.

        A hole in a journey would pass for lost legs, and its edges would show just what was
        erased. So the legs round a new hole are kept too.
        """
        round_holes = after.found.legs_at_breaks() - self.found.legs_at_breaks()
        loose = (self.found.withheld_legs() | round_holes) - after.found.withheld_legs()
        legs = (pair for trips in left for pair in self._streets.legs(trips))
        return tuple(number for number, leg in legs if leg in loose or number in self._kept)

    @cached_property
    def _used(self) -> frozenset[int]:
        return self._streets.on_map(self.found.roads) - self._streets.on_map(self.found.passed)


def _starts_s(trip: Trip, zone: tzinfo) -> float:
    return winter_s(time_of(trip.time, trip.clock, trip.zone), zone)


def _id(key: RoadKey) -> int:
    """The same at every start, since ids put legs that share a time in order."""
    if not key[1]:
        return key[0]
    return int.from_bytes(blake2b(repr(key).encode(), digest_size=8).digest(), signed=True)
