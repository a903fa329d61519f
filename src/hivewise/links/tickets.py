"""Tickets, with which a dialler resumes a link to a hub that has kept nothing about it.

A ticket is the dialler's identity and a secret, sealed under a key that only the hub has. Those
keys are random and are erased, so old traffic stays safe if the device's own key is stolen later.
Whoever has them can forge a ticket in any name, so on the disk they are locked by the device's key.
"""

import hmac
import secrets
from collections.abc import Callable
from contextlib import suppress
from typing import Final, NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hivewise.links.early import NO_VERDICT, HubClock, Reading, Verdict, hub_clock
from hivewise.links.wire import Address
from hivewise.pki.identity import DAY_S, Identity
from hivewise.pki.roles import Role

LIFETIME_S: Final = 7 * DAY_S
"""From the full handshake. Longer saves handshakes, and exposes more traffic to a stolen disk."""
MAX_HELD: Final = 32_768
"""More than a city has hubs, since a session with no ticket is rekeyed to get one."""
MAX_SAVED: Final = 512
"""The newest. The file is written whole after each full handshake, so it must stay small."""
SECRET_BYTES: Final = 16
_KEY_ID_BYTES: Final = 4
_AFTERS: Final = 1 << 34
_HEAD_BYTES: Final = _KEY_ID_BYTES + 12


