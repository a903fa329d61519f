"""A client's connections on one event loop. Sockets and timers cannot be used from another."""

import asyncio
import socket
from collections import defaultdict
from collections.abc import Coroutine
from typing import Any, Final, TypeVar

import aiohttp

from hivewise.api.call_line import CallLine, Request
from hivewise.api.errors import Unavailable
from hivewise.api.forks import keep_from_children
from hivewise.api.target import Target

CALLS_OF_A_KIND: Final = 100
"""At once. Each kind has its own places, so calls that wait for the store hold up no trip."""
MOST_OVERDUE: Final = 16
OVERDUE_S: Final = 5.0
"""So many calls may go on for so long after their callers have given up."""

Result = TypeVar("Result")


class Line(CallLine):
    def __init__(self, target: Target, margin_s: float) -> None:
        super().__init__(target, margin_s)
        self._target = target
        self.places: defaultdict[tuple[str, str], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(CALLS_OF_A_KIND)
        )
        self._session: aiohttp.ClientSession | None = None
        self._overdue: set[asyncio.Task[Any]] = set()

    @property
    def session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, socket_factory=_own_socket),
                headers={"Content-Type": "application/json"},
                timeout=aiohttp.ClientTimeout(),  # each call has its own
            )
        return self._session

    async def exchange(self, request: Request) -> tuple[int, bytes]:
        session, tls = self.session, self._target.tls or True

        async def send() -> tuple[int, bytes]:
            if session.closed:
                raise Unavailable("this client was closed")
            url, headers = self._target.locate()
            headers |= request.headers or {}
            async with session.request(
                request.method, url + request.path, data=request.body, headers=headers, ssl=tls
            ) as response:
                if request.on_head is not None:
                    request.on_head(response.headers)
                return response.status, await response.read()

        try:
            async with self.places[request.method, request.path]:
                return await (self._see_through(send()) if request.see_through else send())
        except aiohttp.ClientError as error:
            raise OSError(str(error)) from None

    async def _see_through(self, call: Coroutine[Any, Any, Result]) -> Result:
        """Lets a call that changes nothing finish, even if its caller gives up.

        Cancelling it would close its connection. Where it takes most of a deadline to connect,
        every later call would then be late too.
        """
        task = asyncio.create_task(call)
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            wait_s = OVERDUE_S if len(self._overdue) < MOST_OVERDUE else 0
            task.get_loop().call_later(wait_s, task.cancel)
            self._overdue.add(task)
            task.add_done_callback(self._forget)
            raise
        return task.result()

    def _forget(self, task: asyncio.Task[Any]) -> None:
        self._overdue.discard(task)
        if not task.cancelled():
            task.exception()  # or asyncio would log it

    async def close(self) -> None:
        await super().close()
        for task in self._overdue:
            task.cancel()
        session, self._session = self._session, None
        if session is not None:
            await session.close()


def _own_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    keep_from_children(made := socket.socket(*address[:3]))
    return made
