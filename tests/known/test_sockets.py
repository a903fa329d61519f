"""Open bugs that only real nodes and sockets show."""

import asyncio
import socket
import ssl
from contextlib import suppress
from urllib.parse import urlsplit

import pytest

from tests.client.test_other_calendars import OTHERS, ask, boxes, is_vouched, reply_that, warned
from tests.client.town import ASK, MONDAY
from tests.fleet.test_browsers import public_box, signed
from tests.known.issues import known_issue, should, unless_spared


@pytest.mark.long
@known_issue("with no edition, boxes do not vote on a calendar (981)")
async def test_three_boxes_outvote_one_with_a_wrong_weekend(town):
    box, join = await boxes(town, 3, init=False)
    _, odd = await town.start("odd", kind="fog", **join)
    await box.init()
    await reply_that(lambda reply: reply.outcome == "answer", box, 2, MONDAY)
    town.configure("odd", kind="fog", **join, **OTHERS["weekend"])
    await odd.reload()
    await warned(box, "weekend")
    should(is_vouched(await ask(box, 2, MONDAY)), "another box's answer is labelled")


@unless_spared("asyncio's TLS cannot stay half open (989)")
async def test_a_caller_that_stops_sending_gets_its_reply_over_tls(town, struck):
    _, _, url = await public_box(town, "a")
    request = f"GET {ASK} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {signed()}\r\n\r\n"
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    with context.wrap_socket(socket.socket()) as caller:
        caller.settimeout(30)
        await asyncio.to_thread(caller.connect, ("127.0.0.1", urlsplit(url).port))
        caller.sendall(request.encode())  # the node's loop is held meanwhile
        if struck:
            socket.socket.shutdown(caller, socket.SHUT_WR)
        said = b""
        with suppress(ConnectionError):
            said = await asyncio.to_thread(caller.recv, 100)
    should(said, "the connection is closed with no reply")
    assert said.startswith(b"HTTP/1.1 200")
