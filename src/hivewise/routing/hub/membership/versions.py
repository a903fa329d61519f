"""Listed hubs that run a release which this one cannot work with.

Their phones' answers never reach this half of the network, so it labels while any is running.
"""

from typing import Final

from hivewise.routing import saved
from hivewise.routing.greetings import FormerMemory, Member
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.interface import Host
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rpc.neighbour import Neighbour

_GONE_S: Final = 15.0
"""A hub pings each missing neighbour and seed more often than this."""


def hubs_before_upgrade(memory: bytes) -> list[Member]:
    """A hub of 0.6.0 cannot link to this one, so only the disk says where to look for it."""
    former = saved.read(memory, FormerMemory)
    return [] if former is None else [one for one in former.members if one.seat >= FIRST_LISTED]


class Versions:
    def __init__(self, host: Host, directory: Directory, protocol: int) -> None:
        self._host, self._directory, self._protocol = host, directory, protocol
        self._others: list[Neighbour] = []

    def hear(self, link: Neighbour, protocol: int) -> None:
        link.same_protocol = protocol == self._protocol
        if not link.same_protocol and link not in self._others:
            self._others.append(link)

    def others(self) -> int:
        """How many have linked with another protocol, or answer pings in another wire version."""
        return len(self._linked()) + len(self._host.wire.other_versions)

    def seats(self) -> int:
        seat_of = self._directory.seating.seat_of
        return sum({1 << seat_of[link.name] for link in self._linked() if link.usable})

    def _linked(self) -> list[Neighbour]:
        listed = self._directory.seating.seat_of
        self._others = [link for link in self._others if link.open and not link.same_protocol]
        return [link for link in self._others if link.name in listed]

    def sweep(self) -> None:
        """So that labels end when the last of them is switched off."""
        heard = self._host.wire.other_versions
        for address, at in list(heard.items()):
            if self._host.agenda.listened_s(at) > _GONE_S:
                del heard[address]
        for link in self._linked():
            link.probe()
