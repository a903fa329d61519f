"""Rides whose fixes suggest a time that nobody drove: stops off the road, twin roads and bursts."""

from datetime import timedelta
from itertools import pairwise
from math import dist
from random import Random

import pytest
from msgspec.structs import replace

from hivewise import Fix
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from tests.maps.extracts import way, write_extract
from tests.rides.grid import BLOCK_M, HOME, START, drive, grid, place, segment
from tests.rides.test_matching import CITY, EAST, legs_of, marked, matched

ROUND = [*EAST, (7, 2), (7, 3), *[(x, 3) for x in range(6, -1, -1)]]


def town(path, *ways):
    """Each way is its points in metres, and its tags."""
    ids = {point: n for n, point in enumerate({p: 0 for some, _ in ways for p in some}, 1)}
    drawn = {n: way(*map(ids.get, some), **tags) for n, (some, tags) in enumerate(ways, 1)}
    nodes = {n: point for point, n in ids.items()}
    return read_extract(write_extract(path / "town.osm", nodes, drawn, HOME))


def along(corners, m_s=10, waits=None, **how):
    in_blocks = {corner: (corner[0] / BLOCK_M, corner[1] / BLOCK_M) for corner in corners}
    waits = {in_blocks[corner]: seconds for corner, seconds in (waits or {}).items()}
    return drive([in_blocks[corner] for corner in corners], BLOCK_M / m_s, waits=waits, **how)


def pulling_in(away_m, wait_s, **how):
    spot = (3.5, 1 + away_m / BLOCK_M)
    corners = [*EAST[:4], (3.4, 1), spot, (3.6, 1), *EAST[4:]]
    return drive(corners, waits={spot: wait_s}, error_m=2, **how)


@pytest.mark.parametrize("every_s", [1, 5, 15])
@pytest.mark.parametrize("wait_s", [45, 240])
@pytest.mark.parametrize("away_m", [16, 35, 60])
@pytest.mark.parametrize(("mode", "block_s"), [("car", 20), ("bike", 45)])
def test_a_stop_off_the_map_costs_only_the_road_beside_it(mode, block_s, away_m, wait_s, every_s):
    seconds = matched(pulling_in(away_m, wait_s, block_s=block_s, every_s=every_s), mode=mode)[1]
    timed = list(filter(None, seconds))
    assert len(timed) >= 4 and max(timed) < block_s + 8


@pytest.mark.parametrize("away_m", [0, 4, 8])
def test_a_wait_in_another_lane_is_traffic(away_m):
    assert matched(pulling_in(away_m, 120))[1][3] == pytest.approx(140, abs=3)


def test_so_is_one_on_a_road_that_is_drawn_in_the_wrong_place():
    corners = [(x, 1.1) for x, _ in sorted([*EAST, (3.5, 1)])]
    seconds = matched(drive(corners, waits={(3.5, 1.1): 120}, error_m=2))[1]
    assert seconds[3] == pytest.approx(140, abs=3)


def test_so_is_one_between_tall_buildings():
    corners = [*EAST[:4], (3.2, 1.1), (3.9, 1.1), (4.3, 1.1), *EAST[5:]]
    assert matched(drive(corners, waits={(3.9, 1.1): 60}))[1][3] == pytest.approx(80, abs=4)


def poor_at_the_junction(fixes, seed):
    """They drift by 3 m, but by 20 m within 100 m of it."""
    random = Random(seed)
    off = complex(random.gauss(0, 1), random.gauss(0, 1))
    for fix in fixes:
        off = 0.98 * off + complex(random.gauss(0, 0.2), random.gauss(0, 0.2))
        blocks = (20 if place((3.5, 1))[0] < fix.lon < place((4.5, 1))[0] else 3) / BLOCK_M
        lon, lat = place((blocks * off.real, blocks * off.imag))
        yield replace(fix, lon=fix.lon + lon - HOME[0], lat=fix.lat + lat - HOME[1])


