"""Roads and junctions get new ids at once, as for a backup that has missed the map between."""

from hivewise.model.citymap import CityMap, Segment
from tests.store.trips import add, shown


def street(roads_from=0, junctions_from=0):
    return CityMap(
        Segment(roads_from + n, junction, junction + 1, 300.0 * n, 0.0, 200.0 + 11 * n, 40.0)
        for n, junction in enumerate(range(junctions_from, junctions_from + 20))
    )


def test_trips_follow_new_ids_for_roads_and_junctions_at_once(start):
    add(start(city=street()), 55, 60, 65)
    assert shown(start(city=street(100, 100)))


def test_their_own_map_and_then_each_later_one_brings_them_back(start):
    add(store := start(city=street()), 55, 60, 65)
    for city in street(100, 100), street(), street(100), street(100, 100):
        store.set_map(city)
    assert shown(store)
