"""Blanks the unused bytes of a SQLite file, where copies of deleted rows can linger.

`secure_delete` blanks a row where it lies, but not the copies that it left when pages were split,
nor what a commit that was undone wrote into free pages, which SQLite does not journal.
VACUUM would, but needs room for the whole file again. This needs none, and a crash half way does no
harm, since it changes no byte that SQLite reads. The layout is SQLite's published file format.

A large file is done a slice at a time. A commit in between may renumber the pages that it changes,
and so move stale bytes into the part that is done. The next slice does those pages again.
"""

import os
import struct
from collections.abc import Collection, Iterator
from dataclasses import dataclass, field
from itertools import chain
from typing import BinaryIO, Final

from hivewise.node.store.sqlite.locking import PENDING_BYTE
from hivewise.pki.disk import sync_file

SLICE_PAGES: Final = 32_768
_FILE_HEADER_BYTES: Final = 100
_PAGE_HEADER_BYTES: Final = {2: 12, 5: 12, 10: 8, 13: 8}
"""By a tree page's first byte. Others but pointer maps start with a page number, so with 0 or 1."""
_PAGE_HEADER: Final = struct.Struct(">xHHH")
_FREE_BLOCK: Final = struct.Struct(">HH")
_FIRST_TRUNK: Final = struct.Struct(">32xI")
_TRUNK_HEADER: Final = struct.Struct(">II")
_AUTO_VACUUM: Final = struct.Struct(">20xB31xI")
"""The bytes that each page reserves, and a number that is 0 unless `auto_vacuum` is set."""
_POINTER_BYTES: Final = 5


@dataclass
class Progress:
    done: int = 0
    """The pages up to this one are blanked, but for those that have changed since."""
    changed: set[int] = field(default_factory=set)
    free: set[int] = field(default_factory=set)
    """As of the last slice. A commit's journal does not name those that it takes."""
    identity: object = None
    """Of the file, after the last commit that is accounted for."""


def written_free_pages(file: BinaryIO, page_bytes: int) -> set[int]:
    """The leaves of the free list that are not blank. If the list is damaged, some are in use."""
    leaves = _free_leaves(file, page_bytes)
    return {leaf for leaf in leaves if _page(file, page_bytes, leaf).count(0) < page_bytes}


def _free_leaves(file: BinaryIO, page_bytes: int) -> set[int]:
    (trunk,), seen, leaves = _FIRST_TRUNK.unpack_from(_page(file, page_bytes, 1)), {0}, set[int]()
    while trunk not in seen:
        seen.add(trunk)
        trunk, count = _TRUNK_HEADER.unpack_from(content := _page(file, page_bytes, trunk))
        listed = content[_TRUNK_HEADER.size :][: 4 * count]
        leaves.update(leaf for (leaf,) in struct.iter_unpack(">I", listed))
    return leaves


def _page(file: BinaryIO, page_bytes: int, number: int) -> bytes:
    found = os.pread(file.fileno(), page_bytes, max(number - 1, 0) * page_bytes)
    return found.ljust(page_bytes, b"\0")


def scrub(
    file: BinaryIO, page_bytes: int, free_pages: Collection[int], progress: Progress, at_once: bool
) -> bool:
    """One slice. Returns whether it was the last.

    No commit may be unfinished, and no other program may begin one meanwhile.
    """
    for number in free_pages:
        os.pwrite(file.fileno(), bytes(page_bytes), (number - 1) * page_bytes)
    maps, pages = _pointer_maps(file, page_bytes), os.fstat(file.fileno()).st_size // page_bytes
    # With `auto_vacuum`, a commit moves further pages at its very end.
    last = pages if at_once or maps else min(progress.done + SLICE_PAGES, pages)
    free = _free_leaves(file, page_bytes)
    again = sorted(n for n in progress.changed | (progress.free - free) if n <= progress.done)
    for number in chain(again, range(progress.done + 1, last + 1)):
        if number in maps:
            continue
        file.seek(offset := (number - 1) * page_bytes)
        for start, end in _unused(
            page := file.read(page_bytes), 0 if offset else _FILE_HEADER_BYTES
        ):
            if page.count(0, start, end) < end - start <= len(page) - start:
                os.pwrite(file.fileno(), bytes(end - start), offset + start)
    sync_file(file)
    progress.done, progress.changed, progress.free = last, set(), free
    return last == pages


def _pointer_maps(file: BinaryIO, page_bytes: int) -> set[int]:
    """The pages that `auto_vacuum` adds. They hold no rows, but may start as a tree page does."""
    reserved, is_set = _AUTO_VACUUM.unpack(os.pread(file.fileno(), _AUTO_VACUUM.size, 0))
    pages = os.fstat(file.fileno()).st_size // page_bytes if is_set else 0
    apart, never_used = (
        (page_bytes - reserved) // _POINTER_BYTES + 1,
        PENDING_BYTE // page_bytes + 1,
    )
    return {number + (number == never_used) for number in range(2, pages + 1, apart)}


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
