"""The kernel drops a surge of new questions and callers, and nothing else."""

import socket
import sys
from functools import partial

import pytest

from hivewise.links import handshake
from hivewise.links.cipher import HEADER
from hivewise.links.session import SHEDDABLE
from hivewise.node.hooks import Hooks
from hivewise.node.runtime.datagrams import RECEIVE_BUFFER_BYTES, open_socket
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.shortbuffer import FIRST_FLIGHTS, MOST_PLACES, places_for, room_for
from tests.client.test_sockets import Spy
from tests.client.town import eventually

on_linux = pytest.mark.skipif(sys.platform != "linux", reason="it needs Linux's socket filters")
QUESTION = HEADER.pack(1 << 31, SHEDDABLE + 1) + bytes(60)
REPLY = HEADER.pack(1 << 31, 2) + bytes(60)


async def read_after_a_stall(packets):
    """Returns what a box reads of these, in order, and how many it knows to be dropped."""
    sock, read = open_socket(("127.0.0.1", 0)), []
    driver = Driver(sock, Hooks())
    driver.open_short_buffer()
    driver.attach(None, driver.agenda, lambda data, _: read.append(data))
    agenda = driver.agenda
    with open_socket(("127.0.0.1", 0)) as phone:
        for packet in packets:
            phone.sendto(packet, sock.getsockname())

    async def accounted_for():
        return len(read) + agenda.shed == len(packets)

    try:
        await eventually(accounted_for)
    finally:
        driver.close()
    return read, agenda.shed


@on_linux
async def test_a_reply_is_read_before_a_surge_of_which_most_is_dropped_and_counted():
    read, shed = await read_after_a_stall([*[QUESTION] * 3 * MOST_PLACES, REPLY])
    assert read[0] == REPLY and set(read[1:]) == {QUESTION}
    assert shed > MOST_PLACES


@on_linux
async def test_a_crowd_of_callers_keeps_out_no_question_and_no_handshake_that_is_under_way():
    calls = [handshake.packet(kind, bytes(8), bytes(16)) for kind in FIRST_FLIGHTS]
    proven = handshake.packet(handshake.Kind.HELLO, bytes(8), b"a cookie")
    others = [proven, handshake.packet(handshake.Kind.FINISH, bytes(8)), b"x"]
    read, shed = await read_after_a_stall([*calls * 3 * MOST_PLACES, QUESTION, *others])
    assert read[:4] == [*others, QUESTION] and set(read[4:]) == {*calls} and shed


@on_linux
async def test_replies_leave_before_a_call_is_read_that_would_end_their_link():
    driver = Driver(sock := open_socket(("127.0.0.1", 0)), Hooks())
    driver.open_short_buffer()
    spy = Spy(driver.agenda)
    driver.attach(spy, driver.agenda, lambda data, _: (spy.ask if data == QUESTION else spy.call)())
    with open_socket(("127.0.0.1", 0)) as phone:
        for packet in QUESTION, handshake.packet(handshake.Kind.RESUME, bytes(8), bytes(16)):
            phone.sendto(packet, sock.getsockname())

    async def steps():
        names = [name for name, _ in spy.calls]
        return "call" in names and names

    names = await eventually(steps)
    driver.close()
    assert "uncork" in names[names.index("ask") : names.index("call")]


@on_linux
async def test_a_second_node_still_finds_the_port_taken():
    driver = Driver(sock := open_socket(("127.0.0.1", 0)), Hooks())
    driver.open_short_buffer()
    address = sock.getsockname()
    with pytest.raises(OSError, match="in use"):
        open_socket(address)
    driver.close()
    open_socket(address).close()


def test_a_slower_box_has_a_shorter_buffer():
    assert [places_for(cost_s) for cost_s in (1e-5, 1e-3, 1.0)] == [MOST_PLACES, 20, 4]


@on_linux
async def test_the_callers_keep_their_room_once_questions_have_come():
    driver = Driver(sock := open_socket(("127.0.0.1", 0)), Hooks())
    driver.open_short_buffer()
    read, resumption = [], handshake.packet(handshake.Kind.RESUME, bytes(8), bytes(275))
    driver.attach(None, driver.agenda, lambda data, _: read.append(data))
    granted = sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // room_for(len(resumption))
    callers = min(1000, granted - 1)

    async def has_read(count):
        return len(read) + driver.agenda.shed >= count

    with open_socket(("127.0.0.1", 0)) as phone:
        phone.sendto(QUESTION, sock.getsockname())
        await eventually(partial(has_read, 1))
        for _ in range(callers):
            phone.sendto(resumption, sock.getsockname())
        await eventually(partial(has_read, 1 + callers))
    driver.close()
    assert read.count(resumption) == callers


@on_linux
@pytest.mark.parametrize("granted", [RECEIVE_BUFFER_BYTES, 212_992])
async def test_a_box_says_if_its_buffer_is_smaller_than_it_asked_for(granted, caplog):
    sock = open_socket(("127.0.0.1", 0))
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, granted)
    is_short = sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) < 2 * RECEIVE_BUFFER_BYTES
    driver = Driver(sock, Hooks())
    driver.open_short_buffer()
    driver.close()
    assert ("net.core.rmem_max" in caplog.text) == is_short
