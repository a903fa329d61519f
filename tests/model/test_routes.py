"""Whole routes, from riders' trips through the model and the consensus to what an app reads."""

import asyncio
import datetime as dt
from collections import defaultdict
from itertools import pairwise
from random import Random
from statistics import fmean, median

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from bench.model.trip import ROADS_WITH_STOPS, Oracle, Road
from hivewise.api.trips import ask_trip
from hivewise.cli.show import describe_trip
from hivewise.model.citymap import Segment
from hivewise.model.consensus import weigh
from hivewise.model.context import context_of, slot_distance, slot_of
from hivewise.model.publishing import Model
from hivewise.model.stops import mean_s
from tests.model.test_confidence import DAY, TODAY, commuted, trips
from tests.model.test_consensus import expert, honest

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
@pytest.mark.sweep(quick_every=5)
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


def offering(by_hour, route=ROUTE[:1]):
    slots = {slot_of("weekday", hour, "clear"): said for hour, said in by_hour.items()}
    return Oracle({context_of(leg.segment, s): [slots[s]] for leg in route for s in slots})


@settings(derandomize=True, database=None, deadline=None, max_examples=200)
@given(honest(), honest(), st.integers(0, 60))
def test_a_leg_between_two_hours_takes_a_time_between_theirs(eight, nine, minutes):
    departs = at(8, 30) + dt.timedelta(minutes=minutes)
    ask_all = offering({8: eight, 9: nine}).ask_all
    trip = asyncio.run(ask_trip(ROUTE[:1], departs, "clear", ask_all))
    least_s, most_s = sorted((eight.seconds, nine.seconds))
    assert 0.99 * least_s <= trip.seconds == trip.legs[0].seconds <= 1.01 * most_s


@pytest.mark.parametrize(("minute", "degraded"), [(25, False), (30, False), (35, True), (55, True)])
async def test_a_trip_that_leans_on_a_labelled_hour_is_degraded(minute, degraded):
    async def ask_all(contexts):
        replies = await knowing({8: 60, 9: 900}).ask_all(contexts)
        for context, reply in replies.items():
            reply.degraded = context == context_of(0, slot_of("weekday", 9, "clear"))
        return replies

    assert (await ask_trip(ROUTE[:1], at(8, minute), "clear", ask_all)).degraded == degraded


async def test_each_departure_is_printed_with_its_own_labels():
    trip = await ask_trip(ROUTE[:3], at(8, 20), "clear", knowing({8: 60}).ask_all, also_at=[at(3)])
    first, later = describe_trip(trip).split("At 03:00")
    assert "degraded" not in first and "degraded" in later and "3 of 3 legs filled" in later


@pytest.mark.parametrize("jammed", [12, 25])
async def test_a_quiet_hour_is_not_filled_from_a_rush_that_is_published_as_stops(jammed):
    rush = commuted(trips(30 - jammed, 33, 0.1) + trips(jammed, 180, 0.1))
    night = await ask_trip(ROUTE, at(3), "clear", offering({8: rush}, ROUTE).ask_all)
    assert rush.stops and night.seconds < 1.2 * 36 * len(ROUTE)


@pytest.mark.parametrize("ferries", [1, 2])
async def test_a_route_of_lights_and_a_ferry_takes_a_time_that_real_trips_take(ferries):
    random = Random(1)
    roads = [Road(40, 1 / 3, (25, 35))] * 10 + [Road(40, 0.2, (2000, 2800))] * ferries
    known = {
        context_of(n, slot_of("weekday", hour, "clear")): [said]
        for n, road in enumerate(roads)
        for said in [commuted([road.drive(random) for _ in range(96)])]
        for hour in (8, 9, 10)
    }
    trip = await ask_trip(ROUTE[: len(roads)], at(8, 10), "clear", Oracle(known).ask_all)
    real = sorted(sum(road.drive(random) for road in roads) for _ in range(2000))
    assert (trip.low_s, trip.seconds, trip.high_s) == pytest.approx(
        (real[200], real[1000], real[1800]), rel=0.12
    )


async def covered(road, riders, days, legs, mapped=False, plain=0, **marks):
    """The share of real trips in the intervals of routes over such roads.

    Each rider also knows so many `plain` roads, which have no stops. The map gives each of the
    others these `marks`.
    """
    random, offered = Random(riders), defaultdict(list)
    city = [
        Segment(n, n, n + 1, 0, 0, 14 * road.moving_s, road.moving_s, **marks) for n in range(100)
    ]
    contexts = [context_of(leg.segment, slot_of("weekday", 8, "clear")) for leg in city]
    roads = {leg.segment: leg for leg in city if mapped}
    for _ in range(riders):
        samples = [(c, DAY - ago, road.drive(random)) for c in contexts for ago in range(days)]
        samples += [
            (context_of(len(city) + n, 0), DAY - ago, road._replace(share=0).drive(random))
            for n in range(plain)
            for ago in range(days)
        ]
        for context, estimate in Model.from_history(samples, TODAY, roads=roads).estimates.items():
            offered[context].append(estimate)
    oracle = Oracle(offered)
    oracle.roads, ask_all = roads, oracle.ask_all
    routes = [random.sample(city, legs) for _ in range(30)]
    said = [await ask_trip(route, at(8, 10), "clear", ask_all) for route in routes]
    real = [sum(road.drive(random) for _ in range(legs)) for _ in range(500)]
    return fmean(t.low_s <= s <= t.high_s for t in said for s in real)


