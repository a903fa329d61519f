"""Shows that no passing trigger leaves the network down, in the simulator, with processors.

python -m bench.triggers --processes 16
python -m bench.triggers outage surge --busy 0.5 --small --keep runs/triggers

Every device is slowed by the same factor, chosen so that the boxes are as busy in a calm city as
`--busy` says. It fails if the network is not back by the end, or if a promise breaks.
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from random import Random
from typing import Final, NamedTuple, cast

from hivewise.lab.check import check_run
from hivewise.lab.sim.city import City
from hivewise.lab.sim.plots import TRIGGERS, Trigger
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.sim.traffic import with_surge
from hivewise.lab.world import World, write_world
from hivewise.lab.world.generate import generate
from hivewise.routing.interface import BOX_RATING

AT_S: Final = 15
"""When the trigger comes."""
CALM: Final = 5, AT_S - 1
"""The seconds that count as before it. In the first few, nodes learn that they are slower."""
UP_SHARE: Final = 0.95
WINDOW_S: Final = 5
"""The network is up while each window this long has that good share."""
STAYS_UP_S: Final = 15
"""It must be up for this long at the end of the run."""


class Size(NamedTuple):
    boxes: int
    phones: int
    rate: int
    """Questions a second. With fewer, devices would be slowed until even a calm reply was late."""
    after_s: int
    """How long the run goes on after the trigger has passed."""


FULL: Final = Size(16, 1000, 200, 60)
SMALL: Final = Size(4, 120, 80, 45)
"""For pytest."""
_ROADS_A_BOX: Final = 25
_KNOWN: Final = {"half-join": "late_ready"}
"""Slow boxes cannot give a crowd of new phones their handshakes within 5 s. That is bug 79."""


@dataclass(frozen=True)
class Result:
    name: str
    busy: float
    """The boxes' mean share of their processors before the trigger, as measured."""
    good: list[int]
    answerable: list[int]
    """Both by the second."""
    broken: dict[str, int]

    def share(self, from_s: int, to_s: int | None = None) -> float | None:
        answerable = sum(self.answerable[from_s:to_s])
        return sum(self.good[from_s:to_s]) / answerable if answerable else None

    @property
    def passed_s(self) -> int:
        return AT_S + TRIGGERS[self.name].for_s

    @property
    def recovery_s(self) -> int | None:
        """From when the trigger passed until the network was up for good. None if it was not."""
        starts = range(self.passed_s, len(self.good) - WINDOW_S + 1)
        down = [s for s in starts if (self.share(s, s + WINDOW_S) or 0) < UP_SHARE]
        up_s = down[-1] + 1 if down else self.passed_s
        return up_s - self.passed_s if up_s <= len(self.good) - STAYS_UP_S else None

    @property
    def wrong(self) -> list[str]:
        known = _KNOWN.get(self.name)
        wrong = [f"{name}: {count}" for name, count in self.broken.items() if name != known]
        if (self.share(*CALM) or 0) < UP_SHARE:
            wrong.append("down before the trigger")
        return wrong + ["stays down"] * (self.recovery_s is None)

    def __str__(self) -> str:
        during = AT_S, max(self.passed_s, AT_S + WINDOW_S)
        shares = self.share(*CALM), self.share(*during), self.share(-STAYS_UP_S)
        cells = ["-" if share is None else f"{share:.1%}" for share in shares]
        cells.append("never" if self.recovery_s is None else f"{self.recovery_s} s")
        kind = _KNOWN.get(self.name, "")
        known = [f"known issue, {kind}: {self.broken[kind]}"] if kind in self.broken else []
        return _row(self.name, f"{self.busy:.0%}", *cells) + "  " + ", ".join(self.wrong + known)

    def course(self) -> str:
        shares = (self.share(s, s + WINDOW_S) for s in range(0, len(self.good), WINDOW_S))
        return " ".join("-" if share is None else f"{100 * share:.0f}" for share in shares)


def _row(name: str, *cells: str) -> str:
    return f"{name:18}" + "".join(f"{cell:>8}" for cell in cells)


def calm_world(size: Size, seconds: float, seed: int) -> World:
    devices, roads = size.boxes + size.phones, _ROADS_A_BOX * size.boxes
    return generate("rush-hour", devices, size.rate, seconds, seed, fog=size.boxes, segments=roads)


