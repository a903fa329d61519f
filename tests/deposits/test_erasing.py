"""A rider erases one road. Whatever befalls a keeper's disk, just that road's figures leave it."""

import shutil
from contextlib import suppress
from random import Random

import pytest
from msgspec.structs import replace

from hivewise.node.runtime import rowfile
from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.storage.disk import read_row, row_without_figures
from hivewise.routing.hub.storage.packing import pack, pack_items, unpack
from hivewise.routing.messages import Item, Record
from tests.deposits.crowds import figures
from tests.deposits.test_shelf import loaded, no_room

KEY = saved.key_of(saved.RECORD, 1, "~ann")


def answer(random, segment):
    """All have the same confidence and count. Each has a version of its own to search for."""
    said = figures(random.randint(20, 200), 0.8)
    said = replace(said, low_s=10.0, high_s=400.0, entropy=0.5)
    return Item(segment, random.choice([8, 300]), random.getrandbits(53), said, 740_003)


def row_of(number, items, coming=()):
    record = Record(1, "~ann", bytes(8), number, items, coming=list(coming), day=740_000)
    return encode(saved.filed(pack(record), 99.0, None))


def is_in(path, item):
    return pack_items([item]).entries[8:] in path.read_bytes()


def record_in(path):
    file, rows = loaded(path)
    assert not file.restored
    return unpack(saved.packed_in(read_row(rows[KEY])[0], KEY))


def save(file, row, is_full, monkeypatch):
    """As a busy keeper does, which has no time to tidy."""
    with monkeypatch.context() as disk, suppress(OSError):
        if is_full:
            disk.setattr(rowfile, "_append", no_room)
        return file.write({KEY: row})
    file.blot({KEY: row}, row_without_figures)


@pytest.mark.parametrize("seed", range(30))
def test_a_disk_that_fills_at_any_step_loses_what_was_erased_and_no_more(
    seed, tmp_path, monkeypatch
):
    random, path = Random(seed), tmp_path / "deposits"
    items = [answer(random, random.getrandbits(63)) for _ in range(random.choice([1, 3, 20]))]
    file, full_from, gone = loaded(path)[0], random.randint(1, 5), []
    for step in range(6):
        change = random.choice(["add", "erase", "erase and drive again"] if items else ["add"])
        if step and change == "add":
            items = [*items, answer(random, random.getrandbits(63))]
        elif step:
            gone.append(old := random.choice(items))
            items = [one for one in items if one is not old]
            if change != "erase":
                said = replace(old.estimate, seconds=old.estimate.seconds + 1)
                items.append(replace(old, version=random.getrandbits(53), estimate=said))
        save(file, row_of(step, items), step >= full_from, monkeypatch)
        if step < full_from:
            receipted = items
        else:
            assert not any(is_in(path, one) for one in gone)
            assert record_in(path).items == [one for one in receipted if one in items]
        if random.random() < 0.3:  # a kill
            file = loaded(path)[0]


def test_a_full_disk_keeps_an_answer_that_only_a_midnight_has_changed(tmp_path, monkeypatch):
    random, path = Random(1), tmp_path / "deposits"
    today, erased = answer(random, 7), answer(random, 8)
    tomorrow = replace(today, version=5, estimate=replace(today.estimate, confidence=0.7))
    file = loaded(path)[0]
    save(file, row_of(1, [today, erased], [(5000, [tomorrow])]), False, monkeypatch)
    save(file, row_of(2, [tomorrow]), True, monkeypatch)
    left = record_in(path)
    assert (left.items, left.coming) == ([today], [(5000, [tomorrow])])


def test_a_restored_file_on_a_full_disk_loses_its_figures(tmp_path, monkeypatch):
    item, first = answer(Random(1), 7), tmp_path / "first"
    first.mkdir()
    loaded(first / "deposits")[0].write({KEY: row_of(1, [item])})
    path = shutil.copytree(first, tmp_path / "copy") / "deposits"
    file = loaded(path)[0]
    assert file.restored and is_in(path, item)
    file.blot({}, row_without_figures)
    assert not is_in(path, item)
