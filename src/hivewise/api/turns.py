"""When a call's deadline begins, and how a client's large calls take turns."""

import asyncio
from collections.abc import Awaitable, Callable
from contextvars import ContextVar
from random import getrandbits
from time import monotonic
from typing import Final

from hivewise.api.replies import Reply

FEW: Final = 128
"""A call with no more questions needs no turn."""
HOLD_S: Final = 50e-6
"""For each question. A turn ends then, so that a call with a slow reply holds up no other."""

queued_at: Final[ContextVar[float | None]] = ContextVar("queued_at", default=None)
"""When another thread made the call that this task runs."""


def called_at() -> float:
    return queued_at.get() or monotonic()


class Turns:
    """Calls of many questions ask one after another, so that the earlier ones finish.

    Together they could be more than the loop can even refuse by their deadline.
    """

    def __init__(self) -> None:
        self._lock = asyncio.Lock()

    async def take(
        self, count: int, by: float, ask: Callable[[], Awaitable[list[Reply]]]
    ) -> list[Reply]:
        """If others keep it waiting past `by`, its questions are refused as `busy`."""
        if count <= FEW:
            return await ask()
        try:
            async with asyncio.timeout(by - monotonic()):
                await self._lock.acquire()
        except TimeoutError:
            return [Reply(getrandbits(62), "refusal", [], "busy") for _ in range(count)]
        holds = True

        def pass_on() -> None:
            nonlocal holds
            if holds:
                holds = False
                self._lock.release()

        timer = asyncio.get_running_loop().call_later(count * HOLD_S, pass_on)
        try:
            return await ask()
        finally:
            timer.cancel()
            pass_on()
