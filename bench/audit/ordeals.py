"""What a drill does to its network. Each ordeal ends with every device back, or out for good."""

import asyncio
import shutil
import time
from contextlib import suppress
from itertools import product
from signal import SIGKILL, SIGSTOP

from bench.audit.city import Device
from bench.audit.network import CONTEXTS, ROADS, Network
from bench.audit.record import NEWS_S, Ban, Context
from hivewise import Area, Unavailable


async def _return(network: Network, device: Device, disk: str, down_s: float) -> None:
    """It comes back with its `own` disk, an `old` one, an `empty` one, or a `new` key too."""
    device.strike(SIGKILL)
    await asyncio.sleep(down_s)
    if disk in ("empty", "new"):
        device.wipe()
    if disk == "new":
        await network.ca("revoke", device.name, "--keep-seat")
        await network.enrol(device.name)
        network.backups.pop(device, None)
    if disk == "old" and device in network.backups:
        device.restore(network.backups[device])
    await device.start()
    from_s = time.monotonic()
    if disk == "old":
        await device.client.control(share=True)  # as the guide says
    elif disk != "own":
        await network.furnish(device)
        await asyncio.sleep(2)
    await device.survey(from_s, time.monotonic())


async def _return_all(network: Network, devices: list[Device], *disks: str, down_s: float) -> None:
    choice = network.random.choice
    async with network.holding(devices):
        await asyncio.gather(
            *(_return(network, d, choice(disks), down_s * choice([1, 1, 2])) for d in devices)
        )


def _some(network: Network, boxes: int, phones: int) -> list[Device]:
    sample = network.random.sample
    return sample(network.boxes, boxes) + sample(network.phones, phones)


async def crashes(network: Network) -> None:
    await _return_all(network, _some(network, 2, 4), "own", down_s=network.random.choice([0.5, 6]))


async def busy_starts(network: Network) -> None:
    async def restart(device: Device) -> None:
        async with network.holding([device]):
            device.strike(SIGKILL)
            await asyncio.sleep(0.5)
            await device.start(busy_s=12)

    await asyncio.gather(*map(restart, _some(network, 2, 1)))


async def pauses(network: Network) -> None:
    async def pause(device: Device, seconds: float) -> None:
        async with network.holding([device]):
            device.strike(SIGSTOP)
            await asyncio.sleep(seconds)
            device.resume()

    choice = network.random.choice
    await asyncio.gather(*(pause(d, choice([2, 6, 12, 25])) for d in _some(network, 3, 5)))


async def empty_disks(network: Network) -> None:
    await _return_all(network, _some(network, 2, 2), "empty", "new", down_s=1)


async def old_disks(network: Network) -> None:
    await _return_all(network, _some(network, 3, 0), "old", down_s=1)


async def blackout(network: Network) -> None:
    await _return_all(network, network.boxes, "own", "own", "old", down_s=3)


async def cut(network: Network) -> None:
    random = network.random
    await network.cut(_some(network, random.randint(0, 3), 9), random.choice([8, 15, 40]))


async def one_way_cut(network: Network) -> None:
    random = network.random
    apart = _some(network, random.randint(1, 3), 9)
    await network.cut(apart, random.choice([8, 15, 40]), random.choice(["in", "out"]))


async def partial_cut(network: Network) -> None:
    """Some reach the rest only through two boxes, so that all stay reachable."""
    boxes = [box.name for box in _some(network, len(network.boxes), 0)][2:]
    phones = [phone.name for phone in _some(network, 0, 12)]
    await network.block([*product(phones, boxes), *product(boxes[:2], boxes[2:])], 40)


async def short_cuts(network: Network) -> None:
    random = network.random
    apart = _some(network, random.randint(0, 2), 9)
    for _ in range(6):
        await network.cut(apart, random.uniform(2, 6))
        await asyncio.sleep(random.uniform(0.3, 3))


async def new_map(network: Network) -> None:
    """New zones move the others along the ring. The devices load the map in any order."""
    with (network.folder / "segments.csv").open("a") as file:
        file.writelines(f"{n},{2 * n},{2 * n + 1},{100 * n},750,400,30\n" for n in range(30, 60))
    for device in _some(network, len(network.boxes), len(network.phones)):
        async with network.holding([device]):
            from_s = time.monotonic()
            network.record.events_s.append(from_s)
            await device.client.reload()
            await device.survey(from_s, time.monotonic())
        await asyncio.sleep(network.random.choice([0, 0, 3]))


async def two_cuts(network: Network) -> None:
    async def second() -> None:
        await asyncio.sleep(12)
        await network.cut(_some(network, 2, 8), 30)

    await asyncio.gather(network.cut(_some(network, 3, 10), 28), second())


