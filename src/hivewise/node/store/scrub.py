"""Blanks the unused bytes of a SQLite file, where copies of deleted rows can linger.

`secure_delete` blanks a row where it lies, but not the copies that it left when pages were split,
nor what a commit that was undone wrote into free pages, which SQLite does not journal.
VACUUM would, but needs room for the whole file again. This needs none, and a crash half way does no
harm, since it changes no byte that SQLite reads. The layout is SQLite's published file format.
"""

import os
import struct
from collections.abc import Collection, Iterator
from typing import BinaryIO, Final

_FILE_HEADER_BYTES: Final = 100
_PAGE_HEADER_BYTES: Final = {2: 12, 5: 12, 10: 8, 13: 8}
"""By a tree page's first byte. Any other page starts with a page number, so with 0 or 1."""
_PAGE_HEADER: Final = struct.Struct(">xHHH")
_FREE_BLOCK: Final = struct.Struct(">HH")
_FIRST_TRUNK: Final = struct.Struct(">32xI")
_TRUNK_HEADER: Final = struct.Struct(">II")


def written_free_pages(file: BinaryIO, page_bytes: int) -> set[int]:
    """The leaves of the free list that are not blank. If the list is damaged, some are in use."""

    def page(number: int) -> bytes:
        found = os.pread(file.fileno(), page_bytes, max(number - 1, 0) * page_bytes)
        return found.ljust(page_bytes, b"\0")

    (trunk,), seen, leaves = _FIRST_TRUNK.unpack_from(page(1)), {0}, set[int]()
    while trunk not in seen:
        seen.add(trunk)
        trunk, count = _TRUNK_HEADER.unpack_from(content := page(trunk))
        listed = content[_TRUNK_HEADER.size :][: 4 * count]
        leaves.update(leaf for (leaf,) in struct.iter_unpack(">I", listed))
    return {leaf for leaf in leaves if page(leaf).count(0) < page_bytes}


def scrub(file: BinaryIO, page_bytes: int, free_pages: Collection[int]) -> None:
    """No commit may be unfinished, and no other program may begin one meanwhile."""
    for number in free_pages:
        os.pwrite(file.fileno(), bytes(page_bytes), (number - 1) * page_bytes)
    offset = 0
    while page := file.read(page_bytes):
        for start, end in _unused(page, 0 if offset else _FILE_HEADER_BYTES):
            if page.count(0, start, end) < end - start <= len(page) - start:
                os.pwrite(file.fileno(), bytes(end - start), offset + start)
        offset += page_bytes
    os.fsync(file.fileno())


def _unused(page: bytes, header: int) -> Iterator[tuple[int, int]]:
    if (header_bytes := _PAGE_HEADER_BYTES.get(page[header])) is None:
        return
    block, cells, content = _PAGE_HEADER.unpack_from(page, header)
    yield header + header_bytes + 2 * cells, content
    end = content
    while end <= block <= len(page) - _FREE_BLOCK.size:
        following, size = _FREE_BLOCK.unpack_from(page, block)
        end = block + max(size, _FREE_BLOCK.size)
        yield block + _FREE_BLOCK.size, end
        block = following
