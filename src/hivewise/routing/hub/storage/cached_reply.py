"""A reply that a hub keeps as bytes, with all that it was made from."""

from math import inf
from typing import TypeAlias

from hivewise.model.context import Context
from hivewise.routing.hub.storage.held import Offer
from hivewise.routing.interface import Answer


class LiveExpert:
    """How a live expert stood when the reply was made."""

    def __init__(self, offer: Offer, fresh: bool, stands: bool) -> None:
        self.offer, self.answer, self.fresh, self.stands = offer, offer.answer, fresh, stands


class Basis:
    """What a reply rests on, besides the zone's records. A question fills it in at its keeper."""

    def __init__(self) -> None:
        self.own: list[tuple[Context, Answer | None]] = []
        """This hub's own answer, for the context and for each nearby one that was tried."""
        self.live: list[LiveExpert] = []
        self.winner: Offer | None = None
        """The live expert whose answer was repeated."""
        self.pooled: list[Answer] | None = None
        self.paced: list[Answer] = []
        """The coarse answers that were pooled beside a refusal."""
        self.vouched = False


class Cached:
    def __init__(self, body: bytes, kind: str, basis: Basis) -> None:
        self.body, self.kind, self.basis = body, kind, basis
        """The reply has no id, load or path. `kind` is what it is counted as."""
        self.number = 0
        """At a keeper: how many it had made by then."""
        self.asked_at, self.query_id, self.keeper = inf, 0, ""
        """At an entry: when it asked, for which of an app's questions, and whom."""
        self.lapses_at = inf
        """When the lease of a deposit in it may end."""
        self.node = ""
        """Whose answer it is."""
        self.is_sure = self.is_timeless = True
        """Whether the keeper knew of nothing that it might be missing, and gave no age."""


Key: TypeAlias = tuple[Context, int | None, int]
"""With an exit and a date."""
CachedReplies: TypeAlias = dict[Key, Cached]
