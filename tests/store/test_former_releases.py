"""Folders that releases 0.3.0 to 0.6.0 really wrote open whole. See `make_former.py`."""

import json
import os
import re
import shutil
import sqlite3
import tarfile
import time
from contextlib import closing
from datetime import UTC, datetime
from pathlib import Path
from zlib import crc32
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace

from hivewise.files.maps import read_map
from hivewise.files.observations import parse_observation, read_rows
from hivewise.model.areas import Area
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import split
from hivewise.model.revising import revise
from hivewise.node.store.learn.freshness import Freshness
from hivewise.node.store.rows.table import Trip
from hivewise.node.store.sqlite.database import FILE_NAME, Database, StoreDamaged
from hivewise.node.store.sqlite.spare_journal import SpareJournal
from hivewise.node.store.store import Receipt, StoreUnwritable
from hivewise.node.store.upgrade import conversion
from hivewise.pki.stamps import note_original
from tests.known.issues import known_issue, should
from tests.maps.towns import streets
from tests.store.make_former import MAP, log, trips
from tests.store.trips import add, erase, files_limited_to, replace_store, shown


@pytest.fixture
def city(tmp_path):
    (tmp_path / "map.csv").write_text(MAP)
    return read_map(tmp_path / "map.csv")


def unpack(name, tmp_path):
    with tarfile.open(Path(__file__).with_name(f"{name}.tar.gz")) as archive:
        for member in archive:
            (path := tmp_path / member.name).parent.mkdir(exist_ok=True)
            path.write_bytes(archive.extractfile(member).read())
            if path.name == "lock":
                os.utime(path, (member.mtime, member.mtime))
    for note in tmp_path.glob("data/controls.*.original"):  # an upgrade finds the files it left
        note_original(note.with_suffix(""))


@pytest.fixture(params=[1, 2, 3, 4])
def former(request, tmp_path):
    """Unpacks it, and returns what the old release last reported."""
    unpack(f"former_{request.param}", tmp_path)
    return json.loads((tmp_path / "report.json").read_text()) | {"format": request.param}


def assert_whole(store, former, without=()):
    assert store.count == former["status"]["observations"]
    assert store.wishes.areas == (Area(5000, 0, 10),)
    expected = {s["segment"]: s["seconds"] for s in former["shared"] if s["segment"] not in without}
    found = {split(context)[0]: e.seconds for context, e in shown(store).items()}
    assert found == pytest.approx(expected, rel=0.03)


@pytest.mark.sweep(quick_every=5)
def test_it_opens_with_every_trip_and_control(former, start, tmp_path):
    for _ in ("converted", "again"):
        assert_whole(store := start(stamp=tmp_path / "keys/controls-stamp"), former)
        assert not store.warnings
    counts = [erase(store, segments=[segment]).erased for segment in (1, 2, 3, 4, 5, 6, 7, 77)]
    assert counts == [6, 6, 6, 6, 6, 0, *([1, 6] if former["format"] > 1 else [0, 0])]


@pytest.mark.parametrize("source", [None, "van"])
def test_its_trips_are_recognised_when_they_come_again(former, start, tmp_path, source):
    batches = [[parse_observation(fields, UTC) for fields in trips(1, named=True)]]
    for segment, named in ((3, True), (4, False)):
        (path := tmp_path / "log.csv").write_text(log(segment, named))
        batches.append([o for _, o in read_rows(path, None, UTC, source=source)])
    assert start().add(batches)[0] == [Receipt(0, 6)] * 3


@pytest.mark.parametrize("former", [2], indirect=True)
def test_a_trip_that_it_held_back_waits_again(former, start):
    store = start(freshness=Freshness(UTC))
    assert store.held_back == former["status"]["held_back"] > 0 and store.next_release_in_s > 290


@pytest.mark.parametrize("former", [3], indirect=True)
def test_a_model_that_it_stored_wrongly_is_learned_again(former, start, data):
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        for number, *row in connection.execute("SELECT * FROM trips WHERE sent_as = 1").fetchall():
            right = Trip.of(replace(Trip(number, *row, segment=1).observation(), seconds=300))
            change = "UPDATE trips SET seconds = 300, checksum = ? WHERE number = ?"
            connection.execute(change, (right.checksum, number))
    found = {split(context)[0]: e.seconds for context, e in shown(start()).items()}
    assert found[1] == pytest.approx(300, rel=0.03)


