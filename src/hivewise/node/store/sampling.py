"""What the model learns from a stored observation."""

import logging
from collections import defaultdict
from collections.abc import Iterable, Mapping
from functools import cache
from itertools import chain
from operator import itemgetter
from typing import Final, NamedTuple

from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.context import Mode, context_of, split
from hivewise.model.history import day_of
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS, Observation
from hivewise.model.plausibility import is_possible
from hivewise.model.publishing import sample_of
from hivewise.node.store.placing import Road
from hivewise.node.store.relearning import Samples
from hivewise.node.store.roads import Roads
from hivewise.node.store.trip import RoadKey, Trip
from hivewise.node.store.trip_ends import TripEnds

_LEAST_COVERED: Final = 0.3
"""A smaller part of a joined road says too little of the whole, and its stops would be scaled."""
_ROUNDING_S: Final = 60
"""Many logs give a leg's start in whole minutes."""
_MOST_AT_ONCE: Final = 64
"""Vehicles on one joined road whose legs are matched up. It bounds the work for each leg."""

_log = logging.getLogger(__name__)


class _Piece(NamedTuple):
    """A leg on a road that is now part of a longer one."""

    leg: Observation
    trip: Trip
    row: Road
    segment: int
    covers: float


def samples_of(
    trips: Iterable[Trip],
    roads: Roads,
    ends: TripEnds,
    calendar: Calendar,
    city: CityMap,
    mode: Mode | None,
    only: int | None = None,
    as_sent: Mapping[int, Observation] = {},
) -> Samples:
    """One for each segment that an observation's road counts for. A paused leg gives none.

    A relearning wants `only` one segment's. It also leaves out times that are impossible for the
    road, which a store may hold from before a map had it. `as_sent` spares an import the work of
    reading its own rows back. `mode` is for those that have none.
    """
    found: Samples = []
    shifted = ends.found.shifted
    pieces: defaultdict[tuple[object, ...], list[_Piece]] = defaultdict(list)

    @cache
    def exit_of(key: RoadKey, place: int | None, segment: int, is_carried: bool) -> int | None:
        exits = row.exits if (row := roads.row(key)) else ()
        taken = dict[int | None, RoadKey | None](enumerate(exits)).get(place)
        ahead = roads.counts_for(taken) if taken else ()
        return _next_of(segment, (*roads.counts_for(key), *ahead), city, is_carried)

    def take(trip: Trip, row: Road, segment: int, carried: Observation | None = None) -> None:
        is_carried, exit = carried is not None, None
        if trip.exit is not None or len(row.heirs) > 1:
            exit = exit_of(trip.road, trip.exit, segment, is_carried)
        o = as_sent.get(trip.number)
        if carried is not None:
            o = replace(carried, next_segment=exit)
        elif not (o and o.segment == segment and o.next_segment == exit):
            o = trip.observation(exit)
        if mode and not o.mode:
            o = replace(o, mode=mode)
        if only is None or is_possible(city.segments[segment], o.seconds, o.mode):
            # The shift chooses its context. Its time stays, and keeps the legs in their order.
            context = shifted(o).context_in(calendar)
            if is_carried:
                context = context_of(segment, split(context)[1])
            sample = sample_of(o, context, day_of(o.time, trip.copy), is_carried)
            found.append((trip.number, sample))

    for trip in trips:
        if not (trip.number in as_sent or trip.content()) or (row := roads.row(trip.road)) is None:
            _log.warning("stored trip %d is damaged, and does not count", trip.number)
            continue
        for segment, scale in () if trip.paused else row.heirs or [(row.aside, 1.0)]:
            if only is not None and segment != only:
                continue
            if segment == row.segment:
                take(trip, row, segment)
            elif scale > 1:
                piece = _Piece(trip.observation(), trip, row, segment, 1 / scale)
                pieces[segment, trip.source, trip.journey, trip.mode].append(piece)
            else:
                take(trip, row, segment, _timed(trip.observation(), trip.seconds * scale))
    for passage in chain.from_iterable(map(_passages, pieces.values())):
        if (covers := sum(piece.covers for piece in passage)) >= _LEAST_COVERED:
            seconds, last = sum(piece.leg.seconds for piece in passage) / covers, passage[-1]
            take(last.trip, last.row, last.segment, _timed(passage[0].leg, seconds))
    return sorted(found, key=itemgetter(0)) if pieces else found


def _passages(pieces: list[_Piece]) -> list[list[_Piece]]:
    """Legs that follow each other over one joined road are added up, since their paces differ."""
    found: list[list[_Piece]] = []
    under_way: list[list[_Piece]] = []
    for piece in sorted(pieces, key=lambda piece: piece.leg.wall_time):
        under_way = [
            some
            for some in under_way[-_MOST_AT_ONCE:]
            if (piece.leg.wall_time - some[-1].leg.wall_time).total_seconds()
            <= some[-1].leg.seconds + _ROUNDING_S
        ]
        lacking = (some for some in under_way if all(p.row is not piece.row for p in some))
        if (passage := next(lacking, None)) is None:
            found.append(passage := [])
            under_way.append(passage)
        passage.append(piece)
    return found


def _timed(o: Observation, seconds: float) -> Observation:
    return replace(o, seconds=min(max(seconds, MIN_SECONDS), MAX_SECONDS))


def _next_of(segment: int, pieces: tuple[int, ...], city: CityMap, is_carried: bool) -> int | None:
    """Of the pieces that a road and its exit have become, the one that follows this piece."""
    others = [id for id in pieces if id != segment]
    if len(others) == 1 and not is_carried:
        return others[0]
    roads = {id: road for id in pieces if (road := city.segments.get(id))}
    end = roads[segment].to_node if segment in roads else None
    return next((id for id in others if id in roads and roads[id].from_node == end), None)
