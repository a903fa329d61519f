"""What the model does with facts that it is told: modes, the map's marks, and carried history."""

from contextlib import closing
from datetime import timedelta
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from bench.model import score
from bench.model.trip import ROADS_WITH_STOPS, Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import context_of, slot_of
from hivewise.model.plausibility import check_possible, is_possible
from hivewise.model.publishing import Model
from hivewise.node.store.store import Store
from tests.model.test_confidence import DAY, TODAY, commuted, daily, trips
from tests.model.test_routes import ROUTE, at
from tests.store.trips import MORNING, shown, trip

ROADS = {road.segment: road for road in ROUTE}
TRUTH = {"car": (50, 0.2), "bus": (80, 0.2), "bike": (110, 0.1), "walk": (370, 0.06)}


def context(segment=0, mode="car", hour=8):
    return context_of(segment, slot_of("weekday", hour, "clear", mode))


def told(times, where=0, *, last=DAY, carried=False):
    return [(where, day, seconds, True, carried, None) for _, day, seconds in daily(times, last)]


def published(samples, roads=ROADS):
    return Model.from_history(samples, TODAY, roads=roads).estimates


@pytest.mark.parametrize("mode", TRUTH)
async def test_each_mode_of_one_device_on_one_road_has_its_own_time_and_spread(mode):
    said = published(
        sample
        for each, (seconds, spread) in TRUTH.items()
        for road in ROADS
        for sample in told(trips(12, seconds, spread), context(road, each))
    )
    ask_all = Oracle({where: [one] for where, one in said.items()}).ask_all
    trip = await ask_trip(ROUTE, at(8, 5), "clear", ask_all, mode=mode)
    seconds, spread = TRUTH[mode]
    assert trip.legs[0].seconds == pytest.approx(seconds, rel=0.05)
    assert trip.seconds == pytest.approx(20 * seconds, rel=0.1)
    assert said[context(0, mode)].variance ** 0.5 == pytest.approx(spread, rel=0.25)


@pytest.mark.parametrize(("mode", "kmh"), [("car", 33), ("bus", 24), ("bike", 16), ("walk", 4.8)])
async def test_a_leg_that_nobody_knows_goes_at_its_modes_pace(mode, kmh):
    others = {context(0, other): [commuted(trips(12, 999))] for other in TRUTH if other != mode}
    trip = await ask_trip(ROUTE[:1], at(8, 30), "clear", Oracle(others).ask_all, mode=mode)
    assert 3.6 * 500 / trip.seconds == pytest.approx(kmh, rel=0.02) and trip.from_free_flow


async def test_a_cyclists_time_in_the_rush_stands_for_the_night():
    said = commuted(trips(12, 150, 0.05))
    ask_all = Oracle({context(0, "bike"): [said]}).ask_all
    assert (await ask_trip(ROUTE[:1], at(3), "rain", ask_all, mode="bike")).seconds == said.seconds


def test_a_walk_at_a_cars_pace_is_refused_except_on_a_ferry():
    with pytest.raises(ValueError, match=r"at least 59 s for mode walk.*driven"):
        check_possible(ROUTE[0], 40, "walk")
    assert is_possible(ROUTE[0], 40, "bike") and not is_possible(ROUTE[0], 12, "bike")
    assert is_possible(replace(ROUTE[0], ferry=True), 40, "walk")


@pytest.mark.parametrize("times", [trips(12, 45) + trips(48, 300, 0.08), [44, 330, 46, 390]])
def test_a_cars_queue_at_walking_pace_is_published(times):
    assert published(told(times))[0].high_s > 300
    assert all(untold.high_s < 100 for untold in published(daily(times)).values())


def test_untold_walks_are_still_withheld_beside_told_drives():
    drives = told(trips(20, 45, 0.1))
    walks = [(0, DAY - 3 * n, seconds) for n, seconds in enumerate(trips(7, 370, 0.05))]
    assert published(drives + walks) == published(drives)


@pytest.mark.parametrize("own_stops_s", [[180, 210, 240], [140, 330], [2400, 3000]])
@pytest.mark.parametrize("fact", [{"paused": True}, {"mode": "walk"}])
def test_deliveries_timers_and_walks_that_are_told_leave_the_cars_time(tmp_path, own_stops_s, fact):
    driven = [trip(s, 0, MORNING - timedelta(7 * n)) for n, s in enumerate(trips(4, 40, 0.05))]
    others = [replace(trip(seconds, 0, MORNING), **fact) for seconds in own_stops_s]
    with closing(Store(tmp_path, CityMap(ROUTE), TODAY)) as store:
        store.add([driven + others])
        said = shown(store)[driven[0].context]
    assert said.high_s < 50 and not said.stops


def test_waits_on_a_marked_ferry_are_not_taken_for_walks():
    ferry = Segment(0, 0, 1, 0, 0, 1680, 120, ferry=True)
    assert published(daily([118, 1100, 122, 120, 1400, 125]), {0: ferry})[0].stops


