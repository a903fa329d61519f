"""What one store costs: to import, to start again, to blank after an erase, and in memory.

    python -m bench.node.store [--observations N] [--segments N] [--one-index]

Times are the processor's. Rows are shuffled and have random ids, which is the worst case.
"""

import argparse
import sqlite3
import time
import tracemalloc
from collections.abc import Iterator
from contextlib import closing, contextmanager
from datetime import date, datetime, timedelta
from math import inf
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from hivewise.model.citymap import CityMap, Segment
from hivewise.model.context import SLOT_BITS
from hivewise.model.observation import Observation
from hivewise.model.publishing import Model
from hivewise.node.store.rows import table as trip_table
from hivewise.node.store.sqlite.database import Database
from hivewise.node.store.store import Store

TODAY = date(2027, 1, 4)
BATCH = 5000


@contextmanager
def cost(name: str) -> Iterator[None]:
    def written_mb() -> float:
        return int(Path("/proc/self/io").read_text().partition("wchar:")[2].split()[0]) / 1e6

    began, before_mb = time.process_time(), written_mb()
    yield
    print(f"{name}: {time.process_time() - began:.2f} s, {written_mb() - before_mb:.0f} MB written")


def trip(random: Random, segments: int) -> Observation:
    when = datetime(2026, 12, 8) + timedelta(seconds=random.randrange(28 * 86_400))
    seconds, id = random.lognormvariate(4, 0.2), f"{random.getrandbits(128):032x}"
    return Observation(random.randrange(segments), when, "clear", seconds, id)


def measure_store(count: int, segments: int) -> None:
    random = Random(1)
    city = CityMap(Segment(n, n, n + 1, 500.0 * n, 0, 500, 36) for n in range(segments))
    with TemporaryDirectory() as scratch:
        data = Path(scratch, "data")
        with cost(f"import {count:,}"), closing(Store(data, city, TODAY)) as store:
            for _ in range(count // BATCH):
                store.add([[trip(random, segments) for _ in range(BATCH)]])
        with cost(f"start with {len(store.snapshot().estimates):,} contexts"):
            Store(data, city, TODAY).close()
        with cost("blank in place"), closing(Database(data)) as database:
            database.scrub()
        with cost("VACUUM instead"), closing(sqlite3.connect(database.path)) as connection:
            connection.execute("VACUUM")


def measure_models(models: int = 300, contexts: int = 300, each: int = 8) -> None:
    random, day = Random(1), TODAY.toordinal()

    def build() -> Model:
        samples = [
            (context << SLOT_BITS, day - random.randrange(28), random.lognormvariate(4, 0.2))
            for context in range(contexts)
            for _ in range(each)
        ]
        return Model.from_history(samples, TODAY)

    tracemalloc.start()
    built = [build() for _ in range(models)]
    whole = tracemalloc.get_traced_memory()[0] / (models * contexts)
    for model in built:
        model.keep_learning(())
    slim = tracemalloc.get_traced_memory()[0] / (models * contexts)
    print(f"a context takes {whole:.0f} bytes, or {slim:.0f} for its estimate alone")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--observations", type=int, default=1_000_000)
    parser.add_argument("--segments", type=int, default=500)
    parser.add_argument("--one-index", action="store_true", help="keep all keys in one table")
    arguments = parser.parse_args()
    if arguments.one_index:
        trip_table._MOST_KEYS = inf, inf
    measure_store(arguments.observations, arguments.segments)
    measure_models()


if __name__ == "__main__":
    main()
