"""A phone's own questions: each goes to one home, and its reply to the app.

Where its homes cannot reach each other, it asks each side in turn and takes the best answer.
"""

from collections.abc import Callable
from typing import Final

from hivewise.links.agenda import cancel
from hivewise.model.context import SLOT_BITS, Context
from hivewise.routing.answering import Answering
from hivewise.routing.calls import Call, outcome, refusal, thousandths
from hivewise.routing.interface import Host, Outcome
from hivewise.routing.messages import SEATS, Reply
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.next_hop import FILLING, FULL, choose, load_of
from hivewise.routing.params import GRID, LEASE_S, SOONEST_S
from hivewise.routing.phone.homes import Homes
from hivewise.routing.pressure import Throttle
from hivewise.routing.ring import holds

_CROWD: Final = 3
"""Questions that are already waiting for one hub."""


class Question(Call):
    asking: "Asking"
    done: Callable[[Outcome], None]
    open = 0
    spent = 0
    """The hubs that its present try may visit, and those that earlier tries may have."""
    in_a_crowd = False
    best: Reply | None = None
    best_at = 0.0

    def or_best(self, reply: Reply) -> Reply:
        """The better of this and an earlier side's reply, unless that has outlived its lease."""
        best, now = self.best, self.agenda.now
        lost = reply.answer is None and reply.reason == "no_route"  # a keeper's word says more
        if best is not None and (lost or thousandths(best.answer) > thousandths(reply.answer)):
            best.age_ms += int((now - self.best_at) * 1000) if best.age_ms else 0
            reply = best if best.age_ms <= 1000 * LEASE_S else reply
        self.best, self.best_at = reply, now
        return reply

    def on_timer(self) -> None:
        """A hub that gives out shares has a queue, which a resend would only lengthen. So may
        one that is silent, and the first few questions' resends will tell whether it is there.
        """
        now, link = self.agenda.now, None if self.way is None else self.way.link
        if link is not None and now < self.deadline and (
            now < link.turn_at or (self.in_a_crowd and link.heard_at <= self.sent_at)
        ):  # fmt: skip
            when = min(now + max(link.rtt_s, SOONEST_S), self.deadline)
            self.timer = self.agenda.at(when, self.on_timer)
        else:
            super().on_timer()

    def expire(self) -> None:
        self.asking.finish(self, self.or_best(refusal("timeout" if self.ways else "no_route")))


