"""A hub as the keeper of its zones: it takes offers in, hands out bars, and catches up."""

from typing import Final

from hivewise.model.context import Context
from hivewise.routing import messages as m
from hivewise.routing.hub.keeper.offers import EXPERTS, Holding, OfferTable
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.interface import Host
from hivewise.routing.labels import Tenure
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import GRACE_S, OFFER_MEMORY_S, REST_S, SPREAD_S

_SWEEP_S: Final = 5.0


class Zone:
    __slots__ = ("catch_up_at", "checkers", "holdings", "tenure")

    def __init__(self, now: float) -> None:
        self.tenure = Tenure(now)
        self.holdings: dict[int, Holding] = {}
        """By their experts' lives."""
        self.checkers: dict[str, float] = {}
        """The homes that hold bars from this keeper, and until when."""
        self.catch_up_at = now


class Keeper:
    def __init__(self, host: Host, mesh: Mesh) -> None:
        self._agenda, self._random, self._city = host.agenda, host.random, host.city
        self._mesh = mesh
        self.table = OfferTable()
        self.zones: dict[int, Zone] = {}
        self.unsure: set[int] = set()
        self._span: m.Span | None = None
        self._sweep_at = host.agenda.now + _SWEEP_S

    def sure(self, zone: Zone) -> bool:
        return zone.tenure.sure(self._agenda.now, self._mesh.born_at)

    def keep(self, span: m.Span) -> None:
        if span == self._span:
            return
        self._span, now = span, self._agenda.now
        wanted = self._city.zones_between(*span)
        for number in self.zones.keys() - set(wanted):
            for holding in self.zones.pop(number).holdings.values():
                self.table.drop(holding, number, now)
            self.unsure.discard(number)
        for number in wanted:
            if number not in self.zones:
                self.zones[number] = Zone(now)
                self.unsure.add(number)

    def start_over(self) -> None:
        """After a break in the quorum. What it remembers still counts against answers."""
        for zone in self.zones.values():
            zone.tenure = Tenure(self._agenda.now)
        self.unsure = set(self.zones)

    def tick(self) -> None:
        now = self._agenda.now
        if self.table.shaken:
            self._reopen()
        if self.unsure and self._mesh.steady:
            self._catch_up()
        if now >= self._sweep_at:
            self._sweep_at = now + _SWEEP_S
            for number, zone in self.zones.items():
                for life in [life for life, held in zone.holdings.items() if held.until < now]:
                    self.table.drop(zone.holdings.pop(life), number, now)
            self.table.forget_empty_rows(now)

    # Offers and bars

    def on_deliver(self, home: str, deliver: m.Deliver) -> None:
        for holding in self._take(deliver.reports):
            holding.told_at = self._agenda.now
        self._mesh.send(home, m.Delivered(deliver.number))

    def _take(self, reports: list[m.Report]) -> list[Holding]:
        now, taken = self._agenda.now, []
        for report in reports:
            self.table.locate(report)
            for number, offers in report.zones:
                if (zone := self.zones.get(number)) is not None:
                    held = zone.holdings.get(report.life)
                    known = held is not None and held.offers == offers
                    sound = offers if known else self._within(number, offers)
                    zone.holdings[report.life] = self.table.take(report, number, sound, now)
                    taken.append(zone.holdings[report.life])
        return taken

    def _within(self, number: int, offers: m.Offers) -> m.Offers:
        """Otherwise one device could have several entries in a row, or rows off the map."""
        zone_of, every = self._city.zone_of, m.unpack(offers)
        own = [offer for offer in every.items() if zone_of.get(offer[0] >> 8) == number]
        return offers if len(own) == len(every) else m.pack(own)

    def on_check(self, home: str, check: m.Check) -> None:
        now, rows, barred = self._agenda.now, self.table.rows, []
        for life, number, offers in check.offers:
            if (zone := self.zones.get(number)) is None:
                continue
            bars = [
                (context, bar)
                for context, confidence in m.unpack(offers).items()
                if (row := rows.get(context)) is not None
                and len(row.entries) >= EXPERTS
                and (bar := row.bar_for(confidence, life, self._mesh.rejoined_at, now))
            ]
            if bars:
                zone.checkers[home] = now + REST_S
                barred.append((life, number, m.pack(bars)))
        self._mesh.send(home, m.Bars(check.number, barred))

    def _reopen(self) -> None:
        """Says where a bar is now above every expert that can be asked.

        The other keepers are told too. They may have set it, and not be asking those experts.
        """
        now, fallen = self._agenda.now, dict[int, list[tuple[Context, int]]]()
        for context in self.table.shaken:
            row = self.table.rows.get(context)
            if row is None:
                continue
            if row.granted if now < row.open_until else row.best_present() < row.bar():
                number = self._city.zone_of.get(context >> 8, -1)
                fallen.setdefault(number, []).append((context, row.bar()))
                row.granted, row.open_until = 0, now + GRACE_S
        self.table.shaken.clear()
        for number, bars in fallen.items():
            if (zone := self.zones.get(number)) is not None:
                zone.checkers = {home: to for home, to in zone.checkers.items() if to > now}
                for hub in dict.fromkeys([*self._mesh.directory.keepers(number), *zone.checkers]):
                    self._mesh.send(hub, m.Reopen(number, m.pack(bars)))

    def on_reopen(self, reopen: m.Reopen) -> None:
        for context in m.unpack(reopen.bars):
            if (row := self.table.rows.get(context)) is not None:
                row.open_until = self._agenda.now + GRACE_S
                self.table.shaken.add(context)

    # Catching up

    def _catch_up(self) -> None:
        now, mesh = self._agenda.now, self._mesh
        wanted: dict[Neighbour, list[int]] = {}
        for number in sorted(self.unsure):
            zone = self.zones[number]
            if self.sure(zone):
                self.unsure.remove(number)
            elif now >= zone.catch_up_at and zone.tenure.may_catch_up(now):
                zone.catch_up_at = now + SPREAD_S
                links = [mesh.link_to(name) for name in mesh.directory.keepers(number)]
                trusted = [link for link in links if link is not None and link.trusted]
                if trusted:
                    zone.catch_up_at = now + SPREAD_S / len(trusted)
                    wanted.setdefault(self._random.choice(trusted), []).append(number)
        for link, numbers in wanted.items():
            if link.drained:
                link.send(m.CatchUp(numbers))

    def on_catch_up(self, link: Neighbour, catch_up: m.CatchUp) -> None:
        if link.card is None or not (self._mesh.steady and link.trusted and link.drained):
            return
        for number in dict.fromkeys(catch_up.zones):
            if (zone := self.zones.get(number)) is not None and self.sure(zone):
                link.send(self._handover(number, zone))

    def _handover(self, number: int, zone: Zone) -> m.Handover:
        now, reports = self._agenda.now, []
        for held in zone.holdings.values():
            e, left_ms = held.expert, int(min(max(held.until - now, 0.0), OFFER_MEMORY_S) * 1000)
            about = e.name, e.life, e.alias_key, held.version, e.homes, e.present
            reports.append(m.Report(*about, left_ms, [(number, held.offers)]))
        bars = [
            (context, bar)
            for context in self.table.with_fallen_bars(zone.holdings.values())
            if self._city.zone_of.get(context >> 8) == number
            and (fallen := self.table.rows[context].fallen) is not None
            and (bar := fallen.value(now))
        ]
        return m.Handover(number, reports, m.pack(bars))

    def on_handover(self, link: Neighbour, handover: m.Handover) -> None:
        now, zone = self._agenda.now, self.zones.get(handover.zone)
        if zone is None or link.card is None or zone.tenure.caught_up:
            return
        self._take(handover.reports)
        for context, bar in m.unpack(handover.bars).items():
            self.table.remember_bar(context, bar, now)
        zone.tenure.caught_up = self._mesh.steady and link.trusted and zone.tenure.may_catch_up(now)
