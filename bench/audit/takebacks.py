"""Ordeals in which deposits are taken back or overtaken, and what boxes' disks hold afterwards."""

import asyncio
import re
import shutil
import time
from contextlib import suppress
from datetime import timedelta
from itertools import chain, product
from signal import SIGCONT, SIGKILL, SIGSTOP

from msgspec.structs import replace

from bench.audit.city import Device
from bench.audit.fleet import Fleet
from bench.audit.network import CONTEXTS, ROADS, SEEDS, Network
from bench.audit.ordeals import back_up, come_back
from bench.audit.record import NEWS_S, Ban, Context, Spell, Survey
from hivewise import Area

CONTROLS = "erase", "private", "suspend", "unshare"
DELETED_WITHIN_S = 60.0


def take(network: Network, count: int) -> list[Device]:
    """Phones that no other story will wake."""
    return [network.phones.pop(network.random.randrange(len(network.phones))) for _ in range(count)]


async def lead(network: Network, phone: Device) -> int:
    """Makes it the best on some road, so that its answer would show if it came back."""
    context = network.random.choice([one for one in CONTEXTS if one not in phone.contexts])
    phone.spread = 0.05
    await phone.learn(context, 40, 60)
    await network.expect_receipt(phone)
    return context.segment


async def withdraw(network: Network, phone: Device, how: str, road: int) -> None:
    from_s = time.monotonic()
    network.record.count(how)
    if how == "erase":
        await phone.client.erase(segments=[road])
        phone.acknowledged = [trip for trip in phone.acknowledged if trip.segment != road]
        phone.stored = len(phone.acknowledged)
    elif how == "private":
        await phone.client.set_private_areas([Area(*ROADS[road], 100)])
    else:
        await phone.client.control(**{"suspended": True} if how == "suspend" else {"share": False})
    await phone.survey(from_s, time.monotonic())


async def withdrawals(network: Network) -> None:
    """Every way to take a deposit back. The phone then gets an old disk, or an empty one.

    The boxes are backed up just before, so that later ordeals' old disks have those deposits.
    """

    async def control(phone: Device, how: str, disk: str) -> None:
        home = phone.config.parent
        shutil.copytree(home / "credentials", home / "old-credentials")
        backup = await phone.back_up_frozen()
        await withdraw(network, phone, how, roads[phone])
        record.expect("receipts: a withdrawal gets one", await phone.receipt(), (phone.name, how))
        record.bans.append(Ban(phone.name, roads[phone], time.monotonic() + NEWS_S))
        await asyncio.sleep(NEWS_S + 2 + 10 * network.random.random())
        phone.strike(SIGKILL)
        await asyncio.sleep(0.5)
        phone.wipe() if disk == "empty" else phone.restore(backup)
        if disk == "both":
            shutil.rmtree(home / "credentials")
            shutil.copytree(home / "old-credentials", home / "credentials")
        await phone.start()
        await asyncio.sleep(3)
        detail = phone.name, how, disk
        record.expect("receipts: a restored or wiped phone gets one", await phone.receipt(), detail)
        shown = [one for one in await phone.client.shared() if one.segment == roads[phone]]
        record.expect("restores: a control outlasts one", not shown, detail)

    async def wipe(phone: Device) -> None:
        await come_back(network, phone, "empty", 0.5)
        got = await phone.receipt()
        record.expect("receipts: a restored or wiped phone gets one", got, phone.name)

    record, cases = network.record, list(product(CONTROLS, ["data", "both", "empty"]))
    wiped, *phones = everyone = take(network, len(cases) + 1)
    async with network.holding(everyone):
        led = await asyncio.gather(*(lead(network, phone) for phone in everyone))
        roads = dict(zip(everyone, led, strict=True))
        await back_up(network)
        stories = (control(phone, *case) for phone, case in zip(phones, cases, strict=True))
        await asyncio.gather(wipe(wiped), *stories)
    await revocations(network)


