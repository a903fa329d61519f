"""How fast one store imports a million observations and starts again, and how small a model is.

python -m bench.store [--observations N] [--segments N]
"""

import argparse
import sys
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, date, datetime, timedelta
from itertools import islice
from pathlib import Path
from random import Random
from statistics import quantiles
from tempfile import TemporaryDirectory

from hivewise.files.observations import read_observations
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.publishing import Model
from hivewise.node.store import Store

TODAY = date(2027, 1, 4)
BATCH = 5000


def write_trips(path: Path, count: int, segments: int, shuffled: bool) -> None:
    random, first = Random(1), datetime(2026, 12, 8)
    times = [random.randrange(28 * 86_400) for _ in range(count)]
    with path.open("w") as file:
        file.write("segment,time,weather,seconds\n")
        for at_s in times if shuffled else sorted(times):
            when, seconds = first + timedelta(seconds=at_s), random.lognormvariate(4, 0.2)
            file.write(f"{random.randrange(segments)},{when.isoformat()},clear,{seconds:.1f}\n")


def import_all(store: Store, path: Path, city: CityMap) -> None:
    observations = read_observations(path, city, UTC)
    while batch := list(islice(observations, BATCH)):
        store.add([batch])


def measure_import(count: int, segments: int, shuffled: bool) -> None:
    city = CityMap(Segment(n, n, n + 1, 50.0 * n, 0, 50, 5) for n in range(segments))
    with TemporaryDirectory() as scratch, ThreadPoolExecutor(1) as worker:
        path, data = Path(scratch, "trips.csv"), Path(scratch, "data")
        write_trips(path, count, segments, shuffled)
        with closing(Store(data, city, TODAY)) as store:
            began, delays_ms = time.perf_counter(), []
            job = worker.submit(import_all, store, path, city)
            while not job.done():  # this thread stands for the event loop
                slept = time.perf_counter()
                time.sleep(0.002)
                delays_ms.append(1000 * (time.perf_counter() - slept) - 2)
            job.result()
        imported = time.perf_counter()
        with closing(Store(data, city, TODAY)) as store:
            print(
                f"{store.count:,} observations {'shuffled' if shuffled else 'in time order'},"
                f" {len(store.snapshot().estimates):,} contexts: import {imported - began:.1f} s,"
                f" other thread delayed p99 {quantiles(delays_ms, n=100)[98]:.1f} ms"
                f" max {max(delays_ms):.0f} ms, start {time.perf_counter() - imported:.2f} s"
            )


def measure_models(models: int = 300, contexts: int = 300, each: int = 8) -> None:
    random, day = Random(1), TODAY.toordinal()

    def build() -> Model:
        samples = [
            (context << 8, day - random.randrange(28), random.lognormvariate(4, 0.2))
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
    arguments = parser.parse_args()
    sys.setswitchinterval(0.001)  # as in a node
    for shuffled in (False, True):
        measure_import(arguments.observations, arguments.segments, shuffled)
    measure_models()


if __name__ == "__main__":
    main()
