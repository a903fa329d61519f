"""What a large store takes to import, and to follow a new calendar or map.

    PYTHON bench/node/store_changes.py FOLDER [--observations N] [--segments N]

It also runs on release 0.6.0. If FOLDER has a store already, it is only opened, which times a
conversion. Times are the processor's. "Blocked" is the longest that a write would have waited.
"""

import argparse
import time
from collections.abc import Callable
from datetime import date, datetime, timedelta
from itertools import pairwise
from pathlib import Path
from random import Random

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import CityMap, Segment
from hivewise.model.observation import Observation
from hivewise.node.store.store import Store

TODAY, FIRST = date(2027, 1, 4), datetime(2026, 10, 1)
BATCH = 5000


def written_mb() -> float:
    return int(Path("/proc/self/io").read_text().partition("wchar:")[2].split()[0]) / 1e6


def measure(name: str, call: Callable[[], Store]) -> Store:
    marks, before_mb = [time.process_time()], written_mb()
    store = call()
    marks.append(time.process_time())
    while getattr(store, "is_busy", False):
        store.work()
        marks.append(time.process_time())
    longest = max((b - a for a, b in pairwise(marks[1:])), default=0)
    print(
        f"{name}: blocked {marks[1] - marks[0]:.2f} s, then {marks[-1] - marks[1]:.1f} s in slices"
        f" of up to {longest:.2f} s; {written_mb() - before_mb:.0f} MB written",
        flush=True,
    )
    return store


def main(folder: Path, observations: int, segments: int) -> None:
    roads = [Segment(n, n, n + 1, 500.0 * n, 0, 400 + n % 97, 36) for n in range(segments)]
    city, random = CityMap(roads), Random(1)

    def start(*holidays: date) -> Store:
        return Store(folder, city, TODAY, calendar=Calendar.of(holidays=holidays))

    def row(n: int) -> Observation:
        when = FIRST + timedelta(seconds=n * 90 * 86_400 // observations)
        seconds = round(random.lognormvariate(4, 0.2), 1)
        return Observation(random.randrange(segments), when, "clear", seconds, None, 1)

    def imported() -> Store:
        store = start()
        for first in range(0, observations, BATCH):
            store.add([[row(n) for n in range(first, first + BATCH)]])
        return store

    if folder.exists():
        measure("open", start).close()
        return
    measure(f"import {observations:,}", imported).close()
    print(f"file: {(folder / 'observations.db').stat().st_size / 1e6:.0f} MB")
    measure("start", start).close()
    measure("start with a holiday next month", lambda: start(TODAY + timedelta(30))).close()
    store = measure("start with a past holiday", lambda: start(date(2026, 12, 24)))
    smaller = CityMap(roads[1:])
    measure("a CSV with one road fewer", lambda: store.set_map(smaller) or store)
    if hasattr(city, "lineage"):
        from hivewise.model.revising import revise

        edition = revise(smaller, roads[2:], edition=1)
        measure("an edition with one road fewer", lambda: store.set_map(edition) or store)
    store.close()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--observations", type=int, default=1_000_000)
    parser.add_argument("--segments", type=int, default=500)
    main(**vars(parser.parse_args()))