class Ticket(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What either end needs in order to resume."""

    packed_peer: tuple[str, bytes, str, float, float, Role, bytes]
    secret: bytes
    expires_at: float
    sealed: bytes = b""
    """At the dialler: the hub's own copy, to be shown to it."""
    clock: HubClock | None = None

    @property
    def peer(self) -> Identity:
        name, numbers, issuer, valid_from, expires_at, role, alias_key = self.packed_peer
        serial, more = int.from_bytes(numbers[:20]), int.from_bytes(numbers[20:27])
        generation, after = divmod(more, _AFTERS)
        later = after, generation, numbers[27:]
        return Identity(name, serial, issuer, valid_from, expires_at, role, alias_key, *later)


class Grant(msgspec.Struct, array_like=True, gc=False):
    """What a hub seals into its DONE or RESUMED. Fields may only be appended."""

    secret: bytes
    sealed: bytes
    reading: Reading = (0, 0)
    verdict: Verdict = NO_VERDICT


def _packed(peer: Identity) -> tuple[str, bytes, str, float, float, Role, bytes]:
    """What 0.7.0 lacked follows the serial number, so that its tickets can still be read."""
    more = (peer.generation * _AFTERS + peer.after).to_bytes(7) + peer.pseudonym
    return peer.name, peer.serial.to_bytes(20) + more * bool(peer.pseudonym), *peer[2:7]


class _Key(NamedTuple):
    made_at: float
    key: bytes


_Saved = tuple[str, dict[bytes, _Key], list[tuple[Address, Ticket]]]
_decode: Final = msgspec.msgpack.Decoder(Ticket).decode


def lock(device_key: ec.EllipticCurvePrivateKey, saved: bytes) -> bytes:
    nonce = secrets.token_bytes(12)
    return nonce + _file_cipher(device_key).encrypt(nonce, saved, None)


def unlock(device_key: ec.EllipticCurvePrivateKey, locked: bytes) -> bytes:
    """Empty unless this key locked it."""
    with suppress(InvalidTag, ValueError):
        return _file_cipher(device_key).decrypt(locked[:12], locked[12:], None)
    return b""


def _file_cipher(device_key: ec.EllipticCurvePrivateKey) -> AESGCM:
    secret = device_key.private_numbers().private_value.to_bytes(32)
    return AESGCM(hmac.digest(secret, b"hivewise tickets file", "sha256"))


class Tickets:
    """Those that this node holds, and its keys for those that it has issued."""

    def __init__(self, own: Identity, clock: Callable[[], float], saved: bytes = b"") -> None:
        self.on_unsaved: Callable[[], None] = lambda: None
        """A resumption calls it only if the hub has restarted or a clock has moved. Otherwise the
        ticket that was saved before it is as good."""
        self._clock = clock
        self._owner = ""
        self._keys: dict[bytes, _Key] = {}
        self._held: dict[Address, Ticket] = {}
        with suppress(msgspec.DecodeError):
            self._owner, self._keys, held = msgspec.msgpack.decode(saved, type=_Saved)
            self._held = dict(held)
        self.belong_to(own)

    def belong_to(self, own: Identity) -> None:
        """A new certificate voids them all, so that peers get to see it."""
        if (owner := f"{own.serial:x}") != self._owner:
            self._owner, self._keys, self._held = owner, {}, {}
            self.on_unsaved()

    def prune(self) -> None:
        now, before = self._clock(), len(self._keys) + len(self._held)
        self._keys = {
            id_: key for id_, key in self._keys.items() if now < key.made_at + DAY_S + LIFETIME_S
        }
        self._held = {to: ticket for to, ticket in self._held.items() if self._timely(ticket)}
        if len(self._keys) + len(self._held) < before:
            self.on_unsaved()

    def save(self) -> bytes:
        newest = list(self._held.items())[-MAX_SAVED:]
        return msgspec.msgpack.encode((self._owner, self._keys, newest))

    def _timely(self, ticket: Ticket) -> bool:
        """A clock that was far ahead must not keep a ticket valid for ever."""
        return 0 < ticket.expires_at - self._clock() < LIFETIME_S + DAY_S

    # At the dialler

    def held_for(self, address: Address) -> Ticket | None:
        ticket = self._held.get(address)
        return ticket if ticket is not None and self._timely(ticket) else None

    def hold(self, address: Address, hub: Identity, grant: Grant, used: Ticket | None) -> None:
        self._held.pop(address, None)
        if len(self._held) >= MAX_HELD:
            del self._held[next(iter(self._held))]
        clock = hub_clock(grant.reading, self._clock(), used.clock if used else None)
        expires_at = self._expiry(used)
        self._held[address] = Ticket(_packed(hub), grant.secret, expires_at, grant.sealed, clock)
        if used is None or clock != used.clock:
            self.on_unsaved()

    def drop(self, address: Address) -> None:
        self._held.pop(address, None)

    # At the hub

    def issue(self, dialler: Identity, used: Ticket | None) -> Grant:
        """Each looks new, so onlookers cannot follow a phone."""
        ticket = Ticket(_packed(dialler), secrets.token_bytes(SECRET_BYTES), self._expiry(used))
        key_id, nonce = self._todays_key(), secrets.token_bytes(12)
        cipher = AESGCM(self._keys[key_id].key)
        sealed = cipher.encrypt(nonce, msgspec.msgpack.encode(ticket), None)
        return Grant(ticket.secret, key_id + nonce + sealed)

    def read(self, sealed: bytes) -> Ticket | None:
        key = self._keys.get(sealed[:_KEY_ID_BYTES])
        if key is None or len(sealed) < _HEAD_BYTES:
            return None
        try:
            nonce = sealed[_KEY_ID_BYTES:_HEAD_BYTES]
            ticket = _decode(AESGCM(key.key).decrypt(nonce, sealed[_HEAD_BYTES:], None))
        except InvalidTag:
            return None
        return ticket if self._timely(ticket) else None

    def _expiry(self, used: Ticket | None) -> float:
        """Resuming does not put off the next full handshake."""
        return float(self._clock() + LIFETIME_S) if used is None else used.expires_at

    def _todays_key(self) -> bytes:
        now = self._clock()
        for key_id, key in reversed(self._keys.items()):
            if 0 <= now - key.made_at < DAY_S:
                return key_id
        key_id = secrets.token_bytes(_KEY_ID_BYTES)
        self._keys[key_id] = _Key(now, secrets.token_bytes(16))
        self.on_unsaved()
        return key_id
