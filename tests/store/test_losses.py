"""An acknowledged trip is in the store's one file, and the loss of that file is reported."""

import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, contextmanager
from types import SimpleNamespace

import pytest

from hivewise.model.areas import Area
from hivewise.node.store.sqlite import database, locking
from hivewise.node.store.sqlite import row_count as tally
from hivewise.node.store.sqlite.database import FILE_NAME, stored_ids
from hivewise.node.store.store import Receipt, StoreUnwritable
from tests.store.commits import JOURNAL, PAGE, SPARE, killed_in
from tests.store.trips import (
    OTHER_ROAD,
    ROAD,
    TODAY,
    add,
    add_anew,
    erase,
    files_limited_to,
    files_of,
    replace_store,
    sharing,
    shown,
    trip,
)


def flip_a_bit(path):
    content = bytearray(path.read_bytes())
    content[int.from_bytes(content[20:24]) + 4] ^= 16  # the kind of a journal's first page
    path.write_bytes(content)


def losses(store):
    return [warning.split()[0] for warning in store.warnings if "missing" in warning]


def after_a_kill(start, data):
    return start(shutil.copytree(data, data.with_name("killed")))


def other_program(data, sql):
    script = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sql).close()"
    command = [sys.executable, "-c", f"sql = {sql!r}; {script}", data / FILE_NAME]
    subprocess.run(command, check=True)


@pytest.fixture
def old_copy(start, data):
    """Of a running store's 30 trips. It has 50 by now."""
    store = start()
    for n in range(50):
        if n == 30:
            store.tend(TODAY)
            copy = (data / FILE_NAME).read_bytes()
        add(store, 50 + n)
    return copy


def test_between_commits_the_store_is_one_file(old_copy, start, data, tmp_path):
    killed = shutil.copytree(data, tmp_path / "killed")
    for path in killed.glob(f"{FILE_NAME}?*"):
        assert not path.read_bytes()
        path.unlink()
    store = start(killed)
    assert (store.count, len(stored_ids(killed)), losses(store)) == (50, 50, [])


@pytest.mark.parametrize("name", [JOURNAL, SPARE])
@pytest.mark.parametrize("spoil", [id, flip_a_bit, lambda path: path.unlink()])
@pytest.mark.sweep(quick_every=5)
def test_no_file_beside_the_store_matters_after_a_kill(
    old_copy, start, data, tmp_path, spoil, name
):
    store, killed = start(), shutil.copytree(data, tmp_path / "killed")
    before, beside, after = killed_in(lambda: add(store, *range(200, 400)), store, data)
    for path, content in (beside | {FILE_NAME: after[: 2 * PAGE] + before[2 * PAGE :]}).items():
        (killed / path).write_bytes(content)
    spoil(killed / name)
    store = start(killed)
    assert (store.count, len(stored_ids(killed)), losses(store)) == (50, 50, [])


def test_an_app_may_copy_its_own_store_and_another_program_read_it(start, data, tmp_path):
    add(store := start(), 55)
    shutil.copy(data / FILE_NAME, tmp_path)  # which drops any lock that this process has on it
    other_program(data, "SELECT count(*) FROM trips")
    add(store, 60, 65)
    assert after_a_kill(start, data).count == 3


@pytest.mark.skipif(sys.platform != "linux", reason="others have no locks of a descriptor's own")
@pytest.mark.parametrize("platform", ["linux", "android"])
def test_no_reader_gets_into_a_commit_during_which_the_app_copies_its_store(
    start, data, tmp_path, monkeypatch, platform
):
    monkeypatch.setattr(locking, "sys", SimpleNamespace(platform=platform))
    script = "import sqlite3, sys; sqlite3.connect(sys.argv[1], 0).execute('SELECT * FROM trips')"
    store, said = start(), []

    def meddle(statement):
        if statement == "COMMIT":
            shutil.copy(data / FILE_NAME, tmp_path)
            command = [sys.executable, "-c", script, data / FILE_NAME]
            said.append(subprocess.run(command, capture_output=True, text=True).stderr)

    store._database.connection.set_trace_callback(meddle)
    add(store, 55)
    assert "database is locked" in said[0]
    other_program(data, "SELECT * FROM trips")


