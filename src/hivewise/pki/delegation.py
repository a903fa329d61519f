"""The file `delegation`: all that the authority tells its enrolment service.

It is one file so that a service never has new warrants with old revocations. Anyone may see it,
since only the service can open the part that is about riders.
"""

import hashlib
import secrets
from math import inf
from typing import Final, Self

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from hivewise.pki.warrants import Warrant

DELEGATION_FILE: Final = "delegation"
SERVICE_KEY_FILE: Final = "service.key"
TOKEN_SECRET_FILE: Final = "token.secret"
MARK_BYTES: Final = 20
_NONCE_BYTES: Final = 12


class Delegation(msgspec.Struct, frozen=True):
    number: int
    """The higher wins."""
    authority: bytes
    revoked: bytes
    revoked_for_phones: bytes
    phones: Warrant
    hubs: dict[str, Warrant | None]
    """Each box and relay. No phone may take its name. One with no warrant is not renewed."""
    barred: list[bytes] = []
    """Every mark that this authority, or one before it, has ever revoked."""
    forgotten_until: float = inf
    """A restore may have lost from those the certificates that were listed only until then."""
    earlier: list[bytes] = []
    """The keys of the services before this one."""
    generation: int = 0
    devices: bytes = b""
    """`Devices`, sealed."""


class Devices(msgspec.Struct, frozen=True):
    """Those that the authority signed itself. A key is its `alias_key`."""

    phones: dict[str, bytes] = {}
    hubs: frozenset[bytes] = frozenset()
    unchecked: list[str] = []
    """The last few names that it revoked without knowing them."""
    name_secret: bytes = b""
    inherited: dict[str, bytes] = {}
    """The `phones` of the authority that it replaces."""
    boxes: frozenset[bytes] = frozenset()
    """Those of the `hubs` that are no relays."""

    def sealed(self, own: ec.EllipticCurvePrivateKey, other: ec.EllipticCurvePublicKey) -> bytes:
        nonce = secrets.token_bytes(_NONCE_BYTES)
        return nonce + _shared(own, other).encrypt(nonce, msgspec.msgpack.encode(self), None)

    @classmethod
    def opened(
        cls, sealed: bytes, own: ec.EllipticCurvePrivateKey, other: ec.EllipticCurvePublicKey
    ) -> Self:
        if not sealed:
            return cls()
        try:
            packed = _shared(own, other).decrypt(sealed[:_NONCE_BYTES], sealed[_NONCE_BYTES:], None)
        except InvalidTag:
            raise ValueError("it is damaged") from None
        return msgspec.msgpack.decode(packed, type=cls)


def _shared(own: ec.EllipticCurvePrivateKey, other: ec.EllipticCurvePublicKey) -> AESGCM:
    return AESGCM(hashlib.sha256(b"hivewise devices\0" + own.exchange(ec.ECDH(), other)).digest())
