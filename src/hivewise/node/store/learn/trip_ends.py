"""The ends of the stored trips, which neither a new map nor an erase of other legs brings out.

Trips are found on the roads as they were when driven, so no later map cuts one in two. An erase
does, and the legs that it leaves at an end are noted by number, and withheld until they go too.

Finding the ends of years of trips takes seconds. So the model's log begins with a `Checkpoint` of
them, and a start adds only the rows that have come since.
"""

from collections.abc import Callable, Collection, Iterable, Iterator
from copy import copy
from datetime import tzinfo
from functools import cache, cached_property
from hashlib import blake2b
from typing import Final, Self

from msgspec import Struct, msgpack
from msgspec.structs import replace

import hivewise
from hivewise.model.citymap import Segment, distance_m
from hivewise.model.ends import Ends, Findings, winter_s
from hivewise.model.journeys import journey_of
from hivewise.model.pieces import Driven
from hivewise.node.store.rows.observation import time_of
from hivewise.node.store.rows.ride_legs import is_of_ride
from hivewise.node.store.rows.roads import RoadKey, Roads
from hivewise.node.store.rows.table import Trip

CHECKPOINT_ROWS: Final = 500
"""A start adds so many in 20 ms. With fewer, megabytes would be written for every ride."""
_ROWS_A_CHECKPOINT: Final = 256
"""A larger store waits until one row in so many is new, which bounds an import's writes."""


class Checkpoint(Struct, frozen=True, array_like=True):
    last: int
    skipped: list[int]
    """It has every row up to the number `last`, but for these."""
    rows: int
    roads: list[RoadKey]
    kept_roads: frozenset[int]
    basis: bytes
    """A digest of all else that the findings depend on."""
    findings: Findings


class _AsDriven:
    """A map of the roads as their trips found them, under ids of its own. Implements `Streets`.

    A road that was driven under several maps has an entry for each, all with one `segment`.
    """

    def __init__(self, roads: Roads, zone: tzinfo) -> None:
        self.segments: dict[int, Segment] = {}
        self._roads, self._zone = roads, zone
        self.keys: dict[int, RoadKey] = {}
        self._in_degrees: set[Segment] = set()
        self._names: dict[Segment, int] = {}
        """By the road as it was last seen."""

    def distance_m(self, segment: Segment, x: float, y: float) -> float:
        return distance_m(segment, x, y, segment in self._in_degrees)

    def meet(self, roads: Iterable[tuple[int, RoadKey]]) -> None:
        if new := {id: key for id, key in roads if id not in self.keys}:
            rows = self._roads.described({sent_as for sent_as, _ in new.values()})
            self.keys |= new
            for id, key in new.items():
                if row := rows.get(key):
                    name = self._names.setdefault(row.seen.road, id)
                    self.segments[id] = road = replace(row.road, segment=name)
                    self._in_degrees |= {road} if row.geographic else set()

    def described(self, id: int) -> object:
        return (road := self.segments.get(id)), road in self._in_degrees

    def legs(self, trips: Iterable[Trip]) -> Iterator[tuple[int, Driven]]:
        sound = [(_id(trip.road), trip) for trip in trips if trip.content()]
        self.meet((id, trip.road) for id, trip in sound)
        for id, trip in sound:
            starts_s = _starts_s(trip, self._zone)
            journey = journey_of(trip.source or None, trip.journey or None, is_of_ride(trip))
            yield (
                trip.number,
                (starts_s, id, trip.seconds, journey, trip.weather, bool(trip.paused)),
            )

    def on_map(self, ids: Iterable[int]) -> frozenset[int]:
        return frozenset(s for id in ids for s in self._roads.counts_for(self.keys[id]))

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
        self.rows = self._rows_at_checkpoint = 0
        """How many it has been given."""
        self._rules = hivewise.__version__, secret, hides, sorted(kept)

    @property
    def needs_checkpoint(self) -> bool:
        new = self.rows - self._rows_at_checkpoint
        return new >= max(CHECKPOINT_ROWS, self.rows // _ROWS_A_CHECKPOINT)

    def checkpoint(self, last: int, skipped: Iterable[int], basis: object) -> bytes:
        """Empty if there are too few rows to need one. `basis` is the caller's part of it."""
        self._rows_at_checkpoint = self.rows
        if self.rows < CHECKPOINT_ROWS:
            return b""
        found = self.found.findings()
        roads = [key for id, key in self._streets.keys.items() if id in found.every_road]
        rest = self.rows, roads, self._kept_roads, self._basis(roads, basis), found
        return msgpack.encode(Checkpoint(last, sorted(skipped), *rest))

    def resume(self, was: Checkpoint, basis: object) -> bool:
        """For a new one. It is of no further use if the checkpoint does not apply."""
        self._streets.meet((_id(key), key) for key in was.roads)
        if was.basis != self._basis(was.roads, basis):
            return False
        self.found.resume(was.findings)
        self.rows = self._rows_at_checkpoint = was.rows
        self._kept_roads = was.kept_roads
        self.hidden = self._streets.on_map(self.found.hidden | self._kept_roads)
        return True

    def _basis(self, roads: list[RoadKey], more: object) -> bytes:
        ids, is_private = [*map(_id, roads)], self._streets.among(self._private)
        streets = [(self._streets.described(id), bool(is_private and is_private(id))) for id in ids]
        return blake2b(msgpack.encode((self._rules, streets, more)), digest_size=16).digest()

    def plus(self, batches: Iterable[Collection[Trip]]) -> Self:
        kept, rows = set[int](), 0

        def legs() -> Iterator[Driven]:
            nonlocal rows
            for trips in batches:
                rows += len(trips)
                for number, leg in self._streets.legs(trips):
                    if number in self._kept:
                        kept.add(leg[1])
                    yield leg

        found = self.found.plus(legs())
        if not rows:
            return self
        after = copy(self)
        after.rows += rows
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
        after._rows_at_checkpoint = 0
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
