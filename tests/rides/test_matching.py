"""Which roads a ride took and how long each lasted, and that trouble costs only its own legs."""

from datetime import timedelta
from itertools import pairwise
from math import hypot
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.maps.mapfile import write_map
from hivewise.matching.course import finished, spaced
from hivewise.matching.rides import match_ride
from hivewise.matching.roads import Roads
from hivewise.matching.routes import match_line
from hivewise.matching.stops import find_stops
from hivewise.model.citymap import CityMap
from hivewise.model.lines import offset_m
from tests.rides.grid import BLOCK_M, START, ZIGZAG, drive, grid, place, segment, segments
from tests.rides.test_sent_again import avenue

CITY = grid()
EAST = [(x, 1) for x in range(8)]
AROUND_A_STOP = [None, 20, None, 20, 20, 20, None]


def legs_of(fixes, city=CITY, mode="car"):
    timed = [(fix.time.timestamp(), fix.lat, fix.lon) for fix in fixes]
    return finished(match_ride(Roads(city, mode), timed, mode))


def matched(*args, **named):
    legs = legs_of(*args, **named)
    return [leg.road.segment for leg in legs], [leg.seconds for leg in legs]


def inner(count, seconds=20, within=0.1):
    return pytest.approx([None, *[seconds] * count, None], abs=within)


@pytest.mark.parametrize("every_s", [1, 10, 25, 50])
def test_each_road_is_timed_but_the_first_and_the_last(every_s):
    fixes = drive(ZIGZAG, every_s=every_s)
    assert matched(fixes) == (segments(ZIGZAG), inner(8))
    entered = [leg.enters_s - START.timestamp() for leg in legs_of(fixes[::-1])]
    assert entered == pytest.approx(range(0, 200, 20), abs=0.1)


def test_noisy_fixes_give_the_same_roads():
    corners = [(0.5, 0), *ZIGZAG[1:-1], (6.5, 3)]
    assert matched(drive(corners, error_m=8)) == (segments(ZIGZAG), inner(8, within=2.5))


@pytest.mark.parametrize("home", [(179.995, -16.8), (-0.004, -0.002), (18.9, 69.6), (-70.6, -33.4)])
def test_it_works_anywhere_on_earth(home):
    assert matched(drive(ZIGZAG, home=home), grid(home=home)) == (segments(ZIGZAG), inner(8))


def test_a_wait_at_a_light_counts_for_the_road_before_it():
    corners = [*EAST[:3], (2.94, 1), *EAST[3:]]
    _, seconds = matched(drive(corners, waits={(2.94, 1): 60}, error_m=3))
    assert seconds[1:4] == pytest.approx([20, 80, 20], abs=1.5)


def each(filter_m, fixes):
    kept = fixes[:1]
    for fix in fixes:
        if hypot(*offset_m((kept[-1].lon, kept[-1].lat), (fix.lon, fix.lat))) > filter_m:
            kept.append(fix)
    return kept


def marked(city, ids, **marks):
    roads = [replace(r, **marks) if r.segment in ids else r for r in city.segments.values()]
    return CityMap(roads, geographic=True, lines=city.lines)


@pytest.mark.parametrize("error_m", [0, 2])
@pytest.mark.parametrize("filter_m", [10, 15, 50, 80, 115, 150])
@pytest.mark.parametrize(("mode", "block_s"), [("car", 20), ("bike", 45), ("walk", 140)])
def test_a_recorder_that_writes_only_on_the_move_keeps_the_waits(mode, block_s, filter_m, error_m):
    waits = {(1.96, 1): 30, (3.96, 1): 70, (4.96, 1): 150}
    fixes = drive(sorted([*EAST, *waits]), block_s, waits=waits, error_m=error_m)
    seconds = matched(each(filter_m, fixes), mode=mode)[1][1:-1]
    assert None not in seconds and seconds[3] > block_s + 100
    assert sum(seconds) == pytest.approx(5 * block_s + 250, abs=5)


