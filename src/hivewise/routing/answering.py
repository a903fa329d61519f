"""A device's reply when a keeper asks it live."""

from itertools import islice
from typing import Final

from hivewise.model.context import ANY_HOUR, SLOT_MASK, Context, context_of, split, zone_for
from hivewise.routing.asker.questions import Expert
from hivewise.routing.depositor.records import Depositing
from hivewise.routing.interface import NO_QUERY, Host
from hivewise.routing.messages import Ask, Item, Reply, Request
from hivewise.routing.rpc.admission import Visit, Visits
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import ASK, OPINION

MOST_TOLD: Final = 64
"""Answers beside one reply. An expert with no more in a zone gives all with its first opinion."""


class Answering:
    def __init__(self, host: Host, visits: Visits, expert: Expert, depositing: Depositing) -> None:
        self._host, self._visits, self._expert, self._depositing = host, visits, expert, depositing

    def on_ask(self, link: Neighbour, ask: Ask) -> None:
        if link.member is not None and not link.foreign:
            visit = self.admit(link, ask, ask)
            if visit is not None:
                visit.reply(self.reply_to(ask))

    def admit(self, link: Neighbour, request: Request, ask: Ask) -> Visit | None:
        if ask.query is None:
            return self._visits.admit(link, request, NO_QUERY, OPINION)
        return self._visits.admit(link, request, ask.query, ASK)

    def goes_by(self, node: str, ask: Ask) -> bool:
        zone = zone_for(self._host.city.zone_of, _context(ask))
        return zone is not None and node == self._expert.name_in(zone)

    def reply_to(self, ask: Ask) -> Reply:
        """The digest tells the keeper whether all that it holds from this zone still stands."""
        reply, answer = Reply(0), self._expert.answer
        reply.answer = answer(_context(ask))
        zone = zone_for(self._host.city.zone_of, _context(ask))
        own = None if zone is None else self._depositing.zones.get(zone)
        if own is not None and not self._host.outdated():
            reply.digest = own.digest
            wanted = [context_of(segment, slot) for segment, slot in ask.more[:MOST_TOLD]]
            if ask.digest not in (None, own.digest):
                wanted = sorted(islice(own.contexts, MOST_TOLD))
            for context in wanted:
                if context in own.contexts and (one := answer(context)) is not None:
                    segment, slot = split(context)
                    reply.items.append(Item(segment, slot, one.version, one.estimate))
        return reply


def _context(ask: Ask) -> Context:
    """A slot that is out of range must not be taken for another road's."""
    return context_of(ask.segment, ask.slot if ask.slot <= SLOT_MASK else ANY_HOUR - 1)
