"""A route's legs. Each is a question of its own, and a `Route` carries many of their first tries.

A leg gets no `Question`, timer or call while all goes well. Wherever it needs more than a keeper's
plain reply, the node spells it out with `question_of`, and it goes on as a single question.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import Final

from msgspec.structs import replace

from hivewise.model.context import SLOT_BITS, SLOT_MASK
from hivewise.routing.asker.questions import Asking
from hivewise.routing.interface import Host, Leg, Outcome
from hivewise.routing.messages import PlacedLeg, Question, Reply

_IDS: Final = (1 << 63) - 1


def id_of(first: int, place: int) -> int:
    return (first + place) & _IDS


def question_of(common: Question, leg: PlacedLeg) -> Question:
    place, segment, slot, exit = leg
    id = id_of(common.id, place)
    salt = id ^ id_of(common.id ^ common.salt, place)
    return replace(common, id=id, salt=salt, segment=segment, slot=slot, exit=exit, own=None)


def is_plain(reason: str) -> bool:
    """Whether a reply calls for nothing from the nodes on its way back."""
    return not reason or reason == "unknown" or reason == "disputed"


class Legs:
    """At their asker."""

    def __init__(
        self, host: Host, asking: Asking, first_id: int, legs: Sequence[Leg], deadline: float,
        hop_limit: int, done: Callable[[int, Outcome], None],
    ) -> None:  # fmt: skip
        self._asking, self._done = asking, done
        self.all, self.deadline, zone_of = list(legs), deadline, host.city.zone_of
        self.zones = [zone_of[leg[0] >> SLOT_BITS] for leg in self.all]
        self._first = asking.question(first_id, self.all[0][0], hop_limit, False, None)
        if (observer := host.observer) is not None:
            for place in range(1, len(self.all)):
                observer.visited(id_of(first_id, place), None)

    def common(self, day: int) -> Question:
        return replace(self._first, day=day, witnesses=[], segment=0, slot=0)

    def placed(self, place: int) -> PlacedLeg:
        context, exit, _ = self.all[place]
        return place, context >> SLOT_BITS, context & SLOT_MASK, exit

    def question(self, place: int) -> Question:
        return question_of(self.common(self.all[place][2]), self.placed(place))

    def ending(self, place: int) -> Callable[[Reply], None]:
        return partial(self.end, place)

    def end(self, place: int, reply: Reply) -> None:
        self._done(place, self._asking.outcome(self.all[place][0], self.zones[place], reply))
