"""Which segment of a new map is a road of the old one."""

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment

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
    "new junction ids, both ways": (
        [replace(ROAD, from_node=70, to_node=71), replace(OPPOSITE, from_node=71, to_node=70)],
        None,
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_road_is_found_only_where_there_is_no_doubt(case):
    segments, expected = CASES[case]
    found = CityMap(segments).find(ROAD, geographic=False)
    assert (found and found.segment) == expected


def test_metres_are_never_compared_with_projected_degrees():
    assert CityMap([ROAD], geographic=True).find(ROAD, geographic=False) is None
