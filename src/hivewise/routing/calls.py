"""A query at one node: the hub that it was sent on to, the resends, and what the reply adds.

The caller alone resends, until it has the reply, so an untroubled call is two packets. It is resent
on its own link only: a hub that stays silent is never replaced, since it may have passed it on.

A keeper that waits for an idle radio sends an interim reply meanwhile. Only the asker ever gives
that to an app, and only at its deadline, so no hub can repeat a `stale` answer as a fresh one.
"""

from math import isfinite
from typing import Final

from msgspec.structs import replace

from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context
from hivewise.routing.interface import Answer, Outcome, Reason, Step
from hivewise.routing.labels import near, pass_on
from hivewise.routing.messages import InformedQuery, Query, Reply, pack_seats
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.next_hop import Way
from hivewise.routing.params import LAST_RESORT_S, LEASE_S

MAX_TRIES: Final = 6
SUSPECT_AT_TRY: Final = 4
_SHORTEST_WAIT_S: Final = 0.025
_PATIENCE_S: Final = 0.09
"""A hub that has been heard since is given this long, since it may be asking an expert."""
_LONGEST_RTT_S: Final = 0.1
"""A longer round trip may be an old stall, so it is no reason to give up without trying."""
_FAULT: Final = 0.1
"""How far one call moves its link's share of unanswered calls."""
_FAILING: Final = 0.15
"""With more unanswered, the cause is no lost packet, and resends would only add to a queue."""
_POLL_S: Final = 0.3
"""Between the further resends of a query that waits for a radio, in case its reply is lost."""


def resend_s(rtt_s: float, tries: int) -> float:
    return 1.5 * rtt_s + _SHORTEST_WAIT_S if tries == 1 else max(rtt_s, _SHORTEST_WAIT_S)


def _is_wired(link: Neighbour) -> bool:
    """Between two fog boxes, silence is far more often a wait for an expert than a loss."""
    return link.usual_rtt_s < _SHORTEST_WAIT_S and link.fault < _FAULT / 8


def thousandths(answer: Answer | None) -> int:
    return 0 if answer is None else round(answer.estimate.confidence * 1000)


def is_sound(answer: Answer) -> bool:
    """So that no peer can hand an app what JSON cannot carry."""
    e = answer.estimate
    times = e.seconds > 0 and e.low_s > 0 and e.high_s > 0
    return (
        times
        and 0 < e.confidence <= 1
        and isfinite(e.seconds + e.low_s + e.high_s + e.variance + e.entropy)
    )


