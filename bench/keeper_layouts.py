"""Three layouts for a keeper's file.  python -m bench.keeper_layouts [--records 100000]

Each takes the same records, a phone's dozen in one write, and then loses 200 of them.
"""

import argparse
import sqlite3
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from hivewise.node.runtime.rowfile import Changes, RowFile

RECORD_BYTES, A_WRITE, ERASED, MARK = 480, 12, 200, 16
ENTRY_BYTES, ENTRIES, CONTEXTS_A_ZONE = 30, 11, 1120


class SortedFile:
    def __init__(self, path: Path) -> None:
        self.now = 0.0
        self.file = RowFile(path, lambda: self.now)
        self.file.load(lambda key: False)

    def write(self, changes: Changes) -> None:
        self.now += 0.1
        self.file.write(changes)
        self.file.tidy()

    def rest(self) -> None:
        self.file.tidy(is_last=True)

    def load(self) -> int:
        return len(self.file.load(lambda key: False))


class BlobsByRecord:
    """Its journal is kept, to show what a deleted one would leave in the disk's free blocks."""

    def __init__(self, path: Path) -> None:
        self.db = sqlite3.connect(path)
        self.db.executescript(
            "pragma secure_delete = on; pragma journal_mode = persist; pragma synchronous = full;"
            "pragma page_size = 8192; create table rows (key primary key, value) without rowid"
        )

    def write(self, changes: Changes) -> None:
        with self.db:
            for key, value in changes.items():
                self.put(key, value)

    def put(self, key: bytes, value: bytes | None) -> None:
        if value:
            self.db.execute("insert or replace into rows values (?, ?)", (key, value))
        else:
            self.db.execute("delete from rows where key = ?", (key,))

    def rest(self) -> None:
        pass

    def load(self) -> int:
        return len(dict(self.db.execute("select * from rows")))


class BlobsByContext(BlobsByRecord):
    """A record's head is a row, and each of its entries goes in its context's blob."""

    def write(self, changes: Changes) -> None:
        with self.db:
            for key, value in changes.items():
                old, cut = self.get(key), ENTRIES * ENTRY_BYTES
                parts = defaultdict[bytes, bytes](bytes)
                for n, at in enumerate(Random(key).sample(range(CONTEXTS_A_ZONE), ENTRIES)):
                    parts[b"c" + key[1:2] + at.to_bytes(2)] = (value or b"")[n * ENTRY_BYTES :]
                for context, part in parts.items():
                    blob = self.get(context)
                    entries = [blob[n : n + ENTRY_BYTES] for n in range(0, len(blob), ENTRY_BYTES)]
                    entries = [one for one in entries if not old or one[-4:] != key[-4:]]
                    entries += [part[: ENTRY_BYTES - 4] + key[-4:]] * bool(value)
                    self.put(context, b"".join(sorted(entries, key=lambda one: one[-4:])))
                self.put(key, value and value[cut:])

    def get(self, key: bytes) -> bytes:
        return (*self.db.execute("select value from rows where key = ?", (key,)), [b""])[0][0]


def written_bytes() -> int:
    return int(Path("/proc/self/io").read_text().split("wchar:")[1].split()[0])


def measure(kind: type, count: int, folder: Path) -> None:
    random, path = Random(1), folder / "deposits"
    keys = [b"r" + bytes([random.randrange(20)]) + random.randbytes(19) for _ in range(count)]
    rows, store = {key: random.randbytes(RECORD_BYTES) for key in keys}, kind(path)
    store.write({key: rows[key] for key in sorted(keys[: count // 2])})
    began_s, wrote = time.process_time(), written_bytes()
    for at in range(count // 2, count, A_WRITE):
        store.write({key: rows[key] for key in keys[at : at + A_WRITE]})
    write_us = 2e6 * (time.process_time() - began_s) / count
    wrote = 2 * (written_bytes() - wrote) / count
    store.rest()
    data, came = path.read_bytes(), {key: n for n, key in enumerate(keys) if n >= count // 2}
    pairs = random.sample(list(pairwise(sorted(came))), 500)
    place = {key: data.find(rows[key][-MARK:]) for pair in pairs for key in pair}
    agree = sum((came[a] < came[b]) == (place[a] < place[b]) for a, b in pairs) / len(pairs)
    began_s = time.process_time()
    store.load()
    load_s, gone = time.process_time() - began_s, random.sample(keys, ERASED)
    store.write(dict.fromkeys(gone))
    left = {
        file.name: sum(rows[key][:MARK] in content for key in gone)
        for file in folder.glob("deposits*")
        if "original" not in file.name and (content := file.read_bytes())
    }
    print(
        f"{kind.__name__}: {len(data) / count:.0f} B a record, read in {load_s:.2f} s;"
        f" a record takes {write_us:.0f} us and {wrote / 1000:.1f} kB of writes;"
        f" of two neighbours the earlier is told {max(agree, 1 - agree):.0%} of the time;"
        f" erased records left, of {ERASED}: {left}",
        flush=True,
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=int, default=100_000)
    for layout in SortedFile, BlobsByRecord, BlobsByContext:
        with TemporaryDirectory() as scratch:
            measure(layout, parser.parse_args().records, Path(scratch))
