"""A deadline counts from the call, and a client's large calls take turns."""

import asyncio
import time

import pytest

from hivewise import BlockingClient, Client, Unavailable, blocking
from hivewise.api import turns
from hivewise.api.replies import Reply

MANY = [(segment, "08:30", "rain") for segment in range(1000)]


class Node:
    """Stands in for the stream, and replies once it is let."""

    def __init__(self, client):
        self.calls, self.replies = 0, asyncio.Event()
        client._line().asker = self

    async def submit_many(self, questions, *terms):
        self.calls += 1
        await self.replies.wait()
        return [Reply(1, "refusal", [], "unknown")] * len(questions)

    def close(self):
        pass


@pytest.mark.parametrize(("hold_s", "asked"), [(1000, 1), (0, 3)])
async def test_large_calls_wait_for_a_turn_but_not_for_a_slow_reply(monkeypatch, hold_s, asked):
    monkeypatch.setattr(turns, "HOLD_S", hold_s)
    node = Node(client := Client("http://127.0.0.1:1", "token"))
    deadline_ms = 20 if hold_s else 5000
    calls = [asyncio.create_task(client.ask_many(MANY, deadline_ms=deadline_ms)) for _ in range(3)]
    few = asyncio.create_task(client.ask_many(MANY[:10]))
    while node.calls + sum(call.done() for call in calls) < 4:
        await asyncio.sleep(0.001)
    node.replies.set()
    reasons = [{reply.reason for reply in replies} for replies in await asyncio.gather(few, *calls)]
    assert reasons == [{"unknown"}] * (1 + asked) + [{"busy"}] * (3 - asked)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 3641")
async def test_a_client_that_only_waits_for_replies_refuses_no_large_call():
    node = Node(client := Client("http://127.0.0.1:1", "token"))
    calls = [asyncio.create_task(client.ask_many(MANY)) for _ in range(8)]
    while node.calls + sum(call.done() for call in calls) < len(calls):
        await asyncio.sleep(0.001)
    node.replies.set()
    await asyncio.gather(*calls)
    assert node.calls == len(calls)


@pytest.mark.real_clock
def test_the_wait_for_a_blocking_clients_thread_counts_toward_the_deadline(monkeypatch):
    waits = []

    async def send(self, method, path, kind, body, wait_s, *_, **__):
        waits.append(wait_s)
        raise Unavailable("silent")

    monkeypatch.setattr(blocking, "monotonic", lambda: time.monotonic() - 10)
    monkeypatch.setattr(Client, "_send", send)
    with BlockingClient(Client("http://127.0.0.1:1", "token")) as client:
        replies = [client.ask(*MANY[0]), *client.ask_many(MANY)]
        assert {reply.reason for reply in replies} == {"timeout"}
        with pytest.raises(Unavailable):
            client.trip([1], "08:30")
    assert waits == [0.001]
