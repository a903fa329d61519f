"""A hub as the keeper of its zones: it takes offers in, and hands out cut-offs."""

from collections import deque
from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.model.context import SLOT_BITS, Context
from hivewise.routing import messages as m
from hivewise.routing.hub.keeper.cut_offs import CutOffTable
from hivewise.routing.hub.keeper.offers import Holding, OfferTable
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.labels import Tenure
from hivewise.routing.packing import MAX_AGE_S
from hivewise.routing.params import GRACE_S, OFFER_MEMORY_S, REFRESH_S, REST_S, SPREAD_S
from hivewise.routing.ring import NOTHING, seats_in

_SWEEP_S: Final = 5.0
_YOUNG_S: Final = GRACE_S + REFRESH_S + SPREAD_S
"""A new keeper has by then had each offer for long enough to count it toward a cut-off."""
_HAND_OVER_S: Final = 3 * SPREAD_S
"""A zone's table is held this long after it has passed to others, for them to catch up from."""


class Zone:
    __slots__ = (
        "catch_up_at", "checkers", "cut_offs", "holdings", "list_number", "tenure", "tries",
        "until",
    )  # fmt: skip

    def __init__(self, version: int) -> None:
        self.tenure = Tenure(inf)
        self.list_number = 0
        """Of the list under which the tenure began."""
        self.holdings: dict[int, Holding] = {}
        """By their experts' incarnations."""
        self.cut_offs = CutOffTable(version)
        self.checkers: dict[int, float] = {}
        """The homes that hold cut-offs from this keeper, and until when."""
        self.catch_up_at = self.until = -inf
        self.tries = 0

    def is_filled(self, now: float) -> bool:
        """Before then, offers are still on their way here."""
        return now >= self.tenure.since + SPREAD_S


