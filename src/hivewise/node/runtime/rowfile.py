"""Rows of bytes in one file, which a deleted value really leaves. Every call blocks on the disk.

Each write appends a frame: its index, and then its values. It counts once the file's note bears its
label. So a frame after the noted one was never acknowledged, and a file in which the noted one
cannot be reached is an older copy, or damaged. Replaced values are overwritten where they lie.

Rows that came together may be one phone's, so the file is sorted anew once a few of them have.
That goes in steps, with writes between them.
"""

import os
import struct
import time
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import contextmanager
from io import BytesIO
from itertools import accumulate, islice
from math import inf
from pathlib import Path
from typing import BinaryIO, Final, TypeAlias
from zlib import crc32

from msgspec import msgpack

from hivewise.node.runtime.places import Place, Places
from hivewise.pki.disk import replacing, sync_file, sync_folder
from hivewise.pki.stamps import (
    has_note,
    note_original,
    noted_label,
    remove_notes,
)

Changes: TypeAlias = dict[bytes, bytes | None]
_Entry: TypeAlias = tuple[bytes, int | None, int]
"""A key, its value's size or None if it is deleted, and the value's checksum."""
_Frame: TypeAlias = tuple[str, list[_Entry], int]
"""Its label, its index, and where its values begin."""

_HEAD: Final = struct.Struct("<II")
"""The size and checksum of a frame's index."""
_INDEX: Final = msgpack.Decoder(tuple[str, list[_Entry]])
_SLACK_BYTES: Final = 1 << 16
SORT_WITHIN_S: Final = 3600.0
UNSORTED_SHARE: Final = 1 / 64
"""Of the rows. With less, the file would be written over more often."""
REST_S: Final = 2.0
_REST_BYTES_S: Final = 1 << 20
"""Between sorts it rests so long, and a second more for so many bytes, as in a refill."""
_SLOW_WRITE_S: Final = 0.25
_REST_WRITES: Final = 50
"""A sort holds up a write for five syncs. So a slow disk rests for as long as so many writes."""
_RETRY_SORT_S: Final = 600.0
"""A sort that fails for lack of room fills the disk for a moment."""
STEP_BYTES = 16 << 20
"""A write waits while a sort copies or wipes so much."""
FRAME_ROWS = 4096
"""A sort writes frames of so many, since the loop waits while one's index is encoded."""
_GOES_ON: Final = "-"
"""The label of each of those but the last."""
_BEHIND: Final = "-behind"
_BLOT: Final = b"\xc1"
"""No MessagePack begins with this byte. After it come a head, and the value that stands in."""


