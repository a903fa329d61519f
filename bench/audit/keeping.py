"""Ordeals for what keepers hold: conversions, merges, full disks and moving zones."""

import asyncio
import subprocess
import sys
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from itertools import chain, product
from math import inf
from signal import SIGKILL, SIGTERM

from bench.audit.city import Device
from bench.audit.fleet import Fleet, Version
from bench.audit.network import CONTEXTS, ROADS, Network
from bench.audit.ordeals import come_back, late_box, retire
from bench.audit.record import NEWS_S, Context
from bench.audit.takebacks import take, withdraw

SERVED_WITHIN_S = 45.0
ERASERS = 2


@asynccontextmanager
async def erases_under_way(network: Network) -> AsyncIterator[None]:
    """Riders erase the road on which they are surest, so that its return would show."""

    async def keep_erasing() -> None:
        while not over.is_set():
            async with network.holding([phone := network.random.choice(network.phones)]):
                if offers := network.record.surveys[phone.name][-1].offers:
                    surest = max(offers, key=lambda context: offers[context].confidence)
                    await withdraw(network, phone, "erase", surest.segment)
                    await network.expect_receipt(phone)
            await asyncio.sleep(2)

    over = asyncio.Event()
    erasers = asyncio.gather(*(keep_erasing() for _ in range(ERASERS)))
    try:
        yield
    finally:
        over.set()
        await erasers


async def switch_off(network: Network) -> None:
    """Phones deposit enough to make conversions and merges take a while, and never run again."""

    async def deposit(phone: Device) -> None:
        async with network.holding([phone]):
            from_s, every = time.monotonic(), product(ROADS, range(0, 24, 2), ["clear", "snow"])
            await phone.send([t for one in every for t in phone.trips(Context(*one), 3, 60)])
            await asyncio.sleep(3)
            await network.settle(phone, from_s)
        phone.process.kill()
        phone.asleep = SIGKILL

    await asyncio.gather(*map(deposit, take(network, 4)))


async def kill_as_it_writes(network: Network, box: Device, times: int) -> None:
    """Each start ends within moments of a change to its deposits. The last start is let be."""

    def state() -> object:
        with suppress(FileNotFoundError):
            return [(f.name, f.stat().st_size) for f in sorted(box.data.glob("deposits*"))]

    def kill(changes: int) -> None:
        last, due_s = state(), time.monotonic() + 12
        box.launch()
        while changes and time.monotonic() < due_s:
            time.sleep(0.002)
            changes, last = changes - ((now := state()) != last), now
        box.process.kill()
        network.record.count("kills with no write" if changes else "kills as a box writes")

    from_s = time.monotonic()
    for _ in range(times):
        await asyncio.to_thread(kill, network.random.randint(1, 5))
    await box.start()
    network.record.surveys[box.name][-1].from_s = from_s  # the killed runs may have answered


async def killed_upgrade(network: Network) -> None:
    """Only the boxes and one asker move. The other phones run on with the earlier release."""
    async with network.holding(moved := [*network.boxes, network.askers[0]]):
        for device in moved:
            device.strike(network.random.choice([SIGTERM, SIGKILL]))
            device.python = sys.executable
        await asyncio.gather(*(asyncio.to_thread(device.process.wait) for device in moved))
        await asyncio.gather(*(kill_as_it_writes(network, box, 3) for box in network.boxes))
        await moved[-1].start()
    await network.ca("publish", "--boxes-upgraded")
    await network.publish(network.boxes[0])


