"""A kill in the middle of a commit leaves a journal and its spare. Either puts the store back."""

import os
import shutil
import sqlite3
from contextlib import closing
from datetime import timedelta
from pathlib import Path
from random import Random
from types import SimpleNamespace

import pytest

from hivewise.api.device import Erased
from hivewise.model.context import split
from hivewise.node.store.sqlite import database
from hivewise.node.store.sqlite import journal as journal_file
from hivewise.node.store.sqlite.database import FILE_NAME, stored_ids
from hivewise.node.store.sqlite.spare_journal import SpareJournal
from hivewise.node.store.store import StoreUnwritable
from tests.store.commits import JOURNAL, PAGE, SPARE, killed_in, torn
from tests.store.trips import (
    MORNING,
    add,
    erase,
    files_limited_to,
    files_of,
    replace_store,
    settled,
    sharing,
    shown,
    trip,
)


def flipped(content, random):
    content = bytearray(content)
    for at in range(random.randrange(PAGE), len(content), PAGE):
        content[at] ^= 1 << random.randrange(8)
    return content


SPOILS = {
    "whole": lambda content, _: content,
    "flipped": flipped,
    "no header": lambda content, _: bytes(512) + content[512:],
    "cut short": lambda content, random: content[: random.randrange(len(content))],
    "emptied": lambda *_: b"",
    "lost": lambda *_: None,
}
WORK = {
    "new trips": lambda store: add(store, *range(30, 400), segment=2),
    "longer ids": lambda store: store.add(
        [[trip(s, id=f"van/{trip(s).id}") for s in range(30, 630)]]
    ),
    "an erase": lambda store: erase(store, ids=[trip(s).id for s in range(30, 1230, 2)]),
}


def rows(folder):
    with closing(sqlite3.connect(folder / FILE_NAME)) as connection:
        assert connection.execute("PRAGMA integrity_check").fetchall() == [("ok",)]
        return connection.execute("SELECT * FROM trips").fetchall()


def disk(folder, files):
    folder.mkdir()
    for name, content in files.items():
        if content is not None:
            (folder / name).write_bytes(content)
    return folder


@pytest.fixture
def store(start):
    add(store := start(), *range(30, 1230))
    return store


@pytest.mark.parametrize("work", WORK)
@pytest.mark.parametrize("name", [JOURNAL, SPARE])
@pytest.mark.sweep(quick_every=5)
def test_every_trip_outlasts_a_kill_inside_a_commit(store, start, data, tmp_path, name, work):
    expected, random = (rows(data), shown(store)), Random(1)
    before, files, after = killed_in(lambda: WORK[work](store), store, data)
    for how, spoil in SPOILS.items():
        for number, file in enumerate(
            [before, after, *(torn(before, after, random) for _ in "123")]
        ):
            spoilt = files | {FILE_NAME: file, name: spoil(files[name], random)}
            found = shown(sharing(start(folder := disk(tmp_path / f"{how}-{number}", spoilt))))
            assert (rows(folder), found) == expected
            assert not any(path.stat().st_size for path in folder.glob(f"{FILE_NAME}?*"))


@pytest.mark.parametrize("journal", ["whole", "flipped"])
def test_another_program_may_open_the_store_first(store, start, data, tmp_path, journal):
    expected = rows(data)
    _, files, after = killed_in(lambda: WORK["new trips"](store), store, data)
    content = bytearray(files[JOURNAL])
    content[int.from_bytes(content[20:24]) + 4 + PAGE - 3] ^= journal == "flipped"
    folder = disk(tmp_path / "killed", files | {FILE_NAME: after, JOURNAL: content})
    stored_ids(folder)
    start(folder)
    assert rows(folder) == expected


