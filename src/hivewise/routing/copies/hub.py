"""A hub's part in copies. As a keeper it lends them, and as an entry it names volunteers."""

from collections.abc import Callable
from math import exp
from typing import Any, Final

from hivewise.model.context import context_of
from hivewise.routing.answering import Answering
from hivewise.routing.asker.legs import question_of
from hivewise.routing.copies.holding import WANT_S
from hivewise.routing.copies.lending import Lending
from hivewise.routing.copies.messages import Refer, Referral, Unheld, WantCopy
from hivewise.routing.copies.recruiting import Recruiting
from hivewise.routing.copies.renewing import Renewing
from hivewise.routing.hub.answer.choose import Consulting
from hivewise.routing.hub.answer.live_experts import Live
from hivewise.routing.hub.answer.present_times import Timing
from hivewise.routing.hub.forward.question import Serving
from hivewise.routing.hub.forward.taken import TakenQuestion
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.messages import Question, Request, Route
from hivewise.routing.params import PRESENT_S
from hivewise.routing.parts import Parts
from hivewise.routing.rpc.load import FILLING, load_of
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import PASSED_ON
from hivewise.routing.rule import Hearing

_MOST_REFERRALS: Final = 32
_HEAT_S: Final = 0.3


class HubCopies:
    def __init__(
        self, parts: Parts, members: Membership, keepers: Keepers, hearing: Hearing, tables: Tables,
        live: Live, consulting: Consulting, serving: Serving, timing: Timing, answering: Answering,
    ) -> None:  # fmt: skip
        host = self._host = parts.host
        self._agenda, self._visits, self._load = host.agenda, parts.visits, parts.visits.load
        self._members, self._tables, self._serving = members, tables, serving
        renewing = Renewing(host, live, answering)
        self._lending = Lending(host, hearing, tables, consulting, renewing, timing)
        self._recruiting = Recruiting(parts, members, keepers, tables, self._lending)
        self._heat: dict[int, float] = {}
        self._referrals: dict[int, tuple[Referral, float]] = {}
        """By keeper, with when each lapses."""
        self._referred: set[int] = set()
        self._told: dict[Neighbour, set[int]] = {}
        self._ticked_at = self._review_at = self._forget_at = self._agenda.now
        parts.visits.on_request = self._note

    def handlers(self) -> dict[type, Callable[[Neighbour, Any], None]]:
        return {WantCopy: self._on_want, Refer: self._on_refer, Unheld: self._on_unheld}

    def stop(self) -> None:
        self._visits.on_request = None

    def report(self, gauges: dict[str, float]) -> None:
        gauges["borrowers"] = len(self._lending.borrowers)

    # Questions

    def _note(self, link: Neighbour, request: Request) -> None:
        """Sees each new request, though it be refused."""
        if self._load.percent < FILLING and not (self._referred or self._lending.borrowers):
            return
        if isinstance(request, Route):
            for leg in request.legs:
                self._note(link, question_of(request.common, leg))
        question = request.question if isinstance(request, Passed | Unheld) else request
        if not isinstance(question, Question):
            return
        zone = self._host.city.zone_of.get(question.segment, -1)
        if zone in self._tables.all:
            self._heat[zone] = self._heat.get(zone, 0.0) + 1 / _HEAT_S
            self._lending.add(zone, (context_of(question.segment, question.slot), question.exit))
        if zone in self._referred or self._load.is_full:
            self._refer(link)

    def _refer(self, link: Neighbour) -> None:
        """A phone is told of all volunteers, and a hub of this one's."""
        told = self._told.setdefault(link, set())
        keepers = self._referrals.keys() - told
        keepers &= keepers if link.member is None else {self._members.seat}
        if keepers:
            told.update(keepers)
            link.cast(Refer([self._referrals[seat][0] for seat in sorted(keepers)]))

    def _on_unheld(self, link: Neighbour, unheld: Unheld) -> None:
        question, zone = unheld.question, self._host.city.zone_of.get(unheld.question.segment)
        if link.session.role == "phone" or zone is None:
            return
        visit = self._visits.admit(link, unheld, question.id ^ question.salt, PASSED_ON)
        if visit is not None:
            path = [unheld.asker, link.public(zone)]
            taken = TakenQuestion(visit, question, path)
            taken.known = [answer for answer in unheld.known if answer.node in path]
            self._serving.serve_one(taken)

    # Other messages

    def _on_want(self, link: Neighbour, want: WantCopy) -> None:
        if link in self._recruiting.volunteers:
            self._lending.on_want(link, want)

    def _on_refer(self, link: Neighbour, refer: Refer) -> None:
        for referral in refer.referrals:
            if link.member is not None and link.member.seat == referral.keeper:
                self._learn(referral)

    def _learn(self, referral: Referral) -> None:
        known = referral.keeper in self._referrals
        if known or referral.keeper == self._members.seat or len(self._referrals) < _MOST_REFERRALS:
            self._referrals[referral.keeper] = referral, self._agenda.now + PRESENT_S
            self._referred.update(referral.zones)
            for link in list(self._told) if self._load.is_full and not known else ():
                self._refer(link)  # they are paced, and so would ask again only slowly

    # The tick

    def tick(self) -> None:
        now, recruiting, borrowers = self._agenda.now, self._recruiting, self._lending.borrowers
        recruiting.tick(self._heat)
        self._lending.tick(recruiting.zones)
        kept, self._ticked_at = exp((self._ticked_at - now) / _HEAT_S), now
        self._heat = {zone: rate * kept for zone, rate in self._heat.items() if rate > 1}
        if (own := recruiting.referral()) is not None:
            self._learn(own)
            for link in self._members.peers if self._load.is_full else ():
                if link.usable and load_of(link, now) >= FILLING:
                    self._refer(link)
        elif self._referrals.pop(seat := self._members.seat, None) is not None:
            for link in self._members.peers:  # or they would go on naming its former volunteers
                link.cast(Refer([Referral(seat, [], [])]))
        if now < self._review_at:
            return
        self._review_at = now + WANT_S
        self._referrals = {seat: one for seat, one in self._referrals.items() if now < one[1]}
        self._referred = {zone for one, _ in self._referrals.values() for zone in one.zones}
        if now >= self._forget_at:
            self._forget_at, self._told = now + PRESENT_S, {}
        if own is not None:
            for link in borrowers:
                link.cast(Refer([own]))
