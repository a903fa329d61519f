"""Asking an expert that has not deposited: a fog box, or a phone by way of one of its homes."""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Final

from hivewise.model.context import Context, split
from hivewise.routing.asking import Expert, query_of, reserve_for
from hivewise.routing.calls import Calls, refusal
from hivewise.routing.claims import TAKEN
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.messages import Carried
from hivewise.routing.hub.query import Query
from hivewise.routing.hub.table import Held, Offer
from hivewise.routing.hub.ways import Ways
from hivewise.routing.interface import Host
from hivewise.routing.messages import Ask, Reply
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.records import is_sound
from hivewise.routing.visits import Visit, Visits

_PATIENCE_S: Final = 0.6
"""An ask goes on for at least this long, since later questions can use its answer."""


class Fetching:
    """An ask that is under way."""

    def __init__(self, began_at: float, starter: Query | None) -> None:
        self.began_at, self.starter = began_at, starter
        self.waiting: list[Query] = []


class Live:
    def __init__(
        self, host: Host, mesh: Mesh, ways: Ways, calls: Calls, visits: Visits, expert: Expert
    ) -> None:
        self._agenda, self._random, self._mesh = host.agenda, host.random, mesh
        self._ways, self._calls, self._visits, self._expert = ways, calls, visits, expert
        self.phones: dict[str, Neighbour] = {}
        """The live phones that are linked here, by each of their aliases."""
        self.fetching: dict[Offer, Fetching] = {}
        self.on_news: Callable[[Query], None] = lambda query: None

    # At the keeper

    def fetch(self, offer: Offer, context: Context, query: Query | None) -> Fetching | None:
        """With a `query`, every node on the way is one of its hops. None if there is no way."""
        now, (segment, slot) = self._agenda.now, split(context)
        via = self._way(offer.held, [] if query is None else query.seats)
        if via is None:
            return None
        ask, deadline = Ask(self._random.getrandbits(63), 0, segment, slot), now + _PATIENCE_S
        if query is not None:
            if not (query.may_ask_phones or self._is_hub(offer, via)):
                query.shortfall = TAKEN
                return None
            ask.claim = query.claim
            if query.hops_left <= len(via) - self._is_hub(offer, via):
                query.shortfall = "hop_limit"
                return None
            query.hops_left -= len(via) + 1 - self._is_hub(offer, via)
            query.seats += via
            query.asked.append(offer)
            ask.query, deadline = query.app_id, max(deadline, query.deadline)
        fetching = self.fetching[offer] = Fetching(now, query)
        self._carry(offer.node, ask, via, deadline, partial(self._answered, offer, fetching))
        return fetching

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
        return bool(via) and self._mesh.directory.seating.names.get(via[-1]) == offer.node

    def _way(self, held: Held, visited: list[int]) -> list[int] | None:
        """The hubs between this one and the expert, its home last."""
        mesh, ways, link = self._mesh, self._ways, self.phones.get(held.record.node)
        if link is not None and link.usable:
            return []
        homes = [s for s in held.record.homes if s != mesh.seat and s not in visited]
        homes = [seat for seat in homes if not mesh.is_late(seat)]
        first = held.failures % len(homes) if homes else 0  # one home may have lost it
        homes = [*homes[first:], *homes[:first]]
        for home in homes:
            if ways.link_to(home) is not None:
                return [home]
        for home in homes:
            ways.want_direct(home)
            relay = ways.relay_to(home, visited)
            if relay is not None:
                return [relay.seat, home]
        return None if link is None else []

    def _answered(self, offer: Offer, fetching: Fetching, reply: Reply | None) -> None:
        del self.fetching[offer]
        answer = None if reply is None else reply.answer
        genuine = answer is None or (answer.node == offer.node and is_sound(answer))
        if reply is not None and not reply.reason and genuine:
            offer.answer, offer.asked_at, offer.held.failed_at = answer, fetching.began_at, -inf
            if fetching.starter is not None:
                fetching.starter.reached.append(offer.node)
        elif reply is not None and reply.reason in ("busy", TAKEN):
            for query in fetching.waiting:
                query.shortfall = reply.reason if query is fetching.starter else query.shortfall
        else:
            offer.held.failed_at, offer.held.failures = self._agenda.now, offer.held.failures + 1
        for query in fetching.waiting:
            self.on_news(query)

    # On the way

    def on_carried(self, link: Neighbour, carried: Carried) -> None:
        ask = carried.ask
        visit = self._visits.admit(link, carried, query_of(ask), reserve_for(ask))
        if visit is None:
            return
        if carried.onward or carried.node in self.phones:
            done = partial(_pass_back, visit)
            self._carry(carried.node, ask, carried.onward, visit.deadline, done)
        elif self._expert.goes_by(carried.node, ask.segment):
            visit.reply(self._expert.reply_to(ask))
        else:
            visit.reply(refusal("no_route"))

    def _carry(
        self, node: str, ask: Ask, via: list[int], deadline: float,
        done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        link = self._ways.link_to(via[0]) if via else self.phones.get(node)
        if link is None:
            self._agenda.at(self._agenda.now, partial(done, None))
        else:
            request = Carried(ask.id, 0, node, ask, via[1:]) if via else ask
            self._calls.make(link, request, deadline, done, ask.claim)


def _pass_back(visit: Visit, reply: Reply | None) -> None:
    visit.reply(reply or refusal("timeout"))
