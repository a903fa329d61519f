"""What the rider has asked for, in files of its own: it outlasts a store that is replaced.

There are two copies, padded and overwritten in place, so a change needs no room on the disk and a
power cut spoils at most one. Where even that fails, an empty file marks that the copies are out of
date, and the next start shares nothing.

Nor does it after a restore, since a backup cannot know what was asked for after it. The exception
is a stamp, kept outside the data folder, that was not restored and shows that nothing has changed.
"""

import os
import secrets
from collections.abc import Iterable
from contextlib import suppress
from hashlib import blake2b
from pathlib import Path
from typing import BinaryIO, Final, TypeVar

import msgspec
from msgspec.structs import replace

from hivewise.model.areas import Area, Landmarks
from hivewise.node.originals import is_original, note_original
from hivewise.node.store.database import StoreError, explained, sealed, unsealed
from hivewise.node.store.erasing import Pinned
from hivewise.pki.disk import sync_folder

FINGERPRINT_BYTES: Final = 5
"""Enough to recognise an erased trip, and too few to list the trips from their fingerprints."""
_PADDED_BYTES: Final = 32_768
_Kept = TypeVar("_Kept")


class Wishes(msgspec.Struct, frozen=True):
    secret: bytes = b""
    """The key for versions, waits and fingerprints. It also identifies this folder's stores."""
    serial: int = 0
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
    noted: bool = False
    """Whether the copies were written with a note of originality. Earlier releases wrote none."""


class _Stamp(msgspec.Struct, frozen=True):
    folder: bytes
    serial: int
    withholds: bool


class ControlFiles:
    def __init__(self, folder: Path, stamp: Path | None) -> None:
        self._folder, self._stamp = folder, stamp
        self._copies = folder / "controls.1", folder / "controls.2"
        self._no_share = folder / "controls.no-share"
        self._suspended = folder / "controls.suspended"
        self._fingerprints = folder / "erased"
        self.wishes = Wishes()
        """In force, whether or not they are saved."""
        self.unsaved: StoreError | None = None

    def load(self, in_store: Wishes | None) -> None:
        """`in_store` is the store's own copy, which is of use if the store came without these."""
        found = [_read(path, Wishes) for path in self._copies]
        own = max(filter(None, found), key=lambda wishes: wishes.serial, default=None)
        wishes = _reconciled(own, in_store)
        spoilt = own is None and all(map(Path.exists, self._copies))
        if spoilt or self._no_share.exists() or self._may_be_outdated(wishes):
            wishes = replace(wishes, share=False, lost=True)
        if self._suspended.exists():
            wishes = replace(wishes, suspended=True)
        self.wishes = replace(wishes, secret=wishes.secret or secrets.token_bytes(32))
        if found != [self.wishes] * 2 or self._no_share.exists() or not self.wishes.noted:
            self.change(self.wishes)
        elif not all(map(is_original, self._copies)):
            self._save()
        elif self._stamp and not is_original(self._stamp):
            self._keep_stamp()

    def change(self, wishes: Wishes) -> None:
        """Never raises. `unsaved` tells whether the disk refused."""
        lost = wishes.lost and not wishes.share
        self.wishes = replace(wishes, serial=self.wishes.serial + 1, lost=lost, noted=True)
        self._save()

    def _save(self) -> None:
        try:
            with explained(self._copies[0]):
                for path in self._copies:
                    _write(path, self.wishes, _PADDED_BYTES)
                self._no_share.unlink(missing_ok=True)
                self._suspended.unlink(missing_ok=True)
                sync_folder(self._folder)
            self.unsaved = None
            self._keep_stamp()
        except StoreError as error:
            self.unsaved = error
            self._mark(self._no_share, *[self._suspended] * self.wishes.suspended)

    def retry(self) -> None:
        if self.unsaved is not None:
            self.change(self.wishes)

    def store_lost(self) -> None:
        """A damaged store of format 1 takes the only copy of the controls with it."""
        if not any(map(Path.exists, self._copies)):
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
                return {kept[place : place + FINGERPRINT_BYTES] for place in places}
        return set()

    def drop_fingerprints(self) -> None:
        with explained(self._fingerprints):
            self._fingerprints.unlink(missing_ok=True)

    def _keep_stamp(self) -> None:
        wishes = self.wishes
        withholds = not wishes.share or bool(wishes.areas)
        if self._stamp:
            with suppress(OSError):  # its folder may be read-only
                _write(self._stamp, _Stamp(_name(wishes), wishes.serial, withholds), 0)

    def _may_be_outdated(self, wishes: Wishes) -> bool:
        are_copies = wishes.noted and not any(map(is_original, self._copies))
        if self._stamp is None or (stamp := _read(self._stamp, _Stamp)) is None:
            return are_copies
        if stamp.folder != _name(wishes):
            return are_copies or stamp.withholds
        is_current = is_original(self._stamp) and os.access(self._stamp, os.W_OK)
        return wishes.serial < stamp.serial or (are_copies and not is_current)

    def _mark(self, *marks: Path) -> None:
        with suppress(OSError):
            for mark in marks:
                mark.touch(mode=0o600)
            sync_folder(self._folder)


def _reconciled(own: Wishes | None, in_store: Wishes | None) -> Wishes:
    if own is None or in_store is None:
        return own or in_store or Wishes()
    if own.secret == in_store.secret:
        return replace(in_store, pending=own.pending) if in_store.serial > own.serial else own
    # The store is from another folder or an earlier format. Neither is the later, so both hold.
    return replace(
        own,
        share=own.share and in_store.share,
        relay=own.relay if own.relay is not None else in_store.relay,
        suspended=own.suspended or in_store.suspended,
        areas=tuple(dict.fromkeys(own.areas + in_store.areas)),
        landmarks=own.landmarks + in_store.landmarks,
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
        file.write(sealed(msgspec.json.encode(value)).ljust(size))
        _flush(file)
    note_original(path)


def _overwrite(path: Path) -> BinaryIO:
    return open(os.open(path, os.O_RDWR | os.O_CREAT, 0o600), "r+b")


def _flush(file: BinaryIO) -> None:
    file.flush()
    os.fsync(file.fileno())
