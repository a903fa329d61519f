"""The ordeal in which every box and some phones lose what they had not synced."""

import asyncio
from signal import SIGKILL

from bench.audit import images
from bench.audit.city import Device
from bench.audit.network import Network
from bench.audit.takebacks import CONTROLS, lead, take, withdraw

LABELS_S = 150


async def power_cut(network: Network) -> None:
    """It follows deposits' and withdrawals' receipts at once.

    Those phones stay off until the labels have ended, so they cannot make good a keeper's loss.
    """

    async def change(phone: Device, how: str | None) -> None:
        await (withdraw(network, phone, how, roads[phone]) if how else lead(network, phone))
        record.expect("receipts: one comes before a power cut", await phone.receipt(), phone.name)

    async def lose_power(device: Device) -> None:
        await asyncio.to_thread(device.process.wait)
        await asyncio.to_thread(images.lose_power, device.config.parent)

    record, phones = network.record, take(network, 2 * len(CONTROLS))
    async with network.holding(everyone := phones + network.boxes):
        leaving = phones[: len(CONTROLS)]
        led = await asyncio.gather(*(lead(network, phone) for phone in leaving))
        roads = dict(zip(leaving, led, strict=True))
        for device in everyone:  # what the drill itself wrote
            await asyncio.to_thread(images.sync, device.config.parent)
        await asyncio.gather(*map(change, phones, CONTROLS + (None,) * len(CONTROLS)))
        for device in everyone:
            device.strike(SIGKILL)
        await asyncio.gather(*map(lose_power, everyone))
        await asyncio.gather(*(box.start() for box in network.boxes))
        await asyncio.sleep(LABELS_S)
        await asyncio.gather(*(phone.start() for phone in phones))
        for phone in phones:
            before, after = (survey.offers.keys() for survey in record.surveys[phone.name][-2:])
            record.expect("durability: offers and controls outlast it", before == after, phone.name)
