"""A keeper's asks of experts, and the answers that it then holds.

An expert's reply carries a stamp that changes only when it publishes in the zone. So one ask renews
every answer that is held from that expert there, and none is served for longer than a lease after
it. A lease never spans zones: equal ages would show that two aliases are one phone.

An ask that a query starts and waits for is part of that query: every node on its way is a hop.
Where the query has no such way left, the keeper asks for later queries' sake, and this one goes on.

An expert whose radio is idle hears an ask only at its next paging turn. Until then its silence
counts for nothing, and an answer that comes after all who waited have gone is held like any other.
"""

from collections import deque
from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.links.agenda import Timer, cancel
from hivewise.links.link import PAGING_S
from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context
from hivewise.routing.calls import MAX_TRIES, SUSPECT_AT_TRY, Call, is_sound, resend_s
from hivewise.routing.hub.keeper.offers import Expert, Holding, OfferTable
from hivewise.routing.hub.keeper.reaching import Reaching, Route
from hivewise.routing.interface import Answer, Host, Reason
from hivewise.routing.messages import Ask, AskReply, Loan, in_ms
from hivewise.routing.neighbour import public_name
from hivewise.routing.params import LEASE_S, SOONEST_S
from hivewise.routing.recent import Recent

HELD_FOR_CAPACITY: Final = 40
MAX_HELD: Final = 400_000
"""A keeper holds so many answers for each query a second that it can serve, up to this."""
HELD_S: Final = 600.0
"""An answer is let go this long after it was fetched, or sooner to make room."""
_BUSY_S: Final = 1.0


class Fetch:
    """An ask that has yet to be answered."""

    __slots__ = (
        "carried", "context", "due_at", "expert", "first", "holding", "leases", "nonce", "opinion",
        "paged_by", "refused", "refused_try", "route", "run", "sent_at", "starter", "timer",
        "tried", "tries", "urgent", "waiters", "zone",
    )  # fmt: skip

    def __init__(
        self, leases: "Leases", holding: Holding, context: Context, zone: int, route: Route
    ) -> None:
        self.leases, self.holding, self.context, self.zone = leases, holding, context, zone
        self.expert, self.route, self.run = holding.expert, route, holding.expert.run
        self.sent_at = self.due_at = 0.0
        """The second is when its latest copy will count as unanswered."""
        self.paged_by = -inf
        """When the expert's radio will have woken, if it was idle."""
        self.nonce = self.tries = self.tried = 0
        """The last is the homes that it has been sent to."""
        self.opinion = self.refused = self.carried = self.first = False
        self.refused_try = 0
        """Its tries when it was last refused."""
        self.urgent = False
        """Whether some query wants it for its answer."""
        self.starter: Call | None = None
        """The query that wanted it. That may wait only while the ask has `carried` it along."""
        self.timer: Timer | None = None
        self.waiters: list[Call] = []

    @property
    def paged(self) -> bool:
        return self.paged_by > -inf

    def on_timer(self) -> None:
        self.leases.resend(self)


def _reached(fetch: Fetch) -> None:
    """The query that the ask carried has been to the expert, however late that is known."""
    starter, expert = fetch.starter, fetch.expert
    name = public_name(expert.name, expert.alias_key, fetch.zone)
    if fetch.carried and starter and starter.silent and name in starter.silent:
        starter.silent.remove(name)


