"""A home as the agent of its phones: it holds their summaries, so that their radios can sleep.

It asks a keeper which offers are too low to matter, has the others carried to every keeper, and
tells the phone once that is done.
"""

from collections import deque
from math import inf
from typing import Final

from hivewise.routing import messages as m
from hivewise.routing.hub.home.courier import Courier, Registration
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import GRACE_S, REFRESH_S, REST_S, RETRY_S, SPREAD_S
from hivewise.routing.ring import NOTHING, holds

_GATHER_S: Final = 0.02
"""Changes wait this long for others that can share their packets."""
_CHECK_TRIES: Final = 3
"""After so many, offers are shown without a bar."""
_CHECK_ROWS: Final = 64
_LAPS_A_CHECK: Final = int((REST_S - REFRESH_S - GRACE_S) // REFRESH_S)


class _Check:
    __slots__ = ("asked", "sent_at", "tries")

    def __init__(self, asked: list[tuple[Registration, int]], tries: int, now: float) -> None:
        self.asked, self.tries, self.sent_at = asked, tries, now


class Agent:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._agenda, self._city, self._mesh = host.agenda, host.city, mesh
        self.courier = Courier(host, mesh)
        self.registrations: dict[str, Registration] = {}
        self.unsettled: dict[Registration, None] = {}
        self._in_zone: dict[int, dict[Registration, None]] = {}
        self._to_check: list[tuple[Registration, int, int]] = []
        """Each with a zone, and the tries so far."""
        self._checks: dict[int, _Check] = {}
        self._number = host.random.getrandbits(40)
        self._upkeep: deque[tuple[float, Registration]] = deque()
        self._gathering = False
        self._luck = host.random.getrandbits(16)
        """Decides which of a zone's keepers it checks with, and where its laps begin."""
        self._swept = self._sweep_due()

    # Summaries

    def on_summary(self, link: Neighbour, summary: m.Summary) -> None:
        self.take(link.name, link.alias_key, summary, link)

    def take(self, name: str, key: bytes, summary: m.Summary, link: Neighbour | None) -> None:
        """With no link, it is this hub's own."""
        r = self.registrations.get(name)
        if r is None:
            r = self.registrations[name] = Registration(name, key, summary.life, link)
            r.round_at = self._agenda.now
            r.check_at = r.round_at + REFRESH_S + GRACE_S
            self._upkeep.append((r.round_at + REFRESH_S, r))
        r.version = summary.version
        for zone, offers in summary.zones:
            if zone not in self._city.place_of:
                continue
            known, r.offers[zone] = zone in r.offers, offers
            self._in_zone.setdefault(zone, {})[r] = None
            if known and zone not in r.unchecked:
                self._show(r, zone)
            else:
                self._check(r, zone)
        if summary.homes != r.homes or not summary.zones:
            r.homes = summary.homes
            self.courier.post_whereabouts(r)
        self._stir(r)

    def lost(self, link: Neighbour) -> None:
        r = self.registrations.get(link.name)
        if r is None or r.link is not link:
            return
        del self.registrations[link.name]
        self.unsettled.pop(r, None)
        for zone in r.offers:
            del self._in_zone[zone][r]
        for zone in sorted(r.unchecked - r.shown.keys()):  # they stood, so they are remembered
            self._show(r, zone)
        r.lost_at, r.link, r.offers, r.bars = self._agenda.now, None, {}, {}
        self.courier.post_whereabouts(r)
        self._gather()

    def card_changed(self, old: m.Card | None, card: m.Card) -> None:
        had = NOTHING if old is None or old.life != card.life else old.span
        if had != card.span:
            self._serve(card.name, [z for z in self._zones_in(card.span) if not holds(had, z)])

    def returned(self, name: str) -> None:
        """Bars that were granted while it was away may rest on offers that it never had."""
        self.courier.hurry(name)
        self._gather()
        # By then the keeper that is asked has heard it too.
        self._agenda.at(self._agenda.now + SPREAD_S, lambda: self._check_again(name))

    def _check_again(self, name: str) -> None:
        card = self._mesh.directory.cards.get(name)
        for zone in self._zones_in(NOTHING if card is None else card.span):
            for r in self._in_zone[zone]:
                if zone in r.bars:
                    self._check(r, zone)
        self._gather()

    def _zones_in(self, span: m.Span) -> list[int]:
        return [zone for zone in self._city.zones_between(*span) if self._in_zone.get(zone)]

    def _serve(self, keeper: str, zones: list[int]) -> None:
        for zone in zones:
            for r in self._in_zone[zone]:
                if zone in r.shown:
                    self.courier.post(r, keeper, zone, r in self.unsettled)
        if zones:
            self.courier.hurry(keeper)
            self._gather()

    def _show(self, r: Registration, zone: int, always: bool = True) -> None:
        offers, bars = r.offers[zone], m.unpack(r.bars.get(zone, b""))
        if bars:
            above = m.pack([(c, v) for c, v in m.unpack(offers).items() if v > bars.get(c, 0)])
            # A keeper takes what a report leaves out as withdrawn, and across a cut it may lack
            # the offers that set the bar.
            unreported = not above and not r.shown.get(zone)
            if unreported or self._mesh.calm.lasting(self._agenda.now, self._mesh.born_at):
                offers = above
        if offers != r.shown.get(zone, b"") or (always and offers):
            if self._agenda.now > r.round_at + GRACE_S and not any(r.shown.values()):
                self._begin_round(r)  # the sweep takes its checks over, and may be laps away
            r.shown[zone] = offers
            self.courier.post_zone(r, zone)
            self._stir(r)

    # Bars

    def _begin_round(self, r: Registration) -> None:
        """The second comes early, since a new network's rows are too young to bar anyone."""
        r.round_at = self._agenda.now
        r.check_at = r.round_at + REST_S - REFRESH_S - GRACE_S
        for zone in r.offers:
            self._check(r, zone)

    def _check(self, r: Registration, zone: int) -> None:
        if zone not in r.unchecked:
            r.unchecked.add(zone)
            self._to_check.append((r, zone, 0))

    def _send_checks(self) -> None:
        now, mesh = self._agenda.now, self._mesh
        for number in [n for n, check in self._checks.items() if now > check.sent_at + RETRY_S]:
            check = self._checks.pop(number)
            self._to_check += [(r, zone, check.tries) for r, zone in check.asked]
        groups: dict[tuple[str, int], list[tuple[Registration, int]]] = {}
        waiting, self._to_check = self._to_check, []
        for r, zone, tries in waiting:
            keepers = [name for name in mesh.directory.keepers(zone) if not mesh.unreachable(name)]
            if keepers and tries < _CHECK_TRIES and r.offers.get(zone):
                keeper = keepers[(self._luck + tries) % len(keepers)]
                groups.setdefault((keeper, tries + 1), []).append((r, zone))
            else:
                self._barred(r, zone, b"")
        for (keeper, tries), group in groups.items():
            for first in range(0, len(group), _CHECK_ROWS):
                asked = group[first : first + _CHECK_ROWS]
                self._number += 1
                self._checks[self._number] = _Check(asked, tries, now)
                offers = [(r.life, zone, r.offers[zone]) for r, zone in asked]
                mesh.send(keeper, m.Check(self._number, offers), stray=tries > 1)

    def on_bars(self, keeper: str, message: m.Bars) -> None:
        if (check := self._checks.pop(message.number, None)) is not None:
            bars = {(life, zone): packed for life, zone, packed in message.bars}
            for r, zone in check.asked:
                self._barred(r, zone, bars.get((r.life, zone), b""))

    def _barred(self, r: Registration, zone: int, bars: m.Offers) -> None:
        if r.lost_at < inf:
            return
        r.unchecked.discard(zone)
        if bars:
            r.bars[zone] = bars
        else:
            r.bars.pop(zone, None)
        self._show(r, zone, always=False)
        if not r.unchecked:
            r.checked_at = r.round_at
            if not any(r.shown.values()):
                self._stir(r)  # it may rest for longer now

    def on_reopen(self, keeper: str, reopen: m.Reopen) -> None:
        fallen = m.unpack(reopen.bars).keys()
        for r in self._in_zone.get(reopen.zone, ()):
            if not fallen.isdisjoint(m.unpack(r.bars.get(reopen.zone, b""))):
                self._check(r, reopen.zone)
        self._gather()

    # Telling the phone

    def on_delivered(self, keeper: str, delivered: m.Delivered) -> None:
        self.courier.on_delivered(keeper, delivered)
        if self.unsettled:
            self._gather()

    def _stir(self, r: Registration) -> None:
        if r.lost_at == inf:
            self.unsettled[r] = None
            self._gather()

    def _gather(self) -> None:
        if not self._gathering:
            self._gathering = True
            self._agenda.at(self._agenda.now + _GATHER_S, self._flush)

    def _flush(self) -> None:
        self._send_checks()
        self.courier.flush()
        self._gathering = False
        for r in [r for r in self.unsettled if self._is_settled(r)]:
            del self.unsettled[r]
            zones = [zone for zone, offers in r.shown.items() if offers]
            if not zones and self._agenda.now >= r.check_at:  # it was an expert until now
                self._begin_round(r)
            rest_s = 0.0 if zones else max(r.checked_at + REST_S - self._agenda.now, 0.0)
            if r.link is not None:
                r.link.send(m.Standing(r.version, zones, int(rest_s * 1000)))

    def _is_settled(self, r: Registration) -> bool:
        if r.unchecked or not all(self.courier.given_up(keeper) for keeper in r.waiting):
            return False
        keepers = self._mesh.directory.keepers
        shown = [zone for zone, offers in r.shown.items() if offers]
        return all(not r.waiting.issuperset(keepers(zone)) for zone in shown)

    def tick(self) -> None:
        now, upkeep = self._agenda.now, self._upkeep
        while upkeep and upkeep[0][0] <= now:
            r = upkeep.popleft()[1]
            if r.lost_at == inf:
                upkeep.append((now + REFRESH_S, r))
                if now >= r.check_at and not any(r.shown.values()):
                    self._begin_round(r)
        self._sweep()
        self._flush()

    def _sweep_due(self) -> int:
        """How many zones the sweep should have passed by now. A lap takes `REFRESH_S`."""
        return int((self._agenda.now / REFRESH_S + self._luck / 1000) * len(self._city.zones))

    def _sweep(self) -> None:
        """Experts are refreshed and checked along the line, so that a keeper's share packets."""
        zones, due = self._city.zones, self._sweep_due()
        for step in range(max(self._swept, due - _LAPS_A_CHECK * len(zones)), due):
            zone, checking = zones[step % len(zones)], step // len(zones) % _LAPS_A_CHECK == 0
            for r in self._in_zone.get(zone, {}):
                if r.shown.get(zone):
                    self.courier.post_zone(r, zone, changed=False)
                if checking and any(r.shown.values()):
                    self._check(r, zone)
        self._swept = due
