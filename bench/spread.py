"""Plays cases in turn over several machines, and prints what the checker found in each.

    python -m bench.spread --hosts a,b,c --machine 0 --work DIR hivewise:ramp:120000 nats:ramp:80000

A case is DESIGN:SCENARIO:RATE, and then optionally :SEED. Give every machine the same arguments
but for `--machine`. The cases are dealt out, and a machine makes the world of each of its own and
prints its figures. They fetch each other's files over plain HTTP, so use a private network.
"""

import argparse
import asyncio
import os
import shutil
import signal
import sys
import tarfile
import threading
import time
from collections.abc import Callable
from functools import partial
from http.server import SimpleHTTPRequestHandler, ThreadingHTTPServer
from multiprocessing import get_context
from pathlib import Path
from typing import Final, NamedTuple
from urllib.request import ProxyHandler, build_opener

from bench.compare import SEED
from bench.rivals.designs import DESIGNS, Machines, missing
from bench.rivals.scoring import after_ramp
from bench.rivals.worlds import RAMP_S, RAMPS, SHAPES, make_world
from bench.targets_text import details, summary
from hivewise.lab.check import check_run
from hivewise.lab.cluster.options import Options
from hivewise.lab.cluster.part import Part
from hivewise.lab.run.gather import gather
from hivewise.lab.run.plan import read_plan, write_plan
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import SCENARIOS

PATIENCE_S: Final = 300.0
"""The longest wait for another machine's file."""
POLL_S: Final = 0.25


class Case(NamedTuple):
    design: str
    scenario: str
    rate: int
    seed: int = SEED


def case_of(text: str) -> Case:
    design, scenario, *numbers = text.split(":")
    if design not in DESIGNS or scenario not in SCENARIOS.keys() | SHAPES.keys():
        raise ValueError(text)
    if needed := missing(design):
        raise argparse.ArgumentTypeError(f"{design} needs {needed}")
    return Case(design, scenario, *map(int, numbers))


class _Quiet(SimpleHTTPRequestHandler):
    def log_message(self, format: str, *args: object) -> None:
        pass


