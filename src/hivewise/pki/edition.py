"""An edition's header: the map and calendar of a city. The authority numbers and signs it.

An edition's file starts with the signed header. `maps/body.py` has the rest, which is the map.
"""

import shutil
import struct
import zlib
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import IO, Final

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec

from hivewise.model.calendar import Calendar
from hivewise.pki.disk import replacing
from hivewise.pki.identity import Roots
from hivewise.pki.statements import is_signed_by, sign, unpack

EDITION_FILE: Final = "edition"
_MAGIC: Final = b"hivewise edition 1\n\0"
_SIZE: Final = struct.Struct("<H")
_PURPOSE: Final = b"hivewise edition\0"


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
    """Only 0.8.0 and earlier set it, and no release reads it."""


NO_EDITION: Final = Edition(0, None, None)


def sign_edition(key: ec.EllipticCurvePrivateKey, edition: Edition) -> bytes:
    return sign(key, _PURPOSE, edition)


def verify_edition(authorities: Roots, signed: bytes) -> Edition | None:
    """None unless one of them signed it."""
    return _verify(tuple(authorities.values()), signed)


@lru_cache(maxsize=8)
def _verify(roots: tuple[x509.Certificate, ...], signed: bytes) -> Edition | None:
    return unpack_edition(signed) if is_signed_by(roots, _PURPOSE, signed) else None


def unpack_edition(signed: bytes) -> Edition | None:
    """Whoever signed it. None if it is no edition."""
    with suppress(msgspec.DecodeError, zlib.error):
        return unpack(signed, Edition)
    return None


def file_header(signed: bytes) -> bytes:
    return _MAGIC + _SIZE.pack(len(signed)) + signed


def read_header(file: IO[bytes]) -> bytes | None:
    """It is yet to be verified. None if the file is no edition."""
    if file.read(len(_MAGIC)) != _MAGIC:
        return None
    return file.read(int.from_bytes(file.read(_SIZE.size), "little"))


def signed_in(path: Path) -> bytes | None:
    with path.open("rb") as file:
        return read_header(file)


def edition_in(path: Path) -> Edition:
    """Whoever signed it. A missing or damaged file has `NO_EDITION`."""
    with suppress(FileNotFoundError):
        return unpack_edition(signed_in(path) or b"") or NO_EDITION
    return NO_EDITION


def copy_with_header(source: Path, path: Path, signed: bytes) -> None:
    with source.open("rb") as old, replacing(path) as file:
        read_header(old)
        file.write(file_header(signed))
        shutil.copyfileobj(old, file)