def test_a_reader_left_open_while_everything_is_erased_sees_the_new_store(start, data):
    add(store := start(), 55)
    with closing(sqlite3.connect(data / FILE_NAME)) as reader:
        erase(store)
        add(store, 60, 65)
        assert reader.execute("SELECT count(*) FROM trips").fetchall() == [(2,)]
    add(store, 70)
    assert after_a_kill(start, data).count == 3


@pytest.mark.parametrize(
    "sql", ["ANALYZE", "VACUUM", "CREATE INDEX mine ON trips (time)", "PRAGMA journal_mode = WAL"]
)
def test_what_other_tools_do_to_a_sound_store_does_no_harm(start, data, tmp_path, sql):
    add(store := start(), 55, 60)
    other_program(data, sql)
    add(store, 65)
    (tmp_path / "alone").mkdir()
    shutil.copy(data / FILE_NAME, tmp_path / "alone")
    assert start(tmp_path / "alone").count == 3
    store = start()
    assert list(shown(store)) == [ROAD] and not store.warnings


def test_the_guides_copy_of_a_running_store_is_whole(old_copy, start, stop, data, tmp_path):
    other_program(data, f"VACUUM INTO '{tmp_path / 'copy.db'}'")
    stop()
    replace_store(data, (tmp_path / "copy.db").read_bytes())
    store = start()
    assert store.count == 50 and shown(store) and not store.warnings


def test_an_old_copy_is_not_mixed_with_the_journal_of_a_broken_commit(old_copy, start, stop, data):
    store = start()
    _, beside, _ = killed_in(lambda: add(store, *range(200, 400)), store, data)
    stop()
    for name, content in (beside | {FILE_NAME: old_copy}).items():
        (data / name).write_bytes(content)
    store = start()
    assert (store.count, len(stored_ids(data)), losses(store)) == (30, 30, ["220"])


def test_a_commit_that_the_disk_will_not_undo_leaves_the_store_readable(start, data):
    expected = add(store := start(), 55, 60, 65)
    with files_limited_to((data / FILE_NAME).stat().st_size - 4096):
        with pytest.raises(StoreUnwritable):
            add(store, *range(70, 90))  # enough that their cells are logged, on the last page
        assert (data / JOURNAL).stat().st_size
        store = start()
        assert store.count == 3 and shown(store) == expected
    assert add(store, 70, 75, 80) and start().count == 6


@pytest.mark.parametrize("running", [False, True])
@pytest.mark.parametrize("removed", [False, True])
def test_trips_that_another_program_took_are_not_counted(start, data, running, removed):
    add(store := start(), 55, 60, 65)
    add(store, 55, 60, 65, segment=2)
    reader = store.publish_to(lambda publication: reader.apply(publication))
    if removed:
        replace_store(data)
    else:
        other_program(data, "DELETE FROM trips WHERE sent_as = 1")
    store.tend(TODAY) if running else (store := start())
    left = (0, [], ["6"]) if removed else (3, [OTHER_ROAD], ["3"])
    assert (store.count, list(shown(store)), losses(store)) == left
    assert reader.estimates == shown(store) or not running
    assert store.add([[trip(55)]])[0] == [Receipt(1, 0)]
    assert sharing(after_a_kill(start, data)).count == left[0] + 1


def test_the_warning_outlasts_new_trips_and_restarts_for_a_week(
    old_copy, start, stop, data, monkeypatch
):
    stop()
    replace_store(data, old_copy)
    add(start(), *range(200, 240))
    assert losses(start()) == ["20"]
    later = time.time() + tally.WARNING_S + 1
    monkeypatch.setattr(tally.time, "time", lambda: later)
    assert losses(start()) == []


def test_an_old_copy_of_the_store_lacks_the_new_trips_but_not_the_erased(start, stop, data):
    add(start(), 55, 60, 65)
    stop()
    copy = (data / FILE_NAME).read_bytes()
    add(store := start(), 70, 75, 80, 85, segment=2)
    erase(store, ids=["trip-1-55", "trip-2-70"])
    stop()
    replace_store(data, copy)
    assert losses(start()) == ["3"]


