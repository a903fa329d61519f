"""A phone while it is a hub's deputy. It stays a phone, with no seat, no vote and no experts.

It serves as a keeper does, from a copy of the hub's table and from answers that the hub lends it.
Where a keeper would wait for an expert, it passes the query on to the hub, which is then a hop.
"""

from math import floor, inf
from typing import Final

from hivewise.links.agenda import Timer, cancel
from hivewise.model.context import Context
from hivewise.routing import messages as m
from hivewise.routing.answering import Answering
from hivewise.routing.calls import Call, refusal
from hivewise.routing.hub.keeper.consulting import Consulting
from hivewise.routing.hub.keeper.keeper import Keeper
from hivewise.routing.hub.keeper.leases import Fetch, Leases
from hivewise.routing.hub.keeper.offers import Holding
from hivewise.routing.hub.keeper.reaching import Reaching, Route
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.hub.relay import Served, Serving
from hivewise.routing.interface import MAX_DEADLINE_S, Host
from hivewise.routing.labels import deputy_is_steady
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.next_hop import FILLING, KEEPS, Way
from hivewise.routing.params import EPOCH_S, KEEP_ALIVE_S, PRESENT_S, PROBE_S, REFRESH_S
from hivewise.routing.phone.homes import Homes
from hivewise.routing.revisions import revision_of
from hivewise.routing.ring import NOTHING

_DUTY_S: Final = 0.2
"""Between its reports to the hub. Longer would let one lost packet outdate its orders."""


class _Hearsay(Mesh):
    """A deputy links to no other hub, and knows of them only what its orders say."""

    def __init__(self, host: Host, links: Links, homes: Homes, hub: Neighbour) -> None:
        nobody = m.Member(0, 0, "", 0, hub.session.address, 0, b"")
        super().__init__(host, links, Directory(host, links, nobody, []), [], True)
        self._homes, self._hub = homes, hub
        self._first_revision = revision_of(host.city)
        """Its copy of the table may lack any road that is newer."""
        self.orders, self._ordered_at = m.Orders(0, NOTHING, [], False, b"", 0), -inf

    def obey(self, orders: m.Orders) -> None:
        self.orders, self._ordered_at = orders, orders.clock_ms / 1000
        self._unbroken, self.agreed_list = m.unpack_seats(orders.unbroken), 1 << 62
        self.oldest_revision = min(orders.oldest_revision, self._first_revision)

    def catch_up_with_clock(self) -> None:
        self.prompt = self.trust.steady = deputy_is_steady(
            self.orders.steady, self._ordered_at, self._hub.trusted, self._homes.is_witness,
            self._agenda.now,
        )  # fmt: skip


class _Borrowing(Leases):
    """It asks nobody. An ask that seems to be under way shows that a keeper would now wait."""

    hub: Neighbour
    sought: dict[Context, float]
    """When the hub first replied about each context, unless it said that it is disputed."""

    def fetch(
        self, holding: Holding, context: Context, zone: int, call: Call | None,
        opinion: bool = False,
    ) -> Fetch | None:  # fmt: skip
        if not holding.expert.present:
            return None
        # A full hub gives up asking for opinions, but those that it holds may dispute the answer.
        if opinion and self.hub.load > FILLING and context in self.sought:
            return None
        fetch = Fetch(self, holding, context, zone, Route(None, -1))
        fetch.tries = 1
        return fetch


class _Deputising(Serving):
    way: Way
    borrowing: _Borrowing
    disputed: dict[Context, float]
    """When each context was last found so, unless the hub has since answered otherwise."""

    def on_reply(self, link: Neighbour, reply: m.Reply) -> None:
        if (query := self.pending.get(reply.id)) is not None and link is self.way.link:
            if reply.reason == "disputed":
                self.borrowing.sought.pop(query.context, None)
                self.disputed[query.context] = self._agenda.now
            elif reply.answer is not None:
                self.disputed.pop(query.context, None)
                self.borrowing.sought.setdefault(query.context, self._agenda.now)
        super().on_reply(link, reply)

    def _route(self, query: Served) -> None:
        zone, hub, reply = self._keeper.zones.get(query.zone), self.way.link, None
        onward = query.hops_left > 0 and hub.usable and query.in_time(self.way)
        onward = onward and hub.public(query.zone) not in query.visited
        # A hub with a later map has dropped the offers for any road that it has retired.
        outdated = hub.revision > revision_of(self._host.city)
        known = not outdated or self._keeper.table.is_offered(query.context)
        if zone is not None and known and (self._consulting.sure(query) or not onward):
            self._consulting.begin(query)
            reply = self._consulting.consult(query)
            if reply is None and not onward:
                query.may_ask, query.shortfall = False, "busy"
                reply = self._consulting.consult(query)
            if reply is not None and reply.reason == "disputed":
                self.disputed[query.context] = self._agenda.now
            elif reply is not None and query.context in self.disputed:
                reply = None if onward else refusal("busy")  # it lacks the others' answers
        if reply is None and onward:
            self._forward(query, self.way)
        else:
            self._end_here(query, reply or refusal("no_route"))

    def finish(self, query: Served, ending: m.Reply) -> None:
        self._mesh.catch_up_with_clock()
        super().finish(query, ending)


