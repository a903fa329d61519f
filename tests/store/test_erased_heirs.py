"""An erase of a retired road takes the later trips of what it became, and not its neighbours'."""

import pytest

from hivewise.maps.building import build_after, match_roads
from tests.store.trips import add, erase
from tests.store.winding import drawn

REST = [(20 + 3 * n, 23 + 3 * n) for n in range(20)]


@pytest.mark.parametrize(
    ("stretches", "taken"),
    [
        ([(0, 9), (9, 20)], 1),
        ([(0, 8), (8, 20)], 2),
        ([(0, 5), (5, 20)], 2),
        ([(0, 1), (1, 10), (10, 20)], 2),
    ],
)
def test_a_neighbour_that_got_little_of_it_keeps_its_trips(start, stretches, taken):
    old, source = drawn([(0, 10), (10, 20), *REST], True), drawn(stretches + REST, True)
    city = build_after(old, source, match_roads(old, source, None, {}))
    store = start(city=city)
    for road in city.segments.values():
        add(store, 90, segment=road.segment)
    assert 10 in city.retired and erase(store, segments=[10]).erased == taken
