"""`hivewise demo --map`."""

import os
import re
import subprocess
import sys

import pytest

from hivewise.lab.console import streets
from hivewise.lab.console.layout import _thinned
from hivewise.maps.osm import read_extract
from tests.maps.extracts import grid, way, write_extract


@pytest.mark.real_clock
@pytest.mark.long
def test_the_demo_times_a_road_and_a_route_on_an_extract(tmp_path):
    extract = write_extract(tmp_path / "town.osm", *grid(8))
    options = ["--map", extract, "--devices", "8", "--seconds", "0"]
    env = os.environ | {"XDG_STATE_HOME": str(tmp_path / "state"), "TMPDIR": str(tmp_path)}
    command = [sys.executable, "-m", "hivewise", "demo", *options]
    demo = subprocess.run(command, capture_output=True, text=True, env=env)
    assert demo.returncode == 0, demo.stderr
    assert int(re.search(r"asks: segment (\d+)", demo.stdout)[1]) in read_extract(extract).segments
    assert re.search(r"a route through it, of \d+ segments.*\n[\d.]+ min", demo.stdout)


def test_a_bend_is_drawn_alike_in_both_directions(tmp_path):
    nodes = {1: (0, 0), 2: (100, 0), 3: (102, 2), 4: (102, 100)}
    city = read_extract(write_extract(tmp_path / "town.osm", nodes, {7: way(1, 2, 3, 4)}))
    there, back = map(_thinned, city.lines.values())
    assert there == back[4:] + back[2:4] + back[:2]


def test_of_a_large_map_the_densest_streets_are_shown(tmp_path, monkeypatch):
    nodes, ways = grid(3, block_m=50)
    nodes |= {1: (9000, 0), 2: (9500, 0), 3: (0, 0)}
    ways |= {50: way(1, 2), 51: way(3, 101, highway="path")}
    monkeypatch.setattr(streets, "MOST_DRAWN", 24)
    shown = streets.streets_to_show(read_extract(write_extract(tmp_path / "t.osm", nodes, ways)))
    assert {abs(line.ways()[0]) for line in shown.lines.values()} == {1, 2, 3, 101, 102, 103}