@pytest.mark.parametrize("former", [3], indirect=True)
def test_a_log_of_another_copy_is_left_out(former, start, data):
    path, log = data / FILE_NAME, data / f"{FILE_NAME}-wal"
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        older = path.read_bytes()
        for rows in (400, 3):
            connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
            connection.executemany("INSERT INTO trips (id) VALUES (?)", [("x" * 50,)] * rows)
        newer = log.read_bytes()
    path.write_bytes(older)
    log.write_bytes(newer)
    assert_whole(start(), former)


@pytest.mark.parametrize("former", [3], indirect=True)
def test_a_failed_read_does_not_cost_its_log(former, start, monkeypatch):
    adds_up, verdicts = conversion._adds_up, iter([False, True])  # SQLite calls that damage
    monkeypatch.setattr(conversion, "_adds_up", lambda *a: next(verdicts, adds_up(*a)))
    assert_whole(start(), former)


def test_a_failed_read_does_not_have_a_store_called_damaged(former, start, monkeypatch):
    check, failures = Database.check, [StoreDamaged(Path(), "malformed")]

    def failing_once(database):
        if failures:
            raise failures.pop()
        return check(database)

    monkeypatch.setattr(Database, "check", failing_once)
    assert_whole(start(), former)


@pytest.mark.parametrize("former", [3], indirect=True)
def test_an_erase_by_its_first_id_finds_a_trip_that_it_renamed(former, start, data):
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        connection.execute("UPDATE trips SET id = 'van/1-0' WHERE id = '1-0'")
        keys = ~crc32(b"van/1-0"), ~crc32(b"1-0")
        connection.execute("UPDATE keys_new SET key = ? WHERE key = ?", keys)
    with pytest.raises(ValueError, match="only under 'van'"):
        erase(start(), ids=["1-0"])
    assert erase(start(), ids=["1-0"], sources=["van"]).erased == 1


def test_its_trips_stay_with_their_roads(former, start, city):
    if former["format"] == 1:  # which kept no places, so the map of its first start says them
        start()
    moved = CityMap(replace(s, y=900) if s.segment == 2 else s for s in city.segments.values())
    assert_whole(start(city=moved), former, without=[2])
    assert_whole(start(), former)


@pytest.mark.parametrize("former", [2], indirect=True)
def test_its_few_roads_are_found_under_a_new_origin(former, start, city):
    uneven = [Segment(n, n, n + 1, 1000.0 * n, 0.0, 10.0 * n, 200.0) for n in range(30, 50)]
    roads = (replace(road, x=road.x + 12_000) for road in (*city.segments.values(), *uneven))
    moved = CityMap(roads)
    # They are all alike, so their ids may have shifted instead. Only the operator can tell.
    assert any("map build" in warning for warning in start(city=moved).warnings)
    store = start(city=revise(city, moved.segments.values()))
    assert not any("set aside" in warning for warning in store.warnings)
    assert erase(store, area=Area(13_000, 0, 10)).erased == 6


@pytest.mark.parametrize("former", [2], indirect=True)
def test_its_area_is_not_trusted_on_a_new_map_of_which_no_trip_tells(former, start, city, data):
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        connection.execute("DELETE FROM roads")
    store = start(city=CityMap(replace(s, x=s.x + 3000) for s in city.segments.values()))
    assert not shown(store) and "cannot place the private area" in store.warnings[0]


def test_a_conversion_that_lacks_room_says_so_and_changes_nothing(former, start, data, monkeypatch):
    def files():
        return {path.name: path.read_bytes() for path in data.iterdir()}

    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    before, nearly_full = files(), shutil.disk_usage(data)._replace(free=100_000)
    with monkeypatch.context() as patch:
        patch.setattr(shutil, "disk_usage", lambda _: nearly_full)
        with pytest.raises(StoreUnwritable, match=r"has 0.1 MB free, .* needs 0.3 MB free"):
            start()
    assert files() == before
    with files_limited_to(8000), pytest.raises(StoreUnwritable, match="Nothing was changed"):
        start()  # something else has taken the room meanwhile
    assert files() == before
    assert_whole(start(), former)


