"""A question or a route at a hub. Both take one path, on which a question is a route of one leg.

Each leg is admitted, and then has a cached reply, or is consulted for here, or is passed on.
"""

from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import islice
from typing import Final

from msgspec.structs import replace

from hivewise.model.context import SLOT_BITS, SLOTS
from hivewise.routing.asker.legs import id_of
from hivewise.routing.greetings import in_ms
from hivewise.routing.hub.answer.cache import Cache
from hivewise.routing.hub.answer.choose import Consulting
from hivewise.routing.hub.answer.present_times import Timing
from hivewise.routing.hub.answer.query import Query
from hivewise.routing.hub.forward.onward import Forwarding
from hivewise.routing.hub.forward.taken import Taken, TakenQuestion, TakenRoute
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Passed
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.sliced_work import Slices
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.labels import label
from hivewise.routing.messages import Claim, PlacedLeg, Question, Reply, Route, read
from hivewise.routing.params import ALL_LINKED, FULL_MESH, GRACE_S, TRUST_S
from hivewise.routing.parts import Parts
from hivewise.routing.records import is_sound, register_of
from hivewise.routing.rpc.calls import refusal
from hivewise.routing.rpc.claims import TAKEN
from hivewise.routing.rpc.load import FILLING, FULL
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import NEW, PASSED_ON
from hivewise.routing.rpc.tries import Tries

LEAST_TO_ASK: Final = 1
"""The oldest level of phone whose questions are still served."""
_PATIENCE_S: Final = 0.05
"""Before the second try of a box's own question. A keeper that asks another box takes less."""
_AT_ONCE: Final = 32
"""A leg that must first rank more offers takes its turn, since a packet may have a hundred such."""


def _labelled(done: Callable[[Reply], None], reply: Reply) -> None:
    label(reply)
    done(reply)


