"""A keeper's file: what it acknowledges stays, what it deletes goes, and a copy is noticed."""

import asyncio
import errno
import os
import shutil
from contextlib import nullcontext, suppress
from math import inf
from random import Random
from threading import Event

import pytest
from msgspec import msgpack

from hivewise.model.estimate import Estimate
from hivewise.node.runtime import rowfile, shelving
from hivewise.node.runtime.rowfile import RowFile
from hivewise.pki import stamps
from hivewise.pki.stamps import born_ns
from hivewise.routing import saved
from hivewise.routing.hub.storage.disk import read_row
from hivewise.routing.hub.storage.packing import pack, pack_items
from hivewise.routing.messages import Item, Record
from tests.client.town import eventually


@pytest.fixture
def path(tmp_path):
    (tmp_path / "data").mkdir()
    return tmp_path / "data" / "deposits"


def loaded(path):
    file = RowFile(path)
    return file, file.load(lambda key: key.startswith(b"o"))


def no_room(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def test_rows_outlast_restarts_and_replaced_values_leave_a_file_that_stays_small(path):
    random, (file, rows), gone = Random(1), loaded(path), []
    for _ in range(40):
        changes = {
            b"r%d" % random.randrange(8): random.choice(
                [None, b"", random.randbytes(9000), random.randbytes(9000)]
            )
            for _ in range(4)
        }
        file.write(changes)
        gone += [rows[key] for key in changes if rows.get(key)]
        rows = {key: value for key, value in (rows | changes).items() if value is not None}
        if random.random() < 0.5:
            file, found = loaded(path)
            assert (found, file.restored) == (rows, False)
        file.tidy()
        data = path.read_bytes()
        assert not any(value[:8] in data or value[-8:] in data for value in gone)
        assert len(data) < 250_000
    assert sum(map(len, gone)) > 400_000


def test_a_write_that_was_cut_short_anywhere_did_not_happen(path, monkeypatch):
    file, _ = loaded(path)
    file.write({b"r1": b"kept"})
    sound = path.stat().st_size
    monkeypatch.setattr(rowfile, "note_original", no_room)
    with pytest.raises(OSError, match="No space"):
        file.write({b"r1": None, b"r2": b"never acknowledged"})
    for size in range(path.stat().st_size, sound - 1, -1):
        os.truncate(path, size)
        file, rows = loaded(path)
        assert (rows, file.restored) == ({b"r1": b"kept"}, False)


def test_any_damaged_byte_or_lost_end_is_noticed(path):
    file, _ = loaded(path)
    file.write({b"r1": b"first"})
    file.write({b"r2": b"second"})
    sound = path.read_bytes()
    for at in range(len(sound)):
        for damaged in sound[:at], sound[:at] + bytes([sound[at] ^ 4]) + sound[at + 1 :]:
            path.write_bytes(damaged)
            file, rows = loaded(path)
            assert (rows, file.restored) == ({}, True)


@pytest.mark.parametrize("how", ["the file", "over the folder", "a new folder"])
def test_a_restore_revives_no_record_at_that_start_or_the_next(path, tmp_path, how):
    file, _ = loaded(path)
    file.write({b"r1": b"withdrawn since", b"o1": b"a zone of its own"})
    saved = shutil.copytree(path.parent, tmp_path / "saved")
    file.write({b"r1": None})
    if how == "a new folder":
        shutil.rmtree(path.parent)
    if how == "the file":
        shutil.copy(saved / path.name, path)
    else:
        shutil.copytree(saved, path.parent, dirs_exist_ok=True)
    for is_restored in True, False:
        file, rows = loaded(path)
        assert (rows, file.restored) == ({b"o1": b"a zone of its own"}, is_restored)
        file.write({})
        file.tidy()
        assert b"withdrawn" not in path.read_bytes()


async def test_a_full_disk_acknowledges_nothing_until_it_has_room(path, monkeypatch):
    monkeypatch.setattr(shelving, "RETRY_S", 0.01)
    shelf, saved = shelving.DiskShelf(path, nullcontext()), asyncio.Queue()
    await shelf.open()
    with monkeypatch.context() as full:
        full.setattr(os, "fsync", no_room)
        shelf.write({b"r1": b"old", b"r2": b"other"}, lambda: saved.put_nowait(1))
        await eventually(lambda: asyncio.sleep(0, shelf.warnings()))
        shelf.write({b"r1": b"new"}, lambda: saved.put_nowait(2))
        await asyncio.sleep(0.05)
        assert saved.empty()
    assert [await saved.get(), await saved.get()] == [1, 2]
    await shelf.close()
    assert (loaded(path)[1], shelf.warnings()) == ({b"r1": b"new", b"r2": b"other"}, [])


@pytest.mark.parametrize("how", ["deleted", "withdrawn", "changed", "renewed"])
@pytest.mark.parametrize("is_old", [False, True], ids=["packed", "as 0.8.0 wrote it"])
async def test_a_withdrawn_figure_leaves_a_full_disk_and_the_other_rows_stay(
    path, monkeypatch, how, is_old
):
    def items_of(*seconds):
        return [Item(7, 1, 1, Estimate(one, 50.0, 80.0, 0.8, 6, 0.1, 0.1), 0) for one in seconds]

    def row(number, *seconds):
        record = Record(1, "~ann", b"", number, items=items_of(*seconds))
        if is_old and number == 5:
            return msgpack.encode(saved.Shelved(record, 99.0))
        return msgpack.encode(saved.filed(pack(record), 99.0, None))

    figure = msgpack.encode(61.5) if is_old else pack_items(items_of(61.5)).entries[8:]
    assert figure in row(5, 61.5)

    later = {"withdrawn": row(6), "changed": row(6, 70.5), "renewed": row(6, 61.5)}.get(how)
    loaded(path)[0].write({b"r1": row(5, 61.5), b"r2": b"other"})
    shelf = shelving.DiskShelf(path, nullcontext())
    await shelf.open()
    monkeypatch.setattr(rowfile, "_append", no_room)
    shelf.write({b"r1": later}, pytest.fail)
    await shelf.close()
    file, rows = loaded(path)
    assert (figure in path.read_bytes()) == (how == "renewed")
    assert (rows[b"r2"], file.restored) == (b"other", False)
    assert read_row(rows[b"r1"])[0].head.number >= 5


async def test_a_disk_with_no_room_for_a_sort_takes_other_writes_and_sorts_later(path, monkeypatch):
    now, tries = 0.0, []
    file = RowFile(path, lambda: now)
    file.load(lambda key: False)
    with monkeypatch.context() as full:
        full.setattr(rowfile, "replacing", lambda *_, **__: tries.append(now) or no_room())
        for now in range(99, 120):
            file.write({b"r%d" % (999 - now): b"<%d>" % now})
            with suppress(OSError):
                file.tidy()
    now += file.sort_in_s
    file.tidy()
    assert len(tries) == 1 and b"<101><100><99>" in path.read_bytes()


@pytest.mark.parametrize("before", [{}, {b"o1": b"before"}, {b"o1": b"before", b"r1": b"kept"}])
async def test_a_ledger_goes_on_with_a_full_disk_and_is_then_not_trusted(path, monkeypatch, before):
    if before:
        loaded(path)[0].write(before)
    shelf, told = shelving.DiskShelf(path, nullcontext()), asyncio.Event()
    await shelf.open()
    with monkeypatch.context() as full:
        full.setattr(rowfile, "_append", no_room)
        shelf.write({b"o1": b"after"}, told.set)
        await asyncio.wait_for(told.wait(), 30)
        await shelf.close()
    file, rows = loaded(path)
    assert (rows, file.restored, file.is_behind) == (before, False, True)
    file.write({})
    assert not loaded(path)[0].is_behind


async def test_a_ledger_does_not_wait_for_a_write_that_hangs_but_a_keeper_does(path, monkeypatch):
    shelf, told, thawed = shelving.DiskShelf(path, nullcontext()), asyncio.Queue(), Event()
    monkeypatch.setattr(shelving, "HUNG_S", 0.05)
    monkeypatch.setattr(os, "fsync", lambda _: thawed.wait(30))
    await shelf.open()
    shelf.write({b"r1": b"kept"}, lambda: told.put_nowait("keeper"))
    for key in b"o1", b"o2":
        shelf.write({key: b"own"}, lambda: told.put_nowait("ledger"))
        assert await told.get() == "ledger"
    thawed.set()
    assert await told.get() == "keeper"
    await shelf.close()
    assert len(loaded(path)[1]) == 3 and told.empty()


async def test_the_order_in_which_rows_came_leaves_the_file(path, monkeypatch):
    async def is_sorted():
        return path.exists() and b"<1><2><3>" in path.read_bytes()

    monkeypatch.setattr(rowfile, "SORT_WITHIN_S", 0.2)
    shelf = shelving.DiskShelf(path, nullcontext())
    await shelf.open()
    shelf.write({b"r3": b"<3>", b"r1": b"<1>", b"r2": b"<2>"}, lambda: None)
    await eventually(is_sorted)
    await shelf.close()
    file, rows = loaded(path)
    assert (len(rows), file.restored) == (3, False)


async def test_a_box_that_stops_leaves_its_file_sorted(path):
    shelf, told = shelving.DiskShelf(path, nullcontext()), asyncio.Queue()
    await shelf.open()
    for n in 3, 1, 2:
        shelf.write({b"r%d" % n: b"<%d>" % n}, lambda: told.put_nowait(None))
        await told.get()
    await shelf.close()
    assert b"<1><2><3>" in path.read_bytes()


async def test_a_ledger_that_went_on_without_a_hung_write_is_not_trusted_after_a_crash(
    path, monkeypatch
):
    def is_behind(wanted):
        return lambda: asyncio.sleep(0, loaded(path)[0].is_behind == wanted)

    loaded(path)[0].write({b"o1": b"has a receipt"})
    shelf, told, thawed = shelving.DiskShelf(path, nullcontext()), asyncio.Event(), Event()
    await shelf.open()
    append = rowfile._append
    monkeypatch.setattr(shelving, "HUNG_S", 0.05)
    monkeypatch.setattr(rowfile, "_append", lambda *given: thawed.wait(30) and append(*given))
    shelf.write({b"o1": b"has none"}, told.set)
    await told.wait()
    await eventually(is_behind(True))
    thawed.set()
    await eventually(is_behind(False))
    await shelf.close()


@pytest.mark.parametrize("killed", ["before", "after"])
def test_a_kill_as_the_sorted_file_takes_its_name_is_no_restore(path, monkeypatch, killed):
    def replace(draft, target, real=os.replace):
        if killed == "after":
            os.utime(draft, (1, 1))  # as if the clock had ticked since it was written
            real(draft, target)
        found.append(loaded(path))
        (note,) = path.parent.glob("*.original*")
        note.write_bytes(note.read_bytes())  # as `cp -a` over the same files leaves a copy
        found.append(loaded(path))

    monkeypatch.setattr(stamps, "born_ns", lambda _: 0)
    (file, _), found = loaded(path), []
    file.write({b"r1": b"kept"})
    monkeypatch.setattr(os, "replace", replace)
    file.tidy(True)
    assert [(one.restored, rows) for one, rows in found] == [(False, {b"r1": b"kept"}), (True, {})]


def test_a_folder_shows_that_it_was_once_put_back_from_a_backup(path, tmp_path):
    (token := path.with_name("token")).touch()
    if not born_ns(token):
        pytest.skip("this file system has no birth times")
    assert not stamps.was_ever_copied(token)
    os.utime(token, (1e9, 1e9))
    assert stamps.was_ever_copied(shutil.copytree(path.parent, tmp_path / "restored") / "token")


def test_a_write_that_fails_after_its_note_and_then_again_spoils_nothing(path, monkeypatch):
    file, _ = loaded(path)
    file.write({b"r1": b"kept"})
    for module, name in (stamps, "sync_folder"), (os, "fsync"):
        monkeypatch.setattr(module, name, no_room)
        with pytest.raises(OSError, match="No space"):
            file.write({b"r2": b"never acknowledged"})
    file, rows = loaded(path)
    assert (rows[b"r1"], file.restored) == (b"kept", False)


def test_a_sort_leaves_no_value_in_the_blocks_that_it_frees(path):
    file, _ = loaded(path)
    file.write({b"r1": b"may yet be withdrawn"})
    with path.open("rb") as old:
        file.tidy(True)
        assert set(old.read()) == {0}


def test_the_key_of_a_phones_deleted_row_leaves_the_file(path):
    file, _ = loaded(path)
    file.write({b"o-home": b"sent", b"o-work": b"sent"})
    file.write({b"o-home": None})
    file.tidy()
    file, _ = loaded(path)
    assert file.sort_in_s <= rowfile.SORT_WITHIN_S or b"o-home" not in path.read_bytes()
    file.tidy(is_last=True)
    assert b"o-home" not in path.read_bytes()
    assert loaded(path)[1] == {b"o-work": b"sent"}


@pytest.mark.parametrize("ending", ["close", "prepare_for_kill"])
async def test_it_does_so_when_the_phone_stops_before_a_sort_is_due(path, ending):
    shelf, key = shelving.DiskShelf(path, nullcontext()), b"o where she drove"
    await shelf.open()
    for row in b"a row", None:
        shelf.write({key: row}, lambda: None)
        await shelf.flush_own()
        assert loaded(path)[1].get(key) == row
    await getattr(shelf, ending)()
    assert key not in path.read_bytes()
    await shelf.close()


@pytest.mark.parametrize("seed", range(4))
def test_writes_go_on_between_the_steps_of_a_sort_and_a_kill_in_any_loses_none(
    path, monkeypatch, seed
):
    monkeypatch.setattr(rowfile, "STEP_BYTES", 500)
    monkeypatch.setattr(rowfile, "FRAME_ROWS", [4096, 7, 20, 1][seed])
    random, now, gone, steps = Random(seed), [0.0], [], 0
    file = RowFile(path, lambda: now[0])
    file.load(lambda key: False)
    rows = {b"r%d" % n: random.randbytes(50) for n in range(60)}
    file.write(rows)
    now[0], first = rowfile.SORT_WITHIN_S, path.stat().st_ino
    with path.open("rb") as old:
        while not steps or file.is_sorting:
            file.tidy()
            keys = [b"r%d" % n for n in random.sample(range(70), 2 * file.is_sorting)]
            changes = {key: random.choice([None, random.randbytes(50)]) for key in keys}
            gone += [rows[key] for key in keys if key in rows]
            rows, steps = {k: v for k, v in (rows | changes).items() if v}, steps + 1
            if changes:
                file.write(changes)
            after_a_kill, its_rows = loaded(path)
            assert its_rows == rows and not after_a_kill.restored
        assert steps > 12 and path.stat().st_ino != first and set(old.read()) == {0}
    assert not any(value in path.read_bytes() for value in gone)


@pytest.mark.parametrize("steps", [2, 8])
@pytest.mark.parametrize("end", ["stop", "full disk"])
def test_a_sort_that_is_cut_short_leaves_no_second_copy(path, monkeypatch, steps, end):
    monkeypatch.setattr(rowfile, "STEP_BYTES", 500)
    monkeypatch.setattr(rowfile, "REST_S", -1.0)
    file, _ = loaded(path)
    file.write(rows := {b"r%d" % n: b"%50d" % n for n in range(60)})
    for _ in range(steps):
        file.tidy()
    assert file.is_sorting
    file.tidy(is_last=True) if end == "stop" else file.blot({}, lambda old, new: None)
    file.tidy()
    assert not file.is_sorting and not list(path.parent.glob("*.new"))
    assert loaded(path)[1] == rows


def test_a_large_file_is_sorted_into_frames_and_is_found_to_be_so(path, monkeypatch):
    monkeypatch.setattr(rowfile, "FRAME_ROWS", 100)
    random, (file, _), rows = Random(1), loaded(path), {}
    for step in range(40):
        keys = [b"r%d" % random.randrange(2000) for _ in range(100)]
        changes = {key: random.choice([None, random.randbytes(9), b"%d" % step]) for key in keys}
        file.write(changes)
        rows = {key: value for key, value in (rows | changes).items() if value}
        if step % 10 == 9:
            assert loaded(path)[1] == rows and file.keys == sorted(rows)
            file.tidy(is_last=True)
            file, found = loaded(path)
            assert (found, file.restored, file.sort_in_s) == (rows, False, inf)
