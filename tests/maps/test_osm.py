"""From an OpenStreetMap extract to a map."""

import bz2
import gzip
import json
import re
from pathlib import Path

import osmium
import pytest
from pytest import approx
from typer.testing import CliRunner

from hivewise.cli.app import app
from hivewise.files.table import FileError
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from hivewise.maps.sources import import_map
from hivewise.model.citymap import project
from hivewise.model.context import MODES, ROAD_MODES
from tests.maps.extracts import grid, way, write_extract, xml_of

ROW = {1: (0, 0), 2: (1000, 0)}
ALL, SLOW = " ".join(ROAD_MODES), "bike walk"
LIGHTS = {"highway": "traffic_signals"}


@pytest.fixture(autouse=True)
def _here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def built(nodes, ways, origin=(12.0, 51.0), modes=MODES):
    return read_extract(write_extract("town.osm", nodes, ways, origin), modes)


def by_ends(city):
    return {(road.from_node, road.to_node): road for road in city.segments.values()}


@pytest.mark.parametrize(
    ("tags", "along", "against"),
    [
        ({}, ALL, ALL),
        ({"oneway": "yes"}, ALL, "walk"),
        ({"oneway": "-1"}, "walk", ALL),
        ({"oneway": "yes", "oneway__conditional": "-1 @ (Mo-Fr 07:00-09:00; Sa)"}, ALL, ALL),
        ({"oneway__conditional": "yes @ (07:00-09:00)"}, ALL, ALL),
        ({"motor_vehicle": "no", "motor_vehicle__conditional": "yes @ (19:00-07:00)"}, ALL, ALL),
        ({"motor_vehicle__conditional": "no @ (08:00-09:00)"}, ALL, ALL),
        ({"access": "psv"}, "bus bike walk", "bus bike walk"),
        ({"route": "ferry", "ferry": "footway"}, SLOW, SLOW),
        ({"oneway": "reversible"}, ALL, ALL),
        ({"junction": "roundabout"}, ALL, "walk"),
        ({"oneway": "yes", "oneway__bicycle": "no"}, ALL, SLOW),
        ({"oneway": "yes", "busway": "opposite_lane"}, ALL, "bus walk"),
        ({"highway": "motorway"}, "car bus", ""),
        ({"highway": "motorway", "oneway": "no"}, "car bus", "car bus"),
        ({"access": "no", "psv": "yes"}, "bus", "bus"),
        ({"motor_vehicle": "private"}, SLOW, SLOW),
        ({"highway": "footway"}, "walk", "walk"),
        ({"highway": "footway", "bicycle": "yes"}, SLOW, SLOW),
        ({"highway": "cycleway", "foot": "no", "oneway": "yes"}, "bike", ""),
        ({"route": "ferry", "motor_vehicle": "no"}, SLOW, SLOW),
        ({"route": "ferry", "foot": "yes"}, SLOW, SLOW),
        ({"route": "ferry", "foot": "yes", "ferry": "primary"}, ALL, ALL),
        ({"route": "ferry", "foot": "yes", "ferry": "primary", "motor_vehicle": "no"}, SLOW, SLOW),
        ({"route": "ferry", "foot": "yes", "motorcar": "yes"}, ALL, ALL),
        ({"oneway": "yes", "cycleway__left": "opposite_lane"}, ALL, SLOW),
        ({"oneway": "yes", "cycleway__left": "lane", "cycleway__left__oneway": "-1"}, ALL, SLOW),
        ({"oneway": "yes", "bus__backward": "yes"}, ALL, "bus walk"),
        ({"oneway": "yes", "bus": "yes"}, ALL, "walk"),
        ({"motor_vehicle__backward": "no"}, ALL, SLOW),
        ({"motor_vehicle": "agricultural;forestry"}, SLOW, SLOW),
        ({"highway": "pedestrian", "bicycle": "destination"}, SLOW, SLOW),
        ({"highway": "bridleway", "bicycle": "yes"}, "bike", "bike"),
        ({"highway": "road"}, ALL, ALL),
        ({"highway": "track", "motor_vehicle": "yes"}, ALL, ALL),
        ({"highway": "path", "oneway__bicycle": "yes"}, SLOW, "walk"),
        ({"highway": "trunk", "motorroad": "yes"}, "car bus", "car bus"),
    ],
)
def test_tags_say_who_may_go_each_way(tags, along, against):
    roads = by_ends(built(ROW, {7: way(1, 2, **tags)}))
    modes = [" ".join(roads[ends].modes) if ends in roads else "" for ends in ((1, 2), (2, 1))]
    assert modes == [along, against]


