"""`hivewise ride`, `map match` and `trip`, on files as people have them."""

import asyncio
import gzip
import json
import re
from pathlib import Path

import polyline
import pytest
from typer.testing import CliRunner

from hivewise import read_trace
from hivewise.cli.app import app
from tests.rides.grid import ZIGZAG, csv, drive, gpx, place, segments

FIXES = drive(ZIGZAG, every_s=10)
GPX, CSV = gpx(FIXES), csv(FIXES)


async def run(*arguments, input=None):
    return await asyncio.to_thread(CliRunner().invoke, app, list(map(str, arguments)), input)


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff\n" + GPX.replace("\n", "\r\n"),
        GPX.replace("+00:00", ""),
        GPX.replace("T07:", "T09:").replace("+00:00", "+02:00"),
        GPX.replace("</trkpt>", "</trkpt></trkseg></trk><trk><trkseg>", 1),
        GPX.replace("</trkpt>", '</trkpt><trkpt lat="1" lon="1"/>', 1),
        CSV.replace(",", ";").replace(".", ","),
        "My ride\n\n" + CSV.replace("time,lat,lon", "Time,Latitude,Longitude"),
        CSV + "2027-01-04T07:30:00Z,,\n",
    ],
    ids=range(8),
)
def test_a_trace_is_read_however_it_was_saved(tmp_path, text):
    (tmp_path / "ride.gz").write_bytes(gzip.compress(text.encode()))
    assert read_trace(tmp_path / "ride.gz") == FIXES


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("", "empty"),
        (GPX[:400], "not valid GPX"),
        (gpx([]), "no GPX track points"),
        ('<gpx><wpt lat="1" lon="1"/></gpx>', "waypoints"),
        (re.sub("<time>.*</time>", "", GPX), "no times"),
        (GPX.replace('lat="5', 'lat="15'), "track point 1: lat must be"),
        (gpx(FIXES[:1]), "two fixes or more"),
        ("<gpx>" + "<trkpt ></trkpt>" * 100_001, "at most 100,000 fixes"),
        (CSV.replace("time,", "when,"), "no column named time"),
        (CSV + "soon,1,1\n", "line 23: time 'soon'"),
    ],
    ids=range(10),
)
def test_a_file_that_is_no_ride_is_refused_with_its_cause(tmp_path, text, cause):
    (tmp_path / "ride").write_text(text)
    with pytest.raises(ValueError, match=cause):
        read_trace(tmp_path / "ride")


async def test_map_match_needs_no_node(city_map):
    Path("ride.gpx").write_text(GPX)
    legs = json.loads((await run("map", "match", city_map, "ride.gpx", "--json")).stdout)["legs"]
    assert [leg["segment"] for leg in legs] == segments(ZIGZAG)
    assert [leg["seconds"] for leg in legs] == [None, *[20] * 8, None]
    assert legs[1]["time"] == "2027-01-04T07:20:20Z"
    assert "not timed" in (await run("map", "match", city_map, "ride.gpx")).stdout
    refused = await run("map", "match", "segments.csv", "ride.gpx")
    assert refused.exit_code == 2 and "OpenStreetMap" in refused.stderr


async def test_a_file_that_is_refused_does_not_stop_the_others(box):
    far = csv(drive(ZIGZAG, home=(2, 48)))
    for name, text in (files := {"a.gpx": GPX, "b.gpx": "<", "c.csv": far, "d.csv": CSV}).items():
        Path(name).write_text(text)
    done = await run("ride", *files, "--mode", "car", "--config", "box/node.toml")
    assert done.exit_code == 1 and done.stdout.splitlines() == [
        "a.gpx: 10 roads; 8 stored",
        "d.csv: 10 roads; 0 stored, 8 were there already",
    ]
    assert "b.gpx: not valid GPX" in done.stderr and "c.csv: the fixes follow no" in done.stderr


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize(("filter", "erased"), [("--segment", 1), ("--journey", 8)])
async def test_a_file_does_not_bring_its_erased_legs_back(box, filter, erased):
    async def ride(*more):
        [tally] = json.loads((await run("ride", "a.gpx", "--json", *more, *config)).stdout)
        timed = sum(leg["seconds"] is not None for leg in tally["legs"])
        return tally["journey"], (tally["stored"], tally["duplicates"], tally["erased"], timed)

    Path("a.gpx").write_text(GPX)
    config = "--config", "box/node.toml"
    journey, _ = await ride()
    await run("erase", filter, journey if erased > 1 else segments(ZIGZAG)[4], *config)
    assert (await ride())[1] == (0, 8 - erased, erased, 8 - erased)
    assert f"{erased} left out" in (await run("ride", "a.gpx", *config)).stdout
    assert (await ride("--with-erased"))[1] == (erased, 8 - erased, 0, 8)


async def test_trip_takes_a_line_as_an_argument_a_file_or_input(box):
    line = [place(corner) for corner in ZIGZAG]
    encoded, shape = (
        polyline.encode(line, geojson=True),
        {"type": "LineString", "coordinates": line},
    )
    Path("work.geojson").write_text(json.dumps(shape, indent=2))
    rest = (
        "2027-01-05T09:00 rain --arrive-by --hop-limit 0 --deadline-ms 5000 --config box/node.toml"
    )
    for route in (encoded, json.dumps(shape), "work.geojson", "-"):
        done = await run("trip", route, *rest.split(), input=encoded + "\n")
        assert done.stdout.count("segment ") == 10, done.stderr
        assert re.search(r"Leave at 08:5\d on 2027-01-05", done.stdout)
    assert "home.geojson: No such file" in (await run("trip", "home.geojson", *rest.split())).stderr
