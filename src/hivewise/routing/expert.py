"""This node as an expert: finding its zones' keepers, and offering them what beats the bar."""

from collections.abc import Iterable
from dataclasses import dataclass, field
from functools import partial
from math import inf
from typing import Final

from hivewise.model.context import Context
from hivewise.routing import line
from hivewise.routing.finder import Finder
from hivewise.routing.interface import Host
from hivewise.routing.messages import Bars, Card, Confidences, Found, Offers, Reopen, Watch
from hivewise.routing.near import BAR_S
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import LEISURE_S, Overlay

_MAX_BARS_ASKED: Final = 48
_FINDS_A_TICK: Final = 16
_FIND_AGAIN_S: Final = 3.0
_AT_EASE_S: Final = 30.0
_RECHECK_S: Final = 300.0
_PATIENCE_S: Final = 5.0
"""A newcomer is dialled at leisure for this long. By then it serves, whatever its card said."""


@dataclass(slots=True)
class _Zone:
    contexts: list[Context] = field(default_factory=list)
    bars: dict[Context, int] = field(default_factory=dict)
    """Only for the contexts that are being held back."""
    bars_until: float = inf
    found: bool = False
    find_at: float = -inf
    tries: int = 0
    complete: bool = False
    """Whether a full set of fog boxes is linked. Volunteers may be left from a partition."""
    keepers: int = 0
    """How many were linked and present at the last look."""

    @property
    def active(self) -> bool:
        return self.found and len(self.bars) < len(self.contexts)


