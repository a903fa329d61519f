"""What an app asks at one time: a route's legs, or a single question, which is a route of one leg.

A leg gets no `Question`, timer or call of its own while all goes well. Wherever it needs more than
a keeper's plain reply, the node spells it out with `question_of`.
"""

from collections.abc import Callable, Iterable
from functools import partial
from typing import Final

from msgspec.structs import replace

from hivewise.model.context import SLOT_BITS, SLOT_MASK
from hivewise.routing.asker.questions import Asking
from hivewise.routing.interface import Host, Leg, Outcome
from hivewise.routing.messages import PlacedLeg, Question, Reply
from hivewise.routing.rpc.calls import refusal

_IDS: Final = (1 << 63) - 1


def id_of(first: int, place: int) -> int:
    return (first + place) & _IDS


def question_of(common: Question, leg: PlacedLeg) -> Question:
    place, segment, slot, exit = leg
    id = id_of(common.id, place)
    salt = id ^ id_of(common.id ^ common.salt, place)
    return replace(common, id=id, salt=salt, segment=segment, slot=slot, exit=exit, own=None)


class Legs:
    """At their asker."""

    def __init__(
        self, host: Host, asking: Asking, first: Question, legs: list[Leg], deadline: float,
        done: Callable[[int, Outcome], None],
    ) -> None:  # fmt: skip
        self._asking, self._first, self._done = asking, first, done
        self.all, self.deadline, zone_of = legs, deadline, host.city.zone_of
        self.zones = [zone_of[leg[0] >> SLOT_BITS] for leg in legs]
        self._asked_at = host.agenda.now
        self.judge: Callable[[Reply], None] | None = None
        """Adds the asker's own label to each reply."""
        if (observer := host.observer) is not None:
            for place in range(1, len(legs)):
                observer.visited(id_of(first.id ^ first.salt, place), None)

    def common(self, day: int) -> Question:
        return replace(self._first, day=day, witnesses=[], segment=0, slot=0)

    def placed(self, place: int) -> PlacedLeg:
        context, exit, _ = self.all[place]
        return place, context >> SLOT_BITS, context & SLOT_MASK, exit

    def question(self, place: int) -> Question:
        """A new one each time, which the caller may change."""
        question = question_of(self._first, self.placed(place))
        question.day, question.witnesses = self.all[place][2], []
        return question

    def ending(self, place: int) -> Callable[[Reply], None]:
        return partial(self.end, place)

    def end(self, place: int, reply: Reply) -> None:
        came_as = reply.reason
        if (judge := self.judge) is not None:
            judge(reply)
        context, zone = self.all[place][0], self.zones[place]
        self._done(place, self._asking.outcome(context, zone, reply, self._asked_at, came_as))

    def refuse(self, places: Iterable[int], reason: str) -> None:
        for place in places:
            self.end(place, refusal(reason))
