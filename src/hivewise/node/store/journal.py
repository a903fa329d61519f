"""Reads SQLite's rollback journal, which has the pages that an unfinished commit may have changed.

SQLite plays a journal over whatever file has the right name, and cannot read a file until it has.
The layout is SQLite's published file format.
"""

import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final

_MAGIC: Final = bytes.fromhex("d9d505f920a163d7")
_HEADER: Final = struct.Struct(">8sI8xII")
_COMMITS: Final = slice(24, 28)
"""Where a file's first page counts its commits."""


def committed(journal: Path, header: bytes) -> bytes | None:
    """The start of a file's first page, as it was before the journal's commit.

    None if the journal is another file's: this one is neither just before that commit nor after.
    """
    for offset, page in _pages(journal):
        if not offset:
            since = int.from_bytes(header[_COMMITS]) - int.from_bytes(page[_COMMITS])
            return page[: len(header)] if since % 2**32 <= 1 else None
    return header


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
