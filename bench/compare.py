"""Runs designs on the same worlds, links and cores, and stores one line for each run.

    python -m bench.compare                        the three designs, in every scenario
    python -m bench.compare --designs hivewise     replaces only that design's stored results
    python -m bench.compare --scenarios rush-hour --rates 30000 40000
    python -m bench.compare --show                 the stored results, with no new run

`rush-hour` climbs a ladder of rates until the good share falls below 95%. Other scenarios run at
20,000 questions a second.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import groupby
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

import msgspec

from bench.rivals.dht import router as dht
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
from bench.rivals.textbook import router as textbook
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from hivewise.lab.cluster.samples import write_sample
from hivewise.lab.generate import SCENARIOS, generate
from hivewise.lab.sim.city import City
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.routing.peer import Peer

PEAK: Final = 20_000
LADDER: Final = (2500, 5000, 7500, 10_000, PEAK, 30_000, 40_000, 50_000, 60_000, 80_000)
RUNG_S: Final = 30
SEED: Final = 7001
"""The rivals' settings were chosen on seed 1."""

DESIGNS: Final = {
    "hivewise": Options,
    "hivewise-no-lease": partial(Options, lease_ms=0),
    "textbook": partial(Options, router=textbook.Textbook),
    "textbook-unbounded": partial(
        Options, router=partial(textbook.Textbook, tuning=textbook.Tuning(bounded=False))
    ),
    "kademlia": partial(Options, router=dht.kademlia),
    "kademlia-k3": partial(Options, router=partial(dht.kademlia, tuning=dht.Tuning(replicas=3))),
}


def measure(
    design: str, scenario: str, rate: int, seconds: int, args: argparse.Namespace
) -> Result:
    world = generate(scenario, args.devices, rate, seconds, args.seed, fog=args.fog)
    # A DHT's entries name gateways and not experts, so they cannot be judged in the same way.
    probed = scenario == "storm" and not design.startswith("kademlia")
    options = DESIGNS[design](probe=hub_entries if probed else None, probe_every_s=PROBE_EVERY_S)
    labels = {"design": design, "scenario": scenario, "rate": rate, "devices": args.devices}
    labels |= {"seconds": seconds, "seed": args.seed}
    with TemporaryDirectory(prefix="hivewise-compare-") as scratch:
        world_dir, run = Path(scratch, "world"), Path(scratch, "run")
        write_world(world, world_dir)
        if args.simulate:
            _simulate(world_dir, run, options, args.seed, args.simulate)
        else:
            replay(world_dir, run, options)
        return score(run, world, labels, series=rate == PEAK)


def _simulate(world_dir: Path, run: Path, options: Options, seed: int, processes: int) -> None:
    def sample(city: City, at_s: int) -> None:
        for device in city.running():
            write_sample(run, at_s, device.name, hub_entries(device.router))

    def script(city: City) -> None:
        for at_s in range(0, round(city.world.duration_s), PROBE_EVERY_S) if options.probe else ():
            city.at(at_s, partial(sample, city, at_s))

    design = {"router": options.router or Peer, "lease_ms": options.lease_ms}
    simulate(world_dir, run, seed=seed, processes=processes, script=script, **design)


def climb(design: str, scenario: str, args: argparse.Namespace) -> None:
    ladder = scenario == "rush-hour"
    seconds = args.seconds or (RUNG_S if ladder else round(SCENARIOS[scenario].seconds))
    held = True
    for rate in args.rates or (LADDER if ladder else [PEAK]):
        if not (held or args.rates or rate == PEAK):
            continue
        print(f"{design}: {scenario} at {rate:,} q/s for {seconds} s", file=sys.stderr)
        # A fresh process for each run, so that none inherits another's memory or threads.
        with ProcessPoolExecutor(1, get_context("spawn")) as pool:
            run = pool.submit(measure, design, scenario, rate, seconds, args)
        result = run.result()
        store(result, args.results)
        print(msgspec.json.encode(result).decode(), flush=True)
        held = held and result.good >= HOLDS


def show(results: list[Result]) -> str:
    lines = [
        "| Scenario | Design | q/s | Good | Worst 5 s | p50 ms | p99 ms | Load / capacity "
        "| Busiest, q/s | Top 1% | Cores | Broken |",
        "| --- | --- |" + " ---: |" * 9 + " --- |",
        *(
            f"| {r.scenario} | {r.design} | {r.rate:,} | {r.good:.2%} | {r.worst_5s:.1%} "
            f"| {r.p50_ms} | {r.p99_ms} | {r.load_ratio:.2f} | {r.busiest:,} | {r.top1:.0%} "
            f"| {r.cores} | {', '.join(r.broken) or 'none'} |"
            for r in results
        ),
        "",
    ]
    rungs = (result for result in results if result.scenario == "rush-hour")
    for design, group in groupby(rungs, lambda result: result.design):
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
    designs = ["hivewise", "textbook", "kademlia"]
    scenarios = ["rush-hour", "weak-hubs", "storm", "stadium"]
    parser.add_argument("--designs", nargs="+", choices=DESIGNS, default=designs)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=scenarios)
    parser.add_argument("--rates", nargs="+", type=int, help="run exactly these")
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
    if args.simulate and not args.show and any("kademlia" in name for name in args.designs):
        parser.error("the Kademlia rival needs real processes: choose other --designs")
    for scenario in () if args.show else args.scenarios:
        for design in args.designs:
            climb(design, scenario, args)
    stored = [result for result in read_results(args.results) if result.devices == args.devices]
    print(show(stored), file=sys.stdout if args.show else sys.stderr)


if __name__ == "__main__":
    main()
