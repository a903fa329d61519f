"""Start a real cluster, break it under load, and hold what its clients saw against the promises."""

import argparse
import asyncio
import gc
import resource
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Awaitable
from concurrent.futures import ProcessPoolExecutor
from datetime import date
from math import ceil, inf
from multiprocessing import get_context
from pathlib import Path
from random import Random

import msgspec
import uvloop

from bench.audit import faults, letter, load
from bench.audit.city import Device, hivewise, lab_up, rows
from bench.audit.judge import judge, late_replies
from bench.audit.pair import pair
from bench.audit.record import Context, Question, Record
from hivewise import Area

CALM_S = 5.0
TAIL_S = 35.0
"""The last story starts this long before the end, which leaves a stable period."""
RATE_PER_PROCESS = 2000
LATE_SHOWN = 50


def read_questions(world: Path, random: Random) -> list[Question]:
    """One in fifty gets limits of its own, and one in a hundred goes over plain HTTP."""
    questions = []
    for row in rows(world / "questions.csv"):
        context = Context(int(row["segment"]), int(row["time"][:2]), row["weather"])
        question = Question(float(row["at_s"]), row["device"], context, http=random.random() < 0.01)
        if random.random() < 0.02:
            question.deadline_ms = random.choice([100, 200, 1000])
            question.hop_limit = random.randint(0, 4)
        questions.append(question)
    return questions


def read_history(world: Path, asked: Counter) -> tuple[Counter, dict[str, set[Context]]]:
    """How many trips each device starts with, and of which of the contexts that are asked about."""
    stored, contexts = Counter(), defaultdict(set)
    for row in rows(world / "observations.csv"):
        if not row["at_s"]:
            stored[row["device"]] += 1
            context = Context(int(row["segment"]), int(row["time"][11:13]), row["weather"])
            if context in asked and date.fromisoformat(row["time"][:10]).weekday() < 5:
                contexts[row["device"]].add(context)
    return stored, contexts


def by_demand(phones: list[Device], record: Record, asked: Counter) -> list[Device]:
    """Those that are the best for the most questions come first."""
    best, demand = {}, Counter()
    for phone in phones:
        for context, offer in record.surveys[phone.name][0].offers.items():
            best[context] = max(best.get(context, (0, "")), (offer.confidence, phone.name))
    for context, (_, name) in best.items():
        demand[name] += asked[context]
    return sorted(phones, key=lambda phone: -demand[phone.name])


async def attempt(record: Record, *calls: Awaitable) -> None:
    """A node that fails a call is a finding, and must not cost the rest of the record."""
    for error in await asyncio.gather(*calls, return_exceptions=True):
        record.expect("calls: a running node serves them", error is None, repr(error))


async def under_load(
    devices: list[Device], record: Record, asked: Counter, options: argparse.Namespace
) -> None:
    async def tell(start: float, story, device: Device, context: Context) -> None:
        at_s = CALM_S + start * (options.seconds - CALM_S - TAIL_S)
        await asyncio.sleep(zero_s + at_s - time.monotonic())
        await story(device, context)

    random, processes = Random(options.seed), ceil(options.rate / RATE_PER_PROCESS)
    fog = [device for device in devices if device.row["kind"] == "fog"]
    experts = by_demand([device for device in devices if device not in fog], record, asked)
    popular = [context for context, _ in asked.most_common(30)]
    shares = []
    for n in range(processes):
        nodes = {device.name: device.row for device in devices[n::processes]}
        questions = [question for question in record.questions if question.device in nodes]
        shares.append((list(nodes.values()), msgspec.msgpack.encode(questions)))
    zero_s, loop = time.monotonic() + 6, asyncio.get_running_loop()
    with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
        apps = [loop.run_in_executor(pool, load.play, *share, zero_s) for share in shares]
        parts = faults.cast(fog, experts, random)
        await attempt(record, *(tell(*part, random.choice(popular)) for part in parts))
        played = await asyncio.gather(*apps)
    record.worst_lag_s = max(lag_s for _, lag_s in played)
    record.questions = [
        question
        for questions, _ in played
        for question in msgspec.msgpack.decode(questions, type=list[Question])
    ]


