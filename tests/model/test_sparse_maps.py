"""One map of an even grid lacks half of another's roads, and lies 200 m further east."""

from random import Random

from msgspec.structs import replace

from hivewise.lab.sim.story import grid_city
from hivewise.model.citymap import CityMap
from hivewise.model.same_road import MapChange, Place, landmarks_of


def test_the_roads_that_it_lacks_raise_no_doubt_about_a_move_that_fits_all_the_rest():
    whole, doubted = grid_city(12), []
    marks = [Place.of(whole, whole.segments[n]) for n in landmarks_of(whole.segments)]
    for seed in range(20):
        random = Random(seed)
        kept = [road for road in whole.segments.values() if random.random() < 0.55]
        sparse = CityMap(replace(road, x=road.x + 200) for road in kept)
        shared = [mark for mark in marks if mark.road.segment in sparse.segments]
        others = [mark for mark in marks if mark not in shared]
        doubted += [seed] * MapChange(sparse, shared, others).is_in_doubt
    assert not doubted
