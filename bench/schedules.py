"""Plays random fault schedules in the simulator, and lists those in which anything went wrong.

python -m bench.schedules 0 2000 --processes 16
python -m bench.schedules 417 --keep runs/417 --trace 12.5 13
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from hivewise.lab.sim.city import City
from hivewise.lab.sim.schedules import Schedule


def trace(from_s: float, to_s: float, city: City) -> None:
    """Print every message sent between two times on the world's clock."""

    def show(sender: str, receiver: str, message: object) -> None:
        if from_s <= (at_s := city.network.now - city.zero_s) <= to_s:
            print(f"{at_s:8.4f} {sender} -> {receiver} {message}")

    city.on_sent = show


def play(schedule: Schedule, keep: Path | None, window: list[float] | None) -> list[str]:
    watch = partial(trace, *window) if window else None
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep / str(schedule.seed) if keep else Path(scratch)
        try:
            return schedule.judge(schedule.play(folder, watch=watch))
        except Exception:
            return [f"raised: {traceback.format_exc(limit=-3)}"]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int, nargs="?", default=1)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--scale", type=int, default=1, help="multiplies devices and faults")
    parser.add_argument("--rising", action="store_true", help="new experts keep overtaking")
    parser.add_argument("--keep", type=Path, help="keep each world and run in this folder")
    parser.add_argument("--trace", type=float, nargs=2, metavar=("FROM_S", "TO_S"))
    args = parser.parse_args()

    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    seeds, began = range(args.first, args.first + args.count), time.monotonic()
    failed, kinds = 0, Counter[str]()
    with ProcessPoolExecutor(args.processes, multiprocessing.get_context("spawn")) as pool:
        schedules = [Schedule.draw(seed, args.scale, args.rising) for seed in seeds]
        verdicts = pool.map(partial(play, keep=args.keep, window=args.trace), schedules)
        for schedule, wrong in zip(schedules, verdicts, strict=True):
            if wrong or args.count == 1:
                print(schedule, *(f"  !! {line}" for line in wrong), sep="\n", flush=True)
            failed += bool(wrong)
            kinds.update(line.partition(":")[0] for line in wrong)
    took_s = time.monotonic() - began
    print(f"{failed} of {args.count} schedules failed, in {took_s:.0f} s", dict(kinds) or "")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