@pytest.mark.parametrize(
    ("tags", "kmh"),
    [
        ({}, (30, 30)),
        ({"maxspeed": "50"}, (50, 50)),
        ({"maxspeed": "25 mph"}, (40.2, 40.2)),
        ({"maxspeed": "DE:zone20"}, (20, 20)),
        ({"maxspeed": "RO:urban"}, (50, 50)),
        ({"maxspeed": "none"}, (30, 30)),
        ({"maxspeed": "0"}, (30, 30)),
        ({"maxspeed": "70", "maxspeed__backward": "40"}, (70, 40)),
        *[({"route": "ferry", "duration": d}, (3, 3)) for d in ("20", "00:20", "0:20:00", "PT20M")],
    ],
)
def test_free_flow_is_at_the_limit(tags, kmh):
    roads = by_ends(built(ROW, {7: way(2, 1, **tags)}))
    assert [3600 / roads[ends].free_flow_s for ends in ((2, 1), (1, 2))] == approx(kmh, abs=0.1)
    assert roads[1, 2].ferry == ("route" in tags)


@pytest.mark.parametrize(
    ("metres", "tags", "stopped"),
    [
        (990, LIGHTS, [True, False]),
        (500, LIGHTS, [True, True]),
        (500, LIGHTS | {"traffic_signals__direction": "backward"}, [False, True]),
        (10, LIGHTS | {"traffic_signals__direction": "forward"}, [True, False]),
        (500, {"railway": "level_crossing"}, [False, False]),
    ],
)
def test_lights_mark_only_the_traffic_that_they_stop(metres, tags, stopped):
    roads = by_ends(built(ROW | {3: (metres, 0, tags)}, {7: way(1, 3, 2)}))
    assert [roads[1, 2].signal, roads[2, 1].signal] == stopped
    assert roads[1, 2].crossing == roads[2, 1].crossing == ("railway" in tags)


def test_lights_on_a_junction_stop_those_who_come_to_it():
    roads = by_ends(built(ROW | {3: (500, 0, LIGHTS)}, {7: way(1, 3), 8: way(3, 2)}))
    assert {ends for ends, road in roads.items() if road.signal} == {(1, 3), (2, 3)}


def test_a_short_edge_is_joined_unless_a_car_can_turn_at_both_its_ends():
    nodes = {1: (0, 0), 2: (200, 0), 3: (210, 0), 4: (400, 0), 5: (200, 99), 6: (210, -99)}
    ways = {7: way(1, 2), 8: way(3, 2, maxspeed=10), 9: way(3, 4)}
    city = built(nodes, ways)
    roads = by_ends(city)
    assert {ends: city.lines[road.segment].ways() for ends, road in roads.items()} == {
        (1, 2): [7],
        (2, 1): [-7],
        (2, 4): [-8, 9],
        (4, 2): [-9, 8],
    }
    assert roads[4, 2].free_flow_s == approx(3.6 + 22.8, abs=0.02)
    assert (2, 3) in by_ends(built(nodes, ways | {10: way(2, 5), 11: way(3, 6)}))


def test_a_short_one_way_edge_is_not_joined_to_a_two_way_street():
    ways = {7: way(1, 2), 8: way(2, 3, oneway="yes")}
    city = built(ROW | {3: (1010, 0)}, ways, modes=["car"])
    assert by_ends(city).keys() == {(1, 2), (2, 1), (2, 3)}


def test_a_path_cuts_no_short_piece_from_a_street_yet_leads_onto_it():
    nodes = ROW | {3: (500, 0), 4: (990, 0), 5: (500, 80), 6: (990, 80)}
    ways = {7: way(1, 3, 4, 2), 8: way(5, 3, highway="path"), 9: way(6, 4, highway="path")}
    pairs = {tuple(sorted(ends)) for ends in by_ends(built(nodes, ways))}
    assert pairs == {(1, 3), (2, 3), (3, 5), (2, 6)}
    assert by_ends(built(nodes, ways, modes=["car"])).keys() == {(1, 2), (2, 1)}


def test_odd_ways_lose_no_length_and_share_no_id():
    nodes = {1: (0, 0), 2: (300, 0), 3: (300, 400), 4: (0, 900), 5: (100, 900), 6: (100, 900)}
    ring, doubled, twin, point = way(1, 2, 3, 1), way(4, 4, 5), way(4, 5), way(5, 6)
    city = built(nodes, {7: ring, 8: doubled, 9: twin, 10: point, 11: way(2), 12: way()})
    lengths = sorted(road.length_m for road in city.segments.values())
    assert lengths == approx([0.1, 0.1, 100, 100, 100, 100, 1200, 1200], abs=0.2)


def test_a_clipped_way_is_not_bridged():
    nodes = {1: (0, 0), 2: (100, 0), 4: (900, 0), 5: (1000, 0)}
    assert by_ends(built(nodes, {7: way(9, 1, 2, 3, 4, 5)})).keys() == {
        *((1, 2), (2, 1), (4, 5), (5, 4))
    }


