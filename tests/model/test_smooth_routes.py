"""Routes of short legs that one rider knows from 6 to 11 trips."""

import datetime as dt

import pytest

from bench.model.trip import Oracle, Road
from hivewise.api.trips import ask_trip
from hivewise.model.citymap import Segment
from hivewise.model.context import context_of, slot_of
from tests.model.test_confidence import commuted, trips
from tests.model.test_routes import at, covered

SMOOTH = commuted(trips(10, 5.5, 0.2))
TOO_WIDE = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue: so few passes cannot rule out stops (550)",
)


async def over(said, unknown=0, departs=None, next_hour=None):
    """A trip over legs of 60 m, one for each estimate and then the unknown ones."""
    route = [Segment(n, n, n + 1, 0, 0, 60, 4.3) for n in range(len(said) + unknown)]
    offered = {
        context_of(n, slot_of("weekday", hour, "clear")): [estimate]
        for n, own in enumerate(said)
        for hour, estimate in ((12, own), (13, next_hour or own))
    }
    return await ask_trip(route, departs or at(12, 20), "clear", Oracle(offered).ask_all)


@TOO_WIDE
@pytest.mark.parametrize("unknown", [0, 30])
async def test_many_legs_with_no_delay_rule_out_stops_on_each_other(unknown):
    trip = await over([SMOOTH] * (80 - unknown), unknown)
    assert trip.high_s < 1.5 * trip.seconds


@pytest.mark.parametrize("seconds", [[5, 5.5, 6, 5.2, 40, 50], trips(6, 22, 0.1)])
async def test_they_do_not_if_other_legs_stop_or_are_held_up(seconds):
    trip = await over([SMOOTH] * 76 + [commuted(seconds)] * 4)
    assert trip.high_s > trip.seconds + 8 * 76


async def test_smooth_legs_rule_out_no_lights_on_legs_that_nobody_knows():
    trip = await over([SMOOTH] * 40, unknown=10)
    assert trip.high_s > 50 * 5.5 + 7 * 40, "seven of ten lights are red, for 40 s each"


async def test_one_leg_as_long_as_a_ferry_keeps_the_whole_allowance():
    trip = await over([SMOOTH] * 79 + [commuted(trips(6, 125, 0.1))])
    assert trip.high_s > trip.seconds + 8 * 80


async def test_legs_of_three_trips_rule_out_nothing():
    trip = await over([commuted(trips(3, 5.5, 0.1))] * 80)
    assert trip.high_s > trip.seconds + 10 * 80


@pytest.mark.parametrize("road", [Road(4, 0.05, (20, 60)), Road(4, 0.025, (90, 150))])
async def test_a_route_still_allows_for_stops_so_rare_that_no_leg_shows_them(road):
    assert await covered(road, 1, 6, legs=20, mapped=True) > 0.7


async def test_the_allowance_does_not_leap_toward_an_hour_of_more_trips():
    known = commuted(trips(24, 5.5, 0.2))
    before, after = [
        await over([SMOOTH] * 20, 0, at(13) - dt.timedelta(seconds=early), known)
        for early in (1, 0)
    ]
    assert before.high_s == pytest.approx(after.high_s, rel=0.005)


@TOO_WIDE
@pytest.mark.parametrize(("count", "known", "unknown"), [(10, 12, 8), (4, 80, 0)])
async def test_a_route_with_no_lights_has_a_high_end_near_its_time(count, known, unknown):
    trip = await over([commuted(trips(count, 5.5, 0.2))] * known, unknown)
    assert trip.high_s < 1.5 * trip.seconds
