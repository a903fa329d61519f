"""The directory's choices, and the two clients against a real server."""

import asyncio
from statistics import mean

import pytest

from bench.rivals.central import messages as m
from bench.rivals.central.directory import PATIENCE_S, Directory
from bench.rivals.designs import Machines, missing
from bench.rivals.offers import Confidences
from hivewise.lab.run.ports import LOOPBACK, reserve_ports
from hivewise.lab.sim.story import GivenModel
from hivewise.links.agenda import Agenda
from hivewise.model.context import SLOT_BITS
from hivewise.routing.interface import Answer

ROAD = 7 << SLOT_BITS
needs_nats = pytest.mark.skipif(bool(missing("nats")), reason=f"needs {missing('nats')}")


def answer_of(name):
    model = GivenModel()
    model.publish({ROAD: 0.8})
    return Answer(name, 1, model.estimates[ROAD])


def question(query_id, name):
    return m.Question(query_id, name, "phone", 7, 0, 8, None)


@pytest.fixture
def city():
    agenda, sent = Agenda(1.0), []
    directory = Directory(agenda, lambda name, message: sent.append((name, message)), 1.0)
    for name, value in ("second", 700), ("best", 800):
        directory.receive(m.Offers(0, name, "phone", Confidences.of([(ROAD, value)])))
    directory.receive(question(1, "a"))
    return directory, agenda, sent


def test_one_request_serves_all_who_ask_within_the_lease_and_nobody_after(city):
    directory, agenda, sent = city
    directory.receive(question(2, "b"))
    directory.receive(m.Opinion(1, "best", "phone", answer_of("best"), False))
    agenda.run(1.9)
    directory.receive(question(3, "c"))
    agenda.run(2.0)
    directory.receive(question(4, "d"))
    assert [name for name, _ in sent] == ["best", "a", "b", "c", "best"]
    assert {reply.answer.node for _, reply in sent[1:4]} == {"best"}


@pytest.mark.parametrize("trouble", ["busy", "gone", "slow"])
def test_the_runner_up_stands_in(city, trouble):
    directory, agenda, sent = city
    if trouble == "busy":
        directory.receive(m.Opinion(1, "best", "phone", None, True))
    elif trouble == "gone":
        directory.nobody_there(1, "best")
    else:
        agenda.run(1 + PATIENCE_S)
    assert [name for name, _ in sent] == ["best", "second"]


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
