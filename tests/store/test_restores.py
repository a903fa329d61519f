"""No order of backups, restores and losses undoes a control, or erases more than was asked."""

import os
import shutil
import sqlite3
import time
from base64 import b64encode
from contextlib import closing
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from hivewise.api.device import AreaChanges, Switches
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap
from hivewise.model.revising import revise
from hivewise.node.store.learn.stored_model import StoredModel
from hivewise.node.store.rider import controls
from hivewise.node.store.rider.sealed_erasures import SealedErasures
from hivewise.node.store.sqlite.database import FILE_NAME, Database, stored_ids
from hivewise.node.store.sqlite.schema import KEY_TABLES
from hivewise.node.store.store import Store, StoreUnwritable
from tests.store.trips import (
    MORNING,
    OTHER_ROAD,
    ROAD,
    add,
    add_again,
    add_anew,
    erase,
    files_limited_to,
    files_of,
    refusing_commits,
    replace_store,
    sharing,
    shown,
    trip,
)

HOME, WORK, SHOP = (Area(1000.0 * n, 0, 10) for n in (1, 2, 9))


@pytest.fixture
def phone(start, stop, data, tmp_path):
    """It shares segments 1 and 2, and has a stamp."""

    class Phone:
        def start(self):
            return start(stamp=tmp_path / "keys/stamp")

        def back_up(self, name):
            stop()
            for folder in ("data", "keys"):
                shutil.copytree(tmp_path / folder, tmp_path / name / folder)

        def restore(self, name, *folders):
            stop()
            for folder in folders:
                (tmp_path / folder).rename(tmp_path / f"former-{os.urandom(4).hex()}")
                shutil.copytree(tmp_path / name / folder, tmp_path / folder)
            return self.start()

        def put_back_store(self, name):
            stop()
            replace_store(data, (tmp_path / name / "data" / FILE_NAME).read_bytes())
            return self.start()

    (tmp_path / "keys").mkdir()
    store = Phone().start()
    for segment in (1, 2):
        add(store, 55, 60, 65, segment=segment)
    return Phone()


@pytest.mark.parametrize("first", [["data"], ["data", "keys"]])
def test_a_second_backup_is_trusted_no_more_than_the_first(phone, first):
    phone.back_up("monday")
    for _ in range(3):
        phone.start().set_private_areas([SHOP])
    phone.back_up("tuesday")
    phone.start().set_private_areas([HOME])
    assert not shown(phone.restore("monday", *first))
    assert not shown(phone.restore("tuesday", "data"))


def test_a_store_from_an_undone_past_overrides_no_later_control(phone):
    phone.back_up("monday")
    for _ in range(5):
        erase(store := phone.start())
    add_anew(store, 55, 60, 65)
    phone.back_up("tuesday")
    sharing(phone.restore("monday", "data", "keys")).set_private_areas([HOME])
    store = phone.put_back_store("tuesday")
    assert not shown(store) and store.wishes.areas == (HOME,)
    assert erase(store).erased == 3 and not store.count


def test_a_suspension_outlasts_a_restore_of_the_data(phone):
    phone.back_up("monday")
    phone.start().switch(Switches(suspended=True))
    assert phone.restore("monday", "data").wishes.suspended


def test_the_stamp_tells_of_controls_that_a_failed_disk_refused(phone, data, monkeypatch):
    def write(path, *rest, write=controls._write):
        if path.parent == data:
            raise OSError(30, "Read-only file system")
        write(path, *rest)

    store = phone.start()
    with monkeypatch.context() as patch:
        patch.setattr(controls, "_write", write)
        patch.setattr(controls.ControlFiles, "_mark", lambda *_: None)
        patch.setattr(store._stored, "save", lambda: None)
        store.switch(Switches(share=False, suspended=True))
    store = phone.start()
    assert not shown(store) and store.wishes.suspended


