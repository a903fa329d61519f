"""What links need from the layer beneath: authenticated sessions that carry datagrams.

`secure.SecureWire` is the real one. The simulator has another, without the cryptography.
"""

from collections.abc import Callable
from enum import Enum
from typing import Final, Protocol, TypeAlias

from hivewise.pki.roles import Role

Address: TypeAlias = tuple[str, int]
"""A numeric host and a port."""
PAIR: Final = "+"
"""The host of a hub that has both IPv4 and IPv6 is the one, then this, then the other."""

MAX_PACKET: Final = 1200
MAX_PAYLOAD: Final = 1160
SMALL_BYTES: Final = 400
"""Any IP path carries a packet or a chunk of this size."""
MAX_OLD_KNOCKS: Final = 1024
"""So many addresses wait for a reader."""
MAX_EARLY: Final = 800
"""The largest question that a dial's first packet can carry."""
DIAL_TIMEOUT_S: Final = 3.0
BRIEF_DIAL_S: Final = 0.6
LATE_REPLY_S: Final = DIAL_TIMEOUT_S - 0.5
"""A dial ignores a reply that has waited longer, as in a freeze: its sender forgets the call."""


def halves(address: Address) -> list[Address]:
    """Both of a pair, or else the address itself."""
    return [(host, address[1]) for host in address[0].split(PAIR)]


class Early(Enum):
    """What became of the question in a dial's first packet."""

    NONE = 0
    """There was none."""
    TAKEN = 1
    """The hub has it, on this session."""
    DECLINED = 2
    """Nobody has it, or ever will. So it may be sent again, to anyone."""
    UNKNOWN = 3
    """An earlier run or session of that hub may have had it. So too if the dial fails."""


class Receiver(Protocol):
    def receive(self, payload: bytes) -> None: ...

    def lost(self) -> None:
        """The wire ended the session, as when the peer's certificate is revoked."""


class Session(Protocol):
    """Payloads may be lost or reordered, but are never forged or delivered twice."""

    name: str
    """The peer's name, from its certificate."""
    role: Role
    alias_key: bytes
    """Also from its certificate: what its aliases are made with."""
    address: Address
    """Where the peer's newest authentic packet came from."""
    dialled: bool
    """Whether this end made the call."""
    early: Early
    receiver: Receiver | None

    @property
    def signer(self) -> bytes:
        """Who signed its latest certificate: see `Revocations.disowns`."""

    @property
    def pseudonym(self) -> bytes:
        """What stands for its key in a revocation of its name. It may have none."""

    @property
    def generation(self) -> int:
        """It is higher in a certificate from a signer that has replaced an earlier one."""

    @property
    def newest(self) -> int:
        """The highest number among the peer's packets that have come."""

    def missed(self, latest: int) -> int:
        """How many of so many of the peer's latest packets have not come."""

    def send(self, payload: bytes, sheddable: bool = False) -> None:
        """A `sheddable` packet has only new questions. A full hub drops those first, unread."""

    def send_copies(self, payload: bytes, copies: int) -> None:
        """So many packets with one number, of which only the first to arrive is delivered."""

    def close(self) -> None:
        """Forget the session, telling nobody."""


class Listener(Protocol):
    def opened(self, session: Session) -> None:
        """A handshake succeeded at this end. The listener sets `receiver` or closes the session.

        A dialler may send at once, and nothing that it sends is too early. It must send first:
        the other end of a resumed session opens on its first payload. That end may never open.
        """

    def wants(self, question: bytes) -> bool:
        """Whether to answer a first packet that has this. If not, it is as if it were lost."""

    def asked(self, session: Session, question: bytes) -> None:
        """Follows `opened` at once, if the first packet had a question and it was taken.

        It comes only once, but anyone on the path can have held it back for some seconds. So it
        must change nothing. Until the dialler is next heard its address is unproven, and the
        session drops what it is given beyond three times that packet.
        """

    def disowned(self, session: Session) -> None:
        """The peer says that it has no such session. Anyone who sees its packets can forge that."""

    def dial_failed(self, address: Address) -> None: ...

    def answered(self, address: Address) -> None:
        """Something there replied to a knock. Only a dial can tell who."""

    def nudged(self, address: Address, token: int) -> None:
        """A nudge has come, which anyone could have sent in that address's name."""

    def told(self, address: Address, token: int, sealed: bytes) -> None:
        """A sealed word has come, perhaps for another hub. Anyone can forge the token."""


