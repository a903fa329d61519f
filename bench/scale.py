"""Simulates one city, checks the run, and stores a line about it.

    python -m bench.scale rush-hour --devices 100000 --fog 4000 --processes 26
    python -m bench.scale storm --devices 10000 --seconds 120 --design textbook
    python -m bench.scale rush-hour --devices 10000 --rate 100 --slow-share 0.1 --wake-ms 500

`python -m bench.scale_all` runs every case of docs/scale.md, and `python -m bench.scale_report`
turns the stored lines into tables and plots.
"""

import argparse
import pickle
import resource
import sys
import time
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Any, Final

import msgspec

from bench.rivals.textbook.router import Textbook
from bench.scale_census import Census, Measures, Spreads, summarise
from hivewise.lab.check import broken, check_run
from hivewise.lab.generate import SCENARIOS, generate
from hivewise.lab.sim.city import City
from hivewise.lab.sim.medium import Radio
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import World
from hivewise.routing.peer import Peer

RESULTS: Final = Path(__file__).parent / "results" / "scale.jsonl"
FORMAT: Final = 1
DESIGNS: Final = {"hivewise": Peer, "textbook": Textbook}
_HEADLINE: Final = ("good_share", "good_share_worst_5s", "p50_ms", "p99_ms", "max_load_ratio")


class Case(msgspec.Struct, frozen=True):
    design: str
    scenario: str
    devices: int
    fog: int
    segments: int | None
    rate: int
    seconds: int
    seed: int
    slow_share: float
    wake_ms: int


class Result(msgspec.Struct):
    format: int
    case: Case
    service: dict[str, Any]
    nodes: Spreads
    cost: dict[str, float]
    """Of the simulation itself."""
    hubs: list[Measures] = []
    """The means of each fifth of the fog boxes, from the least known zones to the best known."""


def _script(case: Case, city: City) -> Census:
    draw = Random(case.seed).random
    for device in city.network.devices:
        if device.kind == "phone" and draw() < case.slow_share:
            device.radio = Radio(case.wake_ms / 1000)
    return Census(city)


def world_of(case: Case, cache: Path | None) -> World:
    shape = case.scenario, case.devices, case.rate, case.seconds, case.seed
    make = partial(generate, *shape, fog=case.fog, segments=case.segments, thin=False)
    if cache is None:
        return make()
    path = cache / "-".join(map(str, (*shape, case.fog, case.segments)))
    if not path.exists():
        cache.mkdir(parents=True, exist_ok=True)
        with path.with_suffix(".new").open("wb") as file:
            pickle.dump(make(), file, pickle.HIGHEST_PROTOCOL)
        path.with_suffix(".new").replace(path)
    with path.open("rb") as file:
        world: World = pickle.load(file)
    return world


def measure(case: Case, world: World, run: Path, processes: int) -> Result:
    began = time.monotonic()

    def say(text: str) -> None:
        print(f"{time.monotonic() - began:5.0f} s  {text}", file=sys.stderr, flush=True)

    options = {"seed": case.seed, "router": DESIGNS[case.design], "script": partial(_script, case)}
    censuses = simulate(run, run, world=world, processes=processes, progress=say, **options)
    used = [resource.getrusage(who) for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)]
    cost = {
        "processes": processes,
        "wall_s": round(time.monotonic() - began),
        "cpu_s": round(sum(usage.ru_utime + usage.ru_stime for usage in used)),
        "memory_mib": round(sum(census.memory_mib for census in censuses)),
    }
    say("checking")
    report = check_run(run, world)
    cost["check_wall_s"] = round(time.monotonic() - began) - cost["wall_s"]
    cost["launcher_peak_mib"] = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024
    service = {name: report[name] for name in (*_HEADLINE, "misses", "answerable")} | {
        "mean_hops": report["hops"]["mean"],
        "busiest": report["load"]["busiest"]["served"],
        "broken": broken(report),
        "joined_in_s": -report["run"]["start_s"],
        "unsettled": report["run"]["extra"]["unsettled"],
        "segments": len(world.segments),
        "zones": len(world.city.zones),
        "observations": len(world.observations),
        "needless_share": report["labels"]["needless_share"],
    }
    nodes, hubs = summarise(censuses)
    return Result(FORMAT, case, service, nodes, cost, hubs)


def read_results(path: Path) -> list[Result]:
    """A later run of a case replaces an earlier one."""
    results = msgspec.json.Decoder(Result).decode_lines(path.read_bytes())
    return list({result.case: result for result in results}.values())


def main(arguments: list[str] | None = None) -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--design", choices=DESIGNS, default="hivewise")
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--fog", type=int, help="how many of the devices; default: the scenario's")
    parser.add_argument("--segments", type=int, help="default: the scenario's")
    parser.add_argument("--rate", type=int, default=20_000)
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--slow-share", type=float, default=0.0, help="of phones, slow to wake")
    parser.add_argument("--wake-ms", type=int, default=0, help="after 10 s without a packet")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--cache", type=Path, help="a folder of your own, to keep worlds in")
    parser.add_argument("--keep", type=Path, help="a new folder for the run's files")
    parser.add_argument("--results", type=Path, default=RESULTS)
    args = parser.parse_args(arguments)
    if args.fog is None:
        args.fog = SCENARIOS[args.scenario].fog(args.devices)
    case = Case(*(getattr(args, name) for name in Case.__struct_fields__))
    with TemporaryDirectory(prefix="hivewise-scale-") as scratch:
        try:
            world = world_of(case, args.cache)
            result = measure(case, world, args.keep or Path(scratch), args.processes)
        except ValueError as error:
            parser.error(str(error))
    line = msgspec.json.encode(result)
    args.results.parent.mkdir(parents=True, exist_ok=True)
    with args.results.open("ab") as file:
        file.write(line + b"\n")
    print(line.decode())


if __name__ == "__main__":
    main()
