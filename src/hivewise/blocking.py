"""The client for apps without asyncio. Its event loop runs on a thread of its own."""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from contextlib import AbstractAsyncContextManager, AsyncExitStack
from pathlib import Path
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from hivewise.api.errors import Unavailable
from hivewise.client import Client

Arguments = ParamSpec("Arguments")
Result = TypeVar("Result")


def _blocking(
    method: Callable[Concatenate[Client, Arguments], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["BlockingClient", Arguments], Result]:
    def call(self: "BlockingClient", /, *args: Arguments.args, **named: Arguments.kwargs) -> Result:
        return self._wait(method(self._client, *args, **named))

    call.__name__, call.__doc__ = method.__name__, method.__doc__
    return call


class BlockingClient:
    """Has the calls of `Client`, and may be used from many threads at once."""

    def __init__(self, client: AbstractAsyncContextManager[Client]) -> None:
        """Takes `Client(url, token)`, `Client.from_config(path)` or `embed(path)`."""
        self._closing = AsyncExitStack()
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="hivewise", daemon=True)
        self._thread.start()
        try:
            self._client = self._wait(self._closing.enter_async_context(client))
        except BaseException:
            self.close()
            raise

    @classmethod
    def from_config(cls, path: str | Path) -> Self:
        return cls(Client.from_config(path))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._loop.is_closed():
            return
        try:
            self._wait(self._finish())
        finally:
            self._loop.call_soon_threadsafe(self._loop.stop)
            self._thread.join()
            self._loop.close()

    async def _finish(self) -> None:
        await self._closing.aclose()
        if others := asyncio.all_tasks() - {asyncio.current_task()}:
            await asyncio.wait(others, timeout=1)  # so that other threads' calls return

    def _wait(self, work: Coroutine[Any, Any, Result]) -> Result:
        if self._loop.is_closed():
            work.close()
            raise Unavailable("this client is closed")
        return asyncio.run_coroutine_threadsafe(work, self._loop).result()

    ask = _blocking(Client.ask)
    trip = _blocking(Client.trip)
    observe = _blocking(Client.observe)
    status = _blocking(Client.status)
    wait_until_ready = _blocking(Client.wait_until_ready)
    shared = _blocking(Client.shared)
    withheld = _blocking(Client.withheld)
    private_areas = _blocking(Client.private_areas)
    set_private_areas = _blocking(Client.set_private_areas)
    erase = _blocking(Client.erase)
    erase_fully = _blocking(Client.erase_fully)
    control = _blocking(Client.control)
    notify = _blocking(Client.notify)
    reload = _blocking(Client.reload)
    init = _blocking(Client.init)
