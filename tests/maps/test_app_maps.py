"""A node whose apps have another export of an even grid gives no road another road's id."""

from random import Random

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import grid_city
from hivewise.model.citymap import CityMap, Segment
from hivewise.node.ids import AppIds
from tests.maps.towns import Grid, followed

ROADS = list(grid_city().segments.values())
BACK = [
    replace(r, segment=r.segment + 256, from_node=r.to_node, to_node=r.from_node) for r in ROADS
]
BOTH = ROADS + BACK


def translated(own, network, ids):
    return list(map(AppIds(CityMap(own), CityMap(network)).permanent, ids))


def renamed(roads, name=lambda junction: junction + 1000):
    return [replace(r, from_node=name(r.from_node), to_node=name(r.to_node)) for r in roads]


def with_seventh(**changes):
    return [replace(road, **changes) if road.segment == 7 else road for road in ROADS]


BESIDE = [*ROADS, replace(ROADS[7], segment=263, y=ROADS[7].y + 15)]
SWAPPED = [*with_seventh(segment=263), replace(BESIDE[-1], segment=7)]
STRAY = replace(ROADS[40], segment=256, from_node=900, to_node=901, x=ROADS[40].x + 200)
STORIES = {
    # The apps' map, the network's, and what the apps' roads 7 and 263 are there.
    "numbered backwards": (
        ROADS,
        [replace(r, segment=255 - r.segment) for r in ROADS],
        [248, None],
    ),
    "new junction ids": (BOTH, renamed(BOTH), [7, 263]),
    "some new junction ids": (BOTH, renamed(BOTH, lambda n: n - (n < 75)), [7, 263]),
    "its junctions trade ids": (BOTH, renamed(BOTH, lambda n: {7: 8, 8: 7}.get(n, n)), [7, 263]),
    "its directions swap ids": (
        BOTH,
        renamed(replace(r, segment=r.segment ^ 256) for r in BOTH),
        [263, 7],
    ),
    "it swaps ids with a service road": (BESIDE, renamed(SWAPPED), [263, 7]),
    "it is turned round": (ROADS, renamed(with_seventh(from_node=8, to_node=7)), [None, None]),
    "it becomes one-way": ([*ROADS, BACK[7]], ROADS, [7, None]),
    "a new origin, under which one road meets another by chance": (
        [replace(r, x=r.x + 200) for r in ROADS[:100]],
        [*ROADS[:100], STRAY],
        [7, None],
    ),
}


@pytest.mark.parametrize("story", STORIES)
def test_a_road_is_followed_to_its_id_on_the_network_s_map(story):
    own, network, expected = STORIES[story]
    assert translated(own, network, [7, 263]) == expected


def test_an_unchanged_crossing_keeps_its_direction_when_the_roads_at_its_ends_are_split():
    """It is 20 m long, and joins the two sides of a dual carriageway."""
    crossing = [Segment(300, 500, 501, 0, 10, 20, 2), Segment(301, 501, 500, 0, 10, 20, 2)]
    whole = [Segment(302, 502, 500, -100, 0, 200, 9), Segment(303, 501, 503, 100, 20, 200, 9)]
    others = [Segment(304, 500, 504, 100, 0, 200, 9), Segment(305, 505, 501, -100, 20, 200, 9)]
    split, rest = [replace(r, x=r.x / 4, length_m=50) for r in whole], ROADS + crossing + others
    assert translated(rest + whole, rest + split, [300, 301]) == [300, 301]


def test_the_roads_that_a_map_lacks_raise_no_doubt_about_a_move_that_fits_all_the_rest():
    whole = grid_city(12).segments.values()
    for random in map(Random, range(20)):
        sparse = [replace(road, x=road.x + 200) for road in whole if random.random() < 0.55]
        ids = [road.segment for road in sparse]
        assert translated(whole, sparse, ids) == ids


AFRESH = {
    "by columns": lambda x, y: (y, x),
    "from the other corner": lambda x, y: (4000 - x, 4000 - y),
    "one block further east": lambda x, y: (x + 250, y),
    "ten blocks further west": lambda x, y: (x - 2500, y),
    "by columns, with a new origin": lambda x, y: (y + 100_000, x),
}


@pytest.mark.parametrize("numbering", AFRESH)
def test_the_same_ids_at_other_places_are_not_believed(numbering):
    """Each file is also that of a grid that has only moved, so nothing can tell."""
    places = [AFRESH[numbering](road.x, road.y) for road in ROADS]
    own = [replace(r, x=x, y=y) for r, (x, y) in zip(ROADS, places, strict=True)]
    assert translated(own, ROADS, [12]) != [12]


def test_nor_are_ids_that_shift_by_a_block_on_a_grid_that_is_surveyed_again():
    def surveyed(draw, east_m):
        error = Random(draw).uniform
        return [
            replace(r, x=r.x + east_m + error(-3, 3), length_m=250 + error(-5, 5)) for r in ROADS
        ]

    assert translated(surveyed(2, 250), surveyed(1, 0), [7]) != [7]


@pytest.mark.parametrize("corrected", [False, True])
@pytest.mark.parametrize("strays", [1, 3])
def test_roads_at_zero_at_worst_leave_a_new_origin_to_the_operator(strays, corrected):
    roads = list(Grid(Random(1)).export().values())
    lacking = roads[110 : 110 + 11 * strays : 11]

    def exported(x, y, lacking, nowhere=0):
        return [
            replace(r, x=nowhere, y=0) if r in lacking else replace(r, x=r.x + x, y=r.y + y)
            for r in roads
        ]

    old = exported(500_000, 5_400_000, lacking)
    new = exported(900_000, 100_000, [] if corrected else lacking, nowhere=-1000)
    ids = [road.segment for road in roads if road not in lacking]
    assert translated(old, new, ids) in (ids, [None] * len(ids))
    assert followed(old, new, ids, same="ids") == ids
