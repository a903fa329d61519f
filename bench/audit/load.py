"""One process of apps. It asks on schedule, and notes each reply and each stall of its own."""

import asyncio
import gc
import time
from contextlib import closing, suppress
from functools import partial
from itertools import groupby
from urllib.parse import urlencode, urlsplit

import msgspec
import uvloop

from bench.audit.city import waited_s
from bench.audit.record import Question
from hivewise import Client, Reply, Unavailable

TICK_S = 0.002
STALL_S = 0.002
MARGIN_S = 0.035
"""The last timers fire about this long before the deadline, so no earlier stall is to blame."""
GIVE_UP_S = 10.0
LINGER_S = 2.0
"""Listening goes on for this long, so that a late or second reply is seen."""


def play(nodes: list[dict[str, str]], questions: bytes, zero_s: float) -> tuple[bytes, float]:
    """Returns the questions with their replies, and the longest stall."""
    asked = msgspec.msgpack.decode(questions, type=list[Question])
    gc.disable()
    stalls = uvloop.run(_play({node["device"]: node for node in nodes}, asked, zero_s))
    for question in asked:
        note_stalls(question, stalls)
    return msgspec.msgpack.encode(asked), max((to - since for since, to in stalls), default=0.0)


def note_stalls(question: Question, stalls: list[tuple[float, float]]) -> None:
    """Those that came while a late reply was owed."""
    for replied_s, _ in question.replies[:1]:
        if replied_s > (end_s := question.due_s + question.deadline_ms / 1000):
            spans_s = (min(to, replied_s) - max(since, end_s - MARGIN_S) for since, to in stalls)
            question.starved_s += sum(span_s for span_s in spans_s if span_s > 0)


async def _play(
    nodes: dict[str, dict[str, str]], questions: list[Question], zero_s: float
) -> list[tuple[float, float]]:
    clients = {name: Client(node["api"], node["token"]) for name, node in nodes.items()}
    await asyncio.gather(*(client.connect() for client in clients.values()), return_exceptions=True)
    for question in questions:
        question.due_s += zero_s
    await asyncio.sleep(zero_s - time.monotonic())
    stalls: list[tuple[float, float]] = []
    watching = asyncio.create_task(watch(stalls, zero_s))
    async with asyncio.TaskGroup() as requests:
        for _, together in groupby(questions, lambda q: (q.due_s, q.device) if q.leg else id(q)):
            question, *_ = legs = list(together)
            while (wait_s := question.due_s - time.monotonic()) > 0:
                await asyncio.sleep(max(wait_s, 0.001))
            if question.leg:
                requests.create_task(_route(clients[question.device], legs))
                continue
            if question.http:
                requests.create_task(_get(nodes[question.device], question))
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
    watching.cancel()
    return stalls


def _note(question: Question, reply: Reply) -> None:
    question.replies.append((time.monotonic(), reply))


async def _route(client: Client, legs: list[Question]) -> None:
    """The same roads at each of several hours. `Unavailable` is a refusal of every leg."""
    roads, hours, (weather,) = (
        list(dict.fromkeys(column)) for column in zip(*(leg.context for leg in legs), strict=True)
    )
    first, *others = (f"{hour:02}:05" for hour in hours)
    asked, sent_s = {leg.context[:2]: leg for leg in legs}, time.monotonic()
    for leg in legs:
        leg.due_s = sent_s  # a trip cannot be told that it was due earlier
    try:
        trip = await client.trip(
            roads, first, weather, also_at=others, deadline_ms=legs[0].deadline_ms
        )
    except Unavailable:
        for leg in legs:
            _note(leg, Reply(0, "refusal", [], "unavailable"))
    else:
        for one in (one for departure in (trip, *trip.also) for one in departure.legs):
            _note(asked[one.segment, one.enters.hour], one.reply)


async def _get(node: dict[str, str], question: Question) -> None:
    """On a bare socket, as a library's many turns of our loop would count against the node."""
    segment, hour, weather = question.context
    query = {"segment": segment, "time": f"{hour:02}:00", "weather": weather}
    query |= {"deadline_ms": question.deadline_ms, "hop_limit": question.hop_limit}
    request = f"GET /v1/ask?{urlencode(query)} HTTP/1.0\r\nAuthorization: Bearer {node['token']}"
    url, before_s = urlsplit(node["api"]), waited_s(int(node["pid"]))
    with suppress(OSError, msgspec.DecodeError):  # the judge finds no reply
        async with asyncio.timeout(GIVE_UP_S):
            reader, writer = await asyncio.open_connection(url.hostname, url.port)
            with closing(writer):
                writer.write(f"{request}\r\n\r\n".encode())
                question.starved_s = time.monotonic() - question.due_s
                response, replied_s = await reader.read(1), time.monotonic()
                response += await reader.read()
        body = response.partition(b"\r\n\r\n")[2]
        question.replies.append((replied_s, msgspec.json.decode(body, type=Reply)))
    question.starved_s += max(0.0, waited_s(int(node["pid"])) - before_s)


async def watch(stalls: list[tuple[float, float]], last_s: float) -> None:
    while True:
        await asyncio.sleep(TICK_S)
        now_s = time.monotonic()
        if now_s - last_s > TICK_S + STALL_S:
            stalls.append((last_s + TICK_S, now_s))
        last_s = now_s
