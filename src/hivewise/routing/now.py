"""What boxes have lately said of their roads' present times, for a keeper or a copy to repeat."""

from collections.abc import Iterable
from typing import Final

from hivewise.model.context import SLOTS_A_MODE
from hivewise.model.now import STALE_S, Now, for_its_turn, from_percent, lasts_s_of
from hivewise.routing.interface import Timed
from hivewise.routing.messages import Question, Reply
from hivewise.routing.params import GRACE_S, OPINION_S

STANDS_S: Final = OPINION_S - 1.0
"""A box's word is repeated for this long after it was asked, so an erase is in force in time."""
UNIT_STANDS_S: Final = GRACE_S - STANDS_S - 0.5
"""A vehicle's unit's word is passed on by its home for so long before that."""


class Told:
    """One box's word on one zone. It counts from the ask, so a delay can only make it older."""

    def __init__(self, node: str, asked_at: float, roads: list[Timed]) -> None:
        self.node, self.asked_at, self.roads = node, asked_at, roads
        self.by_road = {(segment, mode, now.exit): now for segment, mode, now in roads}

    def stands(self, now: float) -> bool:
        return self.asked_at <= now < self.asked_at + STANDS_S


def newest(words: Iterable[Told], question: Question, reply: Reply, now: float) -> Now | None:
    """Of the vehicles that took the question's turn, if a box has lately timed enough.

    A piece of a split road may have only a percentage of its usual time. That is filed under
    `~slot`, which is no mode, so that a volunteer of 0.8.0 does not take it for seconds.
    """
    segment, mode = question.segment, question.slot // SLOTS_A_MODE
    found = [
        (Now(said.seconds, said.vehicles, age_ms, said.node or told.node, exit), kind < 0)
        for told in words
        for kind, exit in {(mode, question.exit), (mode, None), (~question.slot, None)}
        if (said := told.by_road.get((segment, kind, exit))) is not None and told.stands(now)
        if (age_ms := said.age_ms + int(1000 * (now - told.asked_at))) < 1000 * lasts_s_of(mode)
    ]
    found.sort(key=lambda one: (one[1], one[0].age_ms + 1000 * STALE_S * (one[0].exit is None)))
    for one, is_percent in found:
        if fitted := (from_percent if is_percent else for_its_turn)(one, reply.consensus):
            return fitted
    return None
