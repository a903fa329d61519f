"""A node's syncs do not grow with the changes that it hears of."""

import asyncio
import os
from contextlib import nullcontext
from types import SimpleNamespace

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


@pytest.mark.parametrize("is_busy", [False, True])
async def test_a_slow_disk_spends_its_syncs_on_writes_and_still_wipes_within_a_minute(
    tmp_path, monkeypatch, syncs, is_busy
):
    def now():
        return 1.2 * len(syncs)

    monkeypatch.setattr(shelving, "REST_S", 0)
    monkeypatch.setattr(shelving, "time", SimpleNamespace(monotonic=now))
    monkeypatch.setattr(shelving, "RowFile", lambda path: RowFile(path, now))
    shelf = shelving.DiskShelf(path := tmp_path / "deposits", nullcontext())
    saved_at, saved = [], asyncio.Event()

    def write():
        shelf.write({b"r": b"figure %d." % len(saved_at)}, on_saved)

    def on_saved():
        saved_at.append(now())
        data = path.read_bytes()
        old = [n for n, at in enumerate(saved_at[1:]) if now() - at > 30]
        kept.extend(n for n in old if b"figure %d." % n in data)
        write() if is_busy and len(saved_at) < 30 else saved.set()

    kept = []
    await shelf.open()
    while len(saved_at) < 30:
        saved.clear()
        write()
        await saved.wait()
        await shelf._writer
    assert not kept and len(syncs) < 3 * 30  # a write takes two
    await shelf.close()


async def test_a_slow_disk_wipes_later_though_nothing_more_is_written(tmp_path, monkeypatch, syncs):
    monkeypatch.setattr(shelving, "TIDY_S", 0.01)
    monkeypatch.setattr(shelving, "_LONGEST_TIDY_S", 0.5)
    monkeypatch.setattr(shelving, "REST_S", 0)
    monkeypatch.setattr(shelving, "RowFile", lambda path: RowFile(path, lambda: len(syncs)))
    shelf = shelving.DiskShelf(path := tmp_path / "deposits", nullcontext())
    await shelf.open()
    for row in b"a figure", None:
        shelf.write({b"r": row}, lambda: None)
        await shelf._writer
    await eventually(lambda: asyncio.sleep(0, b"a figure" not in path.read_bytes()))
    await shelf.close()
