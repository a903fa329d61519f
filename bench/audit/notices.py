"""An operator gives and clears notices throughout a drill, and riders' replies are held to them.

Each notice has a factor of its own, so a reply shows which one it came from.
"""

import asyncio
import time
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from itertools import count
from math import inf

from bench.audit import ordeals
from bench.audit.city import Device
from bench.audit.network import HOURS, ROADS, Network
from bench.audit.record import NEWS_S, STALE_MS, Context
from hivewise import Reply, Unavailable

NOTICED = list(ROADS)[:8]
REPEATED_S, LABELLED_S = 1.0, 3.0
"""For so long an entry may repeat a reply, without a label and with one."""
PATIENCE_S = 20.0
"""A box goes on sending for so long."""
SLACK_S = 2.0
"""For a notice's end, which hubs count down on their common clock."""


@dataclass
class Given:
    factor: float | None
    """None clears the road."""
    sent_s: float
    ends_s: float = inf
    receipt_s: float = inf
    over_s: float = inf
    """When its box had stopped sending it. With no receipt it may still come to light later."""


def could_show(one: Given, all_given: list[Given], by_s: float) -> bool:
    """Whether no later notice had its receipt by then."""
    return not any(one.over_s < later.sent_s and later.receipt_s < by_s for later in all_given)


def judge(
    network: Network, given: list[Given], reply: Reply, from_s: float, detail: object
) -> None:
    factor, expect = reply.notice and reply.notice.factor, network.record.expect
    if reply.reason in (None, "notice", "unknown"):
        by_s, to_s = from_s - (LABELLED_S if reply.degraded else REPEATED_S), time.monotonic()
        held = any(
            (one.factor == factor and by_s < one.ends_s + SLACK_S)
            or (factor is None and to_s > one.ends_s - SLACK_S)
            for one in given
            if could_show(one, given, by_s)
        )
        check = "notices: a sure reply has the last one"
        expect(check, held, "" if held else (detail, from_s, reply, given[-3:]))
    elif factor is not None:
        by_s = from_s - NEWS_S - STALE_MS / 1000
        held = any(one.factor == factor and could_show(one, given, by_s) for one in given)
        expect("notices: a labelled reply has a recent one", held, "" if held else (detail, reply))


async def keep_noticing(network: Network, over: asyncio.Event) -> None:
    async def give(box: Device, road: int) -> None:
        lasts_s = random.choice([None, 15, 3600, 3600])
        one = Given(lasts_s and 1 + next(numbers) / 64, time.monotonic())
        given[road].append(one)
        with suppress(Unavailable):
            if lasts_s:
                # The box turns the end into a duration by its own clock.
                until = clock_of(box) + timedelta(seconds=lasts_s)
                one.ends_s = one.sent_s + lasts_s
                told = await box.client.notice([road], until.isoformat(), factor=one.factor)
                one.ends_s = one.sent_s + told.lasts_s
            else:
                await box.client.notice([road], clear=True)
            one.receipt_s = one.over_s = time.monotonic()
        one.over_s = min(one.over_s, time.monotonic() + PATIENCE_S)
        record.count("notices with a receipt" if one.receipt_s < inf else "notices with none")

    async def operate(road: int) -> None:
        while not over.is_set():
            boxes = random.sample(network.boxes, random.choice([1, 1, 2]))
            await asyncio.gather(*(give(box, road) for box in boxes), return_exceptions=True)
            with suppress(TimeoutError):
                await asyncio.wait_for(over.wait(), random.uniform(1, 8 * road))

    async def ride() -> None:
        while not over.is_set():
            asker = random.choice(3 * network.askers + network.boxes)
            context = Context(random.choice(NOTICED), random.choice(HOURS), "rain")
            with suppress(Unavailable):
                from_s, reply = time.monotonic(), await asker.ask(context)
                judge(network, given[context.segment], reply, from_s, (asker.name, context))
            await asyncio.sleep(0.05)

    record, random, numbers = network.record, network.random, count(1)
    given = {road: [Given(None, -inf, receipt_s=-inf, over_s=-inf)] for road in NOTICED}
    await asyncio.gather(*map(operate, NOTICED), *(ride() for _ in range(8)))


def clock_of(box: Device) -> datetime:
    offset = box.config.with_name("clock")
    hours = int(offset.read_text().rstrip("h")) if offset.exists() else 0
    return datetime.now(UTC) + timedelta(hours=hours)


STANDING, CLEARED = list(ROADS)[8:16], list(ROADS)[16:]


async def leave_notices(network: Network) -> None:
    """Backups hold some that are then cleared. Their box is revoked as the last receipt comes."""
    box = network.boxes[-1]
    until = (clock_of(box) + timedelta(hours=12)).isoformat()
    await box.client.notice(STANDING + CLEARED, until, factor=2)
    await ordeals.back_up(network)
    await network.boxes[0].client.notice(CLEARED, clear=True)
    async with network.holding([box]):
        await box.client.notice(STANDING, until, closed=True)
        await ordeals.come_back(network, box, "new", 0.5)


async def count_notices(network: Network) -> None:
    """A label excuses a lost notice to `judge`. Here each must be served, and listed."""
    expect, due_s = network.record.expect, time.monotonic() + 45
    for road in STANDING + CLEARED:
        while True:
            reply = await network.ask(
                network.random.choice(network.askers), Context(road, 8, "rain")
            )
            if reply.notice or road in CLEARED or time.monotonic() > due_s:
                break
            await asyncio.sleep(0.3)
        closed = reply.notice and reply.notice.closed
        expect("notices: the last word stands", closed is (road in STANDING or None), reply)
    listed = (await network.boxes[0].client.notices()).notices
    roads = [one.segment for one in listed if one.segment not in NOTICED]
    expect("notices: all in force are listed", roads == STANDING, roads)


ALL = {ordeal.__name__: ordeal for ordeal in (leave_notices, count_notices)}
