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
from collections.abc import Iterable
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import BinaryIO, Final, TypeVar

import msgspec
from msgspec.structs import replace

from hivewise.model.areas import Area, Landmarks
from hivewise.model.citymap import CityMap
from hivewise.node.folder import Folder
from hivewise.node.originals import (
    has_note,
    is_as_written,
    is_original,
    is_written_after,
    note_original,
)
from hivewise.node.store.database import StoreError, explained, sealed, unsealed
from hivewise.node.store.erasing import Pinned, for_any_map
from hivewise.node.store.sealed_erasures import Key, SealedErasures
from hivewise.pki.disk import make_folder, sync_folder

FINGERPRINT_BYTES: Final = 5
"""Enough to recognise an erased trip, and too few to list the trips from their fingerprints."""
_PADDED_BYTES: Final = 32_768
_BLOCK_BYTES: Final = 4096
_Kept = TypeVar("_Kept")


class Wishes(msgspec.Struct, frozen=True):
    secret: bytes = b""
    """The key for versions, waits and fingerprints. It also identifies this folder's stores."""
    serial: int = 0
    """It follows the clock, so that it also rises past the changes that a restore has undone."""
    share: bool = True
    relay: bool | None = None
    suspended: bool = False
    areas: tuple[Area, ...] = ()
    emptied: int = 0
    """How often everything has been erased."""
    erased: int = 0
    """How many fingerprints of erased trips have been kept since then."""
    pending: tuple[Pinned, ...] = ()
    """Erasures that the store has yet to carry out."""
    landmarks: tuple[Landmarks, ...] = ()
    """Of the areas, as they were on the map on which each was made."""
    lost: bool = False
    """Whether sharing is off because the rider's latest wishes are not known."""
    erased_at: int = 0
    """The serial of the last erasure. The next two are serials as well."""
    gap_at: int = 0
    """When trips last went missing. No erasure since could take their fingerprints."""
    trusted_from: int = 0
    """A store from before this may have erased trips that no fingerprint will find."""
    key: Key | None = None
    """With which the next erasure is sealed, for a store that is away."""
    emptied_at: int = 0
    """When everything was last erased. A store that missed that, and changed later, ran on."""


def past_the_gap(wishes: Wishes) -> Wishes:
    """After an erasure, which could not see the trips that have gone missing."""
    return replace(wishes, trusted_from=max(wishes.trusted_from, wishes.gap_at))


class _Stamp(msgspec.Struct, frozen=True):
    folder: bytes
    serial: int
    withholds: bool
    suspended: bool = False
    erased_at: int = 0
    refuses_to_relay: bool = False
    key: Key | None = None

    @staticmethod
    def of(wishes: Wishes) -> "_Stamp":
        withholds = not wishes.share or bool(wishes.areas)
        controls = withholds, wishes.suspended, wishes.erased_at, wishes.relay is False
        return _Stamp(_name(wishes), wishes.serial, *controls, wishes.key)


