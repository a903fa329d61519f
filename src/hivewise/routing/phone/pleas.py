"""A stranded phone names its zones in single packets. hub/entry/pleas.py has the hubs' part."""

from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.depositor.send_queue import REFRESH_S
from hivewise.routing.greetings import PLEA_ZONES, Plea, encode
from hivewise.routing.params import GRACE_S
from hivewise.routing.parts import Parts
from hivewise.routing.phone.search import Search
from hivewise.routing.rosters import roster_of

_MOST_HUBS: Final = 12
"""Enough for its entry and its spares, which are the hubs that it has tickets for."""
_READERS: Final = 3
"""A hub that has given it no ticket passes its plea on to so many that have. Some may be dead."""


def plead(
    parts: Parts, search: Search, zones: list[int], stranded_at: float, in_touch: set[Address]
) -> None:
    """With the hubs that answer pings. Answers may be lost or come too late, so in the grace of a
    change that no keeper has, it pleads with the silent ones too. Busy hubs are spared.
    """
    now, wire, depositing = parts.host.agenda.now, parts.host.wire, parts.depositing
    if now < depositing.strained_at + REFRESH_S:
        return
    is_urgent = depositing.has_news() and now < max(stranded_at, depositing.changed_at) + GRACE_S
    turns = -(-len(zones) // PLEA_ZONES)
    plea = encode(Plea(zones[int(2 * (now - stranded_at)) % turns :: turns]))
    hubs = [hub for hub in roster_of(search.roster).hubs if not wire.is_crowded(hub[1])]
    met = [(seat, to) for seat, to in hubs if wire.has_ticket(to)]
    answering = [to for _, to in hubs if to in search.answering and to not in in_touch]
    direct = [to for _, to in met if to in answering or (is_urgent and to not in in_touch)]
    for to in direct[:_MOST_HUBS]:
        wire.tell(to, 0, wire.seal(to, plea))
    if answering and not any(map(wire.has_ticket, answering)):
        for seat, to in met[:_READERS]:
            wire.tell(answering[0], seat, wire.seal(to, plea))
