"""A router's shelf on a real disk, which is written off the event loop."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from hivewise.node.config import ConfigError
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.kept import RETRY_S
from hivewise.node.runtime.rowfile import Changes, RowFile
from hivewise.node.threads import in_thread
from hivewise.routing.interface import OWN_ROWS, Shelf

_log = logging.getLogger(__name__)


def _is_own(key: bytes) -> bool:
    """Such a row names a zone from which the device may have to withdraw, however old it is."""
    return key.startswith(OWN_ROWS)


class DiskShelf(Shelf):
    """Serves one router from `open` to `close`. Writes that wait together share a sync.

    One that the disk refuses is tried again. The router gives no receipt until it is saved.
    """

    def __init__(self, path: Path, driver: Driver) -> None:
        self._file, self._driver = RowFile(path), driver
        self._rows: dict[bytes, bytes] = {}
        self._own: set[bytes] = set()
        self._waiting: list[tuple[Changes, Callable[[], None]]] = []
        self._writer: asyncio.Task[None] | None = None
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
        self._closed.clear()
        self._start_writer()  # a crash may have left something to tidy

    async def close(self) -> None:
        """What the disk still refuses is lost, as in a crash. The router is told no more."""
        self._closed.set()
        if self._writer is not None:
            await asyncio.shield(self._writer)
        self._rows, self._waiting = {}, []

    def read(self) -> dict[bytes, bytes]:
        rows, self._rows = self._rows, {}
        return rows

    def write(self, changes: Changes, saved: Callable[[], None]) -> None:
        self._waiting.append((changes, saved))
        for key in filter(_is_own, changes):
            (self._own.discard if changes[key] is None else self._own.add)(key)
        self._start_writer()

    def warnings(self) -> list[str]:
        return [f"{self._failure}; deposits wait until it can be"] if self._failure else []

    def _start_writer(self) -> None:
        if self._writer is None or self._writer.done():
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
                if not self.is_open:
                    return
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._closed.wait(), RETRY_S)
            else:
                self._failure = ""
                if not self._waiting:
                    return

    async def _write_waiting(self) -> None:
        if not (batch := self._waiting[:]):
            return
        merged = {key: value for changes, _ in batch for key, value in changes.items()}
        await in_thread(self._file.write, merged)
        del self._waiting[: len(batch)]
        if self.is_open:
            with self._driver:
                for _, saved in batch:
                    try:
                        saved()
                    except Exception as error:
                        self._driver.fault(error)