class Expert:
    def __init__(self, host: Host, overlay: Overlay, finder: Finder) -> None:
        self._agenda, self._city, self._model = host.agenda, host.city, host.model
        self._random = host.random
        self._overlay, self._finder = overlay, finder
        self._zones: dict[int, _Zone] = {}
        self._newcomers: dict[str, float] = {}
        """When each keeper that has yet to be linked was first wanted."""
        self.keepers: set[str] = set()
        """The neighbours that hold offers of this node's."""
        self.delivered = False
        self.published(host.model.estimates)

    def published(self, contexts: Iterable[Context]) -> None:
        changes: dict[int, list[tuple[Context, int]]] = {}
        for context in contexts:
            if (zone := self._city.zone_of.get(context >> 8)) is not None:
                changes.setdefault(zone, []).append((context, self._confidence(context)))
        for zone, changed in changes.items():
            state = self._zones.setdefault(zone, _Zone())
            known, was_active = dict.fromkeys(state.contexts), state.active
            for context, confidence in changed:
                if confidence:
                    known[context] = None
                else:
                    known.pop(context, None)
                if not confidence or confidence > state.bars.get(context, 0):
                    state.bars.pop(context, None)
            state.contexts = list(known)
            changes[zone] = [(c, 0 if c in state.bars else value) for c, value in changed]
            if not known:
                del self._zones[zone]
            elif state.active and not (was_active and state.keepers):
                state.find_at, state.tries = -inf, 0
        for neighbour in self._overlay.neighbours.values():
            if news := [change for zone in neighbour.offered for change in changes.get(zone, ())]:
                neighbour.send(Offers(Confidences.of(news)))
        for zone in changes:
            if zone in self._zones and not self._zones[zone].found:
                for hub in self._overlay.hubs.values():
                    if hub.keeps(zone) and zone not in hub.offered:
                        self._offer(hub, [zone])  # already linked: quicker than asking for the bar

    def card_changed(self, hub: Neighbour) -> None:
        """A hub forgets the offers in a zone when it gives the zone up."""
        if hub.offered:
            hub.offered = tuple(zone for zone in hub.offered if hub.keeps(zone))

    def lost(self, hub: Neighbour) -> None:
        """A keeper's link broke. If the keeper lives, it must be found and told again."""
        if hub.card is not None and hub.offered:
            for zone in self._zones.keys() & hub.offered:
                self._zones[zone].find_at, self._zones[zone].tries = self._agenda.beat(2.0), 0

    def tick(self) -> float:
        """Returns when there will next be something to do, if nothing happens meanwhile."""
        now, overlay = self._agenda.now, self._overlay
        hubs, zones = overlay.present_hubs(), sorted(self._zones)
        linked = line.by_zone(zones, [(hub.card.span, hub) for hub in hubs if hub.card])
        heard = line.by_zone(zones, [(card.span, card) for card, _, _ in overlay.heard.values()])
        self._newcomers = {n: at for n, at in self._newcomers.items() if n in overlay.heard}
        joined = bool(hubs) or overlay.card is not None
        due: dict[Neighbour, list[int]] = {}
        self.keepers, self.delivered, finds, wake_at = set(), True, 0, inf
        for zone, state in self._zones.items():
            keepers = linked[zone]
            own = overlay.card is not None and line.holds(overlay.card.span, zone)
            own_box = own and overlay.settings.kind == "fog"
            state.complete = sum(hub.is_fog() for hub in keepers) + own_box >= line.KEEPERS
            self._count_keepers(zone, state, len(keepers) + own)
            if state.active:
                if missing := heard[zone]:
                    self._dial(missing, bool(keepers))
                    wake_at = min(wake_at, now + LEISURE_S)
                if not state.keepers or (missing and overlay.endpoint.dialling):
                    self.delivered = False
                for hub in keepers:
                    self.keepers.add(hub.name)
                    if zone not in hub.offered:
                        due.setdefault(hub, []).append(zone)
            elif not state.found:  # they may have its first offers, and are being asked for bars
                self.keepers.update(hub.name for hub in keepers)
            if keepers and now >= state.find_at and self._waits_for_any(heard[zone]):
                state.find_at = now + _FIND_AGAIN_S  # it knows whom to dial
            if joined and now >= state.find_at and finds < _FINDS_A_TICK:
                finds += 1
                self._find(zone, state)
            self.delivered &= state.found
            wake_at = min(wake_at, state.find_at, state.bars_until)
        for hub, unoffered in due.items():
            self._offer(hub, unoffered)
        return wake_at

    def on_bars(self, neighbour: Neighbour, message: Bars) -> None:
        for context, bar in message.bars.pairs():
            zone = self._city.zone_of.get(context >> 8)
            if zone in self._zones and neighbour.keeps(zone):
                self._hold_back(self._zones[zone], context, bar)

    def on_reopen(self, neighbour: Neighbour, reopen: Reopen) -> None:
        for zone in reopen.zones:
            if zone in self._zones and neighbour.keeps(zone):
                self._set_bars(zone, self._zones[zone], ())

    def on_watch(self, peer: Neighbour, watch: Watch) -> None:
        if not peer.watching:
            peer.watching = tuple(watch.zones)
            self._offer(peer, [zone for zone in peer.watching if zone not in peer.offered])

    def _dial(self, keepers: Iterable[Card], covered: bool) -> None:
        """A newcomer that does not serve yet can wait, if some other keeper has the offers."""
        now = self._agenda.now
        for card in keepers:
            can_wait = covered and card.serves == line.NOTHING
            if can_wait and now - self._newcomers.setdefault(card.name, now) < _PATIENCE_S:
                self._overlay.dial_at_leisure(card)
            else:
                self._overlay.dial(card.address, card.name)

    def _waits_for_any(self, keepers: list[Card]) -> bool:
        return any(self._overlay.calls.waits_for(card.address) for card in keepers)

    def _at_ease(self, keepers: int) -> bool:
        """A full set of volunteers is no sign of a partition, unless some hub has gone missing."""
        overlay = self._overlay
        if keepers < line.KEEPERS or overlay.lost or overlay.suspects:
            return False
        return not any(hub.is_fog() for hub in overlay.hubs.values())

    def _confidence(self, context: Context) -> int:
        estimate = self._model.estimates.get(context)
        return round(estimate.confidence * 1000) if estimate else 0

    def _hold_back(self, state: _Zone, context: Context, bar: int) -> None:
        if 0 < self._confidence(context) <= bar:
            state.bars[context] = bar
            if state.bars_until == inf:
                state.bars_until = self._agenda.now + BAR_S * (0.7 + 0.25 * self._random.random())

    def _count_keepers(self, zone: int, state: _Zone, keepers: int) -> None:
        now = self._agenda.now
        if keepers != state.keepers and state.found and not state.complete:
            # Linked keepers will name any others, so ask only if they have not by then.
            soon = self._agenda.beat(_FIND_AGAIN_S if keepers else _FIND_AGAIN_S / 2)
            if keepers < state.keepers or (state.active and not self._at_ease(keepers)):
                state.find_at, state.tries = min(state.find_at, soon), int(state.active)
        if now >= state.bars_until and state.find_at > now + 10:
            state.find_at, state.tries = now, 0
        if now >= state.bars_until + 0.05 * BAR_S:
            self._set_bars(zone, state, ())  # no keeper has renewed them
        state.keepers = keepers

    def _find(self, zone: int, state: _Zone) -> None:
        linked = state.tries and state.found and state.complete
        if linked and self._agenda.now < state.bars_until:
            state.find_at, state.tries = self._agenda.now + _RECHECK_S, 0
            return
        known = state.found and state.keepers
        pause_s = min(0.4 * 2 ** min(state.tries, 20), 60.0 if known else 4.0)
        state.find_at = self._agenda.now + pause_s * (1 + 0.3 * self._random.random())
        state.tries += 1
        asked = list(state.bars if state.found else state.contexts)[:_MAX_BARS_ASKED]
        self._finder.find(zone, asked, partial(self._found, zone, state))

    def _found(self, zone: int, state: _Zone, found: Found) -> None:
        state.found = True
        self._set_bars(zone, state, found.bars.pairs())
        if state.active:
            self._dial(found.keepers, bool(state.keepers))
            pause_s, hubs = _FIND_AGAIN_S / 2, self._overlay.hubs
            if all(card.name in hubs for card in found.keepers) and self._at_ease(state.keepers):
                pause_s = _AT_EASE_S * (1 + self._random.random())
            state.find_at = max(state.find_at, self._agenda.now + pause_s)
        else:
            state.find_at = self._agenda.now + _RECHECK_S

    def _set_bars(self, zone: int, state: _Zone, bars: Iterable[tuple[Context, int]]) -> None:
        if not state.active:
            state.find_at = min(state.find_at, self._agenda.now + 1.5)
        old, state.bars, state.bars_until = state.bars, {}, inf
        for context, bar in bars:
            if context in state.contexts:
                self._hold_back(state, context, bar)
        if freed := [(c, self._confidence(c)) for c in old if c not in state.bars]:
            for neighbour in self._overlay.neighbours.values():
                if zone in neighbour.offered:
                    neighbour.send(Offers(Confidences.of(freed)))

    def _offer(self, neighbour: Neighbour, zones: list[int]) -> None:
        neighbour.offered += tuple(zones)
        states = [self._zones[zone] for zone in zones if zone in self._zones]
        contexts = [c for state in states for c in state.contexts if c not in state.bars]
        if contexts:
            neighbour.send(Offers(Confidences.of((c, self._confidence(c)) for c in contexts)))
