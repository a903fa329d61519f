"""The directory's choices, and the two clients against a real server."""

import asyncio
from statistics import mean

import pytest

from bench.rivals.deposits import Deposit, DepositTable
from bench.rivals.designs import Machines, missing
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.lab.sim.story import GivenModel
from hivewise.model.context import SLOT_BITS
from hivewise.routing.interface import Answer

ROAD = 7 << SLOT_BITS
needs_nats = pytest.mark.skipif(bool(missing("nats")), reason=f"needs {missing('nats')}")


def deposit(name, confidence):
    model = GivenModel()
    model.publish({ROAD: confidence})
    return Deposit(7, 0, name, Answer(name, 1, model.estimates[ROAD]))


@pytest.mark.parametrize(
    ("change", "best"),
    [
        (deposit("third", 0.6), "best"),
        (deposit("third", 0.9), "third"),
        (deposit("best", 0.5), "second"),
        (Deposit(7, 0, "best", None), "second"),
    ],
)
def test_the_surest_answer_that_stands_is_given(change, best):
    table = DepositTable()
    table.update([deposit("best", 0.8), deposit("second", 0.7), change])
    assert table.best[ROAD].node == best


@needs_nats
def test_tcp_pays_a_city_links_delay_and_waits_out_its_loss():
    from bench.rivals.central.centre import LOSS_PROBE_S, tcp_delay_s

    crossing_s = 0.010 + 0.010 * 1.197 + 0.002
    expected_s = crossing_s + 0.01 * LOSS_PROBE_S
    assert mean(tcp_delay_s("phone") for _ in range(100_000)) == pytest.approx(expected_s, rel=0.02)


@needs_nats
async def test_the_bare_client_hears_what_the_makers_client_does():
    from bench.rivals.central.centre import centre
    from bench.rivals.central.connection import BareConnection, Connection

    body = b"\r\nMSG " * 50_000  # more than one read, and made to look like the protocol
    with (
        reserve_ports(1) as [port],
        centre(Connection, Machines([LOOPBACK], 0, port), servers=1, shards=0),
    ):
        for connect in Connection, BareConnection:
            heard = asyncio.Queue()
            client = connect((LOOPBACK, port), ["me"], lambda *m, h=heard: h.put_nowait(m))
            client.publish("me", body, "back")
            client.publish("nobody", b"x", "me")
            async with asyncio.timeout(20):
                assert await heard.get() == ("me", "back", body)
                assert await heard.get() == ("me", "", b"")
            client.task.cancel()
            await asyncio.wait([client.task])
