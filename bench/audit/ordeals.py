"""What a drill does to its network. Each ordeal ends with every device back, or out for good."""

import asyncio
import time
from contextlib import suppress
from itertools import product
from signal import SIGKILL, SIGSTOP

from bench.audit.city import Device, hivewise
from bench.audit.network import CLOCKS, CONTEXTS, Network
from bench.audit.record import Context
from hivewise import Unavailable


async def come_back(network: Network, device: Device, disk: str, down_s: float) -> None:
    """It comes back with its `own` disk, an `old` one, an `empty` one, or a `new` key too."""
    device.strike(SIGKILL)
    await asyncio.sleep(down_s)
    if disk in ("empty", "new"):
        device.wipe()
    if disk == "new":
        await network.ca("revoke", device.name)
        if device in network.boxes:
            await network.ca("retire", device.name, "--switched-off")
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
    if disk != "own":
        await asyncio.sleep(2)
    await device.survey(from_s, time.monotonic())


async def _return_all(network: Network, devices: list[Device], *disks: str, down_s: float) -> None:
    choice = network.random.choice
    async with network.holding(devices):
        await asyncio.gather(
            *(come_back(network, d, choice(disks), down_s * choice([1, 1, 2])) for d in devices)
        )


def _some(network: Network, boxes: int, phones: int) -> list[Device]:
    sample = network.random.sample
    askers = sample(network.askers, phones > 5)
    return sample(network.boxes, boxes) + sample(network.phones, phones) + askers


def _share(network: Network, *shares: float) -> int:
    return round(network.random.choice(shares) * len(network.boxes))


async def back_up(network: Network) -> None:
    """What later ordeals put back as old disks."""
    for box in network.boxes:
        async with network.holding([box]):
            network.backups[box] = await box.back_up_frozen()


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
    await _return_all(network, _some(network, _share(network, 0.3), 0), "empty", "new", down_s=1)


async def old_disks(network: Network) -> None:
    await _return_all(network, _some(network, _share(network, 0.4), 0), "old", down_s=1)


async def blackout(network: Network) -> None:
    await _return_all(network, network.boxes, "own", down_s=3)


async def bad_blackout(network: Network) -> None:
    await _return_all(network, network.boxes, "own", "own", "own", "old", "empty", down_s=3)


async def lost_disks(network: Network) -> None:
    """No keeper is left that knows what is missing, until the operator gives it up."""
    await _return_all(network, network.boxes, "old", "empty", down_s=3)
    await asyncio.sleep(150)
    await declare_lost(network)


async def declare_lost(network: Network) -> None:
    """It runs the commands that the boxes' warnings give."""
    statuses = await asyncio.gather(*(box.client.status() for box in network.boxes))
    if told := [status for status in statuses if "ca lost" in str(status.warnings)]:
        network.record.count("boxes with zones declared lost", len(told))
        asked = "fleet", "--json", "--config", network.random.choice(network.boxes).config
        fleet = network.authority.parent / "fleet.json"
        fleet.write_text(await asyncio.to_thread(hivewise, *asked), encoding="utf-8")
        await network.ca("lost", "--fleet", fleet)
        network.record.losses_s.append(time.monotonic())
        await network.publish(network.random.choice(network.boxes))
    await asyncio.sleep(15)
    replies = [await network.ask(network.askers[0], context) for context in CONTEXTS[::5]]
    left = [reply for reply in replies if reply.reason == "catching_up"]
    network.record.expect("operating: `ca lost` ends the labels", not left, (len(left), left[:1]))
    async with network.holding(phones := _some(network, 0, 5)):
        await asyncio.sleep(25)  # long enough for their lost deposits to call for labels
        await asyncio.gather(*(network.settle(phone, time.monotonic()) for phone in phones))


async def outage(network: Network) -> None:
    await _return_all(network, _some(network, _share(network, 0.3), 0), "own", down_s=15)


async def cut(network: Network) -> None:
    await network.cut(_some(network, _share(network, 0.25, 0.4, 0.5), 9), 40)


async def set_clocks(network: Network) -> None:
    """Running or asleep, each device's clock may leap by hours."""
    network.record.events_s.append(time.monotonic())
    for device in network.devices:
        network.set_clock(device.config.parent, network.random.choice(CLOCKS))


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


async def edition(network: Network) -> None:
    """A map with new zones and a new holiday, given to one box. Sleepers hear of neither."""
    old, new, built = (network.folder / name for name in ("segments.csv", "new.csv", "city.map"))
    added = (f"{n},{2 * n},{2 * n + 1},{300 * n},750,400,30\n" for n in range(30, 40))
    new.write_text(old.read_text() + "".join(added))
    calendar = network.folder / "calendar.toml"
    calendar.write_text('time_zone = "UTC"\nweekend = ["sat", "sun"]\nholidays = [2027-12-24]\n')
    last = published if (published := network.authority / "edition").exists() else old
    await asyncio.to_thread(hivewise, "map", "build", new, "--out", built, "--after", last)
    await network.ca("publish", "--map", built, "--calendar", calendar)
    before = (await network.boxes[0].client.status()).edition
    await network.publish(network.random.choice(network.boxes), "edition")
    await asyncio.sleep(30)
    for device in network.boxes + network.askers:
        spread = (await device.client.status()).edition > before
        network.record.expect("editions: one reaches each running node", spread, device.name)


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
        askers = [phone for phone in network.askers if phone not in apart]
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
    box = network.install(network.late.pop(0))
    await network.enrol(box.name)
    async with network.holding([box]):
        await box.start()


async def retire(network: Network) -> None:
    """The box goes on running, and is not one of the first, which are seeds and askers."""
    box = network.boxes.pop(network.random.randrange(3, len(network.boxes)))
    await network.ca("retire", box.name)
    network.record.spells[box.name][-1].to_s = time.monotonic()
    network.record.events_s.append(time.monotonic())
    await network.publish(network.random.choice(network.boxes))


ALL = {
    ordeal.__name__: ordeal
    for ordeal in (
        *(crashes, pauses, empty_disks, old_disks, blackout, cut, two_cuts, amnesia),
        *(torn_writes, late_box, retire, back_up, outage, bad_blackout, lost_disks),
        *(busy_starts, one_way_cut, partial_cut, short_cuts, edition, declare_lost, set_clocks),
    )
}
