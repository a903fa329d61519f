"""Where the fixes fit two ways, a car took the one that is allowed."""

import pytest

from hivewise.maps.building import build_after, match_roads
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from tests.maps.extracts import way, xml_of
from tests.rides.grid import HOME
from tests.rides.test_matching import legs_of
from tests.rides.test_misleading import along

NODES = {1: (0, 0), 2: (400, 0), 3: (440, 0), 4: (400, 200), 5: (440, 200), 6: (0, 200)}
WAYS = {7: way(1, 2), 8: way(2, 3, 5, 4), 9: way(2, 4), 10: way(4, 6)}
SHORT_WAY = [(0, 0), (400, 0), (400, 200), (0, 200)]


def town(path, to=9, **tags):
    members = ("way", 7, "from"), ("node", 2, "via"), ("way", to, "to")
    ban = "".join(f'<member type="{kind}" ref="{id}" role="{role}"/>' for kind, id, role in members)
    ban += "".join(f'<tag k="{k}" v="{v}"/>' for k, v in {"type": "restriction", **tags}.items())
    ban = f'<relation id="1" version="1">{ban}</relation></osm>'
    (path / "town.osm").write_text(xml_of(NODES, WAYS, HOME).replace("</osm>", ban))
    return write_map(read_extract(path / "town.osm"), path / "-".join(["map", *tags.values()]))


def ways_taken(city, mode="car", sparse=True):
    fixes = along(SHORT_WAY)
    fixes = [*fixes[:31], *fixes[70:]] if sparse else fixes
    return {
        way
        for leg in legs_of(fixes, city, mode=mode)
        for way in city.lines[leg.road.segment].ways()
    }


@pytest.mark.parametrize(("rule", "to"), [("no_left_turn", 9), ("only_straight_on", 8)])
def test_between_two_fixes_a_car_goes_round_a_banned_turn(tmp_path, rule, to):
    city = town(tmp_path, to, restriction=rule)
    assert ways_taken(city) == {7, 8, 10}
    assert ways_taken(city, "bus") == ways_taken(city, sparse=False) == {7, 9, 10}


@pytest.mark.parametrize(
    "tags",
    [{"except": "motorcar"}, {"restriction:conditional": "none @ (22:00-06:00)"}, {"hour_on": "7"}],
    ids=str,
)
def test_a_ban_that_may_not_hold_is_passed_over(tmp_path, tags):
    assert ways_taken(town(tmp_path, restriction="no_left_turn", **tags)) == {7, 9, 10}


def test_a_map_that_is_built_again_gains_the_bans_and_keeps_its_roads(tmp_path):
    old, source = town(tmp_path), town(tmp_path, restriction="no_left_turn")
    new = write_map(
        build_after(old, source, match_roads(old, source, None, {})), tmp_path / "new", old
    )
    assert dict(new.segments) == dict(old.segments) and 8 in ways_taken(new)
    assert sum(len(part.records(after=0)) for part in new.parts()) == 1
