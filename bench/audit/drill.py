"""Set a network up by the operator's guide alone, and put it through one ordeal after another."""

import argparse
import asyncio
import sys
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path
from random import Random

import msgspec
import uvloop

from bench.audit import load, ordeals
from bench.audit.__main__ import attempt, say
from bench.audit.judge import judge
from bench.audit.network import CONTEXTS, Network
from bench.audit.record import Question, Record

GAPS_S = 5, 20, 20, 60, 140
"""Between ordeals. The longest lets the labels end, so that the next one can find them missing."""
TAIL_S = 60
LEARN_EVERY_S = 0.6


def draw_questions(askers: list[str], options: argparse.Namespace) -> list[Question]:
    """Two of the askers ask so seldom that they go idle in between."""
    random, questions = Random(options.seed), []
    weights = [1.0] * (len(askers) - 2) + [len(askers) / options.rate / 40] * 2
    for n in range(options.rate * options.seconds):
        asker, context = random.choices(askers, weights)[0], random.choice(CONTEXTS)
        questions.append(Question(n / options.rate, asker, context, http=random.random() < 0.01))
    return questions


async def keep_learning(network: Network, until_s: float) -> None:
    """The best expert keeps changing, so that old knowledge gives poor answers."""
    async with asyncio.TaskGroup() as group:
        while time.monotonic() < until_s:
            group.create_task(attempt(network.record, network.teach_one()))
            await asyncio.sleep(LEARN_EVERY_S)


async def drill(network: Network, options: argparse.Namespace) -> Counter:
    record, random, done = network.record, network.random, Counter()
    await network.found()
    askers = [*network.boxes[:2], *network.phones[: 2 * len(network.phones) // 3]]
    questions = msgspec.msgpack.encode(draw_questions([a.name for a in askers], options))
    zero_s, loop = time.monotonic() + 5, asyncio.get_running_loop()
    end_s, names = zero_s + options.seconds, options.ordeals or list(ordeals.ALL)
    with ProcessPoolExecutor(1, get_context("spawn")) as pool:
        apps = loop.run_in_executor(pool, load.play, [a.row for a in askers], questions, zero_s)
        learning = asyncio.create_task(keep_learning(network, end_s))
        await asyncio.sleep(20)
        for name in names if options.ordeals else random.sample(names, len(names)):
            if name.isdigit():
                await asyncio.sleep(int(name))
            elif time.monotonic() < end_s - TAIL_S:
                say(f"{time.monotonic() - zero_s:4.0f} s: {name}")
                await attempt(record, ordeals.ALL[name](network))
                done[name] += 1
                gap_s = 0 if options.ordeals else random.choice(GAPS_S)
                await asyncio.sleep(min(gap_s, end_s - time.monotonic()))
        await learning
        played, record.worst_lag_s = await apps
    record.questions = msgspec.msgpack.decode(played, type=list[Question])
    await attempt(record, *(device.check_disk() for device in network.devices))
    for log in network.folder.glob("*/restarts.log"):
        record.expect("logs: no node meets an error", "Traceback" not in log.read_text(), log)
    return done


async def run(options: argparse.Namespace) -> tuple[Record, Counter]:
    network = Network(
        options.folder.resolve(),
        options.port,
        Random(options.seed),
        options.faketime,
        options.mobile,
    )
    try:
        return network.record, await drill(network, options)
    finally:
        await network.close()


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit.drill", description=__doc__)
    parser.add_argument("folder", type=Path, help="a new one, for the nodes and the record")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=300)
    parser.add_argument("--seconds", type=int, default=900)
    parser.add_argument("--port", type=int, default=5000, help="the first of 150 free ones")
    parser.add_argument("--mobile", action="store_true", help="idle radios, and NATs that forget")
    parser.add_argument("--faketime", help="libfaketime's path: restored nodes get wrong clocks")
    parser.add_argument(
        "--ordeals", nargs="+", help=f"in this order, or seconds of calm: {' '.join(ordeals.ALL)}"
    )
    options = parser.parse_args()
    record, done = uvloop.run(run(options))
    (options.folder / "record.msgpack").write_bytes(msgspec.msgpack.encode(record))
    verdicts, measures = judge(record)
    print(verdicts, dict(done), dict(record.tally), sep="\n")
    print(*(f"{name:30}{round(value, 4):,}" for name, value in measures.items()), sep="\n")
    sys.exit(bool(verdicts.failures))


if __name__ == "__main__":
    main()
