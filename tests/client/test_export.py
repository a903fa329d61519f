"""The operator exports the network's speeds for a routing engine."""

import asyncio
from itertools import pairwise
from pathlib import Path

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from hivewise import Area, BadRequest, NotAllowed
from hivewise.cli.app import app
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from hivewise.model.citymap import unproject
from hivewise.node.folder import Folder
from tests.client.town import answered, eventually, trips
from tests.maps.extracts import grid, way, write_extract


@pytest.fixture
async def streets(town):
    """A box on a map of over a page, its client, and the roads by their junctions."""
    nodes, ways = grid(13)
    nodes, ways = nodes | {1: (200, -100), 2: (200, -400)}, ways | {50: way(2, 1, 101)}
    city = write_map(read_extract(write_extract("town.osm", nodes, ways)), town.folder / "map")
    node, client = await town.start("box", map=city.path)
    return node, client, {(road.from_node, road.to_node): road for road in city.segments.values()}


async def export(options):
    command = f"export --osrm {options} --config box/node.toml"
    return await asyncio.to_thread(CliRunner().invoke, app, command, catch_exceptions=False)


async def exported(client, pairs):
    """Speeds by pair of nodes, once so many rest on answers. A busy machine may miss a deadline."""

    async def check():
        rows = [row.split(",") for row in (await export("08:10 rain")).stdout.splitlines()]
        speeds, known, page = {(int(a), int(b)): int(kmh) for a, b, kmh, _ in rows}, {}, 0
        while page is not None:
            got = await client.speeds("08:10", "rain", page=page)
            own = (speed.osm_nodes for speed in got.speeds if speed.rests_on != "map")
            known |= {pair: speeds.get(pair) for nodes in own for pair in pairwise(nodes)}
            page = got.next_page
        is_whole = len(speeds) > 2 * 2 * 12 * 13  # the roads that nobody knows are filled in
        return is_whole and len(known) == pairs and all(known.values()) and known

    return await eventually(check, 120)


@pytest.mark.long
async def test_each_pair_of_nodes_on_a_known_road_gets_its_mean_speed(streets):
    _, client, roads = streets
    steady, lights = roads[101, 2].segment, roads[1312, 1313].segment
    waits = [replace(o, id=f"{o.id}-red") for o in trips(lights, 80.0, count=40)[28:]]
    await client.observe(trips(steady, 60.0, count=30) + trips(lights, 20.0, count=28) + waits)
    at_60_s, at_38_s = pytest.approx(36, rel=0.05), pytest.approx(3.6 * 200 / 38, rel=0.15)
    assert await exported(client, 3) == {(101, 1): at_60_s, (1, 2): at_60_s, (1312, 1313): at_38_s}


@pytest.mark.long
async def test_a_road_that_the_device_withholds_is_not_exported(streets):
    _, client, roads = streets
    secret, shared = roads[1312, 1313], roads[101, 102]
    lon, lat = unproject(secret.x, secret.y)
    await client.set_private_areas([Area(lon=lon, lat=lat, radius_m=300)])
    await client.observe(trips(secret.segment) + trips(shared.segment))
    await answered(client, secret.segment)
    assert (await exported(client, 1)).keys() == {(101, 102)}


@pytest.mark.long
async def test_an_hour_that_nobody_knows_leaves_the_last_file(streets):
    await streets[1].wait_until_ready()
    Path("speeds.csv").write_text("1,2,30\n")
    result = await export("03:00 snow --out speeds.csv")
    assert result.exit_code == 1 and "no car segment has an answer" in result.output
    assert Path("speeds.csv").read_text() == "1,2,30\n"


async def test_it_needs_the_owners_token_and_a_map_from_openstreetmap(town, box):
    node, owner = box
    token = Folder(node.device.config.data).token("ask-token")
    with pytest.raises(NotAllowed, match="only questions"):
        await (await town.client(node.api, token)).speeds("08:10", "rain")
    with pytest.raises(BadRequest, match="build it from an extract"):
        await owner.speeds("08:10", "rain")
