"""The packets that open a session, over datagrams that may be lost, repeated or forged.

    A full handshake: TLS 1.3
    HELLO  (cookie, flight, padding)  ->
                                      <-    WELCOME (flight), or COOKIE, LATER or BUSY
    FINISH (echo, note, flight)       ->    opens
    opens                             <-    DONE (grant), or REFUSED (fault)

    A resumption: no public-key work
    RESUME (nonce, note, ticket)      ->
    opens                             <-    RESUMED (nonce, grant), or NO_TICKET
    data                              ->    opens

    A resumption whose note has a question, if `early.Guard` takes it
    RESUME (nonce, note, ticket)      ->    opens
    opens                             <-    RESUMED, and data

    A word that needs no session, for a path on which no handshake ends
    TELL (nonce, word, ticket)        ->    or on to the hub whose ticket it is

A dialler that hears nothing sends a small KNOCK, for a COOKIE. Only the dialler resends. The
answerer sends one packet for one packet, and never a larger one. LATER and BUSY name the caller's
turn, before which it sends nothing.

These packets are frozen, and tests/secure/test_frozen.py has samples. A later release may add
kinds, and append fields to a note or a grant. This one ignores both.
"""

import hashlib
import hmac
from enum import IntEnum
from typing import Annotated, Final, Protocol, TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hivewise.links.agenda import Agenda
from hivewise.links.early import Stamp
from hivewise.links.session import SecureSession, Send
from hivewise.links.tickets import Tickets
from hivewise.links.tls import Secrets, Tls
from hivewise.links.wire import Address
from hivewise.pki.identity import Fault, Identity
from hivewise.pki.revocations import KnownRevocations

MAGIC: Final = b"HW"
VERSION: Final = 5
ID_BYTES: Final = 8
HEADER_BYTES: Final = 4 + ID_BYTES
COOKIE_BYTES: Final = 16
NONCE_BYTES: Final = 16
ECHO_BYTES: Final = 8
RUN_BYTES: Final = 12
_SPARE_BYTES: Final = 48
"""The least padding in a RESUME. It lets RESUMED be no larger, even with a field or two more."""
_ASKING_BYTES: Final = 360
"""A question is padded to this, which earns room for RESUMED, a greeting and a full packet."""
BEHIND_S: Final = 0.08
"""A hub whose input waits this long takes no new full handshake, which would only time out."""
MAX_ANSWERING: Final = 512
"""Handshakes that await their FINISH. Each holds 55 KiB of OpenSSL's state."""


class Kind(IntEnum):
    KNOCK = 1
    COOKIE = 2
    HELLO = 3
    WELCOME = 4
    FINISH = 5
    DONE = 6
    REFUSED = 7
    BUSY = 8
    LATER = 9
    RESUME = 10
    RESUMED = 11
    NO_TICKET = 12
    CLONE_CHECK = 13
    CLONE_FOUND = 14
    NUDGE = 15
    GONE = 16
    TELL = 17


class Note(msgspec.Struct, array_like=True, gc=False):
    """What a dialler seals into its FINISH or RESUME. The reply has a `tickets.Grant`."""

    run: Annotated[bytes, msgspec.Meta(max_length=RUN_BYTES)]
    """The random id of its run."""
    rekeys: int = 0
    """The session that is to get this one's keys."""
    stamp: Stamp | None = None
    question: bytes = b""
    padding: bytes = b""


_Fields = TypeVar("_Fields", bound=msgspec.Struct)


CALLS: Final = frozenset({Kind.KNOCK, Kind.HELLO, Kind.FINISH, Kind.RESUME})
"""What a dialler sends."""


def is_call(data: bytes) -> bool:
    return data.startswith(MAGIC) and len(data) >= HEADER_BYTES and data[3] in CALLS


def packet(kind: Kind, dial_id: bytes, body: bytes = b"") -> bytes:
    return MAGIC + bytes((VERSION, kind)) + dial_id + body


