"""What a census sends. Tags 115 to 119 are kept for this."""

from typing import Annotated, Final, TypeAlias

import msgspec
from msgspec import Meta

from hivewise.node.editions.messages import Count, Message
from hivewise.routing.greetings import SEATS, Percent, Seat

MAX_VERSIONS: Final = 16
MAX_WAIT_MS: Final = 3000

Version: TypeAlias = Annotated[str, Meta(pattern=r"\A[0-9A-Za-z.+!-]{1,32}\Z")]


class Report(msgspec.Struct, frozen=True, array_like=True):
    seat: Seat
    version: Version
    edition: Count
    load: Percent
    vouching: bool
    expires_at: Annotated[int, Meta(ge=0, le=1 << 37)]
    phones: Annotated[dict[Version, Count], Meta(max_length=MAX_VERSIONS)]
    epoch: Count = 0
    catching_up: Count = 0
    handing_over: Count = 0
    stuck: list[Count] = []
    settled: Count = 0


class Release(Message, frozen=True, tag=115):
    """A phone's version, on each link that it opens."""

    version: Version


class RollCall(Message, frozen=True, tag=116):
    """Asks a hub for the reports of these seats, which may include its own."""

    number: Count
    seats: Annotated[list[Seat], Meta(max_length=SEATS)]
    wait_ms: Annotated[int, Meta(ge=0, le=MAX_WAIT_MS)]


class Reports(Message, frozen=True, tag=117):
    number: Count
    reports: Annotated[list[Report], Meta(max_length=SEATS)]
