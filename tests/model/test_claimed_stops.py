"""One expert says that nearly all of a road's time is a wait, and three others show none."""

import pytest
from msgspec.structs import replace

from bench.model.trip import Oracle
from hivewise.api.trips import ask_trip
from hivewise.model.consensus import weigh
from hivewise.model.context import context_of, slot_of
from hivewise.model.estimate import Stops
from tests.model.test_consensus import expert
from tests.model.test_routes import ROUTE, at

CLAIMED = Stops(0.9, 59, 1, 1, 0.1)


def panel(stops):
    return [expert(60), replace(expert(60, 96), stops=stops), expert(60), expert(60)]


async def route_with(stops, known):
    slot = slot_of("weekday", 8, "clear")
    oracle = Oracle({context_of(leg.segment, slot): panel(stops) for leg in known})
    return await ask_trip(ROUTE, at(8, 10), "clear", oracle.ask_all)


def test_one_expert_cannot_make_the_others_time_a_wait():
    pooled, _, _ = weigh(panel(CLAIMED))
    assert 50 < pooled.seconds < 70
    assert not pooled.stops or pooled.stops.share * pooled.stops.wait_s < 10, pooled.stops


@pytest.mark.parametrize("claimed", [CLAIMED, Stops(0.2, 40, 5, 58, 0.1)])
async def test_one_expert_s_stops_do_not_halve_a_route_s_interval(claimed):
    usual = await route_with(None, ROUTE)
    trip = await route_with(claimed, ROUTE)
    width = (trip.high_s - trip.low_s) / (usual.high_s - usual.low_s)
    assert trip.degraded or width > 0.7, f"it is {width:.0%} as wide"


@pytest.mark.parametrize("struck", [False, True])
async def test_one_expert_s_stops_do_not_set_the_pace_of_unknown_legs(struck):
    trip = await route_with(CLAIMED if struck else None, ROUTE[:10])
    assert trip.seconds > 1000, f"it takes {trip.seconds} s"