class ControlFiles:
    def __init__(self, folder: Path, stamp: Path | None) -> None:
        self._folder, self._stamp = folder, stamp
        self._copies = folder / "controls.1", folder / "controls.2"
        self._no_share = folder / "controls.no-share"
        self._suspended = folder / "controls.suspended"
        self._fingerprints = folder / "erased"
        self._sealed = SealedErasures(folder)
        self._marks = Path(f"{folder.absolute()}.marks")
        self.wishes = Wishes()
        """In force, whether or not they are saved."""
        self.unsaved: StoreError | None = None

    def load(
        self,
        in_store: Wishes | None = None,
        version: int = 0,
        added_under: int = 0,
        went_back: bool = False,
    ) -> None:
        """`in_store` is the store's own copy, which is of use if the store came without these.

        `version` is its model's, which is the time of that model's last change.
        `added_under` is the serial of its copy when it last took trips.
        `went_back` tells of a restore that may have skipped these files, as they had not changed.
        """
        found = [_read(path, Wishes) for path in self._copies]
        own = max(filter(None, found), key=lambda wishes: wishes.serial, default=None)
        are_own, is_marked = any(map(_is_own, self._copies)), self._no_share.exists()
        wishes = _reconciled(own, in_store, are_own and not is_marked, added_under)
        stamp = _read(self._stamp, _Stamp) if self._stamp else None
        spoilt = own is None and all(map(Path.exists, self._copies))
        are_copies = bool(wishes.secret) and not are_own
        is_outdated = spoilt or is_marked or self._may_be_outdated(wishes, stamp, are_copies)
        if not are_copies and self._is_redated_copy(version):
            is_outdated = True
        if is_outdated:
            wishes = replace(wishes, share=False, lost=True)
        # What the stamp knows passes to any older folder, and to a new one in its folder's place.
        is_same = stamp is not None and stamp.folder == _name(wishes)
        if stamp is not None and (stamp.serial > wishes.serial or not (is_same or are_own)):
            erased_at = max(wishes.erased_at, stamp.erased_at)
            wishes = replace(
                wishes,
                serial=max(wishes.serial, stamp.serial),
                suspended=wishes.suspended or stamp.suspended,
                relay=False if stamp.refuses_to_relay else wishes.relay,
                erased_at=erased_at,
                trusted_from=erased_at,
                key=stamp.key or wishes.key,
            )
        if self._suspended.exists() or (is_outdated and self._outer_marks()):
            wishes = replace(wishes, suspended=True)
        is_foreign = in_store is not None and in_store.secret not in (b"", wishes.secret)
        if in_store is not None and is_foreign:
            # No erasure that was asked of this folder has seen its trips.
            wishes = replace(wishes, trusted_from=max(wishes.trusted_from, wishes.erased_at))
            wishes = _with_past_of(in_store, wishes)
        if not wishes.secret:
            wishes = replace(wishes, secret=secrets.token_bytes(32), key=wishes.key or Key.new())
        if is_outdated and wishes.key is not None:
            wishes = replace(wishes, key=wishes.key.after_restore())
        self.wishes = wishes
        if is_outdated or is_foreign or (stamp is not None and not is_same):
            self.note_gap()
        elif found != [self.wishes] * 2:
            self.change(replace(wishes, gap_at=self._next_serial()) if went_back else wishes)
        elif went_back or not all(map(is_original, self._copies)):
            # Trips since the backup may be missing. The serial stays, as no control was given.
            if went_back or not self._may_have_crashed():
                self.wishes = replace(self.wishes, gap_at=self._next_serial())
            self._save()
        elif self._stamp and not (is_original(self._stamp) and stamp == _Stamp.of(self.wishes)):
            self._keep_stamp()
        if self.wishes.key is None:  # in an earlier release's. It is no control: the serial stays
            self.wishes = replace(self.wishes, key=Key.new())
            self._save()

    def change(self, wishes: Wishes) -> None:
        """Never raises. `unsaved` tells whether the disk refused."""
        serial = max(self._next_serial(), wishes.gap_at, wishes.erased_at)
        self.wishes = replace(wishes, serial=serial, lost=wishes.lost and not wishes.share)
        self._save()

    def note_gap(self) -> None:
        """Trips have gone missing, and may come back with another copy of the store."""
        self.change(replace(self.wishes, gap_at=self._next_serial()))

    def erasing(self, erasure: Pinned, city: CityMap) -> Wishes:
        """The wishes, as they are to be changed for a new erasure."""
        serial, key = self._next_serial(), self.wishes.key
        if key is not None and self.wishes.gap_at:
            key = self._sealed.keep(for_any_map(erasure, city), serial, key)
        return replace(self.wishes, erased_at=serial, key=key)

    def take_up_missed(self, in_store: Wishes, changed_at: int) -> None:
        """The erasures that were asked for while this store was away wait again."""
        if in_store.key is None or (key := self.wishes.key) is None:
            return
        pending, now = self.wishes.pending, self.wishes.serial + 1
        found = self._sealed.missed(in_store.key, key, changed_at)
        waiting = [replace(e, given_at=0) for e in pending]
        if missed := [replace(e, missed_at=now) for e in found if e not in waiting]:
            self.change(replace(self.wishes, pending=(*pending, *missed)))

    def drop_missed_by_others(self, in_store: Wishes) -> None:
        """A store that was not written since they began to wait may have later trips."""
        kept = tuple(e for e in self.wishes.pending if e.missed_at <= in_store.serial)
        if kept != self.wishes.pending:
            self.change(replace(self.wishes, pending=kept))

    def drop_overtaken(self, added_under: int) -> None:
        """A store that has taken trips since keeps them. Any copy may then have erased ones."""
        kept = tuple(e for e in self.wishes.pending if not 0 < e.given_at < added_under)
        if kept != self.wishes.pending:
            now = max(self._next_serial(), self.wishes.trusted_from)
            wishes = replace(self.wishes, pending=kept, gap_at=now, share=False, lost=True)
            self.change(past_the_gap(wishes))

    def _next_serial(self) -> int:
        return max(self.wishes.serial + 1, time.time_ns() // 1000)

    def _save(self) -> None:
        try:
            with explained(self._copies[0]):
                for path in self._copies:
                    _write(path, self.wishes, _PADDED_BYTES)
                self._no_share.unlink(missing_ok=True)
                self._suspended.unlink(missing_ok=True)
                sync_folder(self._folder)
            self.unsaved = None
        except StoreError as error:
            self.unsaved = error
            self._mark(self._no_share, *[self._suspended] * self.wishes.suspended)
        self._keep_stamp()

    def retry(self) -> None:
        if self.unsaved is not None:
            self.change(self.wishes)

    def exist(self) -> bool:
        return any(map(Path.exists, self._copies))

    def store_lost(self) -> None:
        """A store of format 1 has the only copy of the controls, and is damaged or restored."""
        if not self.exist():
            self._mark(self._no_share)

    def fingerprint(self, content: bytes) -> bytes:
        key = self.wishes.secret
        return blake2b(content, key=key, digest_size=FINGERPRINT_BYTES, person=b"erased").digest()

    def keep_fingerprints(self, first: int, contents: Iterable[bytes]) -> None:
        with explained(self._fingerprints), _overwrite(self._fingerprints) as file:
            file.seek(first * FINGERPRINT_BYTES)
            file.write(b"".join(sorted(map(self.fingerprint, contents))))
            _flush(file)

    def fingerprints(self, first: int) -> set[bytes]:
        """Of the trips erased from that one on. Empty if some are missing."""
        start, end = first * FINGERPRINT_BYTES, self.wishes.erased * FINGERPRINT_BYTES
        with suppress(OSError):
            if len(kept := self._fingerprints.read_bytes()) >= end:
                places = range(start, end, FINGERPRINT_BYTES)
                found = {kept[place : place + FINGERPRINT_BYTES] for place in places}
                if bytes(FINGERPRINT_BYTES) not in found:  # a hole, where a new file began
                    return found
        return set()

    def drop_fingerprints(self) -> None:
        with explained(self._fingerprints):
            self._fingerprints.unlink(missing_ok=True)

    def _keep_stamp(self) -> None:
        if self._stamp:
            with suppress(OSError):  # its folder may be read-only
                _write(self._stamp, _Stamp.of(self.wishes), 0)
            self._keep_outer_mark()

    def _outer_marks(self) -> list[Path]:
        """Of any folder that has been in this place. A new, empty one does not remove them."""
        with suppress(OSError):
            return list(self._marks.glob("suspended.*"))
        return []

    def _keep_outer_mark(self) -> None:
        mark = self._marks / f"suspended.{_name(self.wishes).hex()}"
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

    def _may_be_outdated(self, wishes: Wishes, stamp: _Stamp | None, are_copies: bool) -> bool:
        if self._stamp is None or stamp is None:
            return are_copies
        if stamp.folder != _name(wishes):
            return are_copies or stamp.withholds
        vouches = (
            stamp.serial == wishes.serial
            and _is_own(self._stamp)
            and os.access(self._stamp, os.W_OK)
        )
        return wishes.serial < stamp.serial or (are_copies and not vouches)

    def _may_have_crashed(self) -> bool:
        """A crash spoils the note of only one copy, whose last change was then a write."""
        doubted = [path for path in self._copies if not is_original(path)]
        return len(doubted) == 1 and is_as_written(doubted[0])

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


def _is_own(path: Path) -> bool:
    """Release 0.4.0 wrote no notes, and a kill may come between a new file and its first."""
    return is_original(path) if has_note(path) else is_as_written(path)


def _reconciled(
    own: Wishes | None, in_store: Wishes | None, own_is_latest: bool, added_under: int
) -> Wishes:
    if own is None or in_store is None:
        return own or in_store or Wishes()
    if own.secret == in_store.secret:
        if in_store.serial <= own.serial:
            return own
        if not own_is_latest:  # a store takes no trips while an erasure waits
            return replace(in_store, pending=() if added_under > own.serial else own.pending)
    # The store is from another folder, an earlier format or a past that a restore has undone.
    # Neither is the later, so both hold.
    return replace(
        own,
        share=own.share and in_store.share,
        relay=own.relay if own.relay is not None else in_store.relay,
        suspended=own.suspended or in_store.suspended,
        areas=tuple(dict.fromkeys(own.areas + in_store.areas)),
        landmarks=own.landmarks + in_store.landmarks,
    )


def _with_past_of(in_store: Wishes, own: Wishes) -> Wishes:
    """A folder that has erased nothing becomes that of the store which is put into it.

    Its secret chose where the ends of trips stop, and its later copies are then known again.
    """
    if own.emptied or own.erased or own.pending:
        return own
    return replace(
        own,
        secret=in_store.secret,
        serial=max(own.serial, in_store.serial),
        emptied=in_store.emptied,
        erased=in_store.erased,
        erased_at=max(own.erased_at, in_store.erased_at),
        trusted_from=max(own.trusted_from, in_store.trusted_from),
        key=own.key if own.key and own.key.step else in_store.key or own.key,
    )


def _name(wishes: Wishes) -> bytes:
    return blake2b(wishes.secret, digest_size=8, person=b"folder").digest()


def _read(path: Path, kind: type[_Kept]) -> _Kept | None:
    with suppress(OSError, msgspec.DecodeError):
        if content := unsealed(path.read_bytes().rstrip(b" ")):
            return msgspec.json.decode(content, type=kind)
    return None


def _write(path: Path, value: object, least_bytes: int) -> None:
    with _overwrite(path) as file:
        size = max(least_bytes, os.fstat(file.fileno()).st_size)
        file.write((content := sealed(msgspec.json.encode(value))).ljust(size))
        _flush(file)
        # Long controls get as much room beyond them as short ones, while the disk has it.
        wanted = least_bytes + len(content) // _BLOCK_BYTES * _BLOCK_BYTES
        if least_bytes and wanted > file.tell():
            with suppress(OSError):
                os.write(file.fileno(), b" " * (wanted - file.tell()))
                os.fsync(file.fileno())
    note_original(path)


def _overwrite(path: Path) -> BinaryIO:
    return open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b")


def _flush(file: BinaryIO) -> None:
    file.flush()
    os.fsync(file.fileno())
