"""Asking an expert that has not deposited: a fog box, or a phone by way of one of its homes."""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Final

from hivewise.model.context import Context, context_of, split
from hivewise.routing.answering import MOST_TOLD, Answering
from hivewise.routing.hub.answer.query import Query
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Carried
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.table import Held, Offer
from hivewise.routing.interface import Answer, Host
from hivewise.routing.messages import Ask, Reply
from hivewise.routing.params import LEASE_S
from hivewise.routing.records import confidence_of, is_sound
from hivewise.routing.rpc.admission import Visit
from hivewise.routing.rpc.calls import Calls, refusal
from hivewise.routing.rpc.claims import TAKEN
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rule import Hearing

_PATIENCE_S: Final = 0.6
"""An ask goes on for at least this long, since later questions can use its answer."""
_GIVE_UP_S: Final = 1.5
"""And at most this long, so that a dead expert does not use up a long deadline."""
_RETRIES_S: Final[tuple[float, ...]] = (1.0, 1.0, 2.0, 2.0, 4.0, 8.0, 16.0)
"""An expert that has missed an ask is tried again after each of these, with no question waiting."""
_DOUBTED_S: Final = 30.0
"""For so long after that miss, an expert that is nearly as good is asked together with it."""
_SLOW_S: Final = 0.15
_QUIET_S: Final = 10.0
"""A live phone is heard by each of its homes more often than this."""


class Fetching:
    """An ask that is under way."""

    def __init__(self, began_at: float, context: Context, starter: Query | None) -> None:
        self.began_at, self.context, self.starter = began_at, context, starter
        self.waiting: list[Query] = []
        self.seats = [] if starter is None else starter.seats
        """The hubs that it may not pass, since it or its question has."""
        self.link: Neighbour | None = None
        self.retries, self.asked_at = 0, began_at