def test_nine_in_ten_waits_are_timed_where_fixes_wander():
    fixes = drive(sorted([*EAST, (3.9, 1)]), waits={(3.9, 1): 60})
    rides = [dict(zip(*matched(poor_at_the_junction(fixes, n)), strict=True)) for n in range(40)]
    assert sum(bool(ride.get(segment((3, 1), (4, 1)))) for ride in rides) >= 36


@pytest.mark.parametrize("wait_s", [45, 180])
def test_a_stop_on_an_unmapped_loop_just_before_a_junction_is_no_wait(wait_s):
    loop = [(3.2, 1), (3.2, 1.12), (3.85, 1.12), (3.95, 1.12), (3.95, 1)]
    fixes = drive([*EAST[:4], *loop, *EAST[4:]], error_m=2, waits={loop[2]: wait_s})
    assert matched(fixes)[1][2:4] == pytest.approx([20, None], abs=1)


STREET = [(x, 0) for x in (0, 400, 800, 1000, 1400, 1800)]
LOOP = [(800, 0), (800, 35), (900, 35), (1000, 35), (1000, 8), (1000, 0)]


def with_a_loop(path, tags):
    return town(path, (STREET, {}), (LOOP, tags))


def round_the_loop(spot, wait_s, m_s=10, **how):
    return along([*STREET[:2], *LOOP, *STREET[4:]], m_s, {spot: wait_s}, **how)


def on_the_loop(fixes, city, mode="car"):
    legs = legs_of(fixes, city, mode=mode)
    (seconds,) = [leg.seconds for leg in legs if city.lines[leg.road.segment].ways() == [2]]
    return seconds


@pytest.mark.parametrize("every_s", [1, 5, 15])
@pytest.mark.parametrize(
    ("spot", "wait_s"), [((800, 35), 45), ((900, 35), 45), ((900, 35), 180), ((1000, 8), 180)]
)
@pytest.mark.parametrize("mode", ["car", "bike"])
def test_a_stop_on_a_service_road_is_not_its_time(tmp_path, mode, spot, wait_s, every_s):
    city = with_a_loop(tmp_path, {"highway": "service"})
    fixes = round_the_loop(spot, wait_s, 5, every_s=every_s, error_m=1)
    assert on_the_loop(fixes, city, mode) is None


@pytest.mark.parametrize("limit", [30, 50])
def test_nor_is_it_on_one_with_a_higher_limit(tmp_path, limit):
    city = with_a_loop(tmp_path, {"highway": "service", "maxspeed": limit})
    city = write_map(city, tmp_path / "map")
    assert on_the_loop(round_the_loop((900, 35), 120), city) is None
    assert on_the_loop(round_the_loop((900, 35), 0), city) == pytest.approx(27, abs=3)


@pytest.mark.parametrize(
    ("highway", "mode", "spot", "wait_s", "m_s"),
    [
        ("service", "car", (900, 35), 0, 1.5),
        ("service", "car", (1000, 8), 25, 5),
        ("service", "bus", (900, 35), 60, 5),
        ("residential", "car", (900, 35), 60, 5),
    ],
)
def test_but_a_crawl_giving_way_a_bus_stop_and_a_streets_queue_are(
    tmp_path, highway, mode, spot, wait_s, m_s
):
    city = with_a_loop(tmp_path, {"highway": highway})
    seconds = on_the_loop(round_the_loop(spot, wait_s, m_s), city, mode)
    assert seconds == pytest.approx(270 / m_s + wait_s, abs=5)


@pytest.mark.parametrize("mark", ["signal", "crossing", "ferry"])
def test_and_so_is_a_queue_for_what_the_map_marks(tmp_path, mark):
    city = with_a_loop(tmp_path, {"highway": "service"})
    legs = legs_of(round_the_loop((1000, 35), 0, 5), city)
    city = marked(city, [legs[-2 + (mark != "signal")].road.segment], **{mark: True})
    assert on_the_loop(round_the_loop((1000, 35), 90, 5), city) == pytest.approx(144, abs=5)


