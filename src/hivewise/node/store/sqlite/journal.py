"""Reads SQLite's rollback journal, which has the pages that an unfinished commit may have changed.

SQLite plays a journal over whatever file has the right name, and cannot read a file until it has.
The layout is SQLite's published file format.
"""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Final

from hivewise.node.store.sqlite.locking import PENDING_BYTE

PIECE_BYTES: Final = 1 << 20
_MAGIC: Final = bytes.fromhex("d9d505f920a163d7")
_HEADER: Final = struct.Struct(">8sI8xII")
_SECTOR_BYTES: Final = 512
_CHECKSUM_STRIDE: Final = 200
_COMMITS: Final = slice(24, 28)
"""Where a file's first page counts its commits."""


def committed(journal: Path, header: bytes) -> bytes | None:
    """The start of a file's first page, as it was before the journal's commit.

    None if the journal is another file's: this one is neither just before that commit nor after.
    """
    if (page := first_page(journal)) is None:
        return header
    since = int.from_bytes(header[_COMMITS]) - int.from_bytes(page[_COMMITS])
    return page[: len(header)] if since % 2**32 <= 1 else None


def first_page(journal: Path) -> bytes | None:
    return next((page for offset, page in _pages(journal) if not offset), None)


def page_numbers(journal: Path) -> set[int]:
    return {offset // len(page) + 1 for offset, page in _pages(journal)}


def has_content(journal: Path) -> bool:
    return size(journal) > 0


def size(journal: Path) -> int:
    try:
        return journal.stat().st_size
    except FileNotFoundError:
        return 0


def as_synced(journal: Path) -> Iterator[bytes]:
    """The journal of an open transaction, as its commit will finish it.

    Each part has a header, and that of the last does not yet count its pages.
    """
    with journal.open("rb") as file:
        size = os.fstat(file.fileno()).st_size
        while len(header := file.read(_HEADER.size)) == _HEADER.size:
            magic, pages, sector_bytes, page_bytes = _HEADER.unpack(header)
            if not sector_bytes:
                return
            start = file.tell() - _HEADER.size + sector_bytes
            if magic != _MAGIC:
                pages = max(0, size - start) // (page_bytes + 8)
            yield _MAGIC + pages.to_bytes(4) + header[12:]
            end = start + pages * (page_bytes + 8)
            end += -end % sector_bytes
            while piece := file.read(min(PIECE_BYTES, end - file.tell())):
                yield piece


def of_every_page(store: BinaryIO, page_bytes: int) -> Iterator[bytes]:
    """A journal that undoes any commit to the file as it is now."""
    pages = os.fstat(store.fileno()).st_size // page_bytes
    never_used = PENDING_BYTE // page_bytes + 1  # SQLite would take it for the journal's end
    fields = pages - (never_used <= pages), 0, pages, _SECTOR_BYTES, page_bytes
    yield (_MAGIC + struct.pack(">5I", *fields)).ljust(_SECTOR_BYTES, b"\0")
    for number in range(1, pages + 1):
        if number != never_used:
            page = os.pread(store.fileno(), page_bytes, (number - 1) * page_bytes)
            checksum = sum(page[page_bytes - _CHECKSUM_STRIDE : 0 : -_CHECKSUM_STRIDE])
            yield number.to_bytes(4) + page + checksum.to_bytes(4)


def rolled_back(path: Path, journal: Path) -> bytearray:
    """The file as it was before the journal's commit. It may have unused pages at its end."""
    image = bytearray(path.read_bytes())
    for offset, page in _pages(journal):
        image[offset : offset + len(page)] = page
    return image


def _pages(journal: Path) -> Iterator[tuple[int, bytes]]:
    """Each with its place in the file. A header counts only the pages that were synced."""
    with suppress(FileNotFoundError), journal.open("rb") as file:
        while len(header := file.read(_HEADER.size)) == _HEADER.size:
            magic, pages, sector_bytes, page_bytes = _HEADER.unpack(header)
            if magic != _MAGIC or not sector_bytes or page_bytes > 65_536:
                return
            file.seek(-file.tell() % sector_bytes, 1)
            for _ in range(pages):
                if len(record := file.read(4 + page_bytes + 4)) < page_bytes + 8:
                    return
                yield (int.from_bytes(record[:4]) - 1) * page_bytes, record[4:-4]
            file.seek(-file.tell() % sector_bytes, 1)