class Call:
    """Its owner gives it a way with `send`, passes it the reply, and ends it in `expire`."""

    def __init__(
        self,
        agenda: Agenda,
        query_id: int,
        context: Context,
        zone: int,
        deadline: float,
        hops_left: int,
        visited: list[str],
        explain: bool,
    ) -> None:
        self.agenda = agenda
        self.id, self.context, self.zone = query_id, context, zone
        self.salt = 0
        self.exit: int | None = None
        self.deadline, self.hops_left = deadline, hops_left
        self.visited = visited
        """Every other node that was sent it."""
        self.handed = len(visited)
        """How many of those came before this node."""
        self.silent: list[str] | None = None
        self.avoid = 0
        """Hubs that it may not visit. One that carries an ask goes unnamed in `visited`, since it
        would tell where else the expert drives."""
        self.known: Answer | None = None
        """The best answer of this node and those before it."""
        self.steps: list[Step] | None = [] if explain else None
        self.way: Way | None = None
        self.timer: Timer | None = None
        self.sent_at = self.transmitted_at = agenda.now
        self.tries = self.ways = 0
        self.unbroken = True
        """Whether contact is unbroken with every hub that it was sent to."""
        self.strangers: tuple[str, ...] = ()
        """Hubs with broken contact that were asked as experts. On a path they look like relays."""
        self.interim: Reply | None = None
        self.interim_at = self.sent_at
        self.expired = False

    def expire(self) -> None:
        raise NotImplementedError

    def note(self, node: str, chose: str, expected: float, why: str) -> None:
        if self.steps is not None:
            self.steps.append(Step(node, chose, round(expected, 3), why))

    def in_time(self, way: Way) -> bool:
        return self._spare_ms(way) >= 0

    def send(self, way: Way) -> None:
        self.way, self.sent_at, self.tries = way, self.agenda.now, 0
        self.interim = None  # it showed that another hub had the query, not this one
        self.ways += 1
        self.hops_left -= 1
        way.link.calls += 1
        self._transmit(way)

    def _spare_ms(self, way: Way) -> int:
        """How long the hub may take if its reply is to be back in time."""
        rtt_s = min(way.link.rtt_s, _LONGEST_RTT_S)
        return int((self.deadline - self.agenda.now - 0.8 * rtt_s) * 1000)

    def _transmit(self, way: Way) -> None:
        agenda, link, context = self.agenda, way.link, self.context
        self.tries, self.transmitted_at = self.tries + 1, agenda.now
        when = self.deadline
        resending = self.tries <= (MAX_TRIES if link.fault < _FAILING else 2)
        if (resending or self.interim is not None) and link.open:
            left_ms, explain = max(self._spare_ms(way), 0), self.steps is not None
            query = (Query if self.known is None else InformedQuery)(
                self.id,
                context >> SLOT_BITS,
                context & SLOT_MASK,
                left_ms,
                self.hops_left,
                self.visited,
                explain,
            )
            query.salt, query.exit = self.salt, self.exit
            query.register = link.unconfirmed_register
            if isinstance(query, InformedQuery):
                query.answer = self.known
            if self.avoid:
                query.avoid = pack_seats(self.avoid)
            link.cast(query)
            # The reply may be waiting in this node's own socket.
            wait_s = resend_s(link.rtt_s, self.tries) if self.interim is None else _POLL_S
            if self.tries == 1 and link.calls == 1 and _is_wired(link):
                wait_s += _PATIENCE_S  # no other query would gain from finding it silent sooner
            when = min(when, agenda.now + wait_s + agenda.lag_s)
        cancel(self.timer)
        self.timer = agenda.at(when, self.on_timer)

    def on_timer(self) -> None:
        way = self.way
        if way is not None and way.link.heard_at > self.transmitted_at:
            patient = min(self.transmitted_at + _PATIENCE_S, self.deadline)
            if self.agenda.now < patient:
                self.timer = self.agenda.at(patient, self.on_timer)
                return
        if (
            way is not None
            and self.tries + 1 >= SUSPECT_AT_TRY
            and way.link.heard_at <= self.sent_at
        ):
            way.link.suspect()
        if way is not None and self.agenda.now < self.deadline:
            self._transmit(way)
            return
        if way is not None:
            self._hang_up(way)
            if self.interim is None:
                way.link.fault += (1 - way.link.fault) * _FAULT
                self.silent = [*(self.silent or ()), self.visited[-1]]
            else:  # the hub is not at fault, but it may have sent the query further since
                self.visited += self.interim.reached[: self.hops_left]
                self.hops_left = 0
        self.expired = True
        self.expire()

    def hold(self, interim: Reply) -> bool:
        """Returns whether it is news."""
        old, self.interim, self.interim_at = self.interim, interim, self.agenda.now
        return old is None or old.answer != interim.answer

    def interim_now(self) -> Reply | None:
        """With its age as of now, and without an answer that has grown too old to give."""
        if (interim := self.interim) is None:
            return None
        age_ms = interim.age_ms + int((self.agenda.now - self.interim_at) * 1000)
        if age_ms > 1000 * (LAST_RESORT_S if interim.reason == "stale" else LEASE_S):
            return Reply(0, 0, None, "timeout", interim=True)
        return replace(interim, age_ms=age_ms if interim.age_ms else 0)

    def last_word(self, reply: Reply) -> Reply | None:
        """The asker's choice between this and the interim. None if it must wait to give that."""
        interim = self.interim_now()
        if interim is None or reply.reason not in ("timeout", "expert_lost", "busy"):
            return reply
        have = max(thousandths(reply.answer), thousandths(self.known))
        outvotes = interim.reason == "disputed" and reply.answer is None  # it may be this node
        if not outvotes and near(have, thousandths(interim.answer)):
            return reply
        if self.expired or interim.reason != "stale":
            return interim
        cancel(self.timer)
        self.timer = self.agenda.at(self.deadline, self.on_timer)
        return None

    def _hang_up(self, way: Way) -> None:
        self.way = None
        way.link.calls -= 1
        self.visited.append(way.link.public(self.zone))

    def replied(self, way: Way, reply: Reply) -> None:
        now, link = self.agenda.now, way.link
        cancel(self.timer)
        self._hang_up(way)
        took_s = now - self.sent_at - reply.held_ms / 1000
        if self.tries == 1 or took_s < resend_s(link.rtt_s, 1):  # else it may answer a resend
            link.measured(max(took_s, 0.001))
        elif took_s > link.rtt_s:
            link.measured(1.25 * link.rtt_s)
            link.fault += _FAULT / 4  # a loss that the resend made good
        link.told_load(reply.load)
        link.fault *= 1 - _FAULT
        self.unbroken &= link.trusted
        if reply.reached or reply.silent:
            spent = (reply.reached + reply.silent)[: self.hops_left]  # only a liar names more
            self.visited += spent
            self.hops_left -= len(spent)
            if reply.silent:
                self.silent = [*(self.silent or ()), *spent[len(reply.reached) :]]
        if self.steps is not None and reply.steps:
            self.steps += reply.steps

    def may_retry(self, reply: Reply) -> bool:
        """Only after a hub that sent it nowhere, and not often: free retries deepen overload."""
        refused = reply.reason == "busy" or reply.reason == "no_route"
        went_on = bool(reply.reached or reply.silent or reply.held_ms > 2)
        return (
            refused
            and not went_on
            and self.ways < (3 if self.handed == 0 else 2)
            and self.hops_left > 0
        )

    def conclude(self, reply: Reply, own: Answer | None, unbroken: bool) -> None:
        """Makes it this node's reply. Its own answer stands in for one that is clearly worse."""
        cancel(self.timer)
        outdone = reply.reason == "busy" and not near(thousandths(own), reply.best)
        outvoted = outdone or reply.reason == "disputed"
        if own is not None and not (outvoted or near(thousandths(reply.answer), thousandths(own))):
            reply.answer, reply.age_ms, reply.consensus, reply.nearby = own, 0, None, None
            reply.reason, unbroken = "timeout" if reply.reason == "stale" else reply.reason, False
        if self.strangers:
            giver = None if reply.answer is None or reply.referral else reply.answer.node
            unbroken &= self.strangers == (giver,)
        reply.reason = pass_on(reply.reason, unbroken and self.unbroken)
        if reply.referral is not None and not (unbroken and self.unbroken):
            reply.referral = replace(reply.referral, sure=False)
        reply.reached, reply.silent, reply.steps = self.reached(), self.silent or [], self.steps

    def reached(self) -> list[str]:
        """Who is known to have received it after this node."""
        later, silent = self.visited[self.handed :], self.silent
        return [name for name in later if name not in silent] if silent else later