def test_an_erase_while_the_store_was_lost_is_not_undone_by_its_return(phone, stop, data):
    phone.back_up("monday")
    replace_store(data)
    erase(store := phone.start(), segments=[1])
    assert add(store, 55, 60, 65, segment=3)
    phone.back_up("tuesday")
    assert phone.put_back_store("tuesday").wishes.share
    store = phone.put_back_store("monday")
    assert not shown(store) and "sharing is off" in store.warnings[0]
    erase(sharing(store), segments=[1])
    assert list(shown(phone.start())) == [OTHER_ROAD]


def test_a_lost_store_returns_to_sharing_if_nothing_was_erased_meanwhile(phone, data):
    phone.back_up("monday")
    replace_store(data)
    phone.start()
    assert len(shown(phone.put_back_store("monday"))) == 2


@pytest.mark.parametrize(("copy", "left"), [("before", []), ("after", [OTHER_ROAD])])
def test_an_erase_outlasts_a_wipe_and_the_return_of_the_store(phone, data, copy, left):
    phone.back_up("before")
    erase(phone.start(), segments=[1])
    phone.back_up("after")
    shutil.rmtree(data)
    phone.start()
    assert list(shown(phone.put_back_store(copy))) == left


@pytest.mark.parametrize("gone", [["van1"], ["van2"], ["van1", "van2"]])
def test_an_erase_by_id_that_is_done_again_spares_equal_trips(phone, data, gone):
    phone.start().add([[trip(70, 3, id=van) for van in ("van1", "van2")]])
    phone.back_up("monday")
    for van in gone:
        erase(phone.start(), ids=[van])
    expected = stored_ids(data)
    store = phone.put_back_store("monday")
    assert stored_ids(data) == expected and not store.warnings


@pytest.mark.parametrize("sources", [(None, "van"), ("van", None)])
def test_a_trip_is_erased_by_either_id_that_it_was_sent_with(start, stop, data, sources):
    for source in sources:
        other = replace(trip(70, id="t"), source="bus")
        start().add([[replace(trip(60, id="t"), source=source), other]])
    assert erase(start(), ids=["t"]).erased == 1 and stored_ids(data) == {"bus/t"}
    erase(start(), segments=[1])
    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        assert not any(connection.execute(f"SELECT * FROM {t}").fetchall() for t in KEY_TABLES)


def test_an_erased_trip_whose_row_is_damaged_shapes_no_answer(phone, stop, data):
    stop()
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        connection.execute("UPDATE trips SET sent_as = 3 WHERE id = 'trip-1-55'")
    assert erase(store := phone.start(), ids=["trip-1-55"]).erased == 1
    assert list(shown(store)) == list(shown(phone.start())) == [OTHER_ROAD]