async def revocations(network: Network) -> None:
    """One phone is revoked in its sleep and wakes later. One is wiped and enrolled again."""
    record, (lost, renewed) = network.record, take(network, 2)
    async with network.holding([lost, renewed]):
        await asyncio.gather(lead(network, lost), lead(network, renewed))
    revoked = [lost] if network.replaces_keys else [lost, renewed]
    for phone in revoked:
        await network.ca("revoke", phone.name)
    record.events_s.append(from_s := time.monotonic())
    await network.publish(network.random.choice(network.boxes))
    told_s = time.monotonic()
    for phone in revoked:
        record.surveys[phone.name].append(Survey(from_s, told_s, {}, told_s))
    record.bans.append(Ban(lost.name, None, told_s + NEWS_S))
    renewed.process.kill()
    await asyncio.sleep(0.5)
    renewed.asleep = SIGKILL
    renewed.wipe()
    await network.enrol(renewed.name)
    async with network.holding([renewed]):
        from_s = time.monotonic()
        await network.furnish(renewed)
        await network.settle(renewed, from_s)
    await asyncio.sleep(told_s + NEWS_S - time.monotonic())
    if lost.asleep != SIGKILL:
        lost.resume()
        for context in CONTEXTS[:10]:
            await network.ask(lost, context)
        lost.sleep(SIGKILL)


async def offline_withdrawals(network: Network) -> None:
    """The rider is told until when it may be served. The phone is killed, and later has signal."""

    async def control(phone: Device, how: str, road: int) -> None:
        await withdraw(network, phone, how, road)
        told = (await phone.client.status()).shared_until
        record.expect("receipts: with none, the rider is told until when", bool(told), how)
        phone.sleep(SIGKILL)
        await cut
        await phone.wake()
        record.expect("receipts: a withdrawal gets one", await phone.receipt(), (phone.name, how))

    record, phones = network.record, take(network, len(CONTROLS))
    async with network.holding(phones):
        roads = await asyncio.gather(*(lead(network, phone) for phone in phones))
        cut = asyncio.create_task(network.cut(phones, 6))
        await asyncio.sleep(0.5)
        await asyncio.gather(*map(control, phones, CONTROLS, roads))


