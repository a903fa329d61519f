"""A phone that serves copies for its hub. What they cannot answer it passes to that hub."""

from functools import partial
from typing import Final

from hivewise.links.agenda import Timer, cancel
from hivewise.model.context import context_of
from hivewise.routing.copies.holding import WANT_S, Holding
from hivewise.routing.copies.messages import Appoint, Copy, Refer, Unheld
from hivewise.routing.interface import Step
from hivewise.routing.labels import label
from hivewise.routing.messages import Question, Reply
from hivewise.routing.params import TRUST_S
from hivewise.routing.parts import Parts
from hivewise.routing.records import register_of
from hivewise.routing.rpc.admission import Visit
from hivewise.routing.rpc.calls import refusal
from hivewise.routing.rpc.load import FILLING
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import NEW
from hivewise.routing.rule import GAP_S, Whereabouts

_SILENT_S: Final = 20.0
"""An asker's link is forgotten after this long. The asker has given it up by then."""


class Volunteer:
    def __init__(self, parts: Parts, where: Whereabouts) -> None:
        self._parts, self._host, self._where = parts, parts.host, where
        self._agenda, self._register = parts.host.agenda, register_of(parts.host.city)
        self.holding: Holding | None = None
        self.hub: Neighbour | None = None
        """It outlasts the duty, for the questions that are still on their way."""
        self.others = Refer([])
        """Its hub's volunteers, for the askers that this one has no room for."""
        self.askers: set[Neighbour] = set()
        self._placed_at = self._strayed_at = parts.host.agenda.now
        self._timer: Timer | None = None

    def placed(self) -> None:
        """A hub has said which side this is. A phone that relays or vouches answers for all of its
        last two minutes, and not only for those in which it asked.
        """
        now, where = self._agenda.now, self._where
        if now <= where.active_until:
            if now > self._placed_at + GAP_S:
                self._strayed_at = now
            self._placed_at = now

    def _may_vouch(self) -> bool:
        now, where = self._agenda.now, self._where
        watched = self._strayed_at <= max(now - TRUST_S, where.born_at + GAP_S)
        return watched and now <= self._placed_at + GAP_S and not where.is_doubtful(now)

    # The duty

    def on_appoint(self, link: Neighbour, appoint: Appoint) -> None:
        if not appoint.on_duty and link is self.hub:
            self._end_duty()
        elif appoint.on_duty and link.member is not None and self.holding is None:
            self._release_hub()
            self.hub, self.holding = link, Holding(self._host, link)
            link.calls += 1  # so that the link is kept, though the phone move to another entry
            self._tick()

    def on_copy(self, link: Neighbour, copy: Copy) -> None:
        if self.holding is not None and link is self.hub:
            self.holding.take(copy)

    def _tick(self) -> None:
        now, links, holding = self._agenda.now, self._parts.links, self.holding
        cancel(self._timer)
        if holding is not None and holding.lasts and links.willing:
            self._where.asked(now)  # so that it stays in touch
            self._parts.visits.load.advance()
            holding.want(int(self._parts.visits.load.demand))
        else:
            self._end_duty()
        for link in [link for link in links.all.values() if link in self.askers]:
            if now > link.heard_at + _SILENT_S and link.member is None:
                links.endpoint.drop(link)
        self.askers = {link for link in self.askers if link.open}
        if self.holding is not None or self.askers:
            self._timer = self._agenda.at(now + WANT_S, self._tick)
        else:
            self._release_hub()

    def report(self, gauges: dict[str, float]) -> None:
        gauges["zones_copied"] = 0 if self.holding is None else len(self.holding.zones)

    def stop(self) -> None:
        cancel(self._timer)
        self._end_duty()
        self._release_hub()

    def _end_duty(self) -> None:
        if self.holding is not None:
            self.holding, links = None, self._parts.links
            links.broadcast([link for link in links.all.values() if link in self.askers], Refer([]))

    def _release_hub(self) -> None:
        if self.hub is not None:
            self.hub.calls -= 1
            self.hub = None

    # Others' questions

    def called(self, link: Neighbour) -> None:
        if self.holding is None and link not in self.askers:
            link.send(Refer([]))
        self.askers.add(link)

    def on_question(self, link: Neighbour, question: Question) -> None:
        visits, hub, holding = self._parts.visits, self.hub, self.holding
        visit = visits.admit(link, question, question.id ^ question.salt, NEW)
        if holding is None or not holding.lender.usable:
            link.cast(Refer([]))
        elif self._host.random.random() * visits.load.percent > FILLING and self.others.referrals:
            link.cast(self.others)
        if visit is None:
            return
        zone = self._host.city.zone_of.get(question.segment)
        if hub is None or zone is None or question.register != self._register:
            visit.reply(refusal("no_route"))
            return
        name = self._parts.expert.name_in(zone)
        if holding is not None and (reply := holding.reply(question, zone, name)) is not None:
            self._reply(visit, question, Step(name, "", reply.best / 1000, "has a copy"), reply)
        elif question.hops_left < 2:
            visit.reply(refusal("hop_limit"))
        else:
            own = self._parts.expert.answer(context_of(question.segment, question.slot))
            known, question.own = [one for one in (question.own, own) if one is not None], None
            step = Step(name, hub.public(zone), 1.0, "lent the copy")
            unheld = Unheld(question.id, 0, question, link.public(zone), known)
            done = partial(self._reply, visit, question, step)
            self._parts.calls.make(hub, unheld, visit.deadline, done)

    def _reply(self, visit: Visit, question: Question, step: Step, reply: Reply | None) -> None:
        if reply is None:
            visit.reply(refusal("timeout"))
            return
        if step.chose:
            reply.reached = [step.chose, *reply.reached]
        if question.explain:
            reply.steps = [step, *(reply.steps or ())]
        if not self._may_vouch():
            label(reply)
        visit.reply(reply)
