"""A node inside the app's own process."""

from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

from hivewise.client import Client
from hivewise.node.config import load_config
from hivewise.node.runtime.assembly import serve


@asynccontextmanager
async def embed(config: str | Path) -> AsyncIterator[Client]:
    """Runs the node of this config file on the current event loop, and yields its client.

    The node may still be joining: `wait_until_ready` tells when it has.
    """
    async with serve(load_config(config)) as node, Client(node.api, node.token) as client:
        await client.connect()
        yield client