class Live:
    def __init__(
        self, host: Host, members: Membership, hearing: Hearing, tables: Tables, ways: Ways,
        calls: Calls, answering: Answering,
    ) -> None:  # fmt: skip
        self._hearing = hearing
        self._agenda, self._random, self._members = host.agenda, host.random, members
        self._tables, self._ways, self._calls, self._answering = tables, ways, calls, answering
        self.phones: dict[str, Neighbour] = {}
        """The live phones that are linked here, by each of their aliases."""
        self.fetching: dict[Offer, Fetching] = {}
        self.fetching_all: dict[Held, Fetching] = {}
        """Those that will bring all of an expert's answers in a zone, as a route's legs need."""
        self._lost: dict[Neighbour, set[Held]] = {}
        """Those that missed an ask because its link was silent."""
        self._missed_at: dict[str, float] = {}
        self.asks_direct = self.asks_via_home = 0
        self.on_news: Callable[[Query], None] = lambda query: None

    # At the keeper

    def fetch(self, offer: Offer, context: Context, query: Query | None) -> Fetching | None:
        """With a `query`, every node on the way is one of its hops. None if there is no way."""
        fetching = Fetching(self._agenda.now, context, query)
        if not self._send(offer, fetching):
            return None
        if query is not None:
            query.asked.append(offer)
        self.fetching[offer] = fetching
        return fetching

    def _send(self, offer: Offer, fetching: Fetching) -> bool:
        held, query, (segment, slot) = offer.held, fetching.starter, split(fetching.context)
        via = self._way(held, fetching.seats)
        if held.has_no_way != (via is None) and (via is not None or not fetching.seats):
            self._note_failure(held, held.failed_at, via is None)
        if via is None:
            if query is not None and fetching.link is None:
                self._refer(query, offer)
            return False
        ask, patience_s = Ask(self._random.getrandbits(63), 0, segment, slot), _PATIENCE_S
        if query is not None:
            carriers = via[:-1] if self._is_hub(offer, via) else via
            strays = [seat for seat in carriers if self._ways.spoils(query.claim, seat)]
            if strays or not (query.may_ask_phones or self._is_hub(offer, via)):
                # The first try may be going that way, and its relays count for this reply too.
                query.shortfall, query.relays = TAKEN, [*query.relays, *strays]
                return False
            if query.hops_left <= len(carriers):
                query.shortfall = "hop_limit"
                return False
            if self._would_revisit(query, offer, via):
                return False
            query.hops_left -= len(carriers) + 1
            query.relays = [*query.relays, *carriers]
            self.asks_direct += not carriers
            self.asks_via_home += bool(carriers)
            ask.query, ask.claim = query.app_id, query.claim
            patience_s = min(max(patience_s, query.deadline - fetching.began_at), _GIVE_UP_S)
        elif offer.answer is None and 1 < len(held.head.offers) <= MOST_TOLD:
            ask.digest, self.fetching_all[held] = 0, fetching
        fetching.seats += via
        fetching.link = self._link(offer.node, via)
        done = partial(self._answered, offer, fetching, via)
        self._carry(offer.node, ask, via, fetching.began_at + patience_s, done)
        return True

    def _would_revisit(self, query: Query, offer: Offer, via: list[int]) -> bool:
        """A retired box is asked as a phone is, while older records still name it as a home."""
        seating = self._members.seating
        passed = [seating.holders[seat] for seat in query.seats if seat in seating.retired]
        ahead = [seating.holders[seat] for seat in via if seat in seating.retired]
        return offer.node in passed or any(one.node in ahead for one in query.asked)

    def _refer(self, query: Query, offer: Offer) -> None:
        """To go back through a hub that the question has visited would be a loop."""
        if query.expert or not query.may_ask_phones or query.target != query.context:
            return
        via, hops = list[int](), 1
        if not any(home in query.relays for home in offer.held.record.homes):
            way = self._way(offer.held, []) or []
            if len(way) < 2 or way[0] not in query.relays or way[1] in query.seats:
                return
            via, hops = way[1:], 2 - self._is_hub(offer, way)
            if hops > 1 and self._ways.spoils(query.claim, via[0]):
                return
        if query.hops_left >= hops and not self._would_revisit(query, offer, via):
            query.expert, query.home = offer.node, via[0] if via else None
            query.hops_left -= hops
            query.seats += via
            query.asked.append(offer)

    def carry(
        self, held: Held, ask: Ask, deadline: float, done: Callable[[Reply | None], None]
    ) -> bool:
        """Takes an ask that is part of no query to a record's device. False if there is no way."""
        via = self._way(held, [])
        if via is not None:
            self._carry(held.record.node, ask, via, deadline, done)
        return via is not None

    def _is_hub(self, offer: Offer, via: list[int]) -> bool:
        """Whether the last of those hubs is the expert itself, and a box."""
        return bool(via) and self._members.seating.names.get(via[-1]) == offer.node

    def _way(self, held: Held, visited: list[int]) -> list[int] | None:
        """The hubs between this one and the expert, its home last."""
        members, ways, link = self._members, self._ways, self.phones.get(held.record.node)
        # A phone that has left for another home may not have been heard to say so.
        quiet_s = _QUIET_S if members.seat in held.record.homes else _PATIENCE_S
        if link is not None and link.usable and self._agenda.now < link.heard_at + quiet_s:
            return []
        homes = [s for s in held.record.homes if s != members.seat and s not in visited]
        homes = [seat for seat in homes if not members.is_late(seat)]
        first = held.failures % len(homes) if homes else 0  # one home may have lost it
        # A hub that carries an ask relays its query, so one that has been away causes a label.
        homes.sort(key=lambda seat: not self._hearing.has_been_with(seat, self._agenda.now))
        homes = [*homes[first:], *homes[:first]]
        for home in homes:
            if ways.link_to(home) is not None:
                return [home]
        for home in homes:
            if ways.can_reach(home):
                return [home]
        for home in homes:
            relay = ways.relay_to(home, visited)
            if relay is not None:
                return [relay.seat, home]
        return None if link is None or self._agenda.now > link.heard_at + _QUIET_S else []

    def _answered(
        self, offer: Offer, fetching: Fetching, via: list[int], reply: Reply | None
    ) -> None:
        if reply is not None and reply.reason == "no_route":
            # That home had lost the phone, which therefore was no hop. Another may not have.
            if fetching.starter is not None and not self._is_hub(offer, via):
                fetching.starter.hops_left += 1
            if self._send(offer, fetching):
                return
        del self.fetching[offer]
        if self.fetching_all.get(offer.held) is fetching:
            del self.fetching_all[offer.held]
        held, answer = offer.held, None if reply is None else reply.answer
        if answer is None and fetching.starter is not None:  # a box with no answer is no expert
            fetching.starter.relays = [*fetching.starter.relays, *fetching.seats]
        if reply is not None and self.hear(offer, reply, fetching.asked_at):
            # A slow or lossy home gives way to the next.
            held.failures += (
                self._agenda.now > fetching.began_at + _SLOW_S and self._members.has_boxes
            )
            self._note_failure(held, -inf)
            if (starter := fetching.starter) is not None:
                starter.reached.append(offer.node)
                if answer is not None and not held.logged and fetching.context == starter.context:
                    starter.known = [*starter.known, answer]  # its record was replaced meanwhile
        elif reply is not None and reply.reason in ("busy", TAKEN):
            for query in fetching.waiting:
                query.shortfall = reply.reason if query is fetching.starter else query.shortfall
        elif reply is not None or self._agenda.listened_s(fetching.began_at) > _PATIENCE_S / 2:
            if reply is None and self._has_another_way(held, fetching):
                self._agenda.at(self._agenda.now, partial(self._retry, offer, fetching.context, 1))
            elif fetching.retries or held.failed_at == -inf:
                self._retry_later(offer, fetching.context, fetching.retries)
            if (link := fetching.link) is not None and link.open and not link.usable:
                self._lost.setdefault(link, set()).add(held)
            held.failures += 1
            self._note_failure(held, self._agenda.now)
            self._note_miss(offer.node)
        for query in fetching.waiting:
            self.on_news(query)

    def _note_failure(self, held: Held, at: float, has_no_way: bool = False) -> None:
        if (table := self._tables.all.get(held.zone)) is not None:
            table.note_failure(held, at, has_no_way)

    def _note_miss(self, node: str) -> None:
        missed = self._missed_at
        missed.pop(node, None)
        missed[node] = self._agenda.now
        while not self.missed_lately(oldest := next(iter(missed))):
            del missed[oldest]

    def missed_lately(self, node: str) -> bool:
        return self._agenda.now < self._missed_at.get(node, -inf) + _DOUBTED_S

    def seems_lost(self, offer: Offer) -> bool:
        """Whether it is lost, or has lately missed an ask and is silent again."""
        is_awaited = offer in self.fetching or offer.held in self.fetching_all
        return offer.held.is_lost or (is_awaited and self.missed_lately(offer.node))

    def _has_another_way(self, held: Held, fetching: Fetching) -> bool:
        """Whether it was only this hub's own link to a phone that failed."""
        link = fetching.link
        own = link is not None and link.member is None and not link.usable
        return own and bool(self._way(held, []))

    def hear(self, offer: Offer, reply: Reply, asked_at: float) -> bool:
        """Takes an expert's reply to an ask for that offer. False if it is no genuine one."""
        answer, node, table = reply.answer, offer.node, self._tables.all.get(offer.held.zone)
        if reply.reason or not (answer is None or (answer.node == node and is_sound(answer))):
            return False
        offer.hear(answer, reply.digest, asked_at)
        for item in reply.items:
            context = context_of(item.segment, item.slot)
            other = None if table is None else table.offer_by(node, context)
            told = Answer(node, item.version, item.estimate)
            if other is not None and other.word is offer.word and is_sound(told):
                other.hear(told, reply.digest, asked_at)
        return True

    def link_changed(self, link: Neighbour) -> None:
        for held in self._lost.pop(link, ()):
            if link.usable:
                self._note_failure(held, -inf)

    def _retry_later(self, offer: Offer, context: Context, retries: int) -> None:
        if retries < len(_RETRIES_S):
            retry = partial(self._retry, offer, context, retries + 1)
            self._agenda.at(self._agenda.now + _RETRIES_S[retries], retry)

    def _retry(self, offer: Offer, context: Context, retries: int) -> None:
        if offer.held.logged and offer.held.failed_at > -inf:
            fetching = self.fetching.get(offer)
            if fetching is None and (fetching := self.fetch(offer, context, None)) is not None:
                fetching.asked_at -= LEASE_S  # no question led to it, so it is only an opinion
            if fetching is None:
                self._retry_later(offer, context, retries)
            else:
                fetching.retries = retries

    # On the way

    def follow_up(self, query: Query, reply: Reply) -> None:
        """Asks the expert that a keeper's reply names, if this hub has a link to it or its home."""
        question, via = query.question, [] if reply.home is None else [reply.home]
        link = self._link(reply.expert, via)
        if not (self._ways.can_reach(via[0]) if via else link is not None and link.usable):
            if not query.relays:  # a phone's home would help an asker to join its aliases
                reply.expert, reply.home = "", None
            query.pass_back(reply)
            return
        ask = Ask(self._random.getrandbits(63), 0, question.segment, question.slot, query.app_id)
        ask.claim, until = query.claim, min(query.deadline, self._agenda.now + _GIVE_UP_S)
        self._carry(reply.expert, ask, via, until, partial(_improve, query, reply))

    def on_carried(self, link: Neighbour, carried: Carried) -> None:
        ask = carried.ask
        visit = self._answering.admit(link, carried, ask)
        if visit is None:
            return
        phone = self.phones.get(carried.node)
        if carried.onward or (phone and self._agenda.listened_s(phone.heard_at) < 3 * _QUIET_S):
            done = partial(_pass_back, visit)
            self._carry(carried.node, ask, carried.onward, visit.deadline, done)
        elif self._answering.goes_by(carried.node, ask):
            visit.reply(self._answering.reply_to(ask))
        else:
            visit.reply(refusal("no_route"))

    def _link(self, node: str, via: list[int]) -> Neighbour | None:
        return self._ways.link_to(via[0]) if via else self.phones.get(node)

    def _carry(
        self, node: str, ask: Ask, via: list[int], deadline: float,
        done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        def send(link: Neighbour | None) -> None:
            if link is None:
                done(None)
            else:
                request = Carried(ask.id, 0, node, ask, via[1:]) if via else ask
                self._calls.make(link, request, deadline, done, ask.claim)

        if via and self._ways.can_reach(via[0]):
            self._ways.reach(via[0], send, deadline)
        elif not via and node in self.phones:
            send(self.phones[node])
        else:
            self._agenda.at(self._agenda.now, partial(done, refusal("no_route")))


def _improve(query: Query, reply: Reply, told: Reply | None) -> None:
    """The label stays, since no keeper has weighed this answer."""
    node, answer = reply.expert, None if told is None else told.answer
    reply.expert, reply.home = "", None
    if answer is not None and answer.node == node and is_sound(answer):
        reply.reached = [*reply.reached, node]
        if confidence_of(answer) > confidence_of(reply.answer):
            reply.answer, reply.age_ms, reply.deposited = answer, 0, False
            reply.consensus = reply.nearby = None
    query.pass_back(reply)


def _pass_back(visit: Visit, reply: Reply | None) -> None:
    visit.reply(reply or refusal("timeout"))
