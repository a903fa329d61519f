"""Moves a map between neighbours, one part at a time. It does no I/O.

The node that lacks the map asks for each part, so it can go on with another neighbour, or after a
night's sleep. Questions do not share the stream with parts, and a node that is behind sends none.
"""

from collections.abc import Callable
from functools import partial
from typing import Final, TypeAlias

from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.links.link import Link
from hivewise.node.editions.messages import Fetch, Part

PART_EVERY_S: Final = 0.004
"""A node sends at most 4 MB a second, to all its neighbours together."""
BEHIND_S: Final = 0.1
PATIENCE_S: Final = 10.0
"""After so long without its part, a node asks another neighbour."""

Done: TypeAlias = Callable[[Part], None]


class Fetcher:
    def __init__(self, holders: Callable[[str], list[Link]]) -> None:
        """`holders` gives the neighbours that have a map."""
        self._holders = holders
        self._wanted: tuple[Fetch, Done] | None = None
        self._timer: Timer | None = None
        self._turn = 0
        self.restart(Agenda(0.0))

    def restart(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self._source: Link | None = None
        self._stop_waiting()

    def fetch(self, fetch: Fetch, done: Done) -> None:
        """Calls `done` with a part, however long that takes. It ends any earlier call."""
        self._wanted = fetch, done
        self._stop_waiting()
        self.resume()

    def give_up(self) -> None:
        """The next fetch goes to another neighbour, if there is one."""
        self._wanted = self._source = None
        self._stop_waiting()

    def resume(self) -> None:
        """For when the holders may have changed."""
        if self._wanted is None or (self._timer and self._source and self._source.open):
            return
        self._stop_waiting()
        fetch = self._wanted[0]
        if not (self._source and self._source.open):
            self._turn += 1
            holders = self._holders(fetch.map)
            self._source = holders[self._turn % len(holders)] if holders else None
        if self._source is not None:
            self._source.send(fetch)
            self._timer = self._agenda.at(self._agenda.now + PATIENCE_S, self._try_another)

    def on_part(self, link: Link, part: Part) -> None:
        if link is not self._source or self._wanted is None or part.map != self._wanted[0].map:
            return
        if part.data:
            done, self._wanted = self._wanted[1], None
            self._stop_waiting()
            done(part)
        elif link not in self._holders(part.map):  # it has moved on to another edition
            self._try_another()

    def _try_another(self) -> None:
        self._source = None
        self.resume()

    def _stop_waiting(self) -> None:
        cancel(self._timer)
        self._timer = None


class Sender:
    def __init__(self, read: Callable[[Fetch, Done], None]) -> None:
        """`read` calls its second argument once, in a later turn."""
        self._read = read
        self.restart(Agenda(0.0))

    def restart(self, agenda: Agenda) -> None:
        self._agenda, self._busy = agenda, False
        self._waiting: dict[Link, Fetch] = {}

    def on_fetch(self, link: Link, fetch: Fetch) -> None:
        self._waiting[link] = fetch
        if not self._busy:
            self._next()

    def unlinked(self, link: Link) -> None:
        self._waiting.pop(link, None)

    def _next(self) -> None:
        agenda, self._busy = self._agenda, bool(self._waiting)
        if self._busy and agenda.behind:
            agenda.at(agenda.now + BEHIND_S, self._next)
        elif self._busy:
            link = next(iter(self._waiting))
            self._read(self._waiting.pop(link), partial(self._send, agenda, link))

    def _send(self, agenda: Agenda, link: Link, part: Part) -> None:
        if agenda is self._agenda:
            link.send(part)
            agenda.at(agenda.now + PART_EVERY_S, self._next)
