"""Whole routes, from riders' trips through the model and the consensus to what an app reads."""

import datetime as dt
from collections import defaultdict
from itertools import pairwise
from random import Random
from statistics import fmean, median

import pytest

from bench.model.trip import ROADS_WITH_STOPS, Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import Segment
from hivewise.model.context import context_of, slot_distance, slot_of
from hivewise.model.publishing import Model
from tests.model.test_confidence import DAY, TODAY
from tests.model.test_consensus import expert

ROUTE = [Segment(n, n, n + 1, 0, 0, 500, 36) for n in range(20)]


def at(hour, minute=0, day=TODAY):
    return dt.datetime.combine(day, dt.time(hour, minute))


def knowing(seconds_by_hour, route=ROUTE):
    return Oracle(
        {
            context_of(leg.segment, slot_of("weekday", hour, "clear")): [expert(seconds)]
            for leg in route
            for hour, seconds in seconds_by_hour.items()
        }
    )


@pytest.mark.parametrize("name", ROADS_WITH_STOPS)
async def test_recurring_stops_are_part_of_a_road_and_of_a_route(name):
    road, random = ROADS_WITH_STOPS[name], Random(name)
    contexts = [context_of(leg.segment, slot_of("weekday", 8, "clear")) for leg in ROUTE]
    samples = [(context, DAY - ago) for context in contexts for ago in range(40)]
    riders = [
        Model.from_history([(*s, road.drive(random)) for s in samples], TODAY) for _ in range(3)
    ]
    said = [e for rider in riders for e in rider.estimates.values()]
    assert 0.7 < fmean(e.low_s <= road.drive(random) <= e.high_s for e in said * 30) < 0.9

    oracle = Oracle({c: [rider.estimates[c] for rider in riders] for c in contexts})
    for legs in (1, 3) if "ferry" in name else (1, 3, 20):
        trips = [
            await ask_trip(random.sample(ROUTE, legs), at(8, 5), "clear", oracle.ask_all)
            for _ in range(10)
        ]
        real = [sum(road.drive(random) for _ in range(legs)) for _ in range(300)]
        assert 0.7 < fmean(t.low_s <= s <= t.high_s for t in trips for s in real) < 0.9
    if legs == 20:
        assert trips[0].seconds == pytest.approx(median(real), rel=0.1)


@pytest.mark.parametrize(
    ("name", "riders", "days", "roads"),
    [
        ("a crossing", 1, 12, 400),
        ("a crossing", 2, 12, 200),
        ("a light, any wait", 30, 12, 60),
        ("a ferry", 4, 8, 200),
        ("a light, 2 in 3", 20, 6, 100),
        ("a long road's light", 4, 6, 200),
        ("a light, any wait", 4, 8, 200),
    ],
)
async def test_a_route_allows_for_the_stops_that_riders_of_few_trips_missed(
    name, riders, days, roads
):
    road, random, offered = ROADS_WITH_STOPS[name], Random(name), defaultdict(list)
    city = [Segment(n, n, n + 1, 0, 0, 14 * road.moving_s, road.moving_s) for n in range(roads)]
    contexts = [context_of(leg.segment, slot_of("weekday", 8, "clear")) for leg in city]
    for _ in range(riders):
        samples = [(c, DAY - ago, road.drive(random)) for c in contexts for ago in range(days)]
        for context, estimate in Model.from_history(samples, TODAY).estimates.items():
            offered[context].append(estimate)
    ask_all = Oracle(offered).ask_all
    trips = [
        await ask_trip(random.sample(city, 20), at(8, 10), "clear", ask_all) for _ in range(60)
    ]
    real = [sum(road.drive(random) for _ in range(20)) for _ in range(1000)]
    assert 0.7 < fmean(t.low_s <= s <= t.high_s for t in trips for s in real) < 0.9
    one = await ask_trip(city[:1], at(8, 30), "clear", ask_all)
    assert one.high_s == pytest.approx(one.legs[0].high_s, abs=0.011)


@pytest.mark.parametrize("departs", [at(3, day=dt.date(2027, 1, 10)), at(3), at(13), at(21)])
async def test_a_quiet_hour_is_not_filled_from_a_distant_rush(departs):
    blind = await ask_trip(ROUTE, departs, "clear", Oracle({}).ask_all)
    filled = await ask_trip(ROUTE, departs, "clear", knowing({8: 72}).ask_all)
    assert (filled.seconds, filled.low_s, filled.from_free_flow) == (blind.seconds, blind.low_s, 20)
    quick = await ask_trip(ROUTE, departs, "clear", knowing({8: 30}).ask_all)
    assert [leg.seconds for leg in quick.legs] == [30] * 20


def test_a_like_hour_stands_in_before_a_closer_rush():
    noon, rush, evening = (slot_of("weekday", hour, "clear") for hour in (11, 8, 19))
    assert slot_distance(noon, evening) < slot_distance(noon, rush)


@pytest.mark.parametrize("known", [{7: 60, 8: 90, 9: 50}, {8: 90}, {}])
async def test_times_change_smoothly_across_the_hour(known):
    minutes = [at(6) + dt.timedelta(minutes=n) for n in range(5 * 60)]
    ask_all = knowing(known).ask_all
    trip = await ask_trip(ROUTE[:1], minutes[0], "clear", ask_all, also_at=minutes[1:])
    seconds = [one.seconds for one in (trip, *trip.also)]
    assert all(0.97 < after / before < 1.03 for before, after in pairwise(seconds))
    assert [seconds[(hour - 6) * 60 + 30] for hour in known] == [*known.values()]
    assert seconds[90] < seconds[105] < seconds[120] or 7 not in known


async def test_several_departures_ask_for_each_context_once_and_match_separate_calls():
    oracle, asked = knowing({7: 60, 8: 200, 9: 50}), []

    async def ask_all(contexts):
        asked.extend(contexts)
        return await oracle.ask_all(contexts)

    first, *others = [at(7) + dt.timedelta(minutes=15 * n) for n in range(10)]
    trip = await ask_trip(ROUTE, first, "clear", ask_all, also_at=others)
    assert len(asked) == len(set(asked)) <= 5 * len(ROUTE)
    assert trip.also == [await ask_trip(ROUTE, one, "clear", oracle.ask_all) for one in others]


async def test_one_doubtful_leg_costs_only_its_share_of_the_time():
    oracle = knowing({8: 54}, ROUTE[1:])

    async def ask_all(contexts):
        replies = await oracle.ask_all(contexts)
        replies[context_of(1, slot_of("weekday", 8, "clear"))].degraded = True
        return replies

    trip = await ask_trip(ROUTE, at(8, 10), "clear", ask_all)
    assert trip.degraded and trip.vouched_share == 0.9
