"""A question crosses the network as an hour and a kind of day, which each node reads in its way."""

import datetime as dt
from zoneinfo import ZoneInfo

import pytest

from hivewise import Observation
from tests.client.town import MONDAY, eventually
from tests.known.issues import should, unless_spared

FRIDAY = MONDAY - dt.timedelta(3)
SUNDAY = MONDAY - dt.timedelta(1)


@unless_spared("no node notices another's time_zone, weekend or holidays")
@pytest.mark.parametrize(
    ("other", "driven_at", "asked_on"),
    [
        ({"time_zone": "UTC"}, dt.datetime.combine(FRIDAY, dt.time(9)), MONDAY),
        ({"weekend": ("fri", "sat")}, dt.datetime.combine(FRIDAY, dt.time(8)), SUNDAY),
        ({"holidays": (FRIDAY,)}, dt.datetime.combine(FRIDAY, dt.time(8)), SUNDAY),
    ],
    ids=["time_zone", "weekend", "holidays"],
)
async def test_trips_answer_for_no_other_hour_or_day(town, other, driven_at, asked_on, struck):
    node, box = await town.start("box")
    await box.init()
    _, expert = await town.start(
        "expert", seeds=(node.peer,), kind="fog", **other if struck else {}
    )
    at = driven_at.replace(tzinfo=ZoneInfo("Europe/Copenhagen"))
    rush = [Observation(1, at + dt.timedelta(minutes=n), "rain", 150 + n) for n in range(6)]
    await expert.observe(rush)

    async def known_at_all():
        asked = [(clock, date) for clock in ("08:10", "09:10") for date in (MONDAY, SUNDAY)]
        replies = {
            (clock, date): await box.ask(1, clock, "rain", date=date, deadline_ms=2000)
            for clock, date in asked
        }
        return any(reply.outcome == "answer" for reply in replies.values()) and replies

    await eventually(known_at_all)
    reply = await box.ask(1, "08:10", "rain", date=asked_on, deadline_ms=2000)
    should(reply.outcome == "refusal" or reply.degraded, reply)