@pytest.mark.parametrize("sql", ["VACUUM", "DELETE FROM trips WHERE number > 600"])
@pytest.mark.parametrize("journal", ["whole", "emptied"])
def test_the_spare_is_not_played_over_another_programs_commit(
    store, start, data, tmp_path, sql, journal
):
    _, files, after = killed_in(lambda: WORK["an erase"](store), store, data)
    files |= {FILE_NAME: after, JOURNAL: SPOILS[journal](files[JOURNAL], None)}
    with closing(sqlite3.connect(disk(folder := tmp_path / "killed", files) / FILE_NAME)) as other:
        other.executescript(sql)
    expected = rows(folder)
    assert start(folder).count == len(expected) and rows(folder) == expected


def test_a_disk_that_takes_no_change_is_read_through_the_spare(
    store, start, data, tmp_path, monkeypatch
):
    def refuse(*_):
        raise OSError(30, "Read-only file system")

    before, files, after = killed_in(lambda: WORK["new trips"](store), store, data)
    folder = disk(
        tmp_path / "killed", {FILE_NAME: torn(before, after, Random(1)), SPARE: files[SPARE]}
    )
    monkeypatch.setattr(Path, "rename", refuse)
    with files_limited_to(0):
        assert start(folder).count == 1200


def test_a_commit_with_no_room_for_its_spare_is_refused(store, start, data, monkeypatch):
    def fill(_):
        yield bytes(100)
        raise OSError(28, "No space left on device")

    with monkeypatch.context() as full, pytest.raises(StoreUnwritable, match="disk is full"):
        full.setattr(journal_file, "as_synced", fill)
        add(store, 55, segment=2)
    add(store, 60, segment=2)
    assert (store.count, start().count, len(rows(data))) == (1201, 1201, 1201)


@pytest.mark.parametrize("call", [(os, "pwrite"), (SpareJournal, "sync")], ids=lambda call: call[1])
def test_a_commit_whose_spare_cannot_be_spoilt_is_refused_and_undone(
    store, start, data, monkeypatch, call
):
    def refuse(*_):
        raise OSError(5, "Input/output error")

    with monkeypatch.context() as failing, pytest.raises(StoreUnwritable):
        failing.setattr(*call, refuse)
        add(store, 55, segment=2)
    assert len(rows(data)) == 1200
    add(store, 60, segment=2)
    assert (store.count, start().count, len(rows(data))) == (1201, 1201, 1201)


def test_a_commit_that_sqlite_makes_and_then_calls_failed_is_undone(
    store, start, data, monkeypatch
):
    def fail_at_the_end(spare, connection, keep=SpareJournal.keep):
        keep(spare, connection)
        connection.commit()
        raise OSError(5, "Input/output error")

    with monkeypatch.context() as failing, pytest.raises(StoreUnwritable):
        failing.setattr(SpareJournal, "keep", fail_at_the_end)
        add(store, 55, segment=2)
    assert (len(rows(data)), store.count, start().count) == (1200, 1200, 1200)


@pytest.fixture
def large_commit(start, data, tmp_path, monkeypatch):
    """The disk in the middle of a commit that is too large to keep in memory, and at its end."""

    def large_commit(free=2**40):
        add(store := start(), *range(30, 6030))
        expected, own = rows(data), store._database
        monkeypatch.setattr(database, "_HELD_BYTES", PAGE)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free))
        own.connection.execute("PRAGMA cache_size = 1")

        def work():
            with own.transaction():
                own.delete("trips", "number = ?", [(n,) for n in range(1, 6000, 2)])
                shutil.copytree(data, tmp_path / "early")

        before, files, after = killed_in(work, store, data)
        assert ((tmp_path / "early" / FILE_NAME).read_bytes() != before) == bool(free)
        return expected, tmp_path / "early", {FILE_NAME: after, SPARE: files[SPARE]}

    return large_commit


@pytest.mark.parametrize("free", [0, 2**40])
def test_the_spare_has_every_part_of_a_large_commits_journal(large_commit, start, tmp_path, free):
    expected, _, files = large_commit(free)
    start(folder := disk(tmp_path / "killed", files))
    assert rows(folder) == expected


