"""Everything that one node can say to another. None of it can carry an observation.

Confidences are whole thousandths. Times are durations, since no two clocks agree.
"""

from collections.abc import Iterable, Iterator
from typing import Annotated, Final, Literal, TypeAlias

import msgspec
from msgspec import Meta

from hivewise.model.citymap import LINE, ZONES
from hivewise.model.context import SLOTS, Context, context_of
from hivewise.routing.interface import MAX_HOP_LIMIT, Answer, Reason, Step

MAX_FOUND: Final = 32

Thousandths: TypeAlias = Annotated[int, Meta(ge=0, le=1000)]
Millis: TypeAlias = Annotated[int, Meta(ge=0, le=1 << 40)]
Slot: TypeAlias = Annotated[int, Meta(ge=0, lt=SLOTS)]
Place: TypeAlias = Annotated[int, Meta(ge=0, le=LINE)]
Zone: TypeAlias = Annotated[int, Meta(ge=0, le=ZONES)]
Capacity: TypeAlias = Annotated[int, Meta(ge=0, le=1 << 40)]
Hops: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_HOP_LIMIT)]
Path: TypeAlias = Annotated[list[str], Meta(max_length=MAX_HOP_LIMIT + 1)]
_OCTET: Final = r"(25[0-5]|(2[0-4]|1[0-9]|[1-9])?[0-9])"
_NUMERIC_HOST: Final = rf"^({_OCTET}(\.{_OCTET}){{3}}|[0-9a-fA-F]*:[0-9a-fA-F:.]+)\Z"
"""A socket would take anything else for a name, and stall the node while it looked that up."""
Dialable: TypeAlias = tuple[
    Annotated[str, Meta(pattern=_NUMERIC_HOST, max_length=45)],
    Annotated[int, Meta(ge=1, le=65535)],
]
Span: TypeAlias = tuple[Zone, Zone]
"""The zones from the first up to but not including the second, going round the line's end."""
Role: TypeAlias = Literal["fog", "volunteer", "helper"]


