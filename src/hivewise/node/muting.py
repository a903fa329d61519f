"""Withdraws everything while a store that hangs holds up a control which would withdraw some.

Only the store knows which roads an erase or an area names, and its thread may be stuck on the disk.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from contextlib import asynccontextmanager, contextmanager, suppress
from functools import partial
from typing import Final

from hivewise.api.device import Erasure
from hivewise.node.store.archive import Archive

LOOK_S: Final = 1.0
_LOOKS: Final = 4
"""In a row, with no progress. They are counted, so that an app's sleep is not taken for a hang."""
_WARNING: Final = "nothing is shared, since an erase or a control is waiting for the disk"


class Muting:
    def __init__(self, archive: Archive, mute: Callable[[bool], None]) -> None:
        self._archive, self._mute, self._held_up = archive, mute, 0

    @property
    def warnings(self) -> list[str]:
        return [_WARNING] if self._held_up else []

    @asynccontextmanager
    async def if_held_up(self) -> AsyncIterator[None]:
        watching = asyncio.create_task(self._watch())
        try:
            yield
        finally:
            watching.cancel()
            await asyncio.wait([watching])

    @asynccontextmanager
    async def before_erasing(self, erasure: Erasure) -> AsyncIterator[Awaitable[object]]:
        """Round an erase's start. If that may be slow on a sound disk, only its roads go first.

        The block takes its turn, and then awaits what it is given. A quick erase is spared this,
        since its roads are learned again within the call, and nobody sees them withdrawn.
        """
        archive, store, token = self._archive, self._archive.store, object()
        if not (archive.is_storing or store.erases_slowly):
            async with self.if_held_up():
                yield asyncio.gather()
            return

        async def withhold() -> None:
            async with self.if_held_up():
                with suppress(ValueError):  # the erase itself says what is wrong with it
                    await archive.change(partial(store.expect_erase, token, erasure))

        withholding = asyncio.create_task(withhold())
        try:
            yield withholding
        finally:
            await asyncio.wait([withholding])
            await archive.change(partial(store.stop_expecting, token))

    async def _watch(self) -> None:
        looks = 0
        while looks < _LOOKS:
            ended = self._archive.calls_ended
            await asyncio.sleep(LOOK_S)
            looks = looks + 1 if ended == self._archive.calls_ended else 0
        with self.at_once():
            await asyncio.Event().wait()

    @contextmanager
    def at_once(self) -> Iterator[None]:
        self._count(1)
        try:
            yield
        finally:
            self._count(-1)

    def _count(self, change: int) -> None:
        self._held_up += change
        self._mute(self._held_up > 0)
