"""Requests and their replies. A request is resent on its own link, and never sent on another:
a silent peer may have passed it on.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.routing.greetings import in_ms
from hivewise.routing.messages import Reply, Request
from hivewise.routing.neighbour import Neighbour

_SUSPECT_TRIES: Final = 3
_MOST_TRIES: Final = 6
_JITTER_S: Final = 0.015
"""The callee's time is shorter by a round trip and this, so that a slow reply is still in time."""
_LEARNING: Final = 0.1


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