def test_one_extra_fix_does_not_hide_that_it_does():
    fixes = drive([(0.2, 0), (7.95, 0), (15.8, 0)], waits={(7.95, 0): 70})
    city = avenue(list(range(0, 3600, 400)))
    seconds = matched([fixes[0], *each(150, fixes[1:])], city)[1][1:-1]
    assert None not in seconds and max(seconds) > 70


@pytest.mark.parametrize("filter_m", [50, 100, 250])
@pytest.mark.parametrize("short_m", [30, 60, 100])
def test_its_waits_go_to_the_road_with_the_lights(short_m, filter_m):
    city = avenue([0, 600, 1200, 1200 + short_m, 1800, 2400, 3000])
    roads, light = sorted(city.segments.values(), key=lambda road: road.x), (1190 + short_m) / 200
    city = marked(city, [r.segment for r in roads if r.length_m == short_m], signal=True)
    for start in range(10):
        fixes = drive([(start / 8, 0), (light, 0), (14.5, 0)], waits={(light, 0): 90}, error_m=2)
        seconds = matched(each(filter_m, fixes), city)[1][1:4]
        assert seconds == pytest.approx([60, 90 + short_m / 10, 60 - short_m / 10], abs=15)


def test_a_road_on_which_the_rider_parked_is_not_timed():
    corners = [*EAST[:3], (2.5, 1), *EAST[3:]]
    roads, seconds = matched(drive(corners, waits={(2.5, 1): 900}, error_m=3))
    assert roads == segments(EAST)
    assert seconds == pytest.approx([None, 20, None, 20, 20, 20, None], abs=1.5)


def test_fixes_that_wander_during_a_long_stop_make_up_no_laps():
    corners, waits = [*EAST[:3], (2.9, 1), *EAST[3:]], {(2.9, 1): 900}
    fixes = drive(corners, waits=waits)
    fixes[60:950] = drive(corners, waits=waits, error_m=30)[60:950]
    roads, seconds = matched(fixes)
    assert roads == segments(EAST)
    assert seconds == pytest.approx([None, 20, None, 20, 20, 20, None], abs=0.1)


@pytest.mark.parametrize("seed", range(8))
def test_five_minutes_are_a_stop_and_four_before_lights_are_a_wait(seed):
    corners = [(seed / 10, 1), *EAST[1:3], (2.7, 1), *EAST[3:]]
    city = marked(CITY, [segment((2, 1), (3, 1))], signal=True)
    stop, wait = (legs_of(drive(corners, waits={(2.7, 1): s}, error_m=5), city) for s in (305, 240))
    assert (stop[2].seconds, stop[3].stops) == (None, 1)
    assert (wait[2].seconds, wait[3].stops) == (pytest.approx(260, abs=3), 0)


def test_a_break_within_a_gap_in_the_fixes_is_no_travel_time():
    fixes = drive([(1, 0), (18, 0), (44, 0)], block_s=10, waits={(18, 0): 900})
    del fixes[171 : 170 + 950]
    legs = legs_of(fixes, avenue([0, 1500, 3000, 6000, 7500, 9000]))
    assert [leg.seconds for leg in legs] == pytest.approx([None, 75, None, 75, None], abs=1)
    assert [leg.stops for leg in legs] == [0, 0, 0, 1, 1]


def test_nor_is_a_wait_of_four_minutes_and_a_drive_round_the_block():
    corners = [*EAST[:2], (1.5, 1), (2, 1), (2, 2), (1.5, 2), (1, 2), *EAST[1:]]
    legs = legs_of(drive(corners, waits={(1.5, 1): 240, (1.5, 2): 150}))
    assert len(legs) == 11 and not legs[-1].stops


def test_a_queue_that_creeps_for_five_minutes_is_no_stop():
    assert matched(drive(EAST, block_s=330, every_s=3)) == (segments(EAST), inner(5, 330))


def test_fixes_that_come_twice_cost_nothing():
    assert matched(2 * drive(ZIGZAG, every_s=25)) == (segments(ZIGZAG), inner(8))


