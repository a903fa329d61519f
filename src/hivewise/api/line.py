"""A client's connections on one event loop. Sockets and timers cannot be used from another."""

import asyncio
import socket
import weakref
from collections import defaultdict
from collections.abc import AsyncGenerator
from contextlib import suppress
from typing import Final

import aiohttp

from hivewise.api.asker import Asker
from hivewise.api.forks import keep_from_children
from hivewise.api.target import Target

CALLS_OF_A_KIND: Final = 100
"""At once. Each kind has its own places, so calls that wait for the store hold up no trip."""


class Line:
    def __init__(self, target: Target, margin_s: float) -> None:
        self.asker = Asker(target, margin_s, weakref.ref(self))
        self.places: defaultdict[tuple[str, str], asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(CALLS_OF_A_KIND)
        )
        self._session: aiohttp.ClientSession | None = None
        self._ends_with_the_loop = self._close_at_last()
        with suppress(StopIteration):
            self._ends_with_the_loop.asend(None).send(None)

    @property
    def session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, socket_factory=_own_socket),
                headers={"Content-Type": "application/json"},
                timeout=aiohttp.ClientTimeout(),  # each call has its own
            )
        return self._session

    async def close(self) -> None:
        """It connects again if it is used again."""
        self.asker.close()
        session, self._session = self._session, None
        if session is not None:
            await session.close()

    async def _close_at_last(self) -> AsyncGenerator[None, None]:
        """`asyncio.run` finishes the generators that were begun on its loop. No other hook does."""
        try:
            yield
        finally:
            await self.close()


def _own_socket(address: aiohttp.AddrInfoType) -> socket.socket:
    keep_from_children(made := socket.socket(*address[:3]))
    return made
