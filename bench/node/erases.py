"""How long an observation waits while a large store erases one road, and then one day.

    python -m bench.node.erases [--observations N] [--segments N] [--keep FOLDER]

One observation is stored after each slice, as a node would store it. The rows are in time order.
"""

import argparse
import shutil
import time
from contextlib import closing
from datetime import datetime, timedelta
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from bench.node.store import TODAY
from hivewise.api.device import Erasure, Switches
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from hivewise.node.store.store import Store

BATCH = 250_000
DAYS = 100
FIRST = datetime.fromordinal(TODAY.toordinal() - DAYS)


def passing(random: Random, segments: int, part: float) -> Observation:
    when, seconds = FIRST + timedelta(DAYS * part), random.lognormvariate(4, 0.2)
    return Observation(random.randrange(segments), when, "clear", seconds)


def measure(store: Store, name: str, erasure: Erasure) -> None:
    random, began = Random(2), time.monotonic()
    reply = store.begin_erase(erasure)
    waits_s = [time.monotonic() - began]
    while store.is_busy:
        slice_began = time.monotonic()
        store.work()
        store.add([[passing(random, len(store.city.segments), 1 - random.random() / DAYS)]])
        waits_s.append(time.monotonic() - slice_began)
    print(
        f"{name}: {reply().erased:,} rows in {time.monotonic() - began:.1f} s and {len(waits_s)}"
        f" slices; the first took {waits_s[0]:.1f} s, the last {waits_s[-1]:.1f} s, and the longest"
        f" other {max(waits_s[1:-1], default=0):.1f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--observations", type=int, default=1_000_000)
    parser.add_argument("--segments", type=int, default=1000)
    parser.add_argument("--keep", type=Path, help="keep the imported store here for further runs")
    arguments, random = parser.parse_args(), Random(1)
    count, segments = arguments.observations, arguments.segments
    city = CityMap(Segment(n, n, n + 1, 500.0 * n, 0, 500, 36) for n in range(segments))
    with TemporaryDirectory() as scratch:
        if not (imported := arguments.keep or Path(scratch, "imported")).exists():
            with closing(Store(imported, city, TODAY)) as store:
                for first in range(0, count, BATCH):
                    store.add(
                        [[passing(random, segments, (first + n) / count) for n in range(BATCH)]]
                    )
        with closing(Store(shutil.copytree(imported, Path(scratch, "data")), city, TODAY)) as store:
            store.switch(Switches(share=True))
            measure(store, "one road", Erasure(segments=[7]))
            measure(
                store, "one day", Erasure(since=FIRST + timedelta(50), until=FIRST + timedelta(51))
            )


if __name__ == "__main__":
    main()
