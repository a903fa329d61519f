"""Trips over a link on which it takes longer than a deadline to connect."""

import asyncio
from types import SimpleNamespace
from urllib.parse import urlsplit

import pytest

from hivewise import Unavailable
from hivewise.api.line import MOST_OVERDUE
from tests.client.town import eventually
from tests.known.issues import known_issue, should


@pytest.fixture
async def far(town, box):
    """A client whose new connections pass nothing until `opened` is set."""
    far = SimpleNamespace(opened=asyncio.Event())

    async def pump(reader, writer):
        while data := await reader.read(1 << 16):
            writer.write(data)

    async def relay(reader, writer):
        town.closing.callback(writer.close)
        await far.opened.wait()
        node = await asyncio.open_connection("127.0.0.1", urlsplit(box[0].api).port)
        town.closing.callback(node[1].close)
        await asyncio.gather(pump(reader, node[1]), pump(node[0], writer), return_exceptions=True)

    server = await asyncio.start_server(relay, "127.0.0.1", 0)
    town.closing.callback(server.close)
    port = server.sockets[0].getsockname()[1]
    far.client = await town.client(f"http://127.0.0.1:{port}", box[0].token)
    far.client._target.seems_local = False
    return far


async def miss(client):
    with pytest.raises(Unavailable, match="in time"):
        await client.trip([1], "08:30", "rain", deadline_ms=50)


async def overdue(client, most):
    async def few():
        return len(client._line()._overdue) <= most

    await eventually(few)


async def test_a_missed_trip_leaves_its_connection_for_the_next(far):
    await miss(far.client)
    far.opened.set()
    await overdue(far.client, 0)
    far.opened.clear()
    assert (await far.client.trip([1], "08:30", "rain", deadline_ms=5000)).seconds


async def test_few_missed_trips_go_on_and_none_after_a_close(far, monkeypatch):
    monkeypatch.setattr("hivewise.api.line.OVERDUE_S", 1000.0)
    await asyncio.gather(*(miss(far.client) for _ in range(3 * MOST_OVERDUE)))
    await overdue(far.client, MOST_OVERDUE)
    await far.client.close()
    await overdue(far.client, 0)


@known_issue("a far client misses the trip for which it must connect (445)")
async def test_the_first_trip_of_a_connected_client_needs_no_new_connection(far):
    far.opened.set()
    await far.client.connect()
    far.opened.clear()
    [trip] = await asyncio.gather(far.client.trip([1], "08:30", "rain"), return_exceptions=True)
    should(not isinstance(trip, Unavailable), trip)
