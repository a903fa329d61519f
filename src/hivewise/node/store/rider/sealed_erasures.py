"""Keeps an erasure for a store that is away, so that only that store can read it.

Trips that are missing leave no fingerprints, and a filter names the very place that the rider wants
forgotten. So it is encrypted, and the key is then replaced by its hash. Every store has the key as
it was at its last commit. One that comes back can work out each later key, and so reads just the
erasures that it missed. The store that was in place, like the controls, can read none.
"""

import secrets
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Final

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hivewise.node.store.rider.settings import Key, Pinned
from hivewise.pki.disk import write_over

_NONCE_BYTES: Final = 12
_PADDED_BYTES: Final = 4000
"""So that the size tells nothing of a filter, unless it names dozens of roads or ids."""


class _Missed(msgspec.Struct, frozen=True):
    serial: int
    erasure: Pinned


class SealedErasures:
    def __init__(self, folder: Path) -> None:
        self._folder = folder

    def keep(self, erasure: Pinned, serial: int, key: Key) -> Key:
        """Returns the key for the next one. With no room on the disk, nothing is kept."""
        before = key
        for _ in range(key.step, key.seals_at):
            key = key.following()
        content, nonce = (
            msgspec.json.encode(_Missed(serial, erasure)),
            secrets.token_bytes(_NONCE_BYTES),
        )
        content += b" " * (-len(content) % _PADDED_BYTES)
        try:
            content = nonce + AESGCM(key.value).encrypt(nonce, content, None)
            write_over(self._path(key), content, secret=True)
        except OSError:
            return before
        if erasure.everything:
            with suppress(OSError):
                for earlier in set(self._folder.glob("erasure.*")) - {self._path(key)}:
                    earlier.unlink()
        return key.following()

    def drop_unsaved(self, key: Key) -> None:
        """A kill may come after an erasure is sealed, and before the controls have it."""
        with suppress(OSError):
            (self._folder / f"erasure.{max(key.step, key.seals_at)}").unlink()

    def missed(self, key: Key, until: Key, changed_at: int) -> Iterator[Pinned]:
        """By the store with that key. If it ran on elsewhere, it has trips that were not meant."""
        while key.step < until.step:
            with suppress(OSError, InvalidTag, ValueError):
                content = self._path(key).read_bytes()
                nonce, content = content[:_NONCE_BYTES], content[_NONCE_BYTES:]
                content = AESGCM(key.value).decrypt(nonce, content, None)
                if (found := msgspec.json.decode(content, type=_Missed)).serial > changed_at:
                    yield found.erasure
            key = key.following()

    def _path(self, key: Key) -> Path:
        return self._folder / f"erasure.{key.step}"
