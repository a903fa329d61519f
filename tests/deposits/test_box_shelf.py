"""A box's notices have a file of their own, which no rule for deposits touches."""

import shutil
from contextlib import nullcontext

import pytest

from hivewise.node.runtime import box_shelf, rowfile
from hivewise.node.runtime.box_shelf import BoxShelf
from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.notices.book import Book
from hivewise.routing.hub.storage.disk import read_row
from hivewise.routing.hub.storage.packing import pack
from hivewise.routing.messages import Item, Record
from tests.check.test_disclosures import ESTIMATE
from tests.client.town import eventually
from tests.deposits.test_notice_books import order
from tests.deposits.test_shelf import no_room, path  # noqa: F401

# ruff: noqa: F811

DEPOSIT, OF_0_9_0 = saved.key_of(saved.RECORD, 1, "ann"), saved.key_of(saved.RECORD, 1, "notice 7")


def row(*items):
    return encode(saved.filed(pack(Record(1, "ann", b"", 5, list(items))), 1e9, None))


async def opened(path):
    await (shelf := BoxShelf(path, nullcontext())).open()
    return shelf


async def written(path, *writes):
    (shelf := await opened(path)).read()
    for changes in writes:
        shelf.write(changes, lambda: None)
    await shelf.close()


async def rows_in(path):
    shelf = await opened(path)
    rows = shelf.read()
    await shelf.close()
    records = [zip(its.keys, its.rows, strict=True) for its in saved.by_zone(rows).values()]
    return dict(rows) | {key: row for some in records for key, row in some}, shelf.restored


async def test_a_full_disk_leaves_the_last_notice_that_it_took(path, monkeypatch):
    book = Book(shelf := await opened(path))
    book.merge(order(1, [7]))
    book.save()
    await shelf.close()
    before = await rows_in(path)
    await shelf.open()
    with monkeypatch.context() as full:
        full.setattr(rowfile, "_append", no_room)
        book.merge(order(2, [7, 8]))
        book.save()
        await shelf.close()
    assert not book.is_saved and len(before[0]) == 1 and await rows_in(path) == before


async def test_a_copy_keeps_its_notices(path):
    await written(path, {DEPOSIT: row()}, {b"n1": b"closed"})
    copy = shutil.copytree(path.parent, path.parent.with_name("copy")) / path.name
    assert await rows_in(copy) == ({b"n1": b"closed"}, True)


async def test_a_disk_that_has_lost_its_notices_counts_as_a_copy_until_its_tables_know(path):
    await written(path, {DEPOSIT: row()}, {b"n1": b"closed"})
    path.with_name("notices").write_bytes(b"")
    assert (await rows_in(path))[1] and (await rows_in(path))[1]
    (shelf := await opened(path)).read()
    shelf.write({saved.ANNALS: b"anew"}, lambda: None)

    async def is_mended():
        return path.with_name("notices").stat().st_size

    await eventually(is_mended)
    await shelf.close()
    assert not (await rows_in(path))[1]


@pytest.mark.parametrize("has_counted", [False, True], ids=["by the wall clock", "for sure"])
async def test_a_suspended_box_keeps_its_notices_and_its_past(path, monkeypatch, has_counted):
    kept = {saved.ANNALS: b"past", saved.key_of(saved.STANDING, 1): b"sound", OF_0_9_0: row()}
    await written(path, kept | {DEPOSIT: row(Item(7, 1, 1, ESTIMATE))}, {b"n1": b"closed"})
    shelf = await opened(path)
    monkeypatch.setattr(box_shelf, "LIVE_S", -1.0 if has_counted else 250.0)
    shelf.stops_keeping(-1.0 if has_counted else 600.0, 1e6)
    await shelf.drop_lapsed()
    rows, _ = await rows_in(path)
    if not has_counted:
        cut = read_row(rows.pop(DEPOSIT))[0]
        assert cut.items is None and cut.head.offers
    assert rows == kept | {b"n1": b"closed"}


async def test_a_first_notice_that_is_cut_short_costs_no_deposit(path, monkeypatch):
    await written(path, {DEPOSIT: row()})
    with monkeypatch.context() as full:
        full.setattr(rowfile, "note_original", no_room)
        await written(path, {b"n1": b"closed"})
    for _ in range(2):
        rows, restored = await rows_in(path)
        assert DEPOSIT in rows and not restored
        await written(path, {b"n2": b"slow"})