def test_times_that_a_spreadsheet_cut_to_minutes_keep_the_fixes_order():
    fixes = drive(ZIGZAG[::-1], block_s=30, every_s=5)
    cut = [replace(fix, time=fix.time.replace(second=0)) for fix in fixes]
    assert matched(cut) == matched(fixes)
    assert matched(cut)[1] == inner(8, 30)


def test_a_place_that_a_receiver_repeats_in_a_tunnel_is_no_wait():
    fixes = drive(EAST)
    fixes[50:90] = [replace(fixes[49], time=fix.time) for fix in fixes[50:90]]
    expected = pytest.approx([None, 20, None, None, None, 20, None], abs=0.1)
    assert matched(fixes) == (segments(EAST), expected)


@pytest.mark.parametrize("every_s", [5, 15, 30])
def test_nor_is_it_where_fixes_are_so_far_apart_that_a_car_could_make_the_leap(every_s):
    fixes, first, end = drive(EAST, block_s=40, every_s=every_s), 90 // every_s, 180 // every_s
    frozen = [replace(fixes[first - 1], time=fix.time) for fix in fixes[first:end]]
    assert matched(fixes[:first] + frozen + fixes[end:]) == matched(fixes[:first] + fixes[end:])


@pytest.mark.parametrize("every_s", [5, 15])
def test_a_place_that_it_repeats_at_a_light_is_a_wait(every_s):
    fixes = drive([*EAST[:3], (2.5, 1), *EAST[3:]], 40, every_s, waits={(2.5, 1): 90})
    assert matched(fixes)[1][1:4] == pytest.approx([40, 130, 40], abs=1)


@pytest.mark.parametrize("wild", [place((4, 2)), place((7, 1)), place((90, 40)), (0, 0), (0, 90)])
@pytest.mark.parametrize("numbers", [[0], [70], [70, 71, 72], [140]])
def test_a_wild_fix_costs_nothing(wild, numbers):
    fixes = drive(EAST)
    for number in numbers:
        fixes[number] = replace(fixes[number], lon=wild[0], lat=wild[1])
    assert matched(fixes) == (segments(EAST), inner(5))


def test_the_roads_in_a_tunnel_are_listed_but_not_timed():
    fixes = drive(EAST)
    del fixes[50:90]
    expected = pytest.approx([None, 20, None, None, None, 20, None], abs=0.1)
    assert matched(fixes) == (segments(EAST), expected)


def test_a_tunnel_that_is_one_road_is_timed_from_its_mouths():
    fixes = drive(EAST, block_s=100)
    del fixes[202:299]
    assert matched(fixes) == (segments(EAST), inner(5, 100))


def test_a_stretch_off_the_map_adds_no_road_and_times_none():
    there, back = [(x, 0) for x in range(4)], [(x, 0) for x in range(4, 8)]
    roads, seconds = matched(drive([*there, (3, -4), (4, -4), *back]))
    assert roads == segments(there) + segments(back)
    assert seconds == pytest.approx([None, 20, None] * 2, abs=0.1)


def test_a_bridge_that_the_map_lacks_costs_only_itself_and_its_neighbours():
    river = [segment((3, y), (4, y)) for y in range(5)] + [segment((4, 1), (3, 1))]
    roads, seconds = matched(drive(EAST), grid(without=river))
    assert roads == segments(EAST[:4]) + segments(EAST[4:])
    assert seconds == pytest.approx([None, 20, None] * 2, abs=0.1)


def test_a_road_on_which_the_rider_turned_round_is_not_timed():
    roads, seconds = matched(drive([*EAST[:3], (2.7, 1), *EAST[2::-1]]))
    assert roads == segments([*EAST[:4], *EAST[2::-1]])
    assert seconds == pytest.approx([None, 20, None] * 2, abs=0.1)


