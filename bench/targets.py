"""Plays each target's scenario on 1,000 processes, and prints one line of figures for each.

python -m bench.targets                     all of them: about 35 minutes on 32 cores
python -m bench.targets rush-40k blackout --seed 3 --keep runs
"""

import argparse
import asyncio
import json
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec

from bench.compare import PEAK, SEED
from bench.rivals.probe import hub_entries
from bench.rivals.results import PROBE_EVERY_S, RESULTS, store
from bench.rivals.scoring import score
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from hivewise.lab.generate import SCENARIOS, generate
from hivewise.lab.world import write_world

FEW_CORES = 4


@dataclass(frozen=True)
class Case:
    scenario: str
    rate: int
    lease_ms: int = 1000
    confined: bool = False
    trips: bool = False

    @property
    def options(self) -> Options:
        options = Options(lease_ms=self.lease_ms, probe_every_s=PROBE_EVERY_S)
        if self.scenario == "storm":
            return replace(options, probe=hub_entries)
        if not self.confined:
            return options
        cpus = sorted(os.sched_getaffinity(0))
        few, rest = frozenset(cpus[:FEW_CORES]), frozenset(cpus[FEW_CORES:])
        return replace(options, node_cpus=few, client_cpus=rest)


CASES = {
    "idle": Case("rush-hour", 1),
    **{f"rush-{rate}k": Case("rush-hour", 1000 * rate) for rate in (5, 10, 20, 30, 40, 50, 60)},
    "no-lease": Case("rush-hour", PEAK, lease_ms=0),
    "trips": Case("rush-hour", PEAK, trips=True),
    "blackout": Case("blackout", 10_000),
    "no-fog": Case("no-fog", 2000),
    "two-fog": Case("two-fog", 2000),
    "overload": Case("overload", 2000, confined=True),
    **{name: Case(name, PEAK) for name in ("fog-loss", "weak-hubs", "storm", "stadium")},
    "stadium-shared": Case("stadium-shared", PEAK),
    "churn": Case("churn", 1000),
}

FIGURES = {
    "by_context": "good_share_by_context",
    "missing": "labels.missing",
    "no_grace": "labels.missing_without_grace_share",
    "needless": "labels.needless_share",
    "found_p99_s": "discovery.p99_s",
    "covered": "accuracy.coverage_80",
    "error": "accuracy.sample_routed_error",
    "error_random": "accuracy.sample_random_device_error",
    "top1_links": "top1_link_share",
    "roads_linked": "overlay.shared_by_linked",
    "roads_peers": "overlay.shared_by_linked_peers",
    "roads_random": "overlay.shared_by_random",
    "hubs": "overlay.hubs",
    "table": "tables.largest_share",
    "phone_mib": "memory.phone_median_mib",
    "phone_max_mib": "memory.phone_max_mib",
    "phone_bytes": "traffic.phone_bytes_per_s",
    "settled_s": "run.extra.settled_in_s",
    "cpu": "run.extra.cpu_cores",
}


def figures(report: dict) -> dict:
    found = {}
    for name, path in FIGURES.items():
        value = report
        for key in path.split("."):
            value = value[key]
        found[name] = round(value, 4) if isinstance(value, float) else value
    found["violations"] = {
        f"{promise}.{kind}": finding["count"]
        for promise, kinds in report["promises"].items()
        for kind, finding in kinds.items()
        if finding["count"]
    }
    found["warnings"] = {kind: w["count"] for kind, w in report["warnings"].items() if w["count"]}
    found["misses"] = dict(list(report["misses"].items())[:4])
    found["events"] = [
        (round(e["at_s"]), e["action"], e["recovery_s"], round(e["p99_ms_next_10s"] or 0))
        for e in report["events"]
        if e["fog"] or e["action"] in ("partition", "heal")
    ]
    return found


async def ask_trips(run: Path, seed: int, cluster) -> None:
    await cluster.until(5)
    command = "-m", "bench.trip", "wait", str(run), "--seed", str(seed)
    await (await asyncio.create_subprocess_exec(sys.executable, *command)).wait()


def measure(name: str, args: argparse.Namespace, folder: Path) -> None:
    case = CASES[name]
    seconds = args.seconds or round(SCENARIOS[case.scenario].seconds)
    world = generate(case.scenario, args.devices, case.rate, seconds, args.seed)
    world_dir, run = folder / f"{name}-world", folder / name
    write_world(world, world_dir)
    replay(world_dir, run, case.options, partial(ask_trips, run, args.seed) if case.trips else None)
    design = "hivewise" if case.lease_ms else "hivewise-no-lease"
    labels = {"design": design, "scenario": case.scenario, "rate": case.rate}
    labels |= {"devices": args.devices, "seconds": seconds, "seed": args.seed}
    result = score(run, world, labels, series=True)
    if args.store and not case.trips:
        store(result, RESULTS)
    report = json.loads((run / "report.json").read_text())
    line = {"case": name, "result": result, **figures(report)}
    if case.confined:
        line["good_a_second"] = report["per_second"]["good"]
    print(msgspec.json.encode(line).decode(), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="*", metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--seed", type=int, default=SEED)
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--seconds", type=int, help="in place of each scenario's own length")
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
