"""Legs that get the wrong road or time."""

from datetime import timedelta

from msgspec.structs import replace

from hivewise.maps.osm import read_extract
from hivewise.matching.roads import Roads
from tests.known.issues import known_issue, should, unless_spared
from tests.maps.extracts import way, xml_of
from tests.rides.grid import drive, segment
from tests.rides.test_matching import (
    CITY,
    EAST,
    is_a_poor_stop_found,
    legs_of,
    marked,
    matched,
    paused_at_lights,
    with_a_ferry,
)
from tests.rides.test_misleading import ROUND, along, in_bursts, round_the_loop, twins, with_a_loop
from tests.store.conftest import data, start, stop
from tests.store.test_logs_and_new_ids import city, observe

__all__ = ["city", "data", "observe", "start", "stop"]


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


@known_issue("a few fixes that are far out may happen not to double back (1061)")
def test_a_stop_whose_few_fixes_are_far_out_is_always_found():
    missed = [seed for seed in range(60) if not is_a_poor_stop_found(30, seed)]
    assert len(missed) < 6
    should(not missed, missed)


@unless_spared("a car parked at the quay has the fixes of one in the queue (1063)")
def test_parking_at_a_quay_is_no_part_of_the_ferrys_time(struck):
    at = (3.5 if struck else 2.5, 1)
    fixes = drive(sorted([*EAST, at]), every_s=5, waits={at: 2700})
    seconds = matched(fixes, with_a_ferry())[1][4]
    should(seconds < 25, f"the ferry takes {seconds} s")


@unless_spared("and one parked at a level crossing those of one that waits for a train (1063)")
def test_nor_is_a_short_stop_by_a_crossing_a_wait(struck):
    fixes = drive(sorted([*EAST, (4.5, 1)]), waits={(4.5, 1): 600 if struck else 1500})
    seconds = matched(fixes, marked(CITY, [segment((4, 1), (5, 1))], crossing=True))[1][4]
    should(seconds is None, f"the road takes {seconds} s")


@unless_spared("a pause at unmarked lights has the fixes of a jam in a short tunnel (1060)")
def test_a_recorder_that_writes_every_15_s_and_pauses_keeps_a_wait(struck):
    should(paused_at_lights(15, not struck), "the leg with the wait is not timed")


@unless_spared("a drive on the street below has the fixes of a jam on the viaduct (1702)")
def test_a_detour_along_the_street_below_is_no_jam(tmp_path, struck):
    city = twins(tmp_path, {"maxspeed": 100}, {"maxspeed": 40}, 8 if struck else 30)
    seen_m = -2 if struck else -24  # its fixes drift by 6 m
    corners = [(-500, 0), (0, 0), (100, seen_m), (2900, seen_m), (3000, 0), (3500, 0)]
    timed = [leg.road.segment for leg in legs_of(along(corners), city) if leg.seconds]
    should([1] not in [city.lines[road].ways() for road in timed], "the viaduct has its time")


@unless_spared("a few batches cannot show that one was late, and no wait (1764)")
def test_a_late_batch_in_a_short_ride_gives_no_wrong_time(struck):
    fixes = list(in_bursts(drive(ROUND[:8], 23), [30], 0.002, 0))
    late = timedelta(seconds=15 * struck)
    fixes[90:120] = [replace(fix, time=fix.time + late) for fix in fixes[90:120]]
    timed = list(filter(None, matched(fixes)[1]))
    assert timed
    should(max(timed) < 26, timed)


@unless_spared("a few fixes that are pushed aside are those of a stop off the road (1765)")
def test_a_wait_between_tall_buildings_is_timed_from_few_fixes(struck):
    aside = 1 + struck / 10
    corners = [*EAST[:4], (3.7, 1), (3.9, aside), *EAST[4:]]
    seconds = matched(drive(corners, every_s=15, waits={(3.9, aside): 60}))[1][3]
    should(seconds is not None, "the leg with the wait is not timed")


@unless_spared("a map tells a service road from a street only by its speed (1766)")
def test_a_stop_on_a_quick_service_road_is_not_its_time(tmp_path, struck):
    city = with_a_loop(tmp_path, {"highway": "service", "maxspeed": 30 if struck else 20})
    timed = list(filter(None, matched(round_the_loop((900, 35), 120), city)[1]))
    should(max(timed, default=0) < 60, timed)
