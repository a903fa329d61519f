"""A router's shelf on a real disk, which is written off the event loop."""

import asyncio
import logging
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path

from hivewise.node.config import ConfigError
from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.kept import RETRY_S
from hivewise.node.runtime.reactor import clock
from hivewise.node.runtime.rowfile import Changes, RowFile
from hivewise.node.threads import in_thread
from hivewise.routing.interface import OWN_ROWS, Shelf
from hivewise.routing.saved import RECORD, Rows, by_zone

HUNG_S = 3.0
"""The ledger waits no longer for a write, or its records would miss the grace."""
REST_S = 0.15
"""After a keeper's smallest write. An entry repeats a batch that waits four times as long."""
TIDY_S = 2.0
"""While more writes are waiting, replaced rows are overwritten only so often."""
_TIDY_WRITES, _LONGEST_TIDY_S = 6, 15.0
"""A slow disk rests from that for as long as so many writes take, even with none waiting, as the
next would wait behind it. The limit keeps a withdrawn figure's stay under a minute."""
_WORTH_A_SYNC = 16_000

_log = logging.getLogger(__name__)


def _is_own(key: bytes) -> bool:
    """Such a row names a zone from which the device may have to withdraw, however old it is."""
    return key.startswith(OWN_ROWS)


def _without_figures(data: bytes, unsaved: bytes | None) -> bytes | None:
    from hivewise.routing.hub.storage.disk import row_without_figures  # only a hub has such rows

    return row_without_figures(data, unsaved)


def _cut(rows: dict[bytes, bytes]) -> Changes:
    held = [one for its in by_zone(rows).values() for one in zip(its.keys, its.rows, strict=True)]
    return {key: bare for key, row in held if (bare := _without_figures(row, None))}


