"""No call outlives an embedded node, or keeps the next one out of its folder."""

import asyncio

import pytest

from hivewise import Unavailable, embed
from hivewise.node import syncing
from hivewise.node.folder import Folder
from tests.client.town import trips


@pytest.mark.parametrize("gives_up", [False, True])
@pytest.mark.parametrize("name", ["sync", "observe"])
async def test_a_stop_ends_the_calls_under_way(town, monkeypatch, name, gives_up):
    begun, ended = asyncio.Event(), asyncio.Event()

    async def held_up(*_):
        begun.set()
        try:
            await asyncio.Event().wait()
        finally:
            ended.set()

    async with embed(town.configure("box"), http=False) as client:
        monkeypatch.setattr(syncing, "_rest_s", held_up)
        monkeypatch.setattr(client._home.device, "observe", held_up)
        call = asyncio.create_task(client.sync(20) if name == "sync" else client.observe(trips(1)))
        await begun.wait()
        if gives_up:
            call.cancel()
    assert ended.is_set()
    with pytest.raises(asyncio.CancelledError if gives_up else Unavailable):
        await call


def test_a_lock_that_was_let_go_is_not_swapped_for_a_pipe(tmp_path):
    with Folder(tmp_path).lock() as swap:
        pass
    swap()
    with Folder(tmp_path).lock():
        assert not (tmp_path / "in-use").exists()