def test_a_road_that_is_driven_twice_is_timed_twice():
    corners = [(0, 1), (1, 1), (2, 1), (2, 2), (1, 2), (1, 1), (2, 1), (3, 1)]
    assert matched(drive(corners)) == (segments(corners), inner(5))


def test_a_ride_keeps_to_the_roads_of_its_mode():
    path = [segment((3, 1), (4, 1)), segment((4, 1), (3, 1))]
    city, fixes = grid(on_foot=path), drive(EAST, block_s=150, every_s=5)
    assert matched(fixes, city, "walk") == (segments(EAST), inner(5, 150))
    assert not set(matched(fixes, city, "car")[0]) & set(path)


def test_a_time_that_the_mode_cannot_have_taken_is_left_out():
    assert matched(drive(EAST, block_s=10), mode="walk") == (segments(EAST), [None] * 7)


def test_only_the_part_of_the_map_near_the_ride_is_read(tmp_path, monkeypatch):
    city, read = write_map(grid(40, 40), tmp_path / "map"), []
    lines_in = city.lines_in
    monkeypatch.setattr(city, "lines_in", lambda *what: read.append(what) or lines_in(*what))
    assert matched(drive(ZIGZAG), city) == (segments(ZIGZAG), inner(8))
    assert 0 < len(read) < len(city.zones) / 10


def with_a_stop(at=2.5, **how):
    """It lasts 8 minutes, from the fix whose number is returned too."""
    corners = [*EAST[:3], (at, 1), *EAST[3:]]
    return drive(corners, waits={(at, 1): 480}, **how), round(20 * at / how.get("every_s", 1))


def moved(fix, corner):
    lon, lat = place(corner)
    return replace(fix, lon=lon, lat=lat)


@pytest.mark.parametrize("away", [0.5, 1, 3, 10])
@pytest.mark.parametrize("strays", [range(200, 260), range(100, 400), [*range(90, 130), 300, 301]])
def test_a_stop_is_found_though_its_fixes_leave_for_a_while(strays, away):
    fixes, came = with_a_stop(error_m=3)
    for n in strays:
        fixes[came + n] = moved(fixes[came + n], (2.5 + away, 1 + away / 2))
    assert matched(fixes) == (segments(EAST), pytest.approx(AROUND_A_STOP, abs=1.5))


@pytest.mark.parametrize("off", [(0, 0.22), (0.1, 0), (-0.3, 0), (2, 2)])
@pytest.mark.parametrize("at", [2.4, 2.45, 2.5])
def test_or_a_paused_recorder_writes_one_fix_in_the_middle(at, off):
    fixes, came = with_a_stop(at)
    fixes[came + 1 : came + 480] = [moved(fixes[came + 240], (at + off[0], 1 + off[1]))]
    assert matched(fixes) == (segments(EAST), pytest.approx(AROUND_A_STOP, abs=1.5))


@pytest.mark.parametrize("lock_s", [5, 15, 19])
def test_a_first_fix_at_the_last_known_place_times_no_road(lock_s):
    fixes = drive(EAST)[50:]
    stale = replace(moved(fixes[0], (0.2, 1)), time=fixes[0].time - timedelta(seconds=lock_s))
    assert list(filter(None, matched([stale, *fixes])[1])) == pytest.approx([20] * 3, abs=0.1)


@pytest.mark.parametrize("blocks", [0.6, 1, 2])
@pytest.mark.parametrize("off_m", [5, 9, 15])
def test_a_line_from_another_map_keeps_its_way_into_a_side_street(off_m, blocks):
    corners = [(0, 0), (2, 0), (2, blocks), (2, 0), (5, 0)]
    line = [list(place((x + off_m / BLOCK_M, y + off_m / BLOCK_M))) for x, y in corners]
    planned = finished(match_line(Roads(CITY, "car"), line))
    assert sum(planned.shares) == pytest.approx(5 + 2 * blocks, abs=0.3)


def with_a_ferry():
    return marked(CITY, [segment((4, 1), (5, 1))], ferry=True)