@pytest.mark.sweep(quick_every=7)
@pytest.mark.parametrize(("riders", "days"), [(1, 4), (4, 4), (20, 4), (1, 6)])
@pytest.mark.parametrize("name", [name for name in ROADS_WITH_STOPS if name != "a ferry"])
async def test_a_route_allows_for_lights_that_so_few_trips_cannot_show(name, riders, days):
    assert await covered(ROADS_WITH_STOPS[name], riders, days, legs=20) > 0.7


@pytest.mark.parametrize(("riders", "days"), [(1, 4), (20, 4), (1, 6)])
async def test_that_does_not_make_an_ordinary_routes_interval_cover_everything(riders, days):
    assert 0.77 < await covered(Road(40, 0, (0, 0)), riders, days, legs=1) < 0.9


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("name", "riders", "days", "legs"),
    [
        ("a ferry", 4, 6, 20),
        ("a ferry", 4, 8, 1),
        ("a ferry", 4, 8, 20),
        ("a ferry", 20, 6, 20),
        ("a crossing", 20, 7, 20),
    ],
)
async def test_a_route_allows_for_waits_that_riders_took_for_walks(name, riders, days, legs):
    assert await covered(ROADS_WITH_STOPS[name], riders, days, legs, mapped=True) > 0.7


async def test_an_unknown_road_may_be_one_whose_red_light_was_taken_for_walks():
    short = await ask_trip([Segment(0, 0, 1, 0, 0, 56, 4)], at(3), "clear", Oracle({}).ask_all)
    long = await ask_trip(ROUTE[:1], at(3), "clear", Oracle({}).ask_all)
    assert short.seconds == 4 and short.high_s > 44 and long.high_s < 2 * long.seconds


@pytest.mark.parametrize(
    ("share", "known", "least_s", "most_s"),
    [(0, 12, 0, 0), (0.05, 12, 0, 20), (0, 0, 0, 25), (0.6, 12, 50, 100)],
)
async def test_unknown_short_legs_get_lights_as_the_known_legs_have(share, known, least_s, most_s):
    random, road = Random(1), Road(4, share, (20, 60))
    said = commuted([road.drive(random) for _ in range(96)])

    async def high_s(length_m):
        route = [Segment(n, n, n + 1, 0, 0, length_m, 4) for n in range(20)]
        ask_all = offering({8: said}, route[:known]).ask_all
        return (await ask_trip(route, at(8, 30), "clear", ask_all)).high_s

    # A red light is walking pace on the shorter road only.
    assert least_s <= await high_s(60) - await high_s(120) <= most_s


async def test_a_sole_riders_route_allows_for_lights_that_were_taken_for_walks():
    assert await covered(ROADS_WITH_STOPS["a light, 2 in 3"], 1, 6, legs=2, mapped=True) > 0.7


async def test_an_unknown_leg_does_not_leap_when_another_becomes_known_on_the_hour():
    route = [ROUTE[0], Segment(1, 1, 2, 0, 0, 90, 6), *ROUTE[2:4]]
    ask_all = offering({7: commuted(trips(3, 120))}, route[:1]).ask_all
    before, after = [
        await ask_trip(route, at(7) - dt.timedelta(seconds=early), "clear", ask_all)
        for early in (1, 0)
    ]
    assert (before.legs[0].source, after.legs[0].source) == ("free_flow", "answer")
    for one, two in zip(before.legs, after.legs, strict=True):
        assert (one.seconds, one.high_s) == pytest.approx((two.seconds, two.high_s), rel=0.01)
    assert (before.seconds, before.high_s) == pytest.approx((after.seconds, after.high_s), rel=0.02)


async def test_a_few_trips_on_green_and_red_add_more_than_their_middle_to_a_route():
    said = commuted([4, 44, 4, 44])
    route = await ask_trip(ROUTE, at(8, 20), "clear", offering({8: said}, ROUTE).ask_all)
    assert route.seconds / len(ROUTE) == pytest.approx(24, rel=0.12)


def test_a_rider_whose_few_trips_all_met_green_does_not_pull_down_the_consensus():
    green, both = commuted([4, 4.2, 3.9, 4.1]), commuted([4, 44, 4, 44])
    pooled, _, disputed = weigh([green, both, both])
    assert mean_s(pooled.stops) == pytest.approx(4 + 40 * 4 / 12, rel=0.2) and not disputed


