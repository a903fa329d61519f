"""How hubs find each other, watch each other, and tell their phones what they see."""

from math import inf
from typing import Final

from hivewise.routing import line
from hivewise.routing.interface import Host
from hivewise.routing.load import Load
from hivewise.routing.messages import Card, Gone, Swap
from hivewise.routing.near import NearTable
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import MANY_LINKS, PLACE, Overlay

FAR_PER_OCTAVE: Final = 6
_TRIAL_S: Final = 5.0
"""A newcomer needs its first links for this long, to find its place and offer what it knows."""
_SLOWEST_SWAP_S: Final = 30.0
_PROBATION_S: Final = 1.5
_QUIET_S: Final = 2.0
_BUSY_QUIET_S: Final = 0.1
"""How long the next hub on the line may be silent. Under load, each moment costs queries."""


class Gossip:
    def __init__(self, host: Host, overlay: Overlay, near: NearTable, load: Load) -> None:
        self._agenda, self._city, self._random = host.agenda, host.city, host.random
        self._overlay, self._near, self._load = overlay, near, load
        self.wanted: dict[str, Card] = {}
        self._close: dict[str, Card] = {}
        self._adjacent: list[Neighbour] = []
        self._news: dict[str, float] = {}
        """Hubs that have come to share this one's zones, and when to tell its phones."""
        self._view: object = None
        self._swap_at, self._swap_s = -inf, 0.5
        self._mourned: dict[str, float] = {}
        self._roll_call_at = -inf

    def tick(self) -> None:
        overlay, now = self._overlay, self._agenda.now
        card = overlay.card
        if card is None:
            self.wanted, self._close, self._adjacent, overlay.ring = {}, {}, [], []
            return
        absent = [name for name, hub in overlay.suspects.items() if hub.card and hub.absent(now)]
        view = card, len(overlay.hubs), next(reversed(overlay.heard.values()), None), absent
        if view != self._view:
            self._view = view
            self._choose_links(card)
            self._shed_links()
        if self._news:
            self._tell_news()
        if any(name in self._mourned for name in absent) and now >= self._roll_call_at:
            self._roll_call_at = now + 20.0
            overlay.probe_all(overlay.neighbours.values())  # it may be this node that is cut off
        quiet_s = _BUSY_QUIET_S if self._load.demand(now) > 50 else _QUIET_S
        for hub in self._adjacent:
            if now - hub.heard_at > max(quiet_s, 3 * hub.rtt_s):
                hub.probe()
        if now >= self._swap_at:
            self._swap()

    def greeted(self, neighbour: Neighbour) -> None:
        own = self._overlay.card
        if neighbour.card is None and own is not None and own.role != "helper":
            self.on_swap(neighbour, Swap())

    def card_changed(self, hub: Neighbour, old: Card | None) -> None:
        own, card = self._overlay.card, hub.card
        if own is None or card is None:
            return
        if old is None or old.role != card.role or line.overlap(card.span, own.span):
            self._view = None
        # In a large city, the answers to a hub's own dials would only repeat what it knows.
        if old is None and not (hub.owned and len(self._overlay.hubs) > MANY_LINKS):
            self.on_swap(hub, Swap())
        if (own.role != "helper" or own.retiring) and any(
            line.holds(own.span, zone) and not (old and line.holds(old.span, zone))
            for zone in self._city.zones_between(*card.span)
        ):
            # After a partition heals, most volunteers retire before they are worth a mention.
            wait_s = _PROBATION_S if old is None and card.role != "fog" else 0.0
            self._news.setdefault(card.name, self._agenda.now + wait_s)

    def went_silent(self, hub: Neighbour) -> None:
        now = self._agenda.now
        if hub in self._adjacent and now - self._mourned.get(hub.name, -inf) > 5.0:
            self._mourned = {name: at for name, at in self._mourned.items() if now - at < 10.0}
            self._mourned[hub.name] = now
            for neighbour in self._overlay.neighbours.values():
                neighbour.cast(Gone(hub.name))
            self._overlay.probe_all(self._overlay.hubs.values())

    def on_swap(self, neighbour: Neighbour, _: Swap) -> None:
        overlay, now, theirs = self._overlay, self._agenda.now, neighbour.card
        if overlay.card is None:
            return
        count = 1 if theirs is None and len(overlay.hubs) > MANY_LINKS else 3
        drawn = self._random.sample(list(overlay.hubs.values()), min(len(overlay.hubs), count))
        hubs = overlay.fellows()[-MANY_LINKS:]
        hubs += [hub.card for hub in drawn if hub.card and not hub.absent(now)]
        if theirs is None:
            chosen = {hub.name: hub for hub in hubs if self._worth_telling(hub)}
        else:
            around = (hub for hub in overlay.around(theirs.place) if hub is not neighbour)
            others = [hub.card for hub in around if hub.card and not hub.absent(now)]
            chosen = line.close_hubs(theirs, others) | {hub.name: hub for hub in hubs}
            chosen.pop(theirs.name, None)
        if chosen:
            overlay.tell(list(chosen.values()), neighbour)

    def _worth_telling(self, hub: Card) -> bool:
        return not hub.retiring and self._news.get(hub.name, -inf) <= self._agenda.now

    def _tell_news(self) -> None:
        """This hub's experts should offer to its fellow keepers too."""
        hubs, now = self._overlay.hubs, self._agenda.now
        due = [hubs[name].card for name, at in self._news.items() if at <= now and name in hubs]
        self._news = {name: at for name, at in self._news.items() if at > now}
        if cards := [card for card in due if card and not card.retiring]:
            few, held = len(hubs) <= MANY_LINKS, self._near.held
            neighbours = self._overlay.neighbours.values()
            told = (n for n in neighbours if few or n.card is None or n.name in held)
            self._overlay.tell(cards[:MANY_LINKS], *told)

    def _choose_links(self, card: Card) -> None:
        overlay = self._overlay
        linked = overlay.present_cards()
        overlay.ring = sorted(linked, key=PLACE)
        # Seeds go last, or the hubs that everyone meets first would keep a link to everyone.
        hubs = sorted(linked, key=lambda hub: hub.address in overlay.settings.seeds)
        hubs += [heard for heard, _, _ in reversed(overlay.heard.values())]
        # Hearsay adds to the close hubs but replaces none, since it may speak of the dead.
        close = line.close_hubs(card, linked)
        if close.keys() != self._close.keys():
            self._swap_s, self._swap_at = 0.5, min(self._swap_at, self._agenda.now + 0.5)
        self._close = close
        per_octave = FAR_PER_OCTAVE if card.role == "fog" else FAR_PER_OCTAVE // 2
        self.wanted = line.far_hubs(card, hubs, per_octave) | line.close_hubs(card, hubs) | close
        overlay.dial_hubs(self.wanted.values())
        members = (hub for hub in linked if hub.role != "helper")
        adjacent = line.nearest(card.place, members, 1)
        self._adjacent = [overlay.hubs[hub.name] for hub in adjacent]

    def _shed_links(self) -> None:
        """The hubs that came first are heard of most. Those who are sent away choose others."""
        overlay, now = self._overlay, self._agenda.now
        surplus = len(overlay.hubs) - max(MANY_LINKS, 3 * len(self.wanted) // 2)
        if surplus <= 0:
            return
        idle = [
            hub
            for name, hub in overlay.hubs.items()
            if name not in self.wanted and not hub.offered and name not in self._near.held
            if now - hub.opened_at > _TRIAL_S and now - hub.heard_at > 0.5
        ]
        for hub in self._random.sample(idle, min(len(idle), surplus)):
            overlay.part(hub)

    def _swap(self) -> None:
        hubs = self._overlay.hubs
        self._swap_at = self._agenda.now + self._swap_s * (0.5 + self._random.random())
        self._swap_s = min(2 * self._swap_s, _SLOWEST_SWAP_S)
        self._view = None
        for names in ([name for name in self._close if name in hubs], list(hubs)):
            if names:
                hubs[self._random.choice(names)].send(Swap())
