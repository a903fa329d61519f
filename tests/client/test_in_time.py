"""A node's timers allow for its being kept waiting. Nothing here races a clock."""

import asyncio
import socket
import sys
import time
from urllib.parse import urlsplit

import pytest

from hivewise.api import lag
from hivewise.api.lag import LONGEST_S, Lag
from hivewise.api.questions import Question
from hivewise.model.context import SLOT_BITS
from hivewise.node.hooks import Hooks
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.reactor import clock
from tests.client.town import ASK, eventually

STALL_S = 0.15


@pytest.fixture
async def stuck(box, monkeypatch):
    """A node whose router never replies about segment 2, and the seconds it was given for it."""
    node, _ = box
    router, given = node.device.desk.router, []

    class Stuck:
        def __getattr__(self, name):
            return getattr(router, name)

        def ask(self, query_id, context, left_s, *rest):
            if context >> SLOT_BITS == 2:
                given.append(left_s)
            else:
                router.ask(query_id, context, left_s, *rest)

    monkeypatch.setattr(node.device.desk, "router", Stuck())
    return node, given


async def first(items):
    async def check():
        return items

    return (await eventually(check))[0]


@pytest.mark.long
async def test_a_node_that_speaks_but_is_too_slow_is_not_called_unavailable(box, stuck):
    _, client = box
    await client.connect()
    slow = asyncio.ensure_future(client.ask(2, "08:10", "rain", deadline_ms=1500))
    await first(stuck[1])
    await client.ask(1, "08:10", "rain", deadline_ms=5000)
    assert ((await slow).reason, (await slow).path) == ("timeout", [])


@pytest.mark.long
@pytest.mark.skipif(sys.platform != "linux", reason="only Linux tells when a request came")
async def test_an_http_deadline_counts_from_when_the_request_reached_the_machine(
    stuck, monkeypatch
):
    node, given = stuck
    url, ask = urlsplit(node.api), ASK.replace("segment=1", "segment=2")
    monkeypatch.setattr(Lag, "saw", lambda *_: False)
    with socket.create_connection((url.hostname, url.port)) as sock:
        head = f"GET {ask}&deadline_ms=5000 HTTP/1.0\r\nAuthorization: Bearer {node.token}\r\n\r\n"
        sock.sendall(head.encode())
        time.sleep(2 * STALL_S)
        assert await first(given) < 5 - 2 * STALL_S - 0.08  # the margin, less the kernel's tick


async def test_a_node_notices_timers_that_keep_firing_late(monkeypatch):
    now, worst_s = [100.0], []
    monkeypatch.setattr("hivewise.node.runtime.driver.clock", lambda: now[0])
    driver = Driver(open_socket(("127.0.0.1", 0)), Hooks())
    for _ in range(2):
        with driver:
            driver.agenda.at(driver.agenda.now, (fired := asyncio.Event()).set)
        now[0] += STALL_S
        await fired.wait()
        worst_s.append(driver.lag.worst_s(now[0]))
    driver.close()
    assert worst_s == [0, LONGEST_S]


@pytest.mark.parametrize(("waited_s", "margin_s"), [(0, 0.1), (STALL_S, 0.4)])
async def test_the_margin_over_http_is_wide_and_grows_with_the_nodes_waits(
    stuck, monkeypatch, waited_s, margin_s
):
    node, given = stuck
    monkeypatch.setattr(lag, "HALF_LIFE_S", 1e6)
    for turn in range(3):
        node.device.driver.lag.saw(clock() + turn * waited_s, waited_s)
    question = Question(2, "08:10", "rain", deadline_ms=5000)
    asking = asyncio.ensure_future(node.device.desk.answer(question, time.monotonic()))
    assert await first(given) < 5 - margin_s
    asking.cancel()


@pytest.mark.long
async def test_a_node_that_becomes_starved_gives_up_on_a_question_in_flight(stuck, monkeypatch):
    node, given = stuck
    question = Question(2, "08:10", "rain", deadline_ms=4000)
    asking = asyncio.ensure_future(node.device.desk.answer(question, time.monotonic()))
    await first(given)
    monkeypatch.setattr(Lag, "worst_s", lambda *_: 10.0)
    reply = await asyncio.wait_for(asking, 30)
    assert (reply.outcome, reply.reason, reply.path) == ("refusal", "busy", ["box"])


async def test_with_no_time_left_a_node_still_gives_its_own_answer(box):
    node, _ = box
    question = Question(1, "08:10", "rain")

    async def answered():
        reply = await node.device.desk.answer(question, time.monotonic() - 1)
        return reply.node

    assert await eventually(answered) == "box"


async def test_a_packet_read_after_a_turn_was_held_up_is_handled_at_the_true_time(monkeypatch):
    sock, seen, held_s = open_socket(("127.0.0.1", 0)), [], [0.0]
    monkeypatch.setattr("hivewise.node.runtime.driver.clock", lambda: 100 + held_s[0])
    driver = Driver(sock, Hooks())

    def take(*_):
        seen.append(driver.agenda.now)
        held_s[0] += 2

    driver.attach(None, driver.agenda, take)
    with socket.socket(type=socket.SOCK_DGRAM) as peer:
        for _ in range(2):
            peer.sendto(b"x", sock.getsockname())
    time.sleep(0.01)  # so that both have waited, and are read in one turn

    async def both():
        return len(seen) == 2

    await eventually(both)
    driver.close()
    assert seen == [100, 102]


async def test_an_http_caller_gets_its_reply_though_the_router_forgets_the_question(stuck):
    reply = await stuck[0].device.desk.answer(Question(2, "08:10", "rain"), time.monotonic())
    assert (reply.outcome, reply.reason) == ("refusal", "busy")


async def test_timers_that_fell_due_while_the_device_slept_fire_in_its_next_turn(monkeypatch):
    slept_s, fired = [0], asyncio.Event()
    monkeypatch.setattr("hivewise.node.runtime.driver.clock", lambda: clock() + slept_s[0])
    driver = Driver(open_socket(("127.0.0.1", 0)), Hooks())
    with driver:
        driver.agenda.at(driver.agenda.now + 1000, lambda: None)
    slept_s[0] = 2000  # the loop's own clock has stood still
    with driver:
        driver.agenda.at(driver.agenda.now + 0.01, fired.set)
    await asyncio.wait_for(fired.wait(), 30)
    driver.close()
