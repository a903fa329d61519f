"""The calendar, times that are impossible for a road, and walks."""

from datetime import date, datetime
from random import Random
from statistics import median

import pytest

from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.citymap import Segment
from hivewise.model.context import context_of, describe_slot
from hivewise.model.plausibility import check_possible
from hivewise.model.publishing import Model
from tests.model.test_confidence import DAY, TODAY, daily, trips


def test_a_city_chooses_its_weekend_and_holidays():
    calendar = Calendar.of(["Fri", "sat"], [date(2027, 1, 5)])
    week = [datetime(2027, 1, day, 8) for day in range(4, 11)]
    days = [describe_slot(calendar.slot_at(time, "fog"))[0] for time in week]
    assert [n for n, kind in enumerate(days) if kind == "weekend"] == [1, 4, 5]
    assert days == [calendar.days_of(time.date()) for time in week]
    assert Calendar.of(["sun", "sat"]) == USUAL
    with pytest.raises(ValueError, match="'freitag' is not one of mon"):
        Calendar.of(["freitag"])


@pytest.mark.parametrize(
    ("length_m", "free_flow_s", "seconds", "cause"),
    [(500, 36, 45_000, "milliseconds"), (15, 1.1, 1400, "milliseconds"), (5000, 300, 45, "km/h")],
)
def test_a_wrong_unit_is_refused_with_its_cause(length_m, free_flow_s, seconds, cause):
    with pytest.raises(ValueError, match=cause):
        check_possible(Segment(1, 1, 2, 0, 0, length_m, free_flow_s), seconds)


def test_jams_red_lights_ferries_and_fast_drivers_are_possible():
    for length_m, free_flow_s, seconds in [
        (500, 36, 5400),
        (5, 0.4, 240),
        (333, 62, 8),
        (30, 2, 0.3),
        (50, 4, 2400),
        (0, 0, 5400),
    ]:
        assert check_possible(Segment(1, 1, 2, 0, 0, length_m, free_flow_s), seconds) is None


def published(seconds, length_m=500, free_flow_s=36):
    roads = {0: Segment(0, 1, 2, 0, 0, length_m, free_flow_s)}
    samples = [(0, day, s) for _, day, s in daily(seconds)]
    return Model.from_history(samples, TODAY, roads=roads).estimates.get(0)


@pytest.mark.parametrize("count", [3, 25])
@pytest.mark.parametrize("kmh", [3, 4.5, 7])
def test_walking_is_not_published(kmh, count):
    assert published(trips(count, 1800 / kmh, 0.08)) is None
    assert published(trips(count, 180 / kmh, 0.08), 50, 4) is None


def test_a_few_walks_are_not_published_though_rounding_makes_them_look_unsteady():
    assert published(trips(5, 400, 0.2)) is None


def test_jams_ferries_and_slow_streets_are_published():
    assert published(trips(25, 400, 0.4)) and published(trips(25, 2400, 0.05))
    assert published(trips(25, 400, 0.08), free_flow_s=180)


@pytest.mark.parametrize("walks", [6, 30])
def test_a_rider_who_sometimes_walks_publishes_the_drives(walks):
    said = published(trips(12, 60) + trips(walks, 400, 0.08))
    assert 55 < said.seconds < 65 and said.high_s < 90 and said.stops is None


def shows_stops(drives, slow, seconds, spread):
    """On how many of 100 roads, each with so many drives and slow trips."""
    random, shown = Random(1), 0
    for _ in range(100):
        times = [45 * random.lognormvariate(0, 0.1) for _ in range(drives)]
        times += [seconds * random.lognormvariate(0, spread) for _ in range(slow)]
        random.shuffle(times)
        shown += bool((said := published(times)) and said.stops)
    return shown


def test_a_drivers_few_uneven_jams_are_seldom_taken_for_walks():
    assert shows_stops(20, 5, 360, 0.35) >= 75


@pytest.mark.xfail(strict=True, reason="known issue: a queue on most days gives the same trips")
def test_a_rider_who_mostly_walks_at_an_uneven_pace_publishes_the_drives():
    assert shows_stops(12, 28, 360, 0.15) <= 2


def test_a_long_light_that_stops_most_cars_is_not_taken_for_walks():
    times = trips(8, 14, 0.1) + [114 + 2.5 * n for n in range(32)]
    Random(1).shuffle(times)
    assert published(times, 200, 14).seconds > 100


def test_walks_do_not_make_up_the_numbers_for_two_drives():
    assert not published(trips(2, 60) + trips(6, 400, 0.08))


def test_a_rider_who_took_to_walking_withdraws_the_road():
    model = Model(TODAY, roads={0: Segment(0, 1, 2, 0, 0, 500, 36)})
    model.apply(model.learn(daily(trips(30), TODAY.toordinal() - 12), 1))
    assert model.estimates
    model.apply(model.learn(daily(trips(12, 400, 0.08)), 2))
    assert not model.estimates and model.own_estimate(0) is None


ROAD = {0: Segment(0, 1, 2, 0, 0, 500, 36)}


@pytest.mark.parametrize(
    ("cars", "spread", "jammed"), [(30, 0.15, 4), (30, 0.05, 4), (30, 0.1, 2), (1, 0.15, 4)]
)
def test_a_queue_at_walking_pace_is_not_taken_for_walks(cars, spread, jammed):
    """It stands on so many days in five."""
    queue, free = (trips(60 * cars, seconds, spread) for seconds in (300, 45))
    for seconds in queue, free:
        Random(1).shuffle(seconds)
    samples = [
        (0, DAY - ago + car / 100, (queue if ago % 5 < jammed else free).pop())
        for ago in range(60)
        for car in range(cars)
    ]
    said = Model.from_history(samples, TODAY, roads=ROAD).estimates[0]
    assert said.stops.share == pytest.approx(jammed / 5, abs=0.1) and said.high_s > 300
    assert said.seconds == pytest.approx(median(s for *_, s in samples), rel=0.15)