@pytest.mark.parametrize(
    ("at", "wait_s", "expected"),
    [(at, s, [20, 20, 20, 20 + s, 20]) for at in (3.7, 4.1, 4.6) for s in (420, 1100)]
    + [(4.5, 1500, [20, 20, 20, None, 20]), (2.5, 420, [20, None, 20, 20, 20])]
    + [(5.5, 420, [20, 20, 20, 20, None])],
)
def test_a_wait_for_a_bridge_or_a_train_is_travel_time(at, wait_s, expected):
    fixes = drive(sorted([*EAST, (at, 1)]), waits={(at, 1): wait_s}, error_m=3)
    city = marked(CITY, [segment((4, 1), (5, 1))], crossing=True)
    assert matched(fixes, city)[1][1:6] == pytest.approx(expected, abs=8)
    assert legs_of(fixes, city)[-1].stops == (None in expected)


@pytest.mark.parametrize("wait_s", [200, 400, 1200])
@pytest.mark.parametrize(
    ("at", "loading_s"), [(4.02, 20), (4.95, 20), (3.8, 20), (3.5, 20), (2.5, 40), (1.7, 100)]
)
def test_a_queue_for_a_ferry_is_travel_time(at, loading_s, wait_s):
    """From the wait on, a block takes `loading_s`."""
    before, after = [c for c in EAST if c[0] < at], [c for c in EAST if c[0] > at]
    fixes = drive([*before, (at, 1)], error_m=3)
    waits, start = {(at, 1): wait_s}, fixes.pop().time
    fixes += drive([(at, 1), *after], loading_s, error_m=3, waits=waits, start=start)
    seconds, moving_s = matched(fixes, with_a_ferry())[1][1:6], 20 * (at - 1) + loading_s * (6 - at)
    assert None not in seconds and sum(seconds) == pytest.approx(moving_s + wait_s, abs=2)
    assert not legs_of(fixes, with_a_ferry())[-1].stops  # or a phone would hide the ferry
    edges_s = max(8, 4 + loading_s / 5)  # a stop ends 30 to 40 m on, at the pace of loading
    assert wait_s < 300 or seconds[3] == pytest.approx(loading_s + wait_s, abs=edges_s)


@pytest.mark.parametrize("wait_s", range(900, 960, 10))
def test_a_ferry_is_not_timed_without_a_queue_that_few_fixes_leave_in_doubt(wait_s):
    fixes = drive([(7, 4), (0, 4), *EAST[:4]], 20)
    start = fixes.pop().time
    fixes += drive(EAST[3:], 60, waits={(3, 1): wait_s}, start=start)
    fixes = [fix for fix in fixes if (fix.time - START).total_seconds() % 60 == 0]
    (ferry,) = [leg for leg in legs_of(fixes, with_a_ferry()) if leg.road.ferry]
    assert ferry.seconds is None or ferry.seconds > wait_s


@pytest.mark.parametrize("queue_s", [0, 100, 600])
@pytest.mark.parametrize("at", [1.7, 2.3, 2.6])
@pytest.mark.parametrize("parked_s", [400, 2700])
@pytest.mark.parametrize(
    ("mode", "block_s", "every_s"),
    [("car", 20, 2), ("car", 28, 8), ("bike", 50, 5), ("walk", 150, 9)],
)
def test_parking_on_the_way_is_no_part_of_it(mode, block_s, every_s, parked_s, at, queue_s):
    waits = {(at, 1): parked_s, (3.9, 1): queue_s}
    fixes = drive(sorted([*EAST, *waits]), block_s, every_s, error_m=3, waits=waits)
    seconds = matched(fixes, with_a_ferry(), mode)[1]
    assert seconds[int(at)] is None
    assert seconds[3] + seconds[4] == pytest.approx(2 * block_s + queue_s, abs=0.2 * block_s)


@pytest.mark.parametrize(("errand", "wait_s"), [([(3, 1.5), (3, 1)], 900), ([(3.5, 1)], 4000)])
def test_an_errand_near_the_quay_is_not(errand, wait_s):
    fixes = drive([*EAST[:4], *errand, *EAST[4:]], waits={errand[0]: wait_s})
    assert max(filter(None, matched(fixes, with_a_ferry())[1])) < 25


