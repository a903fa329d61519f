"""Simulates one city, checks the run, and stores a line about it.

    python -m bench.scale rush-hour --devices 100000 --fog 4000 --processes 26
    python -m bench.scale storm --devices 10000 --seconds 120 --design textbook
    python -m bench.scale rush-hour --devices 10000 --rate 100 --slow-share 0.1 --wake-ms 500

`python -m bench.scale_report` turns the stored lines into tables and plots.
"""

import argparse
import pickle
import resource
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from typing import Any, Final

import msgspec
import numpy as np

from bench.churn import bytes_held
from bench.rivals.textbook.router import Textbook
from hivewise.lab.check import broken, check_run
from hivewise.lab.generate import SCENARIOS, generate
from hivewise.lab.sim.city import City
from hivewise.lab.sim.medium import Radio
from hivewise.lab.sim.network import Device
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.sim.wire import OVERHEAD_BYTES
from hivewise.lab.world import World
from hivewise.routing import messages
from hivewise.routing.peer import Peer

RESULTS: Final = Path(__file__).parent / "results" / "scale.jsonl"
FORMAT: Final = 1
DESIGNS: Final = {"hivewise": Peer, "textbook": Textbook}
_FOR_QUESTIONS: Final = {messages.Query, messages.Ask, messages.Reply, messages.Working}
_LAST_REPLY_S: Final = 0.399
"""By then no question is pending, so a router refers to nothing of the simulator's."""
_CAST_BYTES: Final = OVERHEAD_BYTES + 2
_WEIGHED: Final = 400
"""About how many devices of each kind have their memory added up."""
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
    nodes: dict[str, dict[str, tuple[float, float, float]]]
    """By kind of device and by measure: the mean, the 99th percentile and the highest."""
    cost: dict[str, float]
    """Of the simulation itself."""


@dataclass
class Census:
    """Measures the nodes of one of the simulator's processes."""

    measures: defaultdict[tuple[str, str], list[float]] = field(
        default_factory=partial(defaultdict, list)
    )
    memory_mib: float = 0.0
    _sent: Counter[tuple[str, str]] = field(default_factory=Counter)

    def on_sent(self, sender: str, _: str, message: msgspec.Struct) -> None:
        if type(message) in _FOR_QUESTIONS:
            self._sent[sender, "question_packets"] += 1
            self._sent[sender, "question_bytes"] += len(_encode(message)) + _CAST_BYTES
        elif type(message) in (messages.Find, messages.Found):
            self._sent[sender, "find_packets"] += 1

    def tap(self, device: Device) -> None:
        recorded = device.on_packet
        assert recorded is not None

        def on_packet(size: int) -> None:
            recorded(size)
            self._sent[device.name, "packets"] += 1
            self._sent[device.name, "bytes"] += size

        device.on_packet = on_packet

    def take(self, city: City, stayers: list[Device]) -> None:
        """Of the nodes that ran from start to end. Rates are means over the whole run."""
        kinds = Counter(device.kind for device in city.world.devices)
        for device in stayers:
            if device.starts == 1 and device.state == "running" and not device.leaving:
                for name, value in self._measure(city, device).items():
                    self.measures[device.kind, name].append(value)
                if device.index % (1 + kinds[device.kind] // _WEIGHED) == 0:
                    not_routing = device.model, city.world.city.zone_of
                    held = bytes_held((device.router, not_routing)) - bytes_held(not_routing)
                    self.measures[device.kind, "state_kib"].append(held / 1024)
        self._sent.clear()
        rollup = Path("/proc/self/smaps_rollup").read_text().split()
        self.memory_mib = int(rollup[rollup.index("Pss:") + 1]) / 1024

    def _measure(self, city: City, device: Device) -> dict[str, float]:
        status, router = city.network.status(device), device.router

        def rate(counted: str) -> float:
            return self._sent[device.name, counted] / city.world.duration_s

        measures = {
            "links": len(status.neighbours),
            "known": len(device.model.estimates),
            "packets": rate("packets"),
            "bytes": rate("bytes"),
        }
        if isinstance(router, Peer):
            measures |= {
                "hub_links": status.gauges["hub_links"],
                "near": status.gauges["near_contexts"],
                "far": status.gauges["far_entries"],
                "zones": len({city.world.city.zone_of[c >> 8] for c in device.model.estimates}),
                "upkeep_packets": rate("packets") - rate("question_packets"),
                "upkeep_bytes": rate("bytes") - rate("question_bytes"),
                "find_packets": rate("find_packets"),
            }
        return measures


_encode: Final = msgspec.msgpack.Encoder().encode


def _script(case: Case, city: City) -> Census:
    census, stayers = Census(), list(city.running())
    city.on_sent = census.on_sent
    for device in stayers:
        census.tap(device)
    city.at(city.world.duration_s + _LAST_REPLY_S, partial(census.take, city, stayers))
    draw = Random(case.seed).random
    for device in city.network.devices:
        if device.kind == "phone" and draw() < case.slow_share:
            device.radio = Radio(case.wake_ms / 1000)
    return census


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
    service = {name: report[name] for name in (*_HEADLINE, "misses", "answerable")} | {
        "mean_hops": report["hops"]["mean"],
        "busiest": report["load"]["busiest"]["served"],
        "broken": broken(report),
        "joined_in_s": -report["run"]["start_s"],
        "unsettled": report["run"]["extra"]["unsettled"],
        "segments": len(world.segments),
        "zones": len(world.city.zones),
    }
    return Result(FORMAT, case, service, _spreads(censuses), cost)


def _spreads(censuses: list[Census]) -> dict[str, dict[str, tuple[float, float, float]]]:
    spreads: dict[str, dict[str, tuple[float, float, float]]] = {}
    for kind, name in sorted({key for census in censuses for key in census.measures}):
        values = np.concatenate([census.measures[kind, name] for census in censuses])
        figures = np.round([values.mean(), *np.percentile(values, [99, 100])], 2)
        spreads.setdefault(kind, {})[name] = tuple(figures.tolist())
    return spreads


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
