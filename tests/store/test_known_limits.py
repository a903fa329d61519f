"""What a store has no record of."""

from datetime import timedelta

from hivewise.model.citymap import CityMap
from hivewise.node.store.lost_cells import Groups
from hivewise.node.store.roads import Roads
from tests.known.issues import should, unless_spared
from tests.store.trips import MORNING, ROAD, add, shown


@unless_spared("nothing records that their dates were found false")
def test_trips_from_a_clock_that_was_ahead_do_not_come_back(start, struck):
    days = [day for n in range(92) if (day := MORNING + timedelta(n)).weekday() < 5]
    for n, day in enumerate(days):
        clock = day + timedelta(28 * (struck and 40 <= n < 48))
        if n >= 39:
            store = start(today=clock.date())
        elif not n:
            store = start(today=days[39].date())
        add(store, (15 if n < 48 else 25) + n % 5 / 4 + n / 1000, time=clock)
    should((seconds := shown(store)[ROAD].seconds) > 22, f"it says {seconds} s")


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
