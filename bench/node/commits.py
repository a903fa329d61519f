"""What one small commit writes to the disk, by each way of keeping the store.

    python -m bench.node.commits [--calls N]

The bytes are those that the kernel charges to this process, so the temporary folder must be on a
real disk. They leave out the file system's own journal.
"""

import argparse
import sqlite3
import time
from collections.abc import Callable
from contextlib import ExitStack, closing
from datetime import timedelta
from pathlib import Path
from random import Random
from statistics import median
from tempfile import TemporaryDirectory
from unittest.mock import patch

from msgspec.structs import replace

from bench.node.store import TODAY, trip
from hivewise.model.citymap import CityMap, Segment
from hivewise.node.store.sqlite import database
from hivewise.node.store.sqlite import row_count as tally
from hivewise.node.store.sqlite.spare_journal import SpareJournal
from hivewise.node.store.store import Store

SEGMENTS = 40


def as_shipped(store: Store, undo: ExitStack) -> None:
    pass


def every_count_synced(store: Store, undo: ExitStack) -> None:
    undo.enter_context(patch.object(tally, "_SETTLES_S", 0))


def journal_synced_once(store: Store, undo: ExitStack) -> None:
    store._database.select("PRAGMA synchronous = NORMAL")


def no_spare(store: Store, undo: ExitStack) -> None:
    undo.enter_context(patch.object(SpareJournal, "keep", lambda *_: None))


def log_emptied_each_time(store: Store, undo: ExitStack) -> None:
    tool = undo.enter_context(closing(sqlite3.connect(store._database.path)))
    tool.executescript("PRAGMA journal_mode = WAL; SELECT count(*) FROM trips")


def log_alone(store: Store, undo: ExitStack) -> None:
    log_emptied_each_time(store, undo)
    undo.enter_context(patch.object(database.Database, "_empty_log", lambda *_, **__: None))


WAYS = (
    as_shipped,
    every_count_synced,
    journal_synced_once,
    no_spare,
    log_emptied_each_time,
    log_alone,
)


def written() -> int:
    return int(Path("/proc/self/io").read_text().partition("\nwrite_bytes:")[2].split()[0])


def measure(way: Callable[[Store, ExitStack], None], page_bytes: int, calls: int) -> str:
    random = Random(1)
    city = CityMap(Segment(n, n, n + 1, 500.0 * n, 0, 500, 36) for n in range(SEGMENTS))
    with ExitStack() as undo:
        undo.enter_context(patch.object(database, "PAGE_BYTES", page_bytes))
        data = Path(undo.enter_context(TemporaryDirectory()), "data")
        store = undo.enter_context(closing(Store(data, city, TODAY)))
        history = [trip(random, SEGMENTS) for _ in range(20_000)]
        store.add([history])
        way(store, undo)
        store.tend(TODAY)
        before, last, times_ms = written(), max(o.time for o in history), []
        for n in range(calls):
            passing = replace(trip(random, SEGMENTS), id=None, time=last - timedelta(seconds=7 * n))
            began = time.perf_counter()
            store.add([[passing]])
            times_ms.append((time.perf_counter() - began) * 1000)
        return f"{(written() - before) / calls / 1000:5.1f} kB {median(times_ms):4.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--calls", type=int, default=320)
    calls, sizes = parser.parse_args().calls, (4096, 1024, 512)
    print(f"{'pages of':24}", *(f"{size:>16}" for size in sizes), sep=" | ")
    for way in WAYS:
        name = way.__name__.replace("_", " ")
        print(f"{name:24}", *(measure(way, size, calls) for size in sizes), sep=" | ")


if __name__ == "__main__":
    main()