def test_a_copy_from_before_everything_was_erased_lacks_the_trips_since(
    old_copy, start, stop, data
):
    erase(store := start())
    add_anew(store, 55, 60, 65)
    stop()
    replace_store(data, old_copy)
    store = start()
    assert (store.count, losses(store)) == (0, ["3"])


@pytest.mark.parametrize("filters", [{"segments": [1]}, {}])
def test_an_erasure_is_no_loss(start, filters):
    add(store := start(), 55, 60, 65)
    erase(store, **filters)
    add(store, 70)
    assert not store.warnings and not start().warnings


@pytest.mark.parametrize("lost", ["folder", "store"])
@pytest.mark.parametrize("since", [0, 3])
def test_a_larger_copy_lacks_the_trips_since_the_loss(old_copy, start, stop, data, lost, since):
    stop()
    shutil.rmtree(data) if lost == "folder" else replace_store(data)
    add(start(), *range(55, 55 + since), segment=2)
    stop()
    replace_store(data, old_copy)
    missing = since + 50 * (lost == "store")
    assert losses(start()) == losses(start()) == [str(missing)] * bool(missing)


def test_trips_that_an_interrupted_erase_of_everything_took_are_no_loss(tmp_path):
    for total in (0, 5):
        tally.Tally(tmp_path).follow(emptied=0, total=total, line=1)
    assert not tally.Tally(tmp_path).follow(emptied=1, total=0, line=2)
    assert not tally.Tally(tmp_path).warnings


@pytest.mark.parametrize("filters", [{"segments": [1]}, {"area": Area(1000.0, 0, 10)}], ids=str)
def test_an_erase_says_that_it_waits_for_a_program_that_has_locked_the_store(
    start, data, monkeypatch, filters
):
    monkeypatch.setattr(database, "_READER_WAIT_S", 0)
    add(store := start(), 55, 60, 65)
    with closing(sqlite3.connect(data / FILE_NAME)) as other:
        other.executescript("BEGIN EXCLUSIVE")
        with pytest.raises(StoreUnwritable, match="withheld, and will be erased"):
            erase(store, **filters)
        assert not shown(store) and store.delay
    store.tend(TODAY)
    assert (store.count, store.delay) == (0, None)


@contextmanager
def replicator(data, then):
    """A backup tool in a process of its own, which turns on WAL mode and stays connected."""
    sql = f"PRAGMA journal_mode = WAL; CREATE TABLE position (n); {then}"
    script = "import sqlite3, sys; (c := sqlite3.connect(sys.argv[1])).executescript(sys.argv[2])"
    command = [sys.executable, "-c", f"{script}; input('>'); c.close()", data / FILE_NAME, sql]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as tool:
        assert tool.stdout.read(1) == b">"
        yield
        tool.communicate(b"\n")


@pytest.mark.parametrize("came_while", ["running", "stopped"])
@pytest.mark.parametrize("is_reading", [False, True])
def test_trips_are_stored_beside_a_tool_that_keeps_wal_mode_on(
    start, stop, data, tmp_path, monkeypatch, came_while, is_reading
):
    monkeypatch.setattr(database, "_READER_WAIT_S", 0)
    add(store := start(), 55, 60, 65)
    if came_while == "stopped":
        stop()
    with replicator(data, "BEGIN;" * is_reading + "SELECT * FROM position"):
        add(store := store if came_while == "running" else start(), 55, 60, 65, segment=2)
        assert "WAL mode" in store.warnings[0]
        add(start(), 70, segment=2)
        killed = shutil.copytree(data, tmp_path / "killed")
        if not is_reading:
            (killed / f"{FILE_NAME}-wal").unlink()
        assert start(killed).count == 7
        store = start()
        assert bool(erase(store, segments=[1]).pending) == is_reading
        assert list(shown(store)) == [OTHER_ROAD]
        assert is_reading or b"trip-1" not in files_of(data)
    store.tend(TODAY)
    add(store, 75, segment=2)
    assert (store.count, store.warnings) == (5, []) and b"trip-1" not in files_of(data)
    assert start().count == 5 and not (data / f"{FILE_NAME}-wal").exists()
