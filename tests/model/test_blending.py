"""From one hour's times to the next's, where a road has stops."""

import datetime as dt
from itertools import pairwise

import pytest
from msgspec.structs import replace

from bench.model.trip import Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.context import context_of, slot_of
from hivewise.model.estimate import Stops
from hivewise.model.stops import times_with
from tests.model.test_consensus import expert
from tests.model.test_routes import ROUTE, at, offering


def stopping(share, wait_s, spread):
    stops = Stops(share, wait_s, wait_s / 4, 2.3, spread)
    seconds, low_s, high_s = times_with(stops)
    return replace(expert(seconds, 24), low_s=low_s, high_s=high_s, stops=stops)


async def times(route, hours, first, *others):
    trip = await ask_trip(route, first, "clear", offering(hours).ask_all, also_at=others)
    return [(one.seconds, one.low_s, one.high_s) for one in (trip, *trip.also)]


HOURS = {
    "half stop": {8: stopping(0.5, 311.0, 0.05), 9: stopping(0.57, 12.0, 0.26)},
    "a tenth stop": {8: stopping(0.1, 364.0, 0.11), 9: stopping(0.5, 38.0, 0.28)},
    "past a half": {8: stopping(0.4, 30.0, 0.1), 9: stopping(0.6, 30.0, 0.1)},
}


@pytest.mark.parametrize("legs", [1, 2])
@pytest.mark.parametrize("name", HOURS)
async def test_no_time_leaps_within_a_second(name, legs):
    second = dt.timedelta(seconds=1)
    for minutes in range(0, 61, 5):
        now = at(8, 30) + dt.timedelta(minutes=minutes)
        three = await times(ROUTE[:legs], HOURS[name], now - second, now, now + second)
        assert all(two == pytest.approx(one, rel=0.02) for one, two in pairwise(three)), three


@pytest.mark.parametrize("name", HOURS)
async def test_a_legs_interval_lies_between_those_of_its_hours(name):
    minutes = [at(8, 30) + dt.timedelta(minutes=n) for n in range(61)]
    for series in zip(*await times(ROUTE[:1], HOURS[name], *minutes), strict=True):
        assert {min(series), max(series)} == {series[0], series[-1]}, series


async def test_a_road_with_no_free_flow_time_comes_to_meet_an_answered_hour():
    route = [replace(ROUTE[0], free_flow_s=0.0)]
    before, after = await times(route, {7: expert(37.0)}, at(7) - dt.timedelta(seconds=1), at(7))
    assert before == pytest.approx(after, rel=0.02), (before, after)


async def test_a_trip_with_stops_on_two_legs_lies_between_its_hours():
    """Each journey does. Their median need not: here 44% meet some of the long wait."""
    ask_all = offering({8: stopping(0.25, 300.0, 0.1), 9: stopping(0.6, 12.0, 0.1)}, ROUTE).ask_all
    trip = await ask_trip(ROUTE[:2], at(9), "clear", ask_all, also_at=[at(8, 30), at(9, 30)])
    eight, nine = trip.also
    assert nine.high_s < trip.high_s < eight.high_s
    assert eight.seconds < trip.seconds < nine.seconds + 0.01 * (eight.high_s - eight.low_s)


async def test_a_road_with_no_free_flow_time_keeps_a_nearby_hours_time():
    route = [replace(ROUTE[0], free_flow_s=0.0)]
    [(seconds, _, _)] = await times(route, {8: expert(520.0)}, at(7))
    assert seconds == 520


async def each_minute_from_eight(*legs):
    """Each leg is given as its estimates at 07, 08 and 09."""
    offered = {
        context_of(segment, slot_of("weekday", hour, "clear")): [said]
        for segment, hours in enumerate(legs)
        for hour, said in enumerate(hours, 7)
    }
    minutes, ask_all = [at(8, minute) for minute in range(21)], Oracle(offered).ask_all
    return (await ask_trip(ROUTE[: len(legs)], at(8), "clear", ask_all, also_at=minutes)).also


FREE, LIGHT, BRIDGE = expert(2.3, 24), stopping(0.25, 30.0, 0.06), stopping(0.751, 500.0, 0.06)


async def test_a_trip_with_stops_on_two_legs_is_no_quicker_than_either():
    for trip in await each_minute_from_eight([FREE, BRIDGE, BRIDGE], [LIGHT] * 3):
        assert all(trip.seconds > leg.seconds for leg in trip.legs)


async def test_a_trip_does_not_drop_when_a_later_leg_begins_to_lean_toward_stops():
    long_road = [replace(expert(1080.0, 24), low_s=1050.0, high_s=1110.0)] * 3
    trips = await each_minute_from_eight([FREE, BRIDGE, BRIDGE], long_road, [FREE, FREE, LIGHT])
    assert all(later.seconds > trip.seconds - 60 for trip, later in pairwise(trips))
