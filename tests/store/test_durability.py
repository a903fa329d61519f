"""An acknowledged observation stays, once; and a version never names two models."""

import shutil
import sqlite3
from contextlib import closing, suppress
from datetime import date, timedelta
from itertools import permutations
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.lab.cluster.site import write_history
from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap
from hivewise.model.context import mode_of, split
from hivewise.model.observation import Observation
from hivewise.model.publishing import Model
from hivewise.node.store.learn import cell_log, stored_model
from hivewise.node.store.rows import table as trip_table
from hivewise.node.store.sqlite.database import FILE_NAME, Database, stored_ids
from hivewise.node.store.store import (
    Receipt,
    Store,
    StoreDamaged,
    StoreError,
    StoreUnwritable,
)
from tests.store.commits import JOURNAL, commit, torn
from tests.store.trips import (
    MORNING,
    ROAD,
    TODAY,
    add,
    erase,
    files_limited_to,
    sharing,
    shown,
    trip,
)


def test_every_commit_is_synced_before_it_returns(start):
    for _ in ("new", "existing"):
        setting = start()._database.connection.execute
        assert setting("PRAGMA synchronous").fetchone() == (2,)  # FULL
        assert setting("PRAGMA journal_mode").fetchone() == ("truncate",)


def test_a_power_cut_at_any_point_of_a_write_keeps_all_that_was_acknowledged(start, data, tmp_path):
    store, random = start(), Random(1)
    for batch in range(4):
        expected = stored_ids(data), shown(store)
        before, journal, after = commit(store, data, 50 + batch, 60 + batch)
        # The journal is synced before the file is touched, whose pages then land in any order.
        disks = [(before, journal[:cut]) for cut in range(0, len(journal), 2060)]
        disks += [(torn(before, after, random), journal) for _ in range(8)] + [(after, journal)]
        for number, (file, beside) in enumerate([*disks, (after, b"")]):
            (folder := tmp_path / f"cut-{batch}-{number}").mkdir()
            (folder / FILE_NAME).write_bytes(file)
            (folder / JOURNAL).write_bytes(beside)
            if number == len(disks):
                expected = stored_ids(data), shown(store)
            with closing(Store(folder, store.city, TODAY)) as restarted:
                found = shown(sharing(restarted))
            assert (stored_ids(folder), found) == expected
    assert len(expected[0]) == 8


def test_a_restart_brings_back_the_same_model_and_takes_no_smaller_step(start):
    store = start()
    add(store, 55, 60, 65)
    add(store, 70)
    before, store = store.snapshot(), start()
    after = store.snapshot()
    assert (after.version, after.estimates, store.count) == (before.version, before.estimates, 4)
    assert not add(store, 71)
    assert add(store, 72)[ROAD].confidence > before.estimates[ROAD].confidence


def test_a_retry_is_harmless_and_each_batch_of_a_commit_has_its_own_receipt(start):
    start().add([[trip(55), trip(60)]])
    store = start()
    clash = [trip(80), trip(81, id=trip(55).id)]
    receipts, publication = store.add([[trip(55), trip(65), trip(65)], clash, [trip(65)], []])
    assert receipts == [
        Receipt(1, 2, known=[0, 2]),
        Receipt(0, 0, trip(55).id, [1]),
        Receipt(0, 1),
        Receipt(0, 0),
    ]
    assert store.count == publication.estimates[ROAD].count == 3


def test_sends_without_ids_all_count(start):
    nameless = Observation(1, MORNING, "rain", 60)
    start().add([[nameless] * 2])
    assert start().add([[nameless]])[1].estimates[ROAD].count == 3


SENT = Observation(1, MORNING, "rain", 60)
WAYS = [SENT, replace(SENT, repeat=1), replace(SENT, id="t-17")]


@pytest.mark.parametrize("ways", list(permutations(WAYS)))
def test_a_logged_trip_counts_once_and_a_send_with_no_id_is_always_another(start, ways):
    stored = {way: start().add([[way]])[0][0].stored for way in ways}
    _, logged, named = WAYS
    is_listed_later = ways[:2] == (SENT, logged)
    assert stored.pop(SENT) == 1 and list(stored.values()) == [not is_listed_later, 0]
    assert not any(start().add([[way]])[0][0].stored for way in (logged, named))
    assert erase(start(), ids=["t-17"]).erased == 1


