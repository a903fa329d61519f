"""A keeper's asks of experts, and the answers that it then holds.

An expert's reply carries a stamp that changes only when it publishes in the zone. So one ask renews
every answer that is held from that expert there, and none is served for longer than a lease after
it. A lease never spans zones: equal ages would show that two aliases are one phone.
"""

from collections import deque
from collections.abc import Callable
from typing import Final

from hivewise.links.agenda import Timer, cancel
from hivewise.model.context import Context
from hivewise.routing.calls import MAX_TRIES, SUSPECT_AT_TRY, Call, is_sound, resend_s
from hivewise.routing.hub.keeper.offers import Expert, Holding, OfferTable
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Answer, Host, Reason
from hivewise.routing.messages import Ask, Told
from hivewise.routing.neighbour import Neighbour, public_name

HELD_FOR_CAPACITY: Final = 40
MAX_HELD: Final = 400_000
"""A keeper holds so many answers for each query a second that it can serve, up to this."""
HELD_S: Final = 600.0
"""An answer is let go this long after it was fetched, or sooner to make room."""
_BUSY_S: Final = 1.0
_VIA_RTT_S: Final = 0.05
"""What an expert's own link is taken to add, where a home stands between."""


class Fetch:
    """An ask that has yet to be answered."""

    __slots__ = (
        "carried", "context", "expert", "holding", "leases", "link", "nonce", "opinion", "path",
        "refused", "sent_at", "timer", "tries", "waiters", "zone",
    )  # fmt: skip

    def __init__(
        self, leases: "Leases", holding: Holding, context: Context, zone: int, nonce: int
    ) -> None:
        self.leases, self.holding, self.context, self.zone = leases, holding, context, zone
        self.expert, self.nonce = holding.expert, nonce
        self.sent_at = 0.0
        self.tries = 0
        self.opinion = self.refused = False
        self.timer: Timer | None = None
        self.link: Neighbour | None = None
        """The expert's own, if the first copy went straight there."""
        self.carried: Call | None = None
        """The query that its first copy took along, and `path` the nodes that it was sent to."""
        self.path: list[str] = []
        self.waiters: list[Call] = []

    def on_timer(self) -> None:
        self.leases.resend(self)