class Leases:
    def __init__(self, host: Host, reaching: Reaching, table: OfferTable) -> None:
        self._agenda, self._random = host.agenda, host.random
        self._reaching, self._table, self._lease_s = reaching, table, host.settings.lease_s
        self._host = host
        self.resume: Callable[[Call, Reason | None], None] = lambda call, failure: None
        """Is given each waiter when its ask has been answered, is late or has failed."""
        self.on_end: Callable[[Fetch], None] = lambda fetch: None
        self._room = min(HELD_FOR_CAPACITY * host.settings.capacity, MAX_HELD)
        self._by_nonce: dict[int, Fetch] = {}
        self._given_up: Recent[Fetch] = Recent()
        self._by_expert: dict[Expert, list[Fetch]] = {}
        self.held: deque[tuple[float, Holding, Context]] = deque()
        self.direct = self.via_home = self.opinions = 0

    def pending(self, holding: Holding, context: Context, call: Call | None = None) -> Fetch | None:
        """An ask under way that will settle this context: any will, if its answer is held.

        An opinion that the `call` wanted cannot become its answer, since it was no hop. Nor can
        another's ask, if a short lease will have run out by the time that it is answered.
        """
        for fetch in self._by_expert.get(holding.expert, ()):
            if call is not None and fetch.opinion and fetch.starter is call:
                continue
            outlasts = self._lease_s < min(fetch.due_at - fetch.sent_at, LEASE_S)
            if call is not None and outlasts and fetch.starter is not call:
                continue
            if fetch.holding is holding and (
                fetch.context == context or context in holding.answers
            ):
                return fetch
        return None

    def fetch(
        self, holding: Holding, context: Context, zone: int, call: Call | None,
        opinion: bool = False,
    ) -> Fetch | None:  # fmt: skip
        """None if there is no way to the expert. With a `call`, the query goes along if it may."""
        expert, reaching = holding.expert, self._reaching
        shunned = expert.is_shunned(self._agenda.now)
        if shunned and expert in self._by_expert:
            return None
        taken = None
        if call is not None and not opinion and not shunned:
            taken = reaching.take_along(expert, call, 0, first=True)
        route = taken or reaching.route(expert, 0)
        if route is None:
            return None
        fetch = Fetch(self, holding, context, zone, route)
        fetch.sent_at, fetch.opinion, fetch.urgent = self._agenda.now, opinion, not opinion
        fetch.nonce, fetch.starter, fetch.carried = self._random.getrandbits(32), call, bool(taken)
        self._by_nonce[fetch.nonce] = fetch
        self._by_expert.setdefault(expert, []).append(fetch)
        if opinion:
            self.opinions += 1
        elif route.home < 0:
            self.direct += 1
        else:
            self.via_home += 1
        self._transmit(fetch)
        return fetch

    def _transmit(self, fetch: Fetch) -> None:
        agenda, context, starter = self._agenda, fetch.context, fetch.starter
        fetch.tries += 1
        # Past the deadline it is only a renewal, and nodes have forgotten the query.
        live = fetch.carried and starter is not None and agenda.now < starter.deadline
        query = starter.id if live and starter is not None else None
        first = fetch.first = context not in fetch.holding.answers
        segment, slot = context >> SLOT_BITS, context & SLOT_MASK
        ask = Ask(fetch.nonce, segment, slot, query, not fetch.urgent, first)
        ask.salt = starter.salt if live and starter is not None else 0
        ask.run = 0 if query is None else fetch.run
        calls = fetch.waiters if starter is None else [starter, *fetch.waiters]
        ask.patient = any(call.deadline > agenda.now + PAGING_S / 2 for call in calls)
        ask.resent_ms = in_ms(agenda.now - fetch.sent_at) + 1 if fetch.tries > 1 else 0
        route = fetch.route
        rtt_s = self._reaching.send(ask, fetch.expert, route)
        if route.home < 0 and route.link and self._reaching.radios.is_idle(route.link, ask):
            fetch.paged_by = fetch.sent_at + PAGING_S
        cancel(fetch.timer)
        fetch.due_at = agenda.now + resend_s(rtt_s, fetch.tries)
        fetch.timer = agenda.at(fetch.due_at + agenda.lag_s, fetch.on_timer)

    def resend(self, fetch: Fetch, dead_end: bool = False) -> None:
        """The second copy goes the same way, and later ones by another home if there is one."""
        route, expert = fetch.route, fetch.expert
        link = route.link
        if fetch.tries > 1 and self._agenda.now < fetch.paged_by and not dead_end:
            fetch.timer = self._agenda.at(fetch.paged_by, fetch.on_timer)
            return
        if link is not None and link.heard_at <= fetch.sent_at:
            if fetch.tries + 1 >= SUSPECT_AT_TRY:
                link.suspect()
            elif fetch.tries > 1 and route.home < 0:  # it may have left, and its farewell been lost
                link.probe()
        if route.home >= 0 and fetch.tries == 1 and not fetch.paged:
            expert.late_by = route.home
        silent = link is not None and not link.usable
        dead_end |= link is not None and not link.open
        # A full expert's capacity is for queries that still wait.
        if fetch.refused and (fetch.tries >= MAX_TRIES or not fetch.waiters):
            self._end(fetch, "busy")
            return
        if dead_end or silent or (fetch.tries % 2 == 0 and not fetch.refused):
            dead_end = not self._reroute(fetch, dead_end or silent) and dead_end
        if fetch.tries >= MAX_TRIES or dead_end:
            self._give_up(fetch, dead_end)
            return
        self._transmit(fetch)
        self._wake(fetch, None)

    def _give_up(self, fetch: Fetch, dead_end: bool) -> None:
        """For a query that has the time, a slow link is first given as long as an idle radio."""
        now, expert, until = self._agenda.now, fetch.expert, fetch.sent_at + PAGING_S
        if not dead_end and any(now < until < call.deadline for call in fetch.waiters):
            cancel(fetch.timer)
            fetch.timer = self._agenda.at(until + SOONEST_S, fetch.on_timer)
            return
        expert.failing, expert.failed_at = True, now
        self._table.recheck(expert)
        self._given_up.new[fetch.nonce] = fetch
        self._end(fetch, "expert_lost")

    def _reroute(self, fetch: Fetch, must: bool) -> bool:
        reaching, expert, starter = self._reaching, fetch.expert, fetch.starter
        first, home = fetch.route.link, fetch.route.home
        if (
            first is None or home < 0 or first.seat == home
        ):  # else the hub before it may be at fault
            fetch.tried |= 1 << (reaching.own_seat if home < 0 else home)
        route = None
        if fetch.carried and starter is not None:
            route = reaching.take_along(expert, starter, fetch.tried, first=False)
        if route is None and (must or not fetch.carried):
            route = reaching.route(expert, fetch.tried)
            fetch.carried &= route is None
        fetch.route = route or fetch.route
        return route is not None

    def on_reply(self, reply: AskReply) -> None:
        fetch = self._by_nonce.get(reply.nonce)
        if fetch is None:
            late = self._given_up.get(reply.nonce) if reply.refusal is None else None
            if late is not None and late.sent_at > late.holding.asked_at:
                _reached(late)
                self._hold(late, reply)
            return
        now, expert, route = self._agenda.now, fetch.expert, fetch.route
        if reply.refusal == "idle":
            if not fetch.paged:
                fetch.paged_by = now + PAGING_S
                self._wake(fetch, None)
            return
        if reply.refusal == "absent":  # that home has no link to it, or it has restarted
            expert.run = reply.run or expert.run
            self.resend(fetch, dead_end=True)
            return
        # Only a refusal can be the home's word. An answer may be to a copy that went directly.
        if reply.refusal is None or route.home < 0 or reply.keeper is not None:
            _reached(fetch)
        if route.link is not None and route.home < 0 and fetch.tries == 1:
            route.link.measured(max(now - fetch.sent_at, 0.001))
        if reply.refusal is None:
            expert.failing = False
            self._hold(fetch, reply)
            self._end(fetch, None)
            return
        expert.busy_until = now + _BUSY_S
        if not fetch.urgent or fetch.tries >= MAX_TRIES:
            self._end(fetch, "busy" if fetch.urgent else None)
        else:  # the resend may find room, and a runner-up may do meanwhile
            fetch.refused, fetch.refused_try = True, fetch.tries
            self._wake(fetch, "busy")

    def hold_own(self, holding: Holding, context: Context, zone: int, reply: AskReply) -> None:
        """This hub's own answers, so that it can lend them like any others."""
        fetch = Fetch(self, holding, context, zone, Route(None, -1))
        fetch.sent_at = self._agenda.now
        self._hold(fetch, reply)

    def borrow(self, loan: Loan) -> Holding | None:
        """Takes what a hub has fetched as if this node had. Returns whose answers they are."""
        now, expert = self._agenda.now, self._table.experts.get(loan.expert)
        holding = None if expert is None else expert.holdings.get(loan.zone)
        asked_at = min(loan.asked_ms / 1000, now)
        if holding is None or (loan.stamp != holding.stamp and asked_at < holding.asked_at):
            return None
        self._confirm(holding, loan.stamp, asked_at)
        for segment, slot, version, estimate in loan.answers:
            answer = None if estimate is None else Answer(loan.name, version, estimate)
            self._keep(holding, segment << SLOT_BITS | slot, answer)
        return holding

    def _confirm(self, holding: Holding, stamp: int, asked_at: float) -> None:
        if stamp != holding.stamp:
            holding.stamp, holding.answers, holding.asked_at = stamp, {}, asked_at
        if stamp == holding.reported:
            holding.changed_at = min(holding.changed_at, asked_at)
        holding.asked_at = max(holding.asked_at, asked_at)

    def _hold(self, fetch: Fetch, reply: AskReply) -> None:
        holding, answer = fetch.holding, reply.answer
        if reply.stamp < holding.stamp and fetch.sent_at <= holding.answered_at:
            return  # a later reply has overtaken it, and no report would now show that it is old
        name = public_name(fetch.expert.name, fetch.expert.alias_key, fetch.zone)
        self._confirm(holding, reply.stamp, fetch.sent_at)
        starter = fetch.starter
        holding.asked_beside = -1 if fetch.carried or starter is None else starter.id
        holding.asked_for = starter.id if fetch.carried and starter is not None else -1
        holding.answered_at = self._agenda.now
        if answer is not None and answer.node != name:  # no expert may speak in another's name
            answer = Answer(name, answer.version, answer.estimate, answer.outdated)
        self._keep(holding, fetch.context, answer)
        for segment, slot, version, estimate in reply.beside:
            if self._host.city.zone_of.get(segment) == fetch.zone:
                self._keep(holding, segment << SLOT_BITS | slot, Answer(name, version, estimate))

    def _keep(self, holding: Holding, context: Context, answer: Answer | None) -> None:
        if context in holding.answers:
            return
        holding.answers[context] = answer if answer is not None and is_sound(answer) else None
        self.held.append((self._agenda.now + HELD_S, holding, context))
        if len(self.held) > self._room:
            self._let_go()

    def _let_go(self) -> None:
        _, holding, context = self.held.popleft()
        holding.answers.pop(context, None)

    def tick(self) -> None:
        self._given_up.turn()
        while self.held and self.held[0][0] < self._agenda.now:
            self._let_go()

    def stop(self) -> None:
        for fetch in self._by_nonce.values():
            cancel(fetch.timer)

    def _end(self, fetch: Fetch, failure: Reason | None) -> None:
        cancel(fetch.timer)
        self._by_nonce.pop(fetch.nonce, None)
        fetches = self._by_expert[fetch.expert]
        fetches.remove(fetch)
        if not fetches:
            del self._by_expert[fetch.expert]
        self.on_end(fetch)
        self._wake(fetch, failure)

    def _wake(self, fetch: Fetch, failure: Reason | None) -> None:
        waiters, fetch.waiters = fetch.waiters, []
        for call in dict.fromkeys(waiters):
            self.resume(call, failure)
