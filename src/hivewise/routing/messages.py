"""Everything that one node can say to another. None of it can carry an observation.

Confidences are whole thousandths. Times are durations, since no two clocks agree.
"""

from collections.abc import Iterator
from typing import Annotated, Final, Literal, TypeAlias
from zlib import crc32

import msgspec
from msgspec import Meta

from hivewise.model.aliases import ALIAS_MARK
from hivewise.model.citymap import ZONES
from hivewise.model.context import SLOTS, Context
from hivewise.model.estimate import Consensus, Estimate
from hivewise.pki.hublist import MAX_SEATS, SERVED_DAYS
from hivewise.routing.interface import MAX_HOP_LIMIT, Answer, Reason, Step
from hivewise.routing.packing import Offers as Offers
from hivewise.routing.packing import Ranks, confidence_of, unpack_ranks
from hivewise.routing.packing import pack as pack
from hivewise.routing.packing import unpack as unpack

SEATS: Final = MAX_SEATS + 64
MAX_BESIDE: Final = 12
MAX_LENT: Final = 10
"""More might not fit in a packet, and would then hold up the stream."""
MAX_HOMES: Final = 12
MAX_FAILED: Final = 32
MAX_ADVISED_ZONES: Final = 256
MAX_STANDBYS: Final = 4
MAX_EPOCHS: Final = 4
MAX_REFERRED: Final = 6
MAX_STOPS: Final = 9
MAX_CHECKED: Final = 16
MAX_LINEAGE: Final = 16
OUTDATED: Final = 1
"""The stamp of an answer by an outdated calendar. It renews no other."""
MAX_CLOCK_MS: Final = 1 << 50
MAX_MS: Final = 1 << 40

Thousandths: TypeAlias = Annotated[int, Meta(ge=0, le=1000)]
Count: TypeAlias = Annotated[int, Meta(ge=0, le=1 << 62)]
Milliseconds: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_MS)]
Clock: TypeAlias = Annotated[int, Meta(ge=-MAX_CLOCK_MS, le=MAX_CLOCK_MS)]
Day: TypeAlias = Annotated[int, Meta(ge=0, le=1 << 20)]
"""Since 1970. Certificates already need clocks that agree about that."""
Percent: TypeAlias = Annotated[int, Meta(ge=0, le=255)]
Slot: TypeAlias = Annotated[int, Meta(ge=0, lt=SLOTS)]
Zone: TypeAlias = Annotated[int, Meta(ge=0, le=ZONES)]
Seat: TypeAlias = Annotated[int, Meta(ge=0, lt=SEATS)]
Seats: TypeAlias = Annotated[bytes, Meta(max_length=SEATS // 8)]
"""A bit for each seat."""
Folded: TypeAlias = Annotated[bytes, Meta(max_length=8)]
"""A bit for each seat modulo 64, so that a heartbeat's size is fixed. It errs toward labels."""
Salt: TypeAlias = Annotated[int, Meta(ge=0, le=(1 << 63) - 1)]
"""The bits in which a query's id differs from its app's, under which visits are recorded."""
Hops: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_HOP_LIMIT)]
Key: TypeAlias = Annotated[bytes, Meta(max_length=32)]
Register: TypeAlias = Annotated[str, Meta(max_length=32)]
Path: TypeAlias = Annotated[list[str], Meta(max_length=MAX_HOP_LIMIT + 1)]
Homes: TypeAlias = Annotated[list[str], Meta(max_length=MAX_HOMES)]
_OCTET: Final = r"(25[0-5]|(2[0-4]|1[0-9]|[1-9])?[0-9])"
_NUMERIC_HOST: Final = rf"^({_OCTET}(\.{_OCTET}){{3}}|[0-9a-fA-F]*:[0-9a-fA-F:.]+)\Z"
"""A socket would take anything else for a name, and stall the node while it looked that up."""
Dialable: TypeAlias = tuple[
    Annotated[str, Meta(pattern=_NUMERIC_HOST, max_length=45)],
    Annotated[int, Meta(ge=1, le=65535)],
]
Range: TypeAlias = tuple[Zone, Zone]
"""The zones from the first up to but not including the second, going round the ring."""

