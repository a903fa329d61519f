"""How a phone sends a route: all to one entry, in as few packets as hold its legs.

A packet's legs share a call and a plan for a second try. Those that come to need that try get
their own `Tries` then.
"""

from collections.abc import Callable
from functools import partial
from typing import Final

from hivewise.routing.apart import Bearings
from hivewise.routing.asker.legs import Legs, id_of, is_plain
from hivewise.routing.greetings import encode
from hivewise.routing.messages import ROUTE_BYTES, PlacedLeg, Question, Replies, Reply, Route, read
from hivewise.routing.parts import Parts
from hivewise.routing.phone.homes import Home, Homes
from hivewise.routing.phone.questions import Questions
from hivewise.routing.phone.spares import Spares
from hivewise.routing.rpc.calls import refusal
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.tries import Tries

_LEG_BYTES: Final = 7
"""The most that a leg takes besides its two roads."""


def _bytes_of(road: int | None) -> int:
    if road is None:
        return 1
    return 9 if road >> 32 else 5 if road >> 16 else 3


def _unheeded(reply: Reply) -> None:
    pass


class _Sent:
    """One packet's legs."""

    def __init__(self, legs: Legs, link: Neighbour, plan: Tries, placed: list[PlacedLeg]) -> None:
        self.legs, self.link, self.plan = legs, link, plan
        self.route = Route(id_of(plan.question.id, placed[0][0]), 0, plan.question, placed)
        self.tries: dict[int, Tries] = {}


class Routes(Questions):
    def __init__(
        self, parts: Parts, homes: Homes, spares: Spares, where: Bearings,
        ask_alone: Callable[[Question, float, Callable[[Reply], None]], None],
        judge: Callable[[Reply], None],
    ) -> None:  # fmt: skip
        """`judge` adds the phone's own label to a leg's reply, as `ask_alone` does by itself."""
        super().__init__(parts, homes, spares, where)
        self._ask_alone, self._judge = ask_alone, judge
        self._unsent: list[tuple[Legs, list[int]]] = []

    def ask_many(self, legs: Legs, live: bool, together: bool) -> None:
        """The first leg goes alone. It wakes the phone, and dials a hub if there is no link."""
        places, answer = list[int](), self._parts.expert.answer
        for place, leg in enumerate(legs.all):
            if place and together and not (live and answer(leg[0]) is not None):
                places.append(place)
            else:
                self._ask_alone(legs.question(place), legs.deadline, legs.ending(place))
        if places:
            self._send_many(legs, places)
        if self._unsent:
            self._agenda.at(legs.deadline, self._send_unsent)

    def send_waiting(self) -> float:
        self._send_unsent()
        return super().send_waiting()

    def _send_unsent(self) -> None:
        unsent, self._unsent = self._unsent, []
        for legs, places in unsent:
            self._send_many(legs, places)

    def _send_many(self, legs: Legs, places: list[int]) -> None:
        home = self._homes.entry_for(legs.zones[places[0]])
        if self._agenda.now >= legs.deadline or self._stopped:
            self._refuse(legs, places, self._silence(None))
        elif home is None:
            self._unsent.append((legs, places))
        elif self._homes.other_sides(home, legs.zones):
            for place in places:
                self._ask_alone(legs.question(place), legs.deadline, legs.ending(place))
        else:
            start = 0
            while start < len(places) and self._calls.pace.admits(home.link):
                start = self._send_packet(legs, places, start, home)
            self._refuse(legs, places[start:], "busy")

    def _send_packet(self, legs: Legs, places: list[int], start: int, home: Home) -> int:
        """Returns where the next is to start."""
        day, budget = legs.all[places[start]][2], self._calls.budget
        plan = Tries(budget, legs.common(day), legs.deadline, _unheeded)
        self._add_witnesses(plan.question, legs.zones)
        self._plan_second(plan, home)
        room, placed = ROUTE_BYTES - len(encode(plan.question)), list[PlacedLeg]()
        for at in range(start, len(places)):
            leg = legs.placed(places[at])
            room -= _LEG_BYTES + _bytes_of(leg[1]) + _bytes_of(leg[3])
            if placed and (room < 0 or legs.all[leg[0]][2] != day):
                break
            placed.append(leg)
            budget.earn()
        sent = _Sent(legs, home.link, plan, placed)
        plan.again = partial(self._try_again, sent)
        heard, ended = partial(self._heard, sent), partial(self._ended, sent)
        self._calls.make_many(home.link, sent.route, legs.deadline, heard, ended)
        return start + len(placed)

    def _try_again(self, sent: _Sent) -> None:
        for leg in sent.route.legs:
            self._tries(sent, leg[0])

    def _tries(self, sent: _Sent, place: int) -> Tries:
        """As if the leg had been sent alone, and its second try were now due."""
        tries, legs, link = sent.tries.get(place), sent.legs, sent.link
        if tries is None:
            end = partial(self._end, legs, place)
            tries = Tries(self._calls.budget, legs.question(place), legs.deadline, end)
            sent.tries[place], tries.began_at = tries, sent.plan.began_at
            tries.question.witnesses = sent.plan.question.witnesses
            if (attempt := sent.plan.question.attempt) is not None:
                tries.plan_second(attempt.list_number, 0.0)
                tries.again = partial(self._ping_spares, tries, link.name, link.session.address)
        return tries

    def _heard(self, sent: _Sent, replies: Replies) -> None:
        legs, link, relays = sent.legs, sent.link, replies.reached
        self._calls.pace.heard(link, replies.gap_ms)
        for place, body in zip(replies.places, replies.bodies):  # noqa: B905
            reply = read(body)
            reply.reached = [link.public(legs.zones[place]), *relays, *reply.reached]
            if is_plain(reply.reason) and place not in sent.tries:
                self._end(legs, place, reply)
            else:
                self._tries(sent, place).ended(reply)

    def _ended(self, sent: _Sent, last: Reply | None) -> None:
        sent.plan.ended(Reply(0))
        if left := sent.route.legs:
            reason = self._silence(sent.link)
            for leg in left:
                self._tries(sent, leg[0]).ended(refusal(reason))

    def _refuse(self, legs: Legs, places: list[int], reason: str) -> None:
        for place in places:
            self._end(legs, place, refusal(reason))

    def _end(self, legs: Legs, place: int, reply: Reply) -> None:
        self._judge(reply)
        legs.end(place, reply)
