"""Requests and their replies. A request is resent on its own link, and never sent on another:
a silent peer may have passed it on.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from hivewise.deposits.messages import Reply, Request
from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.routing.interface import MAX_DEADLINE_S, Host
from hivewise.routing.messages import in_ms
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.pressure import Load
from hivewise.routing.recent import Recent

_SUSPECT_TRIES: Final = 3
_MOST_TRIES: Final = 6
_JITTER_S: Final = 0.015
"""The callee's time is shorter by a round trip and this, so that a slow reply is still in time."""
_LEARNING: Final = 0.1
_REMEMBERED_S: Final = 3 * MAX_DEADLINE_S


def refusal(reason: str) -> Reply:
    return Reply(0, reason=reason)


class Call:
    def __init__(
        self, calls: "Calls", link: Neighbour, request: Request, deadline: float,
        done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        self._calls, self._deadline = calls, deadline
        self.link, self.request, self.done = link, request, done
        self.began_at, self.tries = calls.agenda.now, 0
        self.timer: Timer | None = None

    def send(self) -> None:
        agenda, link, deadline = self._calls.agenda, self.link, self._deadline
        if self.tries >= _SUSPECT_TRIES and link.heard_at <= self.began_at:
            link.suspect()
        if agenda.now >= deadline or not link.open:
            self._calls.end(self, None)
            return
        self.tries += 1
        self.request.left_ms = in_ms(
            deadline - agenda.now - link.rtt_s - min(link.rtt_s, _JITTER_S)
        )
        link.cast(self.request)
        again_at = agenda.now + link.resend_s if self.tries < _MOST_TRIES else deadline
        self.timer = agenda.at(min(again_at, deadline), self.send)


class Calls:
    """The requests that this node has sent. Their fate teaches it which links deliver."""

    def __init__(self, agenda: Agenda) -> None:
        self.agenda = agenda
        self.pending: dict[tuple[Neighbour, int], Call] = {}

    def make(
        self, link: Neighbour, request: Request, deadline: float,
        done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        """Calls `done` once, and never at once. It is given None if no reply came in time."""
        if self.agenda.now >= deadline or not link.open or (link, request.id) in self.pending:
            self.agenda.at(self.agenda.now, partial(done, None))
            return
        call = self.pending[link, request.id] = Call(self, link, request, deadline, done)
        link.calls += 1
        call.send()

    def on_reply(self, link: Neighbour, reply: Reply) -> None:
        call = self.pending.get((link, reply.id))
        if call is None:
            return
        link.told_load(reply.load)
        if call.tries == 1:
            link.measured(max(self.agenda.now - call.began_at - reply.held_ms / 1000, 0.0))
        self.end(call, reply)

    def end(self, call: Call, reply: Reply | None) -> None:
        del self.pending[call.link, call.request.id]
        cancel(call.timer)
        call.link.calls -= 1
        call.link.fault += (float(reply is None) - call.link.fault) * _LEARNING
        call.done(reply)

    def end_all(self) -> None:
        while self.pending:
            self.end(next(iter(self.pending.values())), None)


class Visit:
    """A request that this node has taken."""

    def __init__(self, visits: "Visits", link: Neighbour, request: Request) -> None:
        agenda = visits.agenda
        self._visits, self._id, self._began_at, self.link = visits, request.id, agenda.now, link
        self.deadline = agenda.now - agenda.waited_s + min(request.left_ms / 1000, MAX_DEADLINE_S)
        self.sent = b""

    def reply(self, reply: Reply) -> None:
        reply.id, reply.load = self._id, self._visits.load.percent
        reply.held_ms = in_ms(self._visits.agenda.now - self._began_at)
        if self.link.open:
            self.sent = self.link.cast(reply)


class Visits:
    """The requests that others have sent. A resend draws the same reply, and is no second visit."""

    def __init__(self, host: Host) -> None:
        self.agenda, self._observer = host.agenda, host.observer
        self.load = Load(host.agenda, host.settings.capacity)
        self.served = self.busy = 0
        self._recent: Recent[Visit] = Recent()
        self._turn_at = host.agenda.now

    def admit(self, link: Neighbour, request: Request, query: int, reserve: float) -> Visit | None:
        """None if it has been dealt with. `query` is the id that the lab knows it by."""
        earlier = self._recent.get(request.id)
        if earlier is not None and earlier.link is link:
            if earlier.sent:
                link.recast(earlier.sent)
            else:
                link.keep_alive()
            return None
        if self.agenda.now >= self._turn_at:
            self._turn_at = self.agenda.now + _REMEMBERED_S
            self._recent.turn()
        visit = self._recent.new[request.id] = Visit(self, link, request)
        served = self.load.admit(reserve)
        if self._observer is not None:
            self._observer.visited(query, served)
        if served:
            self.served += 1
            return visit
        self.busy += 1
        visit.reply(refusal("busy"))
        return None
