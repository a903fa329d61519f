"""What a store has no record of."""

from hivewise.model.citymap import CityMap
from hivewise.node.store.lost_cells import Groups
from hivewise.node.store.roads import Roads
from tests.known.issues import should, unless_spared
from tests.store.trips import add, shown


@unless_spared("release 0.5.0 kept no count of a lost road's waiting trips")
def test_a_trip_waits_on_a_road_that_an_earlier_release_set_aside(start, city, monkeypatch, struck):
    add(store := start(), 58, 60, 62)
    add(store, 110)
    before = shown(store)
    with monkeypatch.context() as earlier:
        if struck:
            earlier.setattr(Roads, "_carry_waiting", lambda *_: {})
            earlier.setattr(Groups, "still_lost", lambda *_: [])
        start(city=CityMap(road for n, road in city.segments.items() if n != 1))
    should(shown(start()) == before, "one trip moved the answer")
