"""A box's shelf. Its notices have a file of their own, which no rule for deposits can touch."""

from collections.abc import Callable
from functools import partial
from math import inf
from pathlib import Path
from typing import Final

from hivewise.node.runtime.driver import Driver
from hivewise.node.runtime.reactor import clock
from hivewise.node.runtime.rowfile import Changes
from hivewise.node.runtime.shelving import DiskShelf
from hivewise.pki.stamps import has_note
from hivewise.routing.interface import NOTICE_ROWS
from hivewise.routing.records import LIVE_S
from hivewise.routing.saved import RECORD

_NOTICES_FILE: Final = "notices"


def _is_order(key: bytes) -> bool:
    """Those of a copy or a damaged file do no harm, since they are only merged. Its other row says
    that it has come through a loss, and so has all of them.
    """
    return key != NOTICE_ROWS


class BoxShelf(DiskShelf):
    def __init__(self, path: Path, driver: Driver) -> None:
        super().__init__(path, driver)
        self._notices_path = path.with_name(_NOTICES_FILE)
        self._notices = DiskShelf(self._notices_path, driver, _is_order)
        self._must_mend = self._lacks_notices = False
        self._surely_lapsed_at = inf

    @property
    def restored(self) -> bool:
        """A disk that may have lost notices that it confirmed proves nothing of its zones."""
        return super().restored or self._lacks_notices

    async def open(self) -> None:
        await super().open()
        # Its first write counts only once it has a note, and may have been cut short before that.
        was_written = has_note(self._notices_path)
        await self._notices.open()
        self._must_mend = self._lacks_notices = was_written and self._notices.restored

    async def close(self) -> None:
        await super().close()
        await self._notices.close()

    def read(self) -> dict[bytes, bytes]:
        rows = super().read()
        rows.update(self._notices.read())
        return rows

    def write(self, changes: Changes, saved: Callable[[], None]) -> None:
        if next(iter(changes), b"").startswith(NOTICE_ROWS):
            self._notices.write(changes, saved)
        elif self._must_mend and self._is_read:
            self._must_mend = False
            super().write(changes, partial(self._mend, saved))
        else:
            super().write(changes, saved)

    def _mend(self, saved: Callable[[], None]) -> None:
        """Now that the tables' file tells of the loss, the other need not at every start."""
        self._notices.write({}, lambda: None)
        saved()

    def warnings(self) -> list[str]:
        return super().warnings() + self._notices.warnings()

    def stops_keeping(self, lease_s: float, ago_s: float) -> None:
        super().stops_keeping(lease_s, ago_s)
        self._surely_lapsed_at = clock() + max(lease_s, LIVE_S)

    async def drop_lapsed(self) -> None:
        """A wall clock may be wrong, so on its word only figures go, which leaves a label. What
        the box knows of the network's past stays, as it would through a stop.
        """
        from hivewise.routing.hub.notices.upgrade import is_notice_row  # a phone loads no hub code

        if clock() > self._surely_lapsed_at:
            await self._drop_others(lambda key: key[:1] != RECORD or is_notice_row(key))
        elif clock() > self._others_lapse_at and await self._cut_others():
            self._others_lapse_at = inf
