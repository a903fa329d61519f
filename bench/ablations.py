"""Measures what each part of Hivewise buys, by taking it out. Prints a line of JSON for each run.

    python -m bench.ablations homes rows            two studies, simulated
    python -m bench.ablations homes --real          on real processes
    python -m bench.ablations asking --seeds 1 2 3 --jobs 4 --processes 2

A variant is names from `ablations_variants.VARIANTS`, `live`, `lease-MS` or `sick-hubs`, joined
by `+`.
"""

import argparse
import csv
import json
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, Final, NamedTuple

from bench.ablations_variants import VARIANTS, Ablated, skew_homes
from bench.ablations_worlds import world_of
from hivewise.lab.check import check_run
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from hivewise.lab.sim.city import City
from hivewise.lab.sim.medium import Conditions
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import World, write_world

SEED: Final = 5521
"""Nothing was tuned on it."""


class Run(NamedTuple):
    scenario: str
    rate: int
    seconds: int
    variant: str
    devices: int = 400
    seed: int = SEED
    boxes: int | None = None
    """One device in twenty by default."""


def _runs(scenario: str, rate: int, seconds: int, variants: str, prefix: str = "") -> list[Run]:
    return [Run(scenario, rate, seconds, prefix + variant) for variant in variants.split()]


_FEEDBACK: Final = (
    "shipped no-confidence no-silence no-loss no-delay no-feedback one-try one-try+no-feedback"
)
_TERMS: Final = "shipped no-confidence no-load no-loss no-delay no-silence"
STUDIES: Final = {
    "rows": _runs("storm", 500, 90, "shipped stale-summaries"),
    "dead-hubs": _runs("blackout", 500, 90, _FEEDBACK),
    "sick-hubs": _runs("rush-hour", 1000, 30, _FEEDBACK, "sick-hubs+"),
    "full-hubs": _runs("weak-hubs", 2000, 30, "shipped no-load no-copies"),
    "busy-hubs": _runs("busy-losses", 1000, 12, _TERMS),
    "restarts": _runs("restarts", 600, 30, "shipped no-confidence"),
    "shortcuts": _runs("rush-hour", 2000, 10, "shipped no-shortcuts"),
    "sizes": _runs("mixed-sizes", 1000, 5, "shipped"),
    "homes": _runs("rush-hour", 2000, 15, "shipped random-homes live live+random-homes"),
    "asking": _runs("rush-hour", 2000, 15, "shipped live live+lease-0"),
}


