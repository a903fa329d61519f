"""The boxes that a depositing phone turns to when its entry is silent.

It keeps a ticket for each and no link, so they cost a handshake a week and nothing at rest.
"""

from math import inf
from typing import Final
from zlib import crc32

from hivewise.links.wire import DIAL_TIMEOUT_S, Address
from hivewise.routing.parts import Parts
from hivewise.routing.phone.homes import Homes
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rosters import roster_of

SPARES: Final = 10
"""With 60% of the boxes lost, one phone in 275 has lost these and its entry."""
_REVIEW_S: Final = 600.0
"""Phones that found the hubs slow also fetch their spares over this long. A crowd that joined
together would otherwise make all its handshakes as soon as the hubs had room again."""
_LATELY_S: Final = 1.0
_SPREAD: Final = 2654435761


class Spares:
    def __init__(self, parts: Parts, homes: Homes) -> None:
        self._host, self._agenda, self._links = parts.host, parts.host.agenda, parts.links
        self._homes, homes.spares_besides = homes, self.besides
        self._hubs: dict[Address, int] = {}
        """With their seats: the advised homes, and then the roster in this phone's own order."""
        self._held: list[Address] = []
        self._drawn_from: tuple[bytes, list[tuple[int, Address]]] = b"", []
        self._review_at = self._resume_at = self._dialled_at = -inf
        self._fetching: Address | None = None

    def besides(self, entry: Address) -> list[Address]:
        """Those that are thought to be absent come last."""
        absent, hubs = self._homes.absent(), self._review()
        spares = [address for address in dict.fromkeys([*self._held, *hubs]) if address != entry]
        held = max(len(self._held) - (entry in self._held), SPARES)
        return sorted(spares[:held], key=lambda address: hubs[address] in absent)[:SPARES]

    def is_heard(self, address: Address) -> bool:
        """Whether a spare has lately answered, as for an earlier question. It needs no new call."""
        link = self._homes.link_at(address)
        return link is not None and link.usable and self._agenda.now < link.heard_at + _LATELY_S

    @property
    def exist(self) -> bool:
        return len(self._review()) > 1

    @property
    def lacking(self) -> bool:
        return self._fetching is not None or self._next() is not None

    def fetch(self) -> None:
        """One handshake at a time, and no more for a while after one has failed."""
        now, address = self._agenda.now, self._fetching
        if address is not None:
            got, link = self._host.wire.has_ticket(address), self._homes.link_at(address)
            trying = link is not None or address in self._links.endpoint.dialling
            if not got and trying and now < self._dialled_at + DIAL_TIMEOUT_S:
                return
            if link is not None and not link.calls and address in self._homes.search.aside:
                self._links.close(link)
            self._fetching, self._review_at = None, -inf
            self._resume_at = now if got else now + _REVIEW_S
        if (address := self._next()) is not None:
            self._fetching, self._dialled_at = address, now
            if self._homes.link_at(address) is None:
                self._homes.search.set_aside(address)
                self._links.dial(address, brief=True)

    def _next(self) -> Address | None:
        hubs = self._review()
        if len(self._held) > SPARES or self._agenda.now < self._resume_at:
            return None
        absent = self._homes.absent()
        wanted = next((to for to in hubs if to not in self._held and hubs[to] not in absent), None)
        if wanted is not None and self._homes.are_slow():
            share = crc32(self._host.settings.name.encode()) * _SPREAD % 65521 / 65521
            self._resume_at = self._agenda.now + share * _REVIEW_S
        return wanted if self._homes.has_room() else None

    def _review(self) -> dict[Address, int]:
        now, source = self._agenda.now, (self._homes.search.roster, self._homes.advised)
        if now >= self._review_at or source != self._drawn_from:
            luck = crc32(self._host.settings.name.encode())
            known = roster_of(source[0]).hubs
            known = sorted(known, key=lambda hub: crc32(b"%d" % hub[0], luck) * _SPREAD % 65521)
            self._hubs = {to: seat for seat, to in [*source[1], *known] if seat >= FIRST_LISTED}
            self._held = [to for to in self._hubs if self._host.wire.has_ticket(to)]
            self._drawn_from, self._review_at = source, now + _REVIEW_S
        return self._hubs
