"""The model's cells on disk, so that a start need not read every trip.

They are appended, as updating them in place would write a whole page for each. They are also only
a cache: if the checksum fails, or the model's rules have changed, the trips give them again.
"""

from collections.abc import Iterable, Iterator, Mapping
from itertools import islice
from typing import Final, Generic, TypeAlias, TypeVar
from zlib import crc32

import msgspec
from msgspec import msgpack

from hivewise.model.context import Context, context_of, split
from hivewise.model.publishing import Cell
from hivewise.node.store.database import Database

_CELLS_A_ROW: Final = 2000
_Held = TypeVar("_Held")

Cells: TypeAlias = Mapping[Context, Cell | None]


class Entry(msgspec.Struct, Generic[_Held], frozen=True, array_like=True, gc=False):
    segment: int
    slot: int
    waiting: int
    """How many of the context's latest trips are not yet published. A rebuild keeps them so."""
    relearn_on: int
    """The first date, as an ordinal, of a trip that was learned ahead of its day. Otherwise 0."""
    cell: _Held

    @property
    def context(self) -> Context:
        return context_of(self.segment, self.slot)


class LogEnd(msgspec.Struct, frozen=True, array_like=True):
    """Kept apart from the log, so that a lost or repeated row is noticed too."""

    entries: int = 0
    checksum: int = 0

    def outgrows(self, cells: int) -> bool:
        """Whether most of the log is out of date."""
        return self.entries > 2 * cells + _CELLS_A_ROW


def read_log(database: Database, end: LogEnd, cell: type[_Held]) -> list[Entry[_Held]] | None:
    """Oldest first. None if the log is damaged."""
    rows = database.select("SELECT CAST(changes AS BLOB) FROM cell_log ORDER BY position")
    checksum = 0
    for (blob,) in rows:
        checksum = crc32(blob or b"", checksum)
    if checksum != end.checksum:
        return None
    decode = msgpack.Decoder(list[Entry[cell]]).decode  # type: ignore[valid-type]
    return [entry for (blob,) in rows for entry in decode(blob)]


def append_log(database: Database, end: LogEnd, entries: Iterable[Entry[_Held]]) -> LogEnd:
    """Inside a transaction."""
    remaining = iter(entries)
    while some := list(islice(remaining, _CELLS_A_ROW)):
        blob = msgpack.encode(some)
        database.put("cell_log", [(None, blob)])
        end = LogEnd(end.entries + len(some), crc32(blob, end.checksum))
    return end


def entries_of(cells: Cells, relearn_on: Mapping[Context, int]) -> Iterator[Entry[Cell]]:
    for context, cell in cells.items():
        if cell:
            yield Entry(*split(context), cell.waiting, relearn_on.get(context, 0), cell)