class RowFile:
    def __init__(self, path: Path, clock: Callable[[], float] = time.monotonic) -> None:
        self.path, self._clock = path, clock
        self.restored = False
        """Whether, when it was loaded, it may have lacked a write that was acknowledged."""
        self.is_behind = False
        """Whether it has been marked so, and not been written since."""
        self.write_s = 0.0
        """How long the last write took."""
        self._rested_from = -inf
        self._places = Places()
        self._replaced: list[Place] = []
        self._is_pressing = False
        """Whether any of those is deleted or a keeper's. The rest are not worth a sync."""
        self._dropped: Changes = {}
        self._blotted: Changes = {}
        self._sort_at, self._rest_until, self._is_original = inf, -inf, False
        self._unsorted: set[bytes] = set()
        """Enough of the keys that have come since the last sort to tell when the next is due."""
        self._since_copied: set[bytes] | None = None
        """While it sorts: the keys that have been written meanwhile."""
        self._sort: Generator[bool, None, None] | None = None
        self._is_own: Callable[[bytes], bool] = lambda key: False
        self._hung = path.with_name(f"{path.name}.hung")
        self._label, self._end, self._compact_at = "", 0, _SLACK_BYTES

    def load(
        self,
        outlasts_restore: Callable[[bytes], bool],
        collect: Callable[[Iterator[tuple[bytes, bytes]]], dict[bytes, bytes]] = dict,
    ) -> dict[bytes, bytes]:
        """Call it before any write. Of a restored file, only rows with such keys are kept.

        `collect` is given the rows in order.
        """
        self._end_sort()
        marked = noted_label(self.path)
        noted = marked and marked.removesuffix(_BEHIND)
        self._places, self._replaced, self._label, self._end = Places(), [], "", 0
        self._is_own, self._unsorted = outlasts_restore, set()
        with self.path.open("rb") if self.path.exists() else BytesIO() as file:
            length = file.seek(0, os.SEEK_END)
            self._read_indexes(file, length, noted)
            self._replaced = [one for one in self._replaced if _bytes_at(file, one).strip(b"\0")]
            is_new = not length and not has_note(self.path)
            self.restored = not is_new and self._label != noted
            rows = collect(self._rows_in(file))
            if self.restored:  # which a damaged row may have shown only part of the way through
                rows = collect(self._rows_in(file))
        self._rest()
        self._sort_at = self._rest_until if self._unsorted else inf
        self._is_pressing = bool(self._replaced)
        self.is_behind = noted != marked or (is_new and self.path.exists()) or self._hung.exists()
        self._is_original = not (is_new or self.restored)
        # The write that makes this file the original must also be the one that deletes them.
        self._dropped = {key: None for key in self.keys if key not in rows} if self.restored else {}
        return rows

    def _rows_in(self, file: BinaryIO) -> Iterator[tuple[bytes, bytes]]:
        self._compact_at = _SLACK_BYTES
        for key, (at, size, checksum) in self._places.items():
            file.seek(at)
            if (value := _value(file.read(size), checksum)) is None:
                self.restored = True
            elif not self.restored or self._is_own(key):
                self._compact_at += 2 * (len(key) + size)
                yield key, value

    def _read_indexes(self, file: BinaryIO, length: int, noted: str | None) -> None:
        last_key: bytes | None = b""  # while the frames are those of a sort
        while self._label != noted and (start := file.seek(self._end) + _HEAD.size) <= length:
            size, checksum = _HEAD.unpack(file.read(_HEAD.size))
            if not 0 < size <= length - start or crc32(index := file.read(size)) != checksum:
                break
            label, entries = _INDEX.decode(index)
            keys = [key for key, size, _ in entries if size is not None]
            is_sorted = len(keys) == len(entries) and keys == sorted(keys)
            if last_key is not None and is_sorted and all(key > last_key for key in keys[:1]):
                self._label, self._end = label, _extend(self._places, entries, start + size)
                last_key = keys[-1] if keys and label == _GOES_ON else None
            else:
                self._enter(label, entries, start + size)
                last_key = None

    @property
    def keys(self) -> list[bytes]:
        return [key for key, _ in self._places.items()]

    def write(self, changes: Changes) -> None:
        """All or nothing, and durable on return. None deletes. Raises OSError."""
        changes, label = dict(sorted((self._dropped | changes).items())), os.urandom(8).hex()
        entries: list[_Entry] = [
            (key, None, 0) if value is None else (key, len(value), crc32(value))
            for key, value in changes.items()
        ]
        began = self._clock()
        if self.restored and self._end and not self._is_original:
            remove_notes(self.path)  # or a kill in this write could make a copy's note look sound
        with self._editing() as file:
            file.truncate(file.seek(self._end))
            values_at = _append(file, label, entries, filter(None, changes.values()))
        try:
            note_original(self.path, label)
        except OSError:
            if noted_label(self.path) == label:  # so the next try must not write over this frame
                self._enter(label, entries, values_at)
            raise
        self._enter(label, entries, values_at)
        self._dropped, self._blotted = {}, {}
        self._is_original, self.is_behind = True, False
        self.write_s = self._clock() - began
        self._plan_sort()

    def _plan_sort(self) -> None:
        if len(self._unsorted) > UNSORTED_SHARE * len(self._places):
            self._sort_at = self._rest_until
        elif self._unsorted:
            self._sort_at = min(self._sort_at, self._clock() + SORT_WITHIN_S)

    def blot(
        self, changes: Changes, shorten: Callable[[bytes, bytes | None], bytes | None]
    ) -> None:
        """For changes that the disk has no room for. Each old value is overwritten with what
        `shorten` makes of it and the new one, if anything. So is all that earlier writes replaced,
        since `tidy` may be long in coming. Raises OSError.
        """
        self._end_sort()
        new = dict((self._dropped | changes).items() - self._blotted.items())
        if found := [(place, new[key]) for key in new if (place := self._places.get(key))]:
            with self._editing() as file:
                for (at, size, checksum), value in found:
                    old = _value(os.pread(file.fileno(), size, at), checksum)
                    if (short := old and shorten(old, value)) and len(short) + _HEAD.size < size:
                        blot = _BLOT + _HEAD.pack(len(short), crc32(short)) + short
                        os.pwrite(file.fileno(), blot.ljust(size, b"\0"), at)
            self._blotted.update(new)
        if self._is_pressing:
            sync_folder(self.path.parent)  # the write that failed may have left its note unsynced
            self._wipe_replaced()

    def _wipe_replaced(self) -> None:
        with self._editing() as file:
            for at, size, _ in self._replaced:
                file.seek(at)
                file.write(bytes(size))
        self._replaced, self._is_pressing = [], False

    def mark_behind(self) -> None:
        """It renames the note, which needs no room. Raises OSError.

        A file with no sound note is a copy, or is empty, and so shows as much already.
        """
        self.is_behind = True
        if self._is_original:
            note_original(self.path, self._label + _BEHIND)

    def mark_hung(self, is_hung: bool) -> None:
        """As `mark_behind`, but it may be called while a write is under way. Raises OSError."""
        if is_hung != self._hung.exists():
            self._hung.touch(0o600) if is_hung else self._hung.unlink()
            sync_folder(self.path.parent)

    @property
    def sort_in_s(self) -> float:
        """When `tidy` should next be called, if nothing more is written."""
        rest_s = _REST_WRITES * self.write_s if self.write_s > _SLOW_WRITE_S else 0.0
        rested_at = self._rested_from + min(rest_s, _RETRY_SORT_S)
        return 0.0 if self.is_sorting else max(self._sort_at, rested_at) - self._clock()

    @property
    def is_unsorted(self) -> bool:
        return bool(self._unsorted)

    @property
    def is_sorting(self) -> bool:
        return self._sort is not None

    def _end_sort(self) -> None:
        sort, self._sort = self._sort, None
        if sort is not None:
            sort.close()

    def _rest(self) -> None:
        self._rested_from = self._clock()
        self._rest_until = self._rested_from + REST_S + self._end / _REST_BYTES_S

    def tidy(self, is_last: bool = False) -> None:
        """Overwrites what has been replaced, which takes no room. Raises OSError."""
        if is_last:
            self._end_sort()
        if self._sort is None:  # a crash may have left one, with values that are deleted since
            self.path.with_name(f"{self.path.name}.new").unlink(missing_ok=True)
        is_due = self.sort_in_s <= 0 or (is_last and bool(self._unsorted))
        self._is_pressing |= bool(self._replaced) and (is_last or self._end > self._compact_at)
        if not (self._is_pressing or is_due):
            return
        label = self._label + _BEHIND * self.is_behind
        is_noted = noted_label(self.path) == label
        self._wipe_replaced()
        if is_due and self._sort is None:
            self._sort_at = self._rest_until = self._clock() + _RETRY_SORT_S
        if not is_noted:
            return self._end_sort()
        try:
            if is_due or self._end > self._compact_at:
                sort, self._sort = self._sort or self._sorting(), None
                self._sort = sort if any(goes_on and not is_last for goes_on in sort) else None
        finally:
            note_original(self.path, label)

    def _sorting(self) -> Generator[bool, None, None]:
        """It copies the rows as they were at first. What is written meanwhile is a second frame."""
        label, first, places, frames = self._label, self._places.items(), Places(), list[_Frame]()
        changed = self._since_copied = set[bytes]()
        with self.path.open("r+b") as old:
            try:
                with replacing(self.path, secret=True) as new:
                    for frame in _copying(old, new, label, first, STEP_BYTES):
                        if frame is None:
                            yield True
                        else:
                            end = _extend(places, *frame[1:])
                    if self._label != label:
                        later = ((key, self._places.get(key)) for key in sorted(changed))
                        frames = list(filter(None, _copying(old, new, self._label, later, inf)))
            finally:  # it can fail before the new file takes the name, or after
                self._since_copied = None
                if not os.path.samestat(os.fstat(old.fileno()), self.path.stat()):
                    self._places, self._end = places, end
                    self._unsorted, self._sort_at = set(), inf
                    for frame in frames:
                        self._enter(*frame)
                    self._rest()
                    self._plan_sort()
                self._compact_at = 2 * self._end + _SLACK_BYTES
            wiping = _wiping(old)
            try:
                if self._replaced:
                    yield True
                while next(wiping, False):
                    yield True
            finally:
                all(wiping)

    def _enter(self, label: str, entries: list[_Entry], at: int) -> None:
        enough = UNSORTED_SHARE * (len(self._places) + len(entries))
        for key, size, checksum in entries:
            is_pressing = size is None or not self._is_own(key)
            if old := self._places.put(key, None if size is None else (at, size, checksum)):
                self._replaced.append(old)
                self._is_pressing |= is_pressing
            at += size or 0
            if is_pressing and len(self._unsorted) <= enough:  # only a sort takes out a deleted key
                self._unsorted.add(key)
            if self._since_copied is not None:
                self._since_copied.add(key)
        self._label, self._end = label, at

    @contextmanager
    def _editing(self) -> Iterator[BinaryIO]:
        with open(os.open(self.path, os.O_RDWR | os.O_CREAT, 0o600), "r+b") as file:
            yield file
            sync_file(file)


