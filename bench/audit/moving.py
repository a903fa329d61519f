"""The ordeal in which a drill's network moves from an earlier release, in the guide's order."""

import asyncio
import shutil
import sys
import time
from signal import SIGKILL, SIGSTOP, SIGTERM

from bench.audit.city import Device
from bench.audit.network import AT_ONCE, Network
from bench.audit.record import Cut

BETWEEN_S = 30


async def upgrade(network: Network) -> None:
    """The releases do not link, so the record has a cut between them. One seed moves last."""

    async def start(device: Device) -> None:
        await asyncio.to_thread(device.process.wait)  # it answers until it has left
        from_s = time.monotonic()
        await device.start()
        await network.settle(device, from_s)

    async def open_app(phone: Device) -> None:
        async with turns:
            from_s = time.monotonic()
            async with network.holding([phone]):
                await network.settle(phone, from_s)

    record, turns, moved = network.record, asyncio.Semaphore(AT_ONCE), Cut(set(), 0)
    await network.ca("publish")
    for box in network.boxes:
        shutil.copy(network.authority / "revoked.pem", box.config.parent / "credentials")
    last = network.boxes[::4][: len(network.boxes) // 4]
    for awake, asleep in (
        ([box for box in network.boxes if box not in last], []),
        (network.askers[1:], network.phones),
        (network.askers[:1] + last, []),
    ):
        async with network.locking(asleep):
            for phone in asleep:
                if phone.asleep == SIGSTOP:
                    phone.process.kill()
                phone.asleep, phone.python = SIGKILL, sys.executable
            for device in awake:
                device.strike(SIGTERM)
                device.python = sys.executable
            moved.to_s = time.monotonic()
            moved = Cut(moved.names | {device.name for device in awake + asleep}, moved.to_s)
            record.cuts.append(moved)
        await asyncio.gather(*map(start, awake), *map(open_app, asleep))
        await asyncio.sleep(BETWEEN_S)
    moved.to_s = time.monotonic()
