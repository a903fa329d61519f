"""A holiday that is named after its date gives away no trip."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from tests.known.issues import known_issue, should
from tests.store.trips import MORNING, TODAY, shown, trip


@pytest.mark.xfail(strict=True, reason="known issue: new ids learn it again by the new calendar")
def test_new_ids_after_a_past_holiday_move_no_answer_by_one_trip(start, city):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    start().add([[trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]])
    calendar = Calendar.of(holidays=[TODAY - timedelta(3)])
    before = [*shown(start(calendar=calendar)).values()]
    renumbered = CityMap(replace(road, segment=n + 100) for n, road in city.segments.items())
    assert [*shown(start(city=renumbered, calendar=calendar)).values()] == before


@known_issue("a new map and a new calendar together learn it again by the last calendar")
def test_a_future_holiday_and_an_added_road_move_no_answer_by_one_trip(start, city):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    smaller, past = CityMap(list(city.segments.values())[:-1]), TODAY - timedelta(3)
    start(city=smaller).add([[trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]])
    before = shown(start(city=smaller, calendar=Calendar.of(holidays=[past])))
    after = shown(start(city=city, calendar=Calendar.of(holidays=[past, TODAY + timedelta(99)])))
    should(after == before, f"{before} became {after}")
