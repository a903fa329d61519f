"""A trip, from the app's route to the JSON that goes back, within its one deadline."""

import datetime as dt
from collections.abc import Mapping, Sequence
from functools import partial
from typing import Any, Final

import msgspec

from hivewise.api.encoding import encode
from hivewise.api.errors import BadRequest, Unavailable
from hivewise.api.questions import (
    MAX_LEGS,
    MAX_LEGS_IN_ALL,
    Route,
    check_question,
    inside,
    time_of_day,
)
from hivewise.api.replies import Reply, Trip
from hivewise.api.trips import AskAll, ask_trip, dates_of, exits_of
from hivewise.model.calendar import Calendar
from hivewise.model.context import Context, describe_slot, split
from hivewise.node.http.deadline import Deadline
from hivewise.node.runtime.desk import Batch, Desk
from hivewise.node.runtime.passage import Passage
from hivewise.node.runtime.workload import Job

SENDING_S: Final = 0.01
CONTEXTS_A_TURN: Final = 128
"""Those of one turn that are bound for one neighbour share packets."""


async def plan(desk: Desk, route: Route, arrived: float, by_rider: bool) -> msgspec.Raw:
    """A `Trip`. `arrived` is a reading of `time.monotonic()`, from which the deadline counts."""
    return await _plan(desk, route, arrived, by_rider, {})


async def _plan(
    desk: Desk, route: Route, arrived: float, by_rider: bool, heard: dict[Context, Reply]
) -> msgspec.Raw:
    check_question(route.weather, route.deadline_ms, route.hop_limit)
    if not 1 <= len(route.segments) <= MAX_LEGS:
        raise BadRequest(f"a trip has 1 to {MAX_LEGS} segments, not {len(route.segments)}")
    if (legs := len(route.segments) * (1 + len(route.also_at))) > MAX_LEGS_IN_ALL:
        raise BadRequest(f"segments times departures may be {MAX_LEGS_IN_ALL}, not {legs}")
    date = route.date or desk.today
    departs, *also_at = (
        dt.datetime.combine(date, time_of_day(text)) for text in (route.time, *route.also_at)
    )
    ids, calendar = desk.ids, desk.calendar
    if not all(ids.is_open(id) for id in route.segments):
        desk.on_strange_road()
    passage = Passage(ids, route.segments)
    roads = passage.roads
    ends = arrived + inside(route.deadline_ms, SENDING_S)
    async with desk.workload.admit(len(roads), 1 + len(also_at), ends) as job:
        first = min([departs, *also_at])
        ask = partial(_ask_all, desk, job, route, arrived, by_rider, first, exits_of(roads))
        ask_all = partial(_ask_once, ask, heard)
        try:
            trip = await ask_trip(
                roads, departs, route.weather, ask_all, calendar, calendar.clock, also_at,
                job.pause, mode=route.mode, marks_stops=ids.city.marks_stops,
            )  # fmt: skip
        except OverflowError:
            raise BadRequest("the trip must lie within the years 1 to 9999") from None
        same_ids = desk.ids.city.shares_ids_with(ids.city.lineage)
        same_date = route.date is not None or desk.config.today_by(calendar) == desk.today
        if same_ids and same_date and _agree_on(trip, calendar, desk.calendar):
            return await _written(trip, passage, job)
    if desk.ids.map is not ids.map:
        raise Unavailable("the map changed during this call; ask again with the new map's ids")
    # A new edition has come, by which the route is on other contexts. Replies that it dates
    # otherwise were refused, but the day before or after may need those contexts.
    kept = {context: reply for context, reply in heard.items() if reply.reason != "no_route"}
    return await _plan(desk, route, arrived, by_rider, kept if same_ids and same_date else {})


def _agree_on(trip: Trip, one: Calendar, other: Calendar) -> bool:
    return one is other or all(one.days_of(day) == other.days_of(day) for day in dates_of(trip))


async def _ask_once(
    ask_all: AskAll, heard: dict[Context, Reply], contexts: Sequence[Context]
) -> dict[Context, Reply]:
    if new := [context for context in contexts if context not in heard]:
        heard.update(await ask_all(new))
    return {context: heard[context] for context in contexts}


async def _ask_all(
    desk: Desk, job: Job, route: Route, arrived: float, by_rider: bool, departs: dt.datetime,
    exits: Mapping[int, int], contexts: Sequence[Context],
) -> dict[Context, Reply]:  # fmt: skip
    deadline = Deadline(desk.driver, arrived - job.will_ask(len(contexts)), route.deadline_ms)
    batch = Batch(desk, deadline, route.hop_limit, by_rider)
    for start in range(0, len(contexts), CONTEXTS_A_TURN):
        batch.ask(contexts[start : start + CONTEXTS_A_TURN], partial(_date_of, departs), exits)
        await job.pause()
    job.working = False
    replies = await batch.replies()
    await job.resume()
    job.heard(replies.values())
    return replies


def _date_of(departs: dt.datetime, context: Context) -> dt.date:
    """A leg may blend in the hour before the departure's. Any earlier one is after midnight."""
    _, hour, _ = describe_slot(split(context)[1])
    return departs.date() + dt.timedelta(hour < departs.hour - 1)


async def _written(trip: Trip, passage: Passage, job: Job) -> msgspec.Raw:
    also = []
    for other in trip.also:
        also.append(msgspec.Raw(encode(passage.as_asked(other))))
        await job.pause()
    first = encode(passage.as_asked(trip))
    fields: dict[str, Any] = msgspec.json.decode(first, type=dict[str, msgspec.Raw])
    return msgspec.Raw(msgspec.json.encode(fields | {"also": also}))
