"""What the rider has asked for, in files of its own: it outlasts a store that is replaced.

There are two copies, padded and overwritten in place, so a change needs no room on the disk and a
power cut spoils at most one. Where even that fails, an empty file or the stamp marks that the
copies are out of date, and the next start shares nothing.

Nor does it after a restore, since a backup cannot know what was asked for after it. The exception
is a stamp, kept outside the data folder, that was not restored and shows that nothing has changed.
A suspension is marked beside the data folder as well, since the stamp may be restored with it.
"""

import os
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, Final, TypeVar

import msgspec
from msgspec.structs import replace

from hivewise.model.areas import Landmarks
from hivewise.node.folder import Folder
from hivewise.node.store.rider.fingerprints import Fingerprints
from hivewise.node.store.rider.sealed_erasures import SealedErasures
from hivewise.node.store.rider.settings import Key, Pinned, Stamp, Wishes
from hivewise.node.store.sqlite.database import StoreError, explained, sealed, unsealed
from hivewise.node.store.startup import Action, Evidence, decide
from hivewise.node.store.store_state import State
from hivewise.pki.disk import make_folder, sync_file, sync_folder
from hivewise.pki.stamps import (
    has_note,
    is_as_written,
    is_original,
    is_written_after,
    note_original,
    noted_label,
)

_PADDED_BYTES: Final = 32_768
_BLOCK_BYTES: Final = 4096
_ROWS_A_BYTE: Final = 5
"""An erasure that has no room is saved as a bit for each row, in base64."""
_Kept = TypeVar("_Kept")


