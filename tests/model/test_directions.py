"""The roads at a street's ends show its direction only if no survey or closure can explain them."""

from random import Random

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.same_road import MapChange, Place, sample_of

FAR = [Segment(100 + n, 100 + n, 101 + n, 500 * n, 2250, 400 + 3 * n, 40) for n in range(40)]
AVENUE = [
    Segment(1, 3, 1, 900, 0, 200, 20),
    Segment(2, 1, 4, 1100, 0, 200, 20),
    Segment(3, 5, 2, 1100, 12, 200, 20),
    Segment(4, 2, 6, 900, 12, 200, 20),
]
LINK = [Segment(5, 1, 2, 1000, 6, 12, 2), Segment(6, 2, 1, 1000, 6, 12, 2)]
"""Between the avenue's two carriageways."""
MAIN = [
    Segment(1, 1, 3, 1020, 0, 40, 4),
    Segment(2, 3, 2, 1060, 0, 40, 4),
    Segment(3, 4, 1, 900, 0, 200, 20),
    Segment(4, 2, 5, 1180, 0, 200, 20),
]
CRESCENT = [Segment(5, 1, 2, 1040, 120, 300, 30), Segment(6, 2, 1, 1040, 120, 300, 30)]


def followed(roads, old, new):
    last = CityMap(old)
    change = MapChange(CityMap(new), [Place(False, road) for road in sample_of(last)])
    found = [change.find(Place.of(last, road)) for road in roads]
    return [road and road.segment for road in found]


@pytest.mark.parametrize("north_m", [3, 9, 12, 20, -9, -12])
def test_a_short_street_that_a_survey_moves_keeps_its_directions(north_m):
    moved = [replace(road, y=road.y + north_m) for road in LINK]
    assert followed(LINK, [*AVENUE, *LINK, *FAR], [*AVENUE, *moved, *FAR]) == [5, 6]


def test_a_survey_of_the_whole_map_turns_no_short_street():
    old = [*AVENUE, *LINK, *FAR]
    for seed in range(100):
        errors = [Random(f"{seed} {road.x} {road.y}").uniform for road in old]
        new = [replace(r, x=r.x + off(-6, 6), y=r.y + off(-6, 6))
               for r, off in zip(old, errors, strict=True)]  # fmt: skip
        assert followed(LINK, old, new) == [5, 6]


def test_a_short_street_whose_junctions_trade_ids_keeps_its_directions():
    old, trade = [*AVENUE, *LINK, *FAR], {1: 2, 2: 1}.get
    new = [replace(r, from_node=trade(r.from_node, r.from_node),
                   to_node=trade(r.to_node, r.to_node)) for r in old]  # fmt: skip
    assert followed(LINK, old, new) == [5, 6]


@pytest.mark.parametrize("new_ids", [0, 1000])
@pytest.mark.parametrize("closed", [1, 2])
def test_a_crescent_is_followed_when_a_road_at_one_end_is_closed(closed, new_ids):
    old = [*MAIN, *CRESCENT, *FAR]
    new = [replace(r, segment=r.segment + new_ids) for r in old if r.segment != closed]
    assert followed(CRESCENT, old, new) == [5 + new_ids, 6 + new_ids]
