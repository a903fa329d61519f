"""The one score by which every node chooses the next hop.

The list and the map give a first estimate: whether a neighbour keeps the zone, or leads to a hub
that does. Replies teach the rest, through silence, loss, delay, load and labels.
"""

from collections.abc import Callable
from typing import Final

from hivewise.routing.neighbour import UNUSABLE, Neighbour

KEEPS: Final = 1.0
RELAYS: Final = 0.8
"""First estimates, for a neighbour that keeps the zone and for one that is on the way there."""
HOP: Final = 0.02
"""What a further hub on the path takes off."""
_FULL_COSTS: Final = 0.5
FILLING: Final = 78
"""From this load a neighbour is passed over now and then, and from `FULL` always."""
FULL: Final = 102
_LOAD_KNOWN_S: Final = 2.0


class Way:
    __slots__ = ("first", "link")

    def __init__(self, link: Neighbour, first: float) -> None:
        self.link, self.first = link, first


def load_of(link: Neighbour, now: float) -> int:
    return link.load if now < link.load_at + _LOAD_KNOWN_S else 0


def score(way: Way, now: float, random: Callable[[], float]) -> float:
    value, load = way.first - way.link.cost(), load_of(way.link, now)
    if load > FILLING and random() * (FULL - FILLING) < load - FILLING:
        value -= _FULL_COSTS
    return value


def choose(
    ways: list[Way], visited: list[str], zone: int, now: float, random: Callable[[], float]
) -> Way | None:
    """The unvisited neighbour with the highest score. A silent one is better than none."""
    best, highest = None, 1 - UNUSABLE
    for way in ways:
        value = score(way, now, random)
        if value > highest and not (visited and way.link.public(zone) in visited):
            best, highest = way, value
    return best
