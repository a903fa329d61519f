"""An agent calls resting phones back when the experts that held their offers back are gone.

Thousands may know a main road, so it begins with the best one for each context. Each round nudges
one more, until one of them has called. A NAT may keep those nudges out, so a phone that is wanted
is also nudged in reply to its own. `phone/resting.py` has the other end.
"""

from collections.abc import Iterable, Mapping, Set
from functools import partial
from heapq import nlargest
from typing import Final

from hivewise.links.wire import Address
from hivewise.model.context import Context
from hivewise.routing.hub.home.registration import Registration
from hivewise.routing.interface import Host
from hivewise.routing.messages import SummaryAck, unpack
from hivewise.routing.summary import rest_tokens

_ROUNDS: Final = 6
_ROUND_S: Final = 1.5
"""Enough for a radio to be paged. All the rounds fit in the grace for which a row stays open."""


class Recalls:
    def __init__(self, host: Host, registered: Mapping[str, Registration]) -> None:
        self._agenda, self._wire, self._registered = host.agenda, host.wire, registered
        self._expected: dict[int, tuple[Registration, int, float]] = {}
        """By their tokens, whose nudges they will be, their numbers, and when that rest ends."""
        self._numbered = 0

    def rests(self, r: Registration, ack: SummaryAck, address: Address) -> None:
        r.rests_until, r.address = self._agenda.now + ack.rest_ms / 1000, address
        r.nudge, r.recalled = self._numbered, False
        for token in rest_tokens(r.incarnation, ack):
            self._numbered += 1
            self._expected[token] = r, self._numbered, r.rests_until

    def forget_the_rested(self) -> None:
        now, expected = self._agenda.now, self._expected
        self._expected = {token: one for token, one in expected.items() if now < one[2]}

    def on_nudge(self, address: Address, token: int) -> None:
        """A phone that rests from before this hub's start must call, or it could not be recalled.

        A hub's own nudges have no token, so two hubs never answer each other.
        """
        wanted = bool(token)
        if token in self._expected:
            r, number, _ = self._expected[token]
            if number <= r.nudge:  # a replay must not move the phone
                return
            r.nudge, r.address, wanted = number, address, r.recalled
        if wanted:
            self._wire.nudge(address, 0)

    def begin(self, phones: Iterable[Registration], zone: int, fallen: Set[Context]) -> None:
        offered: dict[Context, list[tuple[int, Registration]]] = {}
        for r in phones:
            if zone in r.offers and self._agenda.now < r.rests_until:
                for context, confidence in unpack(r.offers[zone]).items():
                    if context in fallen:
                        offered.setdefault(context, []).append((confidence, r))
        best = [nlargest(_ROUNDS, row, key=lambda offer: offer[0]) for row in offered.values()]
        self._nudge([[r for _, r in row] for row in best], 1)

    def _nudge(self, rows: list[list[Registration]], count: int) -> None:
        wanted: dict[Registration, None] = {}
        for row in rows:
            for r in row[:count]:
                latest = self._registered.get(r.name)
                if latest is not None and latest.link is not None and latest.link.open:
                    break
                wanted[r] = None
        for r in wanted:
            r.recalled = True
            if r.address is not None:
                self._wire.nudge(r.address, 0)
        if rows and count < _ROUNDS:
            self._agenda.at(self._agenda.now + _ROUND_S, partial(self._nudge, rows, count + 1))