@pytest.mark.parametrize("former", [1], indirect=True)
def test_the_trips_that_grow_most_fit_in_the_stated_room(former, start, stop, data):
    times = [datetime.fromordinal(739_000 + n * 7 % 900).isoformat() for n in range(10_000)]
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        connection.executemany("INSERT INTO filed VALUES (NULL, 1, 33, ?, 60)", zip(times))
    before = (data / FILE_NAME).stat().st_size
    assert start().count == 10_030
    stop()
    assert (data / FILE_NAME).stat().st_size < conversion.ROOM * before


@pytest.mark.parametrize("former", [1], indirect=True)
def test_a_store_with_many_roads_fits_in_the_room_that_it_asks_for(
    former, start, stop, data, monkeypatch
):
    city, full = CityMap(streets(20)), shutil.disk_usage(data)._replace(free=0)
    with closing(sqlite3.connect(data / FILE_NAME)) as connection, connection:
        sql = "INSERT INTO filed VALUES (NULL, ?, 33, '2026-12-01T08:10', 20)"
        connection.executemany(sql, zip(city.segments))
    with monkeypatch.context() as patch, pytest.raises(StoreUnwritable) as refusal:
        patch.setattr(shutil, "disk_usage", lambda _: full)
        start(city=city)
    sizes, end = [], SpareJournal.end

    def measuring(spare):
        sizes.append((data / FILE_NAME).stat().st_size + 2 * spare.path.stat().st_size)
        end(spare)

    monkeypatch.setattr(SpareJournal, "end", measuring)
    add(start(city=city), 20)
    assert max(sizes) < 1e6 * float(re.search(r"needs ([\d.]+) MB", str(refusal.value))[1])


@pytest.mark.parametrize("former", [1], indirect=True)
def test_a_store_of_format_1_that_is_put_back_shares_nothing(former, start, stop, data):
    """That release kept no record of what was erased after the copy was made."""
    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    copy = (data / FILE_NAME).read_bytes()
    assert shown(start())
    stop()
    replace_store(data, copy)
    store = start()
    assert not shown(store) and store.wishes.lost


def test_a_backup_from_before_the_upgrade_shares_nothing(former, start, tmp_path):
    time.sleep(0.02)  # the kernel stamps files by a clock that moves in ticks
    for folder in filter(Path.exists, (tmp_path / "data", tmp_path / "keys")):
        shutil.copytree(folder, tmp_path / "restored" / folder.name)
    for _ in ("converted", "again"):
        store = start(tmp_path / "restored/data", stamp=tmp_path / "restored/keys/controls-stamp")
        assert not shown(store) and "restored" in store.warnings[0]


@pytest.mark.parametrize("former", [1, 2], indirect=True)
def test_a_backup_of_0_4_0_without_its_file_times_shares_nothing(former, start, tmp_path):
    for folder in filter(Path.exists, (tmp_path / "data", tmp_path / "keys")):
        shutil.copytree(folder, tmp_path / "restored" / folder.name, copy_function=shutil.copyfile)
    assert not shown(
        start(tmp_path / "restored/data", stamp=tmp_path / "restored/keys/controls-stamp")
    )


@known_issue("113, release 0.5.0 did not record which trips came with an offset")
@pytest.mark.parametrize("former", [3], indirect=True)
def test_only_its_trips_with_an_offset_follow_a_corrected_time_zone(former, start):
    def times(zone, segment):
        table = start(zone=zone)._stored.table
        trips = (trip for some in table.scan() for trip in some if trip.segment == segment)
        return [trip.observation().wall_time for trip in trips]

    corrected = ZoneInfo("Europe/Copenhagen")
    assert times(corrected, 1) == times(UTC, 1) and times(UTC, 7)
    should(times(corrected, 7) != times(UTC, 7), "it stayed in its hour")