def to_the_letter(devices: list[Device], world: Path, random: Random) -> list[Awaitable]:
    """Nobody drives in snow at 03:00, so each trial has a context to itself."""
    roads = list(rows(world / "segments.csv"))
    places = {int(road["segment"]): (float(road["x"]), float(road["y"])) for road in roads}
    roads = random.sample(roads, 6)
    phones = [device for device in devices if device.row["kind"] == "phone"]
    contexts = [Context(int(road["segment"]), 3, "snow") for road in roads]
    asker, *others = random.sample([device for device in phones if not device.acknowledged], 7)
    trials = [
        letter.aliases(asker, places),
        letter.http(others[0], contexts[0]),
        letter.commands(others[1], contexts[1]),
        letter.publishing(others[2], asker, contexts[2]),
    ]
    for n, how in enumerate(["erase", "a private area", "share=False"], start=3):
        area = Area(float(roads[n]["x"]), float(roads[n]["y"]), 10)
        trials.append(letter.withdrawal(others[n], asker, contexts[n], how, area))
    return trials


async def audit(world: Path, run: Path, options: argparse.Namespace) -> Record:
    record = Record(read_questions(world, Random(options.seed)))
    asked = Counter(question.context for question in record.questions)
    stored, contexts = read_history(world, asked)
    roads = world / "segments.csv"
    with lab_up(world, run) as nodes:
        devices = [
            Device(n, record, stored[n["device"]], contexts[n["device"]], roads) for n in nodes
        ]
        try:
            say("asking each device what it offers")
            for first in range(0, len(devices), 10):
                await asyncio.gather(*(d.survey(-inf, -inf) for d in devices[first : first + 10]))
            say("asking while nodes fail")
            await under_load(devices, record, asked, options)
            say("trying the API and the disks")
            trials = to_the_letter(devices, world, Random(options.seed))
            await attempt(record, *trials, pair(run.parent / "pair", record))
            await attempt(record, *(device.check_disk() for device in devices))
        finally:
            await asyncio.gather(*(device.close() for device in devices))
    return record


def say(text: str) -> None:
    print(time.strftime("%H:%M:%S"), text, file=sys.stderr)


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit", description=__doc__)
    parser.add_argument("--devices", type=int, default=60)
    parser.add_argument("--rate", type=int, default=600)
    parser.add_argument("--seconds", type=int, default=70)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder for the world, run and record")
    parser.add_argument("--fog", type=int, help="by default one device in 50, and at least 5")
    options = parser.parse_args()
    if options.devices < 30 or options.seconds < CALM_S + TAIL_S + 10 or options.rate < 1:
        parser.error("the faults need at least 30 devices, 50 seconds and 1 question a second")
    limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (min(limit, 8 * options.devices + 1024), limit))
    gc.disable()  # a full collection of a million records would delay the faults
    with tempfile.TemporaryDirectory(prefix="hivewise-audit-") as scratch:
        folder = (options.keep or Path(scratch)).resolve()
        sizes = [f"--{key}={vars(options)[key]}" for key in ("devices", "rate", "seconds", "seed")]
        fog = options.fog or max(5, options.devices // 50)
        hivewise("lab", "generate", "rush-hour", folder / "world", *sizes, f"--fog={fog}")
        record = uvloop.run(audit(folder / "world", folder / "run", options))
        if options.keep:
            (folder / "record.msgpack").write_bytes(msgspec.msgpack.encode(record))
    verdicts, measures = judge(record)
    print(verdicts)
    print(*(f"{name:30}{round(value, 4):,}" for name, value in measures.items()), sep="\n")
    for late in late_replies(verdicts)[:LATE_SHOWN]:
        print(late)
    sys.exit(bool(verdicts.failures))


if __name__ == "__main__":
    main()
