"""Service roads are open to cars but change no other road, and only some crossings hold traffic."""

import pytest

from hivewise.maps.osm import read_extract
from hivewise.model.context import MODES
from tests.maps.extracts import way, write_extract

STREET = {1: (0, 0), 2: (500, 0), 3: (1000, 0)}
SIDES = {4: (500, 200), 5: (500, -200)}


@pytest.fixture
def built(tmp_path):
    def build(nodes, ways, modes=MODES):
        city = read_extract(write_extract(tmp_path / "town.osm", nodes, ways), modes)
        return {(road.from_node, road.to_node): road for road in city.segments.values()}

    return build


@pytest.mark.parametrize(
    ("tags", "along", "against"),
    [
        ({}, "car bus bike walk", "car bus bike walk"),
        ({"oneway": "yes"}, "car bus bike walk", "walk"),
        ({"motor_vehicle": "private"}, "bike walk", "bike walk"),
        ({"bicycle": "no", "foot": "no"}, "car bus", "car bus"),
    ],
)
def test_tags_say_who_may_use_a_service_road(built, tags, along, against):
    roads = built(STREET, {7: way(1, 3, highway="service", **tags)})
    assert [" ".join(roads[ends].modes) for ends in ((1, 3), (3, 1))] == [along, against]


def test_a_bollard_shuts_a_service_road_to_cars_and_does_not_cut_it(built):
    roads = built(
        STREET | {2: (500, 0, {"barrier": "bollard"})}, {7: way(1, 2, 3, highway="service")}
    )
    assert [road.modes for road in roads.values()] == [("bike", "walk")] * 2


@pytest.mark.parametrize(
    ("modes", "tags"),
    [(["car"], {}), (["car", "bus"], {}), (MODES, {"bicycle": "no", "foot": "no"})],
)
def test_a_service_road_that_only_motors_use_changes_no_street(built, modes, tags):
    before = built(STREET, {7: way(1, 2, 3)}, modes)
    after = built(STREET | SIDES, {7: way(1, 2, 3), 8: way(2, 4, highway="service", **tags)}, modes)
    assert before.items() < after.items()


@pytest.mark.parametrize(("ferry", "ramps"), [({}, {(2, 4)}), ({"motor_vehicle": "no"}, set())])
def test_a_drive_is_read_only_as_the_ramp_of_a_car_ferry(built, ferry, ramps):
    nodes, drive = STREET | SIDES | {6: (500, 900)}, {"highway": "service", "service": "driveway"}
    ways = {7: way(1, 2, 3), 8: way(4, 6, route="ferry", **ferry)}
    before = built(nodes, ways)
    after = built(nodes, ways | {9: way(2, 4, oneway="yes", **drive), 10: way(2, 5, **drive)})
    assert before.items() <= after.items() and after.keys() - before.keys() == ramps


@pytest.mark.parametrize(
    ("tracks", "holds"),
    [
        ([], True),
        ([{"railway": "rail"}], True),
        ([{"railway": "tram"}, {"railway": "narrow_gauge"}], True),
        *[([{"railway": kind}], False) for kind in ("tram", "light_rail", "disused", "abandoned")],
        ([{"disused__railway": "rail"}], False),
        ([{"railway": "rail", "disused": "yes"}], False),
    ],
)
def test_only_trains_make_a_crossing(built, tracks, holds):
    nodes = STREET | SIDES | {2: (500, 0, {"railway": "level_crossing"})}
    ways = {7: way(1, 2, 3)} | {n: ((4, 2, 5), tags) for n, tags in enumerate(tracks, 8)}
    streets = [road for road in built(nodes, ways).values() if road.modes != ("tram",)]
    assert [road.crossing for road in streets] == [holds] * 2


@pytest.mark.parametrize(
    ("tags", "stops"),
    [
        ({"crossing": "traffic_signals"}, True),
        ({"crossing": "marked", "crossing__signals": "yes"}, True),
        ({"crossing": "uncontrolled"}, False),
    ],
)
def test_a_crossings_lights_stop_those_on_the_path(built, tags, stops):
    nodes = STREET | SIDES | {2: (500, 0, {"highway": "crossing"} | tags)}
    roads = built(nodes, {7: way(1, 2, 3), 8: way(4, 2, 5, highway="cycleway")})
    assert {ends for ends, road in roads.items() if road.signal} == (
        {(4, 2), (5, 2)} if stops else set()
    )


def test_a_ramp_keeps_its_ways_id(tmp_path):
    ramp = way(1, 2, highway="service", service="driveway")
    path = write_extract(tmp_path / "town.osm", STREET, {7: ramp, 8: way(2, 3, route="ferry")})
    assert {abs(*line.ways()) for line in read_extract(path).lines.values()} == {7, 8}
