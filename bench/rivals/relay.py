"""What the rivals without a centre share: carrying a query over links, once, in time."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass
from functools import partial
from typing import Any, Final

import msgspec

from bench.rivals.base import Rival
from bench.rivals.offers import Confidences
from hivewise.links.agenda import Timer, cancel
from hivewise.links.endpoint import Endpoint
from hivewise.links.link import Link
from hivewise.model.context import Context, context_of, split
from hivewise.routing.interface import MAX_DEADLINE_S, Answer, Host, Outcome, Reason

ONWARD_S: Final = 0.06
"""A relay's reply takes about a phone's round trip longer than an expert's."""
BEHIND_S: Final = 0.05
SUSPECT_TRIES: Final = 3
IDLE_S: Final = 14.0


class Message(msgspec.Struct, array_like=True, gc=False):
    def disclosures(self) -> Iterable[tuple[Context, float | Answer]]:
        return ()


class Query(Message, tag=1):
    id: int
    segment: int
    slot: int
    left_ms: int
    hops_left: int
    visited: list[str]
    have: int
    final: bool
    """The receiver was chosen for what it holds, and is not to search further."""


class Reply(Message, tag=2):
    id: int
    segment: int
    slot: int
    answer: Answer | None
    reason: Reason | None
    age_ms: int
    reached: list[str]

    def disclosures(self) -> Iterable[tuple[Context, float | Answer]]:
        return [(context_of(self.segment, self.slot), self.answer)] if self.answer else ()


class Offers(Message, tag=3):
    """The sender's own confidences."""

    offers: Confidences

    def disclosures(self) -> Iterable[tuple[Context, float | Answer]]:
        return ((context, value / 1000) for context, value in self.offers.pairs())


class Goodbye(Message, tag=4):
    pass


def dial_a_seed(host: Host, endpoint: Endpoint[Link]) -> None:
    settings = host.settings
    linked = {link.session.address for link in endpoint.links.values()}
    if seeds := [s for s in settings.seeds if s != settings.address and s not in linked]:
        endpoint.dial(host.random.choice(seeds))


def _resend_s(link: Link) -> float:
    return max(1.5 * link.rtt_s, 0.03)


@dataclass(slots=True, eq=False)
class Search:
    """One query, at one node."""

    id: int
    context: Context
    deadline: float
    hops_left: int
    visited: list[str]
    have: int
    """The best confidence so far, here or at a node before, in thousandths."""
    final: bool
    done: Callable[["Search", Reason | None], None]
    answer: Answer | None = None
    age_s: float = 0.0

    def consider(self, answer: Answer | None, age_s: float = 0.0) -> None:
        if answer is not None and (value := round(answer.estimate.confidence * 1000)) > self.have:
            self.answer, self.have, self.age_s = answer, value, age_s


@dataclass(slots=True, eq=False)
class _Call:
    search: Search
    link: Link
    query: Query
    sent_at: float
    then: Callable[[Reply], None]
    tries: int = 1
    timer: Timer | None = None


