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
from hivewise.routing.messages import Attempt, Claim, Question, Reply
from hivewise.routing.params import ALL_LINKED, FULL_MESH, GRACE_S, TRUST_S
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
_PING_STEP_S: Final = 0.015
_DIALS: Final = 2
_NO_CLAIM: Final = Claim(0, 0, Attempt(0))
"""Any hub grants it, so a ping with it only asks for a sign of life."""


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
        may_try_twice = bool(settings.deposit_s) and settings.kind == "fog" and not kept
        if may_try_twice and self._calls.budget.plan(
            question, deadline, self._members.seating.number
        ):
            may_dial = self._members.seating.count > ALL_LINKED
            patience_s = _PATIENCE_S + 4 * self._agenda.lag_s + may_dial * self.patience_s(None)
            tries.await_first(patience_s, partial(self._ask_again, tries))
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

    def straight_way(self, common: Question, zone: int) -> tuple[int, bool] | None:
        """For a route's legs at their entry: the keeper that `begin` would send them straight to,
        and whether it must be claimed first.
        """
        if self._tables.kept(zone) is not None or common.register != self._register:
            return None
        query = self._query(Passed(0, 0, 0, common, [""], []), zone, 0.0, lambda reply: None)
        via, to = next(self._steps(query, self._ways.keepers_for(zone, query.seats)), (0, -1))
        return (to, self._must_claim(query, to)) if via == to else None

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
        keepers = self._ways.keepers_for(query.zone, query.seats)
        steps = self._steps(query, keepers if to in query.seats else [to, *keepers])
        if (first := next(steps, None)) is None:
            return self._stop(query, otherwise if query.hops_left > 0 else "hop_limit")
        link = (ways := self._ways).link_to(first[0])
        if link is not None and not (self._must_claim(query, first[0]) or ways.is_quiet(link)):
            return self._forward(query, link, first[1])
        choice, heard = [first, *steps], dict[int, Neighbour]()
        ping, won = (
            partial(self._ping, query, choice, heard),
            partial(self._won, query, choice, heard),
        )
        if link is not None and all(ways.link_to(via) for via, _ in choice[:3]):
            Race(self._agenda, len(choice), self.patience_s(link), ping, won).widen(1)
        else:  # dials are dear, so they are added later, and fewer
            Race(self._agenda, len(choice), self.patience_s(None), ping, won, _DIALS).widen(1)

    def patience_s(self, link: Neighbour | None) -> float:
        """A keeper that has not answered a ping or a dial by then has its fellows tried too."""
        return self._ways.far.patience_s if link is None else max(2 * link.rtt_s, _PING_STEP_S)

    def _steps(self, query: Query, keepers: list[int]) -> Iterator[tuple[int, int]]:
        """Different hubs to turn to, each with the keeper that it is or leads to."""
        ways, tried = self._ways, list[int]()
        keepers = keepers if query.hops_left > 0 else []
        # Should every dial fail, this hub is probably blocked, and a detour is the last hope.
        dialled = [seat for seat in keepers if ways.far.is_promising(seat)][:1]
        for place, seat in enumerate([*keepers, *dialled]):
            link, via = ways.link_to(seat), seat
            if place == len(keepers) or not ways.can_reach(seat):
                link = ways.detour(seat, query.seats)
                via = -1 if link is None else link.seat
            if via < 0 or via in tried or (link is not None and link.foreign):
                continue
            if not ways.spoils(query.claim, via):
                tried.append(via)
                yield via, seat

    def _must_claim(self, query: Query, seat: int) -> bool:
        """False if there is one try, or for a first try at its entry, to its reserved keeper."""
        if query.claim is None:
            return False
        attempt, seating, own = query.claim.attempt, self._members.seating, self._members.seat
        if attempt.number or query.relays or attempt.list_number != seating.number:
            return True
        if not attempt.list_number or own not in seating.names:
            return True
        return seat != self._ways.reserved(query.zone, own)

    def _ping(
        self, query: Query, choice: list[tuple[int, int]], heard: dict[int, Neighbour], place: int,
        done: Callable[[Reply | None], None],
    ) -> None:  # fmt: skip
        def pinged(link: Neighbour | None, reply: Reply | None) -> None:
            if link is not None:
                heard[place] = link
            done(reply)

        seat = choice[place][0]
        claim = query.claim if self._must_claim(query, seat) else None
        self.call_on(seat, claim, [], query.deadline, pinged)

    def call_on(
        self, seat: int, claim: Claim | None, also: list[int], deadline: float,
        done: Callable[[Neighbour | None, Reply | None], None],
    ) -> None:  # fmt: skip
        """Makes sure that a hub is there, and grants the claim if there is one. With none, a dial
        serves as the ping. `done` is never called at once.
        """
        must_ping = claim is not None or self._ways.link_to(seat) is not None

        def reached(link: Neighbour | None) -> None:
            if link is None or not must_ping:
                return done(link, None if link is None else Reply(0))
            ping = self._calls.ping_for(claim or _NO_CLAIM)
            ping.also = also if claim else []
            self._calls.make(link, ping, deadline, partial(done, link))

        self._ways.reach(seat, reached, deadline)

    def _won(
        self, query: Query, choice: list[tuple[int, int]], heard: dict[int, Neighbour], place: int,
        reason: str,
    ) -> None:  # fmt: skip
        if place < 0:
            self._stop(query, reason)
        else:
            self._forward(query, heard[place], choice[place][1])

    def _stop(self, query: Query, reason: str) -> None:
        if self._tables.kept(query.zone) is not None:
            self._consulting.consult(query)
        else:
            query.finish(refusal(reason))

    def _forward(self, query: Query, link: Neighbour, to: int) -> None:
        ways, zone = self._ways, query.zone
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
