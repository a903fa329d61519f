"""Open bugs that only real nodes and sockets show."""

import asyncio
import socket
import ssl
from contextlib import suppress
from urllib.parse import urlsplit

from tests.client.town import ASK
from tests.fleet.test_browsers import public_box, signed
from tests.known.issues import should, unless_spared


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
