"""Which segment of a new map is a road of the old one."""

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.same_road import MapChange, Place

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
    "swaps ids with its service road": ([replace(ROAD, segment=5), replace(ROAD, y=265)], 5),
    "its id goes to the other carriageway": (
        [replace(ROAD, from_node=21, to_node=20, y=265, length_m=503)],
        None,
    ),
    "all ids shift to the other carriageway": (
        [replace(ROAD, y=265), replace(ROAD, segment=2, from_node=11, to_node=12)],
        None,
    ),
    "new junction ids, both ways": (
        [replace(ROAD, from_node=70, to_node=71), replace(OPPOSITE, from_node=71, to_node=70)],
        None,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_road_is_found_only_where_there_is_no_doubt(case):
    segments, expected = CASES[case]
    found = MapChange(CityMap(segments)).find(Place(False, ROAD))
    assert (found and found.segment) == expected


def test_metres_are_never_compared_with_projected_degrees():
    assert MapChange(CityMap([ROAD], geographic=True)).find(Place(False, ROAD)) is None


def test_a_road_that_is_surveyed_again_is_found_where_all_junctions_have_new_ids():
    street = [Segment(n, n, n + 1, 500.0 * n, 0.0, 400.0 + 9 * n, 36.0) for n in range(20)]
    places = [Place(False, road) for road in street]
    new = [replace(r, from_node=r.from_node + 70, to_node=r.to_node + 70, y=9) for r in street]
    assert list(map(MapChange(CityMap(new), places).find, places)) == new


def test_ids_that_all_shift_by_one_are_not_taken_for_a_new_origin():
    street = [Segment(n, n, n + 1, 500.0 * n, 0.0, 400.0 + 3 * n, 36.0) for n in range(40)]
    new = [replace(r, segment=n + 1, from_node=n + 1, to_node=n + 2) for n, r in enumerate(street)]
    assert not MapChange(CityMap(new), [Place(False, road) for road in street]).is_redrawn


STREET = [Segment(10 * n, n, n + 1, 500.0 * n, 0.0, 400.0 + 9 * n, 36.0) for n in range(20)]
MAIN = STREET[5]
SERVICE = replace(MAIN, segment=49, y=15.0, length_m=MAIN.length_m + 3)
MISLEADING = {
    "it closes, and shifted ids give the service road its id": [
        replace(r, segment=r.segment + 1) for r in (*STREET, SERVICE) if r is not MAIN
    ],
    "a survey gives the service road its place and length": [
        replace(r, y=r.y - (15 if r.from_node == 5 else r.from_node % 7), length_m=r.length_m - 3)
        for r in (*STREET, SERVICE)
    ],
}


@pytest.mark.parametrize("case", MISLEADING)
def test_a_service_road_between_the_same_junctions_is_not_taken_for_the_main_one(case):
    change = MapChange(CityMap(MISLEADING[case]), [Place(False, road) for road in STREET])
    kept = [road for road in MISLEADING[case] if road.segment == 50 and "survey" in case]
    assert change.find(Place(False, MAIN)) == next(iter(kept), None)
