"""One more revocation is appended, and a cut at any byte loses at most the item being written."""

import random

import msgspec
import pytest

from hivewise.node.runtime import kept
from hivewise.node.runtime.kept import GrowingFile


@pytest.fixture(autouse=True)
def no_pause_between_writes(monkeypatch):
    monkeypatch.setattr(kept, "WRITE_EVERY_S", 0)


class Growing:
    def __init__(self, path, count=0):
        self.path, self.file, self.random = path, GrowingFile(path), random.Random(count)
        self.items = self.read() + [self.random.randbytes(1000) for _ in range(count)]

    def read(self):
        return msgspec.msgpack.decode(GrowingFile(self.path).load() or b"\x90")

    def whole(self):
        return msgspec.msgpack.encode(self.items)

    async def add(self, size=600):
        self.items.append(self.random.randbytes(size))
        self.file.add(self.whole, self.items[-1])
        await self.file.flush()


async def test_an_item_costs_few_bytes_however_long_the_list_is(tmp_path, monkeypatch):
    growing, written = Growing(tmp_path / "revocations", 500), []
    await growing.add()
    for name in "append", "write_over":

        def counted(path, data, write=getattr(kept, name), **more):  # noqa: B008
            written.append(len(data))
            write(path, data, **more)

        monkeypatch.setattr(kept, name, counted)
    for _ in range(200):
        await growing.add()
    assert growing.read() == growing.items
    assert max(written) > 500_000 and sum(written) / 200 < 10_000


async def test_a_tail_that_is_cut_off_keeps_its_whole_items_and_takes_more(tmp_path):
    growing, tail = Growing(tmp_path / "revocations"), tmp_path / "revocations-added"
    for _ in range(3):
        await growing.add(10)
    whole, added = growing.path.read_bytes(), tail.read_bytes()
    for size in range(len(added)):
        growing.path.write_bytes(whole)
        tail.write_bytes(added[:size].ljust(size * (1 + size % 2), b"\0"))
        again = Growing(growing.path)
        assert again.items == growing.items[: 1 + size // (len(added) // 2)]
        for _ in range(2):
            await again.add(10)
        assert again.read() == again.items


async def test_what_is_forgotten_leaves_both_files(tmp_path):
    growing = Growing(tmp_path / "revocations")
    for _ in range(3):
        await growing.add()
    growing.items.pop()
    growing.file.save(growing.whole)
    await growing.add()
    assert growing.read() == growing.items
