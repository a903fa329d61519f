"""A box that is new, or has moved, calls the phones that can be dialled.

One that is blocked from every box that it knows could not hear of it in any other way.
"""

from functools import partial
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.hub.messages import MOST_CALLED, Call
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.interface import Host
from hivewise.routing.params import PING_S
from hivewise.routing.rpc.neighbour import Neighbour

_TRIES: Final = 3
"""The letter may be lost, and so may the call."""


class Introducing:
    def __init__(self, host: Host, ways: Ways) -> None:
        self._agenda, self._wire, self._ways = host.agenda, host.wire, ways
        self._phones: dict[Address, None] = {}
        """Those that have checked in here, the latest last."""

    def met(self, link: Neighbour) -> None:
        if link.hello is not None and (address := link.hello.address) is not None:
            self._phones.pop(address, None)
            self._phones[address] = None
            if len(self._phones) > MOST_CALLED:
                del self._phones[next(iter(self._phones))]

    def introduce(self, seat: int) -> None:
        for earlier in range(_TRIES if self._phones else 0):
            post = partial(self._ways.post, seat, Call(list(self._phones)))
            self._agenda.at(self._agenda.now + earlier * PING_S, post)

    def call_own(self, standbys: list[Address]) -> None:
        """A standby may have stepped up, for phones that cannot be dialled."""
        self.on_call(Call(list(dict.fromkeys([*self._phones, *standbys]))))

    def on_call(self, call: Call) -> None:
        for address in call.phones:
            self._wire.nudge(address, 0)
