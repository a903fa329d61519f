"""Which links are sent a heartbeat, and when.

A hub sends few, to one neighbour after another, and only to those that are present. Each neighbour
passes on what it has heard, so the hubs that know of an epoch multiply by e with each round.
That is too slow just after many neighbours have died, or along a chain. So a hub that misses many
of those that it has just heard, or is blocked from many neighbours, *hurries*: it sends more, and
asks for an answer to each. So it does while hubs have different lists, which holds up receipts.
"""

from collections.abc import Iterable
from math import log
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.routing.params import EPOCH_S, HEARTBEAT_S, HEARTBEATS_A_SECOND, NEIGHBOURS
from hivewise.routing.rpc.neighbour import Neighbour

TICK_S: Final = HEARTBEAT_S / 4
_IN_ALL: Final = 768
_MOST: Final = 30
"""A small network sends so many a second in all, and from one hub. More would cost 1 GB a day."""
_HURRIED: Final = 24
_SPARE_ROUNDS: Final = 4
"""Beyond the logarithm of their number, for an epoch to reach the last of the hubs."""
_SOONEST_S: Final = 0.75
_LATEST_S: Final = 1.3
"""The bounds of `spread_s`. Beyond 600 hubs, it takes more heartbeats to stay within them."""
_MANY: Final = 1 / 16
"""In a city some hubs are always leaving, and that is no reason to hurry."""


class Pace:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda, self._paid_at, self._credit = agenda, agenda.now, 0.0
        self.is_hurried = False
        self.count(0, 0, 0)

    def count(self, neighbours: int, listed: int, near: int) -> None:
        """Only the `near` neighbours, which are in its cell, spread word of the `listed` hubs."""
        hubs = max(listed, near + 1)
        rounds = log(hubs) + _SPARE_ROUNDS
        enough = max(HEARTBEATS_A_SECOND, min(_IN_ALL / hubs, _MOST), rounds / _LATEST_S)
        self.turn_s = max(near / enough, HEARTBEAT_S)
        """The longest between two heartbeats to one neighbour."""
        self.rate = max(neighbours, 1) / self.turn_s
        self.overdue_s = 1.5 * max(self.turn_s, EPOCH_S) + TICK_S
        """How long a neighbour that is well may go unheard."""
        self.spread_s = max(min(rounds * self.turn_s / max(near, 1), self.turn_s), _SOONEST_S)
        """How long an epoch takes to reach all hubs, if all is well."""

    def see(self, expected: int, lately: int, unreached: int, lists_differ: bool) -> None:
        """A hub that is behind would only add to its own queue."""
        misses_many = (expected & ~lately).bit_count() > _MANY * expected.bit_count()
        is_blocked = unreached > NEIGHBOURS / 4
        self.is_hurried = (misses_many or is_blocked or lists_differ) and not self._agenda.behind

    def asks(self, heard_at: float) -> bool:
        """Its neighbours' turns may by chance fall together, and leave it a gap with none."""
        return self.is_hurried or self._agenda.now > heard_at + 2 * max(1 / self.rate, TICK_S)

    def choose(self, well: list[Neighbour], is_strained: bool) -> list[Neighbour]:
        """The budget is the same however few neighbours are left, so that long chains keep up."""
        now, rate = self._agenda.now, self.rate
        if self.is_hurried:
            rate = max(rate, _HURRIED)
        if is_strained and len(well) > 4:  # it is no link of a long chain
            rate = min(rate, len(well) / HEARTBEAT_S)
        self._credit = min(self._credit + (now - self._paid_at) * rate, rate * 2 * TICK_S + 1)
        rested = [link for link in well if now >= link.beat_at + 1.5 * TICK_S]
        chosen = sorted(rested, key=lambda link: link.beat_at)[: round(self._credit)]
        self._credit, self._paid_at = self._credit - len(chosen), now
        return chosen

    def to_ask(self, doubtful: Iterable[Neighbour]) -> list[Neighbour]:
        """Links that may lead nowhere take nothing from the budget."""
        now, turn_s = self._agenda.now + TICK_S / 2, self.turn_s
        soon_s = turn_s if self._agenda.behind else 2 * TICK_S if self.is_hurried else HEARTBEAT_S
        return [one for one in doubtful if now >= one.beat_at + (soon_s if one.usable else turn_s)]
