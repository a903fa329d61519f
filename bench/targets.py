"""Plays each target's scenario on 1,000 processes, and prints what the checker found.

python -m bench.targets                     all of them: about 40 minutes on 32 cores
python -m bench.targets blackout storm --seed 3 --keep runs --details
python -m bench.targets rush-hour --rate 80000 --fog-capacity 25000
python -m bench.targets rush-hour fog-loss --cores 16
"""

import argparse
import asyncio
import json
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

from bench.compare import PEAK, SEED, Meter
from bench.rivals.probe import hub_entries
from bench.rivals.results import PROBE_EVERY_S, RESULTS, store
from bench.rivals.scoring import score
from bench.rivals.worlds import make_world
from bench.targets_text import details, summary
from hivewise import _build
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import SCENARIOS

FEW_CORES = 4
"""What the nodes have in `overload`."""


@dataclass(frozen=True)
class Case:
    scenario: str
    rate: int = PEAK
    lease_ms: int = 1000
    trips: bool = False

    def options(self, probed: bool) -> Options:
        options = Options(lease_ms=self.lease_ms, probe_every_s=PROBE_EVERY_S)
        if self.scenario == "storm" and probed:
            return replace(options, probe=hub_entries)
        if self.scenario != "overload":
            return options
        cpus = sorted(os.sched_getaffinity(0))
        few, rest = frozenset(cpus[:FEW_CORES]), frozenset(cpus[FEW_CORES:])
        return replace(options, node_cpus=few, client_cpus=rest)


AT_PEAK = "rush-hour fog-loss blackout blackout-60 weak-hubs storm stadium stadium-shared"
CASES = {
    **{name: Case(name) for name in AT_PEAK.split()},
    "no-lease": Case("rush-hour", lease_ms=0),
    "trips": Case("rush-hour", trips=True),
    "idle": Case("rush-hour", 1),
    **{name: Case(name, 2000) for name in ("no-fog", "two-fog", "overload")},
    "churn": Case("churn", 1000),
}


async def ask_trips(run: Path, seed: int, cluster: Cluster) -> None:
    await cluster.until(5)
    command = "-m", "bench.model.trip", "wait", str(run), "--seed", str(seed)
    await (await asyncio.create_subprocess_exec(sys.executable, *command)).wait()


def measure(name: str, args: argparse.Namespace, folder: Path) -> None:
    if args.cores:
        os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[: args.cores])
    case, meter = CASES[name], Meter(())
    rate, seconds = args.rate or case.rate, args.seconds or round(SCENARIOS[case.scenario].seconds)
    world = make_world(case.scenario, rate, seconds, args)
    world_dir, run = folder / f"{name}-world", folder / name
    write_world(world, world_dir)

    async def script(cluster: Cluster) -> None:
        trips = [ask_trips(run, args.seed, cluster)] if case.trips else []
        await asyncio.gather(meter.watch(cluster), *trips)

    replay(world_dir, run, case.options(probed=args.store), script)
    design = "hivewise" if case.lease_ms else "hivewise-no-lease"
    labels = {"design": design, "scenario": case.scenario, "rate": rate, "seconds": seconds}
    labels |= {"devices": args.devices, "seed": args.seed, "fog_capacity": args.fog_capacity}
    result = score(run, world, labels, series=args.store)
    if args.store and not case.trips and not args.cores:
        store(result, RESULTS)
    report = json.loads((run / "report.json").read_text())
    title = f"{name} {rate} q/s {seconds} s seed {args.seed}"
    title += f" boxes of {args.fog_capacity}" if args.fog_capacity else ""
    title += f" on {len(os.sched_getaffinity(0))} cores"
    title += " compiled" if _build.compiled else " source"
    if args.details:
        print(details(report, run))
    print(f"{title}: {summary(report, meter.machine, name == 'overload')}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seed", type=int, default=SEED)
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--fog", type=int, help="how many of the devices are fog boxes")
    parser.add_argument("--rate", type=int, metavar="QPS", help="in place of each case's own")
    parser.add_argument("--seconds", type=int, help="in place of each scenario's own length")
    parser.add_argument("--fog-capacity", type=int, default=0, metavar="QPS", help="of every box")
    parser.add_argument("--cores", type=int, help="confines nodes and load generators alike")
    parser.add_argument("--details", action="store_true", help="the overlay, and who was missed")
    parser.add_argument("--keep", type=Path, help="a folder in which to keep the worlds and runs")
    parser.add_argument("--store", action="store_true", help="for the comparison and its plots")
    args = parser.parse_args()
    if unknown := set(args.cases) - CASES.keys():
        parser.error(f"no such case: {', '.join(sorted(unknown))}")
    for name in args.cases or [name for name in CASES if name != "churn"]:
        # A fresh process for each run, so that none inherits another's memory or threads.
        with TemporaryDirectory() as scratch, ProcessPoolExecutor(1, get_context("spawn")) as pool:
            pool.submit(measure, name, args, args.keep or Path(scratch)).result()


if __name__ == "__main__":
    main()
