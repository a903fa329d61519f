"""What a node and the enrolment service send each other, as JSON."""

from typing import Final
from zlib import crc32

import msgspec

PROOF: Final = b"hivewise visit\0"
"""The purpose under which a device signs, to show that it has its key."""
MARK: Final = "enrolled by "
"""How the keys of `read_to` begin that name an enrolment. The service needs them after a loss."""


class Application(msgspec.Struct):
    """`POST /v1/enrol`."""

    token: str
    request: bytes
    """A signing request, in PEM."""
    certificate: bytes = b""
    """The last that this key had, which may be one that the service has never seen."""


class Visit(msgspec.Struct):
    """`POST /v1/renew`: renews the certificate if that is due, and asks for news."""

    certificate: bytes
    proof: bytes
    revoked: int = 0
    """The `checksum` of the last `revoked.pem` that the service gave it."""
    read_to: dict[str, int] = {}
    """For each copy of the service, how far this hub has read its retired keys. Also the marks."""
    orphans: list[bytes] = []
    """From a box: lists of keys that were retired for good, and that this copy may lack."""


class News(msgspec.Struct, omit_defaults=True):
    """The reply to both. A file is empty if the node has it already."""

    seeds: tuple[str, ...]
    edition: int
    again_s: float
    """When to come back."""
    life_s: int
    certificate: bytes = b""
    authority: bytes = b""
    revoked: bytes = b""
    retired: list[bytes] = []
    """Signed lists. A phone gets those of its own earlier keys, and tells the hubs."""
    read_to: dict[str, int] = {}
    for_good: int | None = None
    """For a box: how many keys this copy has retired for good."""


class Failure(msgspec.Struct):
    """With status 403 it is a refusal, though a copy with another clock may not repeat it."""

    error: str


def checksum(revoked: bytes) -> int:
    return crc32(revoked)
