"""What the model learns from a stored observation."""

import logging
from collections import Counter
from collections.abc import Iterable, Mapping
from functools import cache
from operator import itemgetter

from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap, Successor
from hivewise.model.context import Mode, context_of, split
from hivewise.model.history import day_of
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS, Observation
from hivewise.model.plausibility import is_possible
from hivewise.model.publishing import as_doubted, sample_of
from hivewise.node.store.learn.joined_roads import Part, passages
from hivewise.node.store.learn.relearning import Samples
from hivewise.node.store.learn.trip_ends import TripEnds
from hivewise.node.store.rows.new_map import is_part
from hivewise.node.store.rows.observation import RoadKey, Trip
from hivewise.node.store.rows.ride_legs import is_of_ride
from hivewise.node.store.rows.roads import Roads

_log = logging.getLogger(__name__)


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
    """One for each segment that an observation's road counts for. A ride's paused leg is doubted.

    An app's gives none. Nor does one that `ends` leaves out, or a time that is impossible for the
    road, which a store may hold from before a map had it. A relearning wants `only` one segment's.
    `as_sent` spares an import the work of reading its own rows back. `mode` is for those that have
    none.
    """
    found: Samples = []
    shifted = ends.found.shifted
    parts: list[Part] = []

    @cache
    def heirs_of(key: RoadKey) -> list[Successor]:
        heirs = row.successors if (row := roads.row(key)) else []
        return [heir for heir in heirs if only in (None, heir.segment)]

    @cache
    def exit_of(key: RoadKey, place: int | None, segment: int, is_carried: bool) -> int | None:
        ahead = roads.counts_for(taken) if (taken := roads.exit_of(key, place)) else ()
        return _next_of(segment, (*roads.counts_for(key), *ahead), city, is_carried)

    def take(
        trip: Trip, segment: int, exit: int | None, carried: Observation | None = None
    ) -> None:
        is_carried, o = carried is not None, as_sent.get(trip.number)
        if carried is not None:
            o = replace(carried, next_segment=exit)
        elif not (o and o.segment == segment and o.next_segment == exit):
            o = trip.observation(exit)
        if mode and not o.mode:
            o = replace(o, mode=mode)
        if (road := city.segments.get(segment)) is None or is_possible(road, o.seconds, o.mode):
            # The shift chooses its context. Its time stays, and keeps the legs in their order.
            context = shifted(o).context_in(calendar)
            if is_carried:
                context = context_of(segment, split(context)[1])
            sample = sample_of(o, context, day_of(o.time, trip.copy), is_carried)
            found.append((trip.number, as_doubted(sample) if trip.paused else sample))

    for trip in trips:
        if not (trip.number in as_sent or trip.content()) or (row := roads.row(trip.road)) is None:
            _log.warning("stored trip %d is damaged, and does not count", trip.number)
            continue
        if (trip.paused and not is_of_ride(trip)) or ends.leaves_out(trip):
            continue
        if not row.heirs and only in (None, row.aside):
            take(trip, row.aside, None, trip.observation())
        for heir in heirs_of(trip.road):
            segment, exit = heir.segment, None
            if trip.exit is not None or len(row.heirs) > 1:
                exit = exit_of(trip.road, trip.exit, segment, segment != row.segment)
            if segment == row.segment:
                take(trip, segment, exit)
            elif is_part(heir) and not trip.paused:
                parts.append(Part(trip.observation(), trip, heir))
            else:
                seconds = trip.seconds * heir.share / heir.covers
                take(trip, segment, exit, _timed(trip.observation(), seconds))
    for passage, seconds in passages(parts, roads):
        segment, latest = passage[0].heir.segment, max(passage, key=lambda part: part.trip.number)
        exits = (exit_of(part.trip.road, part.trip.exit, segment, True) for part in passage)
        exit = next((exit for exit in exits if exit is not None), None)
        trip = replace(passage[0].trip, number=latest.trip.number)
        take(trip, segment, exit, _timed(passage[0].leg, seconds))
    return sorted(found, key=itemgetter(0)) if parts else found


def gained(before: Samples, after: Samples) -> tuple[Samples, bool]:
    """What more legs add to a joined road's samples, and whether they also changed some."""
    gone = Counter(sample for _, sample in before)
    came = []
    for one in after:
        gone[one[1]] -= 1
        came += [one] * (gone[one[1]] < 0)
    changed = Counter(sample[0] for sample in gone.elements())
    added = []
    for one in came:
        changed[one[1][0]] -= 1
        added += [one] * (changed[one[1][0]] < 0)
    return added, bool(+gone)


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
