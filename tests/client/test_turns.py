"""A turn's queue holds up only the routes that take that turn, on running nodes."""

import datetime as dt
from random import Random

import pytest

from hivewise import Observation
from tests.client.test_processes import founded, lay_a_street, mornings
from tests.client.town import eventually

STRAIGHT, TURNING = {1: 40, 2: 40, 3: 40}, {1: 40, 2: 100, 50: 40}
RIDERS = {
    "three turn and two do not": [[TURNING] * 40] * 3 + [[STRAIGHT] * 20] * 2,
    "the four most confident turn": [[TURNING] * 40] * 4 + [[STRAIGHT] * 12],
    "one takes both": [[TURNING, STRAIGHT, TURNING] * 15],
}


def commutes(routes, random):
    for time, route in zip(mornings(len(routes) + 1), routes, strict=False):
        for segment, typical_s in route.items():
            seconds = typical_s * random.lognormvariate(0, 0.15)
            yield Observation(segment, time, "clear", seconds)
            time += dt.timedelta(seconds=seconds)


@pytest.mark.long
@pytest.mark.parametrize("riders", RIDERS)
async def test_each_route_takes_the_time_of_those_who_drive_it(town, riders):
    lay_a_street(town, 500, 36)
    with (town.folder / "segments.csv").open("a") as file:
        file.write("50,3,60,1250,500,500,36\n")
    random, (_, box, seeds) = Random(4), await founded(town)
    for n, routes in enumerate(RIDERS[riders]):
        _, rider = await town.spawn(town.configure(f"rider-{n}", seeds=seeds, hide_ends=False))
        await rider.observe(list(commutes(routes, random)))
    _, asker = await town.spawn(town.configure("asker", seeds=seeds))

    async def both_are_vouched_for():
        routes = [*STRAIGHT], [*TURNING]
        asked = [await asker.trip(route, "08:10", "clear", deadline_ms=3000) for route in routes]
        return not any(trip.degraded for trip in asked)

    await eventually(both_are_vouched_for)
    for client in asker, box, rider:
        for route in STRAIGHT, TURNING:
            trip = await client.trip([*route], "08:10", "clear", deadline_ms=3000)
            assert trip.seconds == pytest.approx(sum(route.values()), rel=0.1)
