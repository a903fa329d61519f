"""What all the links of one node have in common, and what they tell their owner."""

from collections.abc import Callable
from math import inf
from typing import Any, Protocol

import msgspec

from hivewise.links.agenda import Agenda
from hivewise.links.loss import Loss
from hivewise.links.wire import Address


class Flushable:
    """A link, as far as `uncork` needs to know it."""

    __slots__ = ()

    def flush(self) -> None:
        raise NotImplementedError


class Owner(Protocol):
    def linked(self, link: Any) -> None: ...

    def unlinked(self, link: Any) -> None:
        """The link ended other than by `Endpoint.close`."""

    def suspected(self, link: Any) -> None: ...

    def recovered(self, link: Any) -> None: ...


class Shared:
    """The part of an `Endpoint` that its links use."""

    decode: Callable[[Any], Any]
    decode_many: Callable[[Any], Any]

    def __init__(
        self, agenda: Agenda, owner: Owner, tap: Callable[[str, msgspec.Struct], None] | None
    ) -> None:
        self.agenda, self.owner, self.tap = agenda, owner, tap
        self.loss = Loss(agenda)
        self.corked = False
        self.holding: list[Flushable] = []
        """The links that have frames waiting for `uncork`."""
        self.delays_acks = False
        """Whether its ACKs wait for a packet to share. That pays on a node that is often awake."""
        self.handlers: dict[type, Callable[[Any, Any], None]] = {}
        self.sheddable: tuple[type, ...] = ()
        """The casts that begin new work, which a full peer may drop before it reads them."""
        self.timeless: tuple[type, ...] = ()
        """The casts that are worth reading however long they have waited."""
        self.on_large_unheeded: Callable[[Address], None] = lambda address: None
        """A large packet to a peer that this node dialled has been sent several times, in vain."""
        self.on_loss: Callable[[Address], None] = lambda address: None
        """Packets to or from such a peer are being lost, perhaps for their size."""
        self.malformed = 0
        self.last_sample = 0.0, -inf
        """The latest round trip on any link, and when. A new link goes by it."""

    def drop(self, link: Any) -> None:
        raise NotImplementedError
