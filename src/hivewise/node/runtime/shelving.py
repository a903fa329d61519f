"""A router's shelf on a real disk, which is written off the event loop."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path

from hivewise.node.config import ConfigError
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.kept import RETRY_S
from hivewise.node.runtime.rowfile import Changes, RowFile
from hivewise.node.threads import in_thread
from hivewise.routing.interface import OWN_ROWS, Shelf
from hivewise.routing.saved import RECORD

_log = logging.getLogger(__name__)


def _is_own(key: bytes) -> bool:
    """Such a row names a zone from which the device may have to withdraw, however old it is."""
    return key.startswith(OWN_ROWS)


class DiskShelf(Shelf):
    """Serves one router from `open` to `close`. Writes that wait together share a sync.

    One that the disk refuses is tried again, and a keeper confirms nothing until it is saved. But
    a full disk keeps no erase from its keepers, and no withdrawn figure on the disk.
    """

    def __init__(self, path: Path, driver: Driver) -> None:
        self._file, self._driver = RowFile(path), driver
        self._rows: dict[bytes, bytes] = {}
        self._own: set[bytes] = set()
        self.has_others = False
        """Whether it has had a keeper's rows since it was opened."""
        self._unsaved: Changes = {}
        self._waiting: list[Callable[[], None]] = []
        self._writer: asyncio.Task[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._closed = asyncio.Event()
        self._closed.set()
        self._failure = ""

    @property
    def is_open(self) -> bool:
        return not self._closed.is_set()

    @property
    def restored(self) -> bool:
        return self._file.restored

    @property
    def has_own(self) -> bool:
        """Whether keepers may hold records of this device's."""
        return bool(self._own)

    async def open(self) -> None:
        await self.close()
        try:
            self._rows = await in_thread(self._file.load, _is_own)
        except OSError as error:
            raise ConfigError(f"data: cannot read {self._file.path}: {error.strerror}") from None
        if self.restored:
            _log.warning("%s is a copy or is damaged, so it is not relied on", self._file.path)
        self._own = set(filter(_is_own, self._rows))
        self.has_others = len(self._rows) > len(self._own)
        self._closed.clear()
        self._start_writer()  # a crash may have left something to tidy

    async def close(self) -> None:
        """What the disk still refuses is lost, as in a crash. The router is told no more."""
        self._closed.set()
        if self._writer is not None:
            await asyncio.shield(self._writer)
        self._rows, self._unsaved, self._waiting = {}, {}, []

    def read(self) -> dict[bytes, bytes]:
        rows, self._rows = self._rows, {}
        return rows

    def write(self, changes: Changes, saved: Callable[[], None]) -> None:
        self._unsaved |= changes
        self._waiting.append(saved)
        self.has_others = self.has_others or not all(map(_is_own, changes))
        for key in filter(_is_own, changes):
            (self._own.discard if changes[key] is None else self._own.add)(key)
        self._start_writer()

    def warnings(self) -> list[str]:
        return [f"{self._failure}; will try again"] if self._failure else []

    def _start_writer(self) -> None:
        if self.is_open and (self._writer is None or self._writer.done()):
            self._writer = asyncio.create_task(self._write_until_current())

    async def _write_until_current(self) -> None:
        while True:
            try:
                await self._write_waiting()
                await in_thread(self._file.tidy)
            except OSError as error:
                failure = f"{self._file.path} cannot be written: {error.strerror}"
                if failure != self._failure:
                    _log.warning("%s", failure)
                self._failure = failure
                with suppress(OSError):
                    await self._do_without_room()
                if not self.is_open:
                    return
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._closed.wait(), RETRY_S)
            else:
                self._failure = ""
                if not self._waiting:
                    return self._tidy_later()

    def _tidy_later(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self.is_open and self.has_others and (wait_s := self._file.sort_in_s) < inf:
            self._timer = asyncio.get_running_loop().call_later(wait_s, self._start_writer)

    async def _write_waiting(self) -> None:
        count, changes, self._unsaved = len(self._waiting), self._unsaved, {}
        if count or changes:
            try:
                await in_thread(self._file.write, changes)
            except OSError:
                self._unsaved = changes | self._unsaved
                raise
            self._confirm(count)

    async def _do_without_room(self) -> None:
        """A phone goes on as if it had saved, and counts as restored if it stops before it has."""
        if self.has_others:
            await in_thread(self._file.blot, [key for key in self._unsaved if key[:1] == RECORD])
        else:
            await in_thread(self._file.disown)
            self._confirm(0 if self.has_others else len(self._waiting))

    def _confirm(self, count: int) -> None:
        waiting, self._waiting = self._waiting[:count], self._waiting[count:]
        with self._driver:
            for saved in waiting if self.is_open else ():
                try:
                    saved()
                except Exception as error:
                    self._driver.fault(error)
