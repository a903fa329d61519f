"""What a large map costs to build, open, look up and send. Each step runs in a fresh process.

The map is a grid of two-way streets. Its next revision closes 1% of them and redraws 5%.
A step runs on a thread, and its "stall" is the longest that a 1 ms sleep took meanwhile.
"""

import argparse
import csv
import gc
import resource
import subprocess
import sys
import threading
import time
from collections.abc import Callable
from math import hypot, isqrt
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from timeit import timeit

from hivewise.files.maps import COLUMNS, read_map
from hivewise.maps.body import install, write_body
from hivewise.maps.building import build_after, match_roads
from hivewise.maps.mapfile import MapFile, write_map
from hivewise.maps.sources import import_map
from hivewise.model.comparing import compare

FIRST, NEXT = Path("first.map"), Path("next.map")


def write_csv(path: Path, segments: int, is_next: bool) -> None:
    side, random, edits = isqrt(segments // 4) + 2, Random(1), Random(2)
    at = [
        (100 * (n % side) + random.uniform(0, 30), 100 * (n // side) + random.uniform(0, 30))
        for n in range(side * side)
    ]
    pairs = [(a, b) for a in range(side * (side - 1)) for b in (a + 1, a + side) if (a + 1) % side]
    with path.open("w", newline="") as file:
        (writer := csv.writer(file)).writerow(COLUMNS)
        for n, (a, b) in enumerate(pairs[: segments // 2]):
            (ax, ay), (bx, by), edit = at[a], at[b], edits.random() if is_next else 1
            length_m = hypot(ax - bx, ay - by)
            sizes = (ax + bx) / 2 + 4 * (edit < 0.06), (ay + by) / 2, length_m, length_m / 12
            for ids in [(2 * n, a, b), (2 * n + 1, b, a)] * (edit > 0.01):
                writer.writerow([*ids, *(round(size, 1) for size in sizes)])


def look_up() -> str:
    city = MapFile(FIRST)
    ids = Random(3).sample(range(len(city.segments)), 20_000)
    plain = dict.fromkeys(range(len(city.segments)), 0)

    def ns(zone_of: Callable[[int], object]) -> str:
        return f"{timeit(lambda: [zone_of(id) for id in ids], number=1) / len(ids) * 1e9:.0f} ns"

    first, _ = ns(city.zone_of.get), ns(plain.get)
    return f"first {first}, again {ns(city.zone_of.get)}, a dict {ns(plain.get)}"


def read_district() -> str:
    city = MapFile(FIRST)
    roads = [city.meeting()[city.segments[r.segment].to_node] for r in city.near(3000, 3000, 1000)]
    return f"{len(roads):,} roads"


def build_next() -> str:
    old, source = MapFile(FIRST), read_map("next.csv")
    return megabytes(
        write_map(build_after(old, source, match_roads(old, source, None, {})), NEXT, old).path
    )


def pack(name: str, since: str) -> str:
    write_body(MapFile(NEXT), Path(name), since=since)
    return megabytes(Path(name))


def megabytes(path: Path) -> str:
    return f"{path.stat().st_size / 1e6:.1f} MB"


STEPS: dict[str, Callable[[], object]] = {
    "nothing": lambda: "",
    "read the CSV into memory": lambda: read_map("first.csv").digest,
    "build from the CSV": lambda: megabytes(import_map(Path("first.csv"), FIRST).path),
    "open": lambda: MapFile(FIRST).digest,
    "open, and read a district": read_district,
    "look up": look_up,
    "build the next": build_next,
    "compare the two files": lambda: len(
        compare(MapFile(FIRST).segments.values(), MapFile(NEXT), geographic=False).kept
    ),
    "pack the whole": lambda: pack("whole", ""),
    "pack the changes": lambda: pack("changes", MapFile(FIRST).digest),
    "install the whole": lambda: install(Path("whole"), MapFile(NEXT).name, Path("copy")).digest,
    "install the changes": lambda: (
        install(Path("changes"), MapFile(NEXT).name, Path("copy"), MapFile(FIRST)).digest
    ),
}


def run_step(name: str) -> None:
    results: list[object] = []
    gc.freeze()
    start, stall_s = time.perf_counter(), 0.0
    (thread := threading.Thread(target=lambda: results.append(STEPS[name]()))).start()
    while thread.is_alive():
        stall_s = max(stall_s, timeit(lambda: time.sleep(0.001), gc.enable, number=1))
    took_s, peak = time.perf_counter() - start, resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    print(
        f"{name:26} {took_s:6.2f} s {peak / 1024:5.0f} MB  stall {stall_s * 1e3:4.0f} ms ", *results
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segments", type=int, default=500_000)
    segments = parser.parse_args().segments
    with TemporaryDirectory() as folder:
        steps = [
            f"write_csv(Path('{n}.csv'), {segments}, {n == 'next'})" for n in ("first", "next")
        ]
        for step in [*steps, *(f"run_step({name!r})" for name in STEPS)]:
            code = f"from bench.maps.size import *; import os; os.chdir({folder!r}); {step}"
            subprocess.run([sys.executable, "-c", code], check=True)


if __name__ == "__main__":
    main()
