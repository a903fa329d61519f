"""A trip follows the clock, fills its gaps and says so."""

import datetime as dt
import math
from random import Random
from statistics import median
from zoneinfo import ZoneInfo

import pytest

from hivewise import BadRequest, Reply
from hivewise.api.replies import Consensus, Nearby
from hivewise.api.sums import CORRELATION
from hivewise.api.trips import ask_trip
from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import Segment
from hivewise.model.context import describe_slot, split
from tests.client.town import FREE_FLOW_S, answered, eventually, trips

FRIDAY_NIGHT = dt.datetime(2027, 1, 8, 23, 58)


async def trip_of(replies, departs=FRIDAY_NIGHT, calendar=USUAL, zone=dt.UTC):
    """One reply for each leg, whose free-flow time is 30 s. It rains."""
    rounds = []

    async def ask_all(contexts):
        rounds.append([(split(c)[0], *describe_slot(split(c)[1])[:2]) for c in contexts])
        return {context: replies[split(context)[0]] for context in contexts}

    route = [Segment(n, n, n + 1, 0, 0, 100, 30) for n in range(len(replies))]
    return await ask_trip(route, departs, "rain", ask_all, calendar, zone), rounds


def answer(seconds, spread=1.3, **more):
    return Reply(1, "answer", [], None, seconds, seconds / spread, seconds * spread, **more)


async def trip_where_each_leg_takes(seconds, legs):
    return await trip_of([answer(seconds)] * legs)


async def test_legs_are_asked_together_for_the_hour_and_day_that_they_fall_in():
    trip, (asked,) = await trip_where_each_leg_takes(65, legs=3)
    assert [f"{leg.enters:%a %H:%M:%S}" for leg in trip.legs] == [
        "Fri 23:58:00",
        "Fri 23:59:05",
        "Sat 00:00:10",
    ]
    assert (2, "weekend", 0) in asked


async def test_a_trip_far_slower_than_expected_asks_again_for_the_later_hour():
    trip, (_, again) = await trip_where_each_leg_takes(2400, legs=2)
    assert again == [(1, "weekend", 1)]
    assert not trip.degraded


async def test_a_trip_follows_the_citys_clock_through_a_change_and_its_calendar():
    departs, zone = dt.datetime(2027, 3, 28, 1, 55), ZoneInfo("Europe/Copenhagen")
    trip, rounds = await trip_of([answer(600)] * 2, departs, Calendar.of(["fri", "sat"]), zone)
    assert trip.legs[1].enters == dt.datetime(2027, 3, 28, 3, 5)
    assert rounds[-1] == [(1, "weekday", 3)]


async def test_the_interval_covers_four_in_five_trips_of_correlated_legs():
    trip, _ = await trip_of([answer(60, math.exp(1.2816 * 0.25))] * 40)
    random, inside = Random(1), 0
    for _ in range(2000):
        shared = random.gauss(0, 0.25 * CORRELATION**0.5)
        own = 0.25 * (1 - CORRELATION) ** 0.5
        seconds = sum(60 * math.exp(shared + random.gauss(0, own)) for _ in range(40))
        inside += trip.low_s <= seconds <= trip.high_s
    assert inside / 2000 == pytest.approx(0.8, abs=0.03)


async def test_a_long_trip_has_the_median_and_interval_of_legs_with_rare_delays():
    random = Random(1)

    def drive(legs):
        shared = random.gauss(0, 0.25 * CORRELATION**0.5)
        return sum(
            60
            * math.exp(shared + random.gauss(0, 0.25 * (1 - CORRELATION) ** 0.5))
            * (1 + random.expovariate(0.6) if random.random() < 0.03 else 1)
            for _ in range(legs)
        )

    one, whole = sorted(drive(1) for _ in range(4000)), [drive(40) for _ in range(2000)]
    trip, _ = await trip_of([Reply(1, "answer", [], None, one[2000], one[400], one[3600])] * 40)
    assert trip.seconds == pytest.approx(median(whole), rel=0.025)
    inside = sum(trip.low_s <= seconds <= trip.high_s for seconds in whole)
    assert inside / 2000 == pytest.approx(0.8, abs=0.03)


async def test_a_trip_of_one_leg_is_that_legs_consensus():
    trip, _ = await trip_of([answer(32, consensus=Consensus(4.1, 3.2, 5.9, 3))])
    assert (trip.seconds, trip.low_s, trip.high_s) == (4.1, 3.2, 5.9)


async def test_a_dry_time_is_lengthened_for_rain():
    def near(weather):
        nearby = Nearby("weekday", 22, weather, 60, 50, 75, "a", 1, 0.5)
        return Reply(1, "refusal", [], "unknown", nearby=nearby)

    trip, _ = await trip_of([near("clear"), near("rain"), near("snow")])
    dry, wet, white = (leg.seconds for leg in trip.legs)
    assert white < wet == 60 and 65 < dry < 75


async def test_a_leg_that_nobody_knows_takes_the_pace_of_the_others():
    unknown = Reply(1, "refusal", [], "unknown")
    alone, _ = await trip_of([unknown] * 5)
    assert 1.2 * alone.low_s < alone.seconds < alone.high_s / 1.2 and alone.seconds > 5 * 30
    jammed, _ = await trip_of([unknown, *[answer(90)] * 20])
    assert 75 < jammed.legs[0].seconds < 90
    rush, _ = await trip_of([unknown] * 5, FRIDAY_NIGHT.replace(hour=8))
    assert rush.seconds > 1.3 * alone.seconds


async def test_refused_legs_are_filled_and_the_total_says_so(town, box):
    node, expert = box
    await expert.observe(trips(2, seconds=45, weather="clear") + trips(4))
    _, phone = await town.start("phone", seeds=(node.peer,))
    await answered(phone, 4)

    async def zone_is_kept():
        return (await phone.ask(2, "08:10", "rain", deadline_ms=2000)).nearby

    await eventually(zone_is_kept)
    trip = await phone.trip([1, 2, 3, 4], "08:10", "rain", deadline_ms=5000)
    assert [leg.source for leg in trip.legs] == ["answer", "nearby", "free_flow", "answer"]
    assert (trip.from_nearby, trip.from_free_flow, trip.degraded) == (1, 1, True)
    first, nearby, guessed, last = (leg.seconds for leg in trip.legs)
    assert (first, nearby, last) == pytest.approx((60, 45 * 1.15, 60), rel=0.03)
    assert FREE_FLOW_S < guessed < first
    assert 1 < trip.seconds / (first + nearby + guessed + last) < 1.08
    for segments, cause in [([], "1 to 500"), ([1] * 501, "1 to 500"), ([1, 999], "segment 999")]:
        with pytest.raises(BadRequest, match=cause):
            await phone.trip(segments, "08:10", "rain", deadline_ms=5000)


async def test_one_call_gives_several_departures(box):
    _, client = box
    await client.observe(trips(3, 40, hour=7) + trips(3, 80))
    trip = await client.trip([3], "07:30", "rain", deadline_ms=5000, also_at=["08:00", "08:30"])
    assert [one.seconds for one in (trip, *trip.also)] == pytest.approx([40, 57, 80], rel=0.03)
    for also_at, cause in [(["8"], "HH:MM"), ("08:00", "list"), (["08:00"] * 3000, "departures")]:
        with pytest.raises(BadRequest, match=cause):
            await client.trip([3], "07:30", "rain", deadline_ms=5000, also_at=also_at)