def measure(run: Run, processes: int | None) -> dict[str, Any]:
    """Simulated on so many processes, or on real nodes with none. It patches this process."""
    parts = run.variant.split("+")
    leases = [int(part.removeprefix("lease-")) for part in parts if part.startswith("lease-")]
    lease_ms = leases[0] if leases else Options().lease_ms
    deposit_s = 0 if "live" in parts else Options().deposit_s
    router = Ablated(tuple(part for part in parts if part in VARIANTS))
    if ("sick-hubs" in parts or run.scenario == "skewed") and not processes:
        raise ValueError(f"{run.variant} in {run.scenario} needs the simulator")
    boxes = run.boxes or -(-run.devices // 20)
    world = world_of(run.scenario, run.devices, boxes, run.rate, run.seconds, run.seed)
    skew_homes(run.scenario == "skewed")
    counts: list[Any] = []
    with TemporaryDirectory(prefix="hivewise-ablations-") as scratch:
        world_dir, out = Path(scratch, "world"), Path(scratch, "run")
        write_world(world, world_dir)
        how = {"router": router, "lease_ms": lease_ms, "deposit_s": deposit_s}
        if processes:
            how |= {"seed": run.seed, "processes": processes, "waits": False}
            counts = simulate(world_dir, out, script=partial(_script, run), **how)
        else:
            replay(world_dir, out, Options(**how))
        report, degrees = check_run(out), _degrees(world, out)
    packets = {f"{kind}_packets": n / report["asked"] for kind, n in sum(counts, Counter()).items()}
    return run._asdict() | {"simulated": bool(processes)} | _figures(report) | packets | degrees


def _script(run: Run, city: City) -> Counter[str]:
    """Counts packets, which is what costs processor time. Sick hubs are slow and lossy."""
    packets: Counter[str] = Counter()

    def count(sender, receiver, payload) -> bool:
        packets[receiver.kind] += 1
        return False

    def impair(conditions: Conditions | None) -> None:
        for box in [device for device in city.present if device.kind == "fog"][::5]:
            box.conditions = conditions

    city.network.drops = count
    skew_homes(False)
    for device in city.running():
        device.router.parts.double_checks = False  # they would double the run's time
    if "sick-hubs" in run.variant:
        city.at(run.seconds / 3, partial(impair, Conditions(loss=0.2, delay_s=0.1)))
        city.at(run.seconds * 2 / 3, partial(impair, None))
    return packets


def _degrees(world: World, out: Path) -> dict[str, Any]:
    """For each capacity of box, how many phones each has when play begins."""
    is_box = {device.name: device.kind == "fog" for device in world.devices}
    with (out / "links.csv").open(newline="") as file:
        links = [(row["a"], row["b"]) for row in csv.DictReader(file)]
    phones = Counter(end for a, b in links if is_box[a] != is_box[b] for end in (a, b))
    by_size: dict[int | None, list[int]] = {}
    for device in world.devices:
        if is_box[device.name]:
            by_size.setdefault(device.capacity, []).append(phones[device.name])
    return {"box_phones": {size: sorted(counts) for size, counts in by_size.items()}}


def _figures(report: dict[str, Any]) -> dict[str, Any]:
    overlay, counters = report["overlay"], report["routing"]["counters"]
    asks = sum(counters.get(name, 0) for name in ("asks_direct", "asks_via_home"))
    return {
        "good": report["good_share"],
        "worst_5s": report["good_share_worst_5s"],
        "p50_ms": round(report["p50_ms"]),
        "p99_ms": round(report["p99_ms"]),
        "hops": report["hops"]["mean"],
        "labelled": report["labelled_share"],
        "fullest": report["max_load_ratio"],
        "hub_visits": counters.get("served", 0) / report["asked"],
        "asks": asks / report["asked"],
        "straight": report["routing"]["direct_ask_share"],
        "needless": report["labels"]["needless_share"],
        "phone_links": overlay["phone_median_degree_at_end"],
        "top1_links": overlay["top1_link_share"],
        "clustering": overlay["neighbours_shared_ratio"],
        "largest_table": report["tables"]["largest_share"],
        "cores": report["run"]["extra"].get("cpu_cores"),
        "misses": dict(list(report["misses"].items())[:3]),
        "broken": {name: count for name, count in report["violations"].items() if count},
    }


def measure_all(runs: list[Run], jobs: int, processes: int | None) -> dict[Run, dict[str, Any]]:
    if any(run.variant != "shipped" or run.scenario == "skewed" for run in runs):
        os.environ["HIVEWISE_BUILD"] = "source"
    with ProcessPoolExecutor(jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        futures = {run: pool.submit(measure, run, processes) for run in runs}
        for done in as_completed(futures.values()):
            print(json.dumps(done.result()), flush=True)
    return {run: future.result() for run, future in futures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("studies", nargs="+", choices=STUDIES)
    parser.add_argument("--variants", nargs="+", help="only these of the studies'")
    parser.add_argument("--seeds", nargs="+", type=int, default=[SEED])
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    parser.add_argument("--processes", type=int, default=2, help="for each simulated run")
    parser.add_argument("--real", action="store_true", help="on real processes")
    args = parser.parse_args()
    runs = [
        run._replace(seed=seed)
        for seed in args.seeds
        for study in args.studies
        for run in STUDIES[study]
        if not args.variants or run.variant in args.variants
    ]
    measure_all(list(dict.fromkeys(runs)), args.jobs, None if args.real else args.processes)


if __name__ == "__main__":
    main()
