"""Requests and their replies. A request is resent on its own link, and never sent on another:
a silent peer may have passed it on.
"""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Any, Final

from hivewise.links.agenda import Timer, cancel
from hivewise.routing.greetings import in_ms
from hivewise.routing.interface import Host
from hivewise.routing.messages import Claim, Ping, Replies, Reply, Request, Response, Route, unpack
from hivewise.routing.rpc.claims import Claims, asks_unannounced, is_granted
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import Pace
from hivewise.routing.rpc.tries import Budget

_SUSPECT_TRIES: Final = 3
_MOST_TRIES: Final = 6
_BOX_WAITS_S: Final[tuple[float, ...]] = (0.11, 0.05, 0.1, 0.2, 0.4, 0.8)
"""Between boxes few packets are lost. Silence is more often a queue, or a phone being asked."""
_RESENT: Final = 3
"""Of the requests that wait on a silent link. More would only lengthen a stalled peer's queue."""
_WAITS: Final = 12
"""A question may wait at hubs five times, and unevenly."""
_JITTER_S: Final = 0.015
"""The callee's time is shorter by a round trip and this, so that a slow reply is still in time."""
_LONGEST_WAIT_S: Final = 0.35
"""On a link that is slower, a resend that waited for the round trip would come too late."""
_MANY_LEGS: Final = 5
"""A packet that holds so many questions is resent sooner, and twice, which costs more traffic."""
_BURST: Final = 16
"""The replies to so many requests, or to one with many legs, may queue on a phone's link."""
_FLOW_S: Final = 0.05
"""While they keep coming this often, none is overdue. It is a full packet's time at 200 kbit/s."""
_LEG_S: Final = 0.001
"""What each leg adds on such a link, until the first packet of replies has come."""
_TOGETHER_S: Final = 0.02
"""A reply to a request that began later than this has overtaken, and so shows a loss."""
_SLOW_S: Final = 0.2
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
        self.began_at, self.tries, self.timed = calls.agenda.now, 0, True
        self._wired = calls.is_box and link.session.role == "fog"
        self._queued = link.calls >= _RESENT
        legs = len(request.legs) if isinstance(request, Route) else 1
        self._is_laden, self._first_reply_at = legs >= _MANY_LEGS, -inf
        if not calls.is_box and (self._is_laden or link.calls >= _BURST):
            link.burst_at = self.began_at
            self._first_reply_at = self.began_at + link.rtt_s + _LEG_S * legs
        self.twice = False
        """Whether it first goes in two packets. Its reply then comes in two."""
        self.timer: Timer | None = None
        self.heard: Callable[[Replies], None] | None = None
        """Is given each leg's reply once. The route's `legs` keep those that have had none."""
        self.late_at = self._resend_at = inf
        self.on_late: Callable[[], None] | None = None
        """Is called at `late_at`, which it may set again. One timer serves that and the resends."""

    def send(self) -> None:
        agenda, link, deadline = self._calls.agenda, self.link, self._deadline
        crowded = self.tries > 0 and self._calls.pace.is_crowded(link)
        silent = self.tries > 0 and link.heard_at <= self.began_at
        if self.tries >= _SUSPECT_TRIES - self._wired and silent and not crowded:
            link.suspect()
        if agenda.now >= deadline or not link.open:
            self._calls.end(self, None)
            return
        if not (crowded or (silent and self._queued)):
            spare_s = link.rtt_s + min(link.rtt_s, _JITTER_S)
            self.request.left_ms = in_ms(deadline - agenda.now - spare_s)
            # A peer that is heard is not stalled, so the link is losing packets.
            link.cast(self.request, self._is_laden and not silent if self.tries else self.twice)
        self.sent()

    def sent(self) -> None:
        agenda, deadline = self._calls.agenda, self._deadline
        self.tries += 1
        # Many questions must not wait longer on the word of one late acknowledgement.
        resend_s = self.link.overdue_s if self._is_laden else self.link.resend_s
        wait_s = min(resend_s, _LONGEST_WAIT_S) + _WAITS * self._calls.hub_wait_s
        if self._wired:
            wait_s = max(wait_s, _BOX_WAITS_S[self.tries - 1])
        again_at = agenda.now + wait_s + agenda.lag_s if self.tries < _MOST_TRIES else deadline
        self._resend_at = min(again_at, deadline)
        self._wait()

    def _wait(self) -> None:
        self.timer = self._calls.agenda.at(min(self._resend_at, self.late_at), self._wake)

    def _wake(self) -> None:
        calls, agenda = self._calls, self._calls.agenda
        flows = calls.flowed_for - _TOGETHER_S <= self.began_at < calls.flowed_at
        until = min(calls.flowed_at + _FLOW_S if flows else self._first_reply_at, self._deadline)
        if agenda.now < until:
            self.timed, self.timer = False, agenda.at(until, self._wake)
            return
        if self._resend_at <= self.late_at:
            return self.send()
        self.late_at = inf
        try:
            if self.on_late is not None:
                self.on_late()
        finally:
            if self._calls.pending.get((self.link, self.request.id)) is self:
                self._wait()


