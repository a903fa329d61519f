"""Keeping the links that are needed and no others, and noticing when this node is cut off."""

from math import inf
from typing import Final

from hivewise.routing.expert import Expert
from hivewise.routing.finder import Finder
from hivewise.routing.gossip import Gossip
from hivewise.routing.joining import SPARE_LAG_S, Joining
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import Overlay
from hivewise.routing.queries import Queries
from hivewise.routing.society import Society

_WAKING_S: Final = 2.4
"""A tick this late may mean a pause long enough for neighbours to have ended their links."""
_ASKING_S: Final = 60.0
_OFTEN: Final = 6
"""A node that asks this many questions between two rounds of chores links to more hubs."""
_IN_TOUCH_S: Final = 0.5


class Tending:
    def __init__(
        self,
        overlay: Overlay,
        joining: Joining,
        gossip: Gossip,
        society: Society,
        expert: Expert,
        finder: Finder,
        queries: Queries,
    ) -> None:
        self._agenda, self._overlay, self._joining = overlay.agenda, overlay, joining
        self._gossip, self._society = gossip, society
        self._expert, self._finder, self._queries = expert, finder, queries
        self._started_at = overlay.agenda.now
        self._asking_until = self._detour_at = self._woke_at = -inf
        self._asked_before = 0

    def note_asking(self) -> bool:
        """True if this node has only now come to ask often."""
        if self._queries.counts["asked"] - self._asked_before < _OFTEN:
            return False
        until, self._asking_until = self._asking_until, self._agenda.now + _ASKING_S
        return until < self._agenda.now

    def note_lateness(self, late_s: float) -> None:
        if late_s > _WAKING_S:
            self._woke_at = self._agenda.now
            for hub in self._overlay.hubs.values():
                hub.probe()  # even one just heard: its packet may have waited out the pause

    def do_chores(self) -> None:
        """An idle phone checks one link, so that no cut long enough to matter goes unnoticed."""
        self._asked_before = self._queries.counts["asked"]
        if not self._in_touch() and (hubs := self._overlay.present_hubs()):
            min(hubs, key=lambda hub: hub.heard_at).probe()

    def went_silent(self, hub: Neighbour) -> None:
        overlay = self._overlay
        if hub.card is not None and self._agenda.now - self._woke_at < _WAKING_S:
            overlay.dial_hubs([hub.card])  # it has given this node up meanwhile
        silent = sum(bool(neighbour.card) for neighbour in overlay.suspects.values())
        # Two at once is rarely only two, and one may be all if no other has spoken lately.
        if overlay.card is None and (silent == 2 or (silent == 1 and not self._in_touch())):
            overlay.probe_all(overlay.hubs.values())

    def tend(self) -> None:
        overlay, queries, now = self._overlay, self._queries, self._agenda.now
        if overlay.stranded():
            return
        asking = now < self._asking_until
        needed = self._expert.keepers | self._gossip.wanted.keys() | set(self._society.peers())
        needed.update(self._joining.home_hubs(needed, asking))
        needed.update(overlay.suspects)
        needed.update(call.to.name for search in queries.pending.values() for call in search.calls)
        if self._expert.delivered or now - self._started_at > 10.0:
            overlay.release_unless(needed)
        if (
            asking
            and self._joining.links_to_all
            and self._agenda.lag_s < SPARE_LAG_S
            and queries.detour_zone is not None
            and now >= self._detour_at
        ):
            self._finder.find(queries.detour_zone, (), lambda _: None)
            self._detour_at, queries.detour_zone = now + 0.5, None

    def _in_touch(self) -> bool:
        lately = self._agenda.now - _IN_TOUCH_S
        return any(hub.heard_at > lately for hub in self._overlay.hubs.values())
