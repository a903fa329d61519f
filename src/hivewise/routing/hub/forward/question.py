"""A question at a hub. It is answered here if the hub keeps its zone, or else passed on."""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import islice
from typing import Final

from msgspec.structs import replace

from hivewise.model.context import SLOTS, context_of
from hivewise.routing.asker.questions import Expert, label
from hivewise.routing.hub.answer.cache import Ready
from hivewise.routing.hub.answer.choose import Consulting
from hivewise.routing.hub.answer.present_times import Timing
from hivewise.routing.hub.answer.query import Query
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.interface import Host
from hivewise.routing.messages import Claim, Question, Reply
from hivewise.routing.params import FULL_MESH, GRACE_S, TRUST_S
from hivewise.routing.records import is_sound, register_of
from hivewise.routing.rpc.admission import Visits
from hivewise.routing.rpc.calls import Calls, refusal
from hivewise.routing.rpc.claims import TAKEN
from hivewise.routing.rpc.load import FILLING, FULL
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import NEW, PASSED_ON
from hivewise.routing.rpc.tries import Race, Tries

LEAST_TO_ASK: Final = 1
"""The oldest level of phone whose questions are still served."""
_PATIENCE_S: Final = 0.05
"""Before the second try of a box's own question. A keeper that asks another box takes less."""
PING_STEP_S: Final = 0.015
"""A keeper that has not answered a ping by then has its fellows pinged too."""


def _labelled(done: Callable[[Reply], None], reply: Reply) -> None:
    label(reply)
    done(reply)


