"""A caller may close its sending side and then read, as netcat does."""

import asyncio
import json
import re
import socket
from urllib.parse import urlsplit

import pytest

from tests.client.town import ASK

ROW = {"segment": 2, "time": "2026-12-01T08:00:00", "weather": "rain", "seconds": 50}


def request(node, call, body=None, version="1.1", more=""):
    text = "" if body is None else json.dumps(body)
    head = f"{call} HTTP/{version}\r\nHost: localhost\r\nAuthorization: Bearer {node.token}\r\n"
    return f"{head}{more}Content-Length: {len(text)}\r\n\r\n{text}"


async def statuses(node, text):
    """Of the responses that come before the node closes the connection."""
    url = urlsplit(node.api)
    with socket.create_connection((url.hostname, url.port), timeout=8) as sock:
        if len(text) > 50_000:
            await asyncio.to_thread(sock.sendall, text.encode())
        else:  # the node's loop is held, so it finds the input already ended
            sock.sendall(text.encode())
        sock.shutdown(socket.SHUT_WR)
        with sock.makefile("rb") as reader:
            said = await asyncio.to_thread(reader.read)
    return list(map(int, re.findall(rb"(?:\A|[\]\n])HTTP/1\.[01] (\d+) ", said)))


@pytest.mark.sweep(quick_every=2)
@pytest.mark.parametrize("version", ["1.0", "1.1"])
async def test_every_kind_of_call_gets_its_reply(box, version):
    node, client = box
    for call, body, status in [
        (f"GET {ASK}", None, 200),
        ("POST /v1/trip", {"segments": [1, 2], "time": "08:10", "weather": "rain"}, 200),
        ("POST /v1/observations", [ROW], 200),
        ("POST /v1/observations", [ROW] * 10_000, 200),
        ("POST /v1/observations", [ROW | {"seconds": 0}], 400),
        ("POST /v1/erase", {}, 400),
        ("GET /v1/shared", None, 200),
        ("PATCH /v1/controls", {"share": False}, 200),
        ("GET /healthz", None, 200),
        ("GET /nothing", None, 404),
    ]:
        assert await statuses(node, request(node, call, body, version)) == [status], call
    status = await client.status()
    assert (status.observations, status.controls.share) == (6 + 10_001, False)


async def test_calls_that_are_sent_together_each_get_a_reply(box):
    node, client = box
    upload = request(node, "POST /v1/observations", [ROW], more="Expect: 100-continue\r\n")
    text = upload + request(node, "GET /healthz") * 40 + upload + request(node, f"GET {ASK}")
    assert await statuses(node, text) == [100, *[200] * 41, 100, 200, 200]
    assert (await client.status()).observations == 8


async def test_a_call_that_ends_early_is_not_waited_for(box):
    node, client = box
    upload = request(node, "POST /v1/observations", [ROW])
    assert await statuses(node, upload[:-1]) == [400]
    assert await statuses(node, upload[:30]) == []
    assert (await client.status()).observations == 6
