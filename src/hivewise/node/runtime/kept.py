"""What a node keeps about the network between runs, in small files beside its store."""

import asyncio
import hashlib
import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from io import BytesIO
from pathlib import Path
from typing import Final

import msgspec

from hivewise.node.threads import in_thread
from hivewise.pki.bulletin import Bulletin, RevocationList, verify_hubs
from hivewise.pki.certs import Credentials
from hivewise.pki.disk import append, sync_folder, write_new, write_over
from hivewise.pki.identity import BACKDATE_S, DAY_S, CertificateError, Roots
from hivewise.pki.stamps import is_original, note_original, remove_notes

WRITE_EVERY_S: Final = 0.5
RETRY_S: Final = 2.0
HAS_RUN_FILE: Final = "has-run"
HUBS_FILE: Final = "hubs"
REVOCATIONS_FILE: Final = "revocations"
_FOLDER_FILE: Final = "data-folder"
_DIGEST_BYTES: Final = 8
_LEAST_TAIL_BYTES: Final = 16_000

_log = logging.getLogger(__name__)


class KeptFile:
    """Is written off the event loop. Changes that come close together share one write, and one
    that fails is tried again."""

    def __init__(self, path: Path, *, stale_is_useful: bool = False) -> None:
        """Unless `stale_is_useful`, a copy that cannot be brought up to date is removed."""
        self._path = path
        self._stale_is_useful = stale_is_useful
        self._checksum: bytes | None = _digest(b"")
        """Of what is on the disk. None after a write has failed."""
        self._unsaved: Callable[[], bytes] | None = None
        self._writer: asyncio.Task[None] | None = None
        self._written_at = -WRITE_EVERY_S
        self._refused: Callable[[], bytes] | None = None
        self._retry: asyncio.TimerHandle | None = None
        self._failure = ""

    def load(self) -> bytes:
        """A missing or damaged file is an empty one."""
        with suppress(OSError):
            data = self._path.read_bytes()
            checksum, content = data[:_DIGEST_BYTES], data[_DIGEST_BYTES:]
            if checksum == _digest(content):
                self._checksum = checksum
                return content
        return b""

    def save(self, content: Callable[[], bytes]) -> None:
        """Returns at once. `content` is called when its turn comes, unless a later one has."""
        self._stop_retrying()
        self._unsaved, self._refused = content, None
        if self._writer is None:
            self._writer = asyncio.create_task(self._write_until_current())

    def write(self, content: bytes) -> None:
        """At once, for a caller that is off the event loop."""
        self._write(_digest(content), content)

    async def flush(self) -> None:
        """What the disk has refused gets one more try."""
        if self._refused is not None:
            self.save(self._refused)
        if self._writer is not None:
            await asyncio.shield(self._writer)

    async def close(self) -> None:
        """After this, the folder may be another node's."""
        await self.flush()
        self._stop_retrying()

    def warnings(self) -> list[str]:
        return [f"{self._failure}; will try again"] if self._failure else []

    def _stop_retrying(self) -> None:
        if self._retry is not None:
            self._retry.cancel()

    async def _write_until_current(self) -> None:
        try:
            while self._unsaved is not None:
                await asyncio.sleep(self._written_at + WRITE_EVERY_S - time.monotonic())
                make, self._unsaved = self._unsaved, None
                await self._store(make)
                if self._checksum is None and self._unsaved is None:
                    self._refused = make
                    self._retry = asyncio.get_running_loop().call_later(RETRY_S, self.save, make)
        finally:
            self._writer = None

    async def _store(self, make: Callable[[], bytes]) -> None:
        content = make()
        if (checksum := _digest(content)) != self._checksum:
            self._written_at = time.monotonic()
            await in_thread(self._write, checksum, content)

    def _write(self, checksum: bytes, content: bytes) -> None:
        try:
            write_over(self._path, checksum + content, secret=True)
            self._checksum, self._failure = checksum, ""
        except OSError as error:
            failure = f"cannot write {self._path}: {error.strerror}"
            if failure != self._failure:
                _log.warning("%s", failure)
            self._failure = failure
            self._checksum = None
            if not self._stale_is_useful:
                with suppress(OSError):
                    self._path.unlink()
                    sync_folder(self._path.parent)


