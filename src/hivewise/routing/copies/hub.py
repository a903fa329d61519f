"""A hub's part in copies. As an entry it borrows hot zones, and tells phones of volunteers."""

from collections import Counter
from collections.abc import Callable
from math import exp, inf
from typing import Any, Final

from hivewise.model.context import context_of
from hivewise.routing.answering import Answering
from hivewise.routing.asker.legs import question_of
from hivewise.routing.copies.holding import WANT_S, Holding
from hivewise.routing.copies.lending import Lending
from hivewise.routing.copies.messages import Copy, Refer, Referral, Unheld, WantCopy
from hivewise.routing.copies.recruiting import Recruiting
from hivewise.routing.copies.renewing import Renewing
from hivewise.routing.hub.answer.choose import Consulting
from hivewise.routing.hub.answer.live_experts import Live
from hivewise.routing.hub.answer.query import Query
from hivewise.routing.hub.forward.question import Serving
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.messages import Question, Reply, Request, Route
from hivewise.routing.params import PRESENT_S
from hivewise.routing.parts import Parts
from hivewise.routing.rpc.load import FILLING, load_of
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import PASSED_ON, STRAINED
from hivewise.routing.rule import Hearing

_WORTH_A_COPY: Final = 20
"""Questions a second. Keeping a copy fresh takes about ten packets a second."""
_OWN_ZONES_A_COPY: Final = 16
"""An entry borrows one zone, and one more for each so many that it keeps. That leaves it well under
the cap on what one device may hold."""
_MOST_REFERRALS: Final = 32
_HEAT_S: Final = 0.3


class HubCopies:
    def __init__(
        self, parts: Parts, members: Membership, keepers: Keepers, hearing: Hearing, tables: Tables,
        ways: Ways, live: Live, consulting: Consulting, serving: Serving, answering: Answering,
    ) -> None:  # fmt: skip
        host = self._host = parts.host
        self._agenda, self._visits, self._load = host.agenda, parts.visits, parts.visits.load
        self._members, self._keepers, self._tables = members, keepers, tables
        self._ways, self._serving = ways, serving
        renewing = Renewing(host, live, answering)
        self._lending = Lending(host, hearing, tables, consulting, renewing, serving.timing)
        self._recruiting = Recruiting(parts, members, keepers, tables, self._lending)
        self._heat: dict[int, float] = {}
        self._passing: Counter[int] = Counter()
        """This second's questions about zones that others keep."""
        self._holdings: dict[Neighbour, Holding] = {}
        self._borrowed: dict[int, Holding] = {}
        self._referrals: dict[int, tuple[Referral, float]] = {}
        """By keeper, with when each lapses."""
        self._referred: set[int] = set()
        self._told: dict[Neighbour, set[int]] = {}
        self._ticked_at = self._review_at = self._forget_at = self._agenda.now
        self._stuck_s = 0
        parts.visits.on_request = self._note

    def handlers(self) -> dict[type, Callable[[Neighbour, Any], None]]:
        return {
            WantCopy: self._on_want,
            Copy: self._on_copy,
            Refer: self._on_refer,
            Unheld: self._on_unheld,
        }

    def stop(self) -> None:
        self._visits.on_request = None

    def report(self, gauges: dict[str, float]) -> None:
        gauges["zones_copied"] = sum([len(one.zones) for one in self._holdings.values()])
        gauges["borrowers"] = len(self._lending.borrowers)

    # Questions

    def reply(self, query: Query) -> Reply | None:
        """For a question that this hub would pass on."""
        if query.relays:
            return None
        self._passing[query.zone] += 1
        holding = self._borrowed.get(query.zone)
        return None if holding is None else holding.reply(query.question, query.zone, query.name)

    def has_copy_for(self, zone: int, legs: int) -> bool:
        """If not, so many legs of a route are passed on together, and `reply` sees none."""
        borrowed = zone in self._borrowed
        self._passing[zone] += 0 if borrowed else legs
        return borrowed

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
            known = [answer for answer in unheld.known if answer.node in path]
            passed = Passed(question.id, 0, self._members.seat, question, path, [], known)
            self._serving.begin(passed, visit.deadline, visit.reply)

    # Other messages

    def _on_want(self, link: Neighbour, want: WantCopy) -> None:
        if link in self._recruiting.volunteers:
            self._lending.on_want(link, want).zones = self._recruiting.zones
        elif link.member is not None and not link.foreign:
            self._lending.on_want(link, want)

    def _on_copy(self, link: Neighbour, copy: Copy) -> None:
        if (holding := self._holdings.get(link)) is not None:
            holding.take(copy)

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
        self._lending.tick()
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
        self._borrow()

    def _borrow(self) -> None:
        passing, self._passing = self._passing, Counter()
        least = min(_WORTH_A_COPY, self._host.settings.rating / 4)
        # A full entry needs volunteers. If its lenders find none, it tries others, ever less often.
        stuck = self._load.is_full and self._referred.isdisjoint(self._borrowed)
        self._stuck_s = self._stuck_s + 1 if stuck and self._borrowed else 0
        moves = self._stuck_s.bit_count() == 1
        wanted: dict[Neighbour, list[int]] = {}
        for zone, count in passing.most_common(1 + len(self._tables.all) // _OWN_ZONES_A_COPY):
            holding, lender = self._borrowed.get(zone), None
            if holding is not None and holding.lasts and not moves:
                lender = holding.lender if 2 * count >= least else None
            elif count >= least:
                lender = self._lender(zone, None if holding is None else holding.lender)
            if lender is not None:
                wanted.setdefault(lender, []).append(zone)
        old, self._holdings, self._borrowed = self._holdings, {}, {}
        for lender, zones in wanted.items():
            lasts = lender in old and old[lender].lasts
            holding = self._holdings[lender] = old[lender] if lasts else Holding(self._host, lender)
            self._borrowed.update(dict.fromkeys(zones, holding))
            share = sum([passing[zone] for zone in zones]) / self._host.settings.rating
            holding.want(zones, int(share * self._load.demand * self._load.is_full))

    def _lender(self, zone: int, tried: Neighbour | None) -> Neighbour | None:
        """Any keeper, if one of them is filling or this hub is full."""
        links = [self._ways.link_to(seat) for seat in self._keepers.listed(zone)]
        keepers = [link for link in links if link is not None and not link.foreign]
        fullest = max([load_of(link, self._agenda.now) for link in keepers], default=-inf)
        if not keepers or not (fullest >= STRAINED or self._load.is_full):
            return None
        others = [link for link in keepers if link is not tried and link.steady]
        return self._host.random.choice(others or keepers)
