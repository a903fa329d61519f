"""A hub's links to phones: what it tells them of the network, and when it gives them up."""

from math import inf
from typing import Final

from hivewise.routing.hub.membership.census import Census
from hivewise.routing.hub.membership.membership import Membership
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.messages import MAX_HOMES, MAX_MISSING, Born, Suspects, View
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import KEEP_ALIVE_S, KNOCK_S, PULSE_S, TRUST_S, VIGIL_S
from hivewise.routing.ring import GRID, NOTHING

_VIEWS_A_TICK: Final = 100
_GATHER_S: Final = 0.03
_KNOCKS: Final = 4096
"""Divided by the number of hubs: how many missing ones each phone is told to knock on."""


class Riders:
    def __init__(
        self, host: Host, links: Links, mesh: Mesh, membership: Membership, census: Census
    ) -> None:
        self._agenda, self._mesh, self._membership = host.agenda, mesh, membership
        self._links, self._born_at = links, mesh.born_at
        self._census = census
        self.all: dict[Neighbour, None] = {}
        self.willing: dict[Neighbour, None] = {}
        """Those that would be hubs if asked."""
        self._view = View(NOTHING, steady=False, calm=False, missing=[])
        self._behind: dict[Neighbour, None] = {}
        """Those that have an older view."""
        self._pressing: list[Neighbour] = []
        """Those that must have it even if their radios sleep. They are told a few at a time."""
        self._unborn: set[Neighbour] = set()
        """Those that have yet to hear of `init`."""
        self._silent: list[Neighbour] = []
        self._warn_at = self._view_at = -inf

    def linked(self, link: Neighbour) -> None:
        if link.session.role != "fog" and link.card is None:
            self._look()
            self.all[link] = None
            self._unborn.add(link)
            self._tell(link)

    def greeted(self, link: Neighbour) -> None:
        self.willing.pop(link, None)
        if link.card is not None:
            self.parted(link)
        elif link in self.all and link.hello is not None and link.hello.willing:
            self.willing[link] = None

    def parted(self, link: Neighbour) -> None:
        for group in (self.all, self.willing, self._behind):
            group.pop(link, None)
        self._unborn.discard(link)

    def tick(self) -> None:
        """A sleeping radio is woken only if its phone may have to act."""
        now = self._agenda.now
        self._look()
        if self._mesh.born_at != self._born_at:
            self._born_at = self._mesh.born_at
            self._unborn, self._behind = set(self.all), dict(self.all)
            self._pressing += [link for link in self.all if link.heard_at > now - 2 * VIGIL_S]
        awake = [link for link in self._behind if link.heard_at > now - PULSE_S]
        for link in (awake + self._pressing[:_VIEWS_A_TICK])[: 2 * _VIEWS_A_TICK]:
            if link in self._behind:
                self._tell(link)
        self._pressing = [link for link in self._pressing if link in self._behind]

    def warn(self, hub: Neighbour) -> None:
        """Or else each phone that has it for a home would lose questions finding out."""
        if len(self._mesh.order) > GRID:  # then hardly any of these phones does
            return
        if not self._silent:
            self._warn_at = max(self._warn_at + PULSE_S, self._agenda.now + _GATHER_S)
            self._agenda.at(self._warn_at, self._send_warning)
        self._silent.append(hub)

    def _send_warning(self) -> None:
        names = [hub.name for hub in self._silent if not hub.usable][: MAX_HOMES * 2]
        self._silent, awake = [], self._agenda.now - VIGIL_S
        for link in self.all if names else ():
            if link.heard_at > awake:
                link.cast(Suspects(names))

    def sweep(self) -> None:
        overdue = self._agenda.now - KEEP_ALIVE_S - VIGIL_S
        for link in [link for link in self._links.all.values() if link.heard_at < overdue]:
            link.suspect()

    def _tell(self, link: Neighbour) -> None:
        self._behind.pop(link, None)
        age_s = self._agenda.now - self._mesh.born_at
        if link in self._unborn and age_s < 3 * TRUST_S:
            link.send(Born(int(age_s * 1000)))
        self._unborn.discard(link)
        link.send(self._view)

    def _look(self) -> None:
        mesh, card, old = self._mesh, self._membership.card, self._view
        missing = mesh.missing()[: min(max(_KNOCKS // max(len(mesh.order), 1), 1), MAX_MISSING)]
        lasting = mesh.calm.lasting(self._agenda.now, mesh.born_at)
        view = View(
            card.span,
            mesh.steady,
            mesh.calm.holds,
            missing,
            card.gone,
            lasting,
            self._census.scarce,
        )
        pressing = view.retiring or (old.calm and not view.calm) or view.steady > old.steady
        if view == old or (self._agenda.now < self._view_at and not pressing):
            return
        self._view_at = self._agenda.now + KNOCK_S / 2
        self._view, self._behind = view, dict(self.all)
        if view.retiring or (old.calm and not view.calm):
            self._pressing = list(self.all)
