"""Where a phone looks for hubs when its homes are not enough.

It knocks, which costs one small packet, and dials only some of those that answer.
"""

from math import inf
from typing import Final
from zlib import crc32

from msgspec import MsgspecError, msgpack

from hivewise.links.wire import Address
from hivewise.routing.interface import Host
from hivewise.routing.messages import Roster
from hivewise.routing.neighbours import Links
from hivewise.routing.params import KNOCK_S, VIGIL_S
from hivewise.routing.phone.home import PATIENCE_S, STEP_S

_FIRST_KNOCKS: Final = 12
"""Most often some of these answer, and the whole roster need not be tried."""
_STARVED_S: Final = 2.0


class Search:
    __slots__ = (
        "_answered", "_called_at", "_host", "_knock_at", "_links", "_rounds", "alone_at", "roster",
    )  # fmt: skip

    def __init__(self, host: Host, links: Links, roster: bytes) -> None:
        self._host, self._links = host, links
        self.roster = roster
        """Kept encoded, since it is seldom read."""
        self.alone_at = inf
        """Since when the phone has had no home that answers."""
        self._knock_at, self._rounds = -inf, 0
        self._called_at: dict[Address, float] = {}
        self._answered: dict[Address, float] = {}

    @property
    def checksum(self) -> int:
        return crc32(self.roster)

    def known(self) -> Roster:
        try:
            return msgpack.decode(self.roster, type=Roster)
        except MsgspecError:
            return Roster()

    def answered(self, address: Address) -> None:
        self._answered.setdefault(address, self._host.agenda.now)
        if self.alone_at < inf and not self._links.endpoint.dialling - self._called_at.keys():
            self._dial_one()

    def for_missing_hubs(self, missing: list[Address]) -> float:
        """One that answers has usually just returned, which its homes will soon say.

        Returns when to go on.
        """
        now = self._host.agenda.now
        self._answered = {to: at for to, at in self._answered.items() if to in missing}
        if now >= self._knock_at and missing:
            self._knock_at = now + KNOCK_S
            for address in missing:
                self._links.knock(address)
        if any(now >= at + KNOCK_S for at in self._answered.values()):
            self._dial_one()
        if not missing:
            return inf
        return min(self._knock_at, now + PATIENCE_S / 2) if self._answered else self._knock_at

    def for_a_home(self, advised: list[Address], hurry: bool) -> list[Address] | None:
        """Calls its own homes first, then every hub that it knows of, then the standbys.

        If it is time for this node to be a hub itself, returns where to look for others.
        """
        now, settings = self._host.agenda.now, self._host.settings
        if self.alone_at == inf:
            self.alone_at, self._called_at, self._answered, self._rounds = now, {}, {}, 0
            self._knock_at = now if hurry else now + len(advised) * STEP_S
        seeds, fog = list(settings.seeds), settings.kind == "fog"
        if not fog:  # a fog box asks the first for its seat
            self._host.random.shuffle(seeds)
        if not hurry:
            self._call_next(advised or seeds, bool(advised))
        for link in self._links.all.values():  # a seed that was no hub yet may have restarted
            if now > link.heard_at + PATIENCE_S:
                link.probe()
        self._dial_one()
        seed = settings.address in seeds  # if all the seeds are wiped, one must begin again
        wait_s = VIGIL_S if fog and not seed else PATIENCE_S
        if self._links.willing and now > self.alone_at + wait_s:
            known = self.known()
            overdue = seed and now > self.alone_at + VIGIL_S
            if fog or overdue or settings.address in known.standbys:
                return [*seeds, *known.hubs, *known.standbys]
        # While it is behind, the silence may be its own fault, and knocks would add to that.
        if now >= self._knock_at + _STARVED_S * self._host.agenda.starved:
            self._knock_round(advised, seeds)
        return None

    def _knock_round(self, advised: list[Address], seeds: list[Address]) -> None:
        known = self.known()
        self._rounds += 1
        self._knock_at = self._host.agenda.now + min(2 * STEP_S * self._rounds, KNOCK_S)
        places = [*known.hubs, *seeds] if known.hubs or advised else []
        if self._rounds == 1:
            places = self._host.random.sample(places, min(len(places), _FIRST_KNOCKS))
        else:
            places += known.standbys
        for address in dict.fromkeys([*advised, *places]):
            self._links.knock(address)

    def _call_next(self, addresses: list[Address], met_before: bool) -> None:
        """A seed is given time for a full handshake before the next is called."""
        now, called_at = self._host.agenda.now, self._called_at
        if not met_before and now < max(called_at.values(), default=-inf) + PATIENCE_S / 2:
            return
        linked = {link.session.address for link in self._links.all.values() if link.usable}
        waiting = [a for a in addresses if a not in linked and not (met_before and a in called_at)]
        if waiting:
            address = min(waiting, key=lambda address: called_at.get(address, -inf))
            called_at[address] = now
            self._links.dial(address, brief=now > self.alone_at + KNOCK_S)

    def _dial_one(self) -> None:
        links = self._links
        linked = {link.session.address for link in links.all.values() if link.usable}
        for address in list(self._answered):
            del self._answered[address]
            if address not in linked:
                links.dial(address)
                return
