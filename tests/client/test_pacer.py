"""Naps, and the loop that takes them."""

import asyncio
import itertools
import socket
import time

import pytest

from hivewise.node.hooks import Hooks
from hivewise.node.runtime import loop, pacer, reactor
from hivewise.node.runtime.datagrams import open_socket
from hivewise.node.runtime.driver import BATCH, Driver
from hivewise.node.runtime.pacer import BUSY_NAP_S, LONGEST_BUSY_NAP_S, LONGEST_NAP_S, Pacer
from tests.client.town import eventually


def last_nap_s(*stretches):
    """After some (seconds, packets a second, lag) stretches."""
    now, paced = 100.0, Pacer()
    for seconds, rate, lag_s in stretches:
        for _ in range(seconds * rate):
            now += 1 / rate
            paced.turn_ended(now, 1, lag_s, False)
            nap_s = paced.take_nap_s(now)
    assert paced.take_nap_s(now) <= 0
    return nap_s


@pytest.mark.real_clock
@pytest.mark.parametrize(
    ("rate", "lag_s", "expected_s"),
    [
        (5, 0.01, 0),
        (100, 0.0, 0),
        (100, 0.01, LONGEST_NAP_S),
        (900, 0.0, BUSY_NAP_S),
        (900, 0.01, LONGEST_BUSY_NAP_S),
    ],
)
def test_a_node_naps_only_when_that_saves_wake_ups(monkeypatch, rate, lag_s, expected_s):
    monkeypatch.setattr(pacer.syscalls, "run_queue", lambda: (0.0, 0))
    assert last_nap_s((5, rate, lag_s)) == pytest.approx(expected_s)


@pytest.mark.real_clock
def test_a_hub_that_queues_for_a_processor_naps_longer_though_its_input_hardly_waits(monkeypatch):
    runs = itertools.count(1)
    monkeypatch.setattr(pacer.syscalls, "run_queue", lambda: ((n := next(runs)) * 0.001, n))
    assert last_nap_s((5, 900, 0.0)) == pytest.approx(LONGEST_BUSY_NAP_S)


@pytest.mark.real_clock
def test_long_naps_end_once_processors_are_free_again():
    assert last_nap_s((5, 100, 0.01), (6, 100, 0.0)) == 0


@pytest.mark.real_clock
def test_a_node_does_not_nap_while_packets_wait(monkeypatch):
    received, napped_after, count = [], [], BATCH + 20

    def nap(self, now, _):
        napped_after.append(len(received))
        return now

    monkeypatch.setattr(reactor.PollingReactor, "_nap", nap)
    monkeypatch.setattr(pacer, "BUSY_FROM", -1)
    monkeypatch.setattr(pacer, "BUSY_NAP_S", 100)
    monkeypatch.setattr(pacer, "LONGEST_BUSY_NAP_S", 100)

    async def napped():
        return napped_after

    async def main():
        driver = Driver(sock := open_socket(("127.0.0.1", 0)), Hooks())
        driver.attach(None, driver.agenda, lambda data, _: received.append(data))
        with open_socket(("127.0.0.1", 0)) as sender:
            for _ in range(count):
                sender.sendto(b"x", sock.getsockname())
        await eventually(napped)
        driver.close()

    loop.run(main())
    assert napped_after[0] == count


@pytest.mark.real_clock
@pytest.mark.parametrize("by", ["a timer", "a socket", "a thread"])
def test_whatever_asyncio_waits_for_ends_a_nap(by):
    async def main():
        running, paced = asyncio.get_running_loop(), reactor.of_this_loop().pacer
        paced.turn_ended(reactor.clock(), 0, 0.0, False)
        paced.take_nap_s(0.0)
        paced.turn_ended(reactor.clock() + 3600, 0, 0.0, False)  # a nap until then
        if by == "a timer":
            return await asyncio.sleep(0.01, b"x")
        if by == "a thread":
            return await asyncio.to_thread(lambda: time.sleep(0.01) or b"x")
        ours, theirs = socket.socketpair()
        with ours, theirs:
            ours.setblocking(False)
            reading = asyncio.ensure_future(running.sock_recv(ours, 1))
            running.run_in_executor(None, lambda: time.sleep(0.01) or theirs.send(b"x"))
            return await reading

    assert loop.run(main()) == b"x"


@pytest.mark.real_clock
@pytest.mark.parametrize("schedule", ["call_soon", "call_later"])
def test_what_an_alarm_gives_asyncio_to_do_is_done(schedule):
    async def main():
        running, done = asyncio.get_running_loop(), asyncio.Event()
        delay = [0.001] if schedule == "call_later" else []
        alarm = reactor.of_this_loop().alarm(lambda _: getattr(running, schedule)(*delay, done.set))
        alarm.set(reactor.clock() + 0.01, reactor.clock())
        return await done.wait()

    assert loop.run(main())
