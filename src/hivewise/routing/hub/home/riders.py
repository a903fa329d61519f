"""A hub's links to phones: what it tells them of the network, and when it gives them up."""

from collections.abc import Callable, Container
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.link import DEAD_S
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.labels import must_search
from hivewise.routing.messages import NetworkAge, OtherHomes, Range, View, pack_seats
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import EPOCH_S, HEARTBEAT_S, KEEP_ALIVE_S, PROBE_S, TRUST_S
from hivewise.routing.ring import FIRST_LISTED, NOTHING, VOLUNTEERS, seats_in

_VIEWS_A_TICK: Final = 100


class Riders:
    def __init__(
        self, host: Host, links: Links, mesh: Mesh, kept_waiting: Callable[[], set[Neighbour]]
    ) -> None:
        self._agenda, self._links, self._mesh = host.agenda, links, mesh
        self._kept_waiting = kept_waiting
        self._owing: set[Neighbour] = set()
        """Only these must stay awake for a slow keeper. In a city every agent may owe the same one,
        and the probes of all their phones would slow the rest."""
        self._born_at = mesh.trust.born_at
        self.all: dict[Neighbour, None] = {}
        self.willing: dict[Neighbour, None] = {}
        """Those that would be hubs if asked."""
        self.zones: Range = NOTHING
        self.retiring = False
        self._view = View(NOTHING, steady=False, supermajority=False)
        self._behind: dict[Neighbour, None] = {}
        """Those that have an older view."""
        self._other_homes: dict[Neighbour, OtherHomes] = {}
        self._spared: dict[Neighbour, None] = {}
        """Those whose older view differs only in what they have no need of."""
        self._wary: dict[Neighbour, None] = {}
        """Those that were last told that this hub is not steady."""
        self._absent = 0
        self._bereft: dict[Neighbour, None] = {}
        """Those that have lost another home, and would send their next question there."""
        self._unborn: set[Neighbour] = set()
        """Those that have yet to hear of `init`."""
        self._view_at = self._wake_since = self._owing_at = -inf

    def linked(self, link: Neighbour) -> None:
        if link.session.role != "fog" and link.member is None:
            self._add(link)

    def greeted(self, link: Neighbour) -> None:
        self.willing.pop(link, None)
        if link.member is not None:
            self.parted(link)
            return
        if link not in self.all:  # a box that is off the list is served like a phone
            self._add(link)
        willing = link.hello is not None and link.hello.willing and not link.foreign
        if willing and link.session.role != "fog":
            self.willing[link] = None

    def _add(self, link: Neighbour) -> None:
        self._look()
        self.all[link] = None
        self._unborn.add(link)
        self._tell(link)

    def parted(self, link: Neighbour) -> None:
        for group in (self.all, self.willing, self._behind, self._bereft, self._spared, self._wary):
            group.pop(link, None)
        self._other_homes.pop(link, None)
        self._unborn.discard(link)

    def on_other_homes(self, link: Neighbour, others: OtherHomes) -> None:
        if link in self.all:
            self._other_homes[link] = others
            if link in self._spared:
                self._tell(link)

    def tick(self) -> None:
        """A phone is told when it next sends something, so that few views wake a radio."""
        now = self._agenda.now
        self._look()
        if (self._mesh.owed or self._owing) and now >= self._owing_at:
            before, self._owing_at = self._owing, now + EPOCH_S
            self._owing = self._kept_waiting()
            changed = before ^ self._owing
            self._behind.update({link: None for link in self.all if link in changed})
        if self._mesh.trust.born_at != self._born_at:
            self._born_at, self._wake_since = self._mesh.trust.born_at, now - 2 * PROBE_S
            self._unborn, self._behind = set(self.all), dict(self.all)
        awake = -inf if self.retiring else now - HEARTBEAT_S
        due = [
            link
            for link in self._behind
            if link.heard_at > (self._wake_since if link in self._unborn else awake)
        ]
        for link in due[: _VIEWS_A_TICK // 4 if self._agenda.behind else _VIEWS_A_TICK]:
            self._tell(link)
        if self._bereft and not self._agenda.behind:  # one a tick, since each will then move
            self._tell(next(iter(self._bereft)))

    def sweep(self, agent_of: Container[str]) -> None:
        """A phone repeats its keep-alives only to its agent, so another home allows for a loss.

        It is not probed, since after an outage there may be thousands that have gone elsewhere.
        """
        for link in [link for link in self._links.all.values() if link.member is None]:
            periods = 1 if link.name in agent_of else 2
            if self._agenda.listened_s(link.heard_at) > periods * KEEP_ALIVE_S + DEAD_S:
                self._links.endpoint.drop(link)

    def bring_up_to_date(self, link: Neighbour) -> bool:
        """Returns whether it had an older view."""
        if behind := link in self._behind:
            self._tell(link)
        return behind

    def _tell(self, link: Neighbour) -> None:
        for group in (self._behind, self._bereft, self._spared, self._wary):
            group.pop(link, None)
        now = self._agenda.now
        age_s = now - self._mesh.trust.born_at
        if link in self._unborn and age_s < 3 * TRUST_S:
            link.send(NetworkAge(int(age_s * 1000)))
        self._unborn.discard(link)
        view = self._view
        if not view.steady:
            self._wary[link] = None
        if link in self._owing:
            view = replace(view, may_sleep=self._mesh.trust.experts_may_sleep(now, owing=True))
        link.send(view)

    def _look(self) -> None:
        now, mesh, old = self._agenda.now, self._mesh, self._view
        trust, seating = mesh.trust, mesh.directory.seating
        pressing = self.retiring > old.retiring or trust.steady > old.steady
        may_sleep = trust.experts_may_sleep(now)
        worse = trust.has_supermajority < old.supermajority or may_sleep < old.may_sleep
        if now < self._view_at and not (pressing or worse):
            return
        # A box that was retired during a cut may still have a quorum, on its old list.
        listed = seating.listed if trust.has_supermajority else seating.counted
        seats = max(seating.counted.bit_length(), FIRST_LISTED)
        # By the ring's reckoning, which a stall of this hub's own does not upset.
        absent = (listed | VOLUNTEERS) & ~mesh.ring.present
        search = must_search((absent & listed).bit_count(), seating.count)
        view = View(
            self.zones, trust.steady, trust.has_supermajority, may_sleep, seats,
            pack_seats(absent), search, seating.number, seating.oldest, mesh.directory.edition,
            self.retiring,
        )  # fmt: skip
        if view != old:
            self._view_at = now + (PROBE_S if self._agenda.behind else EPOCH_S)
            # A lost machine would otherwise cost a view, or several, for every link in the city.
            # A hub labels its own replies, so a phone need not hear that it is no longer steady.
            alike = replace(view, absent=old.absent, steady=old.steady) == old
            listed_only = not (absent ^ self._absent) & VOLUNTEERS
            self._view = view
            self._mark(absent, alike and listed_only and view.supermajority and not search)

    def _mark(self, absent: int, sparing: bool) -> None:
        """Decides who is told of a new view, and how soon."""
        changed, self._absent = set(seats_in(absent ^ self._absent)), absent
        for link in self.all:
            others = self._other_homes.get(link)
            wary = self._view.steady and link in self._wary
            if sparing and not wary and others and changed.isdisjoint(others.seats + others.former):
                self._spared[link] = None
                continue
            self._behind[link] = None
            if others is not None and any(s in changed and absent >> s & 1 for s in others.seats):
                self._bereft[link] = None
