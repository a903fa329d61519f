"""Gathers a report from each hub, over the links that hubs have anyway.

A hub splits the seats that it is asked for among its neighbours, and replies once, when they all
have or its time is up. Each seat goes down one branch, the way that word of it came, so nothing
is flooded. Each level has less time than the one above, which also ends any circle.
"""

from __future__ import annotations

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Final

from hivewise.links.agenda import Agenda
from hivewise.links.link import Link
from hivewise.node.fleet.messages import Report, Reports, RollCall
from hivewise.routing.params import PRESENT_S

if TYPE_CHECKING:  # a phone loads no hub code
    from hivewise.routing.hub.membership.view import Membership

MAX_ROUNDS: Final = 256
_LEVEL_MS: Final = 125
"""That allows 24 levels. Word of a hub among 30,000 passes about 15 others."""


@dataclass(slots=True)
class _Round:
    reports: list[Report]
    awaited: dict[Link, set[int]]
    done: Callable[[list[Report]], None]


class Census:
    def __init__(
        self,
        agenda: Agenda,
        members: Callable[[], Membership | None],
        report: Callable[[Membership], Report],
    ) -> None:
        """`members` gives None while this node is no hub."""
        self._agenda, self.members, self._report = agenda, members, report
        self._rounds: dict[int, _Round] = {}
        self._number = 0

    def gather(
        self,
        members: Membership,
        seats: Iterable[int],
        wait_ms: int,
        done: Callable[[list[Report]], None],
    ) -> None:
        wanted = set(seats)
        begun = _Round([self._report(members)] if members.seat in wanted else [], {}, done)
        if wait_ms >= _LEVEL_MS and len(self._rounds) < MAX_ROUNDS:
            for seat in wanted - {members.seat}:
                if (link := self._toward(members, seat)) is not None:
                    begun.awaited.setdefault(link, set()).add(seat)
        if not begun.awaited:
            done(begun.reports)
            return
        number = self._number = self._number + 1
        self._rounds[number] = begun
        self._agenda.at(self._agenda.now + wait_ms / 1000, partial(self._end, number))
        for link, theirs in list(begun.awaited.items()):
            link.send(RollCall(number, sorted(theirs), wait_ms - _LEVEL_MS))

    def _toward(self, members: Membership, seat: int) -> Link | None:
        link = members.link_to(seat) if members.is_present(seat) else None
        return link or members.source(seat, self._agenda.now - PRESENT_S)

    def on_roll_call(self, link: Link, call: RollCall) -> None:
        """Only a listed hub may ask, so that no rider's phone can set the whole city to work."""
        if (members := self.members()) is not None and link.name in members.seating.seat_of:
            self.gather(
                members, call.seats, call.wait_ms, lambda got: link.send(Reports(call.number, got))
            )

    def on_reports(self, link: Link, reply: Reports) -> None:
        begun = self._rounds.get(reply.number)
        if begun is not None and (seats := begun.awaited.pop(link, None)):
            begun.reports += {one.seat: one for one in reply.reports if one.seat in seats}.values()
            if not begun.awaited:
                self._end(reply.number)

    def _end(self, number: int) -> None:
        if (begun := self._rounds.pop(number, None)) is not None:
            begun.done(begun.reports)
