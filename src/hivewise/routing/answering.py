"""This node as an expert: it answers the asks of keepers from its own model."""

from typing import Final

from hivewise.model.context import Context
from hivewise.model.estimate import Estimate
from hivewise.routing.interface import Answer, Host
from hivewise.routing.messages import MAX_BESIDE, Ask, Told, unpack
from hivewise.routing.neighbour import public_name
from hivewise.routing.pressure import ASK, OPINION, Load
from hivewise.routing.summary import OwnSummary

_ALIKE: Final = 7
"""Slots this close are within about an hour of each other."""
_LOOKED_AT_BYTES: Final = 1100


class Answering:
    __slots__ = ("_estimates", "_host", "_name", "_summary", "_visited", "alias_key", "load")

    def __init__(self, host: Host, summary: OwnSummary) -> None:
        self._host, self._summary = host, summary
        settings = host.settings
        self._name, self._estimates = settings.name, host.model.estimates
        self._visited = None if host.observer is None else host.observer.visited
        self.alias_key = b"" if settings.kind == "fog" else settings.alias_key
        self.load = Load(host.agenda, settings.capacity)

    def public(self, zone: int) -> str:
        return public_name(self._name, self.alias_key, zone)

    def own(self, context: Context) -> Answer | None:
        host = self._host
        if context not in self._estimates or (zone := host.city.zone_of.get(context >> 8)) is None:
            return None
        return Answer(self.public(zone), host.model.version_of(context), self._estimates[context])

    def admit(self, query_id: int | None, reserve: float) -> bool:
        served = self.load.admit(reserve)
        if query_id is not None and (visited := self._visited) is not None:
            visited(query_id, served)
        return served

    def answer(self, ask: Ask) -> Told:
        visited = ask.query is not None
        if not self.admit(ask.query, OPINION if ask.opinion else ASK):
            return Told(ask.nonce, 0, None, visited, [], ask.keeper, "busy")
        context = ask.segment << 8 | ask.slot
        answer = self.own(context)
        beside = self._beside(context) if ask.first and answer is not None else []
        stamp = self._summary.stamps.get(self._host.city.zone_of.get(ask.segment, -1), 0)
        return Told(ask.nonce, stamp, answer, visited, beside, ask.keeper)

    def _beside(self, context: Context) -> list[tuple[int, int, int, Estimate]]:
        """They fit in the same packet, and each saves this node a wake-up when it is wanted."""
        model, slot = self._host.model, context & 255
        offers = self._summary.offers.get(self._host.city.zone_of[context >> 8], b"")
        alike = [(abs((c & 255) - slot), c) for c in unpack(offers[:_LOOKED_AT_BYTES])]
        others = [c for gap, c in sorted(alike) if gap <= _ALIKE and c != context]
        return [
            (c >> 8, c & 255, model.version_of(c), self._estimates[c])
            for c in others[:MAX_BESIDE]
            if c in self._estimates
        ]
