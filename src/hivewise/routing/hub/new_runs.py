"""Word that a device has restarted, which voids what its earlier run said.

A keeper lets an opinion stand while the expert's agent would have told of a change. That fails in
two ways. A hub that restarts has forgotten its phones, and may be back before anyone misses it. A
phone that restarts may go to another agent, while the old one goes on reporting its earlier run.
A wiped device knows neither its old agent nor its old zones, so every hub is told.
"""

from collections.abc import Mapping
from functools import partial
from itertools import islice
from typing import Final
from zlib import crc32

from hivewise.links.link import DEAD_S
from hivewise.routing import messages as m
from hivewise.routing.hub.home.registration import Registration
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import KEEP_ALIVE_S, PROBE_S
from hivewise.routing.ring import seats_in

_MATTERS_S: Final = KEEP_ALIVE_S + DEAD_S
"""By then agents have given the earlier run up, and keepers have missed its reports."""
_HUBS_A_TICK: Final = 32
"""A thousand hubs are told in 4 s. More would crowd out repair when many devices restart."""
_THIS_HUB: Final = -1


def _mark_of(name: str) -> int:
    """So short that it does not tell a city's hubs which phone has a home where."""
    return crc32(name.encode()) & 0xFFFF


class _Notice:
    __slots__ = ("mark", "retold", "told", "until")

    def __init__(self, mark: int, until: float) -> None:
        self.mark, self.until = mark, until
        self.told = self.retold = 0
        """The hubs that have been sent it once, and twice."""


class NewRuns:
    def __init__(
        self, host: Host, links: Links, mesh: Mesh, paths: Paths,
        registrations: Mapping[str, Registration],
    ) -> None:  # fmt: skip
        self._agenda, self._links, self._mesh, self._paths = host.agenda, links, mesh, paths
        self._registrations = registrations
        self._notices: list[_Notice] = []
        self._doubted: set[int] = set()
        """The marks that have been heard of since the last tick."""
        if not host.settings.newcomer:
            self._announce(_THIS_HUB)
            if host.settings.kind != "fog":  # it may have had an agent then
                self._announce(_mark_of(host.settings.name))

    def on_restarted(self, link: Neighbour, _: m.Restarted) -> None:
        mark = _mark_of(link.name)
        self._notices = [notice for notice in self._notices if notice.mark != mark]
        self._announce(mark)

    def _announce(self, mark: int) -> None:
        self._notices.append(_Notice(mark, self._agenda.now + _MATTERS_S))

    def on_new_runs(self, origin: int, runs: m.NewRuns) -> None:
        self._doubted.update(runs.phones)
        if runs.sender and origin != self._mesh.seat:
            self._mesh.restarted_at[origin] = self._agenda.now

    def tick(self) -> None:
        if self._notices:
            self._tell()
        if self._doubted:
            self._try_links()

    def _tell(self) -> None:
        now, present = self._agenda.now, self._mesh.present & self._mesh.directory.known
        notices = self._notices = [notice for notice in self._notices if now < notice.until]
        # The oldest first, and no second copies while any hub lacks a first.
        due = [present & ~one.told for one in notices] + [present & ~one.retold for one in notices]
        for seat in islice(seats_in(next((hubs for hubs in due if hubs), 0)), _HUBS_A_TICK):
            bit = 1 << seat
            news = [notice for notice in notices if not notice.retold & bit]
            for notice in news:
                notice.retold |= notice.told & bit
                notice.told |= bit
            phones = [notice.mark for notice in news if notice.mark != _THIS_HUB]
            self._paths.send(seat, m.NewRuns(phones, len(phones) < len(news)))

    def _try_links(self) -> None:
        """Only a phone that has not restarted can answer on its old link."""
        now, doubted, self._doubted = self._agenda.now, self._doubted, set()
        for name, r in self._registrations.items():
            if (link := r.link) is not None and _mark_of(name) in doubted:
                link.probe()
                self._agenda.at(now + PROBE_S, partial(self._judge, link, now))

    def _judge(self, link: Neighbour, asked_at: float) -> None:
        if link.open and link.heard_at < asked_at and self._agenda.stalled_at < asked_at:
            link.leaving = True  # so that its agent waits for no new call
            self._links.close(link)