@pytest.mark.parametrize("origin", [(15.6, 78.2), (-70.9, -53.2), (179.997, -16.8), (-0.004, 0)])
def test_roads_are_measured_and_found_anywhere(origin):
    city = write_map(built(ROW, {7: way(1, 2)}, origin), Path("map"))
    for road in city.segments.values():
        assert road.length_m == approx(1000, abs=0.2)
        assert all(road in city.near(*project(*at), 5) for at in city.lines[road.segment].points())


def test_a_road_that_is_cut_at_the_date_line_goes_on():
    nodes, ways = {1: (-500, 0), 2: (0, 0), 3: (0, 0), 4: (500, 0)}, {7: way(1, 2), 8: way(3, 4)}
    Path("t.osm").write_text(xml_of(nodes, ways, (180, -16.8)).replace('lon="180', 'lon="-180', 1))
    assert by_ends(read_extract(Path("t.osm"))).keys() == {(1, 3), (3, 1), (3, 4), (4, 3)}


def test_roads_that_were_drawn_in_an_editor_are_read():
    city = built({1: (0, 0), -2: (100, 0)}, {-7: way(1, -2)})
    assert by_ends(city).keys() == {(1, -2), (-2, 1)}


def as_pbf(text, format="pbf"):
    Path("plain.osm").write_text(text)
    with osmium.SimpleWriter(osmium.io.File("packed", format)) as writer:
        for each in osmium.FileProcessor("plain.osm"):
            writer.add(each)
    return Path("packed").read_bytes()


def backwards(text):
    lines = text.splitlines()
    return "\n".join([*lines[:2], *lines[-2:1:-1], lines[-1]]).encode()


def with_places_in_ways(text):
    places = dict(re.findall(r'<node id="(\d+)" version="1" (.*?)>', text))
    text = re.sub(r'ref="(\d+)"', lambda found: f"{found[0]} {places[found[1]]}", text)
    return re.sub("<node.*", "", text).encode()


TOWN = xml_of(*grid(3))
SAVED = {
    "pbf": as_pbf,
    "gzip": lambda text: gzip.compress(text.encode()),
    "bzip2": lambda text: bz2.compress(text.encode()),
    "Windows": lambda text: text.replace("\n", "\r\n").encode("utf-8-sig"),
    "UTF-16": lambda text: text.replace("UTF-8", "UTF-16").encode("utf-16"),
    "ways first": backwards,
    "no nodes": with_places_in_ways,
    "all twice": lambda text: re.sub("<(node|way).*", r"\g<0>\g<0>", text).encode(),
}


@pytest.mark.parametrize("form", SAVED)
def test_any_form_under_any_name_gives_the_same_map(form):
    Path("download").write_bytes(SAVED[form](TOWN))
    assert read_extract(Path("download")).digest == built(*grid(3)).digest


def second_versions(text):
    return re.sub("<way.*", lambda way: way[0] + way[0].replace('n="1"', 'n="2"'), text).encode()


@pytest.mark.parametrize(
    ("saved", "cause"),
    [
        (lambda text: text[:-200].encode(), "cut short"),
        (lambda text: as_pbf(text)[:-20], "cut short"),
        (lambda text: gzip.compress(text.encode())[:-20], "cut short"),
        (lambda text: bz2.compress(text.encode())[:-20], "cut short"),
        (lambda text: text.replace('lat="51.', 'lat="51,').encode(), "damaged"),
        (lambda text: as_pbf(text, "osh.pbf"), "several versions"),
        (second_versions, "several versions"),
        (lambda text: b'<osmChange version="0.6"></osmChange>', "holds changes"),
        (lambda text: re.sub("<node.*", "", text).encode(), "lacks the roads' nodes"),
        (lambda text: text.replace("residential", "proposed").encode(), "has no road"),
    ],
)
def test_a_bad_extract_is_refused_with_its_cause(saved, cause):
    Path("bad").write_bytes(saved(TOWN))
    result = CliRunner().invoke(app, "map build bad --out map", catch_exceptions=False)
    assert result.exit_code == 1 and cause in result.output
    assert not Path("map").exists()


def test_without_pyosmium_the_command_says_what_to_install(monkeypatch):
    monkeypatch.setattr("hivewise.cli.map.find_spec", lambda name: None)
    Path("town.osm").write_text(TOWN)
    result = CliRunner().invoke(app, "map build town.osm --out map", catch_exceptions=False)
    assert result.exit_code == 1 and "pip install osmium" in result.output


def test_a_node_that_is_given_an_extract_says_to_build_it():
    with pytest.raises(FileError, match="hivewise map build"):
        import_map(write_extract("town.osm", *grid(2)), Path("map"))


