"""A node inside the app's own process."""

import asyncio
import os
from collections.abc import AsyncIterator, Callable
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from pathlib import Path
from typing import Final, NoReturn

from hivewise.api.call_line import CallLine, Request
from hivewise.api.encoding import ITEMIZE_HEADER
from hivewise.api.errors import NotAllowed, Unavailable
from hivewise.api.target import Target
from hivewise.client import Client
from hivewise.node.config import load_config
from hivewise.node.device import Device
from hivewise.node.http.calls import CALLS
from hivewise.node.http.dispatch import Work, call_directly
from hivewise.node.runtime.ask_stream import AskStream
from hivewise.node.runtime.assembly import Node, serve

_CALLS: Final = {(call.method, call.path): call for call in CALLS}
_STOPPED: Final = "the node was stopped during this call"
_FINISH_S: Final = 0.5
"""A stop waits so long for the calls that are under way."""


class _Home:
    """Where the node runs. It has no device once that has stopped."""

    def __init__(self, device: Device | None) -> None:
        self.device, self.pid, self.loop = device, os.getpid(), asyncio.get_running_loop()
        self._calls: set[asyncio.Future[tuple[int, bytes]]] = set()

    async def finish(self, work: Work) -> tuple[int, bytes]:
        """As over HTTP, a call that has begun outlives a caller who gives up, but not the node."""
        if self.device is None:
            raise Unavailable(_STOPPED)
        self._calls.add(call := asyncio.ensure_future(work()))
        call.add_done_callback(self._calls.discard)
        await asyncio.wait([call])
        if call.cancelled():
            raise Unavailable(_STOPPED)
        return call.result()

    async def end_calls(self) -> None:
        """Or they would go on to use the data folder, when another node may have it."""
        if self._calls:
            await asyncio.wait(self._calls, timeout=_FINISH_S)
        for call in self._calls:
            call.cancel()
        await asyncio.gather(*self._calls, return_exceptions=True)


class _InnerLine(CallLine):
    """Hands questions and calls to the node as they are, with no socket."""

    def __init__(self, home: _Home, target: Target, margin_s: float) -> None:
        if os.getpid() != home.pid:
            raise NotAllowed("a forked child cannot reach a node that was embedded with http=False")
        super().__init__(target, margin_s)
        self._home = home
        self._join()

    def _join(self) -> None:
        if (device := self._home.device) is not None:
            self.asker.join(AskStream(device.desk, by_rider=True), self._home.loop)

    async def exchange(self, request: Request) -> tuple[int, bytes]:
        loop, device = self._home.loop, self._home.device
        assert not isinstance(request.body, AsyncIterator), "only a far node is sent one"
        if device is None:
            _out_of_reach()
        if loop is not asyncio.get_running_loop():
            there = asyncio.run_coroutine_threadsafe(self.exchange(request), loop)
            return await asyncio.wrap_future(there)
        call = _CALLS[request.method, request.path]
        itemize = ITEMIZE_HEADER in (request.headers or ())
        return await call_directly(device, call, request.body or b"", self._home.finish, itemize)

    async def close(self) -> None:
        await super().close()
        self._join()


def _out_of_reach() -> NoReturn:
    raise OSError("it has stopped, and was embedded with http=False")


class _InnerClient(Client):
    """From another loop or process, or once the node has stopped, it dials if the node listens."""

    def __init__(self, node: Node) -> None:
        self._listens, self._home = bool(node.api), _Home(node.device)
        super().__init__(node.api or "http://embedded.invalid", node.token)
        self._target.look_up = dict if node.api else _out_of_reach  # it is on this machine
        line = _InnerLine(self._home, self._target, self._margin_s)
        self._lines[self._home.pid, self._home.loop] = line

    def _kind_of_line(self) -> Callable[[Target, float], CallLine]:
        return super()._kind_of_line() if self._listens else partial(_InnerLine, self._home)

    async def _let_go(self) -> None:
        self._home.device = None
        await self.close()
        await self._home.end_calls()
        del self._lines[self._home.pid, self._home.loop]


@asynccontextmanager
async def embed(config: str | Path, *, http: bool = True) -> AsyncIterator[Client]:
    """Runs the node of this config file on the current event loop, and yields its client.

    The node may still be joining: `wait_until_ready` tells when it has. Without `http` it has no
    listener and needs no web library, and only this client reaches it, from this process.
    """
    closing = AsyncExitStack()
    try:
        node = await closing.enter_async_context(serve(load_config(config), http=http))
        client = _InnerClient(node)
        closing.push_async_callback(client._let_go)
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