def knock(dial_id: bytes) -> bytes:
    """It has the form of version 1, so that a node of any version replies and shows its own.
    The 1 after the version says that its sender calls for help when it is stranded.
    """
    body = bytes([VERSION, 1]).ljust(COOKIE_BYTES, b"\0")
    return MAGIC + bytes((1, Kind.KNOCK)) + dial_id + body


def is_old_knock(data: bytes) -> bool:
    """Releases up to 0.8.0 have only zeros after the version."""
    return data[3] == Kind.KNOCK and data[HEADER_BYTES + 1 : HEADER_BYTES + 2] == b"\0"


def version_of(data: bytes) -> int:
    is_knock = data[3] == Kind.KNOCK and len(data) > HEADER_BYTES
    return (is_knock and data[HEADER_BYTES]) or data[2]


def echo(welcome: bytes) -> bytes:
    """Says which WELCOME a FINISH answers. A hub that forgot a dial may have sent it two."""
    return hashlib.sha256(welcome).digest()[:ECHO_BYTES]


def turn_s(body: bytes) -> float:
    """The wait that a LATER or a BUSY names."""
    return int.from_bytes(body[:2]) / 1000


def seal(key: bytes, kind: Kind, text: bytes = b"") -> bytes:
    """The kind is the nonce, so a key must seal only one text of each kind."""
    return AESGCM(key).encrypt(kind.to_bytes(12), text, None)


def unseal(key: bytes, kind: Kind, sealed: bytes) -> bytes | None:
    try:
        return AESGCM(key).decrypt(kind.to_bytes(12), sealed, None)
    except InvalidTag:
        return None


def seal_fields(key: bytes, kind: Kind, fields: msgspec.Struct) -> bytes:
    return seal(key, kind, msgspec.msgpack.encode(fields))


def unseal_fields(key: bytes, kind: Kind, sealed: bytes, form: type[_Fields]) -> _Fields | None:
    try:
        return msgspec.msgpack.decode(unseal(key, kind, sealed) or b"", type=form)
    except (msgspec.DecodeError, RecursionError):
        return None


def sized(part: bytes) -> bytes:
    return len(part).to_bytes(2) + part


def split_sized(data: bytes) -> tuple[bytes, bytes]:
    """The part that `sized` wrote, and what follows it."""
    end = 2 + int.from_bytes(data[:2])
    return data[2:end], data[end:]


def padding_bytes(question: bytes) -> int:
    return max(_ASKING_BYTES - len(question), _SPARE_BYTES) if question else _SPARE_BYTES


def resume_key(secret: bytes, dial_id: bytes, nonce: bytes) -> bytes:
    """Seals a RESUME's note, which shows that its sender once held the ticket's secret."""
    return hmac.digest(secret, b"resume " + dial_id + nonce, "sha256")[:16]


def resumed_secrets(secret: bytes, dialler_nonce: bytes, answerer_nonce: bytes) -> Secrets:
    """The answerer's nonce is what makes a replayed RESUME useless."""
    return Secrets.of(hmac.digest(secret, b"session " + dialler_nonce + answerer_nonce, "sha512"))


def resend_s(silences: int, *, resuming: bool) -> float:
    """The wait for a reply, which grows while there is none. A question waits on a resumption."""
    if resuming:
        return 0.1 * (1 << max(silences - 1, 0))
    return 0.25 * (1 << min(silences // 3, 2))


class Host(Protocol):
    """What handshakes need of the wire."""

    agenda: Agenda
    send: Send
    tickets: Tickets
    revocations: KnownRevocations
    run: bytes

    def start_tls(self, *, dialler: bool) -> Tls: ...

    def admit(
        self, identity: Identity, secrets: Secrets, address: Address, *, dialled: bool
    ) -> SecureSession | Fault: ...

    def opened(self, session: SecureSession, control_key: bytes, run: bytes = b"") -> None: ...

    def wants(self, question: bytes) -> bool: ...

    def asked(self, session: SecureSession, question: bytes) -> None: ...

    def rekey(self, session_id: int, fresh: SecureSession, control_key: bytes) -> bool: ...

    def count(self, event: str, address: Address, detail: str = "") -> None: ...
