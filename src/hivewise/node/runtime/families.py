"""Lets the router know a hub by one address, whether it is reached over IPv4, IPv6 or NAT64.

A hub on both families advertises a *pair* of hosts as one: `192.0.2.1+2001:db8::1`. The router
passes that on as it would any host, and only this module looks inside. A packet goes to the IPv4
host. If the system has no route there it says so at once, and the packet goes to the IPv6 host, or
else through the network's gateway. So there is no choice to take back when a phone moves.
"""

from typing import Final

from hivewise.links.session import AnyAddress
from hivewise.links.wire import PAIR
from hivewise.node.runtime.nat64 import Gateway

_MAPPED: Final = "::ffff:"
"""Comes before an IPv4 host on an IPv6 socket."""
_MOST_NAMES: Final = 1 << 16
"""Several for every hub. A name that is forgotten is learned again from the next packet sent."""


class Families:
    def __init__(self, is_six: bool) -> None:
        """An IPv6 socket carries IPv4 too."""
        self.gateway = Gateway()
        self.translates = is_six
        """False while every address is just what the socket has, as on a network of IPv4 alone."""
        self._is_six = is_six
        self._names: dict[AnyAddress, AnyAddress] = {}
        """By the socket's address: the router's, where the one does not follow from the other."""

    def for_socket(self, address: AnyAddress) -> AnyAddress:
        host: str = address[0]
        if PAIR in host:
            return self._named((self._spelt(host.partition(PAIR)[0]), address[1]), address)
        if self.translates:
            address = self._spelt(host), address[1]
            self._names.pop(address, None)
        return address

    def for_router(self, address: AnyAddress) -> AnyAddress:
        """A sender is known by the name under which it was last sent to."""
        name = self._names.get(address)
        if name is not None:
            return name
        host: str = address[0]
        return (host[len(_MAPPED) :], address[1]) if host.startswith(_MAPPED) else address

    def over_ipv6(self, unreachable: AnyAddress) -> AnyAddress | None:
        """Both are the socket's addresses."""
        if not unreachable[0].startswith(_MAPPED):
            return None
        name = self.for_router(unreachable)
        four, _, six = name[0].partition(PAIR)
        host = six or self.gateway.host_for(four)
        return None if host is None else self._named((host, name[1]), name)

    def _spelt(self, host: str) -> str:
        return _MAPPED + host if self._is_six and ":" not in host else host

    def _named(self, address: AnyAddress, name: AnyAddress) -> AnyAddress:
        if len(self._names) >= _MOST_NAMES:
            self._names.clear()
        self._names[address], self.translates = name, True
        return address
