"""Answers that this node may repeat for a moment, with their original tags and label."""

from typing import Final

import msgspec

from hivewise.model.context import Context
from hivewise.routing.interface import Answer, Reason
from hivewise.routing.recent import Recent
from hivewise.routing.search import Search

_DEGRADED_SHARE: Final = 0.25


class Lease(msgspec.Struct, gc=False):
    until: float
    born_at: float
    answer: Answer | None
    reason: Reason | None
    nearby: tuple[int, Answer] | None


class Leases:
    def __init__(self, lease_s: float, stale: set[Context]) -> None:
        self.lease_s = lease_s
        self.held: Recent[Lease] = Recent()
        self._stale = stale

    def get(self, context: Context, now: float) -> Lease | None:
        if self._stale:
            self.void_stale()
        held = self.held
        lease = held.new.get(context) or held.old.get(context)
        return lease if lease is not None and now < lease.until else None

    def just_ended(self, context: Context, now: float) -> bool:
        """A sign that the context is asked about often."""
        lease = self.held.get(context)
        return lease is not None and now < lease.until + self.lease_s / 3

    def void_stale(self) -> None:
        for context in self._stale:
            self.held.discard(context)
        self._stale.clear()

    def grant(self, search: Search, reason: Reason | None) -> None:
        """Its age runs from when this node *asked*, so no pause or chain of relays stretches it."""
        if not self.lease_s or search.given > search.confidence:
            return  # the label would be about an answer that this node does not hold
        # Only the keeper hears of a context's first offer, so only it may repeat a refusal.
        if reason is None or (reason == "unknown" and not search.ways and search.nearby):
            length_s = self.lease_s
        elif reason in ("expert_lost", "catching_up", "busy") and search.answer is not None:
            length_s = self.lease_s * _DEGRADED_SHARE
        else:
            return
        born_at = search.asked_at - search.age_ms / 1000
        lease = Lease(born_at + length_s, born_at, search.answer, reason, search.nearby)
        self.held.new[search.context] = lease
