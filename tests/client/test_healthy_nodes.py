"""A healthy node's client answers, whatever else its app does."""

import asyncio
import gc
import time
import weakref

import pytest

from hivewise import Client
from hivewise.api.asker import MAX_UNHEARD
from hivewise.node.folder import Folder
from tests.client.town import answered


async def test_an_app_may_lose_the_right_to_read_the_data_folder(town, box, monkeypatch):
    def denied(*_):
        raise PermissionError(13, "Permission denied")

    async with Client.from_config(town.folder / "box/node.toml") as client:
        for name in ("identity", "url", "read_token"):
            monkeypatch.setattr(Folder, name, denied)
        assert (await client.ask(1, "08:10", "rain", deadline_ms=5000)).outcome == "answer"
        assert (await client.status()).observations == 6


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize("first", ["unsent", "ended unsent", "answered unread"])
async def test_a_deadline_that_passes_inside_the_app_is_no_silence_of_the_node(town, first):
    _, client = await town.spawn(town.configure("box"))
    await client.ask(1, "08:10", "rain", deadline_ms=5000)
    replies = asyncio.Queue()

    def burst(_=None):
        for _ in range(MAX_UNHEARD + 1):
            client.submit(1, "08:10", "rain", replies.put_nowait, deadline_ms=5000, hop_limit=0)

    client.submit(1, "08:10", "rain", burst if first == "ended unsent" else id, deadline_ms=40)
    if first == "answered unread":
        await asyncio.sleep(0)
    time.sleep(0.05)
    if first != "ended unsent":
        burst()
    assert "unavailable" not in {(await replies.get()).reason for _ in range(MAX_UNHEARD + 1)}


async def test_a_question_outlives_its_client_and_the_connection_does_not(box):
    node, first = box
    await answered(first)
    client, reply = Client(node.api, node.token), asyncio.get_running_loop().create_future()
    client.submit(1, "08:10", "rain", reply.set_result, deadline_ms=5000)
    line = weakref.ref(client._line())
    del client
    gc.collect()
    assert (await reply).outcome == "answer"
    gc.collect()
    assert line() is None
