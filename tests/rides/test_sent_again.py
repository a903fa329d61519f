"""A ride that comes again is the same ride, whatever has become of the map."""

import datetime as dt
import sqlite3
from contextlib import closing
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from hivewise import Conflict
from hivewise.maps.building import build_after, match_roads
from hivewise.maps.mapfile import write_map
from hivewise.matching.course import finished
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.lines import STEPS, Line
from hivewise.node import rides
from tests.rides.grid import BLOCK_M, START, drive, place

LONG_AGO = START.replace(year=2024, day=1)


def avenue(junctions_m):
    """One street to the east, cut at those places."""
    roads, lines = [], {}
    for a, b in pairwise(sorted(junctions_m)):
        ends = [[round(d * STEPS) for d in place((x / BLOCK_M, 0))] for x in (a, b)]
        lines[id := 10_000 * a + b] = Line.of(*zip(*ends, strict=True), [1], [a, b])
        middle = project(*place(((a + b) / 2 / BLOCK_M, 0)))
        roads.append(Segment(id, a, b, *middle, b - a, (b - a) / 15))
    return CityMap(roads, geographic=True, lines=lines)


def spans_s(town, name):
    with closing(sqlite3.connect(town.folder / name / "data/observations.db")) as store:
        return sorted(store.execute("SELECT time / 1e6, time / 1e6 + seconds FROM trips"))


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(6))
async def test_each_moment_of_a_ride_is_stored_once_under_any_editions(town, seed):
    random, path = Random(seed), town.folder / "city.map"
    fixes = drive([(0.2, 0), (29.8, 0)], every_s=2, start=LONG_AGO)
    del fixes[(gap := random.randrange(250)) : gap + 40]
    junctions = set(range(random.choice([0, 3000]), 6001, 300))
    write_map(city := avenue(junctions), path)
    _, node = await town.start("node", map=path, kind=["fog", "phone"][seed % 2])
    for _ in range(6):
        before = spans_s(town, "node")
        ride = await node.ride(fixes, "car", id=[None, "mine"][seed % 3 == 0])
        stored = spans_s(town, "node")
        assert (ride.stored, ride.duplicates) == (len(stored) - len(before), len(before))
        assert sum(leg.seconds is not None for leg in ride.legs) == len(stored)
        assert all(later[0] > earlier[1] - 1 for earlier, later in pairwise(stored))
        some = random.sample(sorted(junctions)[1:-1], 3)
        junctions = random.choice([
            junctions | {x + 140 for x in some},
            junctions - {some[0]},
            junctions - {*some} | {x + 3 for x in some},
            junctions | set(range(0, min(junctions), 300)),
        ])  # fmt: skip
        source = avenue(junctions)
        write_map(city := build_after(city, source, match_roads(city, source, None, {})), path)
        await node.reload()


async def test_a_larger_map_adds_the_rest_of_a_ride(town):
    path, fixes = town.folder / "city.map", drive([(0.2, 0), (29.8, 0)], start=LONG_AGO)
    write_map(city := avenue(range(3000, 6001, 300)), path)
    _, node = await town.start("node", map=path)
    first, source = await node.ride(fixes), avenue(range(0, 6001, 300))
    write_map(build_after(city, source, match_roads(city, source, None, {})), path)
    await node.reload()
    again = await node.ride(fixes)
    assert (again.stored, again.duplicates) == (18 - first.stored, first.stored)
    assert await node.erase(journeys=[first.journey]) == 18


async def test_a_rides_name_is_of_no_use_to_someone_who_guesses_its_fixes(town, city_map):
    fixes = drive([(x, 0) for x in range(7)], start=LONG_AGO)
    nodes = [(await town.start(name, map=city_map))[1] for name in ("one", "other")]
    assert len({(await node.ride(fixes)).journey for node in nodes}) == 2


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("id", [None, "mine"])
async def test_a_ride_of_release_0_7_0_is_known_on_a_later_map(town, monkeypatch, id):
    path, fixes = town.folder / "city.map", drive([(0.2, 0), (14.8, 0)], start=LONG_AGO)
    write_map(city := avenue(range(0, 3001, 300)), path)
    _, node = await town.start("node", map=path)
    timed = [(fix.time.timestamp(), fix.lat, fix.lon) for fix in fixes]
    name = id or finished(rides.digests_of(timed, True, dt.UTC, b"")).journeys[-1]
    with monkeypatch.context() as former:
        former.setattr(rides, "leg_id", lambda *a, now=rides.leg_id: f"{now(*a)[:16]}-{a[2]}")
        await node.ride(fixes, id=name)
    source = avenue({*range(0, 3001, 300), 100, 1503} - {1500})
    write_map(build_after(city, source, match_roads(city, source, None, {})), path)
    await node.reload()
    with pytest.raises(Conflict):
        await node.ride(drive([(0.2, 0), (14.8, 0)], 30, start=LONG_AGO), id=name)
    again = await node.ride(fixes, id=id)
    assert (again.journey, again.stored, again.duplicates) == (name, 1, 8)


def test_times_with_no_offset_keep_their_digest_when_the_zone_is_corrected():
    fixes = [replace(fix, time=fix.time.replace(tzinfo=None)) for fix in drive([(0, 0), (3, 0)])]

    def name_in(hours):
        zone = dt.timezone(dt.timedelta(hours=hours))
        timed = [(fix.time.replace(tzinfo=zone).timestamp(), fix.lat, fix.lon) for fix in fixes]
        return finished(rides.digests_of(timed, False, zone, b"key")).journeys[0]

    assert name_in(0) == name_in(1)
