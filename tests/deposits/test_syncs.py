"""A node's syncs do not grow with the changes that it hears of."""

import asyncio
import os
from contextlib import nullcontext

import pytest

from hivewise.node.runtime import shelving
from hivewise.node.runtime.rowfile import RowFile
from tests.client.town import eventually


@pytest.fixture
def syncs(monkeypatch):
    made, fsync = [], os.fsync
    monkeypatch.setattr(os, "fsync", lambda file: made.append(fsync(file)))
    return made


def test_a_ledgers_old_row_is_overwritten_only_with_one_that_is_deleted(tmp_path, syncs):
    file = RowFile(tmp_path / "deposits")
    file.load(lambda key: True)
    for row in b"the first row", b"the second row":
        file.write({b"zone": row})
    syncs.clear()
    file.tidy()
    assert not syncs
    file.write({b"zone": None})
    file.tidy()
    assert b" row" not in file.path.read_bytes()


@pytest.mark.parametrize(("size", "at_once"), [(100, 1), (20_000, 3)])
async def test_a_keeper_rests_between_small_writes_but_not_between_large_ones(
    tmp_path, monkeypatch, size, at_once
):
    monkeypatch.setattr(shelving, "REST_S", 1000, raising=False)
    shelf, saved = shelving.DiskShelf(tmp_path / "deposits", nullcontext()), []

    def write():
        if len(saved) < 3:
            shelf.write({b"r": bytes([len(saved) + 1]) * size}, lambda: saved.append(1) or write())

    await shelf.open()
    write()
    await eventually(lambda: asyncio.sleep(0, len(saved) >= at_once))
    await asyncio.sleep(0.2)
    assert len(saved) == at_once
    await shelf.close()
    data = (tmp_path / "deposits").read_bytes()
    assert b"\1" * size not in data and bytes([min(at_once + 1, 3)]) * size in data
