"""Set a network up by the operator's guide alone, and put it through one ordeal after another."""

import argparse
import asyncio
import gc
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from multiprocessing import get_context
from pathlib import Path
from random import Random
from signal import SIGTERM

import msgspec
import uvloop

from bench.audit import keeping, load, moving, notices, ordeals, power, takebacks
from bench.audit.__main__ import attempt, say
from bench.audit.fleet import by_phase
from bench.audit.judge import judge
from bench.audit.network import CONTEXTS, HOURS, ROADS, Network
from bench.audit.record import Context, Question, Record
from bench.audit.service import Served

ALL = ordeals.ALL | takebacks.ALL | keeping.ALL | notices.ALL
ALL |= {"upgrade": moving.upgrade, "power_cut": power.power_cut}
USUAL = "60 withdrawals 20 old_disks 140 cut 20 changed_road edition blackout 150 lost_disks 30"
"""The longest calms let the labels end, so that the next ordeal can find them missing."""
SLICE_S = 20
WAKE_EVERY_S = 2.0
ROUTE_ROADS, ROUTE_HOURS = 20, 4
"""A route of so many legs is asked each second, beside the single questions."""


async def keep_asking(network: Network, rate: int, over: asyncio.Event) -> None:
    """In slices that two processes take in turn, so that the record so far is always on disk."""

    async def play(zero_s: float) -> None:
        questions = [
            Question(n / rate, random.choice(askers).name, random.choices(CONTEXTS, demand)[0])
            for n in range(rate * SLICE_S)
        ]
        new = [asker for asker in askers if asker.python == sys.executable]
        for second in range(SLICE_S if new else 0):
            asker, roads = random.choice(new).name, random.sample(list(ROADS), ROUTE_ROADS)
            questions += [
                Question(second + 0.501, asker, Context(road, hour, "rain"), leg=True)
                for road, hour in product(roads, random.sample(HOURS, ROUTE_HOURS))
            ]
        questions.sort(key=lambda question: question.due_s)
        nodes, encoded = [asker.row for asker in askers], msgspec.msgpack.encode(questions)
        played, lag_s = await loop.run_in_executor(pool, load.play, nodes, encoded, zero_s)
        async with network.timing:
            record.questions += msgspec.msgpack.decode(played, type=list[Question])
            record.worst_lag_s = max(record.worst_lag_s, lag_s)
            save(network)

    record, random, loop = (
        network.record,
        Random(network.random.random()),
        asyncio.get_running_loop(),
    )
    askers = 3 * network.askers + network.boxes[:3]
    demand = random.sample([1 / (n + 10) for n in range(len(CONTEXTS))], len(CONTEXTS))
    with ProcessPoolExecutor(2, get_context("spawn")) as pool:
        async with asyncio.TaskGroup() as group:
            zero_s = time.monotonic() + 5
            while not over.is_set():
                group.create_task(play(zero_s))
                zero_s += SLICE_S
                await asyncio.sleep(zero_s - 5 - time.monotonic())


async def keep_waking(network: Network, over: asyncio.Event) -> None:
    """The best expert keeps changing, so that old knowledge gives poor answers."""
    async with asyncio.TaskGroup() as group:
        while not over.is_set():
            group.create_task(attempt(network.record, network.wake_one()))
            await asyncio.sleep(WAKE_EVERY_S)


def save(network: Network) -> None:
    (network.folder / "record.msgpack").write_bytes(msgspec.msgpack.encode(network.record))


async def drill(network: Network, options: argparse.Namespace) -> None:
    record, over = network.record, asyncio.Event()
    await network.found()
    operator = [notices.keep_noticing(network, over)] if options.notices else []
    asking = keep_asking(network, options.rate, over)
    riders = asyncio.gather(asking, keep_waking(network, over), *operator)
    for name in options.ordeals:
        say(name)
        record.phases.append((time.monotonic(), "calm" if name.isdigit() else name))
        network.troubled = not name.isdigit()
        story = asyncio.sleep(int(name)) if name.isdigit() else ALL[name](network)
        await attempt(record, story)
    over.set()
    await riders
    await attempt(record, *(device.check_disk() for device in network.devices if not device.asleep))
    for log in network.folder.glob("*/restarts.log"):
        record.expect("logs: no node meets an error", "Traceback" not in log.read_text(), log)
    save(network)


async def run(options: argparse.Namespace) -> None:
    network = (Served if options.service else Network)(options)
    asyncio.get_running_loop().add_signal_handler(SIGTERM, asyncio.current_task().cancel)
    try:
        await drill(network, options)
    finally:
        await network.close()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit.drill", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the nodes and the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=200)
    parser.add_argument("--boxes", type=int, default=20)
    parser.add_argument("--late-boxes", type=int, default=2, help="for `late_box` and `growth`")
    parser.add_argument("--capacity", type=int, help="each box's; a low one makes zones hot")
    parser.add_argument("--phones", type=int, default=77, help="that sleep, beside 3 that ask")
    parser.add_argument("--port", type=int, default=5000, help="the first of 3 for each device")
    parser.add_argument("--links", choices=["city", "mobile", "none"], default="city")
    parser.add_argument("--service", action="store_true", help="with the enrolment service")
    parser.add_argument("--notices", action="store_true", help="give and clear them throughout")
    parser.add_argument("--faketime", help="libfaketime's path: nodes get clocks hours apart")
    old = "an earlier one's source, installed in its .venv: all begins on it, for `upgrade`"
    parser.add_argument("--release", type=Path, help=old)
    told = f"in this order, or seconds of calm: {' '.join(ALL)}"
    parser.add_argument("--ordeals", nargs="+", default=USUAL.split(), help=told)
    parser.add_argument("--judge", action="store_true", help="only judge the folder's record")
    options = parser.parse_args()
    if unknown := [name for name in options.ordeals if not (name.isdigit() or name in ALL)]:
        parser.error(f"no such ordeal: {' '.join(unknown)}")
    if sum(name.endswith("upgrade") for name in options.ordeals) != bool(options.release):
        parser.error("--release goes with one ordeal `upgrade` or `killed_upgrade`")
    gc.disable()  # a collection would delay the questions that woken phones ask from here
    if not options.judge:
        uvloop.run(run(options))
    record = msgspec.msgpack.decode((options.folder / "record.msgpack").read_bytes(), type=Record)
    verdicts, measures = judge(record)
    print(verdicts, dict(record.tally), *by_phase(record), sep="\n")
    print(*(f"{name:30}{round(value, 4):,}" for name, value in measures.items()), sep="\n")
    sys.exit(bool(verdicts.failures))


if __name__ == "__main__":
    main()
