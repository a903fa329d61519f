"""Getting into the network and staying in it: seeds, remembered hubs, and founding anew."""

from math import inf
from typing import Final

from hivewise.links.wire import Address
from hivewise.model.citymap import LINE
from hivewise.routing import line
from hivewise.routing.finder import Finder
from hivewise.routing.hub import Hub
from hivewise.routing.interface import Host
from hivewise.routing.messages import Apply, Card, Found
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import MAX_LOST, Memory, Overlay
from hivewise.routing.society import Society

HOME_HUBS: Final = 2
FEW_HUBS: Final = 32
"""If the line has fewer members than this, a link to each is cheaper than going by way of one."""
MAX_ASKING_LINKS: Final = 96
"""The same for a node that asks often. Among more hubs, its shortcuts would rarely be used."""
_FAIR_SAMPLE: Final = 5
_DIALS_AT_ONCE: Final = 2
_VOLUNTEER_S: Final = 0.6
_PATIENCE_S: Final = 4.0
"""How long a stranded node waits for a stronger neighbour to volunteer, or for its first hub."""
SPARE_LAG_S: Final = 0.002
"""A shortcut costs a handshake, so it is dialled only while there is processor time to spare."""


class Joining:
    def __init__(
        self, host: Host, overlay: Overlay, hub: Hub, society: Society, finder: Finder
    ) -> None:
        self._agenda, self._settings, self._random = host.agenda, host.settings, host.random
        self._overlay, self._hub, self._society = overlay, hub, society
        memory = Memory.load(host.memory)
        self._place = memory.place
        society.standbys = memory.standbys
        overlay.lost = {address: (name, host.agenda.now) for name, address in memory.hubs}
        self._unmet_seeds: list[Address] = list(overlay.seeds)
        self._stranded_at: float | None = host.agenda.now
        self._company_at = inf
        self._apply_at = -inf
        self._rescued_at = -inf
        self._city, self._finder = host.city, finder
        self._home_at = self._many_until = -inf
        self.lacks_links = self.links_to_all = False

    def memory(self) -> bytes:
        overlay = self._overlay
        if overlay.born_at is None:
            return b""
        hubs = [(card.name, card.address) for card in overlay.present_cards()][:MAX_LOST]
        hubs += [(name, address) for address, (name, _) in overlay.lost.items()]
        place = overlay.card.place if overlay.card and overlay.card.role == "fog" else self._place
        standbys = self._society.standbys
        return Memory(1, place, sorted(hubs[:MAX_LOST]), standbys, overlay.network).dump()

    def tick(self) -> None:
        overlay, now = self._overlay, self._agenda.now
        if overlay.stranded():
            self._seek_company()
        else:
            if self._stranded_at is not None:
                self._stranded_at, self._company_at, self._rescued_at = None, inf, now
            if overlay.card is None and overlay.willing and self._settings.kind == "fog":
                self._take_place()
        if overlay.card is not None:
            # A partition heals only if someone keeps calling across it.
            overlay.retry_lost()
            met = overlay.endpoint.name_at
            self._unmet_seeds = [seed for seed in self._unmet_seeds if seed not in met]
            for seed in self._unmet_seeds:
                overlay.dial(seed, pause_s=6.0)

    def home_hubs(self, others: set[str], asking: bool) -> list[str]:
        """The hubs to keep beside `others`: every hub if they are few, or else two in all."""
        overlay = self._overlay
        seeds = self._settings.seeds
        hubs = sorted(overlay.present_cards(), key=lambda hub: hub.address in seeds)
        heard = [card for card, _, _ in reversed(overlay.heard.values())]
        keepers = [hub for hub in hubs if hub.span != line.NOTHING]
        members = [line.width(hub.serves, self._city) for hub in keepers if hub.role != "helper"]
        few = line.KEEPERS * LINE * len(members) < FEW_HUBS * sum(members)
        # A few wide hubs can mislead, and the phone would then link and unlink without end.
        few &= len(members) + sum(hub.role != "helper" for hub in heard) <= FEW_HUBS
        many = line.KEEPERS * LINE * len(members) > MAX_ASKING_LINKS * sum(members)
        if asking and many and len(members) >= _FAIR_SAMPLE:
            self._many_until = self._agenda.now + 300.0  # or two wide home hubs would mislead again
        self.links_to_all = few or (asking and not many and self._agenda.now > self._many_until)
        if self.links_to_all and keepers:
            hubs, heard = keepers, [hub for hub in heard if hub.span != line.NOTHING]
            if not asking:
                hubs = [hub for hub in hubs if hub.role != "helper"]
                heard = [hub for hub in heard if hub.role != "helper"]
            budget = MAX_ASKING_LINKS if asking else FEW_HUBS
            self.lacks_links = bool(heard) and len(hubs) < budget
            if self.lacks_links and len(overlay.endpoint.dialling) < _DIALS_AT_ONCE:
                overlay.dial_at_leisure(self._random.choice(heard))
            return [hub.name for hub in hubs[:budget]]
        self.lacks_links = False
        lacking = max(HOME_HUBS - sum(hub.name in others for hub in hubs), 0)
        spare = [hub for hub in hubs if hub.name not in others][:lacking]
        settled = sum(hub.address not in seeds for hub in spare)
        if lacking > settled and self._agenda.now >= self._home_at:
            self._seek_home(lacking - settled, heard if len(hubs) < HOME_HUBS else [])
        return [hub.name for hub in spare]

    def _seek_home(self, count: int, heard: list[Card]) -> None:
        """Try a random zone's keepers, or a whole city would settle on the seeds' neighbours."""

        def dial(found: Found) -> None:
            keepers = self._random.sample(found.keepers, min(count, len(found.keepers)))
            self._overlay.dial_hubs(keepers)

        if self._home_at > self._agenda.now - 10.0:  # the last try failed: any hub will do
            self._overlay.dial_hubs(heard[:count])
        self._home_at = self._agenda.now + 1.0
        self._finder.find(self._random.choice(self._city.zones), (), dial)

    def greeted(self, neighbour: Neighbour) -> None:
        """Point a phone that may be stranded at a hub."""
        if neighbour.card is None and self._overlay.card is None:
            hubs = [h.card for h in self._overlay.hubs.values() if h.card and not h.suspect_since]
            if hubs:
                self._overlay.tell(self._random.sample(hubs, min(len(hubs), HOME_HUBS)), neighbour)

    def card_changed(self, hub: Neighbour, old: Card | None) -> None:
        """Groups that formed apart learn of each other through the phones between them."""
        overlay, card = self._overlay, hub.card
        rescued = self._stranded_at is not None or self._agenda.now - self._rescued_at < 10.0
        if old is None and card is not None and rescued and overlay.card is None:
            present = [other for other in overlay.present_hubs() if other is not hub]
            others = present[:1] if card.role != "fog" else []
            if len(present) < HOME_HUBS:
                others += (n for n in overlay.neighbours.values() if n.card is None)
            overlay.tell([card], *others)

    def _take_place(self) -> None:
        if self._place is not None:
            self._hub.begin(self._place)
        elif self._agenda.now >= self._apply_at:
            # All ask the same hub if they can, so that one mind spreads the places evenly.
            first = self._apply_at == -inf
            self._apply_at = self._agenda.now + (0.2 if first else 1.5)
            if not first:
                min(self._overlay.present_hubs(), key=lambda hub: hub.name).send(Apply())

    def _seek_company(self) -> None:
        overlay, now = self._overlay, self._agenda.now
        if self._stranded_at is None:
            self._stranded_at = now
            overlay.probe_all(overlay.neighbours.values())
        pause_s = 0.5 if now - self._stranded_at < 120 or overlay.born_at is None else 20.0
        overlay.dial_hubs([card for card, _, _ in reversed(overlay.heard.values())][:8])
        overlay.retry_lost()
        for address in overlay.seeds:
            overlay.dial(address, pause_s=pause_s)
        if overlay.hubs or now - self._stranded_at > 1.0:  # a restart first tries the hubs
            for address in self._society.standbys:
                overlay.dial(address, pause_s=pause_s)
        if overlay.card is None and overlay.willing and not overlay.calls.held_back:
            self._consider_founding()

    def _consider_founding(self) -> None:
        overlay, settings, now = self._overlay, self._settings, self._agenda.now
        company = [n for n in overlay.neighbours.values() if n.greeted and n.suspect_since is None]
        is_seed = len(overlay.seeds) < len(settings.seeds) or not settings.seeds
        if not company and not (is_seed and settings.kind == "fog") and overlay.seeds:
            self._company_at = inf
            return
        self._company_at = min(self._company_at, now)
        outranked = any(
            n.willing and (n.capacity, n.name) > (settings.capacity, settings.name) for n in company
        )
        wait_s = _VOLUNTEER_S if overlay.seeds or overlay.lost else 0.0
        if outranked or (overlay.heard and not (overlay.lost or overlay.hubs)):
            wait_s = _PATIENCE_S * (1 + self._random.random())
        if now - self._company_at >= wait_s:
            self._hub.begin(self._random.randrange(LINE) if self._place is None else self._place)
