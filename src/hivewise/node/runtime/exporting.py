"""Asks the network about every road of some zones, for an export of speeds."""

import asyncio
import datetime as dt
import time
from bisect import bisect_left
from collections import Counter
from math import exp
from typing import Final

from hivewise.api.departures import Heard
from hivewise.api.errors import BadRequest, Unavailable
from hivewise.api.legs import KnownLegs, Times, deviation_of, times_of
from hivewise.api.outcomes import notice_of
from hivewise.api.present import holding
from hivewise.api.questions import HOP_LIMIT, time_of_day
from hivewise.api.replies import Notice, Reply
from hivewise.api.speeds import Speed, Speeds, SpeedsWanted
from hivewise.model.citymap import Segment
from hivewise.model.context import MODES, Context, context_of, slot_of
from hivewise.node.http.deadline import Deadline
from hivewise.node.notices import board_of
from hivewise.node.runtime.desk import Batch, Desk

_PAGE: Final = 500
"""A page ends with the zone that brings it to so many roads."""
_AT_ONCE: Final = 64
"""More would finish sooner, and hold up riders' questions for longer."""
_DEADLINE_MS: Final = 1000
_RESTS_S: Final = (0, 0.25, 0.5, 1, 2)
"""Before each try."""
_PASSING: Final = ("busy", "timeout")
_NOT_KNOWN: Final = ("unknown", "catching_up", "expert_lost")
"""A keeper has replied, with whatever stands in for an answer."""
_WITH_ITS_NOTICE: Final = (None, "unknown", "disputed")


async def speeds_of(desk: Desk, wanted: SpeedsWanted) -> Speeds:
    """A page is named by its first zone, which a new edition does not change."""
    city, date = desk.ids.city, wanted.date or desk.today
    when = dt.datetime.combine(date, time_of_day(wanted.time))
    slot = slot_of(desk.calendar.days_of(date), when.hour, wanted.weather, wanted.mode)
    if not city.lines:
        raise BadRequest("the network's map has no OpenStreetMap ids; build it from an extract")
    roads: list[Segment] = []
    at = bisect_left(city.zones, wanted.page)
    while at < len(city.zones) and len(roads) < _PAGE:
        roads += [road for road in city.in_zone(city.zones[at]) if wanted.mode in road.modes]
        at += 1
    heard = Heard(roads, wanted.mode, True, {})
    for first in range(0, len(roads), _AT_ONCE):
        some = [context_of(road.segment, slot) for road in roads[first : first + _AT_ONCE]]
        heard.take(await _ask(desk, some, date))
    speeds, refused, known = [], Counter[str](), KnownLegs(hour_pace=heard.hour_pace(slot))
    notices = await _notices(desk, roads, MODES.index(wanted.mode))
    for road in roads:
        reply = heard.replies[context_of(road.segment, slot)]
        if notices is None and not reply.notice and reply.reason not in _WITH_ITS_NOTICE:
            raise Unavailable(
                f"segment {road.segment} may be closed, since its reply is labelled"
                f" {reply.reason}; export at a fog box, which has every notice itself"
            )
        times = times_of(road, slot, reply, known, True)
        notice = holding(reply.notice if notices is None else notices.get(road.segment), when)
        is_heard = reply.outcome == "answer" or reply.reason in _NOT_KNOWN
        # A road that is left out would be open, and at its usual speed.
        if (is_heard or notice) and _mean_s(times):
            nodes, kmh = city.lines[road.segment].real_nodes(), 3.6 * road.length_m / _mean_s(times)
            if notice:
                kmh = kmh / notice.factor if notice.factor else 0.0
            speeds.append(Speed(nodes, kmh, reply.degraded is not False, times.rests_on, notice))
        else:
            refused[str(reply.reason)] += 1
    return Speeds(speeds, refused, date, city.zones[at] if at < len(city.zones) else None)


async def _notices(desk: Desk, roads: list[Segment], mode: int) -> dict[int, Notice] | None:
    """From the box's own book, since a labelled reply may lack its notice. None at a phone."""
    for rest_s in (*_RESTS_S, *_RESTS_S):
        await asyncio.sleep(rest_s)
        with desk.driver:
            if (board := board_of(desk)) is None:
                return None
            if board.notices.is_sure():
                found = filter(None, [board.notices.of(road.segment, mode) for road in roads])
                clock = desk.calendar.clock
                return {n.segment: notice_of(n, desk.ids.own(n.segment), clock) for n in found}
    raise Unavailable(
        "this box is cut off or catching up, so it cannot tell which roads are closed; try again"
        " once `hivewise fleet` shows over a third of the boxes up"
    )


async def _ask(desk: Desk, contexts: list[Context], date: dt.date) -> dict[Context, Reply]:
    """Not as the device's rider, whose withheld roads must stay out of a central copy."""
    replies: dict[Context, Reply] = {}
    for rest_s in _RESTS_S:
        await asyncio.sleep(rest_s)
        if desk.router is None:
            raise Unavailable("the node is not taking questions")
        batch = Batch(desk, Deadline(desk.driver, time.monotonic(), _DEADLINE_MS), HOP_LIMIT, False)
        batch.ask(contexts, lambda _: date, {})
        replies |= await batch.replies()
        if not (contexts := [each for each in contexts if replies[each].reason in _PASSING]):
            break
    return replies


def _mean_s(times: Times) -> float:
    """A router adds times up, and medians would sum to too little."""
    return times.moving[0] * exp(deviation_of(times.moving) ** 2 / 2) + times.delay_s