@pytest.mark.parametrize("every_s", [1, 5, 15])
@pytest.mark.parametrize("wait_s", [185, 270])
@pytest.mark.parametrize(("mode", "block_s"), [("car", 20), ("bike", 45)])
def test_three_minutes_at_the_kerb_of_a_clear_road_are_not_its_time(mode, block_s, wait_s, every_s):
    seconds = matched(pulling_in(0, wait_s, block_s=block_s, every_s=every_s), mode=mode)[1]
    timed = list(filter(None, seconds))
    assert len(timed) >= 3 and max(timed) < block_s + 8


@pytest.mark.parametrize(
    ("mode", "waits"),
    [("bus", {}), ("car", {(3.2, 1): 30}), ("car", {(3.8, 1): 30})],
    ids=["a bus's", "after a crawl", "before one"],
)
def test_but_a_standstill_in_a_jam_is_and_so_is_a_bus_stop(mode, waits):
    waits = waits | {(3.5, 1): 200}
    seconds = matched(drive(sorted([*EAST, *waits]), waits=waits), mode=mode)[1]
    assert seconds[3] == pytest.approx(20 + sum(waits.values()), abs=1)


def test_a_slow_round_of_a_car_park_is_no_traffic():
    fixes = drive([*EAST[:4], (3.3, 1)])
    aisles = [(3.3, 1), (3.3, 1.12), (3.7, 1.12), (3.7, 1)]
    fixes += drive(aisles, 150, start=fixes.pop().time)
    fixes += drive([(3.7, 1), *EAST[4:]], start=fixes.pop().time)
    assert matched(fixes)[1][2:5] == pytest.approx([20, None, 20], abs=1)


def test_parking_off_the_road_by_a_crossing_is_a_stop():
    legs = legs_of(pulling_in(25, 600), marked(CITY, [segment((3, 1), (4, 1))], crossing=True))
    assert legs[-1].stops == 1 and all((leg.seconds or 0) < 25 for leg in legs)


@pytest.mark.parametrize(
    "tags", [{}, {"service": "driveway"}, {"service": "parking_aisle"}, {"access": "private"}]
)
def test_a_ferry_is_timed_with_the_queue_on_its_ramp(tmp_path, tags):
    ramp = {"highway": "service"} | tags
    points = [(x, 0) for x in (0, 400, 800, 1050, 2050, 2300, 2700, 3100)]
    kinds = [{}, {}, ramp, {"route": "ferry"}, ramp, {}, {}]
    city = town(tmp_path, *zip(pairwise(points), kinds, strict=True))
    legs = legs_of(along(sorted([*points, (1000, 0)]), 5, {(1000, 0): 1500}), city)
    assert [leg.seconds for leg in legs if leg.road.ferry] == [pytest.approx(1700, abs=15)]


@pytest.mark.parametrize("every_s", [1, 10])
@pytest.mark.parametrize("ramp_m", [60, 250])
@pytest.mark.parametrize("back_m", [30, 110])
def test_and_so_it_is_if_the_map_does_not_join_the_ramp_to_the_street(
    tmp_path, back_m, ramp_m, every_s
):
    street, ramp = [(x, 0) for x in (0, 400, 800)], [(1200 - ramp_m, 0), (1200, 0)]
    points = [(x, 0) for x in (1200, 2200, 2600, 3000)]
    ways = zip(pairwise(points), [{"route": "ferry"}, {}, {}], strict=True)
    shore = [street[-1], (900, 0), (900, 500)]
    city = town(tmp_path, (street, {}), (shore, {}), (ramp, {"highway": "service"}), *ways)
    queue = 1200 - back_m, 0
    legs = legs_of(along([*street, queue, *points], 5, {queue: 1500}, every_s=every_s), city)
    assert [leg.seconds for leg in legs if leg.road.ferry] == [pytest.approx(1700, abs=20)]


def twins(path, main, other, apart_m):
    """Two roads side by side, with a link each way every 600 m. The first runs on at both ends."""
    xs = range(0, 3001, 600)
    links = [[(x, 0), (x + way_m, -apart_m)] for x in xs for way_m in (-100, 100)][1:-1]
    return town(
        path,
        ([(x, 0) for x in range(-600, 3601, 600)], main),
        (sorted(end for _, end in links), other),
        *[(link, other) for link in links],
    )


