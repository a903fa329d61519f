"""An export may give 0,0 to roads whose coordinates it lacks."""

from random import Random

import pytest
from msgspec.structs import replace

from hivewise.model.citymap import CityMap
from hivewise.model.same_road import MapChange, Place, point_of, sample_of
from tests.store.test_exports_of_a_grid import Grid


@pytest.mark.parametrize("corrected", [False, True])
@pytest.mark.parametrize("strays", [1, 3])
def test_stray_roads_do_not_spoil_a_change_of_coordinates(strays, corrected):
    roads = list(Grid(Random(1)).export().values())
    lacking = sample_of(CityMap(roads))[10 : 10 + strays]

    def exported(x, y, lacking, nowhere=0):
        return CityMap(
            replace(r, x=nowhere, y=0) if r in lacking else replace(r, x=r.x + x, y=r.y + y)
            for r in roads
        )

    old = exported(500_000, 5_400_000, lacking)
    new = exported(900_000, 100_000, [] if corrected else lacking, nowhere=-1000)
    change = MapChange(new, [Place(False, road) for road in sample_of(old)])
    assert change.is_redrawn
    for road in set(roads) - set(lacking):
        place = change.carried(Place.of(old, old.segments[road.segment]))
        assert change.find(place) == (now := new.segments[road.segment])
        assert abs(point_of(place.road) - point_of(now)) + place.slack_m < 1
