"""Routes on coarse answers: their spread is learned, and a rush stays in its own hours."""

import datetime as dt
from random import Random
from statistics import fmean, median

import pytest

from bench.model.coarse import CoarseOracle
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import context_of, slot_of
from hivewise.model.paces import pace_of
from hivewise.model.publishing import Model
from tests.known.issues import should, unless_spared

MONDAY = dt.date(2027, 1, 4)
ROADS = [Segment(n, n, n + 1, 100 * n, 0, 120, 9) for n in range(40)]
CITY = CityMap(ROADS)


async def asked(trips, hours, date=MONDAY):
    """A route of 40 roads at each of the hours. `trips` are a box's roads, hours and seconds."""
    samples = [
        (context_of(road, slot_of("weekday", hour, "clear")), day, s, True, False, None)
        for road, hour, s in trips
        for day in [MONDAY.toordinal() - 3 - hour % 5]
    ]
    oracle = CoarseOracle(CITY, [(Model.from_history(samples, MONDAY, roads=CITY.segments), True)])
    times = [dt.datetime.combine(date, dt.time(hour, 20)) for hour in hours]
    return [await ask_trip(ROADS, t, "clear", oracle.with_coarse, marks_stops=True) for t in times]


async def said_and_later(waiting):
    """Twelve trips in as many hours, on which this share of the passes wait at a junction."""
    random = Random(1)

    def drive():
        pace = random.lognormvariate(0, 0.1)
        moving_s = [10.8 * pace * random.lognormvariate(0, 0.15) for _ in ROADS]
        return [s + (random.random() < waiting) * random.uniform(10, 40) for s in moving_s]

    hours = 6, 9, 10, 11, 12, 13, 14, 15, 18, 19, 20, 21
    trips = [(road, hour, s) for hour in hours for road, s in enumerate(drive())]
    [trip] = await asked(trips, [12])
    assert {leg.rests_on for leg in trip.legs} == {"road"}
    return trip, [sum(drive()) for _ in range(300)]


@pytest.mark.parametrize("waiting", [0, 0.1, 0.25, 0.4])
async def test_a_route_is_on_time_nine_days_in_ten_however_its_roads_trips_spread(waiting):
    trip, later_s = await said_and_later(waiting)
    assert trip.seconds == pytest.approx(median(later_s), rel=0.1)
    assert fmean(seconds > trip.high_s for seconds in later_s) < 0.13


@unless_spared("a route on coarse answers is too wide where its roads' waits are apart (3382)")
async def test_and_does_not_leave_far_too_much_to_spare(struck):
    trip, later_s = await said_and_later(0.25 if struck else 0)
    should(trip.high_s < 1.2 * sorted(later_s)[270], trip.high_s)


@pytest.mark.parametrize("hours", [[7] * 6, [7, 8, 17], [12] * 6, [10, 12, 14]])
async def test_a_jam_in_busy_hours_slows_neither_its_road_nor_like_ones_at_night(hours):
    trips = [(road, hour, 45 + n) for road in range(0, 40, 2) for n, hour in enumerate(hours)]
    night, busy = await asked(trips, [3, hours[0]])
    assert max(leg.seconds for leg in night.legs) < 1.3 * 9
    usual_s = 9 * pace_of(slot_of("weekday", hours[0], "clear"))
    assert min(leg.seconds for leg in busy.legs[::2]) > 2 * usual_s


@pytest.mark.parametrize("hours", [(18, 18, 18, 18), (12, 14, 18, 19)])
async def test_a_weekday_s_jam_slows_no_road_at_dawn_on_sunday(hours):
    trips = [(road, hour, 45 + n) for road in range(0, 40, 2) for n, hour in enumerate(hours)]
    [dawn] = await asked(trips, [6], MONDAY + dt.timedelta(6))
    assert max(leg.seconds for leg in dawn.legs) < 1.3 * 1.2 * 9


@pytest.mark.parametrize(
    ("jammed", "day", "hour"), [(18, 6, 12), (18, 0, 6), (9, 0, 21), (15, 5, 15)]
)
async def test_nor_does_one_beside_the_rush_slow_quieter_hours(jammed, day, hour):
    trips = [(road, jammed, 45 + n) for road in range(0, 40, 2) for n in range(6)]
    [quiet] = await asked(trips, [hour], MONDAY + dt.timedelta(day))
    [busy] = await asked(trips, [jammed])
    usual_s = 9 * pace_of(slot_of("weekend" if day > 4 else "weekday", hour, "clear"))
    assert max(leg.seconds for leg in quiet.legs) < 1.33 * usual_s
    assert min(leg.seconds for leg in busy.legs[1::2]) > 2 * 9


@unless_spared("a jam counts in full in the other hours of its band (3603)")
async def test_nor_does_a_jam_before_midnight_slow_the_small_hours(struck):
    trips = [(road, 22 if struck else 21, 45 + n) for road in range(0, 40, 2) for n in range(6)]
    [night] = await asked(trips, [3])
    should(max(leg.seconds for leg in night.legs) < 1.33 * 9, night.seconds)


async def test_a_road_that_is_slow_at_night_too_stays_so():
    trips = [(road, hour, 45) for road in range(40) for hour in (1, 7, 12)]
    [night] = await asked(trips, [3])
    assert min(leg.seconds for leg in night.legs) > 3 * 9