class DiskShelf(Shelf):
    """Serves one router from `open` to `close`. Writes that wait together share a sync.

    One that the disk refuses is tried again, and a keeper confirms nothing until it is saved. But
    a full disk holds back none of the device's own records, and keeps no withdrawn figure.
    """

    def __init__(
        self, path: Path, driver: Driver, outlasts_restore: Callable[[bytes], bool] = _is_own
    ) -> None:
        self._file, self._driver, self._outlasts_restore = RowFile(path), driver, outlasts_restore
        self._rows: dict[bytes, bytes] = {}
        self._is_read = False
        self._others_lapse_at = inf
        """When all that it held as a keeper has lapsed, if it stays out of the network."""
        self.own: dict[bytes, bytes] = {}
        """The rows of the device's ledger, saved or not."""
        self.has_others = False
        """Whether it has had a keeper's rows since it was opened."""
        self._unsaved: Changes = {}
        self._waiting: list[tuple[Callable[[], None], bool]] = []
        """Each with whether it waits only for rows of the ledger."""
        self._writer: asyncio.Task[None] | None = None
        self._marker: asyncio.Task[None] | None = None
        self._is_hung, self._tidied_at = False, -inf
        self._may_be_killed = False
        """Whether the next tidying must leave nothing for later."""
        self._timer: asyncio.TimerHandle | None = None
        self._patience: asyncio.TimerHandle | None = None
        self._closed = asyncio.Event()
        self._closed.set()
        self._hurry = asyncio.Event()
        """Ends the wait after a failure."""
        self._failure = ""

    @property
    def is_open(self) -> bool:
        return not self._closed.is_set()

    @property
    def restored(self) -> bool:
        return self._file.restored

    @property
    def lacks_own(self) -> bool:
        return self._file.is_behind

    async def open(self) -> None:
        await self.close()
        try:
            self._rows = await in_thread(self._file.load, self._outlasts_restore, Rows)
        except OSError as error:
            raise ConfigError(f"data: cannot read {self._file.path}: {error.strerror}") from None
        if self.restored:
            _log.warning("%s is a copy or is damaged, so it is not relied on", self._file.path)
        self.own = {key: row for key, row in self._rows.items() if _is_own(key)}
        self.has_others = len(self._rows) > len(self.own) or bool(by_zone(self._rows))
        self._is_hung, self._is_read = self._file.is_behind, False
        self._closed.clear()
        self._start_writer()  # a crash may have left something to tidy

    async def close(self) -> None:
        """What the disk still refuses is lost, as in a crash. The router is told no more."""
        self._start_writer()  # to sort the file, since only that takes out a deleted key
        self._closed.set()
        self._hurry.set()
        if self._writer is not None:
            await asyncio.shield(self._writer)
        if self._marker is not None:
            await asyncio.shield(self._marker)
        self._rows, self._unsaved, self._waiting = {}, {}, []
        self._renew_patience()

    @property
    def age_s(self) -> float:
        """Since it was last written, by the wall clock."""
        with suppress(OSError):
            return max(time.time() - self._file.path.stat().st_mtime, 0.0)
        return 0.0

    def stops_keeping(self, lease_s: float, ago_s: float) -> None:
        """`ago_s` is by the wall clock."""
        self._others_lapse_at = clock() + lease_s - ago_s

    async def drop_lapsed(self) -> None:
        """Call it now and then, while the node is out of the network."""
        if clock() > self._others_lapse_at:
            await self._drop_others(lambda key: False)

    async def _drop_others(self, is_kept: Callable[[bytes], bool]) -> None:
        if keys := [key for key in self._file.keys if not (_is_own(key) or is_kept(key))]:
            if not self.is_open:
                await self.open()
            await self._change_unread(dict.fromkeys(keys))

    async def _cut_others(self) -> bool:
        """Deletes only their figures. Returns False if a router has the rows."""
        if not self.is_open:
            await self.open()
        if self._is_read:
            return False
        await self._change_unread(await in_thread(_cut, self._rows))
        return True

    async def _change_unread(self, changes: Changes) -> None:
        if changes:
            self.write(changes, lambda: None)
        if not self._is_read:
            await self.close()  # so that the next router reads what is left

    def read(self) -> dict[bytes, bytes]:
        rows, self._rows, self._is_read = self._rows, {}, True
        return rows

    def write(self, changes: Changes, saved: Callable[[], None]) -> None:
        self._unsaved |= changes
        own = {key: row for key, row in changes.items() if _is_own(key)}
        self._waiting.append((saved, 0 < len(own) == len(changes)))
        self.has_others |= len(own) < len(changes)
        for key, row in own.items():
            self._hurry.set()
            if row is None:
                self.own.pop(key, None)
            else:
                self.own[key] = row
        if self._patience is None:
            self._renew_patience()
        self._start_writer()

    async def flush_own(self) -> None:
        """Until the ledger's rows are saved, or the disk has refused them."""
        while any(is_own for _, is_own in self._waiting):
            await asyncio.sleep(0.005)

    async def prepare_for_kill(self) -> None:
        """Leaves the file as `close` would, as far as the disk allows. An app that only runs for a
        moment would never come to the sort that takes out the keys of erased zones.
        """
        if self.is_open and self._file.is_unsorted and not (self._failure or self._is_hung):
            self._may_be_killed = True
            self._start_writer()
            until = time.monotonic() + HUNG_S
            while self._may_be_killed and time.monotonic() < until:
                await asyncio.sleep(0.005)

    def warnings(self) -> list[str]:
        return [f"{self._failure}; will try again"] if self._failure else []

    def _start_writer(self) -> None:
        if self.is_open and (self._writer is None or self._writer.done()):
            self._writer = asyncio.create_task(self._write_until_current())

    async def _write_until_current(self) -> None:
        while True:
            self._hurry.clear()
            try:
                await self._write_waiting()
                is_last, is_busy = not self.is_open, bool(self._waiting)
                is_thorough = is_last or self._may_be_killed
                put_off_s = 0.0 if is_thorough else self._tidy_in_s(is_busy)
                if put_off_s <= 0:
                    await in_thread(self._file.tidy, is_thorough)
                    self._tidied_at = time.monotonic()
                    self._may_be_killed &= not is_thorough
            except OSError as error:
                failure = f"{self._file.path} cannot be written: {error.strerror}"
                if failure != self._failure:
                    _log.warning("%s", failure)
                self._failure, self._may_be_killed = failure, False
                with suppress(OSError):
                    await self._do_without_room()
                if not self.is_open:
                    return
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._hurry.wait(), RETRY_S)
            else:
                self._failure = ""
                has_more = self._waiting or self._unsaved or self._may_be_killed
                if not has_more and (is_last or self.is_open):
                    return self._tidy_later(put_off_s if put_off_s > 0 else self._file.sort_in_s)

    def _tidy_in_s(self, is_busy: bool) -> float:
        rest_s = min(_TIDY_WRITES * self._file.write_s, _LONGEST_TIDY_S)
        if self._file.is_sorting or not (is_busy or rest_s > TIDY_S):
            return 0.0
        return self._tidied_at + max(rest_s, TIDY_S) - time.monotonic()

    def _tidy_later(self, wait_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self.is_open and wait_s < inf:
            self._timer = asyncio.get_running_loop().call_later(wait_s, self._start_writer)

    async def _write_waiting(self) -> None:
        before, changes, self._unsaved = list(self._waiting), self._unsaved, {}
        if before or changes:
            try:
                await in_thread(self._file.write, changes)
            except OSError:
                self._unsaved = changes | self._unsaved
                raise
            written = set(map(id, before))
            done = [one[0] for one in self._waiting if id(one) in written]
            self._waiting = self._waiting[len(done) :]
            self._mark(self._is_hung and any(map(_is_own, self._unsaved)))
            self._confirm(done)
            await self._rest(sum(map(len, filter(None, changes.values()))))

    async def _rest(self, written: int) -> None:
        """A keeper's small changes share a sync, however fast its disk is."""
        if self.has_others and self.is_open and written < _WORTH_A_SYNC:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._hurry.wait(), REST_S * (1 - written / _WORTH_A_SYNC))

    async def _do_without_room(self) -> None:
        """The ledger goes on as if it were saved, and has lost its past if the node stops first."""
        if any(is_own for _, is_own in self._waiting):
            with suppress(OSError):  # a disk that takes nothing at all must not stop an erase
                await in_thread(self._file.mark_behind)
            self._release_own()
        records = {key: row for key, row in self._unsaved.items() if key[:1] == RECORD}
        await in_thread(self._file.blot, records, _without_figures)

    def _renew_patience(self) -> None:
        if self._patience is not None:
            self._patience.cancel()
        self._patience = None
        if any(is_own for _, is_own in self._waiting):
            self._patience = asyncio.get_running_loop().call_later(2 * HUNG_S / 3, self._give_up)

    def _give_up(self) -> None:
        """The mark has the rest of the time to reach the disk."""
        self._mark(True)
        self._patience = asyncio.get_running_loop().call_later(HUNG_S / 3, self._release_own)

    def _mark(self, is_hung: bool) -> None:
        async def mark(last: asyncio.Task[None] | None) -> None:
            if last is not None:
                await last
            with suppress(OSError):
                await in_thread(self._file.mark_hung, is_hung)

        if is_hung != self._is_hung:
            self._is_hung, self._marker = is_hung, asyncio.create_task(mark(self._marker))

    def _release_own(self) -> None:
        waiting, self._waiting = self._waiting, [one for one in self._waiting if not one[1]]
        self._confirm([saved for saved, is_own in waiting if is_own])

    def _confirm(self, waiting: list[Callable[[], None]]) -> None:
        self._renew_patience()
        with self._driver:
            for saved in waiting if self.is_open else ():
                try:
                    saved()
                except Exception as error:
                    self._driver.fault(error)
