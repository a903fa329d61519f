"""An edition's header: the map and calendar of a city. The authority numbers and signs it."""

import zlib
from functools import lru_cache
from typing import Final

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.model.calendar import Calendar
from hivewise.pki.identity import Roots, check_public_key

_PREFIX: Final = b"hivewise edition\0"
"""Signed with the header, so that the signature can pass for nothing else."""
_ECDSA: Final = ec.ECDSA(hashes.SHA256())


class MapName(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Names one built map, to the byte."""

    register: str
    digest: str
    checksum: bytes
    size: int


class Edition(msgspec.Struct, frozen=True, array_like=True):
    number: int
    """The higher wins. It is taken from the clock. A box's own map and calendar have 0."""
    map: MapName | None
    calendar: Calendar | None
    """Either is None until one is first published, and the boxes' own stays in force."""
    published: tuple[tuple[int, int], ...] = ()
    """See `CityMap.published`."""


def sign_edition(key: ec.EllipticCurvePrivateKey, edition: Edition) -> bytes:
    packed = zlib.compress(msgspec.msgpack.encode(edition, order="deterministic"))
    return msgspec.msgpack.encode((key.sign(_PREFIX + packed, _ECDSA), packed))


def verify_edition(authorities: Roots, signed: bytes) -> Edition | None:
    """None unless one of them signed it."""
    return _verify(tuple(authorities.values()), signed)


@lru_cache(maxsize=8)
def _verify(roots: tuple[x509.Certificate, ...], signed: bytes) -> Edition | None:
    for root in roots:
        try:
            signature, packed = msgspec.msgpack.decode(signed, type=tuple[bytes, bytes])
            check_public_key(root.public_key()).verify(signature, _PREFIX + packed, _ECDSA)
        except (msgspec.DecodeError, InvalidSignature):
            continue
        return msgspec.msgpack.decode(zlib.decompress(packed), type=Edition)
    return None
