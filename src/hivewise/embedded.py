"""A node inside the app's own process."""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager
from pathlib import Path
from typing import Final

from hivewise.api.encoding import ITEMIZE_HEADER
from hivewise.api.line import Line, Request
from hivewise.api.target import Target
from hivewise.client import Client
from hivewise.node.config import load_config
from hivewise.node.device import Device
from hivewise.node.http.calls import CALLS
from hivewise.node.http.dispatch import call_directly
from hivewise.node.runtime.ask_stream import AskStream
from hivewise.node.runtime.assembly import Node, serve

_CALLS: Final = {(call.method, call.path): call for call in CALLS}


class _InnerLine(Line):
    """Hands questions and calls to the node as they are, with no socket."""

    def __init__(self, target: Target, margin_s: float, device: Device) -> None:
        super().__init__(target, margin_s)
        self.device: Device | None = device
        """None once the node is stopping. The line then finds out as any other would."""
        self._join()

    def _join(self) -> None:
        if self.device is not None:
            self.asker.join(AskStream(self.device.desk, by_rider=True))

    async def exchange(self, request: Request) -> tuple[int, bytes]:
        if self.device is None or isinstance(request.body, AsyncIterator):
            return await super().exchange(request)
        call, itemize = (
            _CALLS[request.method, request.path],
            ITEMIZE_HEADER in (request.headers or ()),
        )
        return await call_directly(self.device, call, request.body or b"", itemize=itemize)

    async def close(self) -> None:
        await super().close()
        self._join()


class _InnerClient(Client):
    """From any other loop or process it reaches the node by its socket, as every client does."""

    def __init__(self, node: Node) -> None:
        super().__init__(node.api, node.token)
        self._target.look_up = dict  # which says that the node is on this machine
        self._inner = _InnerLine(self._target, self._margin_s, node.device)
        self._lines[os.getpid(), asyncio.get_running_loop()] = self._inner

    async def __aexit__(self, *_: object) -> None:
        self._inner.device = None
        await self.close()


@asynccontextmanager
async def embed(config: str | Path) -> AsyncIterator[Client]:
    """Runs the node of this config file on the current event loop, and yields its client.

    The node may still be joining: `wait_until_ready` tells when it has.
    """
    closing = AsyncExitStack()
    try:
        node = await closing.enter_async_context(serve(load_config(config)))
        client = await closing.enter_async_context(_InnerClient(node))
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
