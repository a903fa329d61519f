"""A map of release 0.8.0 is built again, to open its service roads, under a node that has trips."""

import shutil
from datetime import timedelta
from pathlib import Path

import pytest
from typer.testing import CliRunner

from hivewise.cli.map import app
from tests.maps.extracts import way, write_extract
from tests.rides.grid import HOME, START
from tests.rides.test_misleading import along

OLD_MAP = Path(__file__).with_name("made_by_0_8_0.map")
"""From `extract`."""
STREET = [(x, 0) for x in range(0, 4001, 400)]
LOOP = [(2000, 0), (2000, 150), (2400, 150), (2400, 0)]


def extract(path):
    """A street with a service road's loop, and a lane for motors alone that meets it midway."""
    ids = {point: n for n, point in enumerate([*STREET, *LOOP[1:3], (1000, 0), (1000, 200)], 1)}
    lines = [sorted([*STREET, (1000, 0)]), LOOP, [(1000, 0), (1000, 200)]]
    tags = [{}, {"highway": "service"}, {"highway": "service", "foot": "no", "bicycle": "no"}]
    for x, _ in STREET:
        ids[x, -300] = len(ids) + 1
        lines.append([(x, 0), (x, -300)])
        tags.append({})
    ways = {n + 1: way(*map(ids.get, line), **tags[n]) for n, line in enumerate(lines)}
    return write_extract(path, {n: point for point, n in ids.items()}, ways, HOME)


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("kind", ["phone", "fog"])
async def test_its_trips_and_answers_stay_and_its_service_roads_are_timed(town, kind):
    path, new = shutil.copy(OLD_MAP, town.folder / "city.map"), town.folder / "new.map"
    _, node = await town.start("node", map=path, kind=kind)
    days = [START.replace(year=2024, day=1) + timedelta(day) for day in range(3)]
    rides = [await node.ride(along(STREET, start=day), "car") for day in days]
    detour = along([*STREET[:5], *LOOP, *STREET[7:]], start=START.replace(year=2024, day=8))
    untimed, shared = await node.ride(detour, "car"), await node.shared()
    source = extract(town.folder / "town.osm")
    words = ["build", str(source), "--out", str(new), "--after", str(path)]
    assert not CliRunner().invoke(app, words, catch_exceptions=False).exit_code
    new.replace(path)
    await node.reload()
    assert shared and await node.shared() == shared
    again = await node.ride(along(STREET, start=days[0]), "car")
    assert (again.stored, again.duplicates, again.legs) == (0, rides[0].stored, rides[0].legs)
    timed = await node.ride(detour, "car")
    assert timed.duplicates == untimed.stored
    assert any(leg.seconds == pytest.approx(70, abs=2) for leg in timed.legs) and timed.stored
