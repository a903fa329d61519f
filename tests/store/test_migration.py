"""A store of release 0.3.0 opens with every trip and control, however often the upgrade dies."""

import os
import sqlite3
from contextlib import closing
from itertools import count
from pathlib import Path

import pytest
from msgspec.structs import replace

from hivewise.api.device import Switches
from hivewise.model.areas import Area
from hivewise.model.context import SLOT_BITS
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.store import Receipt, Store, StoreDamaged, StoreUnwritable
from tests.store.trips import (
    ROAD,
    TODAY,
    add,
    erase,
    files_limited_to,
    files_of,
    replace_store,
    shown,
    trip,
)

WAS_VERSION = 0x000664647EA4199A


@pytest.fixture
def former(data):
    """Segment 1 has 3 trips and one that waits; 2 has three that an erase retired; 3 is private;
    4 has three from a file, one with the id t-17. It was not sharing, relaying and suspended."""
    data.mkdir()
    with closing(sqlite3.connect(data / FILE_NAME)) as connection:
        connection.executescript(Path(__file__).with_name("format_1.sql").read_text())
    return (data / FILE_NAME).read_bytes()


def assert_whole(store):
    wishes = store.wishes
    assert (store.count, shown(store), wishes.areas) == (13, {}, (Area(3000, 0, 10),))
    assert (wishes.share, wishes.relay, wishes.suspended) == (False, True, True)
    store.switch(Switches(share=True))
    assert [context >> SLOT_BITS for context in sorted(shown(store))] == [1, 2, 4]


def test_it_opens_whole_and_takes_no_smaller_step(former, start, tmp_path):
    published = add(start(tmp_path / "other"), 48, 60, 71)[ROAD]
    store = start()
    assert store.snapshot().version > WAS_VERSION
    assert_whole(store)
    assert shown(store)[ROAD].seconds == published.seconds
    assert not add(store, 61) and add(store, 62)  # so the trip that was waiting still waited


def test_its_files_can_be_imported_again_and_their_rows_erased_by_id(former, start, data):
    store, named = start(), trip(61.5, 4, id="t-17")
    rows = [replace(trip(58, 4), id=None, repeat=n) for n in (1, 2)]
    assert store.add([[*rows, named]])[0] == [Receipt(0, 3)]
    replace_store(data, former)
    assert erase(start(), ids=["t-17", "trip-1-60"]).erased == 2
    assert b"trip-1-60" not in files_of(data)


@pytest.mark.long
def test_a_crash_at_any_statement_loses_nothing(former, start, stop, data, city):
    def die_at(last):
        statements, connect = count(), sqlite3.connect

        def connect_to_die(*args, **named):
            connection = connect(*args, **named)
            connection.execute("PRAGMA cache_size = 1")  # so that half a commit reaches the log
            connection.set_trace_callback(lambda _: next(statements) == last and os._exit(9))
            return connection

        sqlite3.connect = connect_to_die
        Store(data, city, TODAY)
        os._exit(0)

    for last in count():
        for path in data.iterdir():
            path.unlink()
        replace_store(data, former)
        if not (child := os.fork()):
            try:
                die_at(last)
            finally:
                os._exit(1)
        status = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
        assert_whole(start())
        stop()
        if status != 9:
            break
    assert status == 0 and last > 30


def test_an_upgrade_that_the_disk_refused_is_done_at_the_next_start(former, start):
    with files_limited_to(8000), pytest.raises(StoreUnwritable, match="full"):
        start()
    assert_whole(start())


def test_a_copy_from_before_the_upgrade_brings_back_no_erased_trip(former, start, stop, data):
    erase(start(), segments=[1])
    stop()
    replace_store(data, former)
    assert start().count == 9


def test_if_it_is_damaged_its_successor_does_not_share(former, start, data):
    replace_store(data, former[:5000])
    with pytest.raises(StoreDamaged):
        start()
    replace_store(data)
    assert not add(start(), 55, 60, 65)
