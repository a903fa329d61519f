"""What the model learns from a stored observation."""

import logging
from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.context import context_of, split
from hivewise.model.history import day_of
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS, Observation
from hivewise.model.plausibility import is_possible
from hivewise.model.publishing import sample_of
from hivewise.node.store.relearning import Samples
from hivewise.node.store.roads import Roads
from hivewise.node.store.trip import RoadKey, Trip
from hivewise.node.store.trip_ends import TripEnds

_log = logging.getLogger(__name__)


def samples_of(
    trips: Iterable[Trip],
    roads: Roads,
    ends: TripEnds,
    calendar: Calendar,
    city: CityMap,
    only: int | None = None,
    as_sent: Mapping[int, Observation] = {},
) -> Samples:
    """One for each segment that an observation's road counts for. A paused leg gives none.

    A relearning wants `only` one segment's. It also leaves out times that are impossible for the
    road, which a store may hold from before a map had it. `as_sent` spares an import the work of
    reading its own rows back.
    """
    found: Samples = []
    shifted = ends.found.shifted
    for trip in trips:
        sent = as_sent.get(trip.number)
        if not (sent or trip.content()) or (row := roads.row(trip.road)) is None:
            _log.warning("stored trip %d is damaged, and does not count", trip.number)
            continue
        for segment, scale in () if trip.paused else row.heirs or [(row.aside, 1.0)]:
            if only is not None and segment != only:
                continue
            is_carried, exit = segment != row.segment, None
            if trip.exit is not None or len(row.heirs) > 1:
                taken = dict[int | None, RoadKey | None](enumerate(row.exits)).get(trip.exit)
                ahead = roads.counts_for(taken) if taken else ()
                exit = _next_of(segment, (*roads.counts_for(trip.road), *ahead), city, is_carried)
            if sent and sent.segment == segment and sent.next_segment == exit:
                o = sent
            else:
                o = trip.observation(exit)
            if is_carried:
                o = replace(o, seconds=min(max(o.seconds * scale, MIN_SECONDS), MAX_SECONDS))
            if only is None or is_possible(city.segments[segment], o.seconds, o.mode):
                # The shift chooses its context. Its time stays, and keeps the legs in their order.
                context = shifted(o).context_in(calendar)
                if is_carried:
                    context = context_of(segment, split(context)[1])
                sample = sample_of(o, context, day_of(o.time, trip.copy), is_carried)
                found.append((trip.number, sample))
    return found


def _next_of(segment: int, pieces: tuple[int, ...], city: CityMap, is_carried: bool) -> int | None:
    """Of the pieces that a road and its exit have become, the one that follows this piece."""
    others = [id for id in pieces if id != segment]
    if len(others) == 1 and not is_carried:
        return others[0]
    roads = {id: road for id in pieces if (road := city.segments.get(id))}
    end = roads[segment].to_node if segment in roads else None
    return next((id for id in others if id in roads and roads[id].from_node == end), None)
