"""Plays random fault schedules in the simulator, and lists those in which anything went wrong.

python -m bench.schedules 0 2000 --processes 16
python -m bench.schedules 417 --keep runs/417 --trace 12.5 13
python -m bench.schedules 417 --shrink       # leaves out each fault that the failure does not need
"""

import argparse
import multiprocessing
import os
import sys
import tempfile
import time
import tomllib
import traceback
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from functools import partial
from math import inf
from pathlib import Path
from typing import Final, NamedTuple

from hivewise.lab.sim.city import City
from hivewise.lab.sim.growing import with_growth
from hivewise.lab.sim.schedules import Schedule
from hivewise.lab.sim.sickly import LEAST_BOXES, with_sickness
from hivewise.lab.sim.sleepy import with_sleep

_WIDTH: Final = 240
_SEEDS_SHOWN: Final = 12
EXPECTED: Final = Path(__file__).parents[1] / "tests/known/schedules.toml"


class Game(NamedTuple):
    schedule: Schedule
    wrong: list[str]
    known: Counter[str]
    took_s: float
    """Of processor time."""

    @property
    def kinds(self) -> set[str]:
        return {line.partition(":")[0] for line in self.wrong}


def trace(from_s: float, to_s: float, city: City) -> None:
    """Print every message sent between two times on the world's clock."""

    def show(sender: str, receiver: str, message: object) -> None:
        if from_s <= (at_s := city.network.now - city.zero_s) <= to_s:
            print(f"{at_s:8.4f} {sender} -> {receiver} {message}")

    city.on_sent = show


def play(schedule: Schedule, keep: Path | None = None, window: list[float] | None = None) -> Game:
    watch, began = partial(trace, *window) if window else None, time.process_time()
    known = Counter[str]()
    with tempfile.TemporaryDirectory() as scratch:
        folder = keep / str(schedule.seed) if keep else Path(scratch)
        try:
            wrong, known = schedule.verdict(schedule.play(folder, watch=watch))
        except Exception as error:
            *_, where = traceback.extract_tb(error.__traceback__)
            place = f"{Path(where.filename).name} line {where.lineno}"
            wrong = [
                f"{type(error).__name__} at {place}: {error} {getattr(error, '__notes__', '')}"
            ]
            if keep or window:
                traceback.print_exc()
    return Game(schedule, wrong, known, time.process_time() - began)


def shrink(schedule: Schedule) -> Game:
    """Leaves out one fault after another, the last first, for as long as it fails in that way."""
    game = play(schedule)
    for place in reversed(range(len(schedule.faults))) if game.wrong else ():
        fewer = play(replace(game.schedule, skipped=game.schedule.skipped | {place}))
        if fewer.kinds >= game.kinds:
            game = fewer._replace(took_s=game.took_s)
    return game


def account(game: Game, options: str = "") -> str:
    """What happened, what was wrong, and the command that plays it again."""
    schedule = game.schedule
    again = f"python -m bench.schedules {schedule.seed}{options}"
    if schedule.skipped:
        again += " --skip " + " ".join(map(str, sorted(schedule.skipped)))
    lines = [*str(schedule).splitlines(), *(f" !! {line}" for line in game.wrong)]
    lines = [line if len(line) <= _WIDTH else line[: _WIDTH - 3] + "..." for line in lines]
    return "\n".join([*lines, f" {again}    # {game.took_s:.0f} s"])


def summary(games: list[Game]) -> str:
    """The cost by size, and for each kind of failure its seeds, the quickest first."""
    lines = []
    for size, least, most in (("up to 15", 0, 15), ("16 to 100", 16, 100), ("over 100", 101, inf)):
        if took_s := [game.took_s for game in games if least <= game.schedule.boxes <= most]:
            mean_s, longest_s = sum(took_s) / len(took_s), max(took_s)
            cost = f"{mean_s:.1f} s each, and at most {longest_s:.0f} s"
            lines.append(f"{len(took_s)} with {size} boxes: {cost}")
    seeds: defaultdict[str, list[str]] = defaultdict(list)
    for game in sorted(games, key=lambda game: game.took_s):
        for kind in sorted(game.kinds):
            seeds[kind].append(str(game.schedule.seed))
    lines += [
        f"{kind} in {len(its)}: {' '.join(its[:_SEEDS_SHOWN])}" for kind, its in seeds.items()
    ]
    for issue, count in sorted(sum((game.known for game in games), Counter[str]()).items()):
        its = [str(game.schedule.seed) for game in games if issue in game.known]
        lines.append(f"known issue {issue}: {count} in {len(its)}: {' '.join(its[:_SEEDS_SHOWN])}")
    return "\n".join(lines)