class Serving:
    def __init__(
        self, host: Host, members: Membership, tables: Tables, ways: Ways, calls: Calls,
        visits: Visits, consulting: Consulting, expert: Expert, timing: Timing, ready: Ready,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._members, self._tables = host, host.agenda, members, tables
        self._ways, self._calls, self._visits = ways, calls, visits
        self._consulting, self._expert, self.timing = consulting, expert, timing
        self._register = register_of(host.city)
        self.forwards = self.forwards_corrected = 0
        """The second counts those to another keeper than the list alone would give."""
        self.follow_up: Callable[[Query, Reply], None] = lambda query, reply: query.pass_back(reply)
        self.from_copy: Callable[[Query], Reply | None] = lambda query: None
        self.ready, self.judged = ready, ready.judged
        calls.claims.judge_later_try = self._judge_later_try

    # This hub's own questions

    def ask(self, question: Question, deadline: float, done: Callable[[Reply], None]) -> None:
        if deadline <= self._agenda.now:  # it came during a pause, and must start no ask
            return done(refusal("timeout"))
        if self._tables.past.is_lost():
            done = partial(_labelled, done)
        settings, tries = self._host.settings, Tries(self._calls.budget, question, deadline, done)
        kept = self._tables.kept(self._host.city.zone_of.get(question.segment, -1)) is not None
        if settings.deposit_s and settings.kind == "fog" and not kept:
            tries.plan_second(self._members.seating.number, _PATIENCE_S + 4 * self._agenda.lag_s)
            tries.again = partial(self._ask_again, tries)
        self._try(tries, question)

    def _ask_again(self, tries: Tries) -> None:
        if not self._agenda.behind:
            self._try(tries, tries.add(1, self._host.settings.name))

    def _try(self, tries: Tries, question: Question) -> None:
        passed = Passed(question.id, 0, self._members.seat, question, [], [])
        self.begin(passed, tries.deadline, tries.ended)

    # Others' questions

    def _judge_later_try(self, claim: Claim) -> str:
        members, attempt = self._members, claim.attempt
        seating = members.seating
        entry = seating.seat_of.get(attempt.first_entry, -1)
        if attempt.first_entry == self._host.settings.name:
            return TAKEN
        if attempt.list_number:
            same = attempt.list_number == seating.number and claim.zone in self._host.city.place_of
            if not same or self._ways.reserved(claim.zone, entry) == members.seat:
                return TAKEN
        if self._agenda.behind or self._visits.load.percent >= FULL:
            return "busy"
        # That entry may have had the question too, and a label depends on every relay's past.
        return "" if self._ways.was_just_with(entry) else "catching_up"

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
            passed = Passed(question.id, 0, self._members.seat, question, [link.public(zone)], [])
            if own is not None and own.node == passed.path[0]:
                passed.known = [own]
            done: Callable[[Reply], None] = visit.reply
            if self._may_have_strayed(question, zone):
                done = partial(_labelled, done)
            self.begin(passed, visit.deadline, done)

    def _may_have_strayed(self, question: Question, zone: int) -> bool:
        """Whether the entry of an earlier try may have relayed it, and has been on another side.

        One that nobody here has heard may still hear the asker. Alone, it can relay nothing.
        """
        attempt, ring = question.attempt, self._members.ring
        if attempt is None or not attempt.number:
            return False
        entry, is_present = (
            ring.seating.seat_of.get(attempt.first_entry, -1),
            self._members.is_present,
        )
        if self._ways.was_just_with(entry):
            return False
        near = islice(ring.seating.nearest(ring.place_of[zone], ring.seating.listed), FULL_MESH)
        return is_present(entry) or any(seat != entry and not is_present(seat) for seat in near)

    def on_passed(self, link: Neighbour, passed: Passed) -> None:
        question = passed.question
        visit = self._visits.admit(link, passed, question.id ^ question.salt, PASSED_ON)
        if visit is not None:
            self.begin(passed, visit.deadline, visit.reply)

    def begin(self, passed: Passed, deadline: float, done: Callable[[Reply], None]) -> None:
        question, own = passed.question, self._members.seat
        zone = self._host.city.zone_of.get(question.segment)
        if zone is None or question.register != self._register or question.slot >= SLOTS:
            done(refusal("no_route"))
            return
        if zone in self.timing.zones:
            done = partial(self.timing.add_now, zone, question, done)
        if not (passed.known or question.explain) and self._agenda.now < deadline:
            ready = self.ready.zone(zone, passed.seats, question.witnesses, passed.path)
            context, app_id = (
                context_of(question.segment, question.slot),
                question.id ^ question.salt,
            )
            made = (
                None if ready is None else ready.reply(context, question.exit, question.day, app_id)
            )
            if made is not None:
                return done(replace(made.reply, reached=[]))
        self._visits.charge_in_full()
        passed.known = [answer for answer in passed.known if is_sound(answer)]
        query = self._query(passed, zone, deadline, done)
        table, chosen = self._tables.kept(zone), bool(passed.seats) and passed.to == own
        if table is not None and (chosen or not self._is_filling(table)):
            self._consulting.consult(query)
        elif (reply := self.from_copy(query)) is not None:
            query.finish(reply)
        else:
            self._pass_on(query, passed.to, "no_route")

    def straight_way(self, common: Question, zone: int) -> tuple[Neighbour, int, bool] | None:
        """For a route's legs at their entry: the keeper that `begin` would send them straight to,
        its seat, and whether it must be pinged first.
        """
        if self._tables.kept(zone) is not None or common.register != self._register:
            return None
        query = self._query(Passed(0, 0, 0, common, [""], []), zone, 0.0, lambda reply: None)
        first = next(self._steps(query, self._ways.keepers_for(zone, query.seats)), None)
        if first is None or first[0] is not self._ways.link_to(first[1]):
            return None
        claim, (link, seat) = query.claim, first
        return link, seat, claim is not None and not self._is_reserved(query, claim, link)

    def go_on(
        self, passed: Passed, deadline: float, done: Callable[[Reply], None], link: Neighbour,
        to: int, reply: Reply | None,
    ) -> None:  # fmt: skip
        """With a leg that went that way among others, as if it had gone alone."""
        zone = self._host.city.zone_of.get(passed.question.segment)
        if zone is None:
            done(refusal("no_route"))
        else:
            self._replied(self._query(passed, zone, deadline, done), link, to, reply)

    def _query(
        self, passed: Passed, zone: int, deadline: float, done: Callable[[Reply], None]
    ) -> Query:
        name = self._expert.name_in(zone)
        return Query(passed, zone, name, self._members.seat, deadline, done, self.judged)

    def _is_filling(self, table: Table) -> bool:
        """Whether a fellow's table probably has more. A large one takes minutes to load."""
        now, standing, tables = self._agenda.now, table.standing, self._tables
        if standing.is_whole(now):
            return False
        if not tables.is_loaded or now < tables.filled_at + GRACE_S:
            fellows = self._ways.keepers_for(table.zone, [self._members.seat])
            if not all(map(self._members.is_young, fellows)):
                return True
        return now < standing.kept_at + (TRUST_S if self._members.load > FILLING else GRACE_S)

    def _pass_on(self, query: Query, to: int, otherwise: str) -> None:
        """To that keeper, if the sender chose one and it can be had."""
        keepers, claim = self._ways.keepers_for(query.zone, query.seats), query.claim
        steps = self._steps(query, keepers if to in query.seats else [to, *keepers])
        first = next(steps, None)
        if first is None:
            self._stop(query, otherwise if query.hops_left > 0 else "hop_limit")
        elif claim is None or self._is_reserved(query, claim, first[0]):
            self._forward(query, first[0], first[1])
        else:
            choice = [first, *steps]
            ping = partial(self._ping, claim, query.deadline, choice)
            step_s = max(2 * first[0].rtt_s, PING_STEP_S)
            won = partial(self._won, query, choice)
            Race(self._agenda, len(choice), step_s, ping, won).widen(1)

    def _steps(self, query: Query, keepers: list[int]) -> Iterator[tuple[Neighbour, int]]:
        """Different links, each with the keeper that it leads to."""
        links: list[Neighbour] = []
        for seat in keepers if query.hops_left > 0 else []:
            link = self._ways.step(seat, query.seats)
            if link is None or link.foreign or link in links:
                continue
            if link.member is None or not self._ways.spoils(query.claim, link.member.seat):
                links.append(link)
                yield link, seat

    def _is_reserved(self, query: Query, claim: Claim, link: Neighbour) -> bool:
        """Whether this is a first try at its entry, and that is the link to its reserved keeper."""
        attempt, seating, own = claim.attempt, self._members.seating, self._members.seat
        if attempt.number or query.relays or attempt.list_number != seating.number:
            return False
        if not attempt.list_number or own not in seating.names:
            return False
        reserved = self._ways.reserved(query.zone, own)
        if link is self._ways.link_to(reserved):
            return True
        if self._members.is_present(reserved):
            self._ways.want_direct(reserved)
        return False

    def _ping(
        self, claim: Claim, deadline: float, choice: list[tuple[Neighbour, int]], place: int,
        done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        self._calls.make(choice[place][0], self._calls.ping_for(claim), deadline, done)

    def _won(
        self, query: Query, choice: list[tuple[Neighbour, int]], place: int, reason: str
    ) -> None:
        if place < 0:
            self._stop(query, reason)
        else:
            self._forward(query, choice[place][0], choice[place][1])

    def _stop(self, query: Query, reason: str) -> None:
        if self._tables.kept(query.zone) is not None:
            self._consulting.consult(query)
        else:
            query.finish(refusal(reason))

    def _forward(self, query: Query, link: Neighbour, to: int) -> None:
        ways, zone = self._ways, query.zone
        ways.want_direct(to)
        self.forwards += 1
        self.forwards_corrected += to != ways.reserved(zone, self._members.seat)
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
            self._pass_on(query, self._members.seat, reply.reason)
        elif reply.expert:
            self.follow_up(query, reply)
        else:
            query.pass_back(reply)