class Asking:
    def __init__(self, host: Host, homes: Homes, answering: Answering) -> None:
        self._agenda, self._homes, self._name = host.agenda, homes, host.settings.name
        self._host, self._random, self._answering = host, host.random.random, answering
        self.pending: dict[int, Question] = {}
        self.forwards, self._throttle = 0, Throttle()
        homes.on_home = self._send_waiting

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
        self._homes.note_question()
        question = self.pending[query_id] = Question(
            agenda, query_id, context, zone, agenda.now + deadline_s, hop_limit, [], explain
        )
        question.asking, question.done, question.salt, question.exit = self, done, salt, exit
        question.known = self._answering.own(context)
        if not hop_limit:
            self.finish(question, refusal("hop_limit"))
        elif not self._send(question):
            if self._homes.hopeful:  # a link may open in time
                question.timer = agenda.at(question.deadline, question.on_timer)
            else:
                self.finish(question, refusal("no_route"))

    def _send(self, question: Question) -> bool:
        now, zone = self._agenda.now, question.zone
        homes = [home for home in self._homes.all if not home.link.foreign]
        if question.spent:
            homes = [home for home in homes if home.link.member is not None]
            homes = [home for home in homes if not question.spent >> home.seat & 1]
        ways = [home.kept if holds(home.zones, zone) else home.elsewhere for home in homes]
        if self._homes.deputies.ways and not (self._homes.split or question.spent):
            ways += self._homes.deputies.toward(zone)
        way = choose(ways, question.visited, zone, now, self._random)
        if way is None or not way.link.usable:
            return False
        if not question.in_time(way):
            if not question.ways:  # unsent questions cannot show that the link is quick again
                way.link.probe()
            self.finish(question, question.or_best(refusal("timeout")))
            return True
        relays = any(way is home.elsewhere for home in homes)
        full = bool(question.ways or relays) and load_of(way.link, now) > FULL  # it would say so
        if full:
            self._homes.want_advice()
        if full or not way.link.take_turn() or not (question.ways or self._admits()):
            self.finish(question, question.or_best(refusal("busy")))
            return True
        question.in_a_crowd = way.link.calls >= _CROWD
        self.forwards += 1
        if self._homes.split or question.spent:  # each try keeps to hubs that no other may use
            home = next(home for home in homes if home.link is way.link)
            # Its list may have grown since its view.
            width = (1 << min(home.view.seats + GRID, SEATS)) - 1
            question.avoid = question.spent | home.absent & width
            question.open = width & ~question.avoid
        if question.steps is not None:
            expected = max(way.first - way.link.cost(), 0.0)
            question.note(self._name, way.link.public(zone), expected, "is the most promising home")
        question.send(way)
        return True

    def _admits(self) -> bool:
        return self._throttle.admits(self._agenda.now)

    def _send_waiting(self) -> None:
        for question in [q for q in self.pending.values() if not q.ways]:
            self._send(question)

    def on_reply(self, link: Neighbour, reply: Reply) -> None:
        question = self.pending.get(reply.id)
        if question is None or (way := question.way) is None or way.link is not link:
            return
        if link.foreign:  # the question went out before the greeting came
            reply = Reply(reply.id, reply.load, None, "no_route", held_ms=reply.held_ms)
        if reply.interim:
            question.hold(reply)
            return
        question.replied(way, reply)
        if reply.gap_ms and not link.is_paced:  # or all phones' turns would come together
            link.turn_at = self._agenda.now + reply.gap_ms / 1000 * (1 + self._random())
        link.gap_s = reply.gap_ms / 1000
        if reply.reason == "busy" and not reply.best:
            self._homes.want_advice()
        elif reply.answer is not None and reply.load < FILLING and not reply.gap_ms:
            self._throttle.met_room()
        if reply.answer is None and question.may_retry(reply):
            # A deputy's refusal does not say whether it could have vouched for a path through it.
            question.unbroken &= link not in self._homes.deputies.acting
            if self._send(question):
                return
        if question.open and not question.unbroken:
            reply = question.or_best(reply)
            question.spent |= question.open
            # A silent hub may have passed it on, to an expert that the other side would ask too.
            if not question.silent and question.hops_left and self._send(question):
                return
        self.finish(question, reply)

    def finish(self, question: Question, ending: Reply) -> None:
        if (reply := question.last_word(ending)) is None:
            return
        del self.pending[question.id]
        failed = reply.answer is None and reply.reason in ("busy", "timeout")
        # With a best offer, it is one expert that is busy. The hubs have room for other roads.
        failed = failed and not (reply.reason == "busy" and reply.best)
        if question.ways and failed and question.interim is None:
            self._throttle.failed()
        own, name = self._answering.own(question.context), self._name
        fallback = None if self._amid_overload(question, reply) else own
        question.conclude(reply, fallback, self._homes.awake)
        knows = own is not None or question.steps is not None
        question.done(outcome(reply, name, self._answering.public(question.zone) if knows else ""))

    def _amid_overload(self, question: Question, reply: Reply) -> bool:
        """Overload can last, and a stable network must not give poor answers: better a retry."""
        if reply.answer is not None or reply.reason == "hop_limit":
            return False
        links, throttle = [home.link for home in self._homes.all], self._throttle
        silent = not question.ways and not all(link.usable for link in links)
        if throttle.is_modest and (silent or reply.reason == "no_route"):
            # Hubs may have died instead, which does not last.
            return throttle.was_overloaded(self._agenda.now)
        refused = reply.reason == "busy" or any(link.is_paced for link in links)
        return throttle.is_overload(self._agenda.now, refused, sent=bool(question.ways))

    def end_all(self) -> None:
        for question in list(self.pending.values()):
            cancel(question.timer)
            self.finish(question, refusal("unavailable"))
