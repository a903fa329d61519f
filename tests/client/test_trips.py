"""A trip follows the clock, fills its gaps and says so."""

import asyncio
import datetime as dt
import math
from random import Random

import pytest

from hivewise import BadRequest, Reply
from hivewise.api.trips import CORRELATION, ask_trip
from hivewise.model.citymap import Segment
from hivewise.model.context import describe_slot, split
from tests.client.town import FREE_FLOW_S, answered, eventually, trips

FRIDAY_NIGHT = dt.datetime(2027, 1, 8, 23, 58)


async def trip_where_each_leg_takes(seconds, legs, spread=1.3):
    rounds = []

    def ask_all(contexts):
        rounds.append([(split(c)[0], *describe_slot(split(c)[1])[:2]) for c in contexts])
        reply = Reply(1, "answer", [], None, seconds, seconds / spread, seconds * spread)
        future = asyncio.Future()
        future.set_result(dict.fromkeys(contexts, reply))
        return future

    route = [Segment(n, n, n + 1, 0, 0, 100, 30) for n in range(legs)]
    return await ask_trip(route, FRIDAY_NIGHT, "rain", ask_all), rounds


async def test_legs_are_asked_together_for_the_hour_and_day_that_they_fall_in():
    trip, (asked,) = await trip_where_each_leg_takes(65, legs=3)
    assert [f"{leg.enters:%a %H:%M:%S}" for leg in trip.legs] == [
        "Fri 23:58:00",
        "Fri 23:59:05",
        "Sat 00:00:10",
    ]
    assert (2, "weekend", 0) in asked


async def test_a_trip_far_slower_than_expected_asks_again_for_the_later_hour():
    trip, (_, again) = await trip_where_each_leg_takes(600, legs=2)
    assert again == [(1, "weekend", 0)]
    assert not trip.degraded


async def test_the_interval_covers_four_in_five_trips_of_correlated_legs():
    trip, _ = await trip_where_each_leg_takes(60, legs=40, spread=math.exp(1.2816 * 0.25))
    random, inside = Random(1), 0
    for _ in range(2000):
        shared = random.gauss(0, 0.25 * CORRELATION**0.5)
        own = 0.25 * (1 - CORRELATION) ** 0.5
        seconds = sum(60 * math.exp(shared + random.gauss(0, own)) for _ in range(40))
        inside += trip.low_s <= seconds <= trip.high_s
    assert inside / 2000 == pytest.approx(0.8, abs=0.03)


async def test_refused_legs_are_filled_and_the_total_says_so(town, box):
    node, expert = box
    await expert.observe(trips(2, seconds=45, weather="clear") + trips(4))
    _, phone = await town.start("phone", seeds=(node.peer,))
    await answered(phone, 4)

    async def zone_is_kept():
        return (await phone.ask(2, "08:10", "rain", deadline_ms=2000)).nearby

    await eventually(zone_is_kept)
    trip = await phone.trip([1, 2, 3, 1], "08:10", "rain", deadline_ms=5000)
    assert [leg.source for leg in trip.legs] == ["answer", "nearby", "free_flow", "answer"]
    assert (trip.from_nearby, trip.from_free_flow, trip.degraded) == (1, 1, True)
    assert trip.seconds == pytest.approx(60 + 45 + FREE_FLOW_S + 60, rel=0.03)
    for segments, cause in [([], "1 to 500"), ([1] * 501, "1 to 500"), ([1, 999], "segment 999")]:
        with pytest.raises(BadRequest, match=cause):
            await phone.trip(segments, "08:10", "rain", deadline_ms=5000)
