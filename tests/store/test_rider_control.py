"""The rider decides what stays on the disk and what is shared, whatever happens to the disk."""

import os
import shutil
import sqlite3
import struct
import time
from contextlib import closing
from datetime import datetime, timedelta
from random import Random
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise.api.device import Erased, Switches
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment, project
from hivewise.model.context import split
from hivewise.node.store.rider import controls
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.store import StoreUnwritable
from tests.store.trips import (
    MORNING,
    OTHER_ROAD,
    ROAD,
    TODAY,
    add,
    add_again,
    add_anew,
    erase,
    files_limited_to,
    files_of,
    full_disk,
    replace_store,
    sharing,
    shown,
    trip,
)

HOME = Area(x=1150, y=0, radius_m=100)  # holds one end of segment 1


@pytest.fixture
def store(start):
    """It shares segments 1 and 2."""
    store = start()
    add(store, 55, 60, 65)
    add(store, 55, 60, 65, segment=2)
    return store


def test_erased_observations_leave_every_file(start, data):
    """Rows that grow split their pages, which leaves copies that a mere delete does not reach."""
    random, store = Random(3), start()
    trips = [
        trip(
            random.uniform(50, 90),
            random.randint(1, 9),
            id=f"id-{n}-" + "x" * random.randint(1, 100),
        )
        for n in range(1500)
    ]
    store.add([[replace(o, id=None, repeat=1) for o in trips]])
    store.add([random.sample(trips, len(trips))])
    store.add([[waiting := trip(137.31, time=MORNING.replace(hour=9))]])
    gone = [o for o in trips if o.segment <= 7]
    traces = [o.id.rstrip("x").encode() for o in gone] + [
        struct.pack(">d", o.seconds) for o in gone
    ]
    traces += [store._stored.model.cells[waiting.context].waiting_history]
    store = start()  # the latest cells are logged at a stop
    before = files_of(data)
    assert all(trace in before for trace in traces)

    for segment in range(1, 8):
        assert not erase(store, segments=[segment]).pending
    after = files_of(data)
    assert not any(trace in after for trace in traces)
    assert store.count == start().count == len(trips) - len(gone)


def test_the_trips_that_remain_go_on_counting(start, tmp_path):
    seconds = [50 + n / 10 for n in range(200)]
    never_had_it = add(start(tmp_path / "other"), *seconds[1:])[ROAD]
    add(store := start(), *seconds)
    assert erase(store, ids=[trip(seconds[0]).id, "never stored"]) == Erased(1)
    assert shown(store) == shown(start())
    assert shown(start())[ROAD].seconds == never_had_it.seconds
    assert shown(start())[ROAD].count == never_had_it.count


def test_erased_trips_leave_the_usual_spread_at_once(start, tmp_path):
    def steady(store):
        add(store, *(60 + n / 10 for n in range(20)))
        store.renew_prior()
        return store

    never_had_them = shown(steady(start(tmp_path / "other")))
    add(store := start(), *range(40, 100, 3), segment=2)
    assert shown(steady(store))[ROAD] != never_had_them[ROAD]
    erase(store, segments=[2])
    assert shown(store) == shown(start()) == never_had_them


