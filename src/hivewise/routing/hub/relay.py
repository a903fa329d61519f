"""A query at a hub, from its arrival to its one reply.

on_query, ask -> _route -> a repeated reply, a hub that is nearer, or this hub's own experts
                                  |                  |                        |
                                  |               on_reply             _consult, _resume
                                  +-----------------> finish <----------------+
"""

from collections.abc import Callable
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.agenda import cancel
from hivewise.model.context import SLOT_BITS, Context
from hivewise.routing.answering import Answering
from hivewise.routing.calls import Call, is_sound, outcome, refusal, thousandths
from hivewise.routing.hub.keeper.consulting import Consultation, Consulting
from hivewise.routing.hub.keeper.keeper import Keeper, Zone
from hivewise.routing.hub.keeper.leases import Leases
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import MAX_DEADLINE_S, MAX_HOP_LIMIT, Host, Outcome, Reason
from hivewise.routing.messages import InformedQuery, Query, Reply, Working, unpack_seats
from hivewise.routing.neighbour import UNTRUSTED, Neighbour
from hivewise.routing.next_hop import HOP, KEEPS, RELAYS, Way, choose, score
from hivewise.routing.pressure import NEW, PASSED_ON, RELAYED, Shares
from hivewise.routing.recent import Recent
from hivewise.routing.revisions import revision_of

_FELLOW_RTTS: Final = 3.5
"""Round trips that a query may take from here by a fellow keeper and a home, with some to spare."""
_KEEPER_HOPS: Final = 4
"""A keeper, a hub between, an expert's home and the expert."""
STALE_S: Final = 0.45
"""What has waited this long is dropped unread. It might repeat a query that is now forgotten."""
_DEGRADED_LEASE: Final = 0.25
"""A labelled answer is repeated for this share of a lease."""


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


def _question_of(query: Served) -> int:
    """Each turn has its own consensus. A context has at most 75 bits, its sign among them."""
    return query.context if query.exit is None else query.context ^ 2 * query.exit + 1 << 80


def _is_up(link: Neighbour, query: Served) -> bool:
    return link.usable and not link.late and link.public(query.zone) not in query.visited