@pytest.mark.parametrize("days", [20, 70, 200])
def test_a_walk_there_and_back_is_no_queue(days):
    walks = iter(trips(2 * days, 380, 0.06))
    samples = [(0, DAY - ago + way / 60, next(walks)) for ago in range(days) for way in (0, 1)]
    assert not Model.from_history(samples, TODAY, roads=ROAD).estimates


@pytest.mark.parametrize(("days", "share"), [(70, 1), (120, 0.8), (60, 0.7)])
def test_a_queue_is_known_though_few_of_each_days_cars_are_kept(days, share):
    random = Random(days)
    samples = [
        (0, DAY - ago + car / 100, seconds * random.lognormvariate(0, 0.1))
        for ago in range(days)
        for car in range(30)
        for seconds in [300 if random.random() < share else 45]
    ]
    assert Model.from_history(samples, TODAY, roads=ROAD).estimates[0].seconds > 250


def test_the_shortest_of_many_uneven_waits_are_not_walks():
    random = Random(1)
    assert all(published([45 + random.uniform(300, 1800) for _ in range(40)]) for _ in range(100))


@pytest.mark.parametrize(("ahead", "misdated"), [(2, set()), (14, {0}), (28, {0}), (56, {0})])
def test_trips_from_a_clock_that_was_weeks_ahead_are_misdated(ahead, misdated):
    days = [*range(DAY - 50, DAY - 8), *range(DAY + ahead - 8, DAY + ahead)]
    model = Model.from_history([(0, day, 60.0) for day in days], TODAY.fromordinal(DAY + ahead))
    model.apply(model.review(TODAY, 2))
    assert model.misdated() == misdated


def test_a_clock_that_is_behind_does_not_make_real_trips_misdated():
    model = Model.from_history([(0, DAY - ago, 60.0) for ago in range(90)], TODAY)
    model.apply(model.review(TODAY.fromordinal(DAY - 45), 2))
    assert not model.misdated()


def test_a_box_that_also_sees_passers_by_publishes_the_cars():
    samples = [(0, DAY - ago, s) for ago in range(12) for s in trips(12, 60) + trips(4, 400, 0.1)]
    said = Model.from_history(samples, TODAY, roads=ROAD).estimates[0]
    assert said.high_s < 90 and said.stops is None


@pytest.mark.parametrize(("drives", "walks"), [(1, 2), (2, 2), (1, 3), (2, 30)])
def test_too_few_drives_among_walks_are_not_mixed_with_them(drives, walks):
    assert published(trips(drives, 100, 0.05) + trips(walks, 400, 0.05)) is None


@pytest.mark.parametrize(("drives", "walks"), [(6, 42), (3, 60), (12, 6)])
def test_walks_are_not_counted_behind_a_time(drives, walks):
    said = published(trips(drives, 100, 0.1) + trips(walks, 400, 0.05))
    assert said.count <= drives and 85 < said.seconds < 115


@pytest.mark.parametrize("lone_s", [52, 56, 64, 68])
def test_walks_make_up_no_step(lone_s):
    model = Model(TODAY, roads=ROAD)
    model.apply(model.learn(daily(trips(6, 60, 0.01), DAY - 5), 1))
    before = dict(model.estimates)
    model.apply(model.learn(daily([390, 410, lone_s], DAY - 2), 2))
    assert model.estimates == before
    model.apply(model.learn(daily([70, 70]), 3))
    assert model.estimates != before


def test_a_map_that_gives_a_ferry_its_real_time_publishes_it():
    model = Model.from_history(daily(trips(12, 400, 0.05)), TODAY, roads=ROAD)
    model.roads = {0: Segment(0, 1, 2, 0, 0, 500, 380)}
    assert not model.estimates and model.review(TODAY, 2).estimates[0].count == 12


@pytest.mark.xfail(strict=True, reason="known issue: a ferry's first two waits look just the same")
def test_two_timers_left_running_are_not_read_as_a_ferry():
    assert published([*trips(6, 60), 2400, 3000]).stops is None


@pytest.mark.xfail(strict=True, reason="known issue: a rider who mostly walks gives the same trips")
def test_a_queue_as_steady_as_one_walker_is_published():
    assert published(trips(12, 45) + trips(48, 300, 0.08)).seconds > 200


def test_trips_on_a_road_that_is_off_the_map_make_no_step():
    model = Model(TODAY, roads=ROAD, private=lambda segment: segment not in ROAD)
    away = context_of(5, 0)
    model.apply(model.learn([(away, DAY - n, s) for n, s in enumerate([300, 305, 110])], 1))
    assert model.cells[away].waiting == 3


@pytest.mark.parametrize("waits_s", [(40, 90), (100, 180), (120, 300)])
@pytest.mark.parametrize("share", [0.2, 0.6, 0.7])
def test_a_walker_who_waits_at_the_lights_is_not_published(share, waits_s):
    random = Random(1)
    for _ in range(30):
        waits = [random.uniform(*waits_s) * (n < 20 * share) for n in range(20)]
        random.shuffle(waits)
        assert not published([58 * random.lognormvariate(0, 0.06) + s for s in waits], 80, 6)


@pytest.mark.parametrize("longest_s", [750, 1400, 1500, 3000])
def test_one_walk_or_one_long_wait_does_not_show(longest_s):
    said = published([longest_s, 78, 84, 80, 76, 83], 1000, 72)
    assert said == published([78, 84, 80, 76, 83], 1000, 72)
