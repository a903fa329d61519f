"""A freeze is told from lag, so the first question after one gets its whole deadline."""

import asyncio
import time
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest

from hivewise.api.lag import BEHIND_S, HALF_LIFE_S, LONGEST_S, NOTICED_S, REPEAT_S, Lag
from hivewise.model.context import SLOT_BITS
from hivewise.node.hooks import Hooks
from hivewise.node.http import connections, deadline
from hivewise.node.runtime import driver
from hivewise.node.runtime.datagrams import open_socket
from hivewise.routing.peer import Peer
from tests.client.town import ASK, http

FREEZES_S = [0.01, 0.05, 0.3, 2, 45, 86_400]


@pytest.mark.parametrize("frozen_s", FREEZES_S)
def test_a_freeze_is_no_lag_however_many_inputs_waited_through_it(frozen_s):
    lag, now = Lag(), 1000.0
    for _ in range(5):
        now += REPEAT_S + frozen_s
        for turn in range(10):
            lag.saw(now + turn / 10_000, frozen_s * (1 - turn / 20))
        assert lag.worst_s(now) == 0
        assert lag.lately_s(now) < NOTICED_S


@pytest.mark.parametrize(
    ("wait_s", "every_s"), [(0.05, 0.001), (0.06, 0.25), (0.5, 0.01), (3, 0.4)]
)
def test_waits_that_go_on_are_lag_and_are_told_in_full(wait_s, every_s):
    lag, means_s = Lag(), []
    for turn in range(int(10 / every_s)):
        lag.saw(1000 + turn * every_s, wait_s)
        means_s.append(lag.mean_s)
    assert min(means_s[int(0.5 / every_s) :]) > BEHIND_S
    settled_s = means_s[len(means_s) // 2 :]
    assert (min(settled_s), max(settled_s)) == pytest.approx((wait_s, wait_s), rel=0.02)


def test_lag_passes_and_the_worst_wait_is_remembered_up_to_a_limit():
    lag = Lag()
    news = [lag.saw(now, wait_s) for now, wait_s in [(99.5, 0.5), (100, 0.5), (100, 0.004)]]
    assert news == [False, True, False]
    assert (lag.worst_s(100), lag.worst_s(100 + HALF_LIFE_S)) == (LONGEST_S, LONGEST_S / 2)
    assert lag.lately_s(100) > BEHIND_S
    assert lag.lately_s(100 + REPEAT_S) == 0


async def test_each_packet_has_its_own_wait():
    class Late(Hooks):
        def wrap(self, send, receive, turn):
            self.receive = receive
            return send, receive

    hooks, seen = Late(), []
    driven = driver.Driver(open_socket(("127.0.0.1", 0)), hooks)
    agenda = driven.agenda
    driven.attach(None, agenda, lambda *_: seen.append((agenda.waited_s, agenda.lag_s)))
    with driven:
        for waited_s in (450, 200, -100):  # the last after the wall clock was set back
            hooks.receive(b"x", ("127.0.0.1", 9), time.time() - waited_s)
        assert agenda.waited_s == 0
    driven.close()
    assert seen == [(pytest.approx(waited_s, abs=50), 0) for waited_s in (450, 200, 0)]


@pytest.fixture
async def phone(town, monkeypatch):
    """A node and its app in one process, on clocks that stand still until `freeze` moves them.

    `given_s` has the time that the router got for each question about segment 1. It never replies
    about segment 2.
    """
    now, given_s = [time.monotonic()], []
    clock = SimpleNamespace(monotonic=lambda: now[0])
    for name in ("api.asker", "api.endings", "node.http.deadline", "node.http.server"):
        monkeypatch.setattr(f"hivewise.{name}.time", clock)
    for module in (driver, deadline):
        monkeypatch.setattr(module, "clock", clock.monotonic)
    monkeypatch.setattr("hivewise.node.runtime.peering.clock", clock.monotonic)
    monkeypatch.setattr("hivewise.node.runtime.ask_stream._monotonic", clock.monotonic)
    monkeypatch.setattr("hivewise.node.http.server.arrival", lambda _: now[0])
    real_ask, real_ask_many = Peer.ask, Peer.ask_many

    def ask(router, query_id, context, left_s, hop_limit, done, explain, *_):
        if context >> SLOT_BITS == 1:
            given_s.append(left_s)
            real_ask(router, query_id, context, left_s, 0, done, explain)

    def ask_many(router, first_id, legs, left_s, hop_limit, done):
        """A trip asks for its road's coarse answers too."""
        given_s.append(left_s)
        real_ask_many(router, first_id, legs, left_s, 0, done)

    monkeypatch.setattr(Peer, "ask", ask)
    monkeypatch.setattr(Peer, "ask_many", ask_many)
    node, client = await town.start("box")
    await client.connect()

    async def freeze(seconds):
        fired = asyncio.Event()
        with node.device.driver:
            node.device.driver.agenda.at(now[0], fired.set)
        now[0] += seconds
        await fired.wait()

    return SimpleNamespace(node=node, client=client, given_s=given_s, freeze=freeze)


@pytest.mark.parametrize("frozen_s", [0.3, 45])
@pytest.mark.parametrize("way", ["ask", "trip", "http"])
@pytest.mark.sweep(quick_every=5)
async def test_the_first_question_after_a_freeze_gets_its_whole_deadline(
    phone, way, frozen_s, monkeypatch
):
    node, client = phone.node, phone.client
    call = {
        "ask": lambda: client.ask(1, "08:10", "rain", deadline_ms=5000),
        "trip": lambda: client.trip([1], "08:30", "rain", deadline_ms=5000),
        "http": lambda: http(f"{node.api}{ASK}&deadline_ms=5000", token=node.token),
    }[way]
    await call()
    asked = len(phone.given_s)
    client.submit(2, "08:10", "rain", lambda _: None, deadline_ms=100)  # caught by the freeze
    await asyncio.sleep(0)
    await phone.freeze(frozen_s)
    await call()
    assert phone.given_s[-1] == pytest.approx(phone.given_s[0], abs=0.001)
    assert len(phone.given_s) == 2 * asked


async def test_a_connection_is_not_closed_as_idle_for_time_that_the_node_was_frozen(
    box, monkeypatch
):
    node, _ = box
    reader, writer = await asyncio.open_connection("127.0.0.1", urlsplit(node.api).port)
    call = f"GET {ASK} HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {node.token}\r\n\r\n".encode()
    writer.write(call)
    await reader.readuntil(b"}\n")
    real = time.monotonic
    monkeypatch.setattr(time, "monotonic", lambda: real() + 2 * connections.IDLE_S)
    writer.write(call)
    assert b" 200 " in await reader.readuntil(b"}\n")
    writer.close()