class Leases:
    def __init__(self, host: Host, mesh: Mesh, table: OfferTable, links: dict[str, Neighbour]):
        self._agenda, self._random, self._name = host.agenda, host.random, host.settings.name
        self._mesh, self._table, self._links = mesh, table, links
        self._zone_of = host.city.zone_of
        self.resume: Callable[[Call, Reason | None], None] = lambda call, failure: None
        """Is given each waiter when its ask has been answered, is late or has failed."""
        self._room = min(HELD_FOR_CAPACITY * host.settings.capacity, MAX_HELD)
        self._by_nonce: dict[int, Fetch] = {}
        self._by_expert: dict[Expert, list[Fetch]] = {}
        self.held: deque[tuple[float, Holding, Context]] = deque()
        self.direct = self.via_home = self.opinions = 0

    def link_to(self, expert: Expert) -> Neighbour | None:
        link = self._links.get(expert.name)
        same = link is not None and link.usable and link.alias_key == expert.alias_key
        return link if same else None

    def fellow_is_nearer(self, expert: Expert, zone: int) -> bool:
        """Whether another keeper has the link to it that this one lacks, and could take over."""
        if self.link_to(expert) is not None:
            return False
        links = [
            self._mesh.link_to(h) for h in self._mesh.directory.keepers(zone) if h in expert.homes
        ]
        return any(link is not None and link.trusted and not link.share for link in links)

    def pending(self, holding: Holding, context: Context) -> Fetch | None:
        """An ask under way that will settle this context: any will, if its answer is held."""
        for fetch in self._by_expert.get(holding.expert, ()):
            if fetch.holding is holding and (
                fetch.context == context or context in holding.answers
            ):
                return fetch
        return None

    def fetch(
        self,
        holding: Holding,
        context: Context,
        zone: int,
        call: Call | None,
        opinion: bool = False,
    ) -> Fetch | None:
        """None if there is no way to the expert. With a `call`, the query goes along if it may."""
        expert = holding.expert
        if expert.failing and expert in self._by_expert:
            return None
        link = self.link_to(expert)
        home = "" if link is not None else self._home(expert, 0)
        if link is None and not home:
            return None
        fetch = Fetch(self, holding, context, zone, self._random.getrandbits(32))
        fetch.sent_at, fetch.link, fetch.opinion = self._agenda.now, link, opinion
        self._by_nonce[fetch.nonce] = fetch
        self._by_expert.setdefault(expert, []).append(fetch)
        if opinion:
            self.opinions += 1
        elif link is not None:
            self.direct += 1
        else:
            self.via_home += 1
        if call is not None:
            self._carry(fetch, call, home)
        self._transmit(fetch, link, home, None if fetch.carried is None else fetch.carried.id)
        return fetch

    def _carry(self, fetch: Fetch, call: Call, home: str) -> None:
        """Otherwise the keeper asks in its own name, and the query waits as any merged one does."""
        expert, zone = fetch.expert, fetch.zone
        path = [public_name(expert.name, expert.alias_key, zone)]
        if home:
            link = self._mesh.link_to(home)
            if link is None or not link.trusted or link.share or "" in call.visited:
                return
            path = list(dict.fromkeys([link.public(zone), *path]))
        if len(path) <= call.hops_left and not any(name in call.visited for name in path):
            fetch.carried, fetch.path = call, path
            call.hops_left -= len(path)
            call.visited += path
            call.silent = [*(call.silent or ()), *path]
            if expert.alias_key and len(path) > 1:
                call.unnamed = path[0]

    def _home(self, expert: Expert, tries: int) -> str:
        """Neighbours first, and another at each try."""
        mesh = self._mesh
        if not expert.present:
            return ""
        homes = [h for h in expert.homes if h != self._name and not mesh.unreachable(h)]
        costs = [(link.cost() if (link := mesh.link_to(h)) else 1.0, h) for h in homes]
        return sorted(costs)[tries % len(costs)][1] if costs else ""

    def _transmit(self, fetch: Fetch, link: Neighbour | None, home: str, query: int | None) -> None:
        agenda, context = self._agenda, fetch.context
        fetch.tries += 1
        ask = Ask(
            fetch.nonce,
            context >> 8,
            context & 255,
            query,
            fetch.opinion,
            context not in fetch.holding.answers,
        )
        if link is not None:
            link.cast(ask)
            rtt_s = link.rtt_s
        else:
            ask.keeper, ask.expert = self._name, fetch.expert.name
            ask.alias_key = fetch.expert.alias_key
            self._mesh.send(home, ask)
            link = self._mesh.link_to(home)
            rtt_s = _VIA_RTT_S + (_VIA_RTT_S / 2 if link is None else link.rtt_s)
        cancel(fetch.timer)
        wait_s = resend_s(rtt_s, fetch.tries) + agenda.lag_s
        fetch.timer = agenda.at(agenda.now + wait_s, fetch.on_timer)

    def resend(self, fetch: Fetch) -> None:
        expert = fetch.expert
        link = self.link_to(expert)
        if (
            link is not None
            and fetch.tries + 1 >= SUSPECT_AT_TRY
            and link.heard_at <= fetch.sent_at
        ):
            link.suspect()
        home = self._home(expert, fetch.tries)
        if fetch.refused and fetch.tries >= MAX_TRIES:
            self._end(fetch, "busy")
            return
        if fetch.tries >= MAX_TRIES or (link is None and not home):
            expert.failing, expert.failed_at = True, self._agenda.now
            self._table.shake(expert)
            self._end(fetch, "expert_lost")
            return
        self._transmit(fetch, None if home and fetch.tries == 2 else link, home, None)
        self._wake(fetch, None)

    def on_told(self, told: Told) -> None:
        fetch = self._by_nonce.get(told.nonce)
        if fetch is None:
            return
        now, expert, call = self._agenda.now, fetch.expert, fetch.carried
        if told.refusal == "absent":  # that home has no link to it
            self.resend(fetch)
            return
        if told.visited and call is not None and call.silent is not None:
            call.silent = [name for name in call.silent if name not in fetch.path]
        if fetch.link is not None and fetch.tries == 1:
            fetch.link.measured(max(now - fetch.sent_at, 0.001))
        if told.refusal is None:
            self._hold(fetch, told)
            self._end(fetch, None)
            return
        expert.busy_until = now + _BUSY_S
        if fetch.opinion or fetch.tries >= MAX_TRIES:
            self._end(fetch, None if fetch.opinion else "busy")
        else:  # the resend may find room, and a runner-up may do meanwhile
            fetch.refused = True
            self._wake(fetch, "busy")

    def _hold(self, fetch: Fetch, told: Told) -> None:
        now, expert, holding, answer = self._agenda.now, fetch.expert, fetch.holding, told.answer
        if told.stamp != holding.stamp:
            holding.stamp, holding.answers, holding.asked_at = told.stamp, {}, fetch.sent_at
        holding.asked_at, holding.answered_at = max(holding.asked_at, fetch.sent_at), now
        expert.failing = False
        if fetch.context in holding.answers and not told.beside:
            return
        name = public_name(expert.name, expert.alias_key, fetch.zone)
        self._keep(holding, fetch.context, answer if answer and answer.node == name else None)
        for segment, slot, version, estimate in told.beside:
            if self._zone_of.get(segment) == fetch.zone:
                self._keep(holding, segment << 8 | slot, Answer(name, version, estimate))

    def _keep(self, holding: Holding, context: Context, answer: Answer | None) -> None:
        if context in holding.answers:
            return
        holding.answers[context] = answer if answer is not None and is_sound(answer) else None
        if (row := self._table.rows.get(context)) is not None:
            row.pooled_for = None
        self.held.append((self._agenda.now + HELD_S, holding, context))
        if len(self.held) > self._room:
            self._let_go()

    def _let_go(self) -> None:
        _, holding, context = self.held.popleft()
        holding.answers.pop(context, None)

    def tick(self) -> None:
        while self.held and self.held[0][0] < self._agenda.now:
            self._let_go()

    def _end(self, fetch: Fetch, failure: Reason | None) -> None:
        cancel(fetch.timer)
        self._by_nonce.pop(fetch.nonce, None)
        fetches = self._by_expert[fetch.expert]
        fetches.remove(fetch)
        if not fetches:
            del self._by_expert[fetch.expert]
        self._wake(fetch, failure)

    def _wake(self, fetch: Fetch, failure: Reason | None) -> None:
        waiters, fetch.waiters = fetch.waiters, []
        for call in dict.fromkeys(waiters):
            self.resume(call, failure)