def drifting(corners, m_s, seed):
    random = Random(seed)
    off_m = random.gauss(0, 5)
    for fix in along(corners, m_s):
        off_m = 0.98 * off_m + random.gauss(0, 1)
        yield replace(fix, lat=fix.lat + place((0, off_m / BLOCK_M))[1] - HOME[1])


@pytest.mark.parametrize("apart_m", [0.5, 8, 15])
@pytest.mark.parametrize(
    ("main_kmh", "other_kmh", "m_s", "least_timed"),
    [
        (100, 40, 27, 0.95),
        (100, 60, 27, 0.95),
        (100, 40, 6, 0.3),
        (50, 20, 12, 0.95),
        (50, 50, 12, 0),
    ],
)
def test_no_time_goes_to_the_road_alongside(
    tmp_path, main_kmh, other_kmh, m_s, least_timed, apart_m
):
    city = twins(tmp_path, {"maxspeed": main_kmh}, {"maxspeed": other_kmh}, apart_m)
    rides = [legs_of(drifting([(-500, 0), (3500, 0)], m_s, seed), city) for seed in range(8)]
    ways = [city.lines[leg.road.segment].ways() for legs in rides for leg in legs if leg.seconds]
    assert ways.count([1]) >= least_timed * 5 * len(rides)
    assert ways.count([1]) == len(ways)


def test_a_rider_who_plainly_took_the_other_road_times_it(tmp_path):
    city = twins(tmp_path, {"maxspeed": 100}, {"maxspeed": 40}, 22)
    corners = [(-500, 0), (0, 0), (100, -22), (2900, -22), (3000, 0), (3500, 0)]
    legs = [leg for leg in legs_of(along(corners, error_m=2), city) if leg.seconds]
    assert [city.lines[leg.road.segment].ways() for leg in legs].count([2]) == 9


def in_bursts(fixes, sizes, step_s, jitter_s):
    random, first = Random(1), 0
    while burst := fixes[first : first + random.choice(sizes)]:
        for number, fix in enumerate(burst):
            late_s = 0.2 + number * step_s + random.uniform(0, jitter_s)
            yield Fix(burst[-1].time + timedelta(seconds=late_s), fix.lat, fix.lon)
        first += len(burst)


@pytest.mark.parametrize(
    ("step_s", "jitter_s"), [(0, 0), (0.002, 0), (0.05, 0.04), (0, 0.3), (0.002, 1)]
)
@pytest.mark.parametrize(
    ("every_s", "sizes"),
    [(1, [5]), (1, [17]), (1, [60]), (1, range(4, 50)), (5, [2]), (5, [9]), (15, range(1, 5))],
)
@pytest.mark.parametrize(("mode", "block_s"), [("car", 23), ("walk", 140)])
def test_fixes_that_are_stamped_in_bursts_give_true_times(
    mode, block_s, every_s, sizes, step_s, jitter_s
):
    fixes = in_bursts(drive(ROUND, block_s, every_s, 1), sizes, step_s, jitter_s)
    timed = list(filter(None, matched(fixes, mode=mode)[1]))
    assert len(timed) >= 9 and timed == pytest.approx([block_s] * len(timed), rel=0.12)


@pytest.mark.parametrize("size", [30, 60])
def test_a_wait_within_a_burst_counts_for_its_own_road(size):
    waits = {(4.2, 1): 25, (6.8, 1): 15}
    fixes = in_bursts(drive(sorted([*EAST, *waits]) + ROUND[8:], waits=waits), [size], 0.002, 0)
    timed = dict(zip(*matched(fixes), strict=True))
    seconds = [timed[segment((x, 1), (x + 1, 1))] for x in (4, 5, 6)]
    assert seconds == pytest.approx([45, 20, 35], abs=1.5)


def test_fixes_that_two_providers_give_together_are_not_spread_out():
    fixes = drive(ROUND, 23, 10)
    twins = [replace(fix, time=fix.time + timedelta(seconds=0.1)) for fix in fixes]
    timed = list(filter(None, matched(fixes + twins)[1]))
    assert len(timed) >= 13 and timed == pytest.approx([23] * len(timed), abs=1.5)


