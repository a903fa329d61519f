"""Measures what each part of Hivewise buys, by taking it out. Prints a line of JSON for each run.

    python -m bench.ablations guess storm           two studies, simulated
    python -m bench.ablations guess --real --fog 20 --variants no-guess+three-links
    python -m bench.ablations leases --seeds 1 2 3 --jobs 4 --processes 2

A variant is names from `ablations_variants.VARIANTS` or `lease-MS`, joined by `+`.
"""

import argparse
import json
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, as_completed
from functools import partial
from multiprocessing import get_context
from pathlib import Path
from statistics import mean, pstdev
from tempfile import TemporaryDirectory
from typing import Any, Final, NamedTuple

from bench.ablations_variants import VARIANTS, Ablated, apply
from bench.rivals.probe import hub_entries
from bench.rivals.results import PROBE_EVERY_S
from bench.rivals.scoring import score
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.replay import replay
from hivewise.lab.cluster.samples import write_sample
from hivewise.lab.generate import generate
from hivewise.lab.generate.scenarios import STADIUM_ROADS
from hivewise.lab.sim.city import City
from hivewise.lab.sim.medium import Conditions
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.routing.messages import Ask

SEEDS: Final = (8101, 8102)
"""Nothing was tuned on them."""
_BIN_S: Final = 0.2
_WARM_S: Final = 3


class Case(NamedTuple):
    scenario: str
    rate: int
    seconds: int
    variants: str
    fog: int | None = None


_GUESS: Final = (
    "shipped no-guess three-links no-guess+three-links no-guess+three-links+wrong-tables "
    "no-guess+three-links+no-feedback no-guess+three-links+wrong-tables+no-feedback"
)
_THIN: Final = " ".join(f"{name}+thin-hubs" for name in _GUESS.split() if "three-links" in name)
_LEARNING: Final = "shipped no-feedback no-summaries frozen"
_LEASES: Final = "shipped lease-500 lease-250 lease-0"
_CROWD: Final = "no-merging no-gathering no-spill lease-0+no-gathering lease-0+no-merging"
_COPIES: Final = "shipped second-copy late-second-copy"
_EXPERTS: Final = "shipped experts-1 experts-2 experts-8"
_KEEPERS: Final = "shipped keepers-2 keepers-4"

STUDIES: Final = {
    "guess": [Case("rush-hour", 5000, 30, _GUESS, fog) for fog in (20, 200, 500)],
    "thin-hubs": [Case("rush-hour", 5000, 30, _THIN, 300)],
    "storm": [Case("storm", 2000, 300, _LEARNING), Case("storm", 20_000, 40, _LEARNING)],
    "sick-hubs": [Case("rush-hour", 5000, 45, "sick-hubs sick-hubs+no-feedback")],
    "leases": [
        Case("rush-hour", 20_000, 12, _LEASES),
        Case("stadium", 20_000, 30, _LEASES),
        Case("storm", 20_000, 40, _LEASES),
    ],
    "herding": [
        Case("weak-hubs", 20_000, 30, "shipped no-helpers no-spill no-helpers+no-spill"),
        Case("rush-hour", 20_000, 12, f"shipped lease-0 {_CROWD}"),
        Case("stadium", 20_000, 30, f"shipped lease-0 {_CROWD}"),
        Case("stadium-shared", 20_000, 20, "shipped lease-0 lease-0+no-spread lease-0+no-merging"),
    ],
    "keepers": [
        Case("fog-loss", 20_000, 16, _KEEPERS),
        Case("blackout", 2000, 180, f"{_KEEPERS} home-places"),
        Case("storm", 2000, 300, f"{_KEEPERS} {_EXPERTS}"),
        Case("dense", 2000, 120, _EXPERTS),
        Case("rush-hour", 20_000, 12, "shipped home-places zones-250"),
        Case("rush-hour", 5000, 30, "shipped zones-250", 200),
    ],
    "second-copy": [
        Case("rush-hour", 20_000, 12, _COPIES),
        Case("fog-loss", 20_000, 16, _COPIES),
        Case("blackout", 2000, 180, _COPIES),
    ],
}


class Run(NamedTuple):
    scenario: str
    rate: int
    seconds: int
    fog: int | None
    variant: str
    seed: int
    devices: int = 1000


def measure(run: Run, processes: int | None) -> dict[str, Any]:
    """Simulated on so many processes, or on real nodes with none. It patches this process."""
    parts = run.variant.split("+")
    leases = [int(part.removeprefix("lease-")) for part in parts if part.startswith("lease-")]
    lease_ms = leases[0] if leases else Options().lease_ms
    router = Ablated(tuple(part for part in parts if not part.startswith("lease-")))
    if not processes and any(any(VARIANTS[name][1:]) for name in router.names):
        raise ValueError(f"{run.variant} needs the simulator")
    world = generate(run.scenario, run.devices, run.rate, run.seconds, run.seed, fog=run.fog)
    router.patch()
    with TemporaryDirectory(prefix="hivewise-ablations-") as scratch:
        world_dir, out = Path(scratch, "world"), Path(scratch, "run")
        write_world(world, world_dir)
        asks: list[Any] = []
        if processes:
            script = partial(_script, run, router, out)
            how = {"seed": run.seed, "lease_ms": lease_ms, "processes": processes}
            asks = simulate(world_dir, out, script=script, **how)
        else:
            replay(world_dir, out, Options(router=router, lease_ms=lease_ms))
        labels = {"design": run.variant, **run._asdict()}
        del labels["variant"], labels["fog"]
        result = score(out, world, labels, series=True)
        report = json.loads((out / "report.json").read_text())
    series = {"step_s": result.step_s, "shares": result.shares, "wrong": result.wrong}
    crowd = _spread(sum(asks, Counter()), run.seconds)
    return run._asdict() | {"simulated": bool(processes)} | _figures(report) | series | crowd


