"""Whether the stored trips that a file's rows equal are that file's own, or another log's.

Rows with no source or id are all taken for one log. A new export of that log has each of its
stored rows in the period that the export covers. If the file lacks some, there are two logs, or one
that was corrected. Nothing but their user can tell which, so the equal rows are left to the user.
"""

from collections.abc import Callable
from datetime import datetime

from hivewise.api.device import Period
from hivewise.model.observation import Observation


class _Edge:
    """The first or last moment of a file."""

    def __init__(self, time: datetime) -> None:
        self.time, self.rows, self.is_known = time, 0, False

    def add(self, time: datetime, is_known: bool) -> None:
        if time == self.time:
            self.rows += 1
            self.is_known |= is_known


class Overlap:
    """Of one file's rows that name no id or source themselves."""

    def __init__(self) -> None:
        self.source: str | None = None
        """The one that the whole file is given."""
        self.known = self._new = 0
        self._first, self._last = _Edge(datetime.max), _Edge(datetime.min)

    def add(self, row: Observation, is_known: bool) -> None:
        if row.id or row.source != self.source:
            return
        if (time := row.wall_time) < self._first.time:
            self._first = _Edge(time)
        if time > self._last.time:
            self._last = _Edge(time)
        self._first.add(time, is_known)
        self._last.add(time, is_known)
        self.known += is_known
        self._new += not is_known

    def is_in_doubt(self, count: Callable[[Period], int], is_alone: bool) -> bool:
        """Call it once the file is stored. `count` gives the stored rows that have no source or id.

        An export that ends in new rows goes on from the log's last, so nothing stored is later,
        unless other files came with it. The same holds for its start.
        """
        if not (self.known and self._new):
            return False
        first, last = (e if e.is_known or not is_alone else None for e in (self._first, self._last))
        inside = self.known + self._new - sum({e.time: e.rows for e in (first, last) if e}.values())
        period = Period(first.time if first else None, last.time if last else None)
        return count(period) > (0 if self.source else inside)
