"""What neighbours tell each other about editions. Tags 100 to 109 are kept for this."""

from typing import Annotated, Final, TypeAlias

import msgspec
from msgspec import Meta

PART_BYTES: Final = 16_000
"""It fits a stream's window, so whatever is sent after a part waits one round trip at most."""
MAX_DISPUTED: Final = 400

Digest: TypeAlias = Annotated[str, Meta(pattern=r"\A[0-9a-f]{0,64}\Z")]
Count: TypeAlias = Annotated[int, Meta(ge=0, le=1 << 62)]
Disputed: TypeAlias = Annotated[frozenset[Count], Meta(max_length=MAX_DISPUTED)]


class Message(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """It says nothing of any trip, so the check of privacy does not read it."""


class Notice(Message, frozen=True, tag=100):
    """The edition that the sender holds. It opens each link, and is sent again at any change."""

    name: Digest
    """Of the header."""
    calendar: Digest
    number: Count
    standing: Count
    since: Count
    first_hand: bool
    so_far: Digest = ""
    """Of the calendar up to today. It shows at once that a new holiday is yet to come."""
    disputed: Disputed = frozenset()
    """Only 0.8.0 and earlier set it, and nothing reads it."""
    header: Annotated[bytes, Meta(max_length=1 << 16)] = b""
    """Once, for a neighbour that holds another edition."""
    other_rules: bool = False
    """Whether its machine has other rules for the zone of an unsigned calendar."""


class Fetch(Message, frozen=True, tag=101):
    """Asks for one part of a parcel, which is a packed map or the changes that lead to it."""

    map: Digest
    base: Digest = ""
    """The map that the sender has. Empty asks for the whole."""
    parcel: Digest = ""
    offset: Count = 0
    """How much of that parcel it has. A neighbour whose parcel is another starts from 0."""


class Part(Message, frozen=True, tag=102):
    """With no data, the sender does not have that map."""

    map: Digest
    parcel: Digest = ""
    size: Count = 0
    offset: Count = 0
    data: Annotated[bytes, Meta(max_length=PART_BYTES)] = b""