class Calls:
    """The requests that this node has sent. Their fate teaches it which links deliver."""

    def __init__(self, host: Host) -> None:
        self.agenda = agenda = host.agenda
        self.pending: dict[tuple[Neighbour, int], Call] = {}
        self.pace = Pace(agenda, host.random)
        self.hub_wait_s = 0.0
        """How long a phone's entry says that its input waits."""
        self.flowed_at = self.flowed_for = -inf
        """When a reply to a burst last came, and when its request began. A phone's links share one
        radio, so the replies of one wait behind another's."""
        self.budget, self.claims = Budget(agenda), Claims(agenda)
        self.is_box, self.pings = host.settings.kind == "fog", 0

    def make(
        self, link: Neighbour, request: Request, deadline: float,
        done: Callable[[Reply | None], None], claim: Claim | None = None,
    ) -> None:  # fmt: skip
        """Calls `done` once, and never at once. It is given None if no reply came in time.

        With a `claim`, the request is sent only if the peer grants that.
        """
        if claim is not None and not (link.session.role == "phone" and asks_unannounced(claim)):
            done = partial(self._claimed, link, request, deadline, done)
            request = self.ping_for(claim)
        if (call := self.prepare(link, request, deadline, done)) is not None:
            call.send()

    def prepare(
        self, link: Neighbour, request: Request, deadline: float,
        done: Callable[[Reply | None], None],
    ) -> Call | None:  # fmt: skip
        """As `make`, but the caller must `send` it. With None, `done` will soon be told so."""
        if self.agenda.now >= deadline or not link.open or (link, request.id) in self.pending:
            self.agenda.at(self.agenda.now, partial(done, None))
            return None
        return self._begin(link, request, deadline, done)

    def adopt(
        self, link: Neighbour, request: Request, deadline: float,
        done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        """As `make`, for a request that went in the first packet of this link's dial."""
        call = self._begin(link, request, deadline, done)
        call.timed = False
        call.sent()

    def ping_for(self, claim: Claim) -> Ping:
        self.pings += 1
        return Ping(self.pings, 0, claim)

    def _begin(
        self, link: Neighbour, request: Request, deadline: float,
        done: Callable[[Reply | None], None],
    ) -> Call:  # fmt: skip
        call = self.pending[link, request.id] = Call(self, link, request, deadline, done)
        link.calls += 1
        if link.awaited_at < link.heard_at:
            link.awaited_at = self.agenda.now
        return call

    def _claimed(
        self, link: Neighbour, request: Request, deadline: float,
        done: Callable[[Reply | None], None], reply: Reply | None,
    ) -> None:  # fmt: skip
        if is_granted(reply):
            self.make(link, request, deadline, done)
        else:
            done(reply)

    def on_reply(self, link: Neighbour, reply: Reply) -> None:
        call = self.pending.get((link, reply.id))
        if call is not None:
            self._learn(call, reply)
            self.end(call, reply)

    def on_replies(self, link: Neighbour, replies: Replies) -> None:
        call = self.pending.get((link, replies.id))
        if call is None or call.heard is None:
            return
        route, places = call.request, set(replies.places)
        assert isinstance(route, Route)
        legs: list[Any] = route.legs  # or compiled code would build each tuple anew
        left = [leg for leg in legs if leg[0] not in places]
        repeats = len(legs) - len(left) < len(replies.places)
        if replies.packed:
            replies.bodies, replies.packed = unpack(replies.packed), b""
        if len(replies.places) != len(replies.bodies):
            return
        self._learn(call, replies)
        if repeats:
            bodies = dict(zip(replies.places, replies.bodies, strict=True))
            replies.places = list({leg[0]: None for leg in route.legs if leg[0] in places})
            replies.bodies = [bodies[place] for place in replies.places]
        route.legs, call.timed = left, False
        call.heard(replies)
        if not route.legs and (link, route.id) in self.pending:
            self.end(call, Reply(0, held_ms=replies.held_ms))

    def _learn(self, call: Call, reply: Response) -> None:
        if not isinstance(call.request, Ping):
            call.link.told_load(reply.load)
        if call.began_at <= call.link.burst_at:
            self.flowed_at, self.flowed_for = self.agenda.now, call.began_at
        if call.timed:  # after a resend too, or a link that has slowed would never be measured
            call.link.measured(max(self.agenda.now - call.began_at - reply.held_ms / 1000, 0.0))

    def end(self, call: Call, reply: Reply | None) -> None:
        del self.pending[call.link, call.request.id]
        cancel(call.timer)
        call.link.calls -= 1
        # A second try may begin too late for any reply. Blamed for that, no spare would be taken.
        had_time = self.agenda.now > call.began_at + call.link.overdue_s
        if reply is not None or self.is_box or had_time:
            call.link.fault += (self._blame(call, reply) - call.link.fault) * _LEARNING
        call.done(reply)

    def _blame(self, call: Call, reply: Reply | None) -> float:
        """A phone also minds a box whose link is slow or lossy, since it can choose another."""
        if reply is None or self.is_box or call.link.session.role != "fog":
            return float(reply is None)
        if self.flowed_at >= call.began_at:  # the wait was the phone's own queue
            return 0.0
        on_link_s = self.agenda.now - call.began_at - reply.held_ms / 1000
        resent_s = call.link.resend_s + call.link.rtt_s / 2
        return 0.5 * (on_link_s > min(max(resent_s, call.link.usual_rtt_s), _SLOW_S))

    def end_all(self) -> None:
        while self.pending:
            self.end(next(iter(self.pending.values())), None)
