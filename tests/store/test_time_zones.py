"""After `time_zone` is corrected, trips that came with an offset follow it, and count once."""

from datetime import UTC, datetime
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise.api.device import Erased
from hivewise.files.observations import read_rows
from hivewise.model.citymap import CityMap
from hivewise.model.context import describe_slot, split
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.store import Receipt
from tests.store.commutes import STREET, drive
from tests.store.test_clock_changes import sent
from tests.store.trips import add, anew, erase, full_disk, replace_store, shown

ZONE, THIRD = ZoneInfo("Europe/Copenhagen"), ZoneInfo("Asia/Kathmandu")
LONDON = ZoneInfo("Europe/London")


@pytest.fixture
def observe(tmp_path):
    def observe(store, zone, time="07:20:00Z", rows=3, segment=1, ids=False, source=None):
        lines = (
            f"{segment},2027-01-04T{time},rain,{60 + n},{f'{time}-{n}' * ids}\n"
            for n in range(rows)
        )
        (path := tmp_path / "log.csv").write_text(
            "segment,time,weather,seconds,id\n" + "".join(lines)
        )
        return store.add([[o for _, o in read_rows(path, None, zone, source=source)]])[0][0]

    return observe


def hours(store):
    return {describe_slot(split(context)[1])[1]: e.count for context, e in shown(store).items()}


@pytest.mark.parametrize("source", [None, "van"])
@pytest.mark.parametrize("ids", [False, True])
def test_a_log_is_stored_once_under_any_run_of_zones(start, observe, ids, source):
    observe(start(), UTC, ids=ids, source=source)
    for runs, (zone, hour) in enumerate([(ZONE, 8), (THIRD, 13), (UTC, 7), (ZONE, 8)], 1):
        assert list(hours(store := start(zone=zone))) == [hour]
        assert observe(store, zone, rows=3 * runs + 3, ids=ids, source=source) == Receipt(
            3, 3 * runs, known=[*range(3 * runs)]
        )


@pytest.mark.parametrize("source", [None, "van"])
def test_an_equal_trip_at_the_hour_that_another_has_left_is_a_new_one(
    start, stop, data, observe, source
):
    observe(start(), UTC, source=source)
    assert observe(store := start(zone=ZONE), ZONE, "06:20:00Z", source=source) == Receipt(3, 0)
    assert hours(store) == {7: 3, 8: 3}
    copy = (data / FILE_NAME).read_bytes()
    assert erase(store, until=datetime(2027, 1, 4, 8)) == Erased(3)
    stop()
    replace_store(data, copy)
    assert hours(start(zone=ZONE)) == {8: 3}


def test_trips_with_no_offset_stay_and_one_with_an_offset_is_known_without(start, observe):
    observe(store := start(), UTC)
    observe(store, UTC, "17:20:00")
    store = start(zone=ZONE)
    assert hours(store) == {8: 3, 17: 3}
    assert observe(store, ZONE, "08:20:00") == observe(store, ZONE, "17:20:00") == Receipt(0, 3)


def test_trips_that_waited_for_a_step_go_on_waiting(start, observe):
    observe(store := start(), UTC)
    add(store, 75, 76, time=datetime(2027, 1, 4, 7, 30, tzinfo=UTC))
    assert list(shown(store).values()) == list(shown(start(zone=ZONE)).values())


def test_a_correction_needs_no_room_and_a_waiting_erase_keeps_to_its_trips(start, observe):
    observe(store := start(), UTC)
    observe(store, UTC, "06:20:00Z")
    with full_disk():
        assert erase(store, since=datetime(2027, 1, 4, 7)).pending
        assert start(zone=ZONE).delay
    assert hours(start(zone=ZONE)) == {7: 3}


def test_a_phone_hides_and_shares_as_if_its_zone_had_always_been_right(start):
    def phone(zone):
        return start(city=STREET, zone=zone, freshness=Freshness(zone))

    days = (datetime(2026, 1, day, 7, 15, tzinfo=UTC) for day in (5, 6, 7))
    legs = [leg for day in days for leg in drive(range(60), day)]
    phone(UTC).add([sent(legs, UTC)])
    store = phone(THIRD)
    corrected = store.withheld(), shown(store)
    erase(store)
    store.add([anew(sent(legs, THIRD))])
    assert corrected == (store.withheld(), shown(store)) and all(corrected)


def test_a_sourced_log_with_no_ids_is_stored_once_after_its_road_has_a_new_id(start, observe, city):
    observe(start(), UTC, source="van")
    store = start(city=CityMap(replace(s, segment=s.segment + 20) for s in city.segments.values()))
    assert observe(store, UTC, rows=4, segment=21, source="van") == Receipt(1, 3, known=[0, 1, 2])


@pytest.mark.parametrize("source", ["van", None])
@pytest.mark.parametrize(
    "zones", [(UTC, ZONE, UTC), (ZONE, UTC, THIRD, ZONE), (LONDON, UTC)], ids=len
)
@pytest.mark.parametrize("hours", [(0, 1), (0, 1, 1), (0, 0, 1), (1,)], ids=str)
@pytest.mark.sweep(quick_every=5)
def test_equal_rows_an_hour_apart_on_the_night_that_autumn_repeats_count_once(
    start, tmp_path, source, zones, hours
):
    def observe(zone, hours):
        rows = (f"1,2026-10-25T0{hour}:20:00Z,rain,60\n" for hour in hours)
        (path := tmp_path / "log.csv").write_text("segment,time,weather,seconds\n" + "".join(rows))
        store = start(zone=zone)
        for _, o in read_rows(path, None, zone, source=source):  # as if a long file were cut here
            assert not store.add([[o]])[0][0].conflict
        return store.count

    assert {observe(zone, hours) for zone in zones} == {len(hours)}
    assert {observe(zone, (*hours, 1)) for zone in zones[::-1]} == {len(hours) + 1}


def test_so_do_they_if_one_was_erased_between_two_corrections(start, tmp_path):
    def observe(zone):
        log = [replace(o, if_erased="store") for _, o in read_rows(path, None, zone)]
        (store := start(zone=zone)).add([log])
        return store

    rows = (f"1,2026-10-25T0{hour}:20:00Z,rain,60\n" for hour in (0, 1))
    (path := tmp_path / "log.csv").write_text("segment,time,weather,seconds\n" + "".join(rows))
    erase(observe(ZONE), until=datetime(2026, 10, 25, 0, 30, tzinfo=UTC))
    assert [observe(zone).count for zone in (LONDON, UTC)] == [2, 2]