ZoneOffers: TypeAlias = tuple[Zone, Count, Offers]
"""With a stamp, which rises whenever any of the expert's answers there changes."""


def in_ms(seconds: float) -> int:
    """An age that a peer gave goes on growing, and must still fit when it is passed on."""
    return int(min(max(seconds * 1000, 0.0), MAX_MS))


def pack_seats(hubs: int) -> bytes:
    return hubs.to_bytes((hubs.bit_length() + 7) // 8, "little")


def unpack_seats(packed: bytes) -> int:
    return int.from_bytes(packed, "little")


class Part(msgspec.Struct, frozen=True, array_like=True, gc=False):
    pass


class MapName(Part, frozen=True):
    """Enough to tell whether two nodes mean the same roads by their ids."""

    register: Register
    revision: Count
    lineage: Annotated[list[Count], Meta(max_length=MAX_LINEAGE)]
    """Checksums of this map and of those that it was built after, the latest first."""


class Member(Part, frozen=True):
    """Where a hub is. Every hub holds the latest record of every other."""

    seat: Seat
    term: Count
    """Of two volunteers in one seat the later term stays, and then the later name."""
    name: str
    version: Count
    address: Dialable
    capacity: Count
    alias_key: Key
    """Empty for a fog box, which goes by its name."""
    standbys: Annotated[tuple[tuple[Count, Dialable], ...], Meta(max_length=MAX_STANDBYS)] = ()
    """Its strongest phones that are willing to be hubs, each after its capacity."""


class Epoch(Part, frozen=True):
    """What the sender has heard, by any chain of hubs, since one moment."""

    number: Count
    age_ms: Milliseconds
    hubs: Seats
    oldest_list: Count
    newest_list: Count
    owed: Annotated[bytes, Meta(max_length=20)] = b""
    """Keepers for which some hub holds offers that are overdue, as a Bloom filter."""
    troubled: Folded = b""
    """Hubs that keep phones out, or are behind with offers for any keeper."""
    other_maps: bool = False
    """Whether two hubs that are linked are foreign to each other."""
    oldest_revision: Count = 0


class Report(Part, frozen=True):
    """One expert's offers in some zones, as of one version of its summary."""

    name: str
    incarnation: Count
    alias_key: Key
    version: Count
    homes: Homes
    present: bool
    remember_ms: Milliseconds
    zones: list[ZoneOffers]


class Referral(Part, frozen=True):
    """A keeper's row, for a hub earlier on the path that is the only way to its best expert."""

    keeper: str
    sure: bool
    cut_off: Thousandths
    experts: Annotated[list[Report], Meta(max_length=MAX_REFERRED)]


class Roster(Part, frozen=True):
    """Where a phone that has lost its homes can look for others."""

    hubs: list[tuple[Seat, Dialable]] = []
    standbys: list[Dialable] = []
    complete: bool = False
    """Whether it is drawn from so many hubs that any side with a quorum has one of them."""
    edition: Count = 0
    quorate: bool = False
    """Whether it is drawn from a quorum at least. A wiped box on an island knows only itself."""


class Memory(Part, frozen=True):
    """What a node keeps on its disk between runs."""

    recently_partitioned: bool
    """Whether it has lately been asking while out of touch."""
    initialised: bool = False
    oldest_list: Count = 0
    homes: list[tuple[str, Dialable]] = []
    roster: bytes = b""
    members: list[Member] = []
    agents: Homes | None = []
    """The hubs that may still hold its summary. None if it cannot tell."""


class Message(msgspec.Struct, array_like=True, gc=False, omit_defaults=True):
    pass


# Queries. These are cast, and the caller resends until it has the reply.


class Query(Message, tag=1):
    id: int
    """Drawn by the asker's node, since apps may choose the same ids as each other."""
    segment: int
    slot: Slot
    left_ms: Milliseconds
    hops_left: Hops
    visited: Path = []
    """Every node that was sent this query, but for the sender and the receiver."""
    explain: bool = False
    avoid: Seats = b""
    """Hubs that are left to the asker's try on another side of a cut."""
    salt: Salt = 0
    register: Register = ""
    """The sender's, unless it knows that the receiver shares its ids."""
    exit: int | None = None
    """The road that the rider will take next."""


class InformedQuery(Query, tag=28):
    """With the best answer of the nodes that it has visited, which no keeper may ask again."""

    answer: Answer | None = None


class Reply(Message, tag=2):
    id: int
    load: Percent
    """The sender's demand against its capacity."""
    answer: Answer | None
    reason: Reason | None
    """None vouches for the answer."""
    age_ms: Milliseconds = 0
    keeper: str = ""
    """The hub that judged it."""
    consensus: Consensus | None = None
    best: Thousandths = 0
    """The highest offer that the keeper remembers."""
    held_ms: Milliseconds = 0
    reached: Path = []
    """Who received the query after the sender."""
    silent: Path = []
    """Who was sent it after the sender, and may or may not have received it."""
    nearby: tuple[Slot, Answer, bool] | None = None
    """The last is whether it is disputed."""
    steps: list[Step] | None = None
    referral: Referral | None = None
    interim: bool = False
    """Whether the keeper still waits for an idle radio. The asker may fall back on this."""
    gap_ms: Milliseconds = 0
    """The time that the sender wants between this phone's questions."""


class Working(Message, tag=3):
    """A resent query is in hand. This is only a sign of life."""

    id: int


class Ask(Message, tag=4):
    """A keeper wants one answer, and to know whether the others that it holds still stand."""

    nonce: int
    segment: int
    slot: Slot
    query: int | None = None
    """The query that started it and waits for it, of which it is then a hop."""
    opinion: bool = False
    """Whether the answer is wanted only to check another expert's."""
    first: bool = False
    """Whether the keeper lacks this answer, and so probably those beside it."""
    keeper: Seat | None = None
    expert: str = ""
    """The two ends, where a home stands between them."""
    alias_key: Key = b""
    """The expert's. A device that was enrolled again keeps its name, but is another."""
    patient: bool = False
    """Whether its query has the time to outwait an idle radio."""
    resent_ms: Count = 0
    """How long after the first copy this one was sent."""
    for_home: bool = False
    """Whether the expert is a volunteer and its own home. No rival for its seat is sent it."""
    salt: Salt = 0
    run: Count = 0
    """With a `query`, the expert's incarnation. A later one would not know if a copy had come."""


class AskReply(Message, tag=5):
    nonce: int
    stamp: Count
    """The same for as long as all the expert's answers in the zone stand."""
    answer: Answer | None
    beside: Annotated[list[tuple[int, Slot, int, Estimate]], Meta(max_length=MAX_BESIDE)] = []
    """Other answers in the zone, each as segment, slot, version and estimate."""
    keeper: Seat | None = None
    refusal: Literal["busy", "absent", "idle"] | None = None
    """With `idle` a home has passed the ask on, but the expert's radio has yet to be paged."""
    run: Count = 0
    """The expert's incarnation, if the ask was for another."""


# Between any two linked nodes, on the link's stream


class Hello(Message, tag=6):
    """Sent first, and again when any of it changes."""

    map: MapName
    revocations: bytes
    capacity: Count
    address: Dialable | None
    willing: bool
    """Whether it would be a hub if asked."""
    list_number: Count = 0
    member: Member | None = None


class Goodbye(Message, tag=7):
    pass


class Revoked(Message, tag=8):
    """Revocations, each signed by the authority."""

    items: list[bytes]


# Between a phone and a home, on the link's stream


class Summary(Message, tag=9):
    """All of an expert's offers in each of these zones. The first on a link makes it the agent."""

    incarnation: Count
    version: Count
    homes: Homes
    zones: list[ZoneOffers]
    base: Count = 0
    """The version that this home should hold from an earlier link, if this only adds to it."""
    shown: list[Zone] = []
    """Where keepers may have its offers from another agent."""
    coming: list[Zone] = []
    """Those of the parts that are to follow. On a slow link they may take longer than a grace."""


class SummaryAck(Message, tag=10):
    """That version has reached every keeper that can be reached. 0 asks for the whole summary."""

    version: Count
    zones: list[Zone]
    """Where the phone is an expert."""
    rest_ms: Milliseconds
    """If that is nowhere, how long it may go without a link."""


class View(Message, tag=11):
    """How a home stands in the network."""

    zones: Range
    steady: bool
    """Whether it can relay without labelling."""
    supermajority: bool
    may_sleep: bool = False
    """Whether it has had that for so long that its experts may sleep."""
    seats: Annotated[int, Meta(ge=0, le=SEATS)] = 0
    absent: Seats = b""
    """Of so many seats, those of hubs that it cannot reach."""
    search: bool = False
    """Whether a phone must ping all of those that it knows, and not only its former homes."""
    list_number: Count = 0
    oldest_list: Count = 0
    edition: Count = 0
    """Of its roster."""
    retiring: bool = False


class NetworkAge(Message, tag=26):
    """The operator called `init` this long ago."""

    age_ms: Milliseconds


class CallBack(Message, tag=46):
    """Asks for a `CalledBack` after this long, to learn whether a NAT would still let it in."""

    after_ms: Milliseconds


class CalledBack(Message, tag=47):
    pass


class Watching(Message, tag=48):
    """Asks a home for a sign of life every few seconds, for this long."""

    for_ms: Milliseconds


class OtherHomes(Message, tag=49):
    """A phone wants to hear at once if one of these is lost, though its radio must be woken."""

    seats: Annotated[list[Seat], Meta(max_length=MAX_HOMES)]
    former: Annotated[list[Seat], Meta(max_length=MAX_FAILED)] = []
    """The listed hubs that it has had, and would look for. It needs no word of any other."""


class Restarted(Message, tag=50):
    """This device has run before, and these hubs may still be agents for that run.

    From an agent, it names another of the phone's homes, which has restarted.
    """

    agents: Homes | None
    """None if it has lost its memory of them."""


class Advise(Message, tag=12):
    """Asks which homes to have."""

    weights: Annotated[list[tuple[Zone, Count]], Meta(max_length=MAX_ADVISED_ZONES)]
    homes: Homes
    failed: Annotated[list[str], Meta(max_length=MAX_FAILED)]
    roster: Count
    """The checksum of the phone's roster."""
    expert: bool = False
    """Whether an agent has said that it is one, in the zones of `weights`."""


class Advice(Message, tag=13):
    homes: Annotated[list[tuple[str, Dialable]], Meta(max_length=MAX_HOMES)]
    roster: bytes = b""
    """An encoded `Roster`, unless the phone has this one."""
    trusted: Homes = []
    """Those of the homes with which the sender's own contact is unbroken."""
    lasting: bool = False
    """Whether no passing trouble shaped it, so that the phone need not ask again soon."""


class Recruit(Message, tag=14):
    """Become a volunteer, in this seat."""

    seat: Seat
    signed_list: bytes
    members: list[Member]


# Between a hub, its deputies and their phones. A `Handover` and each later `Deliver` make the copy.


class Appoint(Message, tag=40):
    """From a hub, it begins or ends a duty. From a phone, it declines or resigns."""

    on_duty: bool


class Duty(Message, tag=41):
    """A deputy's report to its hub, and that hub's to its fellow keepers. It is cast.

    The receiver then lends to the sender, with times by the sender's clock, rounded down.
    """

    clock_ms: Clock
    load: Percent
    may_vouch: bool


class Orders(Message, tag=42):
    """The reply to a `Duty`. On the stream it follows all that the hub knew at that time."""

    clock_ms: Clock
    zones: Range
    unsure: Annotated[list[Zone], Meta(max_length=ZONES)]
    """Those that the hub is not sure of, or has yet to copy."""
    steady: bool
    unbroken: Seats
    """The homes that would tell of a change in good time."""
    load: Percent
    oldest_revision: Count = 0
    """The hub is not sure of any road that is newer."""


Lent: TypeAlias = tuple[int, Slot, int, Estimate | None]
"""Segment, slot, version and estimate."""


class Loan(Message, tag=43):
    """Some of the answers that a hub holds from one expert in one zone, with their lease."""

    expert: Count
    name: str
    """Its incarnation, and what it is called in the zone."""
    zone: Zone
    stamp: int
    asked_ms: Clock
    answers: Annotated[list[Lent], Meta(max_length=MAX_LENT)]
    told_ms: Clock
    agent: Annotated[int, Meta(ge=-1, lt=SEATS)]
    """When the expert was last reported, and by which home."""
    spared: bool
    """Whether the hub asks it for no opinions at present."""


class Refer(Message, tag=44):
    """Questions in the sender's range may go to this deputy, or with no address to none."""

    name: str
    address: Dialable | None


class Acting(Message, tag=45):
    """The sender is ready to serve as this hub's deputy, until it closes the link."""

    hub: str


# Between neighbouring hubs


class Heartbeat(Message, tag=15):
    heard_ms: Milliseconds
    """How long ago the sender last heard the receiver."""
    load: Percent
    phones: Count
    steady: bool
    digest: Count
    """Of the sender's directory."""
    epochs: Annotated[list[Epoch], Meta(max_length=MAX_EPOCHS)]
    """The newest first."""
    network_age_ms: Milliseconds | None = None
    """Since `init`."""
    at_least: bool = False
    """Whether the sender knows only that `init` was before then."""
    linked: Seats = b""
    """The hubs to which it has working links, where the list is short enough for that to fit."""
    spares_bridges: bool = True
    """Whether its links to its own neighbours do all that a link to another hub could."""


class Sync(Message, tag=17):
    """Asks for a newer list, the records that the sender lacks, and the rows that differ."""

    list_number: Count
    known: Seats = b""
    digests: Annotated[list[Count], Meta(max_length=SEATS // 64)] = []


class Members(Message, tag=16):
    members: list[Member]
    signed_list: bytes = b""
    served: Annotated[tuple[tuple[Day, Count], ...], Meta(max_length=SERVED_DAYS)] = ()


# Between any two hubs, inside `Routed`. The sender repeats them until they are answered.


Stops: TypeAlias = Annotated[list[tuple[Seat, Count]], Meta(max_length=MAX_STOPS)]
"""The keepers that took a batch before its last, each with its incarnation."""
Lacking: TypeAlias = list[tuple[Zone, Count]]
"""The zones and incarnations of which some of them did not have the report that was meant."""


class Deliver(Message, tag=20):
    number: Count
    reports: list[Report]
    owing: bool = False
    """Whether the home is overdue with any keeper, which may then lack these offers."""
    stops: Annotated[list[tuple[Seat, list[Zone]]], Meta(max_length=MAX_STOPS)] = []
    """If it is for several keepers: this one and those still to come, each with its zones."""
    earlier: Stops = []
    unchanged: list[tuple[Zone, list[tuple[Count, Count]]]] = []
    """In place of reports that every keeper should have: incarnations, each with a `checksum`."""
    lacking: Lacking = []


def checksum(offers: Offers, version: int) -> int:
    return crc32(offers, version & 0xFFFFFFFF)


def first_stop(deliver: Deliver) -> list[Report]:
    """The reports as the keeper that now has them is to take them."""
    if not deliver.stops:
        return deliver.reports
    zones = deliver.stops[0][1]
    return [
        msgspec.structs.replace(report, zones=[one for one in report.zones if one[0] in zones])
        for report in deliver.reports
    ]


class Delivered(Message, tag=21):
    number: Count
    incarnation: Count
    """A keeper that has restarted needs everything again."""
    earlier: Stops = []
    lacking: Lacking = []


class Check(Message, tag=22):
    """Asks for these zones' cut-offs, each with the version that the sender has."""

    number: Count
    zones: Annotated[list[tuple[Zone, Count]], Meta(max_length=MAX_CHECKED)]


class CutOffs(Message, tag=23):
    """Each zone that has changed: the version to amend, or else 0, and then the new one."""

    number: Count
    cut_offs: list[tuple[Zone, Count, Count, Ranks]]
    young: list[Zone] = []
    """Those that it has kept too briefly to hold offers back. Another keeper may do better."""


class Reopen(Message, tag=24):
    """These cut-offs have fallen. Not repeated: the next check would show it too."""

    zone: Zone
    cut_offs: Offers


class CatchUp(Message, tag=18):
    zones: list[tuple[Zone, Milliseconds, Milliseconds]]
    """Each with how long the sender has kept it, and how long it must wait to be sure."""
    blank: list[Zone] = []
    """Of those, the ones for which it has just restarted, and wants the offers in any case."""
    revision: Count = 0
    """A keeper with a later one has dropped the offers for roads that the sender still has."""


class Handover(Message, tag=19):
    """All that a keeper remembers of a zone, and how long it must itself wait to vouch."""

    zone: Zone
    unsure_ms: Milliseconds
    reports: list[Report]
    cut_offs: Offers
    """Those that have fallen."""
    standing: Ranks = []
    revisions: Annotated[list[tuple[Count, Milliseconds]], Meta(max_length=MAX_LINEAGE)] = []
    """Those that some hub has lately had, each with how long newer roads stay in doubt."""


class NewRuns(Message, tag=51):
    """These devices have restarted. Repeated until it is echoed."""

    phones: list[Count]
    """Each as a checksum of its name."""
    sender: bool = False


Routable: TypeAlias = (
    Ask | AskReply | Deliver | Delivered | Check | CutOffs | Reopen | CatchUp | Handover | NewRuns
)


class Routed(Message, tag=25):
    to: Seat
    origin: Seat
    hops_left: Annotated[int, Meta(ge=0, le=32)]
    body: Routable
    retrace: bool = False
    """Whether it goes back the way that news of its receiver came, and not by the grid."""


ON_LINKS: Final[tuple[type, ...]] = (
    Query, InformedQuery, Reply, Working, Ask, AskReply, Hello, Goodbye, Revoked, Summary,
    SummaryAck, View, NetworkAge, Advise, Advice, Recruit, Heartbeat, Sync, Members, Routed,
    Appoint, Duty, Orders, Loan, Refer, Acting, Handover, Deliver, CallBack, CalledBack,
    Watching, OtherHomes, Restarted,
)  # fmt: skip
SILENT: Final[frozenset[type]] = frozenset((Query, Working, Ask, Heartbeat))
"""The frequent messages that have no field for what a device knows."""
encode: Final = msgspec.msgpack.Encoder().encode


def disclosures(message: msgspec.Struct) -> Iterator[tuple[str | None, Context | int, object]]:
    """All that a message says of what devices know, as (whose, where, what).

    `whose` is a name or an alias, None for the sender, or "" for somebody unnamed. `where` is a
    context, or for an answer, which names none, -1 (or minus two less the slot, if it is nearby).
    `what` is an `Answer` or thousandths.
    """
    match message:
        case InformedQuery(answer=answer) if answer is not None:
            yield answer.node, -1, answer
        case Reply(answer=answer, nearby=nearby, referral=referral):
            if answer is not None:
                yield answer.node, -1, answer
            if nearby is not None:
                yield nearby[1].node, -2 - nearby[0], nearby[1]
            yield from _reported([] if referral is None else referral.experts)
        case AskReply(answer=answer, beside=beside):
            name = ALIAS_MARK if answer is None else answer.node
            if answer is not None:
                yield name, -1, answer
            for _, _, version, estimate in beside:
                yield name, -1, Answer(name, version, estimate)
        case Loan(name=name, answers=answers):
            for _, _, version, lent in answers:
                if lent is not None:
                    yield name, -1, Answer(name, version, lent)
        case Routed(body=body):
            yield from disclosures(body)
        case Summary(zones=zones):
            yield from _offered(None, [offers for _, _, offers in zones])
        case Deliver(reports=reports):
            yield from _reported(reports)
        case Handover(reports=reports, cut_offs=cut_offs, standing=standing):
            yield from _reported(reports)
            yield from _ranked(standing)
            yield from _offered("", [cut_offs])
        case CutOffs(cut_offs=tables):
            for _, _, _, ranks in tables:
                yield from _ranked(ranks)
        case Reopen(cut_offs=cut_offs):
            yield from _offered("", [cut_offs])


def _reported(reports: list[Report]) -> Iterator[tuple[str | None, Context, int]]:
    for report in reports:
        yield from _offered("", [offers for _, _, offers in report.zones])


def _ranked(ranks: Ranks) -> Iterator[tuple[str | None, Context, int]]:
    for context, rank in unpack_ranks(ranks).items():
        yield "", context, confidence_of(rank)


def _offered(whose: str | None, packed: list[Offers]) -> Iterator[tuple[str | None, Context, int]]:
    for offers in packed:
        for context, value in unpack(offers).items():
            yield whose, context, value
