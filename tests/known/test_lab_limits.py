"""A run keeps every promise, and yet the checker cannot judge it."""

from random import Random

import pytest
from msgspec.structs import replace

from hivewise.lab.check import check_run
from hivewise.lab.check.run import CheckError
from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.sim.traffic import Traffic
from hivewise.lab.world import Device, write_world
from hivewise.model.citymap import CityMap, Segment
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared


def new_roads(seed):
    """Two maps that give these ids to different roads cannot be laid on each other for sure."""
    at, ids = Random(seed).uniform, range(200, 300)
    return [Segment(n, n, n + 1, at(0, 3700), at(3500, 5000), 250.0, 20.0) for n in ids]


@pytest.mark.long
@unless_spared("the checker does not know the roads that only another map has")
def test_a_box_files_an_offer_in_doubt_under_a_road_that_the_world_lacks(struck, tmp_path):
    devices = [Device(f"f{n}", "fog", 5000) for n in range(4)]
    devices += [Device(f"p{n}", "phone", 200, False) for n in range(6)]
    world = Traffic(1, devices, [Fault("pause", 1, 1, ("p0",))], 30).world(happening=[])
    write_world(world, tmp_path / "world")
    # The phones' midpoints lie 200 m east. Just there, the boxes have a new road.
    driven = [world.city.segments[road] for road in sorted({*world.observations.segment.tolist()})]
    beside = [
        Segment(n, 2 * n, 2 * n + 1, road.x + 200, road.y, 250.0, 20.0)
        for n, road in enumerate(driven if struck else [], start=900)
    ]
    maps = {
        "fog": CityMap([*world.segments, *new_roads(1), *beside]),
        "phone": CityMap(replace(r, x=r.x + 200) for r in [*world.segments, *new_roads(2)]),
    }

    def prepare(city):
        for device in devices:
            city.devices[device.name].city = maps[device.kind]
        city.expect_aliases({zone for one in maps.values() for zone in one.zone_of.values()})

    run = tmp_path / "run"
    simulate(tmp_path / "world", run, seed=1, router=Peer, prepare=prepare, waits=False)
    try:
        report = check_run(run)
    except CheckError as error:
        should("no such context" not in str(error), error)
        raise
    assert not report["promises"]["privacy"]["unpublished_confidence"]["count"]
