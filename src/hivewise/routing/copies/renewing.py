"""Keeps live experts' answers fresh in the zones that a keeper lends.

Each reply has a digest of the expert's zone, which lets all that has not changed be repeated for
another second. An ask also brings a page of the answers that are lent and not in hand.
"""

from functools import partial
from math import inf
from typing import Final

from hivewise.model.context import Context, split
from hivewise.routing.answering import MOST_TOLD, Answering
from hivewise.routing.hub.answer.live_experts import Live
from hivewise.routing.hub.storage.table import Offer
from hivewise.routing.interface import Host
from hivewise.routing.messages import Ask, Reply
from hivewise.routing.params import LEASE_S, OPINION_S

_RENEW_S: Final = 0.45 * LEASE_S
"""The rest of the lease is for the ask, and for word of it to reach the borrowers."""
_OPINION_S: Final = OPINION_S - 1.0
_SHARE: Final = 0.5
"""It asks up to this share of its own capacity, since each ask is load at the expert's home."""
_MOST_ASKS: Final = 500
"""A second, whatever its capacity."""


class Watched:
    """One live expert in one zone."""

    def __init__(self, context: Context, offer: Offer) -> None:
        self.held, self.first = offer.held, (context, offer)
        self.lent: dict[Context, Offer] = {}
        """Its offers for the contexts that are lent, the most wanted first."""
        self.page, self.pages = MOST_TOLD, 0
        """How many answers its link can bring in time, and how many such pages have come."""
        self.digest = self.leads = 0
        """`leads` weighs the contexts in which it is the most confident."""
        self.sent_at = self.asked_at = -inf
        """When it was last asked, and when the last ask began that it answered."""
        self.lost = False

    def missing(self) -> list[tuple[Context, Offer]]:
        return [one for one in self.lent.items() if min(self.asked_at, one[1].asked_at) == -inf]


class Renewing:
    def __init__(self, host: Host, live: Live, own: Answering) -> None:
        self._host, self._agenda, self._live, self._own = host, host.agenda, live, own
        self._rate = min(_SHARE * host.settings.rating, _MOST_ASKS)
        self._credit, self._credited_at = 0.0, host.agenda.now

    def tick(self, experts: list[Watched]) -> None:
        """Those that lead most are renewed in time. The others only serve as opinions."""
        now, rate = self._agenda.now, self._rate
        self._credit = min(self._credit + rate * (now - self._credited_at), 1 + rate / 4)
        self._credited_at = now
        experts.sort(key=lambda one: -one.leads)
        leaders = [one for one in experts[: 1 + int(0.6 * rate * _RENEW_S)] if one.leads]
        # No reply is lent until its experts are heard or lost, and a busy home leaves neither.
        unheard = [one for one in experts if not one.lost and one.missing()]
        for group, gap_s in (leaders, _RENEW_S), (unheard, _RENEW_S), (experts, _OPINION_S):
            for one in group:
                if self._credit >= 1 and now >= one.sent_at + gap_s:
                    self._ask(one)

    def _ask(self, one: Watched) -> None:
        now, page = self._agenda.now, one.missing()[: one.page]
        context, offer = page[0] if page else one.first
        ask = Ask(self._host.random.getrandbits(63), 0, *split(context))
        if len(one.held.head.offers) <= one.page:
            ask.digest = 0 if page else one.digest
        else:
            ask.more = [split(other) for other, _ in page[1:]]
        one.sent_at, done = now, partial(self._answered, one, offer, bool(page), now)
        if self._host.observer is not None:
            self._host.observer.renews(one.held.record.zone)
        if self._own.goes_by(one.held.record.node, ask):
            done(self._own.reply_to(ask))
        elif self._live.carry(one.held, ask, now + _RENEW_S, done):
            self._credit -= 1
        else:
            done(None)

    def _answered(
        self, one: Watched, offer: Offer, is_page: bool, asked_at: float, reply: Reply | None
    ) -> None:
        if reply is not None and reply.digest and self._live.hear(offer, reply, asked_at):
            one.digest, one.asked_at, one.lost = reply.digest, asked_at, False
            one.page, one.pages = min(one.page + 1, MOST_TOLD), one.pages + is_page
        elif reply is None or reply.reason != "busy":
            one.page, one.lost = max(one.page // 2, 1), True