@pytest.mark.parametrize("mark", ["signal", "crossing", "ferry"])
@pytest.mark.parametrize("others", [3, 5, 12])
def test_one_long_wait_does_not_show_whatever_is_told(mark, others):
    roads, drives = {0: replace(ROUTE[0], **{mark: True})}, told(trips(others, 45, 0.1))
    assert published(drives + told([900]), roads) == published(drives, roads)


def test_carried_history_is_weaker_and_gives_way_to_the_roads_own():
    former = told(trips(30, 60, 0.1), last=DAY - 3, carried=True)
    weak, real = published(former)[0], published(told(trips(30, 60, 0.1)))[0]
    assert weak.seconds == pytest.approx(60, rel=0.03) and weak.count == 3
    assert weak.confidence < 0.7 * real.confidence and weak.high_s > real.high_s
    model = Model.from_history(former, TODAY)
    for seconds in (90, 92):
        model.apply(model.learn(told([seconds]), 2))
        assert model.estimates[0] == weak
    assert model.learn(told([94]), 3).estimates[0].seconds == pytest.approx(92, rel=0.03)


@pytest.mark.parametrize(("own", "later"), [(3, 10), (3, 40), (40, 15)])
def test_but_not_if_it_goes_on_after_that_has_ended(own, later):
    old = told(trips(own, 160, 0.05), last=DAY - later)
    said = published(old + told(trips(later, 40, 0.05), carried=True))[0]
    assert said.seconds == pytest.approx(40, rel=0.2)


@pytest.mark.parametrize("idle_days", [0, 6])
def test_nor_does_it_count_while_the_roads_own_trips_go_on(idle_days):
    own = told(trips(40, 40, 0.05), last=DAY - idle_days)
    carried = [trip for n in range(3) for trip in told(trips(40, 120 + n, 0.05), carried=True)]
    assert published(own + carried)[0].seconds == pytest.approx(40, rel=0.05)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("kind", ROADS_WITH_STOPS)
async def test_the_maps_marks_make_up_for_the_lone_stops_that_riders_hide(kind):
    cases = [score.with_stops(kind, (4, 4), 20, True, True, seed) for seed in range(5, 9)]
    _, error, _, cover, *_ = np.mean([await score.judged(case) for case in cases], 0)
    assert error < 0.1 and cover > 0.7


@pytest.mark.parametrize(("count", "known", "unknown"), [(10, 80, 0), (10, 50, 30), (4, 80, 0)])
async def test_a_route_has_no_lights_if_a_map_that_marks_them_shows_none(count, known, unknown):
    route = [Segment(n, n, n + 1, 0, 0, 60, 4.3) for n in range(known + unknown)]
    ask_all = Oracle({context(n): [commuted(trips(count, 5.5))] for n in range(known)}).ask_all
    trip = await ask_trip(route, at(8, 20), "clear", ask_all, marks_stops=True)
    assert trip.high_s < 1.3 * trip.seconds


async def test_unknown_legs_wait_at_the_signals_that_the_map_marks():
    async def seconds(route):
        return (await ask_trip(route, at(3), "clear", Oracle({}).ask_all, marks_stops=True)).seconds

    more_s = await seconds([replace(road, signal=True) for road in ROUTE]) - await seconds(ROUTE)
    assert 10 < more_s / len(ROUTE) < 16


def slow_when(is_slow, days=20):
    random = Random(1)
    return [
        (context(road), DAY - ago, (135 if is_slow(ago) else 45) * random.lognormvariate(0, 0.1))
        for road in ROADS
        for ago in range(days)
    ]


@pytest.mark.parametrize("days", [6, 20, 60])
def test_lights_are_no_jam(days):
    random = Random(days)
    said = published(slow_when(lambda _: random.random() < 0.3, days)).values()
    assert any(one.stops for one in said) and not any(one.jam for one in said)


def test_a_jam_whose_roads_are_learned_one_by_one_shows_at_midnight():
    model, driven = Model(TODAY), slow_when(lambda ago: ago % 5 == 2)
    for road in ROADS:
        model.apply(model.learn([sample for sample in driven if sample[0] == context(road)], 1))
    model.apply(model.review(TODAY + timedelta(1), 2))
    assert all(one.jam for one in model.estimates.values())


def test_withheld_roads_do_not_make_a_jam():
    model = Model.from_history(slow_when(lambda ago: ago % 5 == 2), TODAY, private=bool)
    assert model.estimates[context(0)].stops and not model.estimates[context(0)].jam


def test_a_step_is_judged_for_jams_among_all_roads_as_it_would_be_at_midnight():
    random, model = Random(1), Model(TODAY)
    driven = slow_when(lambda ago: ago % 5 == 2 or random.random() < 0.15, 30)
    random.shuffle(driven)
    seen = set()
    for start in range(0, len(driven), 20):
        model.apply(step := model.learn(driven[start : start + 20], 1))
        stepped = {context for context, cell in step.cells.items() if not cell.waiting}
        moved = model.review(TODAY + timedelta(1), 2).cells
        assert not [context for context in stepped & moved.keys() if moved[context].evidence.waits]
        seen |= {model.cells[context].jam for context in stepped}
    assert seen == {False, True}
