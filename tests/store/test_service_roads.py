"""A main road and its service road join the same junctions, and neither gets the other's time."""

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.comparing import compare
from hivewise.model.context import split
from hivewise.model.observation import Observation
from hivewise.model.revising import revise
from tests.store.trips import MORNING, shown

TOWN = [Segment(n, n, n + 1, 300 * n, n % 3 * 90, 200 + 7 * n, 20) for n in range(40) if n != 30]
MAIN, SERVICE = Segment(100, 30, 31, 9000, 0, 300, 20), Segment(101, 30, 31, 9000, 12, 301.5, 20)
TURNED = [*TOWN, replace(MAIN, from_node=31, to_node=30), SERVICE]
CHANGES = {
    "both move": ([*TOWN, replace(MAIN, y=12), replace(SERVICE, y=24)], [100, 101]),
    "their ids shift": (
        [*TOWN, replace(MAIN, segment=99), replace(SERVICE, segment=100)],
        [99, 100],
    ),
    "the main road is turned": (
        [replace(r, from_node=r.from_node + 500, to_node=r.to_node + 500) for r in TURNED],
        [None, 101],
    ),
    "the service road closes": ([*TOWN, replace(MAIN, y=4)], [100, None]),
    "a bypass replaces the main road": (
        [*TOWN, replace(SERVICE, segment=100), replace(MAIN, segment=101, y=200, length_m=600)],
        [None, 100],
    ),
    "a bypass close by replaces it": (
        [*TOWN, replace(SERVICE, segment=100), replace(MAIN, segment=101, y=-40, length_m=308)],
        [None, 100],
    ),
    "their ids shift, and the main road is redrawn": (
        [*TOWN, replace(SERVICE, segment=100), replace(MAIN, segment=99, y=-3)],
        [None, 100],
    ),
    "their ids shift, and the main road is measured again": (
        [*TOWN, replace(SERVICE, segment=100), replace(MAIN, segment=99, length_m=297)],
        [None, 100],
    ),
    "the main road closes": ([*TOWN, replace(SERVICE, segment=100)], [None, 100]),
}
OLD = CityMap([*TOWN, MAIN, SERVICE])


@pytest.mark.parametrize("east_m", [0, 50_000])
@pytest.mark.parametrize("change", CHANGES)
def test_a_store_and_the_whole_map_tell_them_apart(start, change, east_m):
    roads, expected = CHANGES[change]
    city, store = CityMap(replace(r, x=r.x + east_m) for r in roads), start(city=OLD)
    store.add([[Observation(id, MORNING, "rain", s) for id, s in [(100, 30), (101, 60)] * 3]])
    store = start(city=city)
    now = {round(e.seconds, -1): split(context)[0] for context, e in shown(store).items()}
    assert [now.get(30), now.get(60)] == expected
    kept = compare(OLD.segments.values(), city, geographic=False).kept
    assert [kept.get(100), kept.get(101)] == expected


def followed(start, old, new):
    """The ids that a store finds for roads 100 and 101."""
    rows = [Observation(id, MORNING, "rain", s) for id, s in [(100, 30), (101, 60)] * 3]
    start(city=old).add([rows])
    store = start(city=CityMap([*TOWN, *new]))
    now = {round(e.seconds, -1): split(context)[0] for context, e in shown(store).items()}
    assert now.keys() <= {30, 60}
    return [now.get(30), now.get(60)]


def test_a_service_road_that_takes_a_closed_road_s_id_and_moves_towards_it_is_told(start):
    assert followed(start, OLD, [replace(SERVICE, segment=100, y=4)])[0] is None


def test_a_service_road_that_takes_the_main_road_s_id_while_both_are_redrawn_is_told(start):
    roads = [replace(SERVICE, segment=100, y=9), replace(MAIN, segment=101, y=3)]
    assert followed(start, OLD, roads)[0] != 100


LOOP = replace(MAIN, to_node=30)
EQUALLY_LONG = {
    "a loop becomes one-way": ([LOOP, replace(LOOP, segment=101)], 0, [None, 101]),
    "a bus lane closes": ([MAIN, replace(MAIN, segment=101)], 0, [None, 101]),
    "it closes, and the road is surveyed": ([MAIN, replace(MAIN, segment=101)], 5, [None, 101]),
    "both move": ([MAIN, replace(MAIN, segment=101, y=12)], 12, [100, 101]),
}


@pytest.mark.parametrize("change", EQUALLY_LONG)
def test_two_roads_of_one_length_are_told_by_their_ids(start, change):
    pair, north_m, expected = EQUALLY_LONG[change]
    left = [replace(road, y=road.y + north_m) for road in pair if road.segment in expected]
    assert followed(start, CityMap([*TOWN, *pair]), left) == expected


def test_a_service_road_that_takes_the_main_road_s_id_is_told_beside_a_third_road(start):
    third = replace(SERVICE, segment=102, y=24, length_m=303)
    old = CityMap([*TOWN, MAIN, SERVICE, third])
    roads = [replace(r, segment=r.segment - 1) for r in (replace(MAIN, y=-3), SERVICE, third)]
    main, service = followed(start, old, roads)
    assert main != 100 and service in (100, None)  # it may be left to the operator


@pytest.mark.parametrize("last_m", [300, 297])
def test_three_like_roads_may_move_by_their_spacing(start, last_m):
    roads = [replace(MAIN, segment=100 + n, y=6 * n) for n in range(3)]
    store = start(city=CityMap([*TOWN, *roads]))
    store.add(
        [[Observation(r.segment, MORNING, "rain", 40 + r.y + n) for r in roads for n in range(3)]]
    )
    before = {context: one.seconds for context, one in shown(store).items()}
    moved = [replace(r, y=r.y - 6) for r in (*roads[:2], replace(roads[2], length_m=last_m))]
    after = shown(start(city=CityMap([*TOWN, *moved])))
    if last_m != MAIN.length_m:  # a doubt, which the operator settles
        assert all(before[context] == one.seconds for context, one in after.items())
        after = shown(start(city=revise(CityMap([*TOWN, *roads]), [*TOWN, *moved])))
    assert {context: one.seconds for context, one in after.items()} == before