async def test_a_short_route_allows_for_a_crossing_that_four_trips_cannot_show():
    assert await covered(ROADS_WITH_STOPS["a crossing"], 4, 4, legs=3) > 0.7


async def test_a_route_allows_for_lights_that_are_mostly_red_in_a_city_of_steady_roads():
    road = ROADS_WITH_STOPS["a light, 2 in 3"]
    assert await covered(road, 1, 4, legs=20, mapped=True, plain=900) > 0.7


UNSEEN = pytest.mark.xfail(strict=True, reason="a limit (80): a lone long wait must not show")


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("riders", "days", "legs"),
    [(20, 7, 1), (20, 7, 5), (20, 7, 20)]
    + [
        pytest.param(n, 4, legs, marks=UNSEEN if n == legs == 1 else [])
        for n in (1, 4, 20)
        for legs in (1, 5, 20)
    ],
)
async def test_a_route_allows_for_ferries_that_riders_of_few_trips_missed(riders, days, legs):
    assert await covered(ROADS_WITH_STOPS["a ferry"], riders, days, legs) > 0.7


@pytest.mark.parametrize("legs", [1, 5, 20])
async def test_a_route_allows_for_marked_ferries_that_a_sole_rider_missed(legs):
    assert await covered(ROADS_WITH_STOPS["a ferry"], 1, 4, legs, mapped=True, ferry=True) > 0.7


@pytest.mark.parametrize("others", [0, 2])
async def test_one_timer_left_running_changes_nothing_in_a_trip(others):
    async def trip_with(seconds):
        said = [commuted([*trips(3), *seconds]), *[commuted(trips(3, 62))] * others]
        context = context_of(0, slot_of("weekday", 8, "clear"))
        return await ask_trip(ROUTE[:1], at(8, 30), "clear", Oracle({context: said}).ask_all)

    assert await trip_with([3000]) == await trip_with([])


async def test_stops_that_one_of_two_riders_saw_stay_in_the_interval():
    assert await covered(ROADS_WITH_STOPS["a long road's light"], 2, 6, legs=2) > 0.75


async def test_a_leg_moves_by_ratios_toward_an_hour_whose_trips_all_stopped():
    mixed, slow = commuted(trips(8, 75, 0.1) + trips(4, 1500, 0.2)), expert(1840)
    ask_all = offering({8: slow, 9: mixed}).ask_all
    trip = await ask_trip(ROUTE[:1], at(9), "clear", ask_all)
    assert trip.seconds == pytest.approx((1840 * mixed.seconds) ** 0.5, rel=0.2)


async def test_delays_that_widen_a_legs_interval_are_not_added_to_a_route_again():
    wide = commuted(trips(48, 60, 0.4))
    route = await ask_trip(ROUTE, at(8, 20), "clear", offering({8: wide}, ROUTE).ask_all)
    assert route.seconds == pytest.approx(
        len(ROUTE) * fmean(trips(48, wide.seconds, 0.4)), rel=0.02
    )


def test_two_riders_of_few_uneven_trips_do_not_outweigh_two_who_agree():
    steady = replace(expert(40.0, 3), low_s=38.0, high_s=42.0, confidence=0.99)
    box = commuted(trips(120, 40))
    vans = [commuted([factor * s for s in (45, 140, 330)]) for factor in (1, 0.93)]
    pooled, _, disputed = weigh([steady, box, *vans])
    assert disputed or pooled.seconds < 60


@pytest.mark.parametrize("reason", ["unknown", "expert_lost", "timeout", "busy", "catching_up"])
async def test_a_leg_that_leans_toward_a_lost_hour_is_labelled(reason):
    async def ask_all(contexts):
        replies = await knowing({7: 40}).ask_all(contexts)
        for reply in replies.values():
            reply.reason = reply.reason and reason
        return replies

    middle = await ask_trip(ROUTE[:1], at(7, 30), "clear", ask_all, also_at=[at(7, 54)])
    assert (middle.degraded, middle.vouched_share) == (False, 1)
    expected = (False, 1) if reason == "unknown" else (True, 0.6)
    assert (middle.also[0].degraded, middle.also[0].vouched_share) == expected


@pytest.mark.parametrize(("modes", "share"), [(("car",), 1), (("bike", "walk"), 0.5)])
async def test_a_road_that_the_map_bars_to_the_trips_mode_is_not_vouched_for(modes, share):
    route = [ROUTE[0], Segment(1, 1, 2, 0, 0, 500, 36, modes=modes)]
    trip = await ask_trip(route, at(8, 30), "clear", knowing({8: 40}).ask_all)
    assert (trip.vouched_share, trip.degraded, trip.legs[1].seconds) == (share, share < 1, 40)