class ControlFiles:
    def __init__(self, folder: Path, stamp: Path | None) -> None:
        self._folder, self._stamp = folder, stamp
        self._copies = folder / "controls.1", folder / "controls.2"
        self._no_share = folder / "controls.no-share"
        self._suspended = folder / "controls.suspended"
        self._sealed = SealedErasures(folder)
        self._marks = Path(f"{folder.absolute()}.marks")
        self.wishes = Wishes()
        """In force, whether or not they are saved."""
        self.unsaved: StoreError | None = None
        self._saved_marks: tuple[Landmarks, ...] = ()

    def load(self, store: State | None, rows: int, went_back: bool) -> State | None:
        """Acts on what a start finds, and returns the store's state as it is to be taken.

        `went_back` tells of a restore that may have skipped these files, as they had not changed.
        """
        if self.unsaved:  # the files are behind what is in force
            found = Evidence((self.wishes, self.wishes), store, rows)
        else:
            found = self._evidence(store, rows, went_back)
            self._saved_marks = next((copy.landmarks for copy in found.copies if copy), ())
        new = Wishes(secrets.token_bytes(32), time.time_ns() // 1000, key=Key.new())
        self.wishes, store, actions = decide(found, new)
        if found.copies != (self.wishes,) * 2 or not all(map(_is_noted, self._copies)):
            self._save()
        elif self._stamp and not (_is_noted(self._stamp) and found.stamp == Stamp.of(self.wishes)):
            self._keep_stamp()
        if self.wishes.key is not None and not self.unsaved:
            self._sealed.drop_unsaved(self.wishes.key)
        if store is not None and Action.ERASE_MISSED in actions:
            self._take_up_missed(store.wishes, store.changed_at)
        return store

    def _evidence(self, store: State | None, rows: int, went_back: bool) -> Evidence:
        copies, stamp = tuple(_read(path, Wishes) for path in self._copies), self._stamp
        doubted = [path for path in self._copies if not is_original(path)]
        # A crash spoils the note of only one copy, whose last change was then a write.
        may_have_crashed = len(doubted) == 1 and is_as_written(doubted[0])
        are_put_back = doubted and not may_have_crashed and copies[0] and copies[0] == copies[1]
        return Evidence(
            copies,
            store,
            rows,
            _read(stamp, Stamp) if stamp else None,
            stamp_is_own=stamp is not None and _is_own(stamp) and os.access(stamp, os.W_OK),
            are_own=any(map(_is_own, self._copies)),
            are_spoilt=not any(copies) and all(map(Path.exists, self._copies)),
            are_marked=self._no_share.exists(),
            is_redated=store is not None and self._is_redated_copy(store.version),
            went_back=went_back or bool(are_put_back),
            is_suspended=self._suspended.exists(),
            is_suspended_outside=bool(self._outer_marks()),
        )

    def noted_in(self, store: State) -> State:
        """The store has a copy of the wishes, for when it is moved without these files."""
        return replace(store, wishes=replace(self.wishes, pending=()))

    def change(self, wishes: Wishes) -> None:
        """Never raises. `unsaved` tells whether the disk refused."""
        serial = max(self._next_serial(), wishes.gap_at, wishes.erased_at)
        self.wishes = replace(wishes, serial=serial, lost=wishes.lost and not wishes.share)
        self._save()

    def note_gap(self) -> None:
        """Trips have gone missing, and may come back with another copy of the store."""
        self.change(replace(self.wishes, gap_at=self._next_serial()))

    def erasing(self, for_any_store: Callable[[], Pinned]) -> Wishes:
        """The wishes, as they are to be changed for a new erasure."""
        serial, key = self._next_serial(), self.wishes.key
        if key is not None and self.wishes.gap_at:
            key = self._sealed.keep(for_any_store(), serial, key)
        return replace(self.wishes, erased_at=serial, key=key)

    def _take_up_missed(self, in_store: Wishes, changed_at: int) -> None:
        """The erasures that were asked for while this store was away wait again."""
        if in_store.key is None or (key := self.wishes.key) is None:
            return
        pending, now = self.wishes.pending, self.wishes.serial + 1
        found = self._sealed.missed(in_store.key, key, changed_at)
        waiting = [replace(e, given_at=0) for e in pending]
        if missed := [replace(e, missed_at=now) for e in found if e not in waiting]:
            self.change(replace(self.wishes, pending=(*pending, *missed)))

    def _next_serial(self) -> int:
        return max(self.wishes.serial + 1, time.time_ns() // 1000)

    def _save(self) -> None:
        try:
            with explained(self._copies[0]):
                self._write_copies()
                self._no_share.unlink(missing_ok=True)
                self._suspended.unlink(missing_ok=True)
                sync_folder(self._folder)
            self.unsaved = None
        except StoreError as error:
            self.unsaved = error
            self._mark(self._no_share, *[self._suspended] * self.wishes.suspended)
        self._keep_stamp()

    def _write_copies(self) -> None:
        """The landmarks of new areas can wait for room, since a start finds those that it lacks."""
        wishes = self.wishes
        fewer = tuple(marks for marks in wishes.landmarks if marks in self._saved_marks)
        for path in self._copies:
            try:
                _write(path, wishes, _PADDED_BYTES)
            except OSError:
                if wishes.landmarks == fewer:
                    raise
                _write(path, wishes := replace(wishes, landmarks=fewer), _PADDED_BYTES)
        self._saved_marks = wishes.landmarks

    def retry(self) -> None:
        if self.unsaved is not None:
            self.change(self.wishes)
        elif self._saved_marks != self.wishes.landmarks:
            self._save()

    def make_room(self, rows: int) -> None:
        """For an erasure of any choice among so many, while the disk has it."""
        needed = rows // _ROWS_A_BYTE + _BLOCK_BYTES
        if (
            needed > _PADDED_BYTES
            and not self.unsaved
            and self._saved_marks == self.wishes.landmarks
        ):
            with suppress(OSError):
                for path in self._copies:
                    if path.stat().st_size < needed:
                        _write(path, self.wishes, _PADDED_BYTES, more_bytes=2 * needed)

    def exist(self) -> bool:
        return any(map(Path.exists, self._copies))

    def mark_outdated(self) -> None:
        """The next `load` then stops sharing."""
        self._mark(self._no_share)

    @property
    def fingerprints(self) -> Fingerprints:
        return Fingerprints(self._folder, self.wishes.secret)

    def _keep_stamp(self) -> None:
        if self._stamp:
            with suppress(OSError):  # its folder may be read-only
                _write(self._stamp, Stamp.of(self.wishes), 0)
            self._keep_outer_mark()

    def _outer_marks(self) -> list[Path]:
        """Of any folder that has been in this place. A new, empty one does not remove them."""
        with suppress(OSError):
            return list(self._marks.glob("suspended.*"))
        return []

    def _keep_outer_mark(self) -> None:
        mark = self._marks / f"suspended.{self.wishes.folder.hex()}"
        with suppress(OSError):  # the node may have no leave to write there
            if self.wishes.suspended:
                make_folder(self._marks)
                self._mark(mark)
            elif mark.exists():
                self.lift_outer_marks()

    def lift_outer_marks(self) -> None:
        with suppress(OSError):
            for lifted in self._outer_marks():
                lifted.unlink()
            sync_folder(self._marks)
            self._marks.rmdir()

    def _is_redated_copy(self, version: int) -> bool:
        """Of a folder with no notes. Its lock would be older than its model, but for a restore."""
        if not version or any(map(has_note, self._copies)):
            return False
        credentials = self._stamp.parent.glob("*") if self._stamp and _is_own(self._stamp) else ()
        if not all(is_written_after(path, version) for path in credentials):
            return False  # the stamp was not restored, and tells whether a control was given since
        return is_written_after(Folder(self._folder).lock_file, version)

    def _mark(self, *marks: Path) -> None:
        with suppress(OSError):
            for mark in marks:
                mark.touch(mode=0o600)
            sync_folder(marks[0].parent)


def _is_noted(path: Path) -> bool:
    """By this release. An earlier one's note would take a change of owner for a restore."""
    return is_original(path) and noted_label(path) is not None


def _is_own(path: Path) -> bool:
    """Release 0.4.0 wrote no notes, and a kill may come between a new file and its first."""
    return is_original(path) if has_note(path) else is_as_written(path)


def _read(path: Path, kind: type[_Kept]) -> _Kept | None:
    with suppress(OSError, msgspec.DecodeError):
        if content := unsealed(path.read_bytes().rstrip(b" ")):
            return msgspec.json.decode(content, type=kind)
    return None


def _write(path: Path, value: object, least_bytes: int, more_bytes: int = 0) -> None:
    with _overwrite(path) as file:
        size = max(least_bytes, os.fstat(file.fileno()).st_size)
        file.write((content := sealed(msgspec.json.encode(value))).ljust(size))
        sync_file(file)
        # Long controls get as much room beyond them as short ones, while the disk has it.
        wanted = least_bytes + more_bytes + len(content) // _BLOCK_BYTES * _BLOCK_BYTES
        if least_bytes and wanted > file.tell():
            with suppress(OSError):
                os.write(file.fileno(), b" " * (wanted - file.tell()))
                sync_file(file)
    note_original(path)


def _overwrite(path: Path) -> BinaryIO:
    return open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b")
