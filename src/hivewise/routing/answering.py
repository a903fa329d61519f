"""This node as an expert: it answers the asks of keepers from its own model."""

from typing import Final

from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context
from hivewise.model.estimate import Estimate
from hivewise.routing.interface import MAX_DEADLINE_S, NO_QUERY, Answer, Host
from hivewise.routing.messages import MAX_BESIDE, OUTDATED, Ask, AskReply, unpack
from hivewise.routing.neighbour import Neighbour, public_name
from hivewise.routing.pressure import ASK, OPINION, Load
from hivewise.routing.recent import Recent
from hivewise.routing.summary import OwnSummary

_ALIKE: Final = 7
"""Slots this close are within about an hour of each other."""
_LOOKED_AT_BYTES: Final = 1200
_IN_FLIGHT_S: Final = 1.0
"""How much longer a resend may have been on its way than the first copy."""
_CARRIED_S: Final = 3 * MAX_DEADLINE_S
"""The least time for which an ask is remembered. A copy may be held up on each of three links."""


class Answering:
    __slots__ = (
        "_carried", "_estimates", "_host", "_name", "_started_at", "_summary", "_turn_at",
        "_visited", "alias_key", "load",
    )  # fmt: skip

    def __init__(self, host: Host, summary: OwnSummary) -> None:
        self._host, self._summary = host, summary
        settings = host.settings
        self._name, self._estimates = settings.name, host.model.estimates
        self._visited = None if host.observer is None else host.observer.visited
        self.alias_key = b"" if settings.kind == "fog" else settings.alias_key
        self.load = Load(host.agenda, settings.capacity)
        self._started_at = self._turn_at = host.agenda.now
        self._carried: Recent[bool] = Recent()
        """The queries whose asks have come here. A resend is no second visit."""

    def public(self, zone: int) -> str:
        return public_name(self._name, self.alias_key, zone)

    def own(self, context: Context) -> Answer | None:
        host = self._host
        if (
            context not in self._estimates
            or (zone := host.city.zone_of.get(context >> SLOT_BITS)) is None
        ):
            return None
        version = host.model.version_of(context)
        return Answer(self.public(zone), version, self._estimates[context], host.outdated())

    def admit(self, query_id: int, reserve: float) -> bool:
        served = self.load.admit(reserve)
        if (visited := self._visited) is not None:
            visited(query_id, served)
        return served

    def admit_ask(self, ask: Ask) -> bool:
        query_id, now = ask.query, self._host.agenda.now
        if query_id is None or self._carried.get(query_id):
            return self.admit(NO_QUERY, OPINION if ask.opinion else ASK)
        if self._may_have_had(ask):
            return False
        if now >= self._turn_at:
            self._turn_at = now + _CARRIED_S
            self._carried.turn()
        self._carried.new[query_id] = True
        return self.admit(query_id ^ ask.salt, ASK)

    def _may_have_had(self, ask: Ask) -> bool:
        """Whether an earlier copy may have come before a restart, which would make this a second
        visit. Like TCP's quiet time, it needs nothing on disk.
        """
        running_s = self._host.agenda.now - self._started_at
        return ask.resent_ms > 0 and running_s < ask.resent_ms / 1000 + _IN_FLIGHT_S

    def answer(self, ask: Ask, link: Neighbour | None) -> AskReply:
        """`link` is to the hub that brought it, unless it was routed here."""
        if link is not None and link.foreign:
            return AskReply(ask.nonce, 0, None, [], ask.keeper, "absent")
        if ask.query is not None and ask.run != self._summary.incarnation:
            return AskReply(ask.nonce, 0, None, [], ask.keeper, "absent", self._summary.incarnation)
        if not self.admit_ask(ask):
            unsure = ask.query is not None and self._may_have_had(ask)
            return AskReply(ask.nonce, 0, None, [], ask.keeper, "absent" if unsure else "busy")
        return self.reply_to(ask)

    def reply_to(self, ask: Ask) -> AskReply:
        context = ask.segment << SLOT_BITS | ask.slot
        answer = self.own(context)
        if answer is not None and answer.outdated:
            return AskReply(ask.nonce, OUTDATED, answer, [], ask.keeper)
        beside = self._beside(context) if ask.first and answer is not None else []
        stamp = self._summary.stamps.get(self._host.city.zone_of.get(ask.segment, -1), 0)
        return AskReply(ask.nonce, stamp, answer, beside, ask.keeper)

    def _beside(self, context: Context) -> list[tuple[int, int, int, Estimate]]:
        """They fit in the same packet, and each saves this node a wake-up when it is wanted."""
        model, slot = self._host.model, context & SLOT_MASK
        offers = self._summary.offers.get(self._host.city.zone_of[context >> SLOT_BITS], b"")
        alike = [(abs((c & SLOT_MASK) - slot), c) for c in unpack(offers[:_LOOKED_AT_BYTES])]
        others = [c for gap, c in sorted(alike) if gap <= _ALIKE and c != context]
        return [
            (c >> SLOT_BITS, c & SLOT_MASK, model.version_of(c), self._estimates[c])
            for c in others[:MAX_BESIDE]
            if c in self._estimates
        ]
