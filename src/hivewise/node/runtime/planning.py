"""A trip, from the app's route to the JSON that goes back, within its one deadline."""

import datetime as dt
import time
from collections.abc import Callable, Sequence
from functools import partial
from itertools import groupby
from typing import Any, Final

import msgspec
from msgspec.structs import replace

from hivewise.api.encoding import encode
from hivewise.api.errors import BadRequest, Unavailable
from hivewise.api.hours import LAP, lap_of
from hivewise.api.questions import (
    MAX_LEGS,
    MAX_LEGS_IN_ALL,
    Route,
    check_question,
    inside,
)
from hivewise.api.replies import Reply, Trip
from hivewise.api.trips import AskAll, ask_arrival, ask_trip, dates_of
from hivewise.api.when import When
from hivewise.matching.routes import match_line
from hivewise.model.calendar import Calendar
from hivewise.model.context import SLOT_BITS, Context
from hivewise.node.http.deadline import Deadline
from hivewise.node.runtime.desk import Batch, Desk, Turns
from hivewise.node.runtime.passage import Passage
from hivewise.node.runtime.workload import Job

SENDING_S: Final = 0.01
CONTEXTS_A_TURN: Final = 128
"""Those of one turn that are bound for one neighbour share packets."""
_ARRIVAL_TRIES: Final = 3
"""The departures that are usually tried, to find the one that arrives in time."""


async def plan(
    desk: Desk, route: Route, arrived: float, by_rider: bool,
    heard: dict[Context, Reply] | None = None,
) -> msgspec.Raw:  # fmt: skip
    """A `Trip`. `arrived` is a reading of `time.monotonic()`, from which the deadline counts."""
    check_question(route.weather, route.allowed_ms, route.hop_limit)
    ids, calendar, heard = desk.ids, desk.calendar, heard or {}
    when = When.of(route, desk.today, calendar.clock)
    ends = arrived + inside(route.allowed_ms, SENDING_S)
    passage = await _passage(desk, route, ends)
    roads, tries = passage.roads, 1 + len(when.also_at) if route.time else _ARRIVAL_TRIES
    async with desk.workload.admit(len(roads), tries, ends) as job:
        ask = partial(_ask_all, desk, job, route, arrived, by_rider, when.date_of, passage.turns)
        work = partial(ask_trip, also_at=when.also_at) if route.time else partial(ask_arrival)
        try:
            trip = await work(
                roads, when.time, route.weather, partial(_ask_once, ask, heard), calendar,
                calendar.clock, pause=job.pause, mode=route.mode,
                marks_stops=ids.city.marks_stops, shares=passage.shares, present_s=time.time(),
                first_hour=when.first_hour,
            )  # fmt: skip
        except OverflowError:
            raise BadRequest("the trip must lie within the years 1 to 9999") from None
        # The second pass of the hour that repeats in autumn can be told only by its offset.
        if trip.leave_at and (when.has_zone or trip.leave_at.fold):
            trip = replace(trip, leave_at=trip.leave_at.replace(tzinfo=calendar.clock))
        same_ids = desk.ids.city.shares_ids_with(ids.city.lineage)
        same_date = when.has_date or desk.config.today_by(calendar) == desk.today
        if same_ids and same_date and _agree_on(trip, calendar, desk.calendar):
            return await _written(trip, passage, job, route.totals_only)
    if desk.ids.map is not ids.map:
        raise Unavailable("the map changed during this call; ask again with the new map's ids")
    # A new edition has come, by which the route is on other contexts. Replies that it dates
    # otherwise were refused, but the day before or after may need those contexts.
    kept = {context: reply for context, reply in heard.items() if reply.reason != "no_route"}
    return await plan(desk, route, arrived, by_rider, kept if same_ids and same_date else {})


async def _passage(desk: Desk, route: Route, ends: float) -> Passage:
    ids, segments, planned = desk.ids, route.segments, None
    if bool(segments) == (route.line is not None):
        raise BadRequest(f"a trip has 1 to {MAX_LEGS} segments, or else a line")
    if route.line is not None:
        try:
            steps = match_line(desk.workload.atlas.roads(ids, route.mode), route.line)
            planned = await desk.workload.spread(steps, ends)
        except ValueError as error:
            raise BadRequest(str(error)) from None
        segments = planned.segments
    if len(segments) > MAX_LEGS:
        raise BadRequest(f"a trip has 1 to {MAX_LEGS} segments, not {len(segments)}")
    if (legs := len(segments) * (1 + len(route.also_at))) > MAX_LEGS_IN_ALL:
        raise BadRequest(f"segments times departures may be {MAX_LEGS_IN_ALL}, not {legs}")
    if not all(ids.is_open(id) for id in segments):
        desk.on_strange_road()
    return Passage.along(ids, planned) if planned else Passage.over(ids, segments)


def _agree_on(trip: Trip, one: Calendar, other: Calendar) -> bool:
    return one is other or all(one.days_of(day) == other.days_of(day) for day in dates_of(trip))


async def _ask_once(
    ask_all: AskAll, heard: dict[Context, Reply], contexts: Sequence[Context]
) -> dict[Context, Reply]:
    if new := [context for context in contexts if context not in heard]:
        heard.update(await ask_all(new))
    return {context: heard[context] for context in contexts}


async def _ask_all(
    desk: Desk, job: Job, route: Route, arrived: float, by_rider: bool,
    date_of: Callable[[Context], dt.date], turns: Turns, contexts: Sequence[Context],
) -> dict[Context, Reply]:  # fmt: skip
    deadline = Deadline(desk.driver, arrived - job.will_ask(len(contexts)), route.allowed_ms)
    batch = Batch(desk, deadline, route.hop_limit, by_rider, route.explain)
    for lap, on_lap in groupby(sorted(contexts, key=lap_of), lap_of):
        some, added = list(on_lap), lap * LAP >> SLOT_BITS
        named = {id + added: turn for id, turn in turns.items()} if lap else turns
        for start in range(0, len(some), CONTEXTS_A_TURN):
            batch.ask(some[start : start + CONTEXTS_A_TURN], date_of, named)
            await job.pause()
    job.working = False
    replies = await batch.replies()
    await job.resume()
    job.heard(replies.values())
    return replies


async def _written(trip: Trip, passage: Passage, job: Job, totals_only: bool) -> msgspec.Raw:
    also = []
    for other in trip.also:
        also.append(msgspec.Raw(encode(passage.as_asked(other, totals_only))))
        await job.pause()
    first = encode(passage.as_asked(trip, totals_only))
    if not also:
        return msgspec.Raw(first)
    fields: dict[str, Any] = msgspec.json.decode(first, type=dict[str, msgspec.Raw])
    return msgspec.Raw(msgspec.json.encode(fields | {"also": also}))
