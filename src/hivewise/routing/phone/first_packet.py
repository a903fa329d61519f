"""Requests to a hub to which the phone has no link yet. One can go in the dial's first packet."""

from collections.abc import Callable
from functools import partial
from typing import Final, TypeAlias

from hivewise.links.agenda import Timer, cancel
from hivewise.links.wire import Address, Early
from hivewise.routing.greetings import in_ms
from hivewise.routing.messages import Reply, Request
from hivewise.routing.parts import Parts
from hivewise.routing.rpc.neighbour import Neighbour

Done: TypeAlias = Callable[[Neighbour | None, Reply | None], None]

_THERE_AND_BACK_S: Final = 0.16
"""Allowed for a first packet and its reply, with a radio that must wake."""


class Unlinked:
    def __init__(self, request: Request, deadline: float, done: Done) -> None:
        self.request, self.deadline, self.done = request, deadline, done
        self.timer: Timer | None = None


class Calling:
    def __init__(self, parts: Parts) -> None:
        self._agenda, self._links, self._calls = parts.host.agenda, parts.links, parts.calls
        self._open: dict[Unlinked, Address] = {}
        self._went: set[Unlinked] = set()
        """Those that were in a first packet."""
        self._latest: dict[Address, Unlinked] = {}
        """The last of those for each hub. A session tells the fate of no other."""

    def first(self, address: Address, request: Request, deadline: float, done: Done) -> str | None:
        """Dials with this in the first packet, and returns the hub's name. None if it cannot."""
        request.left_ms = in_ms(deadline - self._agenda.now - _THERE_AND_BACK_S)
        hub = self._links.endpoint.ask(address, request)
        if hub is not None:
            one = self._latest[address] = self.when_linked(address, request, deadline, done)
            self._went.add(one)
        return hub

    def when_linked(
        self, address: Address, request: Request, deadline: float, done: Done
    ) -> Unlinked:
        one = Unlinked(request, deadline, done)
        one.timer, self._open[one] = self._agenda.at(deadline, partial(self._fail, one)), address
        return one

    def linked(self, link: Neighbour) -> None:
        address = link.session.address
        for one in [one for one, to in self._open.items() if to == address]:
            fate = link.session.early if self._latest.get(address) is one else Early.UNKNOWN
            if one not in self._went or fate is Early.DECLINED:
                self._forget(one)
                self._calls.make(link, one.request, one.deadline, partial(one.done, link))
            elif fate is Early.TAKEN:
                self._forget(one)
                self._calls.adopt(link, one.request, one.deadline, partial(one.done, link))

    def end_all(self) -> None:
        while self._open:
            self._fail(next(iter(self._open)))

    def _fail(self, one: Unlinked) -> None:
        self._forget(one)
        one.done(None, None)

    def _forget(self, one: Unlinked) -> None:
        cancel(one.timer)
        self._went.discard(one)
        if self._latest.get(address := self._open.pop(one)) is one:
            del self._latest[address]
