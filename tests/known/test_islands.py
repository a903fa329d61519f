"""No box should hold others' offers for over half of the contexts, nor over 20/N of them."""

from collections import Counter

from hivewise.lab.sim.authority import Authority
from hivewise.lab.sim.story import grid_city
from hivewise.model.citymap import CityMap
from hivewise.model.revising import revise
from hivewise.routing.ring import seating_of
from tests.deposits.test_stand_ins import most_held
from tests.known.issues import should, unless_spared


@unless_spared("a box that is cut off stands in for all the others (1080)")
def test_a_box_on_a_side_of_its_own_is_no_central_index(struck):
    held = most_held(15, int(struck))
    should(held <= 0.5, f"one holds {held:.0%}")


@unless_spared("new zones all go between two old ones (1240)")
def test_a_new_district_is_shared_among_the_boxes(struck):
    city, authority = grid_city(40), Authority()
    if struck:
        west = CityMap(road for road in city.segments.values() if road.x < 7000)
        city = revise(west, city.segments.values())
    authority.found([f"f{n}" for n in range(200)])
    seating = seating_of(authority.current)
    kept = Counter(s for at in city.place_of.values() for s in seating.keepers(at, seating.listed))
    share = (max(kept.values()) - 1) / len(city.zones)
    should(share <= 20 / 200, f"one keeps {share:.0%} of the zones")
