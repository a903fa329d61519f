"""What links need from the layer beneath: authenticated sessions that carry datagrams.

`secure.SecureWire` is the real one. The simulator has another, without the cryptography.
"""

from collections.abc import Callable, Collection
from typing import Final, Protocol, TypeAlias

from hivewise.pki.roles import Role

Address: TypeAlias = tuple[str, int]
"""A numeric IP address and a port."""

MAX_PACKET: Final = 1200
MAX_PAYLOAD: Final = 1160
DIAL_TIMEOUT_S: Final = 3.0
BRIEF_DIAL_S: Final = 0.6
LATE_REPLY_S: Final = DIAL_TIMEOUT_S - 0.5
"""A dial ignores a reply that has waited longer, as in a freeze: its sender forgets the call."""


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
    receiver: Receiver | None

    def send(self, payload: bytes) -> None: ...

    def close(self) -> None:
        """Forget the session, telling nobody."""


class Listener(Protocol):
    def opened(self, session: Session) -> None:
        """A handshake succeeded at this end. The listener sets `receiver` or closes the session.

        A dialler may send at once, and nothing that it sends is too early. It must send first:
        the other end of a resumed session opens on its first payload. That end may never open.
        """

    def dial_failed(self, address: Address) -> None: ...

    def answered(self, address: Address) -> None:
        """Something there replied to a knock. Only a dial can tell who."""

    def nudged(self, address: Address, token: int) -> None:
        """A nudge has come, which anyone could have sent in that address's name."""


class Revocations(Protocol):
    """What the router needs in order to spread the authority's revocations."""

    on_change: Callable[[], None]
    """Called after `accept` has taken something new, and after a reload."""

    def digest(self) -> bytes:
        """Empty if nothing is revoked, and otherwise a few hundred bytes at most."""

    def missing(self, their_digest: bytes, hub: bool) -> list[bytes]:
        """Signed items that a peer lacks, to be delivered in order. A phone needs only hubs'."""

    def marks(self) -> Collection[int]:
        """All that is revoked, `key_mark`s included. It may be long, so watch `digest` first."""

    def accept(self, item: bytes) -> bool:
        """Whether it is authentic and new. If so, the sessions that it revokes have ended."""


class Wire(Protocol):
    listener: Listener | None

    @property
    def turned_away(self) -> int:
        """Rises with each caller that is refused for lack of time or room."""

    @property
    def revocations(self) -> Revocations: ...

    def dial(self, address: Address, brief: bool = False) -> None:
        """Ends, later and within `DIAL_TIMEOUT_S`, in one call of `opened` or `dial_failed`.

        A brief dial is for a peer that is probably away. It costs a few small packets, and fails
        after `BRIEF_DIAL_S` if nothing has come back.
        """

    def is_barred(self, address: Address) -> bool:
        """Whether the latest dial there met a certificate that is lapsed, revoked or foreign."""

    def knock(self, address: Address) -> None:
        """One small packet, which leaves no state at either end."""

    def nudge(self, address: Address, token: int) -> None:
        """One small packet with a number of 64 bits, in the clear. Any node can be sent one."""
