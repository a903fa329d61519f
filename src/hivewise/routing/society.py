"""Links between phones with similar knowledge, and the standbys at which phones gather.

Both matter only when no hub can be reached: similar peers can still answer, and the standbys are
where a cut-off group finds itself again.
"""

from collections import Counter
from heapq import nlargest
from itertools import islice
from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing.expert import Expert
from hivewise.routing.interface import Host
from hivewise.routing.keeper import Keeper
from hivewise.routing.messages import Introductions, Meet, Watch
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import Overlay

SIMILAR_PEERS: Final = 4
MAX_PEERS: Final = 96
MAX_WATCHED: Final = 24
STANDBYS: Final = 32
_SHARED_ZONES: Final = 2
_MEET_AFTER_S: Final = (2.0, 5.0, 20.0, 120.0, 300.0)


class Society:
    def __init__(self, host: Host, overlay: Overlay, keeper: Keeper, expert: Expert) -> None:
        self._agenda, self._city = host.agenda, host.city
        self._overlay, self._keeper, self._expert = overlay, keeper, expert
        self.standbys: list[Address] = []
        self.meetings = 0
        self.meet_at = inf
        self._host: str | None = None
        self._introduced: dict[str, tuple[int, ...]] = {}
        self._strongest: tuple[float, list[Address]] = -inf, []

    def peers(self) -> list[str]:
        return [name for name in self._introduced if name in self._overlay.neighbours]

    def tick(self) -> None:
        now, overlay = self._agenda.now, self._overlay
        if self.meet_at == inf and overlay.hubs and overlay.settings.kind == "phone":
            self.meet_at = now + _MEET_AFTER_S[0]
        if now >= self.meet_at:
            self.meetings += 1
            self.meet_at = now + _MEET_AFTER_S[min(self.meetings, len(_MEET_AFTER_S) - 1)]
            if hubs := overlay.present_hubs():
                hub = max(hubs, key=lambda hub: len(hub.offered) * (hub.name != self._host))
                self._host = hub.name
                hub.send(Meet())

    def greeted(self, peer: Neighbour) -> None:
        if (zones := self._introduced.get(peer.name)) is not None:
            self._watch(peer, zones)

    def on_watch(self, peer: Neighbour, watch: Watch) -> None:
        overlay = self._overlay
        crowded = len(overlay.neighbours) - len(overlay.hubs) > MAX_PEERS
        if crowded and overlay.card is None and peer.card is None and not peer.owned:
            overlay.part(peer)  # all who drive a busy road are introduced to the same few experts
            return
        self._expert.on_watch(peer, watch)
        self._watch(peer, peer.watching)

    def on_introductions(self, hub: Neighbour, message: Introductions) -> None:
        if hub.name != self._host:
            return
        self.standbys = message.standbys[:STANDBYS] or self.standbys
        self._introduced = {name: self._introduced[name] for name in self.peers()}
        room = min(len(self._introduced) + SIMILAR_PEERS // 2, SIMILAR_PEERS)  # a hub sees a part
        for name, address, zones in message.similar:
            if len(self._introduced) < room and name not in self._overlay.neighbours:
                self._introduced[name] = tuple(zones[:_SHARED_ZONES])
                self._overlay.dial(address, name)

    def on_meet(self, phone: Neighbour, _: Meet) -> None:
        if self._agenda.now - self._strongest[0] > 2.0:
            able = [n for n in self._overlay.neighbours.values() if n.willing and not n.card]
            strongest = nlargest(STANDBYS, able, key=lambda n: (n.capacity, n.name))
            self._strongest = self._agenda.now, [n.address for n in strongest if n.address]
        phone.send(Introductions(self._similar_to(phone.name), self._strongest[1]))

    def _similar_to(self, name: str) -> list[tuple[str, Address, list[int]]]:
        """Fellow experts, ranked by the roads in common times a root of their strength."""
        near, neighbours = self._keeper.near, self._overlay.neighbours
        shared: dict[str, list[int]] = {}
        for segment in islice({context >> 8 for context in near.held.get(name, ())}, 24):
            for other in near.experts_on(segment):
                shared.setdefault(other, []).append(self._city.zone_of[segment])
        fellows = [neighbours[other] for other in shared if other != name and other in neighbours]
        fellows = [fellow for fellow in fellows if fellow.card is None]
        fellows.sort(key=lambda fellow: -len(shared[fellow.name]) * fellow.capacity**0.25)
        return [
            (f.name, f.address, [z for z, _ in Counter(shared[f.name]).most_common(_SHARED_ZONES)])
            for f in fellows
            if f.address
        ][: 2 * SIMILAR_PEERS]

    def _watch(self, peer: Neighbour, zones: tuple[int, ...]) -> None:
        watched = self._keeper.watched
        if peer.name not in watched and len(watched) < MAX_WATCHED:
            watched[peer.name] = zones
            peer.send(Watch(list(zones)))
