"""A holiday that is named after its date gives away no trip."""

from datetime import timedelta

import pytest
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import SLOT_BITS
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
        assert shown(store) == {trips[0].context_in(Calendar.of()) + (shift << SLOT_BITS): before}
    erase(store := start(city=new, calendar=Calendar.of(holidays=holidays)), ids=[trips[1].id])
    [after] = shown(store).values()
    assert after.seconds < 63 < before.seconds


@pytest.mark.parametrize("erased", [False, True])
@pytest.mark.parametrize("named", ["before it left", "as it left", "while away", "as it returned"])
def test_a_road_that_leaves_and_returns_shows_no_trip_of_a_holiday(start, city, named, erased):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    trips = [trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]
    before = start().add([trips])[1].estimates
    without = CityMap(road for n, road in city.segments.items() if n != trips[0].segment)
    usual, holiday = Calendar.of(), Calendar.of(holidays=[TODAY - timedelta(3)])
    start(calendar=holiday if named == "before it left" else usual)
    start(city=without, calendar=holiday if named.endswith("left") else usual)
    store = start(city=without, calendar=usual if named == "as it returned" else holiday)
    assert not shown(store)
    if erased:
        erase(store, ids=[trips[1].id])
    store = start(city=city, calendar=holiday)
    if not erased:
        assert shown(store) == before
        erase(store, ids=[trips[1].id])
    [after] = shown(store).values()
    assert after.seconds < 63


@pytest.mark.parametrize("what", [{"segments": [0x1234567805]}, {"everything": True}], ids=str)
def test_an_erase_leaves_no_id_of_a_road_on_which_a_holiday_left_a_trip_behind(start, data, what):
    ids = range(0x1234567800, 0x1234567800 + 200)
    city = CityMap(Segment(n, n % 256, n % 256 + 1, n % 256 * 500.0, 0, 500, 36) for n in ids)
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    trips = [trip(s, ids[5], time=MORNING - timedelta(n)) for n, s in days.items()]
    start(city=city).add([trips])
    store = start(city=city, calendar=Calendar.of(holidays=[TODAY - timedelta(3)]))
    assert erase(store, **what).erased == 4
    store.close()
    files = [path for path in data.glob("observations*") if path.is_file()]
    assert files and not any(ids[5].to_bytes(8) in path.read_bytes() for path in files)