@pytest.mark.parametrize("has_prior", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
def test_an_erase_that_waited_keeps_the_usual_spread(start, restarts, has_prior):
    add(store := start(), *(60 + n / 10 for n in range(20)))
    add(store, 70, time=MORNING - timedelta(hours=5))
    if has_prior:
        store.renew_prior()
    before = shown(store)
    with full_disk():
        assert erase(store, ids=[trip(70).id]).pending
    start() if restarts else store.tend(TODAY)
    assert shown(start()) == before


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("has_prior", [False, True])
@pytest.mark.parametrize("meanwhile", ["erase", "midnight", "trips"])
def test_a_pause_in_sharing_leaves_no_mark_on_the_usual_spread(
    start, tmp_path, meanwhile, has_prior, restarts
):
    def shown_after(share):
        folder, day = tmp_path / str(share), TODAY + timedelta(meanwhile == "midnight")
        add(store := start(folder), *(60 + n / 10 for n in range(20)))
        add(store, 70, segment=2)
        if has_prior:
            store.renew_prior()
        store.switch(Switches(share=share))
        if meanwhile == "erase":
            erase(store, segments=[2])
        elif meanwhile == "trips":
            add(store, *range(20, 80, 3), segment=3)
        store.tend(day)
        return shown(sharing(start(folder, day) if restarts else store))

    assert shown_after(share=False) == shown_after(share=True)


@pytest.mark.parametrize("change", ["new ids", "an area that was moved"])
def test_a_map_at_the_days_first_start_keeps_the_usual_spread(start, city, change):
    add(store := start(), *(60 + n / 10 for n in range(20)), segment=2)
    store.set_private_areas([HOME])
    store.renew_prior()
    before, day, roads = [*shown(store).values()], TODAY + timedelta(1), city.segments.values()
    if change == "new ids":
        city = CityMap(replace(road, segment=road.segment + 100) for road in roads)
    else:
        assert not shown(start(today=day, city=CityMap(replace(r, y=5000.0) for r in roads)))
    assert [*shown(start(today=day, city=city)).values()] == before


def test_a_context_left_with_too_few_trips_is_withdrawn_and_no_other(store, start):
    other = shown(store)[OTHER_ROAD]
    erase(store, ids=[trip(65).id])
    assert shown(store) == shown(start()) == {OTHER_ROAD: other}
    assert add(start(), 70)[ROAD].count == 3


def test_after_erasing_everything_an_import_is_shared_again(store, start, data):
    before = shown(store)
    assert erase(store) == Erased(6)
    assert not shown(store) and b"trip-" not in files_of(data)
    for segment in (1, 2):
        add_anew(store, 55, 60, 65, segment=segment)
    assert shown(store) == shown(start()) == before


def test_erasing_takes_only_what_matches_every_filter(start):
    store, days = start(), [MORNING - timedelta(n) for n in range(4)]
    store.add([[trip(60 + n, s, day) for s in (1, 2) for n, day in enumerate(days)]])
    assert erase(store, ids=[]) == erase(store, segments=[]) == Erased(0)
    assert erase(store, ids=[trip(60).id], segments=[2]) == Erased(0)
    assert erase(store, segments=[2], since=days[2], until=days[0]) == Erased(2)
    with pytest.raises(ValueError, match="period is empty"):
        erase(store, since=days[1], until=days[1])
    assert erase(store) == Erased(6)


def test_a_period_in_the_hour_that_autumn_repeats_finds_its_trips(start):
    store, night = start(zone=ZoneInfo("Europe/Copenhagen")), datetime(2026, 10, 25, 2)
    store.add([[trip(60 + m, time=night + timedelta(minutes=m)) for m in (-5, 5, 30, 55, 65)]])
    since, until = map(datetime.fromisoformat, ["2026-10-25T02:50+02", "2026-10-25T02:10+01"])
    assert erase(store, since=since, until=until) == Erased(2)
    assert erase(store, ids=[trip(65).id, trip(115).id]) == Erased(0)


def test_an_area_finds_segments_that_have_left_the_map_and_names_those_never_on_it(
    store, start, city
):
    add(store, 55, segment=77)
    store = start(city=CityMap(list(city.segments.values())[1:]))
    assert erase(store, area=HOME) == Erased(3, unplaced=[77])
    erase(store, segments=[77])
    assert erase(store, area=Area(2000, 0, 10)) == Erased(3)


def test_an_erase_that_a_reader_holds_up_says_so_and_finishes_later(store, data):
    with closing(sqlite3.connect(data / FILE_NAME, isolation_level=None)) as reader:
        reader.executescript("BEGIN; SELECT count(*) FROM trips")
        assert "another program is reading" in erase(store, segments=[1]).pending
        assert list(shown(store)) == [OTHER_ROAD] and store.warnings
    store.tend(TODAY)
    assert not store.warnings and b"trip-1" not in files_of(data)


def test_an_erase_on_a_full_disk_withdraws_at_once_and_finishes_later(store, start, data):
    with full_disk():
        erased = erase(store, ids=[trip(55).id])
        assert erased.erased == 1 and "full" in erased.pending
        assert list(shown(store)) == [OTHER_ROAD]
    with files_limited_to(0):
        store = start()
        assert list(shown(store)) == [OTHER_ROAD]
        with pytest.raises(StoreUnwritable):
            add(store, 55)
    store.tend(TODAY)
    assert (store.count, store.delay) == (5, None) and b"trip-1-55" not in files_of(data)


def test_many_areas_leave_room_for_an_erase_on_a_full_disk(store, start, data):
    store.set_private_areas([Area(9000.0, 0, 10 + n / 7) for n in range(100)])
    with files_limited_to((data / "controls.1").stat().st_size):
        store.set_private_areas([*store.wishes.areas[1:], Area(9000.0, 0.1234567, 10)])
        assert not store.unsaved
        erase(store, ids=[trip(55).id, *map(str, range(2000))])
    assert start().count == 5


def test_an_erase_of_very_many_ids_on_a_full_disk_outlasts_a_restart(store, start):
    store.add([[trip(60 + n / 100, 3, id=f"{n:040}") for n in range(2000)]])
    with full_disk():
        erased = erase(store, ids=[trip(55).id, *(f"{n:040}" for n in range(0, 2000, 2))])
    assert erased.erased == 1001 and erased.pending
    store = start()
    assert store.count == 1005 and store.wishes.share
    assert erase(store, ids=[f"{n:040}" for n in range(1, 2000, 2)]).erased == 1000


def test_the_room_for_such_an_erase_grows_with_the_store(start, data, monkeypatch):
    monkeypatch.setattr(controls, "_PADDED_BYTES", 1024)
    monkeypatch.setattr(controls, "_BLOCK_BYTES", 1024)
    (store := start()).add([[trip(60 + n / 1000, 3, id=f"{n}") for n in range(8000)]])
    with full_disk((data / "controls.1").stat().st_size):
        assert erase(store, ids=list(map(str, Random(1).sample(range(8000), 4000)))).pending
        store.close()
    store = start()
    assert store.count == 4000 and store.wishes.share


def test_an_erase_of_very_many_journeys_on_a_full_disk_outlasts_a_restart(store, start):
    store.add([[replace(trip(70), journey="clinic")]])
    with full_disk():
        erase(store, journeys=["clinic", *(f"{n:040}" for n in range(1000))])
    assert start().count == 6


def test_a_hundred_areas_that_are_given_on_a_full_disk_outlast_a_restart(store, start, stop):
    with full_disk():
        store.set_private_areas([Area(9000.0, 0, 10 + n / 7) for n in range(100)])
        stop()
    store = start()
    assert len(store.wishes.areas) == 100 and shown(store)


@pytest.mark.parametrize("has_room_again", [False, True])
def test_those_areas_still_notice_a_map_that_has_moved(store, start, stop, city, has_room_again):
    moved = CityMap(replace(road, x=road.x + 700) for road in city.segments.values())
    with full_disk():
        store.set_private_areas([Area(9000.0, 0, 10 + n / 7) for n in range(100)])
        assert not store.unsaved
    if has_room_again:
        store.tend(TODAY)
        store.set_map(moved)
    assert not shown(start(city=moved))


def test_erasing_everything_needs_no_room(store, start, data):
    with files_limited_to(0):
        assert erase(store) == Erased(6)
        assert not shown(store) and b"trip-" not in files_of(data)
    assert not add(store, 55, 60, 65)  # though no hash of them could be kept
    assert add_anew(store, 55, 60, 65) and start().count == 3


CONTROLS = {
    "no share": (lambda store: store.switch(Switches(share=False)), []),
    "private": (lambda store: store.set_private_areas([HOME]), [OTHER_ROAD]),
    "erase one road": (lambda store: erase(store, segments=[1]), [OTHER_ROAD]),
    "erase everything": (erase, []),
}


@pytest.mark.parametrize("name", ["no share", "private"])
@pytest.mark.parametrize("room", [True, False])
def test_controls_hold_on_a_full_disk_and_after_a_restart_on_it(store, start, name, room):
    control, left = CONTROLS[name]
    with full_disk() if room else files_limited_to(0):
        control(store)
        store.switch(Switches(suspended=True))
        assert list(shown(store)) == left
        store = start()
        assert list(shown(store)) == (left if room else []) and store.wishes.suspended


@pytest.mark.parametrize("name", CONTROLS)
def test_an_old_copy_of_the_store_shares_nothing_that_was_withdrawn(store, start, stop, data, name):
    control, left = CONTROLS[name]
    stop()
    copy = (data / FILE_NAME).read_bytes()
    control(store := start())
    count = store.count
    stop()
    replace_store(data, copy)
    store = start()
    assert (list(shown(store)), store.count) == (left, count)
    assert (b"trip-1" in files_of(data)) == (count == 6)


@pytest.mark.parametrize("name", CONTROLS)
def test_an_old_copy_of_the_whole_folder_shares_nothing(store, start, stop, data, tmp_path, name):
    stop()
    copy, stamp = shutil.copytree(data, tmp_path / "copy"), tmp_path / "stamp"
    CONTROLS[name][0](start(stamp=stamp))
    assert not start(stamp=stamp).warnings
    store = start(copy, stamp=stamp)
    assert not shown(store) and "sharing is off" in store.warnings[0]
    store.switch(Switches(share=True))
    assert not store.warnings and len(shown(start(copy, stamp=stamp))) == 2


@pytest.mark.parametrize("name", CONTROLS)
@pytest.mark.parametrize("in_place", [False, True])
def test_restoring_the_stamp_as_well_undoes_no_control(start, stop, data, tmp_path, name, in_place):
    add(start(stamp=(stamp := data / "stamp")), 55, 60, 65)
    stop()
    backup = shutil.copytree(data, tmp_path / "backup")
    CONTROLS[name][0](start(stamp=stamp))
    stop()
    time.sleep(0.02)  # the kernel stamps files by a clock that moves in ticks
    if not in_place:
        shutil.rmtree(data)
    shutil.copytree(backup, data, dirs_exist_ok=True)
    for _ in ("first start", "second"):
        store = start(stamp=stamp)
        assert not shown(store) and "restored" in store.warnings[0]
        assert store.withheld_model(ROAD) is None
    store.switch(Switches(share=True))
    store = start(stamp=stamp)
    assert list(shown(store)) == [ROAD] and not store.wishes.lost


def test_a_folder_that_is_moved_with_no_control_lost_goes_on_sharing(start, stop, data, tmp_path):
    add(start(stamp=tmp_path / "stamp"), 55, 60, 65)
    stop()
    for disk in ("new disk", "another"):
        store = start(shutil.copytree(data, tmp_path / disk), stamp=tmp_path / "stamp")
        assert list(shown(store)) == [ROAD] and not store.warnings


def test_a_new_folder_shares_only_if_the_last_one_withheld_nothing(store, start, tmp_path):
    erase(start(stamp=tmp_path / "stamp"))
    store = start(tmp_path / "second", stamp=tmp_path / "stamp")
    assert add(store, 55, 60, 65)
    store.set_private_areas([HOME])
    assert not add(start(tmp_path / "third", stamp=tmp_path / "stamp"), 55, 60, 65)


def test_a_trip_imported_again_after_its_erasure_stays(store, start):
    erase(store, segments=[1])
    add_again(store, 55, 60, 65)
    assert start().count == 6


def test_a_longer_export_does_not_bring_erased_trips_back(store):
    rows = [replace(trip(50 + n, 3), id=None, repeat=1, if_erased="skip") for n in range(4)]
    store.add([rows[:3]])
    erase(store, segments=[3])
    assert store.add([rows])[0][0].stored == 1


def test_controls_outlast_a_removed_store(store, start, stop, data):
    store.set_private_areas([HOME])
    store.switch(Switches(share=False, relay=True))
    wishes = store.wishes
    stop()
    replace_store(data)
    store = start()
    assert not add(store, 55, 60, 65, segment=2)
    assert replace(store.wishes, serial=wishes.serial, gap_at=0) == wishes  # the loss is noted


def test_a_store_takes_its_controls_to_a_folder_that_has_others(store, start, stop, data, tmp_path):
    store.set_private_areas([HOME])
    erase(start(tmp_path / "new"))
    stop()
    shutil.copy(data / FILE_NAME, tmp_path / "new")
    store = start(tmp_path / "new")
    assert not shown(store)  # that erase may have been meant for it
    assert list(shown(sharing(store))) == list(shown(start(tmp_path / "new"))) == [OTHER_ROAD]


@pytest.mark.parametrize(("spoilt", "left"), [("controls.1", [OTHER_ROAD]), ("controls.?", [])])
def test_damaged_controls_never_share_more(store, start, stop, data, spoilt, left):
    stop()
    copy = (data / FILE_NAME).read_bytes()
    start().set_private_areas([HOME])
    stop()
    replace_store(data, copy)
    for path in data.glob(spoilt):
        path.write_bytes(path.read_bytes().replace(b"1150", b"3150"))
    assert list(shown(start())) == left


def test_a_private_area_is_never_published(store, start):
    before = shown(store)[ROAD]
    store.set_private_areas([HOME])
    store = start()
    assert store.wishes.areas == (HOME,)
    assert not add(store, 56, 61, 66) and list(shown(store)) == [OTHER_ROAD]
    store.set_private_areas([])
    assert shown(store)[ROAD].confidence > before.confidence


@pytest.mark.parametrize(
    ("area", "cause"),
    [(Area(10.2, 56.15, 300), "no road lies"), (Area(lon=10, lat=56, radius_m=300), "by x and y")],
)
def test_an_area_that_would_do_nothing_is_refused(store, area, cause):
    with pytest.raises(ValueError, match=cause):
        store.set_private_areas([area])
    with pytest.raises(ValueError, match=cause):
        erase(store, area=area)
    assert (store.wishes.areas, store.count) == ((), 6)


def test_areas_follow_a_map_that_changes_to_lon_and_lat(store):
    roads = [Segment(n, n, n + 1, *project(10 + 0.008 * n, 56.15), 500, 36) for n in (1, 2)]
    store.set_private_areas([HOME])
    store.set_map(CityMap(roads, geographic=True))
    assert not shown(store) and "cannot place" in store.warnings[0]
    store.set_private_areas([Area(lon=10.008, lat=56.15, radius_m=50)])
    assert not shown(store) and "set aside" in store.warnings[0]
    add(store, 56, 61, 66)
    add(store, 56, 61, 66, segment=2)
    assert list(shown(store)) == [OTHER_ROAD]
    assert erase(store, area=Area(lon=10.016, lat=56.15, radius_m=50)) == Erased(3, unplaced=[1, 2])
    assert erase(store, segments=[2]) == Erased(3)


@pytest.mark.parametrize("east_m", [60, 3000, -50_000])
@pytest.mark.parametrize("running", [False, True])
def test_a_map_with_another_origin_shares_nothing_until_the_area_is_given_again(
    store, start, city, east_m, running
):
    store.set_private_areas([HOME])
    moved = CityMap(replace(road, x=road.x + east_m) for road in city.segments.values())
    if running:
        store.set_map(moved)
    else:
        store = start(city=moved)
    add(store, 56, 61, 66)
    add(store, 56, 61, 66, segment=2)
    store.set_private_areas([HOME, again := replace(HOME, x=HOME.x + east_m)])
    assert not shown(store) and "cannot place the private area" in store.warnings[0]
    store.set_private_areas([again])
    assert list(shown(store)) == [OTHER_ROAD]


def test_an_area_stays_through_new_ids_and_a_rebuilt_road(store, city):
    store.set_private_areas([HOME])
    roads = [replace(s, segment=10 - s.segment) for s in city.segments.values()]
    store.set_map(CityMap([*roads[:2], replace(roads[2], y=400), *roads[3:]]))
    assert [split(context)[0] for context in shown(store)] == [8] and not store.warnings


def test_sharing_can_be_switched_off_and_on_without_a_small_step(store, start):
    before = shown(store)
    store.switch(Switches(share=False))
    assert not shown(store)
    store = start()
    assert not shown(store)
    add(store, 99)
    store.switch(Switches(share=True))
    assert shown(store) == before


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("seed", range(5))
def test_publications_alone_keep_a_reader_in_step_with_the_disk(start, seed):
    random, store, today = Random(seed), start(), TODAY
    reader, named = store.publish_to(lambda publication: reader.apply(publication)), {}
    for _ in range(60):
        segment, action = random.randint(1, 3), random.random()
        if action < 0.6:
            seconds = random.choices(range(40, 90), k=random.randint(1, 4))
            add_again(store, *seconds, segment=segment)
        elif action < 0.7:
            erase(store, ids=[trip(s, segment).id for s in range(40, 50)])
        elif action < 0.8:
            store.set_private_areas([Area(1000.0 * random.randint(1, 6), 0, 10)])
        elif action < 0.9:
            store.tend(today := today + timedelta(random.randint(0, 9)))
        else:
            (store := start(today=today)).publish_to(reader.apply)
        assert reader.estimates == shown(store)
        assert named.setdefault(reader.version, dict(reader.estimates)) == reader.estimates
    assert len(named) > 5


def test_a_crash_before_a_controls_file_s_note_makes_no_erase_keep_its_filter(start, tmp_path):
    add(start(folder := tmp_path / "cut"), 60, 61, 62)
    next(folder.glob("controls.2.original*")).unlink()
    assert erase(start(folder), segments=[1]).erased == 3
    assert not list(folder.glob("erasure.*"))


@pytest.mark.parametrize("lost", [None, "controls.1", "controls.2"])
def test_an_erase_outlasts_a_restore_that_skips_unchanged_files(start, stop, data, tmp_path, lost):
    add(start(stamp=(stamp := tmp_path / "stamp")), 55, 60, 65, segment=2)
    stop()
    backup = shutil.copytree(data, tmp_path / "backup")
    add(start(stamp=stamp), 55, 60, 65)
    stop()
    later = (data / FILE_NAME).read_bytes()
    for path in backup.iterdir():
        present = data / path.name
        if path.name == lost or not present.exists() or path.read_bytes() != present.read_bytes():
            os.utime(shutil.copy(path, data), (time.time() - 60,) * 2)
    gap_at = start(stamp=stamp).wishes.gap_at
    store = start(stamp=stamp)
    assert store.wishes.gap_at == gap_at, "one restore is seen once"
    erase(store, segments=[1])
    stop()
    replace_store(data, later)
    assert ROAD not in shown(start(stamp=stamp))
