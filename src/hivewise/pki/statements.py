"""What the authority signs besides certificates: a value in MessagePack, with a signature.

A *purpose* is signed with it, so that the signature can pass for nothing else.
"""

import zlib
from collections.abc import Iterable
from contextlib import suppress
from typing import Final, TypeVar

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.pki.identity import check_public_key

_ECDSA: Final = ec.ECDSA(hashes.SHA256())

_Value = TypeVar("_Value")


def sign(key: ec.EllipticCurvePrivateKey, purpose: bytes, value: object) -> bytes:
    packed = zlib.compress(msgspec.msgpack.encode(value, order="deterministic"), level=1)
    return msgspec.msgpack.encode((key.sign(purpose + packed, _ECDSA), packed))


def is_signed_by(roots: Iterable[x509.Certificate], purpose: bytes, signed: bytes) -> bool:
    for root in roots:
        with suppress(msgspec.DecodeError, InvalidSignature):
            signature, packed = msgspec.msgpack.decode(signed, type=tuple[bytes, bytes])
            check_public_key(root.public_key()).verify(signature, purpose + packed, _ECDSA)
            return True
    return False


def unpack(signed: bytes, kind: type[_Value]) -> _Value:
    """It checks no signature."""
    _, packed = msgspec.msgpack.decode(signed, type=tuple[bytes, bytes])
    return msgspec.msgpack.decode(zlib.decompress(packed), type=kind)