def delayed(fixes, size, delays_s):
    fixes = list(in_bursts(fixes, [size], 0.002, 0))
    for number, fix in enumerate(fixes):
        yield replace(fix, time=fix.time + timedelta(seconds=delays_s[number // size]))


@pytest.mark.parametrize("late", range(2, 10))
def test_a_burst_that_comes_late_gives_no_wrong_time(late):
    fixes = delayed(drive(ROUND, 23), 30, [15 * (number == late) for number in range(13)])
    timed = list(filter(None, matched(fixes)[1]))
    assert len(timed) >= 12 and timed == pytest.approx([23] * len(timed), abs=1)


def test_bursts_that_all_come_late_seldom_do():
    """By chance, a ride's delays may be so like each other that they pass for waits."""
    fixes, city, timed = drive([(0, 0), (30, 0)], 23, 1, 1), grid(31, 1), []
    for random in map(Random, range(40)):
        late = delayed(fixes, 30, [random.uniform(0, 15) for _ in range(24)])
        timed += filter(None, matched(late, city)[1])
    assert len(timed) > 1000 and sum(abs(seconds - 23) > 4.6 for seconds in timed) < 40


def test_a_wait_in_which_a_recorder_pauses_is_no_late_burst():
    fixes = drive(sorted([*EAST, (3.5, 1)]), waits={(3.5, 1): 15})
    moving = [b for a, b in pairwise(fixes) if a.lon != b.lon]
    seconds = matched(in_bursts(moving, [5], 0.002, 0))[1]
    assert seconds[1:6] == pytest.approx([20, 20, 35, 20, 20], abs=1)


def test_bursts_that_are_minutes_apart_give_no_wrong_time():
    seconds = matched(in_bursts(drive(ROUND, 40), [200], 0.1, 0))[1]
    assert all(abs(one - 40) < 5 for one in seconds if one)


def test_a_quick_recorder_that_pauses_has_no_bursts():
    fixes = drive(sorted([*EAST, (3.5, 1)]), every_s=0.25, waits={(3.5, 1): 150})
    moving = [b for a, b in pairwise(fixes) if dist((a.lon, a.lat), (b.lon, b.lat))]
    assert moving[0].time > START
    assert matched(moving)[1][1:6] == pytest.approx([20, 20, 170, 20, 20], abs=1)


def by_turns(fixes, live, batched):
    """An app gets so many fixes live, and then so many at once, as it goes to the background."""
    for first in range(0, len(fixes), live + batched):
        yield from fixes[first : first + live]
        yield from in_bursts(fixes[first + live : first + live + batched], [batched], 0.002, 0)


@pytest.mark.parametrize("every_s", [0.25, 0.5, 1])
@pytest.mark.parametrize(("live_s", "batched_s"), [(50, 30), (30, 30), (70, 15)])
def test_a_burst_that_live_fixes_follow_gives_no_wrong_time(every_s, live_s, batched_s):
    fixes = drive(ROUND, 23, every_s, 1)
    seconds = matched(by_turns(fixes, int(live_s / every_s), int(batched_s / every_s)))[1]
    timed = list(filter(None, seconds))
    assert timed and timed == pytest.approx([23] * len(timed), rel=0.12)


def test_nor_does_one_with_which_the_ride_begins():
    fixes = drive(ROUND, 23, 1, 1)
    first = list(in_bursts(fixes[:60], [60], 0.05, 0))
    timed = list(filter(None, matched(first + fixes[62:])[1]))
    assert len(timed) >= 11 and timed == pytest.approx([23] * len(timed), rel=0.15)


@pytest.mark.parametrize(("every_s", "block_s"), [(0.5, 8), (0.25, 8), (1, 6)])
def test_a_short_spell_of_fixes_between_two_tunnels_is_no_burst(every_s, block_s):
    fixes = drive([(0, 0), (30, 0)], block_s, every_s)
    seen = [f for f in fixes if (f.time - START).seconds % 60 < 19]
    timed = list(filter(None, matched(seen, grid(31, 1))[1]))
    assert len(timed) >= 4 and timed == pytest.approx([block_s] * len(timed), abs=0.5)