def test_a_jam_in_a_tunnel_is_no_wait_before_it():
    fixes = drive(sorted([*EAST, (3.5, 1)]), 15, waits={(3.5, 1): 60})
    del fixes[44:122]
    assert list(filter(None, matched(fixes)[1]))[:2] == pytest.approx([15, 15], abs=5)


@pytest.mark.parametrize("every_s", [15, 20, 30])
@pytest.mark.parametrize("start", range(6))
def test_nor_where_the_tunnel_is_shorter_than_the_way_between_two_fixes(every_s, start):
    fixes = drive([(start / 6, 0), (15.5, 0), (40, 0)], 10, every_s, waits={(15.5, 0): 120})
    came = START + timedelta(seconds=10 * (15 - start / 6))
    fixes = [fix for fix in fixes if not came < fix.time < came + timedelta(seconds=130)]
    seconds = matched(fixes, avenue([0, 1000, 2000, 3000, 3200, 4200, 6000, 8200]))[1]
    assert seconds[2] is None or seconds[2] < 60


def paused_at_lights(every_s, is_marked):
    """The leg with the wait, from a recorder that goes by the clock but writes nothing in it."""
    fixes = drive(sorted([*EAST, (3.96, 1)]), every_s=every_s, waits={(3.96, 1): 120})
    del fixes[80 // every_s + 1 : 200 // every_s + 1]
    return matched(fixes, marked(CITY, [segment((3, 1), (4, 1))], signal=is_marked))[1][3]


@pytest.mark.parametrize("every_s", [12, 15, 20])
def test_but_marked_lights_in_such_a_gap_get_their_wait(every_s):
    assert 105 < paused_at_lights(every_s, True) < 150  # of 140 s. The next junction gets a part


def test_fixes_that_are_minutes_apart_show_no_waits():
    fixes = drive(sorted([*EAST, (3.5, 1)]), 250, 110, waits={(3.5, 1): 60})
    assert not any(matched(fixes)[1])


@pytest.mark.parametrize("lasts_s", [3, 10])
@pytest.mark.parametrize("firsts", [(150, 400), (5, 560), (545, 590), (30, 300)])
def test_two_brief_strays_to_one_place_change_nothing(firsts, lasts_s):
    fixes, _ = with_a_stop()
    for n in [first + s for first in firsts for s in range(lasts_s)]:
        fixes[n] = moved(fixes[n], (9, 9))
    roads, seconds = matched(fixes)
    assert roads == segments(EAST) and seconds.count(None) <= 4 + (lasts_s > 3)
    assert max(filter(None, seconds)) < 22


@pytest.mark.parametrize("every_s", [10, 30])
def test_a_place_that_is_repeated_only_roughly_is_no_wait_either(every_s):
    fixes, first, end = drive(EAST, block_s=40, every_s=every_s), 90 // every_s, 180 // every_s
    at = (first - 1) * every_s / 40
    frozen = [moved(fixes[n], (at + n % 3 / 100, 1 + n % 2 / 100)) for n in range(first, end)]
    assert matched(fixes[:first] + frozen + fixes[end:]) == matched(fixes[:first] + fixes[end:])


def is_a_poor_stop_found(every_s, seed):
    (fixes, came), random = with_a_stop(every_s=every_s), Random(seed)
    for n in range(came + 1, came + 480 // every_s):
        fixes[n] = moved(fixes[n], (random.gauss(2.5, 0.5), random.gauss(1, 0.5)))
    return legs_of(fixes)[-1].stops > 0


@pytest.mark.parametrize("every_s", [15, 30])
def test_a_stop_whose_few_fixes_are_far_out_is_usually_found(every_s):
    assert sum(is_a_poor_stop_found(every_s, seed) for seed in range(20)) >= 18


@pytest.mark.parametrize(("every_s", "error_m"), [(5, 60), (15, 35), (15, 60), (30, 35), (30, 60)])
def test_a_jam_whose_fixes_are_as_poor_is_no_stop(every_s, error_m):
    for seed in range(10):
        fixes, random = drive(EAST, block_s=200, every_s=every_s), Random(seed)
        for n in range(400 // every_s, 1000 // every_s):
            errors = [random.gauss(0, error_m / BLOCK_M) for _ in "xy"]
            fixes[n] = moved(fixes[n], (n * every_s / 200 + errors[0], 1 + errors[1]))
        assert not legs_of(fixes)[-1].stops


def stops_along(*stretches, mode="car"):
    """Each stretch is a pace in m/s and its corners in metres."""
    points = []
    for pace, *corners in stretches:
        for a, b in pairwise([*points[-1:], *corners]):
            steps = round(abs(b - a) / pace)
            points += [a + (b - a) * n / steps for n in range(1, steps + 1)]
    random, times = Random(1), list(range(len(points)))
    points = [(random.gauss(point.real, 3), random.gauss(point.imag, 3)) for point in points]
    return finished(find_stops(points, times, finished(spaced(points)), mode))


@pytest.mark.parametrize("wide_m", [25, 40])
@pytest.mark.parametrize(("mode", "pace"), [("car", 0.7), ("car", 1.5), ("walk", 0.8)])
def test_slow_traffic_round_hairpins_is_no_errand(mode, pace, wide_m):
    long_m, around = 130 if mode == "walk" else 250, pace if mode == "walk" else 10
    bends = [x * long_m + y * wide_m * 1j for y in range(4) for x in (y % 2, 1 - y % 2)]
    assert not stops_along((around, -900, 0), (pace, *bends), (around, -900 + 400j), mode=mode)


@pytest.mark.parametrize(("mode", "pace"), [("car", 10), ("car", 4), ("bike", 4)])
@pytest.mark.parametrize("walk", [(250j, 0), (600j, 400 + 600j, 400, 0), (2000j, 0)])
def test_a_walk_from_a_parked_vehicle_is_one(walk, mode, pace):
    assert stops_along((pace, -900, 0), (1.3, *walk), (pace, 900), mode=mode)


def test_a_round_trip_on_foot_with_no_mode_is_none():
    assert not stops_along((1.3, 0, 600j, 400 + 600j, 400, 0))


@pytest.mark.parametrize("side", [-1, 1])
def test_nor_does_a_red_light_nearby_hide_an_errand(side):
    light = [(10, 100 * side), (0.01, 100 * side + 0.8)]
    errand = [(10, 0), (1.3, 250j, 0)]
    assert stops_along(
        (10, -900, -300), *(light + errand if side < 0 else errand + light), (10, 900)
    )


@pytest.mark.parametrize("mark", ["ferry", "crossing"])
@pytest.mark.parametrize("every_s", [15, 30, 60])
@pytest.mark.parametrize("at", [1.8, 2.3, 2.7])
def test_few_fixes_make_no_queue_of_a_stop_further_back(every_s, at, mark):
    city = marked(CITY, [segment((4, 1), (5, 1))], **{mark: True})
    for wait_s in range(600, 660, 7):
        corners = [(7, 4), (0, 4), *sorted([*EAST, (at, 1)]), (7, 3), (1, 3)]
        legs = legs_of(drive(corners, 20, every_s, 3, {(at, 1): wait_s}), city)
        assert legs[-1].stops and all((leg.seconds or 0) < 300 for leg in legs)


def test_steady_fixes_that_are_minutes_apart_are_not_taken_for_ones_by_distance():
    fixes, random = drive([(0.5, 0), (75, 0), (200, 0)], 7, waits={(75, 0): 150}), Random(1)
    fixes = [fixes[n + random.randint(-2, 2)] for n in range(2, len(fixes) - 3, 120)]
    assert not any(matched(fixes, avenue(list(range(0, 41000, 1000))))[1])
