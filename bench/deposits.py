"""Plays a world, or random fault schedules, on the router that answers for sleeping phones.

python -m bench.deposits world WORLD [--deposit-s 0] [--links mobile] [--old]
python -m bench.deposits schedules 20000 200 --processes 8 [--deposit-s 0]
"""

import argparse
import json
import multiprocessing
import os
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from random import Random

from bench.schedules import Game, account, summary, trace
from hivewise.deposits.peer import Peer
from hivewise.lab.check import check_run
from hivewise.lab.sim.city import City
from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.schedules import Schedule
from hivewise.lab.sim.simulate import simulate
from hivewise.routing.peer import Peer as OldPeer

LEASE_S = 3 * 86_400


def play_world(args: argparse.Namespace) -> int:
    router, deposit_s = (OldPeer, 0) if args.old else (Peer, args.deposit_s)
    with tempfile.TemporaryDirectory() as scratch:
        run = args.keep or Path(scratch)
        options = {"links": args.links, "processes": args.processes, "seed": args.seed}
        simulate(args.world, run, router=router, deposit_s=deposit_s, **options)
        report = check_run(run)
    print(json.dumps(report, indent=1))
    return int(any(report["violations"].values()))


def with_sleep(schedule: Schedule) -> Schedule:
    """Every phone that is no hub also sleeps, for up to two minutes at a time."""
    random, faults = Random(f"sleep {schedule.seed}"), list(schedule.faults)
    end_s = max(fault.end_s for fault in faults)
    for name in [device.name for device in schedule.devices if not device.dialable]:
        at_s = random.uniform(1, 30)
        while at_s < end_s - 1:
            nap = Fault("pause", at_s, min(random.uniform(5, 120), end_s - at_s), (name,)).rounded()
            if not any(name in other.names and nap.clashes(other) for other in faults):
                faults.append(nap)
            at_s = nap.end_s + random.uniform(2, 30)
    return replace(schedule, faults=sorted(faults, key=lambda fault: fault.at_s))


def play_schedule(args: argparse.Namespace, schedule: Schedule) -> Game:
    def watch(city: City) -> None:
        city.revokes_on_wipe = True  # as enrolling a device with a new key does
        for device in city.network.devices if args.sleep else ():
            device.wall_ahead_s = Random(f"{schedule.seed} {device.name}").uniform(-9e3, 9e3)
        if args.trace:
            trace(*args.trace, city)

    began, played = time.process_time(), with_sleep(schedule) if args.sleep else schedule
    with tempfile.TemporaryDirectory() as scratch:
        folder = args.keep / str(schedule.seed) if args.keep else Path(scratch)
        try:
            wrong, known = played.verdict(played.play(folder, Peer, watch, args.deposit_s))
        except Exception as error:
            if args.keep:
                raise
            wrong, known = [f"{type(error).__name__}: {error}"], Counter[str]()
    return Game(schedule, wrong, known, time.process_time() - began)


def play_schedules(args: argparse.Namespace) -> int:
    drawn = map(Schedule.draw, range(args.first, args.first + args.count))
    schedules, games = [one for one in drawn if one.boxes <= args.most_boxes], []
    with ProcessPoolExecutor(args.processes, multiprocessing.get_context("spawn")) as pool:
        for game in pool.map(partial(play_schedule, args), schedules):
            games.append(game)
            if game.wrong:
                print(account(game, None).rpartition("\n")[0], flush=True)
    failed = sum(bool(game.wrong) for game in games)
    print(summary(games), f"{failed} of {len(games)} schedules failed", sep="\n")
    return int(failed > 0)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    commands = parser.add_subparsers(required=True)
    world, schedules = commands.add_parser("world"), commands.add_parser("schedules")
    world.set_defaults(play=play_world)
    world.add_argument("world", type=Path)
    world.add_argument("--links", choices=["city", "mobile"], default="city")
    world.add_argument("--seed", type=int, default=1)
    world.add_argument("--old", action="store_true", help="on the router that nodes run today")
    schedules.set_defaults(play=play_schedules)
    schedules.add_argument("first", type=int, help="the first seed")
    schedules.add_argument("count", type=int, nargs="?", default=1)
    schedules.add_argument("--most-boxes", type=int, default=sys.maxsize)
    schedules.add_argument("--sleep", action="store_true", help="add sleep, and reset all clocks")
    schedules.add_argument("--trace", type=float, nargs=2, metavar=("FROM_S", "TO_S"))
    for command in world, schedules:
        command.add_argument("--deposit-s", type=int, default=LEASE_S)
        command.add_argument("--processes", type=int, default=1)
        command.add_argument("--keep", type=Path, help="keep the runs in this folder")
    args = parser.parse_args()
    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    return args.play(args)


if __name__ == "__main__":
    sys.exit(main())