def test_equal_trips_count_as_often_as_any_one_way_tells_them_apart(start):
    rows = [replace(SENT, repeat=n) for n in (3, 1, 2)]  # batches of a file may overtake each other
    assert start().add([[row] for row in rows * 2])[0] == [Receipt(1, 0)] * 3 + [Receipt(0, 1)] * 3
    named = [replace(SENT, id=id) for id in "abcde"]
    assert start().add([named])[0] == [Receipt(2, 3, known=[0, 1, 2])]


def test_a_full_disk_refuses_and_then_recovers(start, tmp_path):
    store, many = start(), range(100, 2100)
    add(store, 55, 60, 65)
    before = store.snapshot()
    with files_limited_to((tmp_path / "data" / FILE_NAME).stat().st_size + 10_000):
        with pytest.raises(StoreUnwritable, match="the disk is full"):
            add(store, *many)
        assert (store.count, store.snapshot().estimates) == (3, before.estimates)
    shutil.copytree(tmp_path / "data", tmp_path / "crashed")  # with the half-written commit
    assert add(store, *many)
    assert start().count == 2003
    assert sharing(start(tmp_path / "crashed")).snapshot().estimates == before.estimates


def test_a_start_that_a_full_disk_cut_short_does_not_block_the_next(start):
    with files_limited_to(5000), pytest.raises(StoreUnwritable):
        start()
    assert add(start(), 55, 60, 65)


