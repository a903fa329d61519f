"""Runs designs on the same worlds, links and cores, and stores one line for each run.

    python -m bench.compare                        the main designs, in every scenario
    python -m bench.compare --designs hivewise     replaces only that design's stored results
    python -m bench.compare --scenarios rush-hour --rates 30000 40000
    python -m bench.compare --scenarios boxes-lost asleep-lost --rates 2000 --seconds 20
    python -m bench.compare --sweep nats           its highest rate, in under ten minutes
    python -m bench.compare --show                 the stored results, with no new run

`rush-hour` climbs a ladder of rates until the good share falls below 95%. Other scenarios run at
20,000 questions a second.
"""

import argparse
import os
import sys
import time
from functools import partial
from itertools import groupby
from multiprocessing import get_context
from multiprocessing.connection import Connection
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

import msgspec

from bench.rivals.designs import DESIGNS, SIMULABLE, Machines, missing
from bench.rivals.floor import floor_ms
from bench.rivals.probe import hub_entries
from bench.rivals.results import (
    HOLDS,
    PROBE_EVERY_S,
    RESULTS,
    SIMULATED,
    Result,
    highest_rate,
    read_results,
    store,
)
from bench.rivals.scoring import score
from bench.rivals.sweep import RATES, sweep
from bench.rivals.worlds import SHAPES, base_of, make_world
from hivewise.lab.cluster.cluster import Cluster
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from hivewise.lab.cluster.samples import write_sample
from hivewise.lab.cluster.usage import cpu_s
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.lab.sim.city import City
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import SCENARIOS

PEAK: Final = 20_000
LADDER: Final = (2500, 5000, 7500, 10_000, PEAK, 30_000, 40_000, 50_000, 60_000, 80_000)
RUNG_S: Final = 30
SWEEP_RUNG_S: Final = 20
SWEEP_S: Final = 570
WORLDS: Final = [name for name in (*SCENARIOS, *SHAPES) if name != "centre-lost"]
SEED: Final = 7001
"""The rivals' settings were chosen on seed 1."""


class Meter:
    """The cores in use during play: by the whole machine, and by some of its processes."""

    def __init__(self, pids: tuple[int, ...]) -> None:
        self._pids = pids
        self.machine = self.beside = 0.0

    def _used_s(self) -> tuple[float, float]:
        stat = Path("/proc/stat")
        ticks = [int(n) for n in stat.read_text().split()[1:8]] if stat.exists() else []
        busy_s = (sum(ticks) - sum(ticks[3:5])) / os.sysconf("SC_CLK_TCK")  # less idle and iowait
        return busy_s, sum(cpu_s(pid) or 0.0 for pid in self._pids)

    async def watch(self, cluster: Cluster) -> None:
        await cluster.until(0)
        began_s, before = cluster.now_s(), self._used_s()
        await cluster.until(max(cluster.world.duration_s, began_s + 0.1))
        took_s, after = cluster.now_s() - began_s, self._used_s()
        self.machine, self.beside = ((b - a) / took_s for a, b in zip(before, after, strict=True))


def measure(
    design: str, scenario: str, rate: int, seconds: int, args: argparse.Namespace, scratch: Path
) -> Result | None:
    """None if the design cannot run in that world."""
    world = make_world(scenario, rate, seconds, args)
    if design == "nats" and any(event.action in ("partition", "block") for event in world.events):
        print(f"{scenario} has cuts, which the lab cannot make in TCP: skipped", file=sys.stderr)
        return None
    # Only in these designs does a hub's entry name an expert.
    probe = hub_entries if scenario == "storm" and design in SIMULABLE else None
    labels = {"design": design, "scenario": scenario, "rate": rate, "devices": args.devices}
    labels |= {"seconds": seconds, "seed": args.seed, "fog_capacity": args.fog_capacity}
    world_dir, run = scratch / "world", scratch / "run"
    write_world(world, world_dir)
    with reserve_ports(1) as [port], DESIGNS[design](Machines([LOOPBACK], 0, port)) as setup:
        options = Options(**setup.options, probe=probe, probe_every_s=PROBE_EVERY_S)
        meter = Meter(setup.pids)
        if args.simulate:
            _simulate(world_dir, run, options, args.seed, args.simulate)
        else:
            replay(world_dir, run, options, meter.watch)
    # A rival names no voucher and states no lease, which must not read as a bad reply.
    excused = () if design.startswith("hivewise") else ("unvouched", "too_old", "hidden_ask")
    result = score(run, world, labels, rate == PEAK, excused)
    result.cores = round(result.cores + meter.beside, 1)
    result.other_cores = round(max(meter.machine - result.cores, 0.0), 1)
    return result


def _simulate(world_dir: Path, run: Path, options: Options, seed: int, processes: int) -> None:
    def sample(city: City, at_s: int) -> None:
        for device in city.running():
            write_sample(run, at_s, device.name, hub_entries(device.router))

    def script(city: City) -> None:
        for at_s in range(0, round(city.world.duration_s), PROBE_EVERY_S) if options.probe else ():
            city.at(at_s, partial(sample, city, at_s))

    design = {"lease_ms": options.lease_ms} | ({"router": options.router} if options.router else {})
    simulate(world_dir, run, seed=seed, processes=processes, script=script, **design)


def _report(results: Connection, *job: object) -> None:
    results.send(measure(*job))