class Keeper:
    def __init__(self, host: Host, mesh: Mesh, paths: Paths) -> None:
        self._agenda, self._host, self._mesh, self._paths = host.agenda, host, mesh, paths
        self._random = host.random
        self._incarnation = host.random.getrandbits(32)
        self.table = OfferTable()
        self.range, self._map = NOTHING, host.city.digest
        self.zones: dict[int, Zone] = {}
        self.others: dict[int, Zone] = {}
        """Those that it has just handed on, or that some agent already takes to be its own."""
        self.unsure: dict[int, Zone] = {}
        self.on_reports: Callable[[list[m.Report]], None] = lambda reports: None
        self._sweep_at = host.agenda.now + _SWEEP_S
        self._reopened: deque[tuple[float, int, m.Reopen]] = deque()
        """When each of the last grace was sent, and to which hubs."""

    def sure(self, zone: Zone) -> bool:
        return zone.tenure.sure(self._agenda.now, self._mesh.trust.born_at)

    def keep(self, zones: m.Range) -> None:
        if zones == self.range and self._map == self._host.city.digest:
            return
        self.range, self._map, now = zones, self._host.city.digest, self._agenda.now
        wanted = self._host.city.zones_between(*zones)
        for number in self.zones.keys() - set(wanted):
            zone = self.others[number] = self.zones.pop(number)
            zone.tenure.ended_at, zone.until = now, now + _HAND_OVER_S
        for number in wanted:
            if number not in self.zones:
                zone = self.others.pop(number) if number in self.others else self._new_zone()
                self.zones[number] = zone
                if not zone.tenure.resumes(now):
                    self._begin(number, zone)

    def drop_retired(self, numbers: set[int]) -> None:
        """Given the zones in which roads have been retired."""
        for number in sorted(numbers & self.zones.keys()):
            zone = self.zones[number]
            for held in zone.holdings.values():
                if (left := self._within(number, held.offers)) != held.offers:
                    zone.cut_offs.stale.update(m.unpack(held.offers))
                    self.table.replace(held, left, self._agenda.now)

    def _new_zone(self) -> Zone:
        return Zone(self._random.getrandbits(47) + 1)

    def _begin(self, number: int, zone: Zone) -> None:
        zone.tenure, zone.tries, zone.catch_up_at = Tenure(self._agenda.now), 0, -inf
        zone.list_number = self._mesh.directory.seating.number
        self.unsure[number] = zone

    def start_over(self) -> None:
        """After a break in the quorum. What it remembers still counts against answers."""
        self.unsure = {}
        for number, zone in self.zones.items():
            self._begin(number, zone)
        for zone in self.others.values():
            zone.tenure = Tenure(inf)

    def start_unsure_over(self) -> None:
        for number, zone in list(self.unsure.items()):
            if number in self.zones:
                self._begin(number, zone)
            else:
                zone.tenure = Tenure(inf)

    def tick(self) -> None:
        now, mesh = self._agenda.now, self._mesh
        self._recheck()
        while self._reopened and self._reopened[0][0] < now - GRACE_S:
            self._reopened.popleft()
        for number, zone in list(self.others.items()):
            if mesh.agreed_list < mesh.directory.seating.number:
                zone.until = max(zone.until, now + _HAND_OVER_S)
            elif now > zone.until:
                self.unsure.pop(number, None)
                for holding in self.others.pop(number).holdings.values():
                    self.table.drop(holding, number, now)
        if now >= self._sweep_at:
            self._sweep_at = now + _SWEEP_S
            for number, zone in self.zones.items():
                for whose in [whose for whose, held in zone.holdings.items() if held.until < now]:
                    self.table.drop(zone.holdings.pop(whose), number, now)
                self._cut_offs(zone)  # though nobody asks, it must see which rows have been full
            self.table.forget_empty_rows(now)

    def on_deliver(self, home: int, deliver: m.Deliver) -> None:
        taken = self.take(m.first_stop(deliver))
        for number, experts in deliver.unchanged:
            if (zone := self.zones.get(number)) is not None:
                taken += self._renew(number, zone, experts, deliver.lacking)
        for holding in taken:
            holding.told_at, holding.agent = self._agenda.now, home
            if not deliver.owing:
                holding.shared_at = holding.told_at
        self._paths.pass_along(home, deliver, self._incarnation)

    def _renew(
        self, number: int, zone: Zone, experts: list[tuple[int, int]], lacking: m.Lacking
    ) -> list[Holding]:
        """Returns the holdings that are as their agent has them, and notes the others."""
        now, renewed = self._agenda.now, []
        for whose, checksum in experts:
            held = zone.holdings.get(whose)
            if held is not None and m.checksum(held.offers, held.version) == checksum:
                held.until = now + OFFER_MEMORY_S
                renewed.append(held)
            else:
                lacking.append((number, whose))
        self.on_reports([held.report(number, held.offers, now) for held in renewed])
        return renewed

    def take(self, reports: list[m.Report]) -> list[Holding]:
        """Returns the holdings for which these were the latest word."""
        now, taken = self._agenda.now, []
        self.on_reports(reports)
        for report in reports:
            self.table.locate(report)
            for number, stamp, offers in report.zones:
                if (zone := self.zones.get(number) or self._other(number)) is not None:
                    held = zone.holdings.get(report.incarnation)
                    known = held is not None and held.offers == offers
                    sound = offers if known else self._within(number, offers)
                    held = self.table.take(report, number, stamp, sound, now)
                    zone.holdings[report.incarnation] = held
                    if held.version == report.version:
                        taken.append(held)
        return taken

    def _other(self, number: int) -> Zone | None:
        """An agent may see a moment before this hub does that the zone has fallen to it."""
        if number not in self._host.city.place_of:
            return None
        zone = self.others[number] = self.others.get(number) or self._new_zone()
        zone.until = max(zone.until, self._agenda.now + _HAND_OVER_S)
        return zone

    def _within(self, number: int, offers: m.Offers) -> m.Offers:
        """Otherwise one device could have several entries in a row, or rows off the map."""
        zone_of, every = self._host.city.zone_of, m.unpack(offers)
        own = [offer for offer in every.items() if zone_of.get(offer[0] >> SLOT_BITS) == number]
        return offers if len(own) == len(every) else m.pack(own)

    def on_check(self, home: int, check: m.Check) -> None:
        now, reply = self._agenda.now, m.CutOffs(check.number, [], [])
        young_since = max(now - _YOUNG_S, self._mesh.trust.born_at)
        for number, version in check.zones:
            zone = self.zones.get(number)
            if zone is None or zone.tenure.since > young_since:
                reply.young.append(number)
            if zone is None:
                reply.cut_offs.append((number, 0, 0, []))
                continue
            zone.checkers[home] = now + REST_S
            if (cut_offs := self._cut_offs(zone)).version != version:
                base, ranks = cut_offs.since(version)
                reply.cut_offs.append((number, base, cut_offs.version, ranks))
        self._paths.send(home, reply)

    def _cut_offs(self, zone: Zone) -> CutOffTable:
        now, cut_offs, rejoined_at = self._agenda.now, zone.cut_offs, self._mesh.trust.rejoined_at
        self._recheck()
        if now > cut_offs.made_at + MAX_AGE_S or rejoined_at >= cut_offs.made_at:
            cut_offs.update(zone.holdings.values(), self.table.rows, rejoined_at, now)
        return cut_offs

    def _recheck(self) -> None:
        """Says where a cut-off is now well above every expert that can be asked.

        The other keepers are told too. They may have set it, and not be asking those experts.
        """
        if not self.table.to_recheck:
            return
        now, fallen = self._agenda.now, dict[int, list[tuple[Context, int]]]()
        for context in self.table.to_recheck:
            number, row = (
                self._host.city.zone_of.get(context >> SLOT_BITS, -1),
                self.table.rows.get(context),
            )
            if (zone := self.zones.get(number) or self.others.get(number)) is not None:
                zone.cut_offs.stale.add(context)
            if row is not None and (cut_off := row.cut_off_to_reopen(now)):
                fallen.setdefault(number, []).append((context, cut_off))
                row.granted = 0
                row.reopen(now)
        self.table.to_recheck.clear()
        for number, cut_offs in fallen.items():
            if (zone := self.zones.get(number)) is not None:
                zone.cut_offs.made_at = -inf
                zone.checkers = {home: to for home, to in zone.checkers.items() if to > now}
                hubs = dict.fromkeys([*self._mesh.ring.keepers(number), *zone.checkers])
                reopen = m.Reopen(number, m.pack(cut_offs))
                self._reopened.append((now, sum([1 << hub for hub in hubs]), reopen))
                for hub in hubs:
                    self._paths.send(hub, reopen)

    def returned(self, hubs: int) -> None:
        """A short cut may have ended their links, and so lost what was on its way."""
        for _, told, reopen in self._reopened:
            for seat in seats_in(told & hubs):
                self._paths.send(seat, reopen)

    def on_reopen(self, reopen: m.Reopen) -> None:
        for context in m.unpack(reopen.cut_offs):
            if (row := self.table.rows.get(context)) is not None:
                recalled = row.recalled
                row.reopen(self._agenda.now)
                row.recalled = max(row.recalled, recalled)  # its own checkers are still to be told
                self.table.to_recheck.add(context)