class Shelf:
    """Each machine serves a folder of archives, and waits for those of the others."""

    def __init__(self, args: argparse.Namespace) -> None:
        self._folder = args.work / "shelf"
        self._addresses = [(host, args.port + n) for n, host in enumerate(args.hosts)]
        self._machine = args.machine

    def serve(self) -> None:
        self._folder.mkdir(parents=True)
        handler = partial(_Quiet, directory=self._folder)
        server = ThreadingHTTPServer(self._addresses[self._machine], handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()

    def put(self, name: str, *folders: Path) -> None:
        draft = self._folder / "draft"
        with tarfile.open(draft, "w") as archive:
            for folder in filter(Path.exists, folders):
                archive.add(folder, folder.name)
        draft.replace(self._folder / name)

    def get(self, machine: int, name: str, into: Path) -> None:
        url, until = "http://{}:{}/".format(*self._addresses[machine]), time.time() + PATIENCE_S
        while True:
            try:
                stream = build_opener(ProxyHandler({})).open(url + name, timeout=PATIENCE_S)
                break
            except OSError:
                if time.time() > until:
                    raise
                time.sleep(POLL_S)
        with stream, tarfile.open(fileobj=stream, mode="r|") as archive:
            archive.extraction_filter = getattr(tarfile, "data_filter", None)
            archive.extractall(into)

    def meet(self, name: str, scratch: Path) -> float:
        """Waits for every machine to come this far. Returns when the last did, by its clock."""
        note = scratch / f"came-{self._machine}"
        note.write_text(str(time.time()))
        self.put(name, note)
        for machine in range(len(self._addresses)):
            self.get(machine, name, scratch)
        return max(float(path.read_text()) for path in scratch.glob("came-*"))


def prepare(number: int, args: argparse.Namespace) -> None:
    case, folder = args.cases[number], args.work / f"made-{number}"
    sized = argparse.Namespace(**vars(args), seed=case.seed)
    write_world(make_world(case.scenario, case.rate, args.seconds, sized), folder / "world")
    ports = range(args.port + 4 * len(args.hosts), 65_536)
    options = Options() if case.design.startswith("hivewise") else Options(deposit_s=0)
    write_plan(folder / "world", folder / "plan", args.hosts, ports, options)
    Shelf(args).put(f"world-{number}", folder / "world", folder / "plan")


def play(number: int, args: argparse.Namespace) -> None:
    case, folder, shelf = args.cases[number], args.work / "playing", Shelf(args)
    shelf.get(number % len(args.hosts), f"world-{number}", folder)
    machines = Machines(args.hosts, args.machine, args.port + len(args.hosts))
    with DESIGNS[case.design](machines) as setup:
        start_unix_s = shelf.meet(f"ready-{number}", folder) + args.prepare_s
        if case.scenario == "centre-lost":
            lost_in_s = start_unix_s + args.settle_s + RAMP_S - time.time()
            threading.Timer(lost_in_s, _kill, setup.pids).start()
        part = Part(
            folder / "world",
            folder / "plan",
            args.machine,
            start_unix_s=start_unix_s,
            out=folder / "records",
            disks=folder / "disks",
            options=Options(settle_s=args.settle_s, **setup.options),
        )
        asyncio.run(part.run())
        shelf.meet(f"played-{number}", folder)  # others may still need this part of a centre


def _kill(*pids: int) -> None:
    for pid in pids:
        os.kill(pid, signal.SIGKILL)


def judge(number: int, args: argparse.Namespace) -> None:
    case, folder = args.cases[number], args.work / f"made-{number}"
    for machine in range(len(args.hosts)):
        Shelf(args).get(machine, f"records-{number}", folder / "parts" / str(machine))
    world, run = folder / "world", folder / "run"
    gather(world, read_plan(folder / "plan", world), [folder / "parts"], run)
    report = check_run(run)
    title = ":".join(map(str, case))
    if case.scenario in RAMPS:
        title += f" from second {RAMP_S}: {after_ramp(report):.3%};"
    print(f"{title} {summary(report)}\n    {details(report, run)}", flush=True)


def apart(step: Callable[[int, argparse.Namespace], None], *job: object) -> bool:
    """In a fresh process, so that no step inherits another's memory or threads."""
    process = get_context("spawn").Process(target=step, args=job)
    process.start()
    process.join()
    return process.exitcode == 0


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("cases", nargs="+", type=case_of, metavar="CASE")
    parser.add_argument("--hosts", type=lambda text: text.split(","), required=True)
    parser.add_argument("--machine", type=int, required=True, help="its place among the hosts")
    parser.add_argument("--work", type=Path, required=True, help="a new folder")
    parser.add_argument("--port", type=int, default=12_000, help="the first of those that it uses")
    parser.add_argument("--devices", type=int, default=1000)
    parser.add_argument("--fog", type=int, help="how many of the devices are fog boxes")
    parser.add_argument("--fog-capacity", type=int, default=0, metavar="QPS", help="of every box")
    parser.add_argument("--seconds", type=int, default=40)
    parser.add_argument("--prepare-s", type=float, default=10, help="to load the devices' disks")
    parser.add_argument("--settle-s", type=float, default=30)
    args = parser.parse_args()
    shelf, playing = Shelf(args), args.work / "playing"
    shelf.serve()
    own = range(args.machine, len(args.cases), len(args.hosts))
    done = [apart(prepare, number, args) for number in own]
    for number, case in enumerate(args.cases):
        print("playing", *case, file=sys.stderr, flush=True)
        done.append(apart(play, number, args))
        shelf.put(f"records-{number}", playing / "records")
        shutil.rmtree(playing)
    done += [apart(judge, number, args) for number in own]
    shelf.meet("judged", args.work)
    time.sleep(8 * POLL_S)  # for the others to see that this one has finished too
    sys.exit(not all(done))


if __name__ == "__main__":
    main()