def _extend(places: Places, entries: list[_Entry], at: int) -> int:
    """With a frame of a sort. Returns where that ends."""
    starts = list(accumulate([size or 0 for _, size, _ in entries], initial=at))
    rows = zip(entries, starts, strict=False)
    places.extend([(key, (start, size or 0, checksum)) for (key, size, checksum), start in rows])
    return starts[-1]


def _copying(
    old: BinaryIO,
    new: BinaryIO,
    label: str,
    rows: Iterator[tuple[bytes, Place | None]],
    step: float,
) -> Iterator[_Frame | None]:
    """Yields each frame that it has written, and None after each step."""
    room, is_last = step, False
    while not is_last:
        some = list(islice(rows, FRAME_ROWS))
        is_last = len(some) < FRAME_ROWS
        entries: list[_Entry] = [
            (key, None, 0) if place is None else (key, place[1], place[2]) for key, place in some
        ]
        its_label = label if is_last else _GOES_ON
        values_at = _append(new, its_label, entries, ())
        for at, size, _ in [place for _, place in some if place]:
            if room <= 0:
                sync_file(new)
                room = step
                yield None
            room -= new.write(os.pread(old.fileno(), size, at))
        yield its_label, entries, values_at


def _bytes_at(file: BinaryIO, place: Place) -> bytes:
    file.seek(place[0])
    return file.read(place[1])


def _wiping(file: BinaryIO) -> Iterator[bool]:
    """Its blocks are about to be freed, with values that may yet be withdrawn."""
    status = os.fstat(file.fileno())
    for at in range(0, 0 if status.st_nlink else status.st_size, STEP_BYTES):  # or a backup has it
        if at:
            yield True
        file.seek(at)
        file.write(bytes(min(STEP_BYTES, status.st_size - at)))
        sync_file(file)


def _value(data: bytes, checksum: int) -> bytes | None:
    """None if it is damaged."""
    if crc32(data) == checksum:
        return data
    if data[:1] != _BLOT or len(data) <= _HEAD.size:
        return None
    size, checksum = _HEAD.unpack_from(data, 1)
    value = data[1 + _HEAD.size :][:size]
    return value if value and crc32(value) == checksum else None


def _append(file: BinaryIO, label: str, entries: list[_Entry], values: Iterable[bytes]) -> int:
    """Returns where the values begin."""
    index = msgpack.encode((label, entries))
    file.write(_HEAD.pack(len(index), crc32(index)) + index)
    values_at = file.tell()
    file.writelines(values)
    return values_at
