"""The real client asks a silent node on a loop whose clock, and whose stalls, the test decides."""

import asyncio
import selectors
import socket
import time

import pytest

from hivewise import Client
from hivewise.api import endings


class Machine(selectors.DefaultSelector):
    """Sleeping moves the clock on, and then the process waits `stall_s(now)` for a processor."""

    now = 0.0

    def stall_s(self, now):
        return 0.0

    def select(self, timeout=None):
        if timeout:
            self.now += timeout + self.stall_s(self.now)
        return super().select(0)

    def run(self, app):
        async def main():
            with socket.create_server(("127.0.0.1", 0)) as silent:
                url = f"http://127.0.0.1:{silent.getsockname()[1]}"
                async with Client(url, "token") as one, Client(url, "token") as other:
                    return await app(one, other)

        with asyncio.Runner(loop_factory=lambda: asyncio.SelectorEventLoop(self)) as runner:
            return runner.run(main())


@pytest.fixture
def machine(monkeypatch):
    machine = Machine()
    monkeypatch.setattr(time, "monotonic", lambda: machine.now)
    return machine


async def took_s(client, ago_s=0.0, **options):
    due, replied = time.monotonic() - ago_s, asyncio.get_running_loop().create_future()
    client.submit(
        1, "08:10", "rain", lambda _: replied.set_result(time.monotonic()), due=due, **options
    )
    return await replied - due


@pytest.mark.real_clock
@pytest.mark.parametrize("ago_s", [0, 0.2])
def test_the_reply_comes_just_inside_the_deadline_counted_from_when_it_was_due(machine, ago_s):
    assert machine.run(lambda one, _: took_s(one, ago_s)) == pytest.approx(0.375, abs=0.002)


@pytest.mark.real_clock
@pytest.mark.parametrize("from_s", [0.1, 0.2, 0.25, 0.3, 0.33])
def test_stalls_that_build_up_while_a_question_waits_do_not_make_it_late(machine, from_s):
    machine.stall_s = lambda now: min(max(now - from_s, 0), 0.09)
    assert 0.2 <= machine.run(lambda one, _: took_s(one)) < 0.4


@pytest.mark.real_clock
def test_one_clients_stall_warns_the_others_for_a_while(machine):
    machine.stall_s = lambda now: 0.05 if now == 0 else 0

    async def app(one, other):
        await took_s(one, deadline_ms=100)
        warned_s = await took_s(other)
        await other.close()
        await asyncio.sleep(10)
        return warned_s, await took_s(other)

    warned_s, later_s = machine.run(app)
    assert warned_s < 0.3 < later_s


@pytest.mark.real_clock
def test_a_node_that_waits_for_the_processor_warns_its_client_of_a_stall_to_come(machine):
    machine.stall_s = lambda now: 0.06 if now > 0.36 else 0

    async def app(one, _):
        asyncio.get_running_loop().call_later(0.1, endings.of_this_loop().beware, 0.1, 0.05)
        return await took_s(one)

    assert machine.run(app) == pytest.approx(0.325, abs=0.002)


@pytest.mark.real_clock
def test_blocking_between_questions_costs_no_time(machine):
    async def app(one, other):
        one.submit(1, "08:10", "rain", lambda _: None)
        await one.close()
        machine.now += 1
        return await took_s(other)

    assert machine.run(app) == pytest.approx(0.375, abs=0.002)


@pytest.mark.real_clock
def test_after_one_long_block_the_sockets_are_read_before_a_question_is_given_up(machine):
    async def app(one, _):
        replies = []
        one.submit(1, "08:10", "rain", replies.append)
        machine.now += 0.22
        endings.of_this_loop().catch_up(machine.now)
        at_once = len(replies)
        await asyncio.sleep(0.17)
        return at_once, len(replies)

    assert machine.run(app) == (0, 1)


@pytest.mark.real_clock
def test_a_question_can_end_in_the_middle_of_a_long_round_of_the_loop(machine):
    async def app(one, _):
        replies = []
        one.submit(1, "08:10", "rain", replies.append)
        machine.now += 0.38
        endings.of_this_loop().catch_up(machine.now)
        return list(replies)

    assert len(machine.run(app)) == 1
