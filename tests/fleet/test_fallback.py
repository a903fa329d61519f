"""The choice between UDP and TCP, on a clock that the test moves."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from hivewise.links.handshake import ID_BYTES, knock
from hivewise.node.runtime import fallback, tcp
from hivewise.node.runtime.nat64 import Gateway
from tests.client.town import OWN_HOST, eventually
from tests.fleet.test_tcp import framed

BOX, RELAY = (OWN_HOST, 1), (OWN_HOST, 2)
CALL, DATA = knock(bytes(ID_BYTES)), b"\x80" * 40


@pytest.fixture
async def phone(monkeypatch):
    """Its calls to both addresses have had no reply. A connection opens, and stays silent."""
    phone = SimpleNamespace(now=100.0, taken=[], knocked=[])
    for module in fallback, tcp:
        monkeypatch.setattr(module, "clock", lambda: phone.now)
    with socket.create_server((OWN_HOST, 0)) as server:
        phone.tcp = fallback.Fallback(
            lambda packets, _: phone.taken.extend(packets),
            server.getsockname()[1],
            lambda _, to: phone.knocked.append(to),
            Gateway(),
        )
        for _ in range(2):
            phone.now += 0.5
            assert not phone.tcp.takes(CALL, BOX) and not phone.tcp.takes(CALL, RELAY)
        yield phone
        phone.tcp.hang_up()


async def opened(phone):
    connection = phone.tcp.open[BOX]
    await eventually(lambda: asyncio.sleep(0, connection.opening[0].done()))
    return connection


async def test_udp_is_skipped_only_while_that_address_answers_over_tcp(phone):
    (await opened(phone)).data_received(framed(DATA))
    assert phone.tcp.takes(DATA, BOX) and not phone.tcp.takes(DATA, RELAY)
    assert phone.knocked == [BOX]
    assert phone.tcp.takes(CALL, BOX)
    phone.now += 1
    assert not phone.tcp.takes(CALL, BOX)


async def test_the_time_that_a_connection_took_to_open_is_no_lateness(phone):
    phone.now += 2
    connection = await opened(phone)
    phone.now += 2
    connection.data_received(framed(DATA))
    assert phone.taken == [DATA]


async def test_nor_is_a_queue_that_grows_a_packet_at_a_time(phone):
    connection = await opened(phone)
    for _ in range(50):
        phone.now += 0.3
        connection.data_received(framed(DATA))
    assert len(phone.taken) == 26  # those of the first 8 s


@pytest.mark.parametrize(("quiet_s", "is_kept"), [(5, True), (22, False)])
async def test_a_call_leaves_a_connection_that_may_have_been_forgotten(phone, quiet_s, is_kept):
    (connection := await opened(phone)).data_received(framed(DATA))
    phone.now += quiet_s
    phone.tcp.takes(CALL, BOX)
    assert (phone.tcp.open[BOX] is connection) == is_kept
