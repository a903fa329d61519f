"""What boxes have lately said of their roads' present times, for a keeper or a copy to repeat."""

from collections.abc import Iterable
from typing import Final

from hivewise.model.context import SLOTS_A_MODE
from hivewise.model.now import LASTS_S, Now
from hivewise.routing.interface import Timed
from hivewise.routing.params import OPINION_S

STANDS_S: Final = OPINION_S - 1.0
"""A box's word is repeated for this long after it was asked, so an erase is in force in time."""


class Told:
    """One box's word on one zone. It counts from the ask, so a delay can only make it older."""

    def __init__(self, node: str, asked_at: float, roads: list[Timed]) -> None:
        self.node, self.asked_at, self.roads = node, asked_at, roads
        self.by_road = {(segment, mode): now for segment, mode, now in roads}

    def stands(self, now: float) -> bool:
        return self.asked_at <= now < self.asked_at + STANDS_S


def newest(words: Iterable[Told], segment: int, slot: int, now: float) -> Now | None:
    found, least_ms = None, int(1000 * LASTS_S)
    for told in words:
        said = told.by_road.get((segment, slot // SLOTS_A_MODE))
        if said is not None and told.stands(now):
            age_ms = said.age_ms + int(1000 * (now - told.asked_at))
            if age_ms < least_ms:
                found, least_ms = Now(said.seconds, said.vehicles, age_ms, told.node), age_ms
    return found
