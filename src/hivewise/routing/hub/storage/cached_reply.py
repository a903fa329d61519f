"""A reply that a keeper has made, kept with all that it was made from."""

from hivewise.model.context import Context
from hivewise.routing.hub.storage.held import Offer
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Reply


class LiveExpert:
    """How a live expert stood when the reply was made."""

    def __init__(self, offer: Offer, fresh: bool, stands: bool) -> None:
        self.offer, self.answer, self.fresh, self.stands = offer, offer.answer, fresh, stands


class Basis:
    """What a reply rests on, besides the zone's records. A question fills it in at its keeper."""

    def __init__(self) -> None:
        self.own: list[tuple[Context, Answer | None]] = []
        """The keeper's own answer, for the context and for each nearby one that was tried."""
        self.live: list[LiveExpert] = []
        self.winner: Offer | None = None
        """The live expert whose answer was repeated."""
        self.pooled: list[Answer] | None = None
        self.paced: list[Answer] = []
        """The coarse answers that were pooled beside a refusal."""
        self.vouched = False
        self.day: int | None = None
        """The date that was asked about, if another might get another reply."""


class Made:
    def __init__(self, exit: int | None, reply: Reply, body: bytes, basis: Basis) -> None:
        self.exit, self.day, self.basis = exit, basis.day, basis
        self.reply, self.body = reply, body
        """With no id, load or path. Many questions share it, so copy it before any change."""
        self.vouched = basis.vouched
        self.of_deposits = not basis.live and [own for _, own in basis.own] == [None]
        """Whether it rests on deposits alone, as most do. Then `basis` need not be read."""
        self.other: Made | None = None
        """For the same context and another exit or date."""
