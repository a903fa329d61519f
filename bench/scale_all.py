"""Runs every case of docs/scale.md, as many at once as fit in memory, the most important first.

    python -m bench.scale_all --seed 2 --logs runs/scale
    python -m bench.scale_all --seed 2 --logs runs/scale --only dense largest

Each result is stored as it ends, and a case that is stored already is not run again. The processes
outnumber the cores on purpose: while one run's shards wait for their slowest, another run goes on.
"""

import argparse
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

from bench.scale import RESULTS, Case, read_results


class Plan(NamedTuple):
    case: Case
    processes: int
    gib: int
    """What is set aside for it, from making its world to checking its run."""


def plans(seed: int) -> dict[str, Plan]:
    def city(scenario: str, devices: int, design: str = "hivewise") -> Case:
        fog = 4000 if devices == 100_000 else devices // 50
        # Bars are renewed about every 100 s. The whole storm is too long for the largest city.
        seconds = 300 if scenario == "storm" and devices < 100_000 else 120
        return Case(design, scenario, devices, fog, None, 20_000, seconds, seed, 0.0, 0)

    def slow(share: float, wake_ms: int) -> Plan:
        case = Case("hivewise", "rush-hour", 6000, 80, 1000, 60, 200, seed, share, wake_ms)
        return Plan(case, 1, 2)

    dense = Case("hivewise", "dense", 4000, 80, None, 2000, 600, seed, 0.0, 0)
    # A fifth of Marrowford. Joining takes longer than a bar lasts, so renewals are under way.
    largest = Case("hivewise", "rush-hour", 400_800, 800, 10_000, 4000, 60, seed, 0.0, 0)
    return {
        "storm-100k": Plan(city("storm", 100_000), 32, 44),
        "stable-100k": Plan(city("rush-hour", 100_000), 20, 32),
        "storm-10k": Plan(city("storm", 10_000), 8, 12),
        "stable-10k": Plan(city("rush-hour", 10_000), 4, 6),
        "storm-1k": Plan(city("storm", 1000), 2, 7),
        "stable-1k": Plan(city("rush-hour", 1000), 1, 3),
        "dense": Plan(dense, 1, 3),
        "textbook-stable-1k": Plan(city("rush-hour", 1000, "textbook"), 1, 4),
        "textbook-storm-1k": Plan(city("storm", 1000, "textbook"), 3, 10),
        "textbook-storm-10k": Plan(city("storm", 10_000, "textbook"), 20, 54),
        "textbook-stable-10k": Plan(city("rush-hour", 10_000, "textbook"), 16, 46),
        "awake": slow(0.0, 0),
        "slow-tenth-250": slow(0.1, 250),
        "slow-tenth-500": slow(0.1, 500),
        "slow-half-500": slow(0.5, 500),
        "largest": Plan(largest, 28, 80),
    }


def _start(plan: Plan, niceness: int, log: Path, results: Path) -> subprocess.Popen[bytes]:
    values = {name: getattr(plan.case, name) for name in Case.__struct_fields__}
    values |= {"processes": plan.processes, "results": results}
    command = [sys.executable, "-m", "bench.scale", values.pop("scenario")]
    command += (f"--{name.replace('_', '-')}={v}" for name, v in values.items() if v is not None)
    with log.open("wb") as file:
        return subprocess.Popen(["nice", f"-n{niceness}", *command], stdout=file, stderr=file)


def run_all(waiting: dict[str, Plan], gib: float, logs: Path, results: Path) -> list[str]:
    """Returns the cases that failed, or that do not fit."""
    began, order = time.monotonic(), list(waiting)
    running: dict[str, tuple[Plan, subprocess.Popen[bytes]]] = {}
    failed = []

    def say(text: str) -> None:
        print(f"{(time.monotonic() - began) / 60:5.1f} min  {text}", flush=True)

    try:
        while True:
            for name, plan in list(waiting.items()):
                if plan.gib + sum(other.gib for other, _ in running.values()) <= gib:
                    child = _start(plan, order.index(name) // 2, logs / f"{name}.log", results)
                    running[name] = waiting.pop(name), child
                    say(f"started {name}, as process {child.pid}")
            if not running:
                return [*failed, *waiting]
            time.sleep(0.2)
            for name, (_, child) in list(running.items()):
                if child.poll() is not None:
                    del running[name]
                    failed += [name] if child.returncode else []
                    say(f"{name} {'failed: see its log' if child.returncode else 'is stored'}")
    finally:
        for _, child in running.values():
            child.send_signal(signal.SIGINT)  # so that it removes its scratch folder


def main(arguments: list[str] | None = None) -> None:
    memory = Path("/proc/meminfo").read_text().split()
    free_gib = int(memory[memory.index("MemAvailable:") + 1]) / 2**20
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--logs", type=Path, required=True, help="a folder, for each case's log")
    parser.add_argument("--only", nargs="+", choices=plans(0), default=list(plans(0)))
    parser.add_argument("--skip", nargs="+", choices=plans(0), default=[])
    parser.add_argument("--gib", type=float, default=0.97 * free_gib, help="default: what is free")
    parser.add_argument("--results", type=Path, default=RESULTS)
    args = parser.parse_args(arguments)
    stored = {result.case for result in read_results(args.results)} if args.results.exists() else ()
    wanted = {
        name: plan
        for name, plan in plans(args.seed).items()
        if name in args.only and name not in args.skip and plan.case not in stored
    }
    args.logs.mkdir(parents=True, exist_ok=True)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if missing := run_all(wanted, args.gib, args.logs, args.results):
        sys.exit(f"These failed, or need more than {args.gib:.0f} GiB: {', '.join(missing)}")


if __name__ == "__main__":
    main()
