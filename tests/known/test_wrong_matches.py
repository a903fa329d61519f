"""Rides whose legs get the wrong road or time."""

from math import hypot

from hivewise.maps.osm import read_extract
from hivewise.matching.roads import Roads
from hivewise.model.lines import offset_m
from tests.known.issues import known_issue, should, unless_spared
from tests.maps.extracts import way, xml_of
from tests.rides.grid import drive
from tests.rides.test_matching import EAST, matched


@known_issue("a map has no place for turn restrictions (952)")
def test_no_car_is_matched_to_a_turn_that_is_banned(tmp_path):
    nodes = {1: (0, 0), 2: (500, 0), 3: (1000, 0), 4: (500, 500)}
    members = ("way", 7, "from"), ("node", 2, "via"), ("way", 9, "to")
    ban = "".join(f'<member type="{kind}" ref="{id}" role="{role}"/>' for kind, id, role in members)
    ban += '<tag k="type" v="restriction"/><tag k="restriction" v="no_left_turn"/>'
    xml = xml_of(nodes, {7: way(1, 2), 8: way(2, 3), 9: way(2, 4)})
    path = tmp_path / "town.osm"
    path.write_text(xml.replace("</osm>", f'<relation id="1" version="1">{ban}</relation></osm>'))
    roads = Roads(read_extract(path), "car")
    street = roads.near(roads.x_of(12.001), roads.y_of(51.0), 10)[0].road
    road = street if street.segment.to_node == 2 else street.back
    ahead = {onward.segment.to_node for onward in roads.after(road)}
    assert 3 in ahead
    should(4 not in ahead, "it may turn left")


@unless_spared("a wait within so long a step may lie on either road (1060)")
def test_a_recorder_that_writes_a_fix_each_120_m_keeps_a_wait(struck):
    fixes, kept = drive(sorted([*EAST, (3.96, 1)]), waits={(3.96, 1): 70}), []
    for fix in fixes:
        way_m = hypot(*offset_m((kept[-1].lon, kept[-1].lat), (fix.lon, fix.lat))) if kept else 999
        kept += [fix] * (way_m > (115 if struck else 45))
    should(None not in matched(kept)[1][1:-1], "the leg with the wait is not timed")