@pytest.mark.parametrize(
    "spoil",
    [
        lambda content: b"",
        lambda content: content[: len(content) // 2],
        lambda content: b"not a database" * 400,
        lambda content: content[:8192] + b"\xa5" * 4096 + content[12288:],
    ],
    ids=["emptied", "truncated", "overwritten", "one bad page"],
)
def test_a_damaged_store_is_reported_and_left_as_it_is(start, tmp_path, city, spoil):
    write_history(tmp_path / "data", city, TODAY, [trip(s) for s in range(50, 500)])
    path = tmp_path / "data" / FILE_NAME
    path.write_bytes(spoilt := spoil(path.read_bytes()))
    with pytest.raises(StoreDamaged, match=f"{path} is damaged"):
        start()
    assert path.read_bytes() == spoilt


@pytest.mark.parametrize(
    ("change", "message"),
    [("PRAGMA user_version = 6", "has format 6"), ("UPDATE state SET value = x'c1'", "damaged")],
)
def test_a_store_that_this_release_cannot_read_is_refused(start, tmp_path, city, change, message):
    write_history(tmp_path / "data", city, TODAY, [trip(60)])
    with closing(sqlite3.connect(tmp_path / "data" / FILE_NAME)) as connection:
        connection.executescript(change)
    with pytest.raises(StoreError, match=message):
        start()


@pytest.mark.parametrize("clock_works", [True, False])
def test_no_version_is_reused_after_a_wipe_or_a_restore(start, tmp_path, monkeypatch, clock_works):
    if not clock_works:
        monkeypatch.setattr(stored_model.time, "time_ns", lambda: 0)
    add(start(), 55, 60, 65)
    start(tmp_path / "elsewhere")
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    versions = []
    for disk in ("data", "backup", "wiped", "wiped-again"):
        store = sharing(start(tmp_path / disk))
        for step in range(3):
            add(store, 70, 80, 90, segment=2 + step)
            versions.append(store.snapshot().version)
    assert len(set(versions)) == 12 and max(versions) < 2**53
    assert versions == sorted(versions) or not clock_works


def test_a_new_day_or_a_new_map_is_a_new_version(start, city):
    add(store := start(), 55, 60, 65)
    first = store.snapshot()
    later = start(today=date(2027, 2, 1)).snapshot()
    assert later.estimates[ROAD].confidence < first.estimates[ROAD].confidence
    smaller = CityMap(list(city.segments.values())[1:])
    without = start(today=date(2027, 2, 1), city=smaller).snapshot()
    assert not without.estimates
    assert first.version < later.version < without.version


def test_history_on_disk_gives_the_model_that_the_simulator_builds(start, tmp_path, city):
    history = [trip(40 + n * 7 % 31, segment=1 + n % 5, id=str(n)) for n in range(60)]
    write_history(tmp_path / "data", city, TODAY, history)
    built = Model.from_history([o.sample() for o in history], TODAY)
    assert start().snapshot().estimates == built.estimates != {}


def test_housekeeping_loses_and_repeats_nothing(start, tmp_path, monkeypatch):
    monkeypatch.setattr(trip_table, "_MOST_KEYS", (10, 40))
    monkeypatch.setattr(cell_log, "_CELLS_A_ROW", 2)
    store, trips = start(), [trip(50 + n, segment=1 + n % 5) for n in range(100)]
    for first in range(0, 100, 4):
        assert store.add([trips[: first + 4]])[0] == [Receipt(4, first, known=[*range(first)])]
    before = store.snapshot().estimates
    assert start().snapshot().estimates == before and len(before) == 5
    assert stored_ids(tmp_path / "data") == {o.id for o in trips}


def test_no_flipped_bit_changes_an_answer(start, stop, data):
    random, store = Random(1), start()
    for segment in (1, 2):
        add(store, 58, 61, 64, segment=segment)
    expected = shown(store)
    stop()
    whole = (data / FILE_NAME).read_bytes()
    used = [place for place, byte in enumerate(whole) if byte]
    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        (cells,) = connection.execute("SELECT changes FROM cell_log").fetchone()
    in_cells = range(whole.index(cells), whole.index(cells) + len(cells))
    refused = 0
    for place in [*in_cells, *random.sample(used, 120)]:
        spoilt = bytearray(whole)
        spoilt[place] ^= 1 << random.randrange(8)
        (data / FILE_NAME).write_bytes(spoilt)
        try:
            found = shown(start())
        except StoreError:
            refused += 1
            assert place not in in_cells  # those are learned again from the trips
        else:
            assert {c: e.seconds for c, e in found.items()} == {
                c: e.seconds for c, e in expected.items()
            }
        stop()
    assert 0 < refused < 100


def test_a_damaged_trip_is_left_out_when_its_context_is_learned_again(start, stop, data, tmp_path):
    expected = add(start(tmp_path / "other"), 58, 61, 64)
    add(start(), 58, 61, 64, 62, 63)
    stop()
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        connection.execute("UPDATE trips SET seconds = 124 WHERE seconds = 62")
    erase(store := start(), ids=[trip(63).id])
    assert shown(store)[ROAD].seconds == expected[ROAD].seconds


@pytest.mark.parametrize("restart", [False, True])
def test_trips_stored_under_a_wrong_clock_are_as_fresh_once_it_is_right(start, tmp_path, restart):
    add(other := start(tmp_path / "other"), *range(55, 67))
    other.renew_prior()  # as a change of date does
    expected = shown(other)[ROAD]
    add(store := start(today=date(1970, 1, 1)), *range(55, 67))
    store = start() if restart else store
    store.tend(TODAY)
    assert shown(store)[ROAD].confidence == pytest.approx(expected.confidence, abs=0.05)
    assert shown(store) == shown(start())


def test_trips_are_filed_again_when_the_calendar_changes(start, tmp_path):
    days = [MORNING - timedelta(back) for back in range(28)]
    trips = [trip(45 if day.weekday() in (4, 5) else 120, time=day, id=str(day)) for day in days]
    calendar = Calendar.of(["fri", "sat"], [TODAY])
    expected = start(tmp_path / "other", calendar=calendar).add([trips])[1].estimates
    assert start().add([trips])[1].estimates != expected
    assert shown(start(calendar=calendar)) == shown(start(calendar=calendar)) == expected


def test_a_past_holiday_moves_no_answer_by_one_trip_but_an_erase_finds_the_trip(start):
    def on(back, seconds):
        return trip(seconds, time=MORNING - timedelta(back))

    weekdays, weekends = [on(0, 60), on(3, 90), on(4, 61), on(5, 62)], [on(1, 45), on(2, 46)]
    before = start().add([[*weekdays, *weekends, on(8, 47)]])[1].estimates
    calendar = Calendar.of(holidays=[TODAY - timedelta(3)])
    assert shown(start(calendar=calendar)) == shown(start(calendar=calendar)) == before
    erase(store := start(calendar=calendar), ids=[weekdays[1].id])
    assert shown(store)[ROAD].seconds < 63 < before[ROAD].seconds


def test_a_cleanly_stopped_store_starts_on_a_full_disk(start, stop):
    expected = add(start(), 55, 60, 65)
    stop()
    with files_limited_to(0):
        store = start(today=TODAY + timedelta(1))
        assert shown(store)[ROAD].seconds == expected[ROAD].seconds
        with pytest.raises(StoreUnwritable):
            add(store, 70)
    assert add(store, 70, 75, 80)


@pytest.mark.parametrize("restart", [False, True])
def test_trips_count_once_a_map_has_their_road_unless_they_are_impossible(start, city, restart):
    store = start(city=CityMap(list(city.segments.values())[2:]))
    assert not add(store, 55, 60, 65) and not add(store, 55_000, 60_000, 65_000, segment=2)
    store = start() if restart else store
    store.set_map(city)
    assert list(shown(store)) == list(shown(start())) == [ROAD]


def test_equal_trips_are_sampled_apart_on_arrival_and_when_learned_again(start):
    """A box that logs whole minutes and seconds. A third of its cars meet a red light."""
    random, days = Random(1), [MORNING - timedelta(n) for n in range(134)]
    trips = [
        Observation(1, day.replace(minute=n % 5), "rain", 14 + wait_s)
        for day in days
        if day.weekday() < 5
        for n in range(200)
        for wait_s in [random.randint(10, 50) * (random.random() < 1 / 3)]
    ]
    store = start()
    store.add([trips])
    assert shown(store)[ROAD].seconds < 17
    erase(store, until=days[-5])
    assert shown(store)[ROAD].seconds < 17


def test_trips_from_a_clock_that_was_ahead_give_way_to_real_ones(start):
    ahead = MORNING + timedelta(weeks=520)
    add(start(today=ahead.date()), 110, 111, 112, time=ahead)
    store = start()
    for weeks in range(12):
        day = MORNING - timedelta(weeks=weeks)
        store.add([[trip(55 + n, time=day, id=f"{weeks}-{n}") for n in range(10)]])
    found = shown(store)[ROAD]
    assert found.seconds == pytest.approx(60, rel=0.1) and found.count > 20


def test_a_past_holiday_that_comes_with_a_new_map_moves_no_answer_by_one_trip(start, city):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    before = start().add([[trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]])[1]
    smaller = CityMap(list(city.segments.values())[:-1])
    calendar = Calendar.of(holidays=[TODAY - timedelta(3)])
    assert shown(start(city=smaller, calendar=calendar)) == before.estimates


def test_a_past_holiday_that_comes_with_new_ids_moves_no_answer_by_one_trip(start, city):
    days = {0: 60, 3: 90, 4: 61, 5: 62}
    before = start().add([[trip(s, time=MORNING - timedelta(n)) for n, s in days.items()]])[1]
    renumbered = CityMap(replace(road, segment=n + 100) for n, road in city.segments.items())
    store = start(city=renumbered, calendar=Calendar.of(holidays=[TODAY - timedelta(3)]))
    assert [*shown(store).values()] == [*before.estimates.values()]


@pytest.mark.parametrize("lasts", [False, True])
def test_a_running_store_is_called_damaged_only_if_it_reads_so_again(
    start, data, monkeypatch, lasts
):
    add(start(), *range(50, 500))
    store, path = start(), data / FILE_NAME
    whole, read_through = path.read_bytes(), Database.read_through
    store._database.close()
    path.write_bytes(whole[:4096].ljust(len(whole), b"\0"))

    def read_again(database):
        if not lasts:
            path.write_bytes(whole)
        read_through(database)

    monkeypatch.setattr(Database, "read_through", read_again)
    with pytest.raises(StoreDamaged) if lasts else suppress(StoreUnwritable):
        add(store, 55, segment=2)
    if not lasts:
        add(store, 55, segment=2)
        assert start().count == 451


def test_rows_with_no_mode_follow_the_devices_default(start):
    before = add(store := start(), 55, 60, 65)
    store.add([[replace(trip(seconds, 2), mode="bus") for seconds in (55, 60, 65)]])
    for _ in ("changed", "again"):
        modes = {split(c)[0]: mode_of(split(c)[1]) for c in shown(start(mode="bike"))}
        assert modes == {1: "bike", 2: "bus"}
    assert shown(start())[ROAD] == before[ROAD]
