"""The bytes of a built map, and the one function that writes them.

    MAGIC, sections (each padded to 8 bytes), the head and the sections' sizes, its size, SHA-256

Roads lie zone by zone, so a device touches only its own part of the city. Each zone has a row of
fixed size for each road, in order of id, and then those roads' `Details`, which vary in size.
Nothing is compressed, so every machine writes the same bytes for the same map, and a node that
rebuilds one from its changes can check the result against the authority's signature.
"""

import hashlib
import struct
from array import array
from collections.abc import Iterable, Iterator
from typing import BinaryIO, Final

import msgspec

from hivewise.maps.hashindex import index_of
from hivewise.model.citymap import Segment, Successor, extent_of, spelling
from hivewise.model.lines import Line

MAGIC: Final = b"hivewise map 1\n\0"
ROW: Final = struct.Struct("<3q4dB?HI")
"""A segment's ids and measures, its traits, whether it is retired, the index of the revision that
last changed it, and the size of its details."""
WORDS: Final = ROW.size // 8
TRAITS_AT: Final = 56
RETIRED_AT: Final = 57
CHANGED: Final = slice(58, 60)
_STATE: Final = struct.Struct("<?HI")
END: Final = struct.Struct("<Q32s")


class Details(msgspec.Struct, frozen=True, omit_defaults=True):
    """Fields may be added. Older nodes pass them on without reading them."""

    successors: tuple[Successor, ...] = ()
    line: Line | None = None
    """A retired road has none."""


class RevisionName(msgspec.Struct, frozen=True, array_like=True):
    digest: str
    source: str
    has_renaming: bool


class Head(msgspec.Struct, frozen=True, array_like=True):
    geographic: bool
    frame: str
    revisions: list[RevisionName]


class Totals(msgspec.Struct, array_like=True):
    """Of the open roads: all that a node would otherwise have to go through them for."""

    count: int = 0
    traits: set[int] = set()
    outline: list[tuple[float, int]] = []
    """How far west, south, east and north they reach, each with that road's id."""

    def add(self, rows: bytes) -> None:
        if any(rows[RETIRED_AT :: ROW.size]):
            each = (rows[at : at + ROW.size] for at in range(0, len(rows), ROW.size))
            rows = b"".join(row for row in each if not row[RETIRED_AT])
        ids, measures = array("q", rows)[::WORDS], array("d", rows)
        self.count += len(ids)
        self.traits.update(rows[TRAITS_AT :: ROW.size])
        if ids:
            columns = measures[3::WORDS], measures[4::WORDS]
            sides = [(-min(c), ids[c.index(min(c))]) for c in columns]
            sides += [(max(c), ids[c.index(max(c))]) for c in columns]
            self.outline = [max(both) for both in zip(sides, self.outline or sides, strict=True)]


class ZonePart(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Some or all of a zone's roads."""

    zone: int
    place: int
    rows: bytes
    details: bytes

    @classmethod
    def of(cls, zone: int, place: int, records: dict[int, tuple[bytes, bytes]]) -> "ZonePart":
        ordered = [records[id] for id in sorted(records)]
        return cls(zone, place, b"".join(r for r, _ in ordered), b"".join(d for _, d in ordered))

    @property
    def changed_in(self) -> int:
        return max(memoryview(self.rows).cast("H")[CHANGED.start // 2 :: ROW.size // 2])

    def records(self, after: int = -1) -> dict[int, tuple[bytes, bytes]]:
        """The row and the details of each road that has changed after that revision."""
        records, start = {}, 0
        for at in range(0, len(self.rows), ROW.size):
            id, *_, changed_in, size = ROW.unpack_from(self.rows, at)
            if changed_in > after:
                records[id] = self.rows[at : at + ROW.size], self.details[start : start + size]
            start += size
        return records


def row_of(s: Segment, is_retired: bool = False, changed_in: int = 0, details: int = 0) -> bytes:
    return spelling(s).ljust(RETIRED_AT, b"\0") + _STATE.pack(is_retired, changed_in, details)


def write_parts(
    file: BinaryIO, head: Head, zones: Iterable[ZonePart], lists: Iterable[bytes]
) -> bytes:
    """`lists` has two for each revision: its turnover, and its pairs of own and permanent ids.

    Returns the map's checksum.
    """
    digest = hashlib.sha256()

    def write(data: bytes) -> int:
        digest.update(data)
        return file.write(data)

    write(MAGIC)
    sizes = []
    for section in _sections(head, zones, lists):
        sizes.append(sum(map(write, section)))
        write(bytes(-sizes[-1] % 8))
    size = write(msgspec.msgpack.encode((head, sizes)))
    file.write(END.pack(size, digest.digest()))
    return digest.digest()


def _sections(
    head: Head, zones: Iterable[ZonePart], lists: Iterable[bytes]
) -> Iterator[Iterable[bytes]]:
    """In the order in which `MapFile` reads them.

    The table has each zone, its place, its first row and its first byte. A last entry says
    where another zone would start.
    """
    table, ids, starts, ends = (array("q") for _ in range(4))
    extents, totals = array("d"), Totals()

    def roads() -> Iterator[bytes]:
        at = 0
        for part in zones:
            table.extend((part.zone, part.place, len(ids), at))
            words, measures = array("q", part.rows), array("d", part.rows)
            for word, column in enumerate((ids, starts, ends)):
                column.extend(words[word::WORDS])
            xs, ys, lengths = (measures[word::WORDS] for word in (3, 4, 5))
            extents.extend(extent_of(xs, ys, max(lengths), head.geographic))
            totals.add(part.rows)
            block = part.rows + part.details + bytes(-len(part.details) % 8)
            at += len(block)
            yield block
        table.extend((0, 0, len(ids), at))

    yield roads()
    yield [msgspec.msgpack.encode(totals, order="deterministic")]
    yield [table.tobytes()]
    yield [extents.tobytes()]
    yield [index_of(ids)]
    yield [index_of(starts)]
    yield [index_of(ends)]
    rest = iter(lists)
    for turnover, pairs in zip(rest, rest, strict=True):
        yield [turnover]
        yield [pairs]
        for side in (0, 1):
            yield [index_of(array("q", pairs)[side::2])] if pairs else []