@pytest.mark.parametrize("free", [0, 2**40])
def test_the_journal_may_be_lost_early_in_a_large_commit(large_commit, start, free):
    expected, folder, _ = large_commit(free)
    (folder / JOURNAL).unlink()
    start(folder)
    assert rows(folder) == expected


def test_a_large_commit_is_not_all_kept_in_memory(store, data, monkeypatch):
    monkeypatch.setattr(database, "_HELD_BYTES", 1 << 20)
    store.close()
    own = store._database
    with own.transaction():
        own.put("cell_log", [(n, bytes(3000)) for n in range(1000, 5000)])
    before = (data / FILE_NAME).read_bytes()
    with own.transaction():
        own.delete("cell_log", "position = ?", [(n,) for n in range(1000, 5000)])
        assert (data / FILE_NAME).read_bytes() != before


@pytest.mark.parametrize("is_again", [False, True])
@pytest.mark.long
def test_an_erase_with_no_room_for_one_commit_is_made_in_several(
    start, stop, data, monkeypatch, is_again
):
    def little_room(journal, as_synced=journal_file.as_synced):
        if journal.stat().st_size > len(before) / 3:
            raise OSError(28, "No space left on device")
        return as_synced(journal)

    times = (MORNING - timedelta(minutes=n) for n in range(40_000))
    start().add([[trip(60, 1 + (n % 20 > 0), at, f"t{n}") for n, at in enumerate(times)]])
    stop()
    before, published = (data / FILE_NAME).read_bytes(), []
    if is_again:
        erase(start(), segments=[1])
        stop()
        replace_store(data, before)
    monkeypatch.setattr(journal_file, "as_synced", little_room)
    store = start()
    if not is_again:
        store.publish_to(published.append)
        assert erase(store, segments=[1]) == Erased(2000)
    else:  # a start does not wait for the pieces
        assert store.count > 38_000 and store.is_erasing and not store.snapshot().estimates
        settled(store)
    assert not any(v for p in published for c, v in p.estimates.items() if split(c)[0] == 1)
    assert (store.count, store.delay) == (38_000, None) and add(store, 55, 60, 65, segment=3)
    stop()
    replace_store(data, before)
    store = start()
    assert not store.snapshot().estimates
    assert settled(store).count == 38_000


def test_a_store_behind_a_symbolic_link_has_a_spare_and_is_erased_there(
    store, start, stop, data, tmp_path
):
    stop()
    card = disk(tmp_path / "card", {})
    (data / FILE_NAME).symlink_to((data / FILE_NAME).rename(card / FILE_NAME))
    store, expected = start(), rows(data)
    before, files, after = killed_in(lambda: WORK["new trips"](store), store, card)
    stop()
    (card / FILE_NAME).write_bytes(torn(before, after, Random(1)))
    (card / SPARE).write_bytes(files[SPARE])
    assert start().count == 1200 and rows(data) == expected
    erase(store := start())
    add(store, 55, segment=3)
    assert stored_ids(card) == {"trip-3-55"} and b"trip-1" not in files_of(card)


def test_a_commit_leaves_the_schemas_version_to_sqlite(store):
    """In its defensive mode, SQLite ignores a program that sets it."""
    before = store._database.select("PRAGMA schema_version")
    add(store, 55, segment=2)
    assert store._database.select("PRAGMA schema_version") == before


def test_one_observation_usually_writes_one_block_beside_the_store_and_two_in_it(store, data):
    def blocks(seconds):
        before, files, after = killed_in(lambda: add(store, seconds), store, data)
        starts = range(0, len(after), 4096)
        changed = sum(before[at : at + 4096] != after[at : at + 4096] for at in starts)
        return -(-len(files[SPARE]) // 4096), changed

    assert sorted(blocks(50.5 + n) for n in range(20))[10] == (1, 2)
