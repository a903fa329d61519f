"""An erase leaves nothing of its road in the pages that an undone commit wrote to."""

import os
import sqlite3
import subprocess
import sys
from contextlib import closing, nullcontext, suppress
from random import Random

import pytest

from hivewise.api.device import Erasure
from hivewise.node.store.sqlite import database
from hivewise.node.store.sqlite import scrub as scrubbing
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.sqlite.scrub import written_free_pages
from tests.store.commits import JOURNAL, PAGE, killed_in
from tests.store.trips import add, erase, files_of, full_disk, replace_store, trip


@pytest.fixture
def undone(start, stop, data):
    def undone(acknowledged):
        store, home = start(), [trip(50 + n / 100, 5, id=f"home-{n}") for n in range(500)]
        add(store, *(50 + n / 100 for n in range(1000)), segment=9)
        erase(store, segments=[9])
        add(store, 55, 60, 65)
        store.add([home[:acknowledged]])
        _, beside, after = killed_in(lambda: store.add([home[acknowledged:]]), store, data)
        stop()
        replace_store(data, after)
        (data / JOURNAL).write_bytes(beside[JOURNAL])
        assert start().count == 3 + acknowledged
        stop()
        with (data / FILE_NAME).open("rb") as file:
            assert written_free_pages(file, PAGE)

    return undone


@pytest.mark.parametrize("acknowledged", [0, 20])
def test_an_erase_blanks_what_an_undone_commit_left(undone, start, data, acknowledged):
    undone(acknowledged)
    erase(start(), segments=[5])
    assert start().count == 3 and b"home-" not in files_of(data)


def test_a_damaged_free_list_has_no_page_in_use_blanked(undone, start, data, monkeypatch):
    monkeypatch.setattr(database, "_CHECKED_BYTES", 0)  # a large store is not checked at a start
    undone(0)
    content = bytearray((data / FILE_NAME).read_bytes())
    last_leaf = (trunk := (int.from_bytes(content[32:36]) - 1) * PAGE) + 4
    last_leaf += 4 * int.from_bytes(content[trunk + 4 : trunk + 8])
    content[last_leaf : last_leaf + 4] = (content.index(b"trip-1-55") // PAGE + 1).to_bytes(4)
    replace_store(data, content)
    assert "damaged" in erase(start(), segments=[5]).pending
    assert b"trip-1-55" in files_of(data)


def test_no_other_program_commits_while_the_file_is_blanked(start, data, monkeypatch):
    store, scrub, errors = start(), database.scrub, []
    add(store, 55, 60, 65, segment=9)
    tool = "import sqlite3, sys; sqlite3.connect(sys.argv[1], timeout=0).execute('VACUUM')"

    def beside_a_tool(*args):
        command = [sys.executable, "-c", tool, data / FILE_NAME]
        errors.append(subprocess.run(command, capture_output=True, text=True, check=False).stderr)
        return scrub(*args)

    monkeypatch.setattr(database, "scrub", beside_a_tool)
    assert not erase(store, segments=[9]).pending
    assert len(errors) == 1 and "locked" in errors[0]


@pytest.mark.parametrize("mode", ["INCREMENTAL", "FULL"])
def test_an_erase_spares_the_pages_that_auto_vacuum_adds(start, stop, data, mode):
    add(start(), 55, 60, 65)
    stop()
    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        connection.executescript(f"PRAGMA page_size = 512; PRAGMA auto_vacuum = {mode}; VACUUM")
    store = start()
    for segment in (5, 9):
        add(store, *(50 + n / 100 for n in range(3000)), segment=segment)
    assert not erase(store, segments=[5]).pending
    assert start().count == 3003 and b"trip-5-" not in files_of(data)


def stale_bytes(content):
    pages = (content[start : start + PAGE] for start in range(PAGE, len(content), PAGE))
    return sum(len(page[a:b].strip(b"\0")) for page in pages for a, b in scrubbing._unused(page, 0))


@pytest.mark.sweep(quick_every=2)
@pytest.mark.source
@pytest.mark.parametrize("is_refused", [False, True])
def test_a_large_file_is_blanked_in_slices_whatever_is_stored_between(
    start, data, monkeypatch, is_refused
):
    def some(segments, count):
        return [[trip(random.uniform(30, 90), road) for road in random.choices(segments, k=count)]]

    def watched(file, *args, scrub=database.scrub):
        is_done = scrub(file, *args)
        left.append(stale_bytes(os.pread(file.fileno(), 1 << 24, 0)))
        return is_done

    store, random, left = start(), Random(1), []
    for _ in range(3):
        store.add(some([1, 5, 5], 1500))
    monkeypatch.setattr(scrubbing, "SLICE_PAGES", 100)
    monkeypatch.setattr(database, "scrub", watched)
    store.begin_erase(Erasure(segments=[5]))
    while store.is_erasing:
        with full_disk() if is_refused else nullcontext(), suppress(database.StoreUnwritable):
            store.add(some([1, 2], 600))
        store.work()
    assert len(left) == 2 if is_refused else len(left) > 2
    assert left[-1] == 0 and b"trip-5-" not in files_of(data)
