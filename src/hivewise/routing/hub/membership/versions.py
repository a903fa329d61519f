"""Listed hubs that this one cannot work with, since their protocol or their map is another.

Such a hub is no fellow, and counts as absent. But it runs, so its offers count, and what it alone
is told never reaches these keepers. They label the zones in its account, or all if it gives none.
"""

from typing import Final

from hivewise.routing.apart import FRESH_S
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.hub.messages import Speaks
from hivewise.routing.interface import Host
from hivewise.routing.messages import Account
from hivewise.routing.rpc.neighbour import Neighbour

_GONE_S: Final = 15.0
"""A hub pings each missing neighbour and seed more often than this."""


class Versions:
    def __init__(self, host: Host, directory: Directory, protocol: int) -> None:
        self._host, self._directory, self._protocol = host, directory, protocol
        self._others: dict[Neighbour, tuple[Account | None, float]] = {}
        """Each with its latest account, and when that came."""
        self._apart: set[Neighbour] = set()
        """Those that have said that they lack two thirds."""
        self._told: dict[Neighbour, Speaks] = {}

    def hear(self, link: Neighbour, speaks: Speaks) -> None:
        link.same_protocol = speaks.protocol == self._protocol
        if link.foreign or not link.same_protocol:
            self._others[link] = speaks.account, self._host.agenda.now
        self._apart = {one for one in self._apart if one.open and one is not link}
        if link in self._others and not speaks.has_most:
            self._apart.add(link)

    def greeted(self, link: Neighbour) -> None:
        """Either end may have taken another map. An account of it is given a moment to come."""
        if link.foreign and link.member is not None:
            self._others.setdefault(link, (Account(0), self._host.agenda.now))
        elif link.same_protocol:
            self._others.pop(link, None)

    def mended(self) -> list[Neighbour]:
        return [link for link in self._others if link.same_protocol and not link.foreign]

    def tell(self, account: Account | None, has_most: bool) -> None:
        """An account goes each time, and other news once. A silent link is sent nothing."""
        speaks, linked = Speaks(self._protocol, False, account, has_most), self._linked()
        self._told = {link: said for link, said in self._told.items() if link in self._others}
        for link in linked:
            if link.usable and (account is not None or self._told.get(link) != speaks):
                self._told[link] = speaks
                link.send(speaks)

    def joins_another_side(self) -> bool:
        """Whether it reaches a hub that is apart too. It cannot account for what that one hides."""
        return any(link in self._apart and link.usable for link in self._linked())

    def hidden(self, has_most: bool) -> set[int] | None:
        """The zones in which those hubs may have offers that these lack. None if that is any. A
        device that has a hub with two thirds is not stranded, so only such hubs can be sure.
        """
        zones: set[int] = set()
        for link in self._linked():
            account, came_at = self._others[link]
            if account is None or not has_most or link.heard_at > came_at + FRESH_S / 2:
                return None
            zones.update(account.zones)
        return None if self._host.wire.other_versions else zones

    def others(self) -> int:
        """How many have linked with another protocol, or answer pings in another wire version."""
        linked = [link for link in self._linked() if not link.same_protocol]
        return len(linked) + len(self._host.wire.other_versions)

    def seats(self) -> int:
        seat_of = self._directory.seating.seat_of
        return sum({1 << seat_of[link.name] for link in self._linked() if link.usable})

    def _linked(self) -> list[Neighbour]:
        listed = self._directory.seating.seat_of
        self._others = {link: said for link, said in self._others.items() if link.open}
        return [link for link in self._others if link.name in listed]

    def sweep(self) -> None:
        """So that labels end when the last of them is switched off."""
        heard = self._host.wire.other_versions
        for address, at in list(heard.items()):
            if self._host.agenda.listened_s(at) > _GONE_S:
                del heard[address]
        for link in self._linked():
            link.probe()