class Relay(Rival, ABC):
    """A `Router` but for the choice of where a query goes."""

    def __init__(
        self,
        host: Host,
        handlers: Mapping[type, Callable[[Link, Any], None]],
        bounded: bool,
    ) -> None:
        super().__init__(host, bounded)
        tap = host.observer.sent if host.observer else None
        self.endpoint: Endpoint[Link] = Endpoint(self.name, host.agenda, host.wire, self, Link, tap)
        common = {Query: self._on_query, Reply: self._on_reply, Goodbye: self._on_goodbye}
        self.endpoint.handle({**common, **handlers})
        self.left = False
        self._calls: dict[int, _Call] = {}
        self._replies: dict[int, Reply | None] = {}
        self._older_replies: dict[int, Reply | None] = {}
        self._tidy()

    @abstractmethod
    def pursue(self, search: Search) -> None:
        """Ends, by the search's deadline, in one call of its `done`."""

    @abstractmethod
    def linked(self, link: Link) -> None: ...

    @abstractmethod
    def unlinked(self, link: Link) -> None: ...

    def suspected(self, link: Link) -> None:
        pass

    def recovered(self, link: Link) -> None:
        pass

    def ask(
        self,
        query_id: int,
        context: Context,
        deadline_s: float,
        hop_limit: int,
        done: Callable[[Outcome], None],
        explain: bool = False,
        exit: int | None = None,
        day: int = 0,
    ) -> None:
        def report(search: Search, reason: Reason | None) -> None:
            reason = reason or (None if search.answer else "unknown")
            done(Outcome(search.visited, search.answer, reason, round(search.age_s * 1000)))

        self.observer.visited(query_id, None)
        deadline = self.agenda.now + deadline_s
        self._begin(Search(query_id, context, deadline, hop_limit, [self.name], 0, False, report))

    def _begin(self, search: Search) -> None:
        search.consider(self.own_answer(search.context))
        self.pursue(search)

    def _on_query(self, link: Link, query: Query) -> None:
        if query.id in self._replies or query.id in self._older_replies:
            if reply := self._replies.get(query.id) or self._older_replies.get(query.id):
                link.cast(reply)
            return
        waited_s = self.agenda.waited_s
        if waited_s > BEHIND_S and query.left_ms < 1000 * waited_s:
            return  # it waited for the processor until its asker had given up
        self._replies[query.id] = None
        served = self.admit()
        self.observer.visited(query.id, served)
        search = Search(
            query.id,
            context_of(query.segment, query.slot),
            self.agenda.now + query.left_ms / 1000 - waited_s,
            query.hops_left,
            query.visited,
            query.have,
            query.final,
            partial(self._reply, link, len(query.visited)),
        )
        if served:
            self._begin(search)
        else:
            search.done(search, "busy")

    def _reply(self, link: Link, before: int, search: Search, reason: Reason | None) -> None:
        age_ms, reached = round(search.age_s * 1000), search.visited[before:]
        reply = Reply(search.id, *split(search.context), search.answer, reason, age_ms, reached)
        self._replies[search.id] = reply
        link.cast(reply)

    def _tidy(self) -> None:
        """Forgets old replies, and probes silent links to find the dead and keep NATs open."""
        for link in self.endpoint.links.values():
            if self.agenda.now - link.heard_at > (IDLE_S if link.session.dialled else 1.5 * IDLE_S):
                link.probe()
        self._older_replies, self._replies = self._replies, {}
        self.agenda.at(self.agenda.now + MAX_DEADLINE_S, self._tidy)

    def answers_at_once(self, link: Link, final: bool) -> bool:
        return final

    def forward(
        self, search: Search, link: Link, final: bool, then: Callable[[Reply], None]
    ) -> None:
        """Resend until the reply comes. Silence until the deadline is a reply of `timeout`."""
        now = self.agenda.now
        search.hops_left -= 1
        left_ms = max(0, round((search.deadline - now - link.rtt_s) * 1000))
        visited = [*search.visited, link.name]
        query = Query(
            search.id,
            *split(search.context),
            left_ms,
            search.hops_left,
            visited,
            search.have,
            final,
        )
        link.cast(query)
        call = self._calls[search.id] = _Call(search, link, query, now, then)
        onward_s = 0 if self.answers_at_once(link, final) else ONWARD_S
        self._wait(call, _resend_s(link) + onward_s)

    def _wait(self, call: _Call, wait_s: float) -> None:
        wait_s += 2 * self.agenda.lag_s  # a node short of processor time must not add to its work
        when = min(self.agenda.now + wait_s, call.search.deadline)
        call.timer = self.agenda.at(when, partial(self._resend, call))

    def _resend(self, call: _Call) -> None:
        link = call.link
        if self.agenda.now >= call.search.deadline or not link.open:
            self._give_up(call)
            return
        call.tries += 1
        if call.tries >= SUSPECT_TRIES and link.heard_at < call.sent_at:
            link.suspect()
        link.cast(call.query)
        self._wait(call, _resend_s(link))

    def _give_up(self, call: _Call) -> None:
        search = call.search
        del self._calls[search.id]
        cancel(call.timer)
        call.then(Reply(search.id, *split(search.context), None, "timeout", 0, []))

    def _on_reply(self, link: Link, reply: Reply) -> None:
        call = self._calls.get(reply.id)
        if call is None or call.link is not link:
            return
        del self._calls[reply.id]
        cancel(call.timer)
        if call.tries == 1 and not reply.reached and not reply.age_ms and reply.answer:
            link.measured(self.agenda.now - call.sent_at)
        search = call.search
        search.visited += [link.name, *reply.reached]
        search.hops_left -= len(reply.reached)
        search.consider(reply.answer, reply.age_ms / 1000)
        call.then(reply)

    def _on_goodbye(self, link: Link, _: Goodbye) -> None:
        self.endpoint.drop(link)

    def part_from(self, link: Link) -> None:
        link.send(Goodbye())
        self.endpoint.close(link)

    def dial_a_seed(self) -> None:
        dial_a_seed(self.host, self.endpoint)

    def drained(self) -> bool:
        return all(link.drained for link in self.endpoint.links.values())

    def leave(self) -> None:
        self.left = True
        for call in list(self._calls.values()):
            self._give_up(call)
        for link in list(self.endpoint.links.values()):
            self.part_from(link)

    def cork(self) -> None:
        self.endpoint.cork()

    def uncork(self) -> None:
        self.endpoint.uncork()
