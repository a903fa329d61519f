"""Lets the router know a hub by one address, whether it is reached over IPv4, IPv6 or NAT64.

A hub on both families advertises a *pair* of hosts as one: `192.0.2.1+2001:db8::1`. The router
passes that on as it would any host, and only this module looks inside. A packet goes to the IPv4
host. If the system has no route there it says so at once, and the packet goes to the IPv6 host, or
else through the network's gateway. A network may also drop IPv4 in silence, so every third call
that is unanswered goes to the other host, and the link stays on the family that answers.
"""

from typing import Final

from hivewise.links.session import AnyAddress
from hivewise.links.wire import PAIR
from hivewise.node.runtime.nat64 import Gateway

_MAPPED: Final = "::ffff:"
"""Comes before an IPv4 host on an IPv6 socket."""
_MOST_NAMES: Final = 1 << 16
"""Several for every hub. A name that is forgotten is learned again from the next packet sent."""
_CALLS_A_ROUND: Final = 3


class Families:
    def __init__(self, is_six: bool) -> None:
        """An IPv6 socket carries IPv4 too."""
        self.gateway = Gateway()
        self.translates = is_six
        """False while every address is just what the socket has, as on a network of IPv4 alone."""
        self._is_six = is_six
        self._names: dict[AnyAddress, AnyAddress] = {}
        """By the socket's address: the router's, where the one does not follow from the other."""
        self._unanswered: dict[AnyAddress, int] = {}
        """The calls to each pair since it was last heard."""
        self._on_six: set[AnyAddress] = set()

    def note_call(self, address: AnyAddress) -> None:
        host: str = address[0]
        if self._is_six and PAIR in host:
            calls = self._unanswered[address] = self._unanswered.get(address, 0) + 1
            if calls >= _CALLS_A_ROUND and calls % _CALLS_A_ROUND < 2:  # over, and then back
                self._on_six ^= {address}

    def network_changed(self) -> None:
        self.gateway.forget()
        self._unanswered.clear()
        self._on_six.clear()

    def for_socket(self, address: AnyAddress) -> AnyAddress:
        host: str = address[0]
        if PAIR in host:
            four, _, six = host.partition(PAIR)
            chosen = six if address in self._on_six else self._spelt(four)
            return self._named((chosen, address[1]), address)
        if self.translates:
            address = self._spelt(host), address[1]
            self._names.pop(address, None)
        return address

    def for_router(self, address: AnyAddress) -> AnyAddress:
        """A sender is known by the name under which it was last sent to."""
        name = self._names.get(address)
        if name is not None:
            if self._unanswered and self._unanswered.pop(name, 0):
                self._stay_on(address, name)
            return name
        host: str = address[0]
        return (host[len(_MAPPED) :], address[1]) if host.startswith(_MAPPED) else address

    def other_way(self, unreachable: AnyAddress) -> AnyAddress | None:
        """Both are the socket's addresses."""
        tried: str = unreachable[0]
        name = self._names.get(unreachable, (tried.removeprefix(_MAPPED), unreachable[1]))
        four, _, six = name[0].partition(PAIR)
        if tried.startswith(_MAPPED):
            host = six or self.gateway.host_for(four)
        else:
            host = self._spelt(four) if tried == six else None
        return None if host is None else self._named((host, name[1]), name)

    def _stay_on(self, address: AnyAddress, name: AnyAddress) -> None:
        if address[0].startswith(_MAPPED):
            self._on_six.discard(name)
        else:
            self._on_six.add(name)

    def _spelt(self, host: str) -> str:
        return _MAPPED + host if self._is_six and ":" not in host else host

    def _named(self, address: AnyAddress, name: AnyAddress) -> AnyAddress:
        if len(self._names) >= _MOST_NAMES:
            self._names.clear()
            self._unanswered.clear()
            self._on_six.clear()
        self._names[address], self.translates = name, True
        return address
