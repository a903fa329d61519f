"""A caller may be gone at any point of its call, and the service logs no error."""

import asyncio

import pytest
from aiohttp import web

from hivewise.enrolment.server import Service
from hivewise.node.http.connections import Listener

HEAD = b"POST /v1/renew HTTP/1.1\r\nHost: enrol\r\nContent-Length: 2\r\n\r\n"


@pytest.mark.parametrize("body", [b"", b"{", b"{}"])
async def test_a_caller_is_closed_in_any_round_of_the_loop_after_its_request(city, caplog, body):
    service = Service(city.service, ("a:1",), 3600)
    await (runner := web.AppRunner(service.app())).setup()
    listener = Listener(("127.0.0.1", 0), runner.server)
    for rounds in range(20):
        _, writer = await asyncio.open_connection(*listener.socket.getsockname())
        writer.write(HEAD + body)
        while not (callers := [*listener.strangers, *listener.idle]):
            await asyncio.sleep(0)
        for _ in range(rounds):
            await asyncio.sleep(0)
        callers[0].abort()  # as the listener does to make room
        writer.close()
    listener.close()
    await runner.cleanup()
    service._register.close()
    assert not [record.exc_info for record in caplog.records if record.exc_info]