async def amnesia(network: Network) -> None:
    """Experts are cut off, and then the hubs and askers that remember them lose their disks."""
    apart = _some(network, network.random.randint(0, 2), 9)
    others = [box for box in network.boxes if box not in apart]

    async def forget() -> None:
        await asyncio.sleep(4)
        askers = [phone for phone in network.phones if phone not in apart][:3]
        for group in others[::2], others[1::2] + askers:
            await _return_all(network, group, "empty", "old", "own", down_s=0.5)
            await asyncio.sleep(5)

    await asyncio.gather(network.cut(apart, 55), forget())


async def torn_writes(network: Network) -> None:
    """A kill among a stream of writes. The one in flight is sent again, as an app would."""

    async def tear(device: Device, context: Context, after_s: float) -> None:
        async with network.holding([device]):
            asyncio.get_running_loop().call_later(after_s, device.strike, SIGKILL)
            with suppress(Unavailable):
                while True:
                    await device.send(trips := device.trips(context, 5, 60))
            await asyncio.sleep(after_s + 0.5)
            await device.start(unanswered=trips)

    unasked = Context(1, 22, "snow")
    await asyncio.gather(*(tear(d, unasked, network.random.random()) for d in _some(network, 1, 4)))


async def late_box(network: Network) -> None:
    box = await network.install(network.late.pop(0))
    async with network.holding([box]):
        await box.start()


async def retire(network: Network) -> None:
    """The box goes on running, and is not one of the first, which are seeds and askers."""
    box = network.boxes.pop(network.random.randrange(3, len(network.boxes)))
    await network.ca("retire", box.name)
    network.record.spells[box.name][-1].to_s = time.monotonic()
    network.record.events_s.append(time.monotonic())
    await network.publish(network.random.choice(network.boxes))


async def revoke(network: Network) -> None:
    """One hub is told. The phone goes on asking, and later restarts."""
    phone = network.phones.pop(network.random.randrange(1, 10))
    async with network.holding([phone]):
        await network.ca("revoke", phone.name)
        network.record.spells[phone.name][-1].to_s = time.monotonic()
        network.record.events_s.append(time.monotonic())
        await network.publish(network.random.choice(network.boxes))
        network.record.bans.append(Ban(phone.name, None, time.monotonic() + NEWS_S))
        await asyncio.sleep(NEWS_S + 2)


async def controls(network: Network) -> None:
    """A rider withdraws a road, and then files from before that are put back."""

    async def undo(phone: Device, how: str, restored: str, clock: str) -> None:
        network.phones.remove(phone)
        async with network.holding([phone]):
            home = phone.config.parent
            shutil.copytree(home / "credentials", home / "old-credentials")
            backup = await phone.back_up_frozen()
            offers = network.record.surveys[phone.name][-1].offers
            road = max(set(CONTEXTS) & set(offers), key=lambda c: offers[c].confidence).segment
            from_s = time.monotonic()
            if how == "erase":
                await phone.client.erase(segments=[road])
            elif how == "private":
                await phone.client.set_private_areas([Area(*ROADS[road], 100)])
            else:
                await phone.client.control(share=False)
            network.record.bans.append(Ban(phone.name, road, time.monotonic() + NEWS_S))
            await phone.survey(from_s, time.monotonic())
            await asyncio.sleep(NEWS_S + 2)
            phone.strike(SIGKILL)
            await asyncio.sleep(0.5)
            if restored == "store":
                for path in phone.data.glob("observations.db*"):
                    path.unlink()
                for path in backup[0].glob("observations.db*"):
                    shutil.copy(path, phone.data)
                if how == "erase":
                    kept = [trip for trip in phone.acknowledged if trip.segment != road]
                    phone.stored, phone.acknowledged = len(kept), kept
            else:
                phone.restore(backup)
            if restored == "both":
                shutil.rmtree(home / "credentials")
                shutil.copytree(home / "old-credentials", home / "credentials")
            if network.faketime:
                phone.environment = {"LD_PRELOAD": network.faketime, "FAKETIME": clock}
                phone.environment |= {"FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
            await phone.start()
            await asyncio.sleep(3)
            shown = [one for one in await phone.client.shared() if one.segment == road]
            network.record.expect("restores: a control outlasts one", not shown, (how, restored))

    random, kinds = network.random, ["store", "data", "both"]
    phones = random.sample([phone for phone in network.phones if phone.name[-1] != "0"], 3)
    hows, clocks = (random.sample(of, 3) for of in (["erase", "private", "share"], _CLOCKS))
    await asyncio.gather(*map(undo, phones, hows, kinds, clocks))


_CLOCKS = ["-1m", "-20m", "-50m"]
"""None is ahead: the kernel's stamps on packets are not faked, so all would seem long overdue."""
ALL = {
    ordeal.__name__: ordeal
    for ordeal in (
        *(crashes, pauses, empty_disks, old_disks, blackout, cut, two_cuts, amnesia),
        *(torn_writes, late_box, retire, revoke, controls),
        *(busy_starts, one_way_cut, partial_cut, short_cuts, new_map),
    )
}