def surprises(games: list[Game], options: str, listed: Path = EXPECTED) -> list[str]:
    """Each game must fail in just the ways that are listed for it, which for most is none."""
    expected, found = tomllib.loads(listed.read_text(encoding="utf-8")), []
    for game in games:
        name = f"{game.schedule.seed}{options}"
        kinds = [] if game.schedule.skipped else expected.get(name, {}).get("kinds", [])
        if game.kinds != set(kinds):
            found.append(f"{name}: expected {sorted(kinds)}, got {sorted(game.kinds)}")
    return found


def _with_enough_boxes(schedule: Schedule, least: int = LEAST_BOXES) -> Schedule:
    added = sum(len(fault.names) for fault in schedule.faults if fault.kind == "add")
    is_enough = schedule.boxes - added >= least
    return schedule if is_enough else Schedule.draw(schedule.seed, least + 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("first", type=int, help="the first seed")
    parser.add_argument("count", type=int, nargs="?", default=1)
    parser.add_argument("--processes", type=int, default=2)
    parser.add_argument("--boxes", type=int, help="this many fog boxes, whatever the seed draws")
    parser.add_argument("--most-boxes", type=int, help="this many, for the seeds that draw more")
    parser.add_argument("--deposit-s", type=int, help="the lease. With 0, all are asked live")
    parser.add_argument("--sleep", action="store_true", help="add what tests deposits")
    parser.add_argument("--sick", action="store_true", help="add a box that is not quite dead")
    parser.add_argument("--growth", action="store_true", help="add early lists, or `ca lost`")
    parser.add_argument("--routes", action="store_true", help="riders ask in routes")
    parser.add_argument("--skip", type=int, nargs="+", default=[], help="faults to leave out")
    parser.add_argument("--shrink", action="store_true", help="find the faults that matter")
    parser.add_argument("--keep", type=Path, help="keep each world and run in this folder")
    parser.add_argument("--trace", type=float, nargs=2, metavar=("FROM_S", "TO_S"))
    args = parser.parse_args()
    if args.shrink and (args.keep or args.trace):
        parser.error("--shrink prints a command, to which you can add --keep or --trace")

    os.environ["POLARS_MAX_THREADS"] = os.environ["OPENBLAS_NUM_THREADS"] = "1"
    seeds, began = range(args.first, args.first + args.count), time.monotonic()
    schedules, options = [Schedule.draw(seed, args.boxes) for seed in seeds], ""
    if (most := args.most_boxes) is not None:
        schedules = [s if s.boxes <= most else Schedule.draw(s.seed, most) for s in schedules]
        options = f" --most-boxes {most}"
    if args.sick:
        schedules = [with_sickness(_with_enough_boxes(schedule)) for schedule in schedules]
        options += " --sick"
    if args.growth:
        schedules = [with_growth(_with_enough_boxes(schedule, 1)) for schedule in schedules]
        options += " --growth"
    schedules = [replace(schedule, skipped=frozenset(args.skip)) for schedule in schedules]
    options += f" --boxes {args.boxes}" * (args.boxes is not None)
    if args.sleep:
        schedules, options = list(map(with_sleep, schedules)), options + " --sleep"
    if args.routes:
        schedules = [replace(schedule, routes=True) for schedule in schedules]
        options += " --routes"
    if args.deposit_s is not None:
        schedules = [replace(schedule, deposit_s=args.deposit_s) for schedule in schedules]
        options += f" --deposit-s {args.deposit_s}"
    schedules.sort(key=lambda schedule: -schedule.boxes * schedule.seconds)  # the longest first
    each = shrink if args.shrink else partial(play, keep=args.keep, window=args.trace)
    games: list[Game] = []
    with ProcessPoolExecutor(args.processes, multiprocessing.get_context("spawn")) as pool:
        for ended in as_completed([pool.submit(each, schedule) for schedule in schedules]):
            games.append(game := ended.result())
            if game.wrong or args.count == 1:
                print(account(game, options), flush=True)
    failed = sum(bool(game.wrong) for game in games)
    took = f"{time.monotonic() - began:.0f} s ({os.times().children_user:.0f} s of processor time)"
    print(summary(games), f"{failed} of {len(games)} schedules failed, in {took}", sep="\n")
    unexpected = surprises(games, options)
    print(f"{len(unexpected)} went otherwise than {EXPECTED.name} says", *unexpected, sep="\n")
    return int(bool(unexpected))


if __name__ == "__main__":
    sys.exit(main())
