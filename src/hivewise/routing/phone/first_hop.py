"""A phone's first hop: a home, a volunteer or a shortcut, whichever has most value (rpc/value.py).

A *shortcut* is a link to a box that keeps zones which the phone keeps asking about. It carries only
questions, and ends when it has been quiet for a while. The phone's homes still tell it which side
it is on, and keepers judge labels by that and by the relays, whichever box is asked first.
"""

from bisect import bisect_right
from collections.abc import Collection
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.messages import MOST_RELAYED, Question, Relayed, Reply, Summary
from hivewise.routing.parts import Parts
from hivewise.routing.phone.homes import QUIET_S, Home, Homes
from hivewise.routing.ring import holds
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.pressure import Backoff
from hivewise.routing.rpc.value import (
    KEEPS,
    NO_ROOM,
    is_labelled,
    learn,
    relays,
    value,
    was_relayed,
)

_SHORTCUTS: Final = 4
_RESUMPTION: Final = 4
_HANDSHAKE: Final = 16
"""A box is dialled once it would have saved so many relays, with a ticket or without."""
_KEEPS_ASKING: Final = 6
_ASKING_S: Final = 1.0
"""So many relays over so long. The five questions of a usual waking would never repay a link."""
_COPY: Final = 0.95
_ORDER: Final = 0.95
"""Each further home counts for so much less, so that jitter alone does not choose among them."""


def _keeps(home: Home, zone: int) -> bool:
    """By its summary."""
    return bisect_right(home.bounds, zone) % 2 == 1


class FirstHop:
    def __init__(self, parts: Parts, homes: Homes) -> None:
        self._parts, self._agenda, self._homes = parts, parts.host.agenda, homes
        self._random = parts.host.random
        self._relayed: list[tuple[int, float]] = []
        """The zones of its latest questions that were passed on, each with when."""
        self._backoff = Backoff(self._agenda.now, _ASKING_S)
        self._dialled: Address | None = None

    def choose(
        self, zone: int, zones: Collection[int], volunteers: list[Neighbour]
    ) -> Neighbour | None:
        """`zones` are all of the request's. With `volunteers`, that zone's keepers are full."""
        homes = self._homes.candidates(zones)
        if len(homes) == 1 and not volunteers:
            return homes[0].link
        room, now = NO_ROOM if volunteers else 1.0, self._agenda.now
        best, most = None, 0.0
        for home in homes:
            kept = home.view is not None and holds(home.view.kept, zone)
            prior = KEEPS if kept or _keeps(home, zone) else relays(home.link)
            worth = room * value(home.link, zone, prior, now, self._random)
            if best is None or _ORDER * worth > most:
                best, most = home.link, worth
        for link in self._random.sample(volunteers, len(volunteers)):
            worth = value(link, zone, _COPY, now, self._random)
            if best is None or _ORDER * worth > most:
                best, most = link, worth
        return best

    def learn(self, link: Neighbour, zone: int, question: Question, reply: Reply) -> None:
        now, home = self._agenda.now, self._homes.all.get(link)
        learn(link, zone, question, reply, now)
        if home is not None and is_labelled(question, reply) and _keeps(home, zone):
            home.bounds = []  # it will label for minutes, far longer than a lesson lasts
        elif was_relayed(link, zone, reply) and link.session.role == "fog":
            self._relayed = [*self._relayed[1 - MOST_RELAYED :], (zone, now)]
            if len(self._relayed) >= _KEEPS_ASKING and now >= self._backoff.at:
                self._ask_for_shortcuts(now)

    def _ask_for_shortcuts(self, now: float) -> None:
        relayed = self._relayed = [one for one in self._relayed if now < one[1] + QUIET_S]
        if len(relayed) < _KEEPS_ASKING or now < relayed[0][1] + _ASKING_S:
            return
        self._backoff.allows(now, self._random, 4 * QUIET_S)
        homes = self._homes.usable()
        summed = [home for home in self._homes.all.values() if home.bounds]
        if homes and len(summed) < _SHORTCUTS and not self._is_strained():
            homes[0].link.send(Relayed([zone for zone, _ in relayed]))

    def _is_strained(self) -> bool:
        return self._homes.are_strained() or self._parts.calls.pace.overloaded

    def on_summary(self, link: Neighbour, summary: Summary) -> None:
        homes, wire = self._homes, self._parts.host.wire
        if (home := homes.all.get(link)) is not None and summary.bounds:
            home.bounds, self._backoff = summary.bounds, Backoff(self._agenda.now, _ASKING_S)
            self._relayed = [one for one in self._relayed if not _keeps(home, one[0])]
        for _, address, saved in () if self._is_strained() else summary.shortcuts:
            known = homes.link_at(address)
            if known is not None and known.usable and not homes.all[known].bounds:
                known.send(Relayed())
                return
            if known is None and saved >= (_RESUMPTION if wire.has_ticket(address) else _HANDSHAKE):
                self._dialled = address
                homes.search.set_aside(address)
                self._parts.links.dial(address, brief=True)
                return

    def linked(self, link: Neighbour) -> None:
        if link.session.address == self._dialled:
            self._dialled = None
            link.send(Relayed())
