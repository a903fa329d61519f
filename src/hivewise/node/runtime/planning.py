"""A trip, from the app's route to the JSON that goes back, within its one deadline."""

import datetime as dt
from collections.abc import Sequence
from functools import partial
from typing import Any, Final

import msgspec
from msgspec.structs import replace

from hivewise.api.encoding import encode
from hivewise.api.errors import BadRequest
from hivewise.api.questions import (
    MAX_LEGS,
    MAX_LEGS_IN_ALL,
    Route,
    check_question,
    inside,
    time_of_day,
)
from hivewise.api.replies import Reply, Trip
from hivewise.api.trips import AskAll, ask_trip, dates_of
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import Segment
from hivewise.model.context import Context, describe_slot, split
from hivewise.node.http.deadline import Deadline
from hivewise.node.runtime.desk import Batch, Desk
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
    segments = _segments(desk, route.segments)
    if (legs := len(segments) * (1 + len(route.also_at))) > MAX_LEGS_IN_ALL:
        raise BadRequest(f"segments times departures may be {MAX_LEGS_IN_ALL}, not {legs}")
    date = route.date or desk.today
    departs, *also_at = (
        dt.datetime.combine(date, time_of_day(text)) for text in (route.time, *route.also_at)
    )
    off_map = [number for number in route.segments if number not in desk.city.segments]
    calendar, zone = desk.calendars.calendar, desk.calendars.zone
    ends = arrived + inside(route.deadline_ms, SENDING_S)
    async with desk.workload.admit(len(segments), 1 + len(also_at), ends) as job:
        ask = partial(_ask_all, desk, job, route, arrived, by_rider, min([departs, *also_at]))
        ask_all = partial(_ask_once, ask, heard)
        try:
            trip = await ask_trip(
                segments, departs, route.weather, ask_all, calendar, zone, also_at, job.pause
            )
        except OverflowError:
            raise BadRequest("the trip must lie within the years 1 to 9999") from None
        same_date = route.date is not None or desk.calendars.today(zone) == desk.today
        if same_date and _agree_on(trip, calendar, desk.calendars.calendar):
            return await _written(trip, off_map, job)
    # It has since learned the city's settings, by which the trip is on another kind of day.
    # Replies dated on that day became `no_route`, but the day before or after may need them.
    kept = {context: reply for context, reply in heard.items() if reply.reason != "no_route"}
    return await _plan(desk, route, arrived, by_rider, kept if same_date else {})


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
    contexts: Sequence[Context],
) -> dict[Context, Reply]:  # fmt: skip
    deadline = Deadline(desk.driver, arrived - job.will_ask(len(contexts)), route.deadline_ms)
    batch = Batch(desk, deadline, route.hop_limit, by_rider)
    for start in range(0, len(contexts), CONTEXTS_A_TURN):
        batch.ask(contexts[start : start + CONTEXTS_A_TURN], partial(_date_of, departs))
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


def _segments(desk: Desk, numbers: list[int]) -> list[Segment]:
    """A road that is newer than this node's map stands in as the route's median one."""
    on_map = desk.city.segments
    known = sorted((on_map[n] for n in numbers if n in on_map), key=lambda s: s.free_flow_s)
    if 2 * len(known) <= len(numbers):
        raise desk.off_map(next(n for n in numbers if n not in on_map))
    median = known[len(known) // 2]
    return [on_map.get(n) or replace(median, segment=n) for n in numbers]


async def _written(trip: Trip, off_map: list[int], job: Job) -> msgspec.Raw:
    also = []
    for other in trip.also:
        also.append(msgspec.Raw(encode(replace(other, off_map=off_map))))
        await job.pause()
    first = encode(replace(trip, off_map=off_map, also=[]))
    fields: dict[str, Any] = msgspec.json.decode(first, type=dict[str, msgspec.Raw])
    return msgspec.Raw(msgspec.json.encode(fields | {"also": also}))