def _slow_down(speed: float, city: City) -> list[float]:
    """The list gets the boxes' mean share of their processors, from now until the trigger."""
    network, busy, span_s = city.network, list[float](), AT_S - 0.1
    for device in network.devices:
        network.set_speed(device, speed)
    boxes = [d.processor for d in network.devices if d.kind == "fog" and d.processor is not None]

    def worked_s() -> float:
        return sum(box.busy_s for box in boxes) / len(boxes)

    before_s = worked_s()
    city.at(span_s, lambda: busy.append((worked_s() - before_s) / span_s))
    return busy


def _simulate(world: World, speed: float, seed: int, folder: Path) -> float:
    """Returns how busy the boxes were before the trigger."""
    script = partial(_slow_down, speed)
    [busy] = simulate(folder / "world", folder / "run", world=world, seed=seed, script=script)
    return cast(list[float], busy)[0]


def calm_busy(size: Size, seed: int) -> float:
    """How busy the boxes are at full speed. Divided by the share wanted, it gives the speed."""
    with tempfile.TemporaryDirectory() as scratch:
        return _simulate(calm_world(size, AT_S, seed), 1.0, seed, Path(scratch))


def struck(world: World, trigger: Trigger, speed: float, seed: int) -> World:
    """The world with the trigger in it, and with capacities that suit the processors."""
    capacity = max(1, round(BOX_RATING * speed))
    devices = [d._replace(capacity=capacity) if d.kind == "fog" else d for d in world.devices]
    fault = trigger.fault(Random(seed), devices, AT_S)
    world = replace(world, devices=devices, events=list(fault.events()))
    return with_surge(world, fault) if fault.kind == "surge" else world


def play(name: str, speed: float, size: Size, seed: int, keep: Path | None = None) -> Result:
    trigger = TRIGGERS[name]
    calm = calm_world(size, AT_S + trigger.for_s + size.after_s, seed)
    world = struck(calm, trigger, speed, seed)
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep / f"{name}-{speed:.4f}" if keep else Path(scratch)
        if keep:
            write_world(world, folder / "world")
        busy = _simulate(world, speed, seed, folder)
        report = check_run(folder / "run", world)
    findings = [pair for promise in report["promises"].values() for pair in promise.items()]
    broken = {kind: finding["count"] for kind, finding in findings if finding["count"]}
    seconds = report["per_second"]
    return Result(name, busy, seconds["good"], seconds["answerable"], broken)


def play_small(name: str, busy: float, seed: int = 1) -> Result:
    """For a test, which asserts that its `wrong` is empty."""
    return play(name, calm_busy(SMALL, seed) / busy, SMALL, seed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("triggers", nargs="*", help=f"of {', '.join(TRIGGERS)}; by default all")
    parser.add_argument("--busy", type=float, nargs="+", default=[0.2, 0.5])
    parser.add_argument("--small", action="store_true", help="the city that pytest uses")
    parser.add_argument("--phones", type=int, help="this many phones instead")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--keep", type=Path, help="keep each world and run in this folder")
    args = parser.parse_args()
    if unknown := set(args.triggers) - TRIGGERS.keys():
        parser.error(f"no such trigger: {', '.join(sorted(unknown))}")
    if not all(0 < share < 1 for share in args.busy):
        parser.error("--busy takes shares between 0 and 1")

    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    size, failed = SMALL if args.small else FULL, 0
    size = size._replace(phones=args.phones or size.phones)
    with ProcessPoolExecutor(args.processes, multiprocessing.get_context("spawn")) as pool:
        calm = pool.submit(calm_busy, size, args.seed).result()
        speeds = [calm / share for share in args.busy]
        slowed = " and ".join(f"{1 / speed:.1f}" for speed in speeds)
        print(f"{size.boxes} boxes and {size.phones} phones, {slowed} times slower than a core")
        print(_row("trigger", "busy", "before", "during", "after", "back in"), flush=True)
        games = {
            (name, busy): pool.submit(play, name, speed, size, args.seed, args.keep)
            for name in args.triggers or TRIGGERS
            for busy, speed in zip(args.busy, speeds, strict=True)
        }
        for game in games.values():
            result = game.result()
            print(result, f"\n{'':18}  each {WINDOW_S} s: {result.course()}", flush=True)
            failed += bool(result.wrong)
    took = f"{os.times().children_user:.0f} s of processor time"
    print(f"{failed} of {len(games)} failed, in {took}")
    return int(failed > 0)


if __name__ == "__main__":
    sys.exit(main())