class GrowingFile(KeptFile):
    """A list of signed items. New ones are appended to a second file, until that is an eighth of
    the first. So an item costs about nine times its size in writes, however long the list is.
    """

    def __init__(self, path: Path) -> None:
        super().__init__(path, stale_is_useful=True)
        self._tail = path.with_name(f"{path.name}-added")
        self._added = bytearray()
        self._room = -1
        """What may still be appended: at first nothing, since a tail can end in half an item."""
        self._is_outdated = False
        """Whether the list has changed in any other way than by what was added."""

    def load(self) -> bytes:
        whole, tail, added = super().load(), BytesIO(_read(self._tail)), list[bytes]()
        while head := tail.read(4 + _DIGEST_BYTES):
            if head != _head(item := tail.read(int.from_bytes(head[:4]))):
                break
            added.append(item)
        if not (whole and added):
            return whole
        return msgspec.msgpack.encode(msgspec.msgpack.decode(whole, type=list[bytes]) + added)

    def save(self, content: Callable[[], bytes]) -> None:
        self._is_outdated = True
        super().save(content)

    def add(self, content: Callable[[], bytes], item: bytes) -> None:
        """`content` gives the whole list with that item, as for `save`."""
        self._added += _head(item) + item
        super().save(content)

    async def _store(self, make: Callable[[], bytes]) -> None:
        added, self._added = bytes(self._added), bytearray()
        self._room -= len(added)
        if self._room >= 0 and not self._is_outdated:
            self._written_at = time.monotonic()
            with suppress(OSError):  # the whole is then written, and any failure of that is told
                return await in_thread(append, self._tail, added)
        self._room, self._is_outdated, content = -1, False, make()
        await super()._store(lambda: content)
        if self._checksum is not None:
            with suppress(OSError):
                await in_thread(partial(self._tail.unlink, missing_ok=True))
                self._room = max(len(content) // 8, _LEAST_TAIL_BYTES)


class MemoryFile(KeptFile):
    """Routing's memory. A copy from a backup may lack a cut that came after it."""

    @property
    def restored(self) -> bool:
        return not is_original(self._path)

    def load(self) -> bytes:
        content = super().load()
        if content and self.restored:
            self._checksum = None  # so that the next save is written, even if it is the same
        return content

    def _write(self, checksum: bytes, content: bytes) -> None:
        super()._write(checksum, content)
        with suppress(OSError):  # without the note, it only counts as restored
            note_original(self._path)


def _digest(content: bytes) -> bytes:
    return hashlib.sha256(content).digest()[:_DIGEST_BYTES]


def _head(item: bytes) -> bytes:
    return len(item).to_bytes(4) + _digest(item)


def read_bulletin(source: Path, authority: Roots) -> Bulletin:
    """What a hub's data folder, or a `revoked.pem`, holds of this authority's."""
    if not source.is_dir():
        found = Bulletin.read(source.read_bytes(), authority)
        if not found.hubs.number or any(each.summary.for_phones for each in found.lists):
            raise CertificateError(f"{source} lacks revocations, since it is a phone's or too old")
        return found
    hubs = verify_hubs(authority, KeptFile(source / HUBS_FILE).load())
    saved = GrowingFile(source / REVOCATIONS_FILE).load()
    if hubs is None or not saved:
        raise CertificateError(
            f"{source} is no data folder of this authority's hubs: "
            f"it must have sound files named {HUBS_FILE} and {REVOCATIONS_FILE}"
        )
    lists = [RevocationList.parse(der) for der in msgspec.msgpack.decode(saved, type=list[bytes])]
    # Were the authority to sign the service's lists as its own, they would count against boxes.
    own = [each for each in lists if each.issuer in authority and not each.warrant]
    for each in own:
        each.verify(authority)
    others = {each.issuer for each in lists if not each.warrant}.difference(authority)
    return Bulletin(own, hubs, sorted(others))


async def claim_first_run(folder: Path, credentials: Credentials) -> bool:
    """Whether these credentials show no earlier run. True at most once.

    The trace goes in the credentials' folder, since a wiped data folder would lose it.
    """
    if not credentials.first_of_name and credentials.identity.role != "fog":
        return False
    try:
        await in_thread(write_new, folder / HAS_RUN_FILE, b"")
    except OSError:
        return False
    return True


def take_up_folder(data: Path, credentials: Path, key: int, kept: list[Path]) -> bool:
    """Whether the node has run on another data folder, under this `key`, since it ran on this one.

    That happens when a volume is not mounted at one boot. This folder is then as far behind as a
    backup, so its `kept` files count as copies. Each folder has a name, and the credentials note
    the last one's. A copy takes a new name, since its original may yet come back.
    """
    name, note = _read(named := data / f"{_FOLDER_FILE}.name"), _read(credentials / _FOLDER_FILE)
    last, _, last_key = note.partition(b" ")
    if not name and last_key != b"%d" % key:  # a new key in a new folder has no past
        last = b""
    # A note that cannot be brought up to date would say so at every start.
    is_behind = last not in (b"", name) and os.access(credentials, os.W_OK)
    with suppress(OSError):  # either folder may be full
        for path in kept if is_behind else ():
            remove_notes(path)
        if is_new := not is_original(named):
            write_over(named, name := os.urandom(8).hex().encode())
        if note != (new := b"%s %d" % (name, key)):
            write_over(credentials / _FOLDER_FILE, new)
        if is_new:
            note_original(named)
    return is_behind


def _read(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""


def is_first_of_name(credentials: Credentials) -> bool:
    """Of those that show no earlier run: whether it is certain that their name has had none."""
    # An older folder may be a copy from before the first run, and an authority that is taking
    # over from another does not know which names that one enrolled.
    age_s = time.time() - credentials.identity.valid_from - BACKDATE_S
    return credentials.first_of_name and age_s < DAY_S and len(credentials.authorities) == 1
