"""The zones that this node keeps: taking offers, catching up, and deciding what to vouch for.

A keeper is *sure* of a zone once no device that it has never heard of can hold a better offer
there. That is so when it has caught up from a sure keeper, when it has kept the zone for as long
as doubts last, or when the network was too new to have had other keepers.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from math import inf
from typing import Final

from hivewise.model.context import Context
from hivewise.routing.interface import NEW_NETWORK_S, Host, Reason
from hivewise.routing.line import NOTHING, overlap
from hivewise.routing.messages import Bars, CatchUp, Confidences, Handover, Offers, Reopen, Span
from hivewise.routing.near import BAR_S, DOUBT_S, UNHEARD_S, NearTable
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.overlay import Overlay

STALL_S: Final = 4.0
"""A keeper that did not run for this long may have been given up, and missed offers."""
_ASK_AGAIN_S: Final = 2.0
_CATCH_UP_S: Final = 0.5
_CATCH_UP_BURST: Final = 40
"""A hub may ask this many times at once, and then once in `_CATCH_UP_S`. Each walks the table."""


def close_enough(confidence: int, best: int) -> bool:
    return 10 * confidence > 9 * best


@dataclass(slots=True)
class _Kept:
    since: float
    sure_at: float


class Keeper:
    def __init__(self, host: Host, overlay: Overlay) -> None:
        self._agenda, self._city, self._model = host.agenda, host.city, host.model
        self._name = host.settings.name
        self._overlay = overlay
        self.near = NearTable(host.agenda)
        self.zones: dict[int, _Kept] = {}
        self.served: frozenset[int] = frozenset()
        self.watched: dict[str, tuple[int, ...]] = {}
        """The zones in which each similar peer was asked for its offers."""
        self.stale: set[Context] = set()
        """Contexts whose offers changed. Leases on them are void; their holder empties this."""
        self._span = NOTHING
        self._asked: dict[str, set[int]] = {}
        self._vanished: dict[str, float] = {}
        self._caught_up_until: dict[str, float] = {}
        self._cut_off = False
        self._bypassed_at = inf
        self._awake_until = inf
        self._ask_again_at = -inf
        self._changes_seen = -1

    def label(self, context: Context, zone: int, confidence: int, why: Reason) -> Reason | None:
        """None vouches for an answer. `why` is the reason if a better offer is in the table."""
        row = self.near.rows.get(context)
        if row and not close_enough(confidence, row[0][0]):
            return why
        doubted = self.near.doubted(context)
        if doubted and not close_enough(confidence, doubted):
            return "expert_lost"
        unheard = self._cut_off or self._overlay.calls.keeps_out
        if unheard or self._agenda.now > self._awake_until or self._unsure_s(zone):
            return "catching_up"
        return None if confidence else "unknown"

    def left_behind(self, zone: int) -> bool:
        return self._overlay.reunions.left_behind(zone, self._overlay.suspects.values())

    def keep(self, span: Span, serves: Span) -> None:
        self.served = frozenset(self._city.zones_between(*serves))
        if span == self._span:
            return
        now, old = self._agenda.now, self.zones
        self._span, self._awake_until = span, min(self._awake_until, now + STALL_S)
        zones = self._city.zones_between(*span)
        self.zones = {zone: old.get(zone) or _Kept(now, now + UNHEARD_S) for zone in zones}
        if dropped := old.keys() - self.zones.keys():
            self.near.drop(self._city.zone_of, dropped)
            for asked in self._asked.values():
                asked -= dropped
        zone_of = self._city.zone_of
        self.offer_own([c for c in self._model.estimates if zone_of.get(c >> 8) not in old])

    def offer_own(self, contexts: Iterable[Context]) -> None:
        if self.zones:
            estimates = self._model.estimates
            own = ((c, estimates.get(c)) for c in contexts)
            self._take(self._name, ((c, round(e.confidence * 1000) if e else 0) for c, e in own))

    def parted(self, neighbour: Neighbour, cleanly: bool) -> None:
        if not cleanly and self.zones and neighbour.name in self.near.held:
            self._vanished[neighbour.name] = self._agenda.now
        # One that only ends the link may not know yet that this node keeps its zones.
        self.near.part(neighbour.name, neighbour.left or (cleanly and not self.zones))
        self._asked.pop(neighbour.name, None)
        self.watched.pop(neighbour.name, None)

    def start_over(self) -> None:
        """Offers may have been missed: vouch for nothing until caught up again."""
        now = self._agenda.now
        self.zones = {zone: _Kept(inf, now + UNHEARD_S) for zone in self.zones}
        self._asked.clear()  # not asked again at once: this may repeat, and would count as a flood

    def unsure_zones(self) -> list[int]:
        return [zone for zone in self.zones if self._unsure_s(zone)]

    def tick(self) -> None:
        now, overlay = self._agenda.now, self._overlay
        if not self.zones:
            self._awake_until = inf
            self.near.emptied.clear()
            return
        if now > self._awake_until:
            self.start_over()
        self._awake_until = now + STALL_S
        self._judge_side()
        if self.near.emptied and now >= self._ask_again_at:
            self._reopen()
        if self._changes_seen != overlay.changes or now >= self._ask_again_at:
            self._changes_seen = overlay.changes
            self._catch_up()

    def expire(self) -> None:
        self.near.expire()
        old = self._agenda.now - DOUBT_S
        if names := self.near.doubted_names():
            # A doubt must not lapse while a fellow keeper still hears from the expert.
            for hub in self._overlay.present_hubs():
                if asked := self._asked.get(hub.name):
                    hub.send(CatchUp(sorted(asked), only_if_sure=False, about=names))
        self._vanished = {name: at for name, at in self._vanished.items() if at > old}
        self._caught_up_until = {name: at for name, at in self._caught_up_until.items() if at > old}

    def on_offers(self, neighbour: Neighbour, message: Offers) -> None:
        self._vanished.pop(neighbour.name, None)
        self._take(neighbour.name, message.offers.pairs())

    def on_catch_up(self, neighbour: Neighbour, request: CatchUp) -> None:
        zones = [zone for zone in request.zones if zone in self.zones]
        unheard = self._cut_off or self._overlay.calls.awaits_callers
        if request.only_if_sure:
            zones = [zone for zone in zones if not (unheard or self._unsure_s(zone))]
        if not zones or neighbour.card is None or self._agenda.now > self._awake_until:
            return
        if self._floods(neighbour):
            neighbour.lost()  # it must not think that it has been answered
            return
        zone_of = self._city.zone_of
        if request.about:
            offers = self.near.claims_of(zone_of, dict.fromkeys(request.about))
            by_zone = {zone: offers[zone] for zone in zones if zone in offers}
        else:
            by_zone = self.near.claims(zone_of, zones)
        for zone, claims in by_zone.items():
            rows = [(name, 1000 * s, Confidences.of(held)) for (name, s), held in claims.items()]
            unsure_s = UNHEARD_S if unheard or request.about else self._unsure_s(zone)
            unsure_ms = self._overlay.reunions.across(neighbour, int(1000 * unsure_s))
            neighbour.send(Handover(zone, unsure_ms, rows))

    def on_handover(self, neighbour: Neighbour, handover: Handover) -> None:
        kept = self.zones.get(handover.zone)
        if kept is None or handover.zone not in self._asked.get(neighbour.name, ()):
            return
        behind = self._unsure_s(handover.zone) > 0
        for name, for_ms, held in handover.claims:
            for_s = min(for_ms / 1000, 2 * BAR_S)
            if name != self._name:
                for context, confidence in held.pairs():
                    if self._city.zone_of.get(context >> 8) == handover.zone:
                        self.near.doubt(name, context, confidence, for_s, behind)
        # Sureness from across a healed cut waits too, or this side's askers would get it unwarily.
        unsure_ms = self._overlay.reunions.across(neighbour, handover.unsure_ms)
        kept.sure_at = min(kept.sure_at, self._agenda.now + unsure_ms / 1000)

    def _judge_side(self) -> None:
        """Having lost most of its experts, a keeper is on the small side of a partition.

        If it lost hubs too, those have taken offers meanwhile. Another cut may part it from them
        before it hears, so the return of its experts is not enough to make it sure again.
        """
        overlay, now = self._overlay, self._agenda.now
        silent = sum(name in self.near.held for name in overlay.suspects)
        alone = bool(overlay.seeds) and len(overlay.suspects) == len(overlay.neighbours)
        self._cut_off = alone or len(self._vanished) + 2 * silent > len(self.near.held)
        if not self._cut_off:
            if now - self._bypassed_at > STALL_S:
                self.start_over()
            self._bypassed_at = inf
        elif overlay.lost:
            self._bypassed_at = min(self._bypassed_at, now)

    def _floods(self, hub: Neighbour) -> bool:
        now = self._agenda.now
        until = max(self._caught_up_until.get(hub.name, now), now) + _CATCH_UP_S
        if until > now + _CATCH_UP_BURST * _CATCH_UP_S:
            return True
        self._caught_up_until[hub.name] = until
        return False

    def _unsure_s(self, zone: int) -> float:
        kept, now = self.zones[zone], self._agenda.now
        if kept.sure_at <= now:
            return 0.0
        born_at = self._overlay.born_at
        if born_at is not None and kept.since - born_at < NEW_NETWORK_S:
            return 0.0
        return kept.sure_at - now

    def _reopen(self) -> None:
        emptied = sorted(self.near.emptied - self.near.rows.keys())
        self.near.emptied.clear()
        self.offer_own(emptied)
        if zones := sorted({self._city.zone_of[c >> 8] for c in emptied} & self.zones.keys()):
            self._overlay.broadcast(Reopen(zones))

    def _catch_up(self) -> None:
        """Ask each fellow keeper once about every shared zone, and again about unsure ones."""
        again: list[int] = []
        if self._agenda.now >= self._ask_again_at:
            self._ask_again_at = self._agenda.now + _ASK_AGAIN_S
            again = self.unsure_zones()
        for hub in self._overlay.hubs.values():
            if hub.card and hub.suspect_since is None and overlap(hub.card.span, self._span):
                asked = self._asked.setdefault(hub.name, set())
                if zones := [zone for zone in again if zone in asked and hub.keeps(zone)]:
                    hub.send(CatchUp(zones, only_if_sure=True))
                if zones := [zone for zone in self.zones if zone not in asked and hub.keeps(zone)]:
                    asked.update(zones)
                    hub.send(CatchUp(zones, only_if_sure=False))

    def _take(self, name: str, offers: Iterable[tuple[Context, int]]) -> None:
        near, zone_of, watched = self.near, self._city.zone_of, self.watched.get(name, ())
        beaten: dict[str, list[tuple[Context, int]]] = {}
        for context, confidence in offers:
            zone = zone_of.get(context >> 8)
            if zone in self.zones:
                self.stale.add(context)
                if (loser := near.offer(name, context, confidence)) is not None:
                    beaten.setdefault(loser, []).append((context, near.bar(context)))
            elif zone in watched:
                near.offer(name, context, confidence)
        for loser, bars in beaten.items():
            if (neighbour := self._overlay.neighbours.get(loser)) is not None:
                neighbour.send(Bars(Confidences.of(bars)))