async def killed_merges(network: Network) -> None:
    """A third of the boxes have much to fetch, from an empty disk or an old one."""

    async def refill(box: Device) -> None:
        async with network.holding([box]):
            box.strike(SIGKILL)
            await asyncio.to_thread(box.process.wait)
            if box in network.backups and network.random.random() < 0.5:
                box.restore(network.backups[box])
            else:
                box.wipe()
            await kill_as_it_writes(network, box, 3)

    boxes = network.random.sample(network.boxes, min(len(network.boxes) // 3, 6))
    async with erases_under_way(network):
        await asyncio.gather(*map(refill, boxes))


async def full_disks(network: Network) -> None:
    """Two boxes move to small disks, which fill. Run the drill under `unshare --mount`."""

    async def fill(box: Device) -> None:
        async with network.holding([box]):
            box.strike(SIGTERM)
            await asyncio.to_thread(box.process.wait)
            moved = box.data.parent / "small"
            moved.mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m", "none", moved], check=True)
            subprocess.run(["mv", box.data, moved], check=True)
            box.data.symlink_to(moved / box.data.name)
            await box.start()
        await asyncio.sleep(20)
        with suppress(OSError), (moved / "filler").open("wb", buffering=0) as filler:
            while True:
                filler.write(bytes(4096))

    boxes = network.boxes[-2:]
    await asyncio.gather(*map(fill, boxes))
    async with erases_under_way(network):
        await asyncio.sleep(25)
        async with network.holding(boxes[:1]):
            await come_back(network, boxes[0], "own", 1)
        await asyncio.sleep(15)


async def make_room(network: Network) -> None:
    for filler in network.folder.glob("*/small/filler"):
        filler.unlink()


async def erases(network: Network) -> None:
    async with erases_under_way(network):
        await asyncio.sleep(15)


async def growth(network: Network) -> None:
    """Three boxes come one at a time, the other late ones at once, and then one is retired."""
    async with erases_under_way(network):
        for _ in range(3):
            await late_box(network)
            await asyncio.sleep(8)
        boxes = [network.install(network.late.pop(0)) for _ in list(network.late)]
        for box in boxes:
            await network.enrol(box.name)
        await asyncio.gather(*(box.start() for box in boxes))
        await asyncio.sleep(10)
        await retire(network)
        await asyncio.sleep(10)


async def troubled_growth(network: Network) -> None:
    """Some boxes miss the new lists, and the first three, which stay, lose their disks in turn."""

    async def trouble(boxes: list[Device]) -> None:
        for box in boxes[:3]:
            cut = asyncio.create_task(network.cut(network.random.sample(boxes[3:], 3), 17))
            await asyncio.sleep(network.random.uniform(2, 12))
            async with network.holding([box]):
                await come_back(network, box, network.random.choice(["old", "empty"]), 0.5)
            await cut

    await asyncio.gather(trouble(list(network.boxes)), growth(network))


async def wiped_heirs(network: Network) -> None:
    """A third of the boxes lose their disks within a second of a new list."""

    async def wipe(box: Device) -> None:
        async with network.holding([box]):
            await asyncio.sleep(network.random.random())
            await come_back(network, box, network.random.choice(["old", "empty", "empty"]), 2)

    async with erases_under_way(network):
        boxes = network.random.sample(network.boxes, len(network.boxes) // 3)
        await late_box(network)
        await asyncio.gather(*map(wipe, boxes))


def _standing(network: Network) -> dict[Context, list[Version]]:
    """The sleepers' present answers that have had a receipt for long enough."""
    before_s, sleepers = time.monotonic() - NEWS_S, network.record.sleepers
    return {
        context: [
            one
            for one in versions
            if one.device in sleepers and one.to_s == inf and min(one.receipts_s) < before_s
        ]
        for context, versions in Fleet(network.record).versions.items()
    }


async def count_deposits(network: Network) -> None:
    """A label excuses a lost deposit to the judge. Here each must be on disks, and be served."""
    record, due_s = network.record, time.monotonic() + SERVED_WITHIN_S
    async with network.locking(network.phones):
        standing = _standing(network)
        files = [(box.data / "deposits").read_bytes() for box in network.boxes]
        tags = {one.offer.model_version % (1 << 48): one for one in chain(*standing.values())}
        copies = Counter()
        for tag, one in tags.items():
            found = sum(tag.to_bytes(6, "little") in f or tag.to_bytes(6) in f for f in files)
            record.expect("deposits: one with a receipt is on two disks", found >= 2, (found, one))
            copies[found] += 1
            await asyncio.sleep(0)
        print("deposited answers, by copies:", sorted(copies.items()), file=sys.stderr)
        for context in CONTEXTS + [Context(road, 8, "snow") for road in ROADS]:
            best = max((one.offer.confidence for one in standing.get(context, [])), default=0)
            while True:
                reply = await network.ask(network.random.choice(network.askers), context)
                served = (reply.confidence or 0) >= 0.9 * best or reply.reason == "disputed"
                if served or time.monotonic() > due_s:
                    break
                await asyncio.sleep(0.3)
            record.expect("deposits: the best with a receipt is served", served, (best, reply))


ALL = {
    ordeal.__name__: ordeal
    for ordeal in (
        *(switch_off, killed_upgrade, killed_merges, full_disks, make_room),
        *(erases, growth, troubled_growth, wiped_heirs, count_deposits),
    )
}
