"""The model's cache on disk, so that a start need not read every observation.

Changes are appended, as updating cells in place would write a whole page for each.
"""

from collections.abc import Iterable
from itertools import islice
from typing import Any, Final, Generic, TypeVar
from zlib import crc32

import msgspec
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.publishing import Cell
from hivewise.node.store.sqlite.database import Database

_CELLS_A_ROW: Final = 2000
_Cell = TypeVar("_Cell")


class Entry(msgspec.Struct, Generic[_Cell], frozen=True, array_like=True, gc=False):
    """One context. All but its cell can be read under any rules of the model."""

    segment: int
    slot: int
    waiting: int
    """How many of its latest observations are not yet published. A relearning keeps them so."""
    relearn_on: int
    """The first date, as an ordinal, of one that was learned ahead of its day. Otherwise 0."""
    cell: _Cell
    is_guarded: bool = False
    """Whether a relearning may move it only by a whole step, as after anything but an erase."""
    erased: tuple[int, ...] = ()
    """The numbers of the latest that were erased, of which some may count in `waiting`."""


class Debt(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A road has to be learned again."""

    is_withdrawn: bool
    calendar: str
    """The digest of the one by which its entries were sorted into slots."""
    slots: frozenset[int] | None = None
    """If only these have lost observations, the others go on answering."""
    is_redated: bool = False
    """Whether it goes on answering with figures that an earlier calendar sorted."""

    def covers(self, slot: int) -> bool:
        return self.slots is None or slot in self.slots


class Changes(msgspec.Struct, Generic[_Cell], omit_defaults=True):
    """A row of the log, or all of them added up."""

    replaced: dict[int, Debt | None] = {}
    """Roads whose earlier entries no longer count."""
    entries: list[Entry[_Cell]] = []
    calendars: list[Calendar] = []
    """Those that debts name, and last the present one. Empty if they are as before."""
    ends: bytes = b""
    """In the first row of a phone's log: see `trip_ends`."""


class LogEnd(msgspec.Struct, frozen=True, array_like=True):
    """Kept apart from the log, so that a lost or repeated row is noticed too."""

    entries: int = 0
    checksum: int = 0
    batches: tuple[tuple[int, ...], ...] = ()
    """The numbers of the few observations learned since the last row, which a start learns anew."""
    waiting: tuple[tuple[int, int, int], ...] = ()
    """Segment, slot and `Entry.waiting` of their contexts, in case the cells are of no use."""

    def outgrows(self, cells: int) -> bool:
        """Whether most of the log is out of date."""
        return self.entries > 2 * cells + _CELLS_A_ROW


def read_log(database: Database, end: LogEnd, *, with_cells: bool) -> Changes[Cell | None] | None:
    """None if the log is damaged. Cells can be read only under the rules that made them."""
    rows = database.select("SELECT CAST(changes AS BLOB) FROM cell_log ORDER BY position")
    checksum = 0
    for (blob,) in rows:
        checksum = crc32(blob or b"", checksum)
    if checksum != end.checksum:
        return None
    decode = msgpack.Decoder(Changes[Cell | None] if with_cells else Changes[Any]).decode
    whole, roads = Changes[Cell | None](), dict[int, dict[int, Entry[Cell | None]]]()
    for (blob,) in rows:
        changes = decode(blob)
        whole.replaced |= changes.replaced
        whole.calendars = changes.calendars or whole.calendars
        whole.ends = changes.ends or whole.ends
        roads |= {segment: {} for segment in changes.replaced}
        for entry in changes.entries:
            roads.setdefault(entry.segment, {})[entry.slot] = (
                entry if with_cells else replace(entry, cell=None)
            )
    whole.entries = [entry for slots in roads.values() for entry in slots.values()]
    return whole


def without_cells(
    logged: Changes[Cell | None], end: LogEnd, segments: Iterable[int]
) -> Changes[Cell | None]:
    """All of those roads are to be learned again. Only what guards their steps is kept."""
    usual = Debt(True, logged.calendars[-1].digest)
    debts = {
        s: replace(logged.replaced.get(s) or usual, is_withdrawn=True, slots=None) for s in segments
    }
    entries = {
        (e.segment, e.slot): e if e.is_guarded else replace(e, cell=None) for e in logged.entries
    }
    entries |= {
        (segment, slot): Entry(segment, slot, n, 0, None) for segment, slot, n in end.waiting
    }
    return Changes({**debts}, [e for e in entries.values() if e.segment in debts], logged.calendars)


def append_log(
    database: Database, end: LogEnd, first: Changes[_Cell], entries: Iterable[Entry[_Cell]]
) -> LogEnd:
    """Inside a transaction."""
    remaining, row, (count, checksum) = iter(entries), first, (end.entries, end.checksum)
    while True:
        row.entries = list(islice(remaining, _CELLS_A_ROW))
        if not (row.entries or row.replaced or row.calendars):
            return LogEnd(count, checksum)
        database.put("cell_log", [(None, blob := msgpack.encode(row))])
        count, checksum = count + len(row.entries) + len(row.replaced), crc32(blob, checksum)
        row = Changes()
