"""Wherever in a file the disk fills up, nothing is lost and nothing erased is shown."""

from contextlib import suppress

import pytest

from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.node.store.store import StoreUnwritable
from tests.store.test_migration import assert_whole
from tests.store.test_migration import former as former
from tests.store.trips import (
    OTHER_ROAD,
    TODAY,
    add,
    erase,
    files_limited_to,
    files_of,
    shown,
    trip,
)


@pytest.mark.parametrize("room", [12_000, 16_000, 20_000, 24_000, 30_000, 33_000])
def test_an_upgrade_is_whole_by_the_next_start(former, start, room):
    with files_limited_to(room), suppress(StoreUnwritable):
        start()
    assert_whole(start())


@pytest.mark.parametrize("short_by", [1024, 4096, 8192, 12_288])
def test_a_small_commit_is_whole_or_refused(start, data, short_by):
    add(store := start(), 55, 60, 65)
    count, expected = 3, dict(shown(store))
    with files_limited_to((data / FILE_NAME).stat().st_size - short_by):
        with suppress(StoreUnwritable):
            count, expected = 6, add(store, 70, 75, 80)
        store = start()
        assert (store.count, shown(store)) == (count, expected)
    add(store, 70, 75, 80)
    assert start().count == 6


@pytest.mark.parametrize("others", [3, 100, 300, 1000])
def test_an_erase_withdraws_at_once_and_is_finished_once_there_is_room(start, data, others):
    add(store := start(), *(60 + n / 1000 for n in range(others)), segment=2)
    add(store, 55, 60, 65)
    with files_limited_to(32_768):
        assert erase(store, ids=[trip(55).id]).erased == 1
        assert list(shown(store)) == [OTHER_ROAD]
        store = start()
        assert list(shown(store)) == [OTHER_ROAD]
    store.tend(TODAY)
    assert (store.count, store.delay) == (others + 2, None) and b"trip-1-55" not in files_of(data)
