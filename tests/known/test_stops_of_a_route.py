"""Slow trips that a route adds up as if they were red lights, which anyone meets by chance."""

from itertools import chain
from random import Random

import pytest

from bench.model.trip import Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.context import context_of, slot_of
from hivewise.model.publishing import Model
from tests.known.issues import should, unless_spared
from tests.model.test_confidence import DAY, TODAY, commuted, trips
from tests.model.test_routes import ROUTE, at, offering


async def with_a_van(stops, legs, marked):
    """The trip of two cars and a van, and its time over that of the cars alone."""
    car, route = commuted(trips(5, 40, 0.07)), ROUTE[:legs]
    van = commuted([39, 41, 180, 210, 240]) if stops else car
    slot = slot_of("weekday", 8, "clear")
    oracle = Oracle({context_of(leg.segment, slot): [car, car, van] for leg in route})
    alone = await ask_trip(route, at(8, 10), "clear", offering({8: car}, route).ask_all)
    trip = await ask_trip(route, at(8, 10), "clear", oracle.ask_all, marks_stops=marked)
    return trip, trip.seconds / alone.seconds


@pytest.mark.parametrize("stops", [False, True])
@pytest.mark.parametrize(("legs", "marked"), [(20, False), (6, False), (20, True), (2, True)])
async def test_a_van_that_stops_does_not_slow_the_route_of_two_cars(legs, marked, stops):
    trip, slower = await with_a_van(stops, legs, marked)
    assert trip.degraded == (slower > 1.2)


@unless_spared("on a few unmarked roads, a rider's own stops may be lights (500)")
async def test_nor_a_short_route_on_a_map_with_no_marks(struck):
    trip, slower = await with_a_van(struck, 4, False)
    should(trip.degraded or slower < 1.2, f"it takes {trip.seconds} s")


@pytest.mark.parametrize("struck", [False, True])
async def test_a_route_that_is_jammed_one_day_a_week_takes_its_usual_time(struck):
    random, slot = Random(1), slot_of("weekday", 8, "clear")
    samples = [
        (context_of(leg.segment, slot), DAY - ago, seconds * random.lognormvariate(0, 0.12))
        for ago in range(20)
        for seconds in [135 if struck and ago % 5 == 2 else 45]
        for leg in ROUTE
    ]
    oracle = Oracle({c: [one] for c, one in Model.from_history(samples, TODAY).estimates.items()})
    trip = await ask_trip(ROUTE, at(8, 10), "clear", oracle.ask_all)
    should(trip.degraded or trip.seconds < 1.15 * 45 * len(ROUTE), f"it takes {trip.seconds} s")


@pytest.mark.parametrize(("days", "legs"), [(60, 2), (20, 3), (20, 8), (10, 6), (10, 20)])
async def test_and_the_same_in_whatever_order_its_roads_were_imported(days, legs):
    times = [(DAY - ago, (140 if ago % 5 == 2 else 40) + ago % 3) for ago in range(days)]
    route, slot, found = ROUTE[:legs], slot_of("weekday", 8, "clear"), set()
    roads = [[(context_of(leg.segment, slot), *trip) for trip in times] for leg in route]
    for batches in [list(chain(*roads))], roads, roads[::-1], Random(1).sample(roads, legs):
        model = Model(TODAY)
        for batch in batches:
            model.apply(model.learn(batch, 1))
        oracle = Oracle({context: [one] for context, one in model.estimates.items()})
        trip = await ask_trip(route, at(8, 10), "clear", oracle.ask_all)
        found.add((trip.seconds, trip.low_s, trip.high_s))
    assert len(found) == 1


@pytest.mark.parametrize("struck", [False, True])
async def test_a_route_whose_roads_are_slow_on_the_same_days_is_on_time(struck):
    random, slot = Random(1), slot_of("weekday", 8, "clear")

    def journey():
        day = random.lognormvariate(0, 0.25)
        return [40 * (day if struck else random.lognormvariate(0, 0.25)) for _ in ROUTE]

    samples = [
        (context_of(leg.segment, slot), DAY - ago, seconds)
        for ago in range(60)
        for leg, seconds in zip(ROUTE, journey(), strict=True)
    ]
    oracle = Oracle({c: [one] for c, one in Model.from_history(samples, TODAY).estimates.items()})
    trip = await ask_trip(ROUTE, at(8, 10), "clear", oracle.ask_all)
    on_time = sum(sum(journey()) <= trip.high_s for _ in range(1000)) / 1000
    should(on_time > 0.88, f"{on_time:.0%} are on time")
