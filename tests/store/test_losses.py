"""Acknowledged trips are never lost in silence."""

import shutil
import time

import pytest

from hivewise.node.store import tally
from hivewise.node.store.database import FILE_NAME
from tests.store.trips import TODAY, add, erase, replace_store

LOG = f"{FILE_NAME}-wal"


def flip_a_bit(log):
    content = bytearray(log.read_bytes())
    content[len(content) // 10] ^= 1
    log.write_bytes(content)


@pytest.fixture
def crashed(start, data, tmp_path):
    """A killed phone's folder: 30 trips from before its last upkeep, and 20 since."""
    store = start()
    for n in range(50):
        if n == 30:
            store.tend(TODAY)
        add(store, 50 + n)
    return shutil.copytree(data, tmp_path / "crashed")


def losses(store):
    return [warning.split()[0] for warning in store.warnings if "missing" in warning]


def test_a_crash_alone_is_no_loss(crashed, start):
    store = start(crashed)
    assert (store.count, losses(store)) == (50, [])


@pytest.mark.parametrize("spoil", [flip_a_bit, lambda log: log.unlink()], ids=["bit", "no log"])
def test_a_spoilt_log_loses_only_the_latest_trips_and_says_how_many(crashed, start, spoil):
    spoil(crashed / LOG)
    store = start(crashed)
    assert 30 <= store.count < 50 and losses(store) == [str(50 - store.count)]


def test_the_warning_outlasts_new_trips_and_restarts_for_a_week(crashed, start, monkeypatch):
    (crashed / LOG).unlink()
    add(start(crashed), *range(200, 240))
    assert losses(start(crashed)) == ["20"]
    later = time.time() + tally.WARNING_S + 1
    monkeypatch.setattr(tally.time, "time", lambda: later)
    assert losses(start(crashed)) == []


def test_an_old_copy_of_the_store_lacks_the_new_trips_but_not_the_erased(start, stop, data):
    add(start(), 55, 60, 65)
    stop()
    copy = (data / FILE_NAME).read_bytes()
    add(store := start(), 70, 75, 80, 85, segment=2)
    erase(store, ids=["trip-1-55", "trip-2-70"])
    stop()
    replace_store(data, copy)
    assert losses(start()) == ["3"]


@pytest.mark.parametrize("filters", [{"segments": [1]}, {}])
def test_an_erasure_is_no_loss(start, filters):
    add(store := start(), 55, 60, 65)
    erase(store, **filters)
    add(store, 70)
    assert not store.warnings and not start().warnings
