"""On running nodes, a reply and a route have the time of the date that was asked about."""

import datetime as dt
from random import Random

import pytest

from hivewise import Observation
from hivewise.node.runtime import desk
from tests.client.town import MONDAY, eventually


def mornings(segment, seconds_on, weeks=8):
    random, days = Random(1), [MONDAY - dt.timedelta(ago) for ago in range(7 * weeks, 0, -1)]
    return [
        Observation(segment, dt.datetime.combine(day, dt.time(8, 30)), "clear", seconds, mode="car")
        for day in days
        for seconds in [seconds_on(day) * random.lognormvariate(0, 0.05)]
    ]


async def test_a_market_day_and_a_sunday_have_their_own_times_and_a_quiet_week_a_label(box):
    _, client = box
    week = 60, 60, 150, 60, 60, 120, 40
    await client.observe(mornings(2, lambda day: week[day.weekday()]))
    await client.observe(mornings(3, lambda day: 70 if (MONDAY - day).days <= 7 else 120))

    async def is_known():
        return (await client.ask(3, "08:30", "clear", date=MONDAY, deadline_ms=3000)).seconds

    await eventually(is_known)
    for ahead, seconds in enumerate(week):
        how = {"date": MONDAY + dt.timedelta(ahead), "deadline_ms": 3000}
        reply = await client.ask(2, "08:30", "clear", **how)
        alone = await client.ask(2, "08:30", "clear", hop_limit=0, **how)
        trip = await client.trip([2], "08:30", "clear", **how)
        times_s = [reply.seconds, reply.consensus.seconds, alone.seconds, trip.seconds]
        assert times_s == pytest.approx([seconds] * 4, rel=0.1)
        assert "disputed" not in (reply.reason, trip.legs[0].reply.reason)
    reply = await client.ask(3, "08:30", "clear", date=MONDAY, deadline_ms=3000)
    assert reply.reason == "disputed" and min(reply.high_s, reply.consensus.high_s) >= 120


@pytest.mark.source
async def test_with_a_fixed_today_an_answer_has_that_days_figures(box, monkeypatch):
    _, client = box
    wednesday_s = dt.datetime.combine(MONDAY + dt.timedelta(2), dt.time(12), dt.UTC).timestamp()
    monkeypatch.setattr(desk, "_wall_clock", lambda: wednesday_s)
    await client.observe(mornings(2, lambda day: 150 if day.weekday() == 2 else 60))

    async def seconds():
        return (await client.ask(2, "08:30", "clear", hop_limit=0, deadline_ms=3000)).seconds

    assert await eventually(seconds) == pytest.approx(60, rel=0.1)