def refusal(reason: Reason) -> Reply:
    return Reply(0, 0, None, reason)


def outcome(reply: Reply, name: str, public: str) -> Outcome:
    """For this node's own app, to which it goes by its name."""
    answer, reason, nearby, pooled = reply.answer, reply.reason, reply.nearby, reply.consensus
    path = [name, *[node for node in reply.reached if node]]
    steps = reply.steps and [
        Step(name, s.chose, s.expected, s.why) if s.node == public else s for s in reply.steps
    ]
    if pooled is not None and not isfinite(pooled.seconds + pooled.low_s + pooled.high_s):
        pooled = None
    if answer is None or not is_sound(answer):
        if reason == "disputed":  # the expert that outvotes the best was not heard in time
            reason = "timeout"
        refused = Outcome(path, None, reason or "no_route", 0, None, steps)
        if nearby is not None and is_sound(nearby[1]):
            slot, other, refused.nearby_disputed = nearby
            own, refused.consensus = other.node == public, pooled
            refused.nearby = slot, Answer(name, other.version, other.estimate) if own else other
        return refused
    if answer.outdated and reason is None:
        reason = "catching_up"
    if answer.node == public:
        answer = Answer(name, answer.version, answer.estimate)
    if reason is not None:
        best = max(reply.best / 1000, answer.estimate.confidence)
        return Outcome(path, answer, reason, reply.age_ms, None, steps, None, pooled, best)
    voucher = name if reply.keeper == public else reply.keeper
    return Outcome(path, answer, None, reply.age_ms, None, steps, voucher, pooled)
