"""The coarse table: for a stretch of the line, what share of the best confidence each neighbour
leads to. A card gives the first estimate, and replies correct it. One rule chooses everywhere.
"""

from collections.abc import Callable
from math import inf, log
from typing import Final
from zlib import crc32

from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.messages import Reply
from hivewise.routing.neighbour import UNTRUSTED, UNUSABLE, Neighbour
from hivewise.routing.recent import Recent

KEEPS: Final = 1.0
RELAYS: Final = 0.8
"""First estimates, for a neighbour that keeps the zone and for one that is on the way there."""
HOP: Final = 0.02
"""What a further hub on the path takes off."""
_FAILED: Final = 0.5
_LEARNING: Final = 0.25
_FADE_S: Final = 10.0
"""A correction fades over this time, so a way that did badly is tried again."""
_LEAD: Final = 0.05
"""Added for the keeper that last settled the very context."""
_AFFINITY: Final = 0.01
"""Breaks ties alike on every hub, so that a zone's questions meet at one keeper's leases."""
_FILLING: Final = 78
"""From this load a neighbour is passed over now and then, and from `_FULL` always."""
_FULL: Final = 102
_SWAMPED: Final = 115
_DRAW: Final = 700
_LOAD_KNOWN_S: Final = 2.0


class Way:
    __slots__ = ("at", "correction", "first", "link")

    def __init__(self, link: Neighbour, first: float) -> None:
        self.link = link
        self.first = first
        self.correction = 0.0
        self.at = -inf

    def estimate(self, now: float) -> float:
        kept = 1 - (now - self.at) / _FADE_S
        return self.first + self.correction * kept if kept > 0 else self.first

    def swamped(self, now: float) -> bool:
        """Whether the neighbour has just said that it is asked for more than it can do."""
        return self.link.load > _SWAMPED and now < self.link.load_at + _LOAD_KNOWN_S / 2

    def learn(self, reply: Reply, now: float) -> None:
        """From the confidence that came this way, its label, and the length of its path."""
        reason, answer = reply.reason, reply.answer
        if reason == "busy" or reason == "unknown":
            return  # its load tells of the first, and no other way would do better at the second
        delivered = 1.0
        if reason == "catching_up":
            delivered = 1.0 - UNTRUSTED if answer is not None else _FAILED
        elif reason == "no_route" or reason == "timeout":
            delivered = _FAILED
        elif reason == "expert_lost" and answer is not None and reply.best:
            delivered = max(1000 * answer.estimate.confidence / reply.best, 1.0 - UNTRUSTED)
        if reply.keeper in reply.reached:
            delivered -= HOP * (1 + reply.reached.index(reply.keeper))
        if delivered < 1.0 or now < self.at + _FADE_S:
            was = self.estimate(now) - self.first
            self.correction = was + (min(delivered - self.first, 0.0) - was) * _LEARNING
            self.at = now


def score(way: Way, now: float, random: Callable[[], float]) -> float:
    """The estimate, discounted for delay, loss, labels and load."""
    link = way.link
    value = way.estimate(now) - link.cost()
    load = link.load if now < link.load_at + _LOAD_KNOWN_S else 0
    if link.share:  # a draw that equal ways win in proportion to their room
        return value + max(_DRAW * log(1 - random()) / (link.share * max(100 - load, 2)), -1.0)
    if load > _FILLING and random() * (_FULL - _FILLING) < load - _FILLING:
        value -= _FAILED
    return value


def choose(
    ways: list[Way],
    visited: list[str],
    zone: int,
    now: float,
    random: Callable[[], float],
    lead: str = "",
) -> Way | None:
    """The unvisited neighbour with the highest score. A silent one is better than none."""
    best, highest = None, 1 - UNUSABLE
    for way in ways:
        value = score(way, now, random)
        if lead and way.link.public(zone) == lead:
            value += _LEAD
        if value > highest and not (visited and way.link.public(zone) in visited):
            best, highest = way, value
    return best


class Ways:
    """A hub's table. It has entries only for zones that were asked about."""

    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._mesh, self._name = mesh, host.settings.name
        self._zones: dict[int, list[Way]] = {}
        self._changes = 0
        self._checked: set[int] = set()
        self.leads: Recent[str] = Recent()
        """For a context, the keeper that settled it, where that was not the one first tried."""

    def __len__(self) -> int:
        return sum([len(ways) for ways in self._zones.values()]) + len(self.leads)

    def toward(self, zone: int) -> list[Way]:
        if self._changes != self._mesh.changes:
            self._changes = self._mesh.changes
            self._checked.clear()
        if zone not in self._checked:
            self._checked.add(zone)
            known = {way.link.name: way for way in self._zones.get(zone, ())}
            ways = self._zones[zone] = self._from_cards(zone)
            for way in ways:
                if (old := known.get(way.link.name)) is not None and old.first == way.first:
                    way.correction, way.at = old.correction, old.at
        return self._zones[zone]

    def _from_cards(self, zone: int) -> list[Way]:
        mesh = self._mesh
        keepers = [name for name in mesh.directory.keepers(zone) if name != self._name]
        ways: dict[str, Way] = {}
        for name in keepers:
            if (link := mesh.link_to(name)) is not None:
                luck = crc32(name.encode(), zone & 0xFFFFFFFF) * 2654435761 % 1024 / 1024
                ways[name] = Way(link, KEEPS + _AFFINITY * (luck - 1))
        for name in keepers:
            if name not in ways and not mesh.unreachable(name):
                for link in mesh.relays_toward(name):
                    ways.setdefault(link.name, Way(link, RELAYS))
        return list(ways.values())
