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

from bench.audit.city import Device
from bench.audit.network import HOURS, ROADS, Network
from bench.audit.record import NEWS_S, STALE_MS, Context
from hivewise import Reply, Unavailable

NOTICED = list(ROADS)[:8]
REPEATED_S = 1.0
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


def judge(network: Network, given: list[Given], reply: Reply, from_s: float, detail: object) -> None:
    factor, expect = reply.notice and reply.notice.factor, network.record.expect
    if reply.reason in (None, "notice", "unknown"):
        by_s, to_s = from_s - REPEATED_S, time.monotonic()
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