def _script(run: Run, router: Ablated, out: Path, city: City) -> Counter[tuple[str, int]]:
    """Applies the late patches and samples the tables. Counts each expert's asks by a crowd."""
    asks: Counter[tuple[str, int]] = Counter()
    crowded = dict(Counter(city.world.questions.segment.tolist()).most_common(STADIUM_ROADS))

    def count(_: str, to: str, message: object) -> None:
        if isinstance(message, Ask) and message.segment in crowded:
            asks[to, int((city.network.now - city.zero_s) / _BIN_S)] += 1

    def sample(at_s: int) -> None:
        for device in city.running():
            write_sample(out, at_s, device.name, hub_entries(device.router))

    def impair(conditions: Conditions | None) -> None:
        for box in [device for device in city.present if device.kind == "fog"][::5]:
            box.conditions = conditions

    for variant in (VARIANTS[name] for name in router.names):
        apply(variant.later)
        if variant.sick:
            city.at(run.seconds / 3, partial(impair, Conditions(loss=0.2, delay_s=0.1)))
            city.at(run.seconds * 2 / 3, partial(impair, None))
        for device in city.running() if variant.spoil else ():
            city.network.call(device, variant.spoil)
    for at_s in range(0, run.seconds, PROBE_EVERY_S) if run.scenario == "storm" else ():
        city.at(at_s, partial(sample, at_s))
    if run.scenario == "stadium-shared":
        city.on_sent = count
    return asks


def _spread(asks: Counter[tuple[str, int]], seconds: int) -> dict[str, Any]:
    """For the most asked nodes: the mean asks in a bin, their deviation, and the most in one."""
    bins = range(round(_WARM_S / _BIN_S), round(seconds / _BIN_S))
    rows = {name: [asks[name, n] for n in bins] for name, _ in asks if bins}
    busiest = sorted(rows.items(), key=lambda row: -sum(row[1]))[:5]
    return {"asks": {n: (round(mean(r), 1), round(pstdev(r), 1), max(r)) for n, r in busiest}}


def _figures(report: dict[str, Any]) -> dict[str, Any]:
    load, labels, overlay = report["load"], report["labels"], report["overlay"]
    return {
        "good": report["good_share"],
        "worst_5s": report["good_share_worst_5s"],
        "p50_ms": round(report["p50_ms"]),
        "p99_ms": round(report["p99_ms"]),
        "asked": report["asked"],
        "repeated": report["repeated_share"],
        "hops": report["hops"]["mean"],
        "served": load["served"],
        "busy": load["busy"],
        "busiest": load["busiest"]["served"],
        "load_ratio": load["max_ratio"],
        "needless": labels["needless_share"],
        "ungraced": labels["missing_without_grace_share"],
        "found_p99_s": report["discovery"]["p99_s"],
        "hubs": overlay["hubs"],
        "links": overlay["links"],
        "hub_entries": report["tables"]["hub_mean"],
        "largest_table": report["tables"]["largest_share"],
        "phone_bytes_per_s": report["traffic"]["phone_bytes_per_s"],
        "unsettled": report["run"]["extra"].get("unsettled"),
        "misses": dict(list(report["misses"].items())[:4]),
        "broken": {
            name: finding["count"]
            for findings in report["promises"].values()
            for name, finding in findings.items()
            if finding["count"]
        },
    }


def plan(args: argparse.Namespace) -> Iterator[Run]:
    for seed in args.seeds:
        for case in (case for study in args.studies for case in STUDIES[study]):
            if args.fog in (None, case.fog):
                for variant in args.variants or case.variants.split():
                    yield Run(case.scenario, case.rate, case.seconds, case.fog, variant, seed)


def measure_all(runs: list[Run], jobs: int, processes: int | None) -> None:
    with ProcessPoolExecutor(jobs, get_context("spawn"), max_tasks_per_child=1) as pool:
        for done in as_completed([pool.submit(measure, run, processes) for run in runs]):
            print(json.dumps(done.result()), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("studies", nargs="+", choices=STUDIES)
    parser.add_argument("--variants", nargs="+", help="default: the study's")
    parser.add_argument("--fog", type=int, help="only the cases that set this many fog boxes")
    parser.add_argument("--seeds", nargs="+", type=int, default=SEEDS)
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    parser.add_argument("--processes", type=int, default=2, help="for each simulated run")
    parser.add_argument("--real", action="store_true", help="on real processes")
    args = parser.parse_args()
    measure_all(list(dict.fromkeys(plan(args))), args.jobs, None if args.real else args.processes)


if __name__ == "__main__":
    main()
