"""Which road of a new map is a road of the old one. None is ever taken for another."""

from functools import partial
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment, Successor
from hivewise.model.comparing import compare
from tests.maps import towns
from tests.maps.towns import SIDE, Grid, Town, exports, streets


@pytest.fixture(params=["whole", "in part"])
def followed(request):
    return partial(towns.followed, in_part=request.param == "in part")


# One road by itself

ROAD = Segment(1, 10, 11, 250.0, 250.0, 500.0, 36.0)
OPPOSITE = replace(ROAD, segment=2, from_node=11, to_node=10)
CASES = {
    "unchanged": ([ROAD, OPPOSITE], 1),
    "surveyed again": ([replace(ROAD, x=262, length_m=511, free_flow_s=60)], 1),
    "new id": ([replace(ROAD, segment=41), replace(ROAD, x=9000, from_node=7)], 41),
    "directions swap ids": ([replace(ROAD, segment=2), replace(OPPOSITE, segment=1)], 2),
    "new junction ids": ([replace(ROAD, from_node=70, to_node=71)], 1),
    "gone": ([OPPOSITE], None),
    "longer": ([replace(ROAD, length_m=560)], None),
    "moved": ([replace(ROAD, y=350)], None),
    "turned round": ([replace(OPPOSITE, segment=1)], None),
    "another road in its place": ([replace(ROAD, segment=5, from_node=3, to_node=4)], None),
    "only the service road is left": ([replace(ROAD, segment=5, y=265, length_m=505)], None),
    "two copies": ([replace(ROAD, segment=5), replace(ROAD, segment=6)], None),
    "two copies, one exact": ([replace(ROAD, segment=5, x=251), replace(ROAD, segment=6)], 6),
    "its id goes to the other carriageway": (
        [replace(ROAD, from_node=21, to_node=20, y=265, length_m=503)],
        None,
    ),
    "all ids shift to the other carriageway": (
        [replace(ROAD, y=265), replace(ROAD, segment=2, from_node=11, to_node=12)],
        None,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_road_is_kept_only_where_there_is_no_doubt(case):
    segments, expected = CASES[case]
    assert towns.followed([ROAD], segments, [1]) == [expected]


def test_metres_are_never_compared_with_projected_degrees():
    assert towns.followed([ROAD], CityMap([ROAD], geographic=True), [1]) == [None]


# Streets

STREET = [Segment(10 * n, n, n + 1, 500.0 * n, 0.0, 400.0 + 9 * n, 36.0) for n in range(20)]
FIFTH = STREET[5]
BESIDE = replace(FIFTH, segment=49, y=15.0, length_m=FIFTH.length_m + 3)
MISLEADING = {
    "it closes, and shifted ids give the service road its id": [
        replace(r, segment=r.segment + 1) for r in (*STREET, BESIDE) if r is not FIFTH
    ],
    "a survey gives the service road its place and length": [
        replace(r, y=r.y - (15 if r.from_node == 5 else r.from_node % 7), length_m=r.length_m - 3)
        for r in (*STREET, BESIDE)
    ],
}


@pytest.mark.parametrize("case", MISLEADING)
def test_a_service_road_is_not_taken_for_the_main_one(followed, case):
    assert followed([*STREET, BESIDE], MISLEADING[case], [50]) == [None]


def renumbered(roads, ids=0, junctions=0, **changes):
    return [
        replace(
            r,
            segment=r.segment + ids,
            from_node=r.from_node + junctions,
            to_node=r.to_node + junctions,
            **changes,
        )
        for r in roads
    ]


@pytest.mark.parametrize(
    ("ids", "junctions", "y"), [(0, 70, 9), (10, 0, 9), (10, 1, 0), (100, 100, 0)]
)
def test_a_street_is_followed_through_any_two_changes(followed, ids, junctions, y):
    assert followed(STREET, renumbered(STREET, ids, junctions, y=y), [50]) == [50 + ids]


def test_a_survey_may_move_half_of_the_roads_each_way(followed):
    moved, ids = [replace(r, y=15 if r.from_node % 3 else -15) for r in STREET], [50, 60, 70]
    assert followed(STREET, moved, ids) == ids


# Service roads

TOWN = [Segment(n, n, n + 1, 300 * n, n % 3 * 90, 200 + 7 * n, 20) for n in range(40) if n != 30]
MAIN, SERVICE = Segment(100, 30, 31, 9000, 0, 300, 20), Segment(101, 30, 31, 9000, 12, 301.5, 20)
TURNED = [*TOWN, replace(MAIN, from_node=31, to_node=30), SERVICE]
CHANGES = {
    "both move": ([*TOWN, replace(MAIN, y=12), replace(SERVICE, y=24)], [100, 101]),
    "they swap ids": (
        [*TOWN, replace(MAIN, segment=101), replace(SERVICE, segment=100)],
        [101, 100],
    ),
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


@pytest.mark.parametrize("east_m", [0, 50_000])
@pytest.mark.parametrize("change", CHANGES)
def test_a_main_road_and_its_service_road_are_told_apart(followed, change, east_m):
    roads, expected = CHANGES[change]
    moved = [replace(r, x=r.x + east_m) for r in roads]
    assert followed([*TOWN, MAIN, SERVICE], moved, [100, 101]) == expected


@pytest.mark.parametrize(
    "main", [[], [replace(MAIN, segment=101, y=3)]], ids=["closes", "is redrawn"]
)
def test_a_service_road_that_takes_the_main_road_s_id_and_moves_towards_it(followed, main):
    service = replace(SERVICE, segment=100, y=9 if main else 4)
    assert followed([*TOWN, MAIN, SERVICE], [*TOWN, service, *main], [100]) == [None]


LOOP = replace(MAIN, to_node=30)
EQUALLY_LONG = {
    "a loop becomes one-way": ([LOOP, replace(LOOP, segment=101)], 0, [None, 101]),
    "a bus lane closes": ([MAIN, replace(MAIN, segment=101)], 0, [None, 101]),
    "it closes, and the road is surveyed": ([MAIN, replace(MAIN, segment=101)], 5, [None, 101]),
    "both move": ([MAIN, replace(MAIN, segment=101, y=12)], 12, [100, 101]),
}


@pytest.mark.parametrize("change", EQUALLY_LONG)
def test_two_roads_of_one_length_are_told_by_their_ids(followed, change):
    pair, north_m, expected = EQUALLY_LONG[change]
    left = [replace(road, y=road.y + north_m) for road in pair if road.segment in expected]
    assert followed([*TOWN, *pair], [*TOWN, *left], [100, 101]) == expected


def test_a_service_road_that_takes_the_main_road_s_id_is_told_beside_a_third_road(followed):
    third = replace(SERVICE, segment=102, y=24, length_m=303)
    roads = renumbered([replace(MAIN, y=-3), SERVICE, third], ids=-1)
    main, service = followed([*TOWN, MAIN, SERVICE, third], [*TOWN, *roads], [100, 101])
    assert main in (None, 99) and service in (None, 100)


@pytest.mark.parametrize("last_m", [300, 297])
def test_three_like_roads_may_move_by_their_spacing(followed, last_m):
    roads, ids = [replace(MAIN, segment=100 + n, y=6 * n) for n in range(3)], [100, 101, 102]
    moved = [replace(r, y=r.y - 6) for r in (*roads[:2], replace(roads[2], length_m=last_m))]
    found = followed([*TOWN, *roads], [*TOWN, *moved], ids)
    assert found == (ids if last_m == 300 else [None] * 3)
    assert followed([*TOWN, *roads], [*TOWN, *moved], ids, same="ids") == ids


# Directions

FAR = [Segment(100 + n, 100 + n, 101 + n, 500 * n, 2250, 400 + 3 * n, 40) for n in range(40)]
AVENUE = [
    Segment(1, 3, 1, 900, 0, 200, 20),
    Segment(2, 1, 4, 1100, 0, 200, 20),
    Segment(3, 5, 2, 1100, 12, 200, 20),
    Segment(4, 2, 6, 900, 12, 200, 20),
]
LINK = [Segment(5, 1, 2, 1000, 6, 12, 2), Segment(6, 2, 1, 1000, 6, 12, 2)]
"""Between the avenue's two carriageways."""
HIGH_STREET = [
    Segment(1, 1, 3, 1020, 0, 40, 4),
    Segment(2, 3, 2, 1060, 0, 40, 4),
    Segment(3, 4, 1, 900, 0, 200, 20),
    Segment(4, 2, 5, 1180, 0, 200, 20),
]
CRESCENT = [Segment(5, 1, 2, 1040, 120, 300, 30), Segment(6, 2, 1, 1040, 120, 300, 30)]


@pytest.mark.parametrize("north_m", [3, 9, 12, 20, -9, -12])
def test_a_short_street_that_a_survey_moves_keeps_its_directions(followed, north_m):
    moved = [replace(road, y=road.y + north_m) for road in LINK]
    assert followed([*AVENUE, *LINK, *FAR], [*AVENUE, *moved, *FAR], [5, 6]) == [5, 6]


def test_a_survey_of_the_whole_map_turns_no_short_street(followed):
    old = [*AVENUE, *LINK, *FAR]
    for seed in range(100):
        errors = [Random(f"{seed} {road.x} {road.y}").uniform for road in old]
        new = [replace(r, x=r.x + off(-6, 6), y=r.y + off(-6, 6))
               for r, off in zip(old, errors, strict=True)]  # fmt: skip
        assert followed(old, new, [5, 6]) == [5, 6]


def test_a_short_street_whose_junctions_trade_ids_keeps_its_directions(followed):
    old, trade = [*AVENUE, *LINK, *FAR], {1: 2, 2: 1}.get
    new = [replace(r, from_node=trade(r.from_node, r.from_node),
                   to_node=trade(r.to_node, r.to_node)) for r in old]  # fmt: skip
    assert followed(old, new, [5, 6]) == [5, 6]


@pytest.mark.parametrize("new_ids", [0, 1000])
@pytest.mark.parametrize("closed", [1, 2])
def test_a_crescent_is_followed_when_a_road_at_one_end_is_closed(followed, closed, new_ids):
    old = [*HIGH_STREET, *CRESCENT, *FAR]
    new = [replace(r, segment=r.segment + new_ids) for r in old if r.segment != closed]
    assert followed(old, new, [5, 6]) == [5 + new_ids, 6 + new_ids]


# Grids


def share_followed(followed, before, after, same=None):
    """Of some roads that are on both maps. None may be wrong."""
    ways = Random(1).sample(sorted(before), 40)
    found = followed(before.values(), after.values(), [before[w].segment for w in ways], same=same)
    told = {way: id for way, id in zip(ways, found, strict=True) if id is not None}
    assert told == {way: after[way].segment for way in told}
    return len(told) / len(after.keys() & ways)


TOLD = [
    ["turn an avenue"],
    ["new junction ids"],
    ["new origin"],
    ["new origin", "close some streets"],
    ["new origin", "new junction ids"],
    ["survey", "new junction ids"],
    ["new origin", "lose a junction"],
]


@pytest.mark.parametrize("kinds", TOLD, ids=" and ".join)
def test_roads_that_keep_their_ids_are_all_followed(followed, kinds):
    before = (grid := Grid(Random(1))).export()
    for kind in kinds:
        grid.change(kind)
    grid.closed = {0} if grid.closed else set()
    assert share_followed(followed, before, grid.export()) == 1


@pytest.mark.parametrize("move", ["nudge", "new origin", "turn an avenue"])
@pytest.mark.parametrize("ids_follow_junctions", [False, True])
def test_junction_ids_may_shift_by_a_street(followed, move, ids_follow_junctions):
    grid = Grid(Random(1))
    grid.ids_follow_junctions = ids_follow_junctions
    before, grid.closed = grid.export(), {0}
    grid.change(move)
    share = share_followed(followed, before, grid.export())
    assert share == (move != "new origin" or not ids_follow_junctions)


def without_an_edge(street, origin):
    grid = Grid(Random(1))
    grid.ways = sorted({*grid.ways, *(way[::-1] for way in grid.ways)})
    grid.ids_follow_junctions, grid.origin = True, origin
    grid.closed = {n for n in grid.at if n % SIDE == street}
    return grid


def test_a_grid_with_a_new_origin_is_one_file_whichever_edge_it_has_lost():
    south, north = without_an_edge(0, 50_000), without_an_edge(SIDE - 1, 50_000 + 200j)
    assert list(south.export().values()) == list(north.export().values())


def test_such_a_grid_is_in_doubt_until_the_operator_says_what_it_has_kept(followed):
    before = Grid(Random(1)).export()
    inner = {way: road for way, road in before.items() if SIDE - 1 not in {n % SIDE for n in way}}
    after = {way: replace(road, x=road.x + 50_000) for way, road in inner.items()}
    assert share_followed(followed, before, after) == 0
    assert share_followed(followed, before, after, same="ids") == 1
    assert share_followed(followed, before, after, same="junctions") == 1


@pytest.mark.parametrize("also", [[], ["close some streets"], ["lose a junction"]], ids=str)
def test_a_grid_that_moves_by_a_block_may_have_been_cut_a_block_further_on(followed, also):
    before = (grid := Grid(Random(1))).export()
    for kind in ["move a block", *also]:
        grid.change(kind)
    grid.closed = {0} if grid.closed else set()
    after = grid.export()
    was, now = ({(r.x, r.y, r.length_m) for r in roads.values()} for roads in (before, after))
    assert len(was & now) > 0.9 * len(now)
    assert share_followed(followed, before, after) == 0
    assert share_followed(followed, before, after, same="ids") == 1


@pytest.mark.parametrize("move", [lambda x, y: (x + 150, y), lambda x, y: (y + 9000, x)])
def test_free_flow_times_that_stay_with_the_ids_show_that_an_even_grid_moved(followed, move):
    random = Random(1)
    before = {r.segment: replace(r, free_flow_s=random.uniform(9, 20)) for r in streets(uneven_m=0)}
    places = {n: move(r.x, r.y) for n, r in before.items()}
    after = {n: replace(before[n], x=x, y=y) for n, (x, y) in places.items()}
    assert share_followed(followed, before, after) == 1


@pytest.mark.parametrize("east_m", [120, 150], ids=["by less than a block", "by a block"])
@pytest.mark.parametrize("seed", range(5))
def test_an_even_grid_that_moves_may_lack_half_of_its_roads(followed, seed, east_m):
    before, random = dict(enumerate(streets(uneven_m=0))), Random(seed)
    after = {n: replace(r, x=r.x + east_m) for n, r in before.items() if random.random() < 0.55}
    assert share_followed(followed, before, after) == (east_m != 150)
    assert share_followed(followed, before, after, same="ids") == 1


@pytest.mark.parametrize("corrected", [False, True])
@pytest.mark.parametrize("strays", [1, 3])
def test_roads_that_an_export_put_at_zero_do_not_spoil_a_new_origin(followed, strays, corrected):
    roads = streets()

    def exported(x, y, lacking, nowhere=0):
        return [
            replace(r, x=nowhere, y=0) if r in lacking else replace(r, x=r.x + x, y=r.y + y)
            for r in roads
        ]

    old = exported(500_000, 5_400_000, lacking := roads[: 9 * strays : 9])
    new = exported(900_000, 100_000, [] if corrected else lacking, nowhere=-1000)
    ids = [road.segment for road in roads[::7] if road not in lacking]
    assert followed(old, new, ids) == ids


@pytest.mark.sweep(quick_every=8)
@pytest.mark.parametrize("seed", range(40))
def test_through_any_exports_of_a_grid_no_road_is_taken_for_another(followed, seed):
    grid = Grid(random := Random(seed))
    grid.ids_follow_junctions = seed % 2 == 0
    for old, new, truth, kinds in exports(grid, 6):
        ids = random.sample(sorted(truth), random.choice([1, 5, 50]))
        for id, found in zip(ids, followed(old, new, ids), strict=True):
            assert found in (None, truth[id]), kinds


@pytest.mark.sweep(quick_every=8)
@pytest.mark.parametrize("seed", range(40))
def test_through_any_exports_of_a_town_no_road_is_taken_for_another(seed):
    for old, new, truth, kinds in exports(Town(Random(seed)), 6):
        kept, successors, *_ = compare(old.segments.values(), new, geographic=old.geographic)
        assert kept.items() <= truth.items(), kinds
        assert all(heir.segment == truth[id] for id in successors for heir in successors[id]), kinds
        assert len(kinds) > 1 or len(kept) > 0.8 * len(truth), kinds


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("seed", [1056, 1084, 1148])
def test_roads_that_are_in_doubt_do_not_pass_for_split_ones(seed):
    grid = Grid(Random(seed))
    grid.ids_follow_junctions = True
    for old, new, truth, kinds in exports(grid, 6):
        found = compare(old.segments.values(), new, geographic=False).successors
        assert all(heir.segment == truth[id] for id in found for heir in found[id]), kinds


# Splits and joins


def line(*cuts, first_id, y=0.0):
    """Both ways along a street, with a junction at each of those distances, named after it."""
    ways = [way for a, b in pairwise(cuts) for way in ((a, b), (b, a))]
    return [
        Segment(first_id + n, a, b, (a + b) / 2, y, abs(a - b), 9) for n, (a, b) in enumerate(ways)
    ]


ENDS = [*line(-250, 0, first_id=1), *line(600, 900, first_id=3), *renumbered(FAR, 1000, 1000)]


def heirs(old, new):
    found = compare([*ENDS, *old], CityMap([*ENDS, *new]), geographic=False)
    assert found.kept.keys() == {road.segment for road in ENDS}
    return found.successors


def test_a_split_road_is_shared_out_by_length_in_each_direction():
    side_street = Segment(50, 150, 7777, 150, 50, 100, 9)
    assert heirs(line(0, 600, first_id=10), [*line(0, 150, 600, first_id=10), side_street]) == {
        10: (Successor(10, 0.25, 1, (0, 0)), Successor(12, 0.75, 1, (0.25, 0))),
        11: (Successor(13, 0.75, 1, (0, 0)), Successor(11, 0.25, 1, (0.75, 0))),
    }


def test_a_piece_that_has_nearly_all_of_the_road_is_still_a_successor():
    found = heirs(line(0, 600, first_id=10), line(0, 588, 600, first_id=10))
    assert found[10] == (Successor(10, 0.98, 1, (0, 0)), Successor(12, 0.02, 1, (0.98, 0)))


def test_joined_roads_each_cover_a_part():
    found = heirs(line(0, 150, 600, first_id=10), line(0, 600, first_id=20))
    assert (found[10], found[13]) == (
        (Successor(20, 1, 0.25, (0, 0)),),
        (Successor(21, 1, 0.75, (0, 0)),),
    )


def test_a_junction_may_move_along_the_street():
    found = heirs(line(0, 200, 600, first_id=10), line(0, 400, 600, first_id=20))
    assert found[12] == (Successor(20, 0.5, 0.5, (0, 0.5)), Successor(22, 0.5, 1, (0.5, 0)))


def test_a_short_road_whose_junction_was_moved_is_succeeded_by_its_new_length():
    found = compare(
        streets(),
        CityMap(
            replace(r, length_m=r.length_m * 1.125) if r.segment == 9 else r for r in streets()
        ),
        geographic=False,
    )
    assert found.successors == {9: (Successor(9, 1, 0.888889, (0, 0)),)}


def test_a_junction_may_be_drawn_anew(followed):
    anew = {5: -5}.get
    roads = [
        replace(
            r,
            segment=r.segment + 1,
            from_node=anew(r.from_node, r.from_node),
            to_node=anew(r.to_node, r.to_node),
            y=4 * (r.from_node in (4, 5)),
        )
        for r in STREET
    ]
    assert followed(STREET, roads, [40, 50]) == [41, 51]


NO_SPLITS = {
    "a bypass": line(0, 300, 600, first_id=20, y=200),
    "a longer way": [replace(road, length_m=340) for road in line(0, 300, 600, first_id=20)],
    "two ways": [*line(0, 300, 600, first_id=20), *line(0, 301, 600, first_id=30, y=10)],
    "a stump": line(0, 300, first_id=20),
}


@pytest.mark.parametrize("case", NO_SPLITS)
def test_other_roads_between_its_junctions_are_no_successors(case):
    assert not heirs(line(0, 600, first_id=10), NO_SPLITS[case])


def test_the_pieces_of_one_of_two_roads_side_by_side_go_to_neither():
    both = [*line(0, 600, first_id=10), *line(0, 600, first_id=12, y=12)]
    assert not heirs(both, line(0, 300, 600, first_id=20))
