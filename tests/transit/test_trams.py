"""Tram tracks on a map, and rides along them."""

from math import cos, radians

import pytest

from hivewise.maps.building import build_after, match_roads
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from hivewise.matching.course import finished
from hivewise.matching.rides import match_ride
from hivewise.matching.roads import Roads
from hivewise.model.citymap import traits_of
from hivewise.model.context import ROAD_MODES
from hivewise.model.lines import DEGREE_M
from tests.maps.extracts import way, write_extract

NODES = {1: (0, 0), 2: (500, 0), 3: (1000, 0), 4: (500, -500), 5: (500, 500)}
ALONG, AGAINST = {(1, 2), (2, 3)}, {(3, 2), (2, 1)}
STREET = {"highway": "residential"}


def built(tmp_path, ways, **named):
    return read_extract(
        write_extract(str(tmp_path / "town.osm"), NODES, ways, (12.0, 51.0)), **named
    )


@pytest.mark.parametrize(
    ("tags", "ends"),
    [
        ({}, ALONG | AGAINST),
        ({"oneway": "yes"}, ALONG),
        ({"railway__preferred_direction": "backward"}, AGAINST),
        ({"railway": "light_rail", "oneway": "-1"}, AGAINST),
        ({"highway": "primary"}, ALONG | AGAINST),
        ({"service": "yard"}, set()),
        ({"disused": "yes"}, set()),
        ({"railway": "rail"}, set()),
    ],
)
def test_tracks_are_segments_of_their_own_and_change_no_street(tmp_path, tags, ends):
    ways = {1: way(4, 2, 5, **STREET), 2: way(1, 2, 3, **{"highway": "", "railway": "tram"} | tags)}
    city, before = built(tmp_path, ways), built(tmp_path, ways, modes=ROAD_MODES)
    new = [road for id, road in city.segments.items() if id not in before.segments]
    assert {(road.from_node, road.to_node) for road in new} == ends
    assert all(road.modes == ("tram",) and traits_of(road) == 0b11111000 for road in new)
    assert all(city.segments[id] == road for id, road in before.segments.items())
    rebuilt = build_after(before, city, match_roads(before, city, None, {}))
    assert dict(rebuilt.segments) == dict(city.segments)
    assert dict(write_map(city, tmp_path / "map").segments) == dict(city.segments)


def test_a_ride_along_a_track_is_timed_with_its_stops(tmp_path):
    nodes = {n: (300 * n, 0) for n in range(1, 7)}
    ways = {n: way(n, n + 1, railway="tram") for n in range(1, 6)}
    city = read_extract(write_extract(tmp_path / "town.osm", nodes, ways, (12.0, 51.0)))
    east_m = DEGREE_M * cos(radians(51))
    fixes = [
        (t, 51.0, 12 + (300 + 6 * min(t, 100) + 6 * max(t - 130, 0)) / east_m) for t in range(280)
    ]
    legs = finished(match_ride(Roads(city, "tram"), fixes, "tram"))
    assert all(road.modes == ("tram",) for road, *_ in legs)
    assert sum(leg[2] for leg in legs[1:4]) == pytest.approx(3 * 50 + 30, abs=3)