class Part(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class Card(Part, frozen=True):
    """A hub's summary of itself."""

    name: str
    life: int
    """Drawn anew at each start, so that hearsay can reveal a restart."""
    address: Dialable
    capacity: Capacity
    role: Role
    place: Place
    span: Span
    """Where it wants offers."""
    serves: Span
    """The part of `span` whose experts have had time to send them."""
    retiring: bool = False


class Confidences(Part, frozen=True):
    segments: list[int]
    slots: bytes
    values: list[Thousandths]

    @classmethod
    def of(cls, pairs: Iterable[tuple[Context, int]]) -> "Confidences":
        rows = list(pairs)
        return cls([c >> 8 for c, _ in rows], bytes(c & 255 for c, _ in rows), [v for _, v in rows])

    def pairs(self) -> Iterator[tuple[Context, int]]:
        for segment, slot, value in zip(self.segments, self.slots, self.values, strict=False):
            if slot < SLOTS:
                yield segment << 8 | slot, value


class Message(msgspec.Struct, array_like=True, gc=False):
    pass


# Queries. These are cast, and the caller resends until it has the reply.


class Query(Message, tag=1):
    id: int
    segment: int
    slot: Slot
    left_ms: Millis
    hops_left: Hops
    visited: Path
    """Every node that was sent this query, the receiver last."""
    have: Thousandths
    """The confidence of the best answer that the nodes before hold."""
    explain: bool


class Ask(Message, tag=2):
    """Answer-only: the expert cannot forward it, and is not told who asks."""

    id: int
    segment: int
    slot: Slot
    merged: bool = False
    """Other questions wait for this answer, or soon will, so it is the last to be refused."""


class Reply(Message, tag=3):
    id: int
    load: Annotated[int, Meta(ge=0, le=255)]
    """The sender's demand, in percent of its capacity."""
    answer: Answer | None
    reason: Reason | None
    """None vouches for the better of `answer` and the query's `have`."""
    age_ms: Millis = 0
    held_ms: Millis = 0
    relays: Hops = 0
    """How many hubs the query went through after the sender."""
    reached: Path = []
    """Who received the query after the sender."""
    silent: Path = []
    """Who was sent it after the sender, and may or may not have received it."""
    nearby: tuple[Slot, Answer] | None = None
    steps: list[Step] | None = None


class Working(Message, tag=4):
    """A resent query is in hand. This is only a sign of life."""

    id: int


# Finding keepers. Also cast. Relays pass these on without saying whose they are.


class Find(Message, tag=5):
    id: int
    zone: Zone
    hops_left: Hops
    contexts: Confidences
    """Those whose bars are wanted. The values are zero."""


class Found(Message, tag=6):
    id: int
    keepers: Annotated[list[Card], Meta(max_length=MAX_FOUND)]
    bars: Confidences
    wary_ms: Millis = 0


class Gone(Message, tag=7):
    """This hub has gone silent on the sender."""

    name: str


# The rest travel on the link's stream.


class Hello(Message, tag=8):
    """Sent first, and again whenever it changes."""

    capacity: Capacity
    address: Dialable | None
    willing: bool
    """Whether it would be a hub if asked."""
    network_age_ms: Millis | None
    card: Card | None
    network: int = 0
    """Its founder's `life`. It tells a network founded apart from this one grown older."""


class Cards(Message, tag=9):
    """Hubs that the sender links to: both where it leads, and whom the receiver might dial."""

    cards: list[Card]
    wary_ms: Millis = 0
    """For this long, a link to any of them may cross a cut that has just healed."""


class Swap(Message, tag=10):
    """Asks for `Cards`."""


class Release(Message, tag=11):
    """The sender no longer needs this link. The receiver takes it over or says goodbye."""


class Goodbye(Message, tag=12):
    staying: bool = False
    """Only the link ends. The sender is still in the network, and its offers stand."""


class Offers(Message, tag=13):
    offers: Confidences
    """Zero withdraws an offer."""


class Bars(Message, tag=14):
    """These offers are not among the best: it takes more than this."""

    bars: Confidences


class Reopen(Message, tag=22):
    """Bars in these zones have fallen: whoever is holding back should ask again."""

    zones: list[Zone]


class CatchUp(Message, tag=15):
    zones: list[Zone]
    only_if_sure: bool
    about: list[str] = []
    """If any are named, only these experts' offers are wanted."""


class Handover(Message, tag=16):
    zone: Zone
    unsure_ms: Millis
    """How much longer the sender cannot itself vouch there."""
    claims: list[tuple[str, Millis, Confidences]]
    """Who may hold what confidence, and for how long to believe it. Bars have no name."""


class Apply(Message, tag=17):
    """A fog box asks for a place."""


class Recruit(Message, tag=18):
    place: Place
    width: Place
    """A helper's slice, centred on the place. Zero asks for a full member of the line."""


class Meet(Message, tag=19):
    """Asks for `Introductions`."""


class Introductions(Message, tag=20):
    similar: list[tuple[str, Dialable, list[Zone]]]
    """Experts on the same roads, with the zones in common."""
    standbys: list[Dialable]
    """The strongest willing phones: where to gather if every hub is lost."""


class Watch(Message, tag=21):
    """Asks a similar peer for its offers in these zones."""

    zones: Annotated[list[Zone], Meta(max_length=8)]


def disclosures(message: msgspec.Struct) -> Iterator[tuple[str | None, Context | int, object]]:
    """All that a message says of what devices know, as (whose, where, what).

    `whose` is a name, None for the sender, or "" for somebody unnamed. `where` is a context, or
    for a `Reply`, which names none, minus one less the nearby slot (-1 for the answer itself).
    `what` is an `Answer` or thousandths. Withdrawals and bars asked for have the value zero.
    """
    match message:
        case Query(have=have) if have:
            yield "", context_of(message.segment, message.slot), have
        case Reply(answer=answer, nearby=nearby):
            if answer is not None:
                yield answer.node, -1, answer
            if nearby is not None:
                yield nearby[1].node, -2 - nearby[0], nearby[1]
        case Offers(offers=own) | Find(contexts=own):
            whose = None if isinstance(message, Offers) else ""
            yield from ((whose, context, value) for context, value in own.pairs())
        case Bars(bars=bars) | Found(bars=bars):
            yield from (("", context, value) for context, value in bars.pairs())
        case Handover(claims=claims):
            for name, _, held in claims:
                yield from ((name, context, value) for context, value in held.pairs())
