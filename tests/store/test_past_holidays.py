"""A holiday that is named after its date gives away no trip."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from tests.store.trips import MORNING, TODAY, erase, shown, trip


def test_new_ids_after_a_past_holiday_move_no_answer_by_one_trip(start, city):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    start().add([[trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]])
    calendar = Calendar.of(holidays=[TODAY - timedelta(3)])
    before = [*shown(start(calendar=calendar)).values()]
    renumbered = CityMap(replace(road, segment=n + 100) for n, road in city.segments.items())
    assert [*shown(start(city=renumbered, calendar=calendar)).values()] == before


def test_a_future_holiday_and_an_added_road_move_no_answer_by_one_trip(start, city):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    smaller, past = CityMap(list(city.segments.values())[:-1]), TODAY - timedelta(3)
    start(city=smaller).add([[trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]])
    before = shown(start(city=smaller, calendar=Calendar.of(holidays=[past])))
    after = shown(start(city=city, calendar=Calendar.of(holidays=[past, TODAY + timedelta(99)])))
    assert after == before


@pytest.mark.parametrize("how", ["reload", "start", "start with a further holiday"])
def test_a_trip_that_a_holiday_left_behind_follows_its_road_until_it_is_erased(start, city, how):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    start().add([trips := [trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]])
    holidays = [TODAY - timedelta(3)]
    [before] = shown(store := start(calendar=Calendar.of(holidays=holidays))).values()
    for shift in (1, 2, 100):
        new = CityMap(replace(road, segment=n + shift) for n, road in city.segments.items())
        holidays += [TODAY + timedelta(shift + 9)] * ("further" in how)
        if how == "reload":
            store.set_map(new)
        else:
            store = start(city=new, calendar=Calendar.of(holidays=holidays))
        assert shown(store) == {trips[0].context_in(Calendar.of()) + (shift << 8): before}
    erase(store := start(city=new, calendar=Calendar.of(holidays=holidays)), ids=[trips[1].id])
    [after] = shown(store).values()
    assert after.seconds < 63 < before.seconds
