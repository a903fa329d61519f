"""A kill in the middle of a commit leaves a journal, from which the store is put back."""

import shutil
import sqlite3
from contextlib import closing

import pytest

from hivewise.node.store.database import FILE_NAME, StoreDamaged
from tests.store.trips import add

_KNOWN = pytest.mark.xfail(
    strict=True, raises=StoreDamaged, reason="known issue: the journal has the page's only copy"
)


@pytest.mark.parametrize("flipped", [False, pytest.param(True, marks=_KNOWN)])
def test_every_trip_outlasts_a_kill_inside_a_commit(start, stop, data, tmp_path, flipped):
    add(start(), *range(30, 1230))
    stop()
    with closing(sqlite3.connect(data / FILE_NAME, isolation_level=None)) as connection:
        connection.executescript("PRAGMA cache_size = 1; BEGIN; UPDATE trips SET id = zeroblob(99)")
        killed = shutil.copytree(data, tmp_path / "killed")
    journal = bytearray((path := killed / f"{FILE_NAME}-journal").read_bytes())
    sector_bytes = int.from_bytes(journal[20:24])
    journal[sector_bytes + 4] ^= 16 * flipped  # the kind of its first page
    path.write_bytes(journal)
    assert start(killed).count == 1200
