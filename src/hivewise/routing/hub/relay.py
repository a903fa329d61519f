"""A query at a hub, from its arrival to its one reply.

on_query, ask -> _route -> a repeated reply, a hub that is nearer, or this hub's own experts
                                  |                  |                        |
                                  |               on_reply             _consult, _resume
                                  +-----------------> finish <----------------+
"""

from collections.abc import Callable
from typing import Final

from hivewise.links.agenda import cancel
from hivewise.model.context import Context
from hivewise.routing.answering import Answering
from hivewise.routing.calls import Call, outcome, refusal
from hivewise.routing.hub.keeper.consulting import Consultation, Consulting
from hivewise.routing.hub.keeper.keeper import Keeper, Zone
from hivewise.routing.hub.keeper.leases import Leases
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import MAX_DEADLINE_S, MAX_HOP_LIMIT, Host, Outcome, Reason
from hivewise.routing.messages import Query, Reply, Working
from hivewise.routing.neighbour import UNTRUSTED, Neighbour
from hivewise.routing.next_hop import HOP, KEEPS, RELAYS, Way, Ways, choose, score
from hivewise.routing.pressure import NEW, PASSED_ON, RELAYED
from hivewise.routing.recent import Recent
from hivewise.routing.ring import holds

STALE_S: Final = 0.45
"""What has waited this long is dropped unread. It might repeat a query that is now forgotten."""
_DEGRADED_LEASE: Final = 0.25
"""A labelled answer is repeated for this share of a lease."""
_LEAD_TURNS: Final = 12


class Served(Consultation):
    serving: "Serving"
    origin: Neighbour | None
    done: Callable[[Outcome], None]
    open: bool
    consulting = False

    def expire(self) -> None:
        self.serving.expire(self)


class _Repeat:
    """A keeper's reply, which this hub may pass on again for what is left of its lease."""

    __slots__ = ("asked_at", "link", "reply", "until")

    def __init__(self, reply: Reply, link: Neighbour, asked_at: float, until: float) -> None:
        self.reply, self.link, self.asked_at, self.until = reply, link, asked_at, until