class Revocations(Protocol):
    """What the router needs in order to spread the authority's revocations."""

    on_change: Callable[[], None]
    """Called after `accept` has taken something new, and after a reload."""

    def digest(self) -> bytes:
        """Empty if nothing is revoked, and otherwise a few hundred bytes at most."""

    def missing(self, their_digest: bytes, hub: bool) -> list[bytes]:
        """Signed items that a peer lacks, to be delivered in order. A phone needs only hubs'."""

    times_forgotten: int
    """While this stays the same, `marks` only grows at its end."""

    def marks(self, known: int = 0) -> list[int]:
        """All that is revoked but for the first `known`, `key_mark`s included, the latest last."""

    def spares_boxes(self, mark: int) -> bool:
        """Whether only the enrolment service has listed it."""

    def disowns(self, signer: bytes) -> bool:
        """Whether that service is revoked, or that authority no longer trusted."""

    def authorities(self) -> list[bytes]:
        """Those that are trusted, each as a signer."""

    def accept(self, item: bytes) -> bool:
        """Whether it is authentic and new. If so, the sessions that it revokes have ended."""


class Wire(Protocol):
    listener: Listener | None
    disowns: bool
    """Whether a hub says so when it is sent a packet of a session that it does not have. It is off
    at first, since heartbeats show the same. A router that has links without them turns it on, and
    then mends one in a tenth of a second, not 10 (journal/quiet-sessions.md)."""

    @property
    def turned_away(self) -> int:
        """Rises with each caller that is refused for lack of time or room."""

    @property
    def other_versions(self) -> dict[Address, float]:
        """When each address last answered a knock in another version. The reader removes them."""

    @property
    def old_knocks(self) -> dict[Address, float]:
        """When a knock of 0.8.0 or earlier last came from each address. The reader removes them."""

    @property
    def revocations(self) -> Revocations: ...

    def dial(self, address: Address, brief: bool = False) -> None:
        """Ends, later and within `DIAL_TIMEOUT_S`, in one call of `opened` or `dial_failed`.

        A brief dial is for a peer that is probably away. It costs a few small packets, and fails
        after `BRIEF_DIAL_S` if nothing has come back.
        """

    def ask(self, address: Address, question: bytes) -> str | None:
        """A brief dial whose first packet carries a question. `Session.early` tells its fate.

        Returns the hub's name. Does nothing and returns None if there is no ticket, if a dial there
        is under way, or if the question is over `MAX_EARLY`.
        """

    def press(self, address: Address) -> None:
        """The dial there, if any, sends its latest packet again now, and is no longer brief."""

    def is_crowded(self, address: Address) -> bool:
        """Whether that peer has lately said that it is busy."""

    def has_ticket(self, address: Address) -> bool:
        """Whether a dial there would be a resumption."""

    def is_outdated(self, address: Address) -> bool:
        """Whether the latest dial there met a later version of the wire. That is not authentic."""

    def is_barred(self, address: Address) -> bool:
        """Whether the latest dial there met a certificate that is lapsed, revoked or foreign."""

    def knock(self, address: Address) -> None:
        """One small packet, which leaves no state at either end."""

    def nudge(self, address: Address, token: int) -> None:
        """One small packet with a number of 64 bits, in the clear. Any node can be sent one."""

    def seal(self, address: Address, word: bytes) -> bytes:
        """So that only the hub there can read it, and knows whose it is. Empty with no ticket."""

    def unseal(self, sealed: bytes) -> tuple[str, bytes] | None:
        """Its sender's name, and the word. Anyone can repeat it for as long as the ticket lasts."""

    def tell(self, address: Address, token: int, sealed: bytes) -> None:
        """One packet with a sealed word, to any hub. It needs no session, and gets no reply."""