class Serving:
    def __init__(
        self, parts: Parts, members: Membership, tables: Tables, ways: Ways, consulting: Consulting,
        timing: Timing, cache: Cache, forwarding: Forwarding,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._expert = parts.host, parts.host.agenda, parts.expert
        self._calls, self._visits = parts.calls, parts.visits
        self._members, self._tables, self._ways = members, tables, ways
        self._consulting, self._timing = consulting, timing
        self._cache, self._forwarding = cache, forwarding
        self._register = register_of(parts.host.city)
        self._slices = Slices(parts.host.agenda)
        self._routes: dict[int, TakenRoute] = {}
        self._by_age: deque[TakenRoute] = deque()
        """Those that may yet be resent."""
        parts.calls.claims.judge_later_try = self._judge_later_try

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
            dial_s = self._ways.far.patience_s if self._members.seating.count > ALL_LINKED else 0.0
            patience_s = _PATIENCE_S + 4 * self._agenda.lag_s + dial_s
            tries.await_first(patience_s, partial(self._ask_again, tries))
        self.serve_one(Taken(question, deadline, tries.ended))

    def _ask_again(self, tries: Tries) -> None:
        if not self._agenda.behind:
            question = tries.add(1, self._host.settings.name)
            self.serve_one(Taken(question, tries.deadline, tries.ended))

    # Taking others' requests

    def on_question(self, link: Neighbour, question: Question) -> None:
        visit = self._visits.admit(link, question, question.id ^ question.salt, NEW)
        if visit is None:
            return
        zone = self._host.city.zone_of.get(question.segment)
        if zone is None or question.level < LEAST_TO_ASK or link.foreign:
            return visit.reply(_turned_away(question))
        taken, own, question.own = TakenQuestion(visit, question, None), question.own, None
        if own is not None and own.node == link.public(zone):
            taken.known = [own]
        taken.is_doubtful = self._may_have_strayed(question, zone)
        self.serve_one(taken, zone=zone)

    def on_passed(self, link: Neighbour, passed: Passed) -> None:
        question = passed.question
        visit = self._visits.admit(link, passed, question.id ^ question.salt, PASSED_ON)
        if visit is not None:
            taken = TakenQuestion(visit, question, passed.path)
            taken.relays, taken.known = passed.seats, passed.known
            self.serve_one(taken, passed.to)

    def on_route(self, link: Neighbour, route: Route) -> None:
        """From a phone, or from its entry."""
        earlier, visits, common = self._routes.get(route.id), self._visits, route.common
        if earlier is not None and earlier.visit.link is link:
            return earlier.resend(route.legs)
        visit = visits.begin(link, route)
        if visit is None:
            return
        taken, by_zone = self._remember(TakenRoute(visit, route)), dict[int, list[PlacedLeg]]()
        reserve, all_served = NEW if route.askers is None else PASSED_ON, True
        first, zone_of = common.id ^ common.salt, self._host.city.zone_of
        for leg in route.legs:
            zone = zone_of.get(leg[1])
            if not visits.count(visit, id_of(first, leg[0]), reserve):
                all_served = False
                if not visit.is_given_up():
                    taken.reply(leg[0], refusal("busy"))
            elif zone is None or common.level < LEAST_TO_ASK or link.foreign:
                taken.reply(leg[0], _turned_away(common))
            else:
                by_zone.setdefault(zone, []).append(leg)
        visits.note(visit, route, reserve, all_served)
        self._serve(taken, by_zone, self._members.seat)

    def _remember(self, taken: TakenRoute) -> TakenRoute:
        while self._by_age and self._by_age[0].visit.is_given_up():
            self._routes.pop(self._by_age.popleft().id, None)
        self._by_age.append(taken)
        self._routes[taken.id] = taken
        return taken

    # The path

    def serve_one(self, taken: Taken, to: int = -1, zone: int | None = None) -> None:
        """`to` is the keeper that the sender has chosen, if any."""
        question = taken.common
        zone = self._host.city.zone_of.get(question.segment) if zone is None else zone
        if zone is None:
            return taken.reply(0, refusal("no_route"))
        leg: PlacedLeg = 0, question.segment, question.slot, question.exit
        self._serve(taken, {zone: [leg]}, self._members.seat if to < 0 else to)

    def _serve(self, taken: Taken, by_zone: dict[int, list[PlacedLeg]], to: int) -> None:
        onward: list[Query] = []
        for zone, legs in by_zone.items():
            table = self._tables.kept(zone)
            for leg in self._from_cache(taken, zone, table, legs):
                query, chosen = self._query(taken, zone, leg), to == self._members.seat
                if table is not None and ((chosen and taken.relays) or not self._is_filling(table)):
                    self._visits.charge_in_full()
                    if table.work_to_rank(query.context) > _AT_ONCE:
                        self._slices.start(self._consulting_in_turn(query, table))
                    else:
                        self._consulting.consult(query)
                else:
                    onward.append(query)
        if onward:
            self._forwarding.send(taken, onward, to)
        taken.flush()

    def _consulting_in_turn(self, query: Query, table: Table) -> Iterator[int]:
        while self._agenda.now < query.deadline:
            if not (work := table.sift_for(query.context, self._agenda.now)):
                work = table.work_to_rank(query.context)
                self._consulting.consult(query)
                yield work
                return
            yield work
        query.finish(refusal("timeout"))

    def _from_cache(
        self, taken: Taken, zone: int, table: Table | None, legs: list[PlacedLeg]
    ) -> list[PlacedLeg]:
        """Returns the legs that are left."""
        common, cache, left = taken.common, self._cache, list[PlacedLeg]()
        is_usual = not (taken.known or common.explain) and self._agenda.now < taken.deadline
        replies = cache.of_zone(zone, table, taken.relays, common.level) if is_usual else None
        vouches = bool(replies) and cache.vouches(table, taken.relays, common.witnesses)
        is_ours, app_id = common.register == self._register, common.id ^ common.salt
        for leg in legs:
            place, segment, slot, exit = leg
            if not is_ours or slot >= SLOTS:
                taken.reply(place, refusal("no_route"))
                continue
            key = segment << SLOT_BITS | slot, exit, common.day
            body = cache.repeat(replies, key, zone, vouches, id_of(app_id, place))
            if body is None:
                left.append(leg)
            elif zone in self._timing.zones:
                done = partial(taken.reply, place)
                self._timing.add_now(zone, taken.question(leg), done, read(body))
            else:
                taken.repeat(place, body)
        return left

    def _query(self, taken: Taken, zone: int, leg: PlacedLeg) -> Query:
        question, name = taken.question(leg), self._expert.name_in(zone)
        done: Callable[[Reply], None] = partial(taken.reply, leg[0])
        if zone in self._timing.zones:
            done = partial(self._timing.add_now, zone, question, done)
        if question.explain:
            done = partial(self._timed, name, self._agenda.now - self._agenda.waited_s, done)
        known = [answer for answer in taken.known if is_sound(answer)]
        passed = Passed(question.id, 0, 0, question, taken.path(zone), taken.relays, known)
        seat, judged = self._members.seat, self._cache.judged
        query = Query(passed, zone, name, seat, taken.deadline, done, judged)
        query.place = leg[0]
        return query

    def _timed(self, name: str, since: float, done: Callable[[Reply], None], reply: Reply) -> None:
        ms = in_ms(self._agenda.now - since)
        reply.steps = [replace(s, ms=ms) if s.node == name else s for s in reply.steps or ()]
        done(reply)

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

    # Later tries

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


def _turned_away(question: Question) -> Reply:
    return refusal("upgrade_required" if question.level < LEAST_TO_ASK else "no_route")
