"""Routes whose roads are slow on the same days, by every degree, against a known truth."""

from collections import defaultdict
from datetime import timedelta
from random import Random

import pytest

from bench.model.trip import Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.context import context_of, slot_of
from hivewise.model.publishing import Model
from tests.known.issues import should, unless_spared
from tests.model.test_confidence import DAY, TODAY
from tests.model.test_routes import ROUTE, at

SLOT = slot_of("weekday", 8, "clear")


def journey(random, correlation, legs=20, lights=()):
    day = random.gauss(0, 0.25 * correlation**0.5)
    times = [40 * random.lognormvariate(day, 0.25 * (1 - correlation) ** 0.5) for _ in range(legs)]
    for leg in lights:
        times[leg] += random.uniform(60, 90) * (random.random() < 0.3)
    return times


def commute(random, days, *how):
    return [
        (context_of(leg.segment, SLOT), DAY - ago, seconds)
        for ago in range(days)
        for leg, seconds in zip(ROUTE, journey(random, *how), strict=False)
    ]


async def on_time_and_covered(days, riders, correlation, legs, lights=()):
    random, on_time, covered = Random(1), 0, 0
    for _ in range(20):
        offered = defaultdict(list)
        for _ in range(riders):
            model = Model.from_history(commute(random, days, correlation, legs, lights), TODAY)
            for context, said in model.estimates.items():
                offered[context].append(said)
        trip = await ask_trip(ROUTE[:legs], at(8, 10), "clear", Oracle(offered).ask_all)
        times = [sum(journey(random, correlation, legs, lights)) for _ in range(100)]
        on_time += sum(seconds <= trip.high_s for seconds in times)
        covered += sum(trip.low_s <= seconds <= trip.high_s for seconds in times)
    return on_time / 2000, covered / 2000


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("correlation", [0.2, 0.5, 0.7, 1])
@pytest.mark.parametrize(
    ("days", "riders", "legs", "lights"),
    [(60, 1, 20, ()), (15, 2, 20, ()), (20, 1, 4, ()), (30, 1, 20, range(0, 20, 3))],
)
async def test_it_is_on_time_and_covers_about_four_in_five(days, riders, legs, lights, correlation):
    on_time, covered = await on_time_and_covered(days, riders, correlation, legs, lights)
    assert on_time > 0.87 and 0.73 < covered < 0.9


@unless_spared("a road with stops says only whether those fall on the same days (1269)")
async def test_and_so_does_one_with_lights_on_every_road(struck):
    _, covered = await on_time_and_covered(30, 1, 1, 20, range(20 * struck))
    should(covered > 0.73, f"it covers {covered:.0%}")


def jams_in(model):
    return sum(said.jam for said in model.estimates.values())


@unless_spared("a road is compared with all the others of its hour, not with its route (1269)")
def test_roads_say_so_whatever_else_their_expert_times(struck):
    random = Random(1)
    others = [
        (context_of(1000 + road, SLOT), DAY - ago, 40 * random.lognormvariate(0, 0.15))
        for road in range(200 * struck)
        for ago in range(24)
    ]
    model = Model.from_history(commute(random, 24, 1) + others, TODAY)
    should(jams_in(model) >= len(ROUTE) / 2, "few of its roads say so")


@pytest.mark.parametrize("days", [6, 12, 24, 60])
def test_roads_that_vary_by_themselves_do_not_say_so(days):
    random = Random(days)
    assert not any(jams_in(Model.from_history(commute(random, days, 0), TODAY)) for _ in range(20))


def test_nor_do_roads_that_all_changed_at_once():
    random = Random(1)
    driven = [(c, day, s * (4 if day < DAY - 13 else 1)) for c, day, s in commute(random, 40, 0)]
    assert not jams_in(Model.from_history(driven, TODAY))


def test_nor_one_whose_fellows_are_withheld():
    driven, shared = commute(Random(1), 30, 1), ROUTE[0].segment
    assert not jams_in(Model.from_history(driven, TODAY, private=shared.__ne__))


def test_each_step_is_judged_as_it_would_be_at_midnight():
    random, model, seen = Random(1), Model(TODAY), set()
    driven = commute(random, 30, 0.5, len(ROUTE), range(0, 20, 3))
    random.shuffle(driven)
    for start in range(0, len(driven), 20):
        model.apply(step := model.learn(driven[start : start + 20], 1))
        stepped = {context for context, cell in step.cells.items() if not cell.waiting}
        assert not stepped & model.review(TODAY + timedelta(1), 2).cells.keys()
        seen |= {model.cells[context].jam for context in stepped}
    assert seen == {False, True}


def a_weekly_jam(road, agos):
    times = [(DAY - ago, (140 if ago % 5 == 2 else 40) + ago % 3) for ago in agos]
    return [(context_of(road, SLOT), *trip) for trip in times]


@pytest.mark.parametrize("rows", [60, 1])
def test_the_first_roads_of_a_jam_are_known_as_such_once_the_others_are_imported(rows):
    model = Model(TODAY)
    driven = [trip for road in range(3) for trip in a_weekly_jam(road, range(59, -1, -1))]
    for start in range(0, len(driven), rows):
        model.apply(model.learn(driven[start : start + rows], 1))
    assert jams_in(model) == 3


def test_but_new_trips_move_no_other_road():
    model, found = Model(TODAY - timedelta(60)), False
    for road in range(3):
        for ago in range(59, -1, -1):
            model.today = TODAY - timedelta(ago)
            model.apply(step := model.learn(a_weekly_jam(road, [ago]), 1))
            assert step.estimates.keys() <= {context_of(road, SLOT)}
            found = found or bool(jams_in(model))
    assert found


def imported(lights, jams):
    """A road at a time, and those with lights first."""
    random, model = Random(1), Model(TODAY)
    for road in range(1000, 1000 + lights):
        times = [(DAY - ago, 40 + 100 * (random.random() < 0.2) + ago % 3) for ago in range(60)]
        model.apply(model.learn([(context_of(road, SLOT), *trip) for trip in times], 1))
    for trips in jams:
        model.apply(model.learn(trips, 1))
    return model


@pytest.mark.parametrize("lights", [10, 60])
def test_so_are_those_that_come_after_many_roads_with_lights(lights):
    model = imported(lights, [a_weekly_jam(road, range(60)) for road in range(60)])
    assert all(model.estimates[context_of(road, SLOT)].jam for road in range(60))


@unless_spared("an import judges its roads again only when its jams have doubled (653)")
def test_and_so_is_a_road_that_the_jam_reaches_on_only_some_of_its_days(struck):
    random, late = Random(2), 0
    for share in (0.5, 0.6, 0.7) if struck else (1,):
        jams = [
            [(c, day, s if random.random() < share else 41) for c, day, s in trips]
            for trips in (a_weekly_jam(road, range(60)) for road in range(60))
        ]
        at_midnight = imported(30, jams).review(TODAY + timedelta(1), 2)
        late += sum(cell.jam for cell in at_midnight.cells.values())
    should(not late, f"{late} wait for midnight")
