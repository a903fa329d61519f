"""A client's stream of questions on one event loop, which closes when that loop ends."""

import weakref
from collections.abc import AsyncGenerator
from contextlib import suppress

from hivewise.api.asker import Asker
from hivewise.api.target import Target
from hivewise.api.turns import Turns


class StreamLine:
    def __init__(self, target: Target, margin_s: float) -> None:
        self.asker = Asker(target, margin_s, weakref.ref(self))
        self.turns = Turns()
        self._ends_with_the_loop = self._close_at_last()
        with suppress(StopIteration):
            self._ends_with_the_loop.asend(None).send(None)

    async def close(self) -> None:
        """It connects again if it is used again."""
        self.asker.close()

    async def _close_at_last(self) -> AsyncGenerator[None, None]:
        """`asyncio.run` finishes the generators that were begun on its loop. No other hook does."""
        try:
            yield
        finally:
            await self.close()