class Serving:
    def __init__(
        self, host: Host, mesh: Mesh, keeper: Keeper, leases: Leases, answering: Answering
    ) -> None:
        self._agenda, self._random = host.agenda, host.random.random
        self._name, self._lease_s = host.settings.name, host.settings.lease_s
        self._zone_of, self._estimates = host.city.zone_of, host.model.estimates
        self._mesh, self._keeper, self._answering = mesh, keeper, answering
        self._load = answering.load
        self._consulting = Consulting(host, keeper, leases, answering)
        self.ways = Ways(host, mesh)
        self.pending: dict[int, Served] = {}
        self.replied: Recent[bytes] = Recent()
        self.repeats: Recent[_Repeat] = Recent()
        self.served = self.busy = self.repeated = self.forwards = self.corrected = 0
        self.asked = 0
        """Phones' first attempts, since the hub last looked."""
        self.judged: dict[tuple[bool, Reason | None], int] = {}
        """The queries that ended here, by whether they had an answer and by label."""
        self._turns = 0
        leases.resume = self._resume

    def ask(
        self,
        query_id: int,
        context: Context,
        deadline_s: float,
        hop_limit: int,
        done: Callable[[Outcome], None],
        explain: bool,
    ) -> None:
        agenda, zone = self._agenda, self._zone_of[context >> 8]
        query = Served(
            agenda, query_id, context, zone, agenda.now + deadline_s, hop_limit, [], explain
        )
        query.done = done
        self._begin(query, None)

    def on_query(self, link: Neighbour, message: Query) -> None:
        agenda, query_id = self._agenda, message.id
        if agenda.waited_s > STALE_S:
            return
        if (body := self.replied.get(query_id)) is not None:
            link.recast(body)
        elif query_id in self.pending:
            link.cast(Working(query_id))
        elif not self._admit(link, message):
            self.busy += 1
            self._send(link, Reply(query_id, max(self._load.percent, 100), None, "busy"))
        elif (zone := self._zone_of.get(message.segment)) is None:
            self._send(link, Reply(query_id, self._load.percent, None, "no_route"))
        else:
            self.served += 1
            visited = [*message.visited, link.public(zone)]
            query = Served(
                agenda,
                query_id,
                message.segment << 8 | message.slot,
                zone,
                agenda.now + min(message.left_ms / 1000, MAX_DEADLINE_S) - agenda.waited_s,
                min(message.hops_left, MAX_HOP_LIMIT - len(visited)),
                visited,
                message.explain,
            )
            self._begin(query, link)

    def _admit(self, link: Neighbour, message: Query) -> bool:
        if link.card is not None:
            return self._answering.admit(message.id, PASSED_ON)
        self.asked += not message.visited
        kept = self._zone_of.get(message.segment) in self._keeper.zones
        return self._answering.admit(message.id, NEW if kept else RELAYED)

    def _begin(self, query: Served, origin: Neighbour | None) -> None:
        now = query.began_at = self._agenda.now
        query.serving, query.origin, query.open = self, origin, True
        self._mesh.catch_up_with_clock()
        repeat = self.repeats.get(query.context)
        if repeat is None or now >= repeat.until or query.steps is not None or not query.hops_left:
            self._route(query)
            return
        self.repeated += 1
        old, age_ms = repeat.reply, max(int((now - repeat.asked_at) * 1000), 1)
        query.unbroken = repeat.link.trusted
        reply = Reply(0, 0, old.answer, old.reason, age_ms, old.keeper, old.consensus, old.best)
        self._end_here(query, reply)

    def _route(self, query: Served) -> None:
        zone = self._keeper.zones.get(query.zone)
        way = self._choose(query, zone) if query.hops_left > 0 else None
        if way is not None and query.in_time(way):
            self._forward(query, way)
        elif zone is not None:
            self._consulting.begin(query)
            self._consult(query)
        else:
            why: Reason = "no_route" if query.hops_left > 0 else "hop_limit"
            self._end_here(query, refusal(why if way is None else "timeout"))

    def _choose(self, query: Served, zone: Zone | None) -> Way | None:
        """A keeper hands a query to a fellow only if that one is better placed, and only once."""
        now, origin, number = self._agenda.now, query.origin, query.zone
        if zone is None:
            lead = self.ways.leads.get(query.context) or ""
            return choose(self.ways.toward(number), query.visited, number, now, self._random, lead)
        card = None if origin is None else self._mesh.directory.cards.get(origin.name)
        if query.ways or query.hops_left < 2 or (card is not None and holds(card.span, number)):
            return None
        own = KEEPS if self._mesh.steady else KEEPS - UNTRUSTED
        filled = zone.tenure.may_catch_up(now)  # before then, offers are still on their way here
        if not self._keeper.sure(zone) and (self._mesh.steady or not filled):
            own -= UNTRUSTED if filled else 2 * UNTRUSTED
            ways = [way for way in self.ways.toward(number) if way.first > RELAYS]
        elif (expert := self._consulting.out_of_reach(query)) is not None:
            own -= UNTRUSTED - 2 * HOP
            ways = [way for way in self.ways.toward(number) if way.link.name in expert.homes]
            ways = [way for way in ways if not way.link.share]  # it could not spare the visit
        else:
            return None
        way = choose(ways, query.visited, number, now, self._random)
        return way if way is not None and score(way, now, self._random) > own else None

    def _forward(self, query: Served, way: Way) -> None:
        now = self._agenda.now
        self.pending[query.id] = query
        self.forwards += 1
        self.corrected += way.estimate(now) != way.first
        if query.steps is not None:
            why = "keeps the zone" if way.first > RELAYS else "leads toward the zone's keepers"
            names = self._answering.public(query.zone), way.link.public(query.zone)
            query.note(*names, way.estimate(now), why)
        query.send(way)

    def on_reply(self, link: Neighbour, reply: Reply) -> None:
        query = self.pending.get(reply.id)
        if query is None or (way := query.way) is None or way.link is not link:
            return
        query.replied(way, reply)
        if reply.answer is None:
            if query.may_retry(reply):
                self._route(query)
                return
        else:
            if reply.reached and reply.keeper == reply.reached[0]:
                self.ways.leads.new[query.context] = reply.keeper
            asked_at = query.sent_at - reply.age_ms / 1000
            lease_s = self._lease_s if reply.reason is None else self._lease_s * _DEGRADED_LEASE
            until = min(asked_at + self._lease_s, self._agenda.now + lease_s)
            self.repeats.new[query.context] = _Repeat(reply, link, asked_at, until)
        self.finish(query, reply)

    def _consult(self, query: Served, last: bool = False) -> None:
        reply = self._consulting.consult(query, last)
        if reply is not None:
            self._end_here(query, reply)
        elif not query.consulting:
            self.pending[query.id], query.consulting = query, True
            # An answer in hand must leave in good time.
            spare_s = 0.0 if query.origin is None else 0.4 * query.origin.rtt_s
            cancel(query.timer)
            query.timer = self._agenda.at(query.deadline - spare_s, query.on_timer)

    def _resume(self, query: Call, failure: Reason | None) -> None:
        if isinstance(query, Served) and query.open:
            query.shortfall = failure or query.shortfall
            self._consult(query)

    def expire(self, query: Served) -> None:
        if not query.consulting:
            self._end_here(query, refusal("timeout"))
        else:
            query.shortfall = "timeout"
            self._consult(query, last=True)

    def _end_here(self, query: Served, reply: Reply) -> None:
        self.finish(query, reply)
        kind = reply.answer is not None, reply.reason
        self.judged[kind] = self.judged.get(kind, 0) + 1

    def finish(self, query: Served, reply: Reply) -> None:
        query.open = False
        self.pending.pop(query.id, None)
        own = self._answering.own(query.context) if query.context in self._estimates else None
        query.conclude(reply, own, self._mesh.steady)
        if query.origin is None:
            query.done(outcome(reply, self._name, self._answering.public(query.zone)))
        else:
            reply.id, reply.load = query.id, self._load.percent
            reply.held_ms = int((self._agenda.now - query.began_at) * 1000)
            self._send(query.origin, reply)

    def _send(self, link: Neighbour, reply: Reply) -> None:
        self.replied.new[reply.id] = link.cast(reply)

    def turn(self) -> None:
        """Call at intervals of over `MAX_DEADLINE_S`, which outlasts any caller's resends."""
        self.replied.turn()
        self.repeats.turn()
        self._turns += 1
        if self._turns % _LEAD_TURNS == 0:
            self.ways.leads.turn()

    def end_all(self) -> None:
        for query in list(self.pending.values()):
            if query.way is not None:  # so that the asker does not try another way
                query.silent = [query.way.link.public(query.zone)]
                query.visited += query.silent
            self.finish(query, refusal("unavailable" if query.origin is None else "no_route"))