def run_apart(
    design: str,
    scenario: str,
    rate: int,
    seconds: int,
    args: argparse.Namespace,
    timeout_s: float | None = None,
) -> Result | None:
    """Measures in a fresh process, so that no run inherits another's memory or threads."""
    print(f"{design}: {scenario} at {rate:,} q/s for {seconds} s", file=sys.stderr)
    spawn = get_context("spawn")
    results, theirs = spawn.Pipe(duplex=False)
    with TemporaryDirectory(prefix="hivewise-compare-", ignore_cleanup_errors=True) as scratch:
        job = design, scenario, rate, seconds, args, Path(scratch)
        process = spawn.Process(target=_report, args=(theirs, *job))
        process.start()
        theirs.close()
        try:
            result = results.recv() if results.poll(timeout_s) else None
        except EOFError:
            sys.exit("the run failed; the cause is above")
        finally:
            process.kill()  # the lab's processes and the centre's end with it
            process.join()
    if result is not None:
        store(result, args.results)
        print(msgspec.json.encode(result).decode(), flush=True)
    return result


def climb(design: str, scenario: str, args: argparse.Namespace) -> None:
    ladder = scenario == "rush-hour"
    seconds = args.seconds or (RUNG_S if ladder else round(SCENARIOS[base_of(scenario)].seconds))
    held = True
    for rate in args.rates or (LADDER if ladder else [PEAK]):
        if held or args.rates or rate == PEAK:
            result = run_apart(design, scenario, rate, seconds, args)
            held = held and result is not None and result.good >= HOLDS


def find_highest_rate(args: argparse.Namespace) -> str:
    until, seconds = time.monotonic() + args.within_s, args.seconds or SWEEP_RUNG_S

    def good_at(rate: int) -> float | None:
        if (left_s := until - time.monotonic()) < seconds:
            return None
        result = run_apart(args.sweep, "rush-hour", rate, seconds, args, left_s)
        return None if result is None else result.good

    return f"{args.sweep} {sweep(args.rates or list(RATES), good_at)}"


def _title(result: Result) -> str:
    declared = f" (boxes of {result.fog_capacity:,} q/s)" if result.fog_capacity else ""
    return result.design + declared


def show(results: list[Result]) -> str:
    lines = [
        "| Scenario | Design | q/s | Good | Worst 5 s | p50 ms | p99 ms | Load / capacity "
        "| Busiest, q/s | Top 1% | Cores | Broken |",
        "| --- | --- |" + " ---: |" * 9 + " --- |",
        *(
            f"| {r.scenario} | {_title(r)} | {r.rate:,} | {r.good:.2%} | {r.worst_5s:.1%} "
            f"| {r.p50_ms} | {r.p99_ms} | {r.load_ratio:.2f} | {r.busiest:,} | {r.top1:.0%} "
            f"| {r.cores} | {', '.join(r.broken) or 'none'} |"
            for r in results
        ),
        "",
    ]
    rungs = (result for result in results if result.scenario == "rush-hour")
    for design, group in groupby(rungs, _title):
        ladder = list(group)
        rate = highest_rate(ladder)
        held = f"up to {rate:,} q/s" if rate else "at no rate measured"
        held += ", the highest rate measured" if rate == ladder[-1].rate else ""
        lines.append(f"- {design} holds {HOLDS:.0%} {held}")
    return "\n".join([*lines, "- the floor: p50 {:.0f} ms, p99 {:.0f} ms".format(*floor_ms())])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    designs = ["hivewise", "textbook", "kademlia", "nats"]
    scenarios = ["rush-hour", "weak-hubs", "storm", "stadium"]
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=designs)
    parser.add_argument("--scenarios", nargs="+", choices=WORLDS, default=scenarios)
    parser.add_argument("--rates", nargs="+", type=int, help="run these, or sweep among them")
    parser.add_argument(
        "--sweep",
        choices=DESIGNS,
        metavar="DESIGN",
        help=f"bisect the rates of rush-hour, and print the highest that holds {HOLDS:.0%}%",
    )
    parser.add_argument("--within-s", type=int, default=SWEEP_S, help="when a sweep must end")
    parser.add_argument(
        "--fog-capacity",
        type=int,
        default=0,
        metavar="QPS",
        help="what every fog box declares, in any design; default: as the scenario has it",
    )
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--fog", type=int, help="how many of the devices are fog boxes")
    parser.add_argument("--seconds", type=int, help=f"default: the scenario's; {RUNG_S} for a rung")
    parser.add_argument("--seed", type=int, default=SEED)
    parser.add_argument(
        "--simulate", type=int, metavar="PROCESSES", help="in virtual time, with no processor limit"
    )
    parser.add_argument("--results", type=Path, help="default: in bench/results")
    parser.add_argument("--show", action="store_true", help="only print the stored results")
    args = parser.parse_args()
    args.results = args.results or (SIMULATED if args.simulate else RESULTS)
    for design in () if args.show else [args.sweep] if args.sweep else args.designs:
        if args.simulate and design not in SIMULABLE:
            parser.error(f"{design} needs real processes: choose other --designs")
        if needed := missing(design):
            parser.error(f"{design} needs {needed}: install it, or choose other --designs")
    if args.fog_capacity < 0:
        parser.error("--fog-capacity must be positive")
    if args.sweep:
        print(find_highest_rate(args))
        return
    for scenario in () if args.show else args.scenarios:
        for design in args.designs:
            climb(design, scenario, args)
    stored = [result for result in read_results(args.results) if result.devices == args.devices]
    print(show(stored), file=sys.stdout if args.show else sys.stderr)


if __name__ == "__main__":
    main()
