"""A network with 2-minute certificates runs under load, through outages of its enrolment service.

    python -m bench.enrolment.unattended [--minutes 20] [--outage-s 60]

Each phone alone knows some roads. Half of the phones ask all the time, as do the boxes, and the
others rest between questions. The service's only copy is killed three times. It exits with 1 if any
reply was refused or wrong. An outage of 150 s, which no certificate outlasts, shows that it can.
"""

import argparse
import asyncio
import re
import sys
import time
from collections import Counter
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from hivewise.node.folder import Folder
from tests.client.town import http, trips
from tests.editions.publishing import vouched
from tests.enrolment.served import ServedTown

BOXES, PHONES, LIFE_S = 4, 12, 120
BUSY_GAP_S, RESTING_GAP_S = 0.02, 45.0
TRUTH = {road: 10.0 + road % 19 for road in range(1, 97)}


async def keep_asking(name, client, gap_s, replies):
    async def ask(road, due):
        reply = await client.ask(road, "08:10", "rain")
        if reply.outcome == "refusal":
            verdict = f"refused: {reply.reason}"
        elif abs(reply.seconds / TRUTH[road] - 1) > 0.02:
            verdict = "wrong"
        else:
            verdict = f"labelled: {reply.reason}" if reply.reason else "good"
        replies.append((time.monotonic() - due, due, verdict))

    random, due = Random(name), time.monotonic()
    async with asyncio.TaskGroup() as group:
        while True:
            due += random.expovariate(1 / gap_s)
            await asyncio.sleep(due - time.monotonic())
            (road,) = random.choices(list(TRUTH), [1 / road for road in TRUTH])
            group.create_task(ask(road, due))


async def wire_events(data):
    _, text = await http(f"{Folder(data).url()}/metrics", token=Folder(data).read_token())
    found = re.findall(r'^hivewise_wire_events_total\{\w+="(\w+)"\} (.*)', text, flags=re.M)
    return Counter({event: int(float(count)) for event, count in found})


async def measure(town, seconds, outage_s):
    await town.set_up(*(f"box-{n}" for n in range(BOXES)))
    service = await town.serve()
    started = await asyncio.gather(*map(town.run, town.boxes))
    nodes = {name: client for name, (_, client) in zip(town.boxes, started, strict=True)}
    for n in range(PHONES):
        _, nodes[f"phone-{n}"] = await town.install(f"phone-{n}")
        own = [trip for road in TRUTH if road % PHONES == n for trip in trips(road, TRUTH[road])]
        await nodes[f"phone-{n}"].observe(own)
    for road in TRUTH:
        await vouched(nodes["box-0"], road, within_s=200)

    replies, began, load = [], time.monotonic(), []
    for n, (name, client) in enumerate(nodes.items()):
        gap_s = BUSY_GAP_S if n < BOXES + PHONES // 2 else RESTING_GAP_S
        load.append(asyncio.create_task(keep_asking(name, client, gap_s, replies)))
    for share in (0.2, 0.47, 0.76):  # each at another point between two renewals
        await asyncio.sleep(began + share * seconds - time.monotonic())
        service.kill()
        await asyncio.sleep(outage_s)
        service = await town.serve()
    await asyncio.sleep(began + seconds - time.monotonic())
    for task in load:
        if not task.cancel():
            task.result()

    verdicts, times = Counter(each[2] for each in replies), sorted(each[0] for each in replies)
    print(f"{len(replies):,} replies in {time.monotonic() - began:.0f} s: {dict(verdicts)}")
    print(f"p99 {1000 * times[len(times) * 99 // 100]:.0f} ms, slowest {1000 * times[-1]:.0f} ms")
    bad = Counter(int(at - began) // 10 * 10 for _, at, verdict in replies if verdict != "good")
    print(f"not good, by the second: {dict(sorted(bad.items()))}")
    events = sum([await wire_events(town.folder / name / "data") for name in nodes], Counter())
    print(f"on the wire: {dict(events)}")
    return any(verdict.startswith(("refused", "wrong")) for verdict in verdicts)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--minutes", type=float, default=20)
    parser.add_argument("--outage-s", type=float, default=60)
    options = parser.parse_args()
    with TemporaryDirectory() as folder:
        town = ServedTown(Path(folder), LIFE_S)
        async with town.closing:
            return await measure(town, 60 * options.minutes, options.outage_s)


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
