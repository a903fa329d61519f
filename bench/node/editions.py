"""What a large map costs real nodes: a phone's start, and a new edition while apps keep asking.

    python -m bench.node.editions [--segments N]

Two boxes and a phone, each a process on loopback. It exits with 1 if any reply was late, labelled
or another road's time. Memory is read from /proc, so it needs Linux.
"""

import argparse
import asyncio
import re
import shutil
import subprocess
import sys
import time
from collections import Counter
from itertools import cycle
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory

from hivewise.api.questions import DEADLINE_MS
from hivewise.node.folder import Folder
from tests.client.town import Town, eventually, http, trips
from tests.editions.publishing import all_hold, vouched, write_map

ASKS_A_SECOND = 100
"""At each node."""


def snake(count):
    side, draw = int(count**0.5), Random(2).randrange
    for n in range(count):
        row, column = divmod(n, side)
        x = 100 * (side - 1 - column if row % 2 else column)
        yield n, (n, n + 1, x + draw(20), 100 * row + draw(20), draw(90, 140), 9)


def command(*words):
    subprocess.run([sys.executable, "-m", "hivewise", *words], check=True, capture_output=True)


def memory(process):
    text = Path(f"/proc/{process.pid}/status").read_text()
    sizes = (re.search(rf"{key}:\s*(\d+)", text)[1] for key in ("VmRSS", "RssAnon", "VmHWM"))
    return "{} MB ({} MB not from files), peak {} MB".format(*(int(kb) >> 10 for kb in sizes))


async def start(town, what, config):
    began = time.monotonic()
    process, client = await town.spawn(config)

    async def ready():
        return (await client.status()).ready

    await eventually(ready)
    ticks = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
    took = f"{time.monotonic() - began:.2f} s ({sum(map(int, ticks)) / 100} s of processor)"
    print(f"{what}: ready in {took}, {memory(process)}", flush=True)
    return process, client


async def keep_asking(data, truth, replies):
    """Over plain HTTP, since the Python client would hide a late node behind its own refusal."""

    async def ask(road, due):
        _, reply = await http(f"{url}/v1/ask?segment={road}&time=08:10&weather=rain", token=token)
        is_right = abs(reply.get("seconds", 0) / truth[road] - 1) < 0.02
        verdict = reply.get("reason") or ("good" if is_right else "wrong")
        replies.append((1000 * (time.monotonic() - due), verdict))

    url, token, due = Folder(data).url(), Folder(data).read_token(), time.monotonic()
    async with asyncio.TaskGroup() as group:
        for road in cycle(truth):
            await asyncio.sleep((due := due + 1 / ASKS_A_SECOND) - time.monotonic())
            group.create_task(ask(road, due))


async def measure(town, segments):
    roads, ca = dict(snake(segments)), town.authority.folder
    csv = write_map(town, "segments.csv", roads)
    added = {
        segments + n: (n, -1 - n, roads[n][2], roads[n][3] + 50, 40, 5)
        for n in range(0, segments, 100)
    }
    new_csv = write_map(town, "new.csv", roads | added)
    del roads
    old, new, shipped = (town.folder / name for name in ("old.map", "new.map", "shipped"))
    command("map", "build", csv, "--out", old)
    command("map", "build", new_csv, "--out", new, "--after", old)
    command("ca", "publish", ca, "--map", old)
    shutil.copy(ca / "edition", shipped)
    print(*(f"{path.name} {path.stat().st_size / 1e6:.1f} MB;" for path in (csv, old, shipped)))

    for name in ("box", "other"):
        town.configure(name)
    (town.folder / "box/credentials/revoked.pem").write_bytes(town.authority.revocations())
    _, box = await start(town, "box, CSV", town.configure("box"))
    join = {"seeds": ((await box.status()).advertised,), "made_up_trips": True, "capacity": 1000}
    _, other = await start(
        town, "box, built map", town.configure("other", **join, kind="fog", map=old)
    )
    await box.init()
    for name, source in (("csv", csv), ("edition", shipped), ("built", old)):
        for run in ("first", "second"):
            config = town.configure(name, **join, map=source)
            process, _ = await start(town, f"phone, {name}, {run} start", config)
            process.terminate()
            process.wait()
    process, phone = await town.spawn(config)
    truth = {road: 10 + n % 19 for n, road in enumerate(range(1, segments, segments // 500))}
    await phone.observe([trip for road, seconds in truth.items() for trip in trips(road, seconds)])
    for road in truth:
        for client in (box, other, phone):
            await vouched(client, road, within_s=400)

    command("ca", "publish", ca, "--map", new)
    shutil.copy(ca / "edition", town.folder / "box/credentials")
    replies, began = [], time.monotonic()
    folders = [town.folder / name / "data" for name in ("box", "other", "built")]
    load = [asyncio.create_task(keep_asking(data, truth, replies)) for data in folders]
    await all_hold((await box.reload()).edition, other, phone)
    fetched = (await phone.status()).counters["map_bytes_fetched"]
    print(
        f"1% more roads: all had it in {time.monotonic() - began:.1f} s; fetched {fetched:,} bytes"
    )
    await asyncio.sleep(5)
    for task in load:
        task.cancel()
    worst_ms, verdicts = max(replies)[0], Counter(verdict for _, verdict in replies)
    print(f"{len(replies)} replies: slowest {worst_ms:.0f} ms, {dict(verdicts)}")
    print(f"the phone afterwards: {memory(process)}")
    return worst_ms > DEADLINE_MS or set(verdicts) != {"good"}


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--segments", type=int, default=500_000)
    with TemporaryDirectory() as folder:
        town = Town(Path(folder))
        async with town.closing:
            return await measure(town, parser.parse_args().segments)


if __name__ == "__main__":
    sys.exit(asyncio.run(main()))