class Serving:
    def __init__(
        self, host: Host, mesh: Mesh, paths: Paths, keeper: Keeper, leases: Leases,
        consulting: Consulting, answering: Answering,
    ) -> None:  # fmt: skip
        self._agenda, self._random = host.agenda, host.random.random
        self._name, self._lease_s = host.settings.name, host.settings.lease_s
        self._host, self._estimates = host, host.model.estimates
        self._mesh, self._keeper, self._answering = mesh, keeper, answering
        self._load, self._shares = answering.load, Shares(host.agenda, host.settings.capacity)
        self._consulting, self._paths = consulting, paths
        self.pending: dict[int, Served] = {}
        self.replied: Recent[bytes] = Recent()
        self.repeats: Recent[_Repeat] = Recent()
        self.served = self.busy = self.repeated = self.forwards = self.corrected = 0
        self.delegable = 0
        """The queries, refused or not, that a deputy could have taken."""
        self.judged: dict[tuple[bool, Reason | None], int] = {}
        """The queries that ended here, by whether they had an answer and by label."""
        self.on_deputy_query: Callable[[Neighbour, Context, int], None] = lambda *_: None
        leases.resume = self._resume

    def ask(
        self,
        query_id: int,
        salt: int,
        context: Context,
        deadline_s: float,
        hop_limit: int,
        done: Callable[[Outcome], None],
        explain: bool,
        exit: int | None,
    ) -> None:
        agenda, zone = self._agenda, self._host.city.zone_of[context >> SLOT_BITS]
        query = Served(
            agenda, query_id, context, zone, agenda.now + deadline_s, hop_limit, [], explain
        )
        query.done, query.salt, query.exit = done, salt, exit
        self._begin(query, None)

    def on_query(self, link: Neighbour, message: Query) -> None:
        agenda, query_id = self._agenda, message.id
        if agenda.waited_s > STALE_S:
            return
        if (body := self.replied.get(query_id)) is not None:
            link.recast(body)
        elif (waiting := self.pending.get(query_id)) is not None:
            link.cast((waiting.origin is link and self._interim(waiting)) or Working(query_id))
        else:
            self._take(link, message)

    def _take(self, link: Neighbour, message: Query) -> None:
        agenda, query_id, segment, city = self._agenda, message.id, message.segment, self._host.city
        foreign = link.foreign or (bool(message.register) and message.register != city.register)
        zone = None if foreign else city.zone_of.get(segment)
        if not self._admit(link, message, zone in self._keeper.zones):
            self.busy += 1
            self._send(link, Reply(query_id, max(self._load.percent, 100), None, "busy"))
        elif zone is None:
            self._send(link, Reply(query_id, self._load.percent, None, "no_route"))
        else:
            self.served += 1
            visited = [*message.visited, link.public(zone)]
            query = Served(
                agenda,
                query_id,
                segment << SLOT_BITS | message.slot,
                zone,
                agenda.now + min(message.left_ms / 1000, MAX_DEADLINE_S) - agenda.waited_s,
                min(message.hops_left, MAX_HOP_LIMIT - len(visited)),
                visited,
                message.explain,
            )
            query.salt, query.exit = message.salt, message.exit
            if message.avoid:
                query.avoid = unpack_seats(message.avoid)
            if isinstance(message, InformedQuery) and message.answer and is_sound(message.answer):
                query.known = message.answer
                if not message.visited:  # it is the asker's own, whatever name it gave
                    query.known = replace(query.known, node=visited[-1])
            if link.deputy:
                self.on_deputy_query(link, query.context, zone)
            self._begin(query, link)

    def _admit(self, link: Neighbour, message: Query, kept: bool) -> bool:
        self.delegable += kept and not link.deputy
        if link.member is not None or link.deputy:
            return self._answering.admit(message.id ^ message.salt, PASSED_ON)
        self._shares.note(link.name)
        return self._answering.admit(message.id ^ message.salt, NEW if kept else RELAYED)

    def _begin(self, query: Served, origin: Neighbour | None) -> None:
        now = query.began_at = self._agenda.now
        query.serving, query.origin, query.open = self, origin, True
        self._mesh.catch_up_with_clock()
        if query.context in self._estimates:
            own = self._answering.own(query.context)
            query.known = own if thousandths(own) > thousandths(query.known) else query.known
        repeat = self.repeats.get(_question_of(query))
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
        now, origin, number, mesh = self._agenda.now, query.origin, query.zone, self._mesh
        own = KEEPS if mesh.trust.steady else KEEPS - UNTRUSTED
        if zone is None:
            own, ways = -inf, self._paths.toward(number)
        elif query.ways or query.hops_left < 2 or (origin is not None and origin.deputy):
            return None
        elif not self._keeper.sure(zone) and (mesh.trust.steady or not zone.is_filled(now)):
            own -= UNTRUSTED if zone.is_filled(now) else 2 * UNTRUSTED
            ways = [way for way in self._paths.toward(number) if way.first > RELAYS]
            if zone.is_filled(now):  # a labelled answer is better than a late one
                ways = [way for way in ways if _FELLOW_RTTS * way.link.rtt_s < query.deadline - now]
        elif (expert := self._consulting.out_of_reach(query)) is not None:
            own -= UNTRUSTED - 2 * HOP
            ways = [way for way in self._paths.toward(number) if way.link.name in expert.homes]
            # A home with another edition may refuse the query, and could then not carry its ask.
            ways = [way for way in ways if way.link.revision == revision_of(self._host.city)]
        else:
            return None
        if zone is not None and origin is not None and origin.seat in mesh.ring.keepers(number):
            return None
        if query.avoid:
            ways = [way for way in ways if not query.avoid >> max(way.link.seat, 0) & 1]
        if zone is None and query.hops_left <= _KEEPER_HOPS:  # no more detours to a better keeper
            ways = [w for w in ways if w.first > RELAYS and _is_up(w.link, query)] or ways
        way = choose(ways, query.visited, number, now, self._random)
        if way is None or (zone is not None and score(way, now, self._random) <= own):
            return None
        self.corrected += any(other.first > way.first for other in ways)
        return way

    def _forward(self, query: Served, way: Way) -> None:
        self.pending[query.id] = query
        self.forwards += 1
        if query.steps is not None:
            why = "keeps the zone" if way.first > RELAYS else "leads toward the zone's keepers"
            names = self._answering.public(query.zone), way.link.public(query.zone)
            query.note(*names, max(way.first - way.link.cost(), 0.0), why)
        query.send(way)

    def on_reply(self, link: Neighbour, reply: Reply) -> None:
        query = self.pending.get(reply.id)
        if query is None or (way := query.way) is None or way.link is not link:
            return
        if reply.interim:
            self._hold(query, reply)
            return
        query.replied(way, reply)
        if reply.referral is not None and self._consulting.take_over(query, reply.referral):
            self._consult(query)
            return
        if reply.answer is None and query.may_retry(reply):
            self._route(query)
            return
        # A reply that this query's own limits or knowledge shaped is no reply to another.
        limited = reply.reason in ("hop_limit", "timeout") or reply.referral is not None
        if (
            reply.answer is not None
            and not limited
            and not query.avoid
            and (query.known is None or query.known.estimate != reply.answer.estimate)
        ):
            asked_at = query.sent_at - reply.age_ms / 1000
            lease_s = self._lease_s if reply.reason is None else self._lease_s * _DEGRADED_LEASE
            until = min(asked_at + self._lease_s, self._agenda.now + lease_s)
            self.repeats.new[_question_of(query)] = _Repeat(reply, link, asked_at, until)
        self.finish(query, reply)

    def _consult(self, query: Served, last: bool = False) -> None:
        if self._agenda.now > query.deadline + STALE_S:  # this hub was paused, and nobody waits
            query.may_ask, query.shortfall = False, "timeout"
        reply = self._consulting.consult(query, last)
        if reply is not None:
            self._end_here(query, reply)
            return
        if (interim := self._consulting.interim(query)) is not None:
            self._hold(query, interim)
        if not query.consulting:
            self.pending[query.id], query.consulting = query, True
            # An answer in hand must leave in good time.
            spare_s = 0.0 if query.origin is None else 0.4 * query.origin.rtt_s
            cancel(query.timer)
            query.timer = self._agenda.at(query.deadline - spare_s, query.on_timer)

    def _hold(self, query: Served, interim: Reply) -> None:
        if query.hold(interim) and query.origin and (onward := self._interim(query)):
            query.origin.cast(onward)

    def _interim(self, query: Served) -> Reply | None:
        if (reply := query.interim_now()) is not None:
            reply.id = query.id
            if query.way is not None:
                further = reply.reached[: query.hops_left]  # only a liar names more
                reply.reached = [query.way.link.public(query.zone), *further]
            else:
                reply.reached = query.reached()
        return reply

    def _resume(self, query: Call, failure: Reason | None) -> None:
        if isinstance(query, Served) and query.open:
            query.shortfall = failure or query.shortfall
            self._consult(query)

    def expire(self, query: Served) -> None:
        if not query.consulting:
            self._end_here(query, refusal("timeout"))
        else:
            query.shortfall = "busy" if query.shortfall == "busy" else "timeout"
            self._consult(query, last=True)

    def _end_here(self, query: Served, reply: Reply) -> None:
        self.finish(query, reply)
        kind = reply.answer is not None, reply.reason
        self.judged[kind] = self.judged.get(kind, 0) + 1

    def finish(self, query: Served, ending: Reply) -> None:
        if (reply := ending if query.origin else query.last_word(ending)) is None:
            return
        query.open = False
        self.pending.pop(query.id, None)
        own = self._answering.own(query.context)
        query.conclude(reply, own, self._mesh.trust.steady)
        if query.origin is None:
            query.done(outcome(reply, self._name, self._answering.public(query.zone)))
        else:
            if query.origin.member is None:
                reply.referral = None  # it names experts and their homes
            reply.id, reply.load = query.id, self._load.percent
            reply.held_ms = int((self._agenda.now - query.began_at) * 1000)
            self._send(query.origin, reply)

    def _send(self, link: Neighbour, reply: Reply) -> None:
        reply.gap_ms = self._shares.gap_ms
        self.replied.new[reply.id] = link.cast(reply)

    def turn(self) -> None:
        """Call at intervals of over `MAX_DEADLINE_S`, which outlasts any caller's resends."""
        self.replied.turn()
        self.repeats.turn()

    def end_all(self) -> None:
        for query in list(self.pending.values()):
            if query.way is not None:  # so that the asker does not try another way
                query.silent = [query.way.link.public(query.zone)]
                query.visited += query.silent
            self.finish(query, refusal("unavailable" if query.origin is None else "no_route"))
