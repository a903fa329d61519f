"""A node inside the app's own process."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path

from hivewise.client import Client
from hivewise.node.config import load_config
from hivewise.node.runtime.assembly import serve


@asynccontextmanager
async def embed(config: str | Path) -> AsyncIterator[Client]:
    """Runs the node of this config file on the current event loop, and yields its client.

    The node may still be joining: `wait_until_ready` tells when it has.
    """
    closing = AsyncExitStack()
    try:
        node = await closing.enter_async_context(serve(load_config(config)))
        client = await closing.enter_async_context(Client(node.api, node.token))
        await client.connect()
        yield client
    finally:
        await _to_the_end(asyncio.create_task(closing.aclose()))


async def _to_the_end(leaving: asyncio.Task[None]) -> None:
    """A cancellation waits. Or the data folder would be unlocked with its store still open."""
    cancelled = None
    while not leaving.done():
        try:
            await asyncio.wait([leaving])
        except asyncio.CancelledError as error:
            cancelled = error
    leaving.result()
    if cancelled is not None:
        raise cancelled