async def withdrawals_in_a_cut(network: Network) -> None:
    """A quarter of the boxes miss them for over 3 minutes, and half of those restart meanwhile."""
    phones = take(network, len(CONTROLS))
    boxes = [
        network.boxes[0],
        *network.random.sample(network.boxes[3:], len(network.boxes) // 4 - 1),
    ]
    async with network.holding(phones):
        roads = await asyncio.gather(*(lead(network, phone) for phone in phones))
        cut = asyncio.create_task(network.cut([*boxes, network.askers[0]], 220))
        await asyncio.sleep(0.5)
        for phone, how, road in zip(phones, CONTROLS, roads, strict=True):
            await withdraw(network, phone, how, road)
        await asyncio.gather(*(phone.receipt(15) for phone in phones))
    await asyncio.sleep(30)
    await asyncio.gather(*(come_back(network, box, "own", 1) for box in boxes[1::2]), cut)


async def behind_a_busy_box(network: Network) -> None:
    """A new expert starts, and reaches one box alone, which is short of processor time.

    Each spell is longer than the last, since the first label would hide a later lack of one.
    """

    async def starve(box: Device, seconds: float) -> None:
        end_s = time.monotonic() + seconds
        while time.monotonic() < end_s:
            for number, wait_s in (SIGSTOP, 0.25), (SIGCONT, 0.005):
                box.process.send_signal(number)
                await asyncio.sleep(wait_s)

    async def start_and_lead(phone: Device) -> None:
        await asyncio.to_thread(phone.launch)
        await asyncio.sleep(2)
        network.record.spells[phone.name].append(Spell(time.monotonic()))
        network.record.starts_s.setdefault(phone.name, []).append(time.monotonic() - 2)
        phone.spread = 0.02
        for context in network.random.sample(sorted(set(CONTEXTS) - phone.contexts), 5):
            await phone.learn(context, 60, 60)

    for seconds, phone in zip((4, 7, 10, 20), take(network, 4), strict=True):
        box = network.random.choice(network.boxes[:SEEDS])
        async with network.locking([phone]):
            phone.process.kill()
            phone.asleep = SIGKILL
            lost = [(phone.name, other.name) for other in network.boxes if other is not box]
            await asyncio.gather(
                network.block(lost, seconds + 12), starve(box, seconds), start_and_lead(phone)
            )
            await network.expect_receipt(phone)
            phone.sleep(SIGKILL)


async def changed_road(network: Network) -> None:
    """A sure sleeper knows a road as it was weeks ago. Three riders have since found it slower."""

    async def drive(phone: Device, count: int, seconds: float, weeks: int) -> None:
        async with network.holding([phone]):
            from_s, phone.spread = time.monotonic(), 0.03 if weeks else 0.15
            for context, factor in factors.items():
                trips = phone.trips(context, count, seconds * (1 if weeks else factor))
                await phone.send([replace(t, time=t.time - timedelta(weeks=weeks)) for t in trips])
            await network.settle(phone, from_s)

    for sleepers, hour in (1, 10), (20, 14):
        factors = {Context(road, hour, "clear"): f for road, f in ((1, 2.0), (2, 3.0), (3, 0.5))}
        phones = network.random.sample(network.phones, min(sleepers + 3, len(network.phones)))
        await asyncio.gather(*(drive(phone, 60, 80, 1) for phone in phones[3:]))
        await asyncio.gather(*(drive(phone, 3, 80, 0) for phone in phones[:3]))
        await asyncio.sleep(NEWS_S)
        for (context, factor), asker in product(factors.items(), network.askers):
            reply = await network.ask(asker, context)
            old = reply.degraded is False and abs(reply.seconds / 60 - 1) < 0.2
            check = "news: three newer riders end a sleeper's unlabelled time"
            network.record.expect(check, not old, (sleepers, factor, reply))


async def deposits_off(network: Network) -> None:
    """First by a rider, and then by the operator, in the guide's way. It must come last."""
    record, (phone,) = network.record, take(network, 1)
    async with network.holding([phone]):
        await lead(network, phone)
        await phone.client.control(live=True)
        record.expect("receipts: a withdrawal gets one", await phone.receipt(), "live")
        await asyncio.sleep(NEWS_S)
        for context in record.surveys[phone.name][-1].offers:
            reply = await network.ask(network.askers[0], context)
            kept = reply.deposited and record.aliases.get(reply.node) == phone.name
            record.expect("deposits: none is served once they are off", not kept, reply)
    record.losses_s.append(time.monotonic())
    for batch in range(4):
        for box in network.boxes[batch::4]:
            box.config.write_text(box.config.read_text() + "deposit_s = 0\n")
        await asyncio.gather(*(come_back(network, b, "own", 0.5) for b in network.boxes[batch::4]))
        await asyncio.sleep(5)
    record.live_from_s = time.monotonic()
    await asyncio.sleep(DELETED_WITHIN_S)
    for context in CONTEXTS[::3]:
        reply = await network.ask(network.askers[0], context)
        record.expect("deposits: none is served once they are off", not reply.deposited, reply)
    await read_disks(network)


async def read_disks(network: Network) -> None:
    async with network.timing:
        _search_disks(network)


def _search_disks(network: Network) -> None:
    """Searches every file of every box, its log too. A figure is known by its model version."""
    record, before_s = network.record, time.monotonic() - DELETED_WITHIN_S
    gone, standing = {}, set()
    for one in chain(*Fleet(record).versions.values()):
        if one.device in record.phones:
            tag = one.offer.model_version % (1 << 48)
            if min(one.replaced_s, record.live_from_s) < before_s:
                gone[tag] = one.device
            else:
                standing.add(tag)
    for box in network.boxes:
        for path in [*box.data.rglob("*"), box.config.parent / "restarts.log"]:
            with suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes()
                # The log names a revoked caller, which can deposit nothing.
                rest = re.sub(rb"a peer's certificate is revoked .*", b"", content)
                names = set(re.findall(rb"(?:phone|asker)-\d+", rest))
                record.expect("disks: a box stores no phone's name", not names, (path, names))
                # Six bytes of it are in a packed entry, or the other way round in MessagePack.
                tags = {
                    tag
                    for tag in (*gone, *standing)
                    if tag.to_bytes(6, "little") in content or tag.to_bytes(6) in content
                }
                record.count("standing figures found on disks", len(tags & standing))
                left = [gone[tag] for tag in tags & gone.keys() - standing]
                record.expect(
                    "disks: a withdrawn figure is gone in a minute", not left, (path, left)
                )
    record.count("withdrawn figures looked for", len(gone.keys() - standing))


ALL = {
    ordeal.__name__: ordeal
    for ordeal in (
        *(withdrawals, revocations, offline_withdrawals, withdrawals_in_a_cut),
        *(behind_a_busy_box, changed_road, deposits_off, read_disks),
    )
}