def test_a_kill_before_the_first_note_is_no_restore(start, monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(controls, "note_original", lambda _: 1 / 0)
        start()
    assert add(start(), 55, 60, 65)


def test_a_disk_that_fills_as_everything_is_erased_does_not_stop_a_start(phone):
    store = phone.start()
    with files_limited_to(33_000):
        erase(store)
        assert phone.start().count == 0
    assert list(add_anew(phone.start(), 55, 60, 65)) == [ROAD]


def test_a_change_of_areas_keeps_the_others_and_is_all_or_nothing(phone):
    store = phone.start()
    store.change_private_areas(AreaChanges(add=[HOME]))
    assert store.change_private_areas(AreaChanges(add=[WORK, HOME])) == [HOME, WORK]
    with pytest.raises(ValueError, match="exactly that circle"):
        store.change_private_areas(AreaChanges(remove=[HOME, SHOP]))
    with pytest.raises(ValueError, match="at most 100"):
        store.change_private_areas(AreaChanges([Area(1000, 0, 11 + n) for n in range(99)]))
    assert store.change_private_areas(AreaChanges(remove=[HOME])) == [WORK]
    assert list(shown(phone.start())) == [ROAD]


def test_a_kill_just_after_an_erase_commits_forgets_no_fingerprint(phone, monkeypatch):
    def delete_and_die(*args, delete=StoredModel.delete, **named):
        delete(*args, **named)
        raise ZeroDivisionError

    phone.back_up("monday")
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(StoredModel, "delete", delete_and_die)
        erase(phone.start(), segments=[1])
    assert not phone.start().warnings
    assert list(shown(phone.put_back_store("monday"))) == [OTHER_ROAD]


def test_a_store_that_was_lost_during_an_erase_is_erased_when_it_returns(phone, data):
    phone.back_up("monday")
    replace_store(data)
    erase(phone.start(), segments=[1])
    assert phone.put_back_store("monday").count == 3


@pytest.mark.parametrize("lost", ["store", "folder", "trips"])
@pytest.mark.parametrize(
    ("filters", "left"),
    [
        ({"segments": [3]}, 6),
        ({"area": Area(3000.0, 0, 10)}, 6),
        ({"ids": ["trip-3-55"]}, 8),
        ({"since": MORNING}, 0),
        ({}, 0),
    ],
    ids=str,
)
@pytest.mark.sweep(quick_every=5)
def test_a_store_that_returns_catches_up_on_every_erase(phone, data, stop, lost, filters, left):
    phone.back_up("monday")
    add(phone.start(), 55, 60, 65, 70, segment=3)
    phone.back_up("tuesday")
    if lost == "trips":
        phone.restore("monday", "data")
    else:
        replace_store(data) if lost == "store" else shutil.rmtree(data)
    erase(phone.start(), ids=["trip-3-70"])
    erase(phone.start(), **filters)
    for _ in range(2):
        store = phone.put_back_store("tuesday")
        assert store.count == left and not store.wishes.pending
        assert b"trip-3-55" not in files_of(data) and b"trip-3-70" not in files_of(data)


def test_only_the_store_that_is_away_can_read_an_erase(phone, data, tmp_path):
    key = phone.start().wishes.key.value
    phone.back_up("monday")
    replace_store(data)
    erase(phone.start(), ids=["the-clinic"])
    left = files_of(data) + files_of(tmp_path / "keys")
    assert all(trace not in left for trace in (b"the-clinic", key, b64encode(key)))


def test_an_erase_that_a_store_missed_spares_the_trips_that_it_gets_later(phone, data):
    phone.back_up("monday")
    replace_store(data)
    erase(phone.start(), segments=[1])
    add_again(phone.put_back_store("monday"), 55, 60, 65)
    phone.back_up("tuesday")
    replace_store(data)
    erase(phone.start(), segments=[2])
    assert phone.put_back_store("tuesday").count == 3 and b"trip-1-55" in files_of(data)


def test_an_erase_that_an_old_copy_catches_up_on_spares_a_newer_copy(phone, data):
    phone.back_up("monday")
    replace_store(data)
    erase(store := phone.start(), segments=[1])
    add(store, 55, 60, 66)
    phone.back_up("tuesday")
    for _ in range(2):
        assert phone.put_back_store("monday").count == 3
        assert b"trip-1" not in files_of(data)
        assert phone.put_back_store("tuesday").count == 3


@pytest.mark.parametrize("refused", ["every commit", "the erase"])
@pytest.mark.parametrize("is_exchanged", [False, True])
def test_a_missed_erase_waits_only_for_the_store_that_missed_it(
    phone, data, monkeypatch, refused, is_exchanged
):
    def refuse(*_, **__):
        raise StoreUnwritable("the disk is full")

    phone.back_up("monday")
    replace_store(data)
    erase(store := phone.start(), segments=[1])
    add(store, 55, 60, 65, 70)
    phone.back_up("tuesday")
    with monkeypatch.context() as full:
        full.setattr(
            *(StoredModel, "delete") if refused == "the erase" else (Database, "transaction"),
            refuse,
        )
        assert phone.put_back_store("monday").wishes.pending
    store = phone.put_back_store("tuesday") if is_exchanged else phone.start()
    assert (store.count, store.wishes.pending) == (4 if is_exchanged else 3, ())


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("filters", [{"segments": [1]}, {"area": HOME}], ids=str)
@pytest.mark.parametrize("length_m", [200.0, 201.0])
@pytest.mark.parametrize("is_built", [False, True])
def test_a_missed_erase_outlasts_new_maps_before_and_after_it(
    phone, start, stop, data, city, tmp_path, filters, length_m, is_built
):
    def start_on(roads):
        maps.append(revise(maps[-1], roads) if is_built else CityMap(roads))
        return start(city=maps[-1], stamp=tmp_path / "keys/stamp")

    maps = [city]
    first, *others = city.segments.values()
    phone.back_up("monday")
    replace_store(data)
    erase(start_on([replace(first, length_m=length_m), *others[:-1]]), **filters)
    stop()
    replace_store(data, (tmp_path / "monday/data" / FILE_NAME).read_bytes())
    assert list(shown(sharing(start_on([first, *others[:-2]])))) == [OTHER_ROAD]


@pytest.mark.parametrize("filters", [{"segments": [11]}, {"area": HOME}], ids=str)
@pytest.mark.parametrize("change", ["ids", "origin", "closed"])
def test_a_missed_erase_follows_its_road_and_takes_no_other(
    phone, start, stop, data, city, tmp_path, filters, change
):
    def start_on(roads):
        return start(city=CityMap(roads), stamp=tmp_path / "keys/stamp")

    first, _, *others = roads = list(city.segments.values())
    phone.back_up("monday")
    replace_store(data)
    erase(start_on(replace(road, segment=road.segment + 10) for road in roads), **filters)
    stop()
    replace_store(data, (tmp_path / "monday/data" / FILE_NAME).read_bytes())
    maps = {
        "ids": [replace(road, segment=road.segment + 1) for road in roads],
        "origin": [replace(road, x=road.x - 1000) for road in roads],
        "closed": [replace(first, segment=2), *others],
    }
    assert not shown(start_on(maps[change])) and "trip-2-55" in stored_ids(data)
    assert change != "ids" or "trip-1-55" not in stored_ids(data)


@pytest.mark.parametrize("filters", [{"segments": [1]}, {"area": HOME}], ids=str)
def test_a_missed_erase_outlasts_a_new_origin(phone, start, stop, data, city, filters):
    roads = list(city.segments.values())
    phone.back_up("monday")
    replace_store(data)
    erase(start(city=CityMap(roads[:-1])), **filters)
    stop()
    replace_store(data, (data.parent / "monday/data" / FILE_NAME).read_bytes())
    assert start(city=CityMap(replace(road, x=road.x + 100_000) for road in roads)).count == 3
    assert "trip-2-55" in stored_ids(data)


def test_a_missed_erase_outlasts_a_map_that_has_closed_its_road(phone, start, stop, data, city):
    roads = list(city.segments.values())
    phone.back_up("monday")
    replace_store(data)
    erase(start(city=CityMap(roads[:-1])), segments=[1])
    stop()
    replace_store(data, (data.parent / "monday/data" / FILE_NAME).read_bytes())
    assert start(city=CityMap(roads[1:])).count == 3


@pytest.mark.xfail(strict=True, reason="known issue: it is kept for a store that may come back")
def test_an_erase_on_a_restored_device_leaves_no_filter(phone, data):
    key = phone.start().wishes.key
    phone.back_up("monday")
    erase(store := phone.restore("monday", "data"), area=HOME)
    assert not list(SealedErasures(data).missed(key, store.wishes.key, 0))


def test_an_erase_after_a_restore_reaches_a_store_that_had_others_since_the_backup(phone):
    phone.back_up("sunday")
    phone.restore("sunday", "data")
    phone.back_up("monday")
    add(store := phone.start(), 55, 60, 65, segment=3)
    erase(store, segments=[2])
    phone.back_up("tuesday")
    erase(phone.restore("monday", "data", "keys"), segments=[3])
    assert list(shown(sharing(phone.put_back_store("tuesday")))) == [ROAD]


def test_a_suspension_after_a_wipe_outlasts_a_restore_until_it_is_lifted(phone, data):
    phone.back_up("monday")
    shutil.rmtree(data)
    phone.start().switch(Switches(suspended=True))
    store = phone.restore("monday", "data", "keys")
    assert store.wishes.suspended
    store.switch(Switches(suspended=False))
    assert not phone.restore("monday", "data", "keys").wishes.suspended


@pytest.mark.parametrize(
    ("filters", "days_ahead"),
    [({"segments": [1]}, 0), ({"segments": [1]}, 400), ({"segments": [1]}, -1), ({}, 0)],
    ids=["fresh", "misdated", "backlog", "everything"],
)
def test_an_erase_is_not_done_again_on_a_store_that_ran_on_elsewhere(
    phone, data, tmp_path, city, filters, days_ahead
):
    phone.back_up("new phone")
    with closing(Store(tmp_path / "new phone/data", city, MORNING.date())) as elsewhere:
        replace_store(data)
        erase(phone.start(), **filters)
        add(elsewhere, 70, time=datetime.now(UTC) + timedelta(days_ahead))
    store = phone.put_back_store("new phone")
    assert store.count == 7 and not shown(store) and "erasures" in store.warnings[0]
    assert phone.start().count == 7
    assert erase(phone.start(), **filters).erased == (4 if filters else 7)


def test_an_erase_of_everything_that_had_to_wait_outlasts_a_restart(phone, monkeypatch):
    def refuse(_):
        raise StoreUnwritable("the folder cannot be written")

    with monkeypatch.context() as locked:
        locked.setattr(Database, "destroy", refuse)
        assert erase(phone.start()).pending
        assert not phone.start().count
    assert not (store := phone.start()).count and not store.delay


def test_a_copy_from_a_clock_that_was_ahead_is_emptied_again(phone, monkeypatch):
    store = phone.start()
    with monkeypatch.context() as ahead:
        ahead.setattr(time, "time_ns", lambda now=time.time_ns: now() + 10**16)
        add(store, 70)
    phone.back_up("monday")
    erase(phone.start())
    assert not phone.put_back_store("monday").count


@pytest.mark.parametrize("has_obeyed", [True, False])
def test_a_backup_s_waiting_erase_takes_no_later_trips(
    phone, data, tmp_path, monkeypatch, has_obeyed
):
    def refuse(*_, **__):
        raise StoreUnwritable("the disk is full")

    with monkeypatch.context() as full:
        full.setattr(StoredModel, "delete", refuse)
        assert erase(phone.start(), segments=[1]).pending
        phone.back_up("monday")
        phone.start().switch(Switches(relay=False))
    if has_obeyed:
        add(phone.start(), 70, 71)
    phone.back_up("tuesday")
    replace_store(tmp_path / "monday/data", (tmp_path / "tuesday/data" / FILE_NAME).read_bytes())
    assert phone.restore("monday", "data", "keys").count == (5 if has_obeyed else 3)


@pytest.mark.parametrize(("then_erased", "left"), [(None, 5), (2, 2), (1, 3)])
def test_nor_does_it_after_a_start_on_a_disk_that_is_still_full(
    phone, monkeypatch, then_erased, left
):
    with refusing_commits(monkeypatch):
        assert erase(phone.start(), segments=[1]).pending
    phone.back_up("monday")
    add(phone.start(), 70, 71)
    phone.back_up("tuesday")
    with refusing_commits(monkeypatch):
        store = sharing(phone.restore("monday", "data", "keys"))
        if then_erased:
            assert erase(store, segments=[then_erased]).pending
    assert sharing(phone.put_back_store("tuesday")).count == left
    assert phone.start().wishes.share
    assert ROAD not in shown(phone.put_back_store("monday"))


@pytest.mark.xfail(strict=True, reason="known issue: each conversion draws a new key")
def test_an_erase_after_restoring_an_earlier_releases_backup_reaches_a_newer_store(phone):
    store = phone.start()
    store._wish(replace(store.wishes, key=None))  # as release 0.5.0 left it
    store.tend(store.today)
    phone.back_up("monday")
    add(phone.start(), 55, 60, 65, segment=3)
    phone.back_up("tuesday")
    erase(phone.restore("monday", "data", "keys"), segments=[3])
    assert phone.put_back_store("tuesday").count == 6


def test_an_erase_by_id_spares_an_equal_trip_that_only_a_newer_copy_has(phone, data):
    phone.back_up("monday")
    phone.start().add([[trip(55, id="other van")]])
    phone.back_up("tuesday")
    erase(phone.put_back_store("monday"), ids=[trip(55).id])
    assert phone.put_back_store("tuesday").count == 6 and "other van" in stored_ids(data)


def test_resuming_lifts_the_suspension_of_a_former_installation(phone, data, stop, tmp_path):
    phone.start().switch(Switches(suspended=True))
    (tmp_path / "keys/stamp").unlink()
    with_a_new_folder(phone, data, stop).switch(Switches(suspended=False))
    phone.back_up("monday")
    assert not phone.restore("monday", "data", "keys").wishes.suspended


def test_a_suspension_that_was_lifted_does_not_come_back_with_a_restore(phone, tmp_path):
    phone.back_up("monday")
    before = set(tmp_path.iterdir())
    for suspended in (True, False):
        phone.start().switch(Switches(suspended=suspended))
    assert set(tmp_path.iterdir()) == before
    assert not phone.restore("monday", "data", "keys").wishes.suspended


def test_a_suspension_outlasts_a_restore_of_both_folders(phone):
    phone.back_up("monday")
    phone.start().switch(Switches(suspended=True))
    assert phone.restore("monday", "data", "keys").wishes.suspended


def with_a_new_folder(phone, data, stop):
    stop()
    shutil.rmtree(data)
    return phone.start()


@pytest.mark.parametrize("erased_before", [False, True])
@pytest.mark.parametrize("filters", [{}, {"segments": [1]}], ids=str)
def test_a_copy_from_a_lost_folder_undoes_no_later_erase(phone, data, stop, filters, erased_before):
    phone.back_up("monday")
    store = with_a_new_folder(phone, data, stop)
    if erased_before:
        erase(store)
    erase(phone.put_back_store("monday"), **filters)
    assert ROAD not in shown(phone.put_back_store("monday"))


def test_a_copy_from_a_lost_folder_brings_the_secret_that_chose_its_ends(phone, data, stop):
    secret = phone.start().wishes.secret
    phone.back_up("monday")
    with_a_new_folder(phone, data, stop)
    store = phone.put_back_store("monday")
    assert store.wishes.secret == secret and ROAD in shown(store)


def test_an_erase_after_a_restore_is_not_undone_by_the_last_store(phone):
    phone.back_up("monday")
    add(phone.start(), 55, 60, 65, segment=3)
    phone.back_up("tuesday")
    for _ in range(2):
        store = phone.restore("monday", "data")
        assert ROAD in shown(store)
    erase(store, segments=[3])
    assert not shown(phone.put_back_store("tuesday"))


def test_a_later_erase_does_not_hide_that_earlier_fingerprints_are_gone(phone, data, stop):
    phone.back_up("monday")
    erase(phone.start(), segments=[1])
    phone.back_up("tuesday")
    shutil.rmtree(data)
    data.mkdir()
    erase(phone.put_back_store("tuesday"), segments=[2])
    assert ROAD not in shown(phone.put_back_store("monday"))


def test_a_folder_that_was_once_moved_shares_on_after_an_erase_has_waited(phone, stop, data):
    stop()
    shutil.copytree(data.rename(data.with_name("before")), data)
    add(phone.start(), 80, 81, 82, segment=3)
    stop()
    copy = (data / FILE_NAME).read_bytes()
    erase(phone.start(), segments=[3])
    stop()
    replace_store(data, copy)
    assert shown(phone.start()).keys() == {ROAD, OTHER_ROAD}


def test_an_erase_between_a_lost_folder_and_the_store_s_return_stops_sharing(phone, stop, data):
    stop()
    copy = (data / FILE_NAME).read_bytes()
    shutil.rmtree(data)
    erase(phone.start(), segments=[1])
    stop()
    replace_store(data, copy)
    assert not shown(store := phone.start()) and "erasures" in store.warnings[0]


@pytest.mark.parametrize("control", ["erase", "suspend", "none"])
def test_a_control_given_while_the_folder_was_away_holds_on_its_return(
    phone, stop, data, tmp_path, control
):
    erase(phone.start(), segments=[2])
    stop()
    data.rename(tmp_path / "away")
    store = phone.start()
    erase(store) if control == "erase" else store.switch(Switches(suspended=control == "suspend"))
    stop()
    shutil.rmtree(data)
    (tmp_path / "away").rename(data)
    for _ in range(2):
        store = phone.start()
        assert (list(shown(store)), store.wishes.suspended) == (
            [] if control == "erase" else [ROAD],
            control == "suspend",
        )


def test_an_erase_in_a_new_folder_with_new_credentials_is_not_undone_by_an_old_store(
    phone, stop, data, tmp_path
):
    phone.back_up("monday")
    (tmp_path / "keys/stamp").unlink()
    erase(with_a_new_folder(phone, data, stop), segments=[1])
    store = phone.put_back_store("monday")
    assert ROAD not in shown(store)


def test_a_folder_moved_onto_a_full_disk_shares_after_an_erase_has_waited(phone, monkeypatch):
    phone.back_up("monday")
    with refusing_commits(monkeypatch):
        assert erase(phone.restore("monday", "data"), segments=[1]).pending
    for _ in range(2):
        assert list(shown(phone.start())) == [OTHER_ROAD]


@pytest.mark.parametrize("filters", [{"segments": [3]}, {"area": Area(3000.0, 0, 10)}], ids=str)
@pytest.mark.parametrize("new_map", [False, True])
def test_a_waiting_erase_does_not_miss_a_road_that_only_a_returning_store_has(
    phone, start, stop, data, city, tmp_path, monkeypatch, filters, new_map
):
    phone.back_up("monday")
    add(phone.start(), 55, 60, 65, segment=3)
    phone.back_up("tuesday")
    store = phone.put_back_store("monday")
    with refusing_commits(monkeypatch):
        assert erase(store, **filters).pending
    stop()
    replace_store(data, (tmp_path / "tuesday/data" / FILE_NAME).read_bytes())
    roads = [road for n, road in city.segments.items() if n < 9 or not new_map]
    store = start(city=CityMap(roads), stamp=tmp_path / "keys/stamp")
    if new_map and "segments" in filters:
        assert store.wishes.lost and not shown(store)
    else:
        assert (store.count, set(shown(store))) == (6, {ROAD, OTHER_ROAD})


def test_no_relay_holds_when_the_folder_returns(phone, stop, data, tmp_path):
    phone.start().switch(Switches(relay=True))
    stop()
    data.rename(tmp_path / "away")
    phone.start().switch(Switches(relay=False))
    stop()
    shutil.rmtree(data)
    (tmp_path / "away").rename(data)
    assert phone.start().wishes.relay is False
    phone.start().switch(Switches(relay=True))
    assert phone.start().wishes.relay
