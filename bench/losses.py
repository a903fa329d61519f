"""What riders notice when a share of the fog boxes dies at once.

    python -m bench.losses [10 30 60] [--devices 1000] [--boxes 60] [--rate 1000] [--deposit-s 0]

Simulated. Each figure is the median of the seeds, and then the worst. "Then" is the 5 s after the
loss, and "calm" is the time before it.
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from statistics import median

import numpy as np

from hivewise.lab.check import check_run
from hivewise.lab.check.run import Run
from hivewise.lab.check.tally import Judge
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world.generate import generate
from hivewise.routing.interface import LONGEST_LEASE_S


def play(args: argparse.Namespace, percent: int, seed: int) -> dict[str, float]:
    world = generate(f"lose-{percent}", args.devices, args.rate, args.seconds, seed, fog=args.boxes)
    if args.capacity:
        weak = [d._replace(capacity=args.capacity) if d.kind == "fog" else d for d in world.devices]
        world = replace(world, devices=weak)
    with tempfile.TemporaryDirectory() as scratch:
        run = args.keep / f"{percent}-{seed}" if args.keep else Path(scratch)
        options = {"links": args.links, "deposit_s": args.deposit_s, "speed": args.speed}
        simulate(Path(scratch), run, seed=seed, world=world, **options)
        report, scores = check_run(run, world), Judge(Run(run, world)).scores
    since_s, wait_ms = scores.asked.due_s - world.events[0].at_s, 1000 * scores.wait_s
    calm, then = since_s < -0.4, (since_s >= 0) & (since_s < 5)
    return {
        "missed in the worst 5 s, %": 100 * (1 - report["good_share_worst_5s"]),
        "p99 then, ms": np.percentile(wait_ms[then], 99),
        "labelled since, %": 100 * scores.labelled[since_s >= 0].mean(),
        "calm p50, ms": np.percentile(wait_ms[calm], 50),
        "calm p99, ms": np.percentile(wait_ms[calm], 99),
        "broken promises": sum(report["violations"].values()),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("percents", type=int, nargs="*", default=[10, 30, 60])
    for name, default in ("devices", 1000), ("boxes", 60), ("seeds", 5), ("processes", 1):
        parser.add_argument(f"--{name}", type=int, default=default)
    for name, value in (
        ("rate", 1000),
        ("seconds", 24),
        ("deposit-s", LONGEST_LEASE_S),
        ("speed", 1),
    ):
        parser.add_argument(f"--{name}", type=float, default=value)
    parser.add_argument("--capacity", type=int, help="of every box, to make them busy")
    parser.add_argument("--links", choices=["city", "mobile"], default="city")
    parser.add_argument("--keep", type=Path, help="keep the runs in this folder")
    args, broken = parser.parse_args(), 0.0
    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    with ProcessPoolExecutor(args.processes, multiprocessing.get_context("spawn")) as pool:
        seeds = range(1, args.seeds + 1)
        games = [pool.map(partial(play, args, percent), seeds) for percent in args.percents]
        for percent, runs in zip(args.percents, map(list, games), strict=True):
            print(f"{percent}% of {args.boxes} boxes are lost")
            for name in runs[0]:
                values = [run[name] for run in runs]
                print(f"  {name:<28}{median(values):8.2f}{max(values):8.2f}", flush=True)
            broken += sum(run["broken promises"] for run in runs)
    return int(broken > 0)


if __name__ == "__main__":
    sys.exit(main())