class Deputy:
    def __init__(
        self, host: Host, links: Links, homes: Homes, answering: Answering, hub: Neighbour
    ) -> None:
        self._agenda, self._links, self._homes = host.agenda, links, homes
        self._load, self.hub = answering.load, hub
        self._mesh = mesh = _Hearsay(host, links, homes, hub)
        paths = Paths(host, mesh)
        self._keeper = keeper = Keeper(host, mesh, paths)
        reaching = Reaching(host, mesh, paths, {}, answering)
        self._leases = leases = _Borrowing(host, reaching, keeper.table)
        consulting = Consulting(host, mesh, keeper, leases, reaching, answering)
        self.serving = _Deputising(host, mesh, paths, keeper, leases, consulting, answering)
        leases.hub, leases.sought, self.serving.way = hub, {}, Way(hub, KEEPS)
        self.serving.borrowing, self.serving.disputed = leases, {}
        self.on_duty = hub.twice = True
        homes.deputies.serves = hub
        self._askers: dict[Neighbour, None] = {}
        self._ordered_at = self._turn_at = host.agenda.now
        self._timer: Timer = host.agenda.at(host.agenda.now, self._tick)

    def on_query(self, link: Neighbour, query: m.Query) -> None:
        if link in self._askers:
            self.serving.on_query(link, query)
        else:  # it takes this phone for another hub's deputy, and trusts it as such
            self._links.close(link)

    def on_hub_message(self, message: m.Orders | m.Loan | m.Handover | m.Deliver) -> None:
        keeper, now = self._keeper, self._agenda.now
        if isinstance(message, m.Loan):
            if (holding := self._leases.borrow(message)) is not None:
                holding.told_at, holding.agent = min(message.told_ms / 1000, now), message.agent
                holding.expert.busy_until = now + EPOCH_S if message.spared else -inf
        elif isinstance(message, m.Orders):
            self._obey(message)
        else:
            self._ordered_at = now  # its orders may be waiting behind a long copy
            keeper.take(message.reports)
            cut_offs = message.cut_offs if isinstance(message, m.Handover) else b""
            for context, cut_off in m.unpack(cut_offs).items():
                keeper.table.remember_cut_off(context, cut_off, now)

    def _obey(self, orders: m.Orders) -> None:
        keeper, unsure, self._ordered_at = self._keeper, set(orders.unsure), self._agenda.now
        self._mesh.obey(orders)
        self.hub.told_load(orders.load)
        keeper.keep(orders.zones)
        for number, zone in keeper.zones.items():
            zone.tenure.vouches_at = inf if number in unsure else -inf
        for link in self._links.all.values() if 2 * len(unsure) < len(keeper.zones) else ():
            if link.member is None and link not in self._askers:
                self._askers[link] = None
                link.send(m.Acting(self.hub.name))

    def resign(self) -> None:
        """Its askers must not take it for this hub's deputy when it has become another's."""
        if self.on_duty:
            self.on_duty = self.hub.twice = False
            self._homes.deputies.serves = None
            cancel(self._timer)
            self.serving.end_all()
            self.hub.send(m.Appoint(False))
            for link in self._askers:
                self._links.close(link)

    def _tick(self) -> None:
        now, hub = self._agenda.now, self.hub
        forsaken = self._agenda.listened_s(self._ordered_at) > PRESENT_S
        if forsaken or not hub.open or hub.member is None or not self._links.willing:
            self.resign()
            return
        self._timer = self._agenda.at(now + _DUTY_S, self._tick)
        self._homes.stay_watchful()
        self._load.advance()
        may_vouch = hub.trusted and self._homes.is_witness
        hub.cast(m.Duty(floor(now * 1000), self._load.percent, may_vouch))
        self._keeper.table.to_recheck.clear()  # cut-offs are the hub's to take back
        self._keeper.tick()
        if now >= self._turn_at:
            self._turn_at = now + MAX_DEADLINE_S + EPOCH_S
            self._agenda.at(now + EPOCH_S / 2, self.serving.turn)
            self._leases.tick()
            for told in self._leases.sought, self.serving.disputed:
                for context in [c for c, at in told.items() if now >= at + REFRESH_S]:
                    del told[context]
            self._askers = {link: None for link in self._askers if link.open}
            for link in list(self._askers):
                if self._agenda.listened_s(link.heard_at) > KEEP_ALIVE_S + PROBE_S:
                    link.suspect()
