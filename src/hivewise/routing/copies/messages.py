"""What is said about copies. Phones take part, so these only grow, as `routing.messages` says."""
# ruff: noqa: RUF012  # msgspec copies an empty list that is a default

from typing import Final

from hivewise.routing.greetings import Count, Dialable, Milliseconds, Zone
from hivewise.routing.interface import Answer, Timed
from hivewise.routing.messages import Message, Part, Question, Reading, Reply, Request, Seat


class WantCopy(Message, tag=77):
    """A borrower's sign of life, each second."""

    stamp: Reading
    """Its clock. The lender gives all times by this, so that a delay can only make them older."""
    zones: list[Zone] = []
    """No longer read. A volunteer is lent what its hub chooses."""
    demand: Count = 0
    """A volunteer's questions a second."""
    run: Count = 0
    """It changes whenever the borrower has thrown its copies away."""


class Ready(Part, frozen=True):
    segment: int
    slot: Count
    exit: int | None
    reply: Reply | None = None
    """None takes it out of the copy."""
    pooled: list[tuple[str, int]] = []
    """Only in the lab, whose records name each node and version behind each consensus."""


class ZoneCopy(Part, frozen=True):
    zone: Zone
    watermark: Reading
    """When the keeper's table was whole, and it would have given these very replies."""
    vouches: bool
    """Always true. A volunteer of 0.8.0 reads it."""
    changes: list[Ready] = []
    asked: list[tuple[str, Reading]] = []
    """When each live expert was last asked whether its answers stand."""
    timed: list[tuple[str, Reading, list[Timed]]] = []
    """Each box that is timing vehicles there, when it was asked, and what it said."""


class Copy(Message, tag=76):
    """On the stream. A zone that it leaves out is no longer lent."""

    run: Count
    zones: list[ZoneCopy]
    lease_ms: Milliseconds = 0
    """How long a live expert's answer may be repeated."""


class Appoint(Message, tag=78):
    """Asks a willing phone to serve copies, or ends that."""

    on_duty: bool


class Referral(Part, frozen=True):
    keeper: Seat
    zones: list[Zone]
    volunteers: list[tuple[Dialable, Count]]
    """Each with the questions a second that it has room for."""


class Refer(Message, tag=79):
    """From a keeper to entries, and from those to phones."""

    referrals: list[Referral]


class Unheld(Request, tag=90):
    """A volunteer passes its hub a question that its copy cannot answer."""

    question: Question
    asker: str
    known: list[Answer] = []
    """Their own answers, if they are asked live, since nobody may ask them again."""


OF_COPIES: Final[tuple[type[Message], ...]] = Copy, WantCopy, Appoint, Refer, Unheld