def test_one_modes_lines_can_be_read_alone():
    city = built(ROW, {7: way(1, 2, oneway="yes")})
    for each in (city, write_map(city, Path("map"))):
        assert [line.nodes() for _, line in each.lines_in(city.zones[0], "car")] == [[1, 2]]


def test_a_built_map_has_every_line_and_exports_it():
    city = built(*grid(5))
    file = write_map(city, Path("map"))
    assert dict(file.lines) == city.lines
    assert {s.segment: line for z in file.zones for s, line in file.lines_in(z)} == city.lines
    features = json.loads(CliRunner().invoke(app, "map export map --geojson").stdout)["features"]
    (west,) = [f for f in features if f["properties"]["segment"] == by_ends(city)[203, 202].segment]
    (start, _), (end, _) = west["geometry"]["coordinates"]
    assert (len(features), west["properties"]["osm_ways"], start > end) == (80, [-2], True)


@pytest.mark.parametrize("pack", [bytes, gzip.compress, bz2.compress])
def test_a_download_that_the_server_cut_short_is_refused(pack):
    remark = "<remark> runtime error: Query timed out. </remark></osm>"
    Path("cut").write_bytes(pack(xml_of(*grid(2)).replace("</osm>", remark).encode()))
    with pytest.raises(FileError, match="Query timed out"):
        read_extract(Path("cut"))


def test_a_download_whose_points_have_no_ids_is_refused():
    text = re.sub(r'ref="(\d+)"', r'lat="51.0\1" lon="12"', xml_of(*grid(2)))
    Path("geom.osm").write_text(text)
    with pytest.raises(FileError, match="no ids"):
        read_extract(Path("geom.osm"))


@pytest.mark.parametrize("mark", ["action='delete'", 'visible="false"'])
def test_a_way_that_was_deleted_in_an_editor_is_left_out(mark):
    text = xml_of(ROW | {3: (0, 500)}, {7: way(1, 2), 8: way(1, 3)})
    Path("edited.osm").write_text(text.replace('<way id="8"', f'<way id="8" {mark}'))
    assert by_ends(read_extract(Path("edited.osm"))).keys() == {(1, 2), (2, 1)}


@pytest.mark.parametrize(
    ("tags", "passing"),
    [
        ({"barrier": "bollard"}, SLOW),
        ({"barrier": "block", "access": "no", "psv": "yes"}, "bus bike walk"),
        ({"barrier": "bus_trap"}, "bus bike walk"),
        ({"barrier": "bollard", "bollard": "rising"}, ALL),
        ({"barrier": "bollard", "motor_vehicle": "destination"}, ALL),
        ({"barrier": "bollard", "motor_vehicle__conditional": "delivery @ (06:00-11:00)"}, ALL),
        ({"barrier": "lift_gate"}, ALL),
    ],
)
def test_cars_may_drive_up_to_a_barrier_from_both_sides_but_not_past_it(tags, passing):
    nodes = {1: (0, 0), 2: (500, 0, tags), 3: (520, 0), 4: (1000, 0)}
    roads = by_ends(built(nodes, {7: way(1, 2, 3, 4)})).values()
    assert " ".join(mode for mode in MODES if all(mode in road.modes for road in roads)) == passing
    assert sum(road.length_m for road in roads if "car" in road.modes) > 1950


@pytest.mark.parametrize("ways", [[(1, 2, 3, 4)], [(1, 2), (2, 3, 4)], [(2, 1), (2, 3), (4, 3)]])
@pytest.mark.parametrize("barred", [{1}, {2}, {4}, {2, 3}, {1, 2, 3, 4}], ids=str)
def test_a_barrier_shuts_only_a_few_metres_of_a_long_street(barred, ways):
    nodes = {n: (400 * n, 0, {"barrier": "bollard"} if n in barred else {}) for n in range(1, 5)}
    roads = by_ends(built(nodes, {n: way(*refs) for n, refs in enumerate(ways, 7)})).values()
    shut_m = sum(road.length_m for road in roads if "car" not in road.modes) / 2
    assert 4 * len(barred) < shut_m < 11 * len(barred)
    assert sum(road.length_m for road in roads) == approx(2400, abs=5)


@pytest.mark.parametrize("barred", [1, 2])
def test_other_programs_get_the_real_nodes_of_a_street_with_a_barrier(barred):
    nodes = {n: (400 * n, 0, {"barrier": "bollard"} if n == barred else {}) for n in (1, 2)}
    city = built(nodes, {7: way(1, 2)})
    for_cars = [road.segment for road in city.segments.values() if "car" in road.modes]
    assert sorted(city.lines[segment].real_nodes() for segment in for_cars) == [[1, 2], [2, 1]]
