"""Word that a device has restarted or left, which voids what its earlier run said.

A keeper lets an opinion stand while the expert's agent would have told of a change. That fails in
two ways. A hub that restarts has forgotten its phones, and may be back before anyone misses it. A
phone that restarts may go to another agent, while the old one goes on reporting its earlier run.

A phone remembers its agents, so only those are told. Every hub is told of a hub, and of a phone
that was wiped or restored, which knows neither its old agent nor its old zones. A phone that leaves
has its agents told too, in case they miss its goodbye. A notice is repeated until it is echoed.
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
from hivewise.routing.params import KEEP_ALIVE_S, PROBE_S, RETRY_S, SOONEST_S
from hivewise.routing.pressure import Backoff
from hivewise.routing.ring import seats_in

_MATTERS_S: Final = KEEP_ALIVE_S + DEAD_S
"""By then agents have given the earlier run up, and keepers have missed its reports."""
_HUBS_A_TICK: Final = 32
"""A thousand hubs are told in 4 s. More would crowd out repair when many devices restart."""
_THIS_HUB: Final = 1 << 24
ECHO: Final = 1 << 25
"""Is added to each mark by the hub that has heard it. Both are above every phone's."""
_PAUSE_S: Final = 2.0
"""The longest between repeats. With the probe that follows, it must fit in a grace."""
_ALL_HUBS: Final = -1


def _mark_of(name: str) -> int:
    """Among millions of phones, few notices wake a second radio. Hubs need not learn the name."""
    return crc32(name.encode()) & 0xFFFFFF


class _Notice:
    __slots__ = ("due", "mark", "rounds", "unheard", "until")

    def __init__(self, mark: int, hubs: int, now: float) -> None:
        self.mark, self.until = mark, now + _MATTERS_S
        self.unheard = self.due = hubs
        """The hubs that have not echoed it, and those of them that this round has yet to tell."""
        self.rounds = Backoff(now + RETRY_S, RETRY_S)


class NewRuns:
    def __init__(
        self, host: Host, links: Links, mesh: Mesh, paths: Paths,
        registrations: Mapping[str, Registration],
    ) -> None:  # fmt: skip
        self._agenda, self._links, self._mesh, self._paths = host.agenda, links, mesh, paths
        self._random, self._registrations = host.random, registrations
        self._notices: list[_Notice] = []
        self._doubted: set[int] = set()
        """The marks that have been heard of since the last tick."""
        if not host.settings.newcomer:
            self._announce(_THIS_HUB, _ALL_HUBS)
            if host.settings.kind != "fog":  # it may have had an agent then
                self._announce(_mark_of(host.settings.name), _ALL_HUBS)

    def on_restarted(self, link: Neighbour, restarted: m.Restarted) -> None:
        listed, hubs = self._mesh.directory.seating.seat_of, _ALL_HUBS
        if restarted.agents is not None:
            seats = {listed.get(name, self._mesh.seat_of(name)) for name in restarted.agents}
            hubs = sum([1 << seat for seat in seats if seat >= 0])
        self._announce(_mark_of(link.name), hubs)

    def _announce(self, mark: int, hubs: int) -> None:
        """It takes the place of an earlier one for that device, so that none can pile them up."""
        for notice in [notice for notice in self._notices if notice.mark == mark]:
            hubs |= notice.unheard
            self._notices.remove(notice)
        self._notices.append(_Notice(mark, hubs, self._agenda.now))

    def on_new_runs(self, origin: int, runs: m.NewRuns) -> None:
        marks = [*runs.phones, _THIS_HUB] if runs.sender else runs.phones
        if not marks or any(mark & ECHO for mark in marks):  # an empty one would echo for ever
            for notice in [notice for notice in self._notices if notice.mark | ECHO in marks]:
                notice.unheard &= ~(1 << origin)
            return
        self._paths.send(origin, m.NewRuns([mark % ECHO | ECHO for mark in marks]))
        self._doubted.update(runs.phones)
        if runs.sender and origin != self._mesh.seat:
            self._mesh.restarted_at[origin] = self._agenda.now
            self._mesh.trust.restarted(1 << origin, self._agenda.now)
            self._warn_phones(origin)

    def _warn_phones(self, seat: int) -> None:
        """An idle expert would take minutes to find that its link to that home is dead."""
        if (hub := self._mesh.directory.members.get(seat)) is not None:
            for r in self._registrations.values():
                if r.link is not None and hub.name in r.homes and any(r.shown.values()):
                    r.link.send(m.Restarted([hub.name]))

    def tick(self) -> None:
        if self._notices:
            self._tell()
        if self._doubted:
            self._try_links()

    def _tell(self) -> None:
        now, present = self._agenda.now, self._mesh.present & self._mesh.directory.known
        notices = self._notices = [one for one in self._notices if now < one.until and one.unheard]
        for notice in notices:
            notice.due &= notice.unheard
            if present & notice.due:  # the pause begins when the round ends
                notice.rounds.at = max(notice.rounds.at, now + RETRY_S)
            elif present & notice.unheard and notice.rounds.allows(now, self._random, _PAUSE_S):
                notice.due = notice.unheard
        # The oldest first, and repeats last.
        due = [present & one.due for one in sorted(notices, key=lambda one: one.rounds.pause_s)]
        seats = [seat for hubs in due for seat in islice(seats_in(hubs), _HUBS_A_TICK)]
        for seat in islice(dict.fromkeys(seats), _HUBS_A_TICK):
            bit = 1 << seat
            news = [notice for notice in notices if notice.unheard & bit]
            for notice in news:
                notice.due &= ~bit
            phones = [notice.mark for notice in news if notice.mark != _THIS_HUB]
            self._paths.send(seat, m.NewRuns(phones, len(phones) < len(news)))

    def _try_links(self) -> None:
        """Only a phone that has not restarted can answer on its old link."""
        doubted, self._doubted = self._doubted, set()
        for name, r in self._registrations.items():
            if r.link is not None and _mark_of(name) in doubted:
                self._try(r.link, self._agenda.now)

    def _try(self, link: Neighbour, since: float) -> None:
        """After a stall of this hub's, which may have dropped the answer, the wait begins again."""
        if not link.open or link.heard_at > since:
            return
        if (left_s := PROBE_S - self._agenda.listened_s(since)) > SOONEST_S:
            link.probe()
            self._agenda.at(self._agenda.now + left_s, partial(self._try, link, since))
        else:
            link.leaving = True  # so that its agent waits for no new call
            self._links.close(link)
