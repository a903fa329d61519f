"""One process of apps. It asks on schedule, and notes each reply and each stall of its own."""

import asyncio
import gc
import time
from bisect import bisect_left
from contextlib import suppress
from functools import partial

import aiohttp
import msgspec
import uvloop

from bench.audit.city import waited_s
from bench.audit.record import Question
from hivewise import Client, Reply

TICK_S = 0.002
STALL_S = 0.005
LINGER_S = 2.0
"""Listening goes on for this long, so that a late or second reply is seen."""


def play(nodes: list[dict[str, str]], questions: bytes, zero_s: float) -> tuple[bytes, float]:
    """Returns the questions with their replies, and the longest stall."""
    asked = msgspec.msgpack.decode(questions, type=list[Question])
    gc.disable()
    stalls = uvloop.run(_play({node["device"]: node for node in nodes}, asked, zero_s))
    ends_s = [to_s for _, to_s in stalls]
    for question in asked:
        for replied_s, _ in question.replies[:1]:
            if replied_s > question.due_s + question.deadline_ms / 1000:
                # The client's timer runs from the due time, but HTTP's from the request.
                owed_s = question.due_s + (0 if question.http else question.deadline_ms / 2000)
                for from_s, to_s in stalls[bisect_left(ends_s, owed_s) :]:
                    if from_s > replied_s:
                        break
                    question.starved_s += min(to_s, replied_s) - max(from_s, owed_s)
    return msgspec.msgpack.encode(asked), max((to - since for since, to in stalls), default=0.0)


async def _play(
    nodes: dict[str, dict[str, str]], questions: list[Question], zero_s: float
) -> list[tuple[float, float]]:
    clients = {name: Client(node["api"], node["token"]) for name, node in nodes.items()}
    await asyncio.gather(*(client.connect() for client in clients.values()))
    await asyncio.sleep(zero_s - time.monotonic())
    stalls: list[tuple[float, float]] = []
    watch = asyncio.create_task(_watch(stalls, zero_s))
    async with aiohttp.ClientSession() as session, asyncio.TaskGroup() as requests:
        for question in questions:
            question.due_s += zero_s
            while (wait_s := question.due_s - time.monotonic()) > 0:
                await asyncio.sleep(max(wait_s, 0.001))
            if question.http:
                requests.create_task(_get(session, nodes[question.device], question))
                continue
            segment, hour, weather = question.context
            clients[question.device].submit(
                segment,
                f"{hour:02}:59",
                weather,
                partial(_note, question),
                deadline_ms=question.deadline_ms,
                hop_limit=question.hop_limit,
                due=question.due_s,
            )
        await asyncio.sleep(LINGER_S)
    watch.cancel()
    return stalls


def _note(question: Question, reply: Reply) -> None:
    question.replies.append((time.monotonic(), reply))


async def _get(session: aiohttp.ClientSession, node: dict[str, str], question: Question) -> None:
    segment, hour, weather = question.context
    query = {"segment": segment, "time": f"{hour:02}:00", "weather": weather}
    query |= {"deadline_ms": question.deadline_ms, "hop_limit": question.hop_limit}
    headers = {"Authorization": f"Bearer {node['token']}"}
    before_s = waited_s(int(node["pid"]))
    with suppress(aiohttp.ClientError, TimeoutError):  # the judge finds no reply
        async with (
            asyncio.timeout(LINGER_S),
            session.get(f"{node['api']}/v1/ask", params=query, headers=headers) as response,
        ):
            response.raise_for_status()
            _note(question, msgspec.json.decode(await response.read(), type=Reply))
    question.starved_s = max(0.0, waited_s(int(node["pid"])) - before_s)


async def _watch(stalls: list[tuple[float, float]], last_s: float) -> None:
    while True:
        await asyncio.sleep(TICK_S)
        now_s = time.monotonic()
        if now_s - last_s > TICK_S + STALL_S:
            stalls.append((last_s + TICK_S, now_s))
        last_s = now_s
