"""Phones whose network blocks UDP."""

import asyncio
import socket
import struct

import pytest

from hivewise import embed
from hivewise.links.handshake import HEADER_BYTES, ID_BYTES, knock
from hivewise.node.config import ConfigError, load_config, split_address
from hivewise.node.hooks import Hooks
from hivewise.node.runtime import fallback, peering, tcp
from hivewise.node.runtime.assembly import serve
from tests.client.town import OWN_HOST, answered, confirmed, eventually, trips


def free_port():
    with socket.create_server((OWN_HOST, 0)) as sock:
        return sock.getsockname()[1]


class Firewall(Hooks):
    """At a box. It drops whatever comes by UDP."""

    blocks = True
    by_tcp = 0

    def wrap(self, send, receive, turn):
        def arrive(data, address, arrived):
            is_tcp = address[1] >= tcp.CALLER
            self.by_tcp += is_tcp
            if is_tcp or not self.blocks:
                receive(data, address, arrived)

        return send, arrive


async def walled_box(town, port, bind=f"{OWN_HOST}:0"):
    config = load_config(town.configure("box", bind=bind, tcp_port=port))
    node = await town.closing.enter_async_context(serve(config, hooks=(wall := Firewall())))
    return node, await town.client(node.api, node.token), wall


def framed(data, sent_s=0.0):
    return struct.pack("!Hd", len(data), sent_s) + data


async def next_packet(reader):
    size, _ = struct.unpack("!Hd", await reader.readexactly(10))
    return await reader.readexactly(size)


@pytest.mark.long
async def test_questions_deposits_and_erases_work_with_udp_blocked(town):
    box, owner, _ = await walled_box(town, port := free_port())
    await owner.init()
    await owner.observe(trips(1))
    _, phone = await town.start("phone", seeds=(box.peer,), tcp_port=port, made_up_trips=True)
    assert (await answered(phone)).node == "box"
    await phone.observe(trips(2, 90))
    assert (await answered(owner, 2)).deposited
    await phone.erase(everything=True)
    await confirmed(phone)

    async def is_gone():
        return (await owner.ask(2, "08:10", "rain")).outcome == "refusal"

    assert await eventually(is_gone)


@pytest.mark.long
async def test_a_phone_follows_a_block_that_comes_and_goes(town):
    box, owner, wall = await walled_box(town, port := free_port())
    wall.blocks = False
    await owner.init()
    await owner.observe(trips(1))
    node, phone = await town.start("phone", seeds=(box.peer,), tcp_port=port)
    await answered(phone)
    wall.blocks, wall.by_tcp = True, 0
    await answered(phone)
    assert wall.by_tcp
    node.device.driver._tcp.hang_up()
    await answered(phone)
    wall.blocks = False

    async def is_back_on_udp():
        wall.by_tcp = 0
        await answered(phone)
        return not wall.by_tcp

    assert await eventually(is_back_on_udp)


@pytest.mark.long
async def test_the_status_says_when_no_hub_answers_and_until_one_does(town, monkeypatch):
    monkeypatch.setattr(peering, "SILENT_S", 1.0)
    box, owner, wall = await walled_box(town, free_port())
    _, phone = await town.start("phone", seeds=(box.peer,))

    async def warns():
        return [text for text in (await phone.status()).warnings if "no hub has answered" in text]

    async def is_quiet():
        return not await warns()

    assert "set tcp_port" in (await eventually(warns))[0]
    wall.blocks = False
    assert await eventually(is_quiet)
    assert not [text for text in (await owner.status()).warnings if "no hub has" in text]


async def test_packets_may_be_cut_anywhere_and_one_that_is_late_is_dropped(town):
    await walled_box(town, port := free_port())
    reader, writer = await asyncio.open_connection(OWN_HOST, port)
    town.closing.callback(writer.close)
    first, late, last = (bytes([n]) * ID_BYTES for n in (1, 2, 3))
    stream = framed(knock(first), 100) + framed(knock(late), 90) + framed(knock(last), 200)
    for at in range(0, len(stream), 7):
        writer.write(stream[at : at + 7])
        await asyncio.sleep(0)
    assert [(await next_packet(reader))[4:HEADER_BYTES] for _ in "12"] == [first, last]


async def test_a_browser_is_hung_up_on_and_a_crowd_displaces_the_longest_silent(town, monkeypatch):
    monkeypatch.setattr(tcp, "MOST_CALLERS", 2)
    await walled_box(town, port := free_port())

    async def call(data):
        reader, writer = await asyncio.open_connection(OWN_HOST, port)
        town.closing.callback(writer.close)
        writer.write(data)
        return reader

    async def is_hung_up(reader):
        try:
            return await reader.read() == b""
        except ConnectionResetError:
            return True

    assert await is_hung_up(await call(b"GET / HTTP/1.1\r\n\r\n"))
    callers = []
    for _ in range(3):
        callers.append(await call(framed(knock(bytes(ID_BYTES)))))
        await next_packet(callers[-1])
    assert await is_hung_up(callers[0])
    assert not callers[1].at_eof()


async def test_a_port_that_is_taken_is_named(town):
    with socket.create_server((OWN_HOST, 0)) as taken, pytest.raises(ConfigError, match="tcp_port"):
        await walled_box(town, taken.getsockname()[1])


async def test_a_phone_reaches_an_ipv6_box_with_no_setting(town):
    box, owner = await town.start("box", bind="[::1]:0")
    await owner.observe(trips(1))
    node, phone = await town.start("phone", seeds=(box.peer,), bind="0.0.0.0:0")
    assert split_address(node.peer)[0] == "::"
    assert (await answered(phone)).node == "box"


async def test_a_phone_that_froze_just_after_it_connected_drops_what_waited(monkeypatch):
    taken, now = [], [100.0]
    monkeypatch.setattr(tcp, "clock", lambda: now[0])
    owner, box = tcp.Tcp(lambda packets, _: taken.extend(packets), 1), (OWN_HOST, 1)
    owner.add(box, connection := tcp.Connection(owner, box))
    with socket.create_server((OWN_HOST, 0)) as server:
        loop = asyncio.get_running_loop()
        await loop.create_connection(lambda: connection, *server.getsockname())
        now[0] += 60
        connection.data_received(framed(b"old", 0.1) + framed(b"new", 59.9))
        connection.close()
    assert taken == [b"new"]


@pytest.mark.long
async def test_a_launch_tries_tcp_at_once_where_udp_was_blocked(town, monkeypatch):
    box, owner, _ = await walled_box(town, port := free_port())
    await owner.observe(trips(1))
    config = town.configure("phone", seeds=(box.peer,), tcp_port=port)
    for _ in range(2):
        async with embed(config, http=False) as phone:
            assert (await answered(phone)).node == "box"
        monkeypatch.setattr(fallback, "BLOCKED_S", 1000)


@pytest.mark.long
async def test_calls_to_dead_boxes_are_no_silence_while_its_own_answers(town, box, monkeypatch):
    monkeypatch.setattr(peering, "SILENT_S", 1e-9)
    node, phone = await town.start("phone", seeds=(box[0].peer,))
    await answered(phone)
    for _ in range(2):
        node.device.peering.wire.knock((OWN_HOST, free_port()))
    assert not [text for text in node.device.status().warnings if "no hub has" in text]
