"""What goes wrong while the questions flow. Each story has devices of its own, and they overlap."""

import asyncio
import time
from collections.abc import Iterator
from random import Random
from signal import SIGKILL, SIGSTOP, SIGTERM

from bench.audit.city import Device, must_show
from bench.audit.record import Context

DOWN_S = 3.0


async def pause(device: Device, _: Context) -> None:
    device.strike(SIGSTOP)
    await asyncio.sleep(5)
    device.resume()


async def crash(device: Device, _: Context, down_s: float = DOWN_S) -> None:
    device.strike(SIGKILL)
    await asyncio.sleep(down_s)
    await device.start()


async def outage(device: Device, context: Context) -> None:
    await crash(device, context, down_s=8)


async def leave(device: Device, _: Context) -> None:
    device.strike(SIGTERM)
    await asyncio.sleep(DOWN_S)
    await device.start()


async def wipe(device: Device, context: Context) -> None:
    device.strike(SIGKILL)
    await asyncio.sleep(DOWN_S)
    device.wipe()
    await device.start()
    await device.learn(context, 3, 40)


async def overtake(device: Device, context: Context) -> None:
    """Becomes the best for a popular context, twice, so that leases hold answers that are old."""
    await device.learn(context, 30, 50)
    await asyncio.sleep(DOWN_S)
    await device.learn(context, 90, 55)


async def crash_once_acknowledged(device: Device, context: Context) -> None:
    from_s, before = time.monotonic(), await device.offer(context)
    await device.observe(context, 60, 70)
    await crash(device, context, down_s=1)
    survey = device.record.surveys[device.name][-1]
    survey.from_s = from_s
    after = survey.offers.get(context)
    if must_show(60, before):
        offered = bool(after) and (not before or after.model_version != before.model_version)
        device.record.expect("durability: what was acknowledged is offered", offered, device.name)


async def restore_old_disk(device: Device, context: Context) -> None:
    """The model then takes another course, and no version may name two sets of figures."""
    backup = await device.back_up_frozen()
    await device.learn(context, 120, 80)
    await asyncio.sleep(DOWN_S)
    device.strike(SIGKILL)
    await asyncio.sleep(1)
    device.restore(backup)
    await device.start()
    await device.learn(context, 9, 90)


def cast(fog: list[Device], experts: list[Device], random: Random) -> Iterator[tuple]:
    """Yields (start from 0 to 1, story, device). The first experts are the most in demand."""
    fog = random.sample(fog, len(fog))
    lost = round(0.6 * len(fog))
    for n, device in enumerate(fog[:lost]):
        yield 0.3, outage if n % 3 else wipe, device
    for device in fog[lost::3]:
        yield 1.0, pause, device
    stories = [overtake, restore_old_disk, pause, crash, crash_once_acknowledged, leave, wipe]
    struck = experts[: max(2 * len(stories), len(experts) // 20)]
    for n, device in enumerate(random.sample(struck, len(struck))):
        yield random.random(), stories[n % len(stories)], device
