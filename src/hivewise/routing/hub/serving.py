"""A question at a hub. It is answered here if the hub keeps its zone, or else passed on."""

from collections.abc import Callable
from functools import partial
from typing import Final

from hivewise.model.context import SLOTS
from hivewise.routing.asking import Expert
from hivewise.routing.calls import Calls, refusal
from hivewise.routing.hub.consulting import Consulting
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.query import Query
from hivewise.routing.hub.table import Table
from hivewise.routing.hub.tables import Tables
from hivewise.routing.hub.ways import Ways
from hivewise.routing.interface import Host
from hivewise.routing.messages import Question, Reply
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import GRACE_S
from hivewise.routing.pressure import NEW, PASSED_ON
from hivewise.routing.records import is_sound, register_of
from hivewise.routing.visits import Visits

LEAST_TO_ASK: Final = 1
"""The oldest level of phone whose questions are still served."""


class Serving:
    def __init__(
        self, host: Host, mesh: Mesh, tables: Tables, ways: Ways, calls: Calls, visits: Visits,
        consulting: Consulting, expert: Expert,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._mesh, self._tables = host, host.agenda, mesh, tables
        self._ways, self._calls, self._visits = ways, calls, visits
        self._consulting, self._expert = consulting, expert
        self._register = register_of(host.city)
        self.forwards = 0

    def ask(self, question: Question, deadline: float, done: Callable[[Reply], None]) -> None:
        """This hub's own."""
        self._begin(Passed(question.id, 0, self._mesh.seat, question, [], []), deadline, done)

    def on_question(self, link: Neighbour, question: Question) -> None:
        visit = self._visits.admit(link, question, question.id ^ question.salt, NEW)
        if visit is None:
            return
        zone = self._host.city.zone_of.get(question.segment)
        if question.level < LEAST_TO_ASK:
            visit.reply(refusal("upgrade_required"))
        elif zone is None or link.foreign:
            visit.reply(refusal("no_route"))
        else:
            own, question.own = question.own, None
            passed = Passed(question.id, 0, self._mesh.seat, question, [link.public(zone)], [])
            if own is not None and own.node == passed.path[0]:
                passed.known = [own]
            self._begin(passed, visit.deadline, visit.reply)

    def on_passed(self, link: Neighbour, passed: Passed) -> None:
        question = passed.question
        visit = self._visits.admit(link, passed, question.id ^ question.salt, PASSED_ON)
        if visit is not None:
            self._begin(passed, visit.deadline, visit.reply)

    def _begin(self, passed: Passed, deadline: float, done: Callable[[Reply], None]) -> None:
        question, own = passed.question, self._mesh.seat
        zone = self._host.city.zone_of.get(question.segment)
        if zone is None or question.register != self._register or question.slot >= SLOTS:
            done(refusal("no_route"))
            return
        passed.known = [answer for answer in passed.known if is_sound(answer)]
        query = Query(passed, zone, self._expert.name_in(zone), own, deadline, done)
        table, chosen = self._tables.kept(zone), bool(passed.seats) and passed.to == own
        if table is not None and (chosen or not self._is_filling(table)):
            self._consulting.consult(query)
        else:
            self._pass_on(query, passed.to, "no_route")

    def _is_filling(self, table: Table) -> bool:
        """Whether it is so new that a fellow's table probably has more."""
        now, standing = self._agenda.now, table.standing
        return now < standing.kept_at + GRACE_S and not standing.is_whole(now)

    def _pass_on(self, query: Query, to: int, otherwise: str) -> None:
        ways, zone = self._ways, query.zone
        if to in query.seats:
            to = ways.keeper_for(zone, query.seats)
        link = None if to < 0 else ways.step(to, query.seats)
        if link is None or link.foreign or query.hops_left < 1:
            if self._tables.kept(zone) is not None:
                self._consulting.consult(query)
            else:
                query.finish(refusal(otherwise if query.hops_left > 0 else "hop_limit"))
            return
        ways.want_direct(to)
        self.forwards += 1
        direct = link is ways.link_to(to)
        query.note(link.public(zone), 1.0, "keeps the zone" if direct else "leads to a keeper")
        question, own = query.question, self._expert.answer(query.context)
        known = query.known if own is None else [*query.known, own]
        passed = Passed(question.id, 0, to, question, query.path, query.seats, known)
        self._calls.make(link, passed, query.deadline, partial(self._replied, query, link, to))

    def _replied(self, query: Query, link: Neighbour, to: int, reply: Reply | None) -> None:
        if reply is None:
            query.finish(refusal("timeout"))
            return
        name = link.public(query.zone)
        query.reached.append(name)
        unsure = reply.reason == "catching_up" and not query.question.witnesses
        if unsure or not (reply.keeper or reply.best):
            self._ways.was_unsure(to)
        went_nowhere = reply.reason in ("busy", "no_route") and not (reply.reached or reply.best)
        if went_nowhere and link.member is not None:
            query.path, query.seats = [*query.path, name], [*query.seats, link.member.seat]
            query.hops_left -= 1
            self._pass_on(query, self._mesh.seat, reply.reason)
        else:
            query.finish(reply)
