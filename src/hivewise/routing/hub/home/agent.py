"""A home as the agent of its phones: it holds their summaries, so that their radios can sleep.

It asks a keeper which offers are too low to matter, has the others carried to every keeper, and
tells the phone once that is done. A summary outlives its link, so a phone that comes back sends
only what has changed.
"""

from collections import deque
from functools import partial
from math import inf
from typing import Final

from hivewise.routing import messages as m
from hivewise.routing.hub.home.checks import Checks
from hivewise.routing.hub.home.courier import Courier
from hivewise.routing.hub.home.registration import Registration
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import EPOCH_S, GRACE_S, PROBE_S, REFRESH_S, REST_S, SPREAD_S
from hivewise.routing.pressure import RoundTrip
from hivewise.routing.ring import layout_of

_GATHER_S: Final = 0.02
"""Changes wait this long for others that can share their packets."""
_UNKNOWN: Final = b"\0"
"""Stands for what another agent has shown, until this one has checked the zone."""
_SWEEP_BYTES: Final = 800
_SWEEP_LEAVES: Final = 15 / 16
"""In a tick the sweep sends about a packet to each keeper, or more if this share would be left."""
_LAPS_A_CHECK: Final = int((REST_S - REFRESH_S - GRACE_S) // REFRESH_S)


class Agent:
    def __init__(self, host: Host, mesh: Mesh, paths: Paths) -> None:
        self._agenda, self._city, self._mesh = host.agenda, host.city, mesh
        round_trip = RoundTrip(host.random)
        self._courier = Courier(host, mesh, paths, round_trip)
        self._courier.on_restart = self._restarted
        self._checks = Checks(host, mesh, paths, round_trip, self._cut_off)
        self.registrations: dict[str, Registration] = {}
        self.unsettled: dict[Registration, None] = {}
        self._stirred: dict[Registration, None] = {}
        """Those that may have become settled since the last look."""
        self._former: dict[str, Registration] = {}
        """Of phones that have left, the earliest first. Most are resting, and will be back."""
        self._in_zone: dict[int, dict[Registration, None]] = {}
        self._upkeep: deque[tuple[float, Registration]] = deque()
        self._gathering = False
        self._phase = host.random.random()
        self._swept = self._sweep_due()
        self._sweeping: deque[tuple[Registration, int, bool]] = deque()
        """The offers that it has passed and has yet to refresh, each with whether to check it."""
        self._review_at = self._forget_at = self._rejoined_at = -inf
        self._recheck_at = inf

    # Summaries

    def on_summary(self, link: Neighbour, summary: m.Summary) -> None:
        self.take(link.name, link.alias_key, summary, link)
        if not link.open:
            self.parted(link)

    def take(self, name: str, key: bytes, summary: m.Summary, link: Neighbour | None) -> None:
        """With no link, it is this hub's own."""
        r, zones = self.registrations.get(name), summary.zones
        if r is not None and (r.incarnation, r.alias_key) != (summary.incarnation, key):
            self._lose(r)
            r = None
        if r is None and (r := self._register(name, key, summary)) is None:
            if link is not None:
                link.send(m.SummaryAck(0, [], 0))
            return
        r.link, r.version = link, summary.version
        if link is not None and link.hello and link.hello.layout != layout_of(self._city):
            zones = r.place(zones, self._city)
        for zone in summary.shown:  # whatever this agent shows there replaces what another did
            if zone in self._city.place_of and zone not in r.offers:
                r.shown.setdefault(zone, _UNKNOWN)
        for zone, stamp, offers in zones:
            if zone in self._city.place_of and (stamp != r.stamps.get(zone) or not summary.base):
                self._take_zone(r, zone, stamp, offers)
        if summary.homes != r.homes or not summary.zones:
            # Keepers can do without a new home, and see for themselves that an old one has died.
            left = [home for home in r.homes if home not in summary.homes]
            far = summary.homes == r.homes or any(self._mesh.seat_of(home) >= 0 for home in left)
            r.homes = summary.homes
            self._courier.post_whereabouts(r, far)
        self._stir(r)

    def _register(self, name: str, key: bytes, summary: m.Summary) -> Registration | None:
        old = self._former.pop(name, None)
        if summary.base and (old is None or old.incarnation != summary.incarnation):
            return None
        now = self._agenda.now
        r = self.registrations[name] = Registration(name, key, summary.incarnation)
        r.round_at, r.check_at = now, now + REFRESH_S + GRACE_S
        self._upkeep.append((now + REFRESH_S, r))
        if summary.base and old is not None:
            r.as_sent = old.as_sent
            r.shown = {zone: _UNKNOWN for zone in summary.shown if zone in old.offers}
            for zone, offers in old.offers.items():
                self._take_zone(r, zone, old.stamps[zone], offers)
        return r

    def _take_zone(self, r: Registration, zone: int, stamp: int, offers: m.Offers) -> None:
        known, r.offers[zone], r.stamps[zone] = zone in r.offers, offers, stamp
        self._in_zone.setdefault(zone, {})[r] = None
        if known:
            self._show(r, zone)
        else:
            self._checks.add(r, zone, news=True)

    def parted(self, link: Neighbour) -> None:
        """A phone that did not say goodbye may be about to call again."""
        r = self.registrations.get(link.name)
        if r is not None and r.link is link:
            wait_s = 0.0 if link.leaving or link.member is not None else PROBE_S
            self._agenda.at(self._agenda.now + wait_s, partial(self._give_up, r, link))

    def _give_up(self, r: Registration, link: Neighbour) -> None:
        if r.link is link:
            self._lose(r)

    def _lose(self, r: Registration) -> None:
        self._former.pop(r.name, None)
        self._former[r.name] = self.registrations.pop(r.name)
        for zone in r.offers:
            del self._in_zone[zone][r]
        for zone in sorted(r.unchecked):  # they stood, so they are remembered
            self._show(r, zone, always=False)
        self.unsettled.pop(r, None)
        r.lost_at, r.link, r.cut_offs = self._agenda.now, None, {}
        self._courier.post_whereabouts(r)
        self._gather()

    def _show(self, r: Registration, zone: int, always: bool = True) -> None:
        now, offers, cut_offs = self._agenda.now, r.offers[zone], r.cut_offs.get(zone)
        if cut_offs:
            limits = m.unpack(cut_offs)
            above = m.pack([(c, v) for c, v in m.unpack(offers).items() if v > limits.get(c, 0)])
            # A keeper takes what a report leaves out as withdrawn, and across a cut it may lack
            # the offers that set the cut-off.
            if not (above or r.shown.get(zone)) or self._mesh.trust.experts_may_sleep(now):
                offers = above
        if offers != r.shown.get(zone, b"") or (always and offers):
            # The sweep checks an expert from now on, but may not reach it for three laps.
            if now > r.round_at + GRACE_S and not any(r.shown.values()):
                self._begin_round(r)
            news = (
                always or not m.unpack(offers).items() <= m.unpack(r.shown.get(zone, b"")).items()
            )
            r.shown[zone] = offers
            self._courier.post_zone(r, zone, changed=True, news=news)
            self._stir(r)

    # Keepers that come and go

    def serve(self, gained: list[tuple[int, int]]) -> None:
        """Each is a zone and a keeper that needs all its offers."""
        for zone, keeper in gained:
            for r in self._in_zone.get(zone, ()):
                if r.shown.get(zone, _UNKNOWN) != _UNKNOWN:
                    unsettled = r in self.unsettled
                    self._courier.post(r, keeper, zone, changed=unsettled, news=unsettled)
        self._gather()

    def _restarted(self, keeper: int) -> None:
        self.serve([(z, keeper) for z in self._in_zone if keeper in self._mesh.ring.keepers(z)])

    def returned(self, hubs: int) -> None:
        self._courier.returned(hubs)
        self._gather()

    def kept_waiting(self) -> set[Neighbour]:
        """The phones that know a zone of some keeper for which this hub is overdue."""
        owed, keepers = self._mesh.owed, self._mesh.ring.keepers
        zones = [z for z in self._in_zone if any(owed >> seat & 1 for seat in keepers(z))]
        return {r.link for zone in zones for r in self._in_zone[zone] if r.link is not None}

    # Cut-offs

    def _begin_round(self, r: Registration) -> None:
        """The second comes early, since a new network's rows are too young to hold anyone back."""
        r.round_at = self._agenda.now
        r.check_at = r.round_at + REST_S - REFRESH_S - GRACE_S
        for zone in r.offers:
            self._checks.add(r, zone)

    def _cut_off(self, r: Registration, zone: int, cut_offs: m.Offers) -> None:
        r.unchecked.discard(zone)
        if cut_offs:
            r.cut_offs[zone] = cut_offs
        else:
            r.cut_offs.pop(zone, None)
        self._show(r, zone, always=False)
        if not r.unchecked:
            r.checked_at = r.round_at
            if r in self.unsettled or not any(r.shown.values()):  # it may rest for longer now
                self._stir(r)

    def on_cut_offs(self, message: m.CutOffs) -> None:
        self._checks.on_cut_offs(message)
        self._gather()

    def on_reopen(self, reopen: m.Reopen) -> None:
        fallen = m.unpack(reopen.cut_offs).keys()
        for r in self._in_zone.get(reopen.zone, ()):
            if not fallen.isdisjoint(m.unpack(r.cut_offs.get(reopen.zone, b""))):
                self._checks.add(r, reopen.zone)
        self._gather()

    # Telling the phone

    def on_delivered(self, keeper: int, delivered: m.Delivered) -> None:
        for r in self._courier.on_delivered(keeper, delivered):
            if r in self.unsettled:
                self._stirred[r] = None
        self._gather()

    def _stir(self, r: Registration) -> None:
        if r.lost_at == inf:
            self.unsettled[r] = self._stirred[r] = None
            self._gather()

    def _gather(self) -> None:
        if not self._gathering:
            self._gathering = True
            self._agenda.at(self._agenda.now + _GATHER_S, self._flush)

    def _flush(self) -> None:
        now, trust = self._agenda.now, self._mesh.trust
        self._checks.flush()
        self._courier.flush()
        stirred, self._stirred, self._gathering = self._stirred, {}, False
        given_up = trust.contacts.given_up(now) if stirred else 0
        for r in [r for r in stirred if r in self.unsettled and self._is_settled(r, given_up)]:
            del self.unsettled[r]
            zones = [zone for zone, offers in r.shown.items() if offers]
            if not zones and now >= r.check_at:  # it was an expert until now
                self._begin_round(r)
            may_rest = not zones and trust.experts_may_sleep(now)
            rest_s = max(r.checked_at + REST_S - now, 0.0) if may_rest else 0.0
            if r.link is not None:
                r.link.send(m.SummaryAck(r.version, zones, int(rest_s * 1000)))

    def _is_settled(self, r: Registration, given_up: int) -> bool:
        if r.unchecked or not all(given_up >> keeper & 1 for keeper in r.waiting):
            return False
        keepers = self._mesh.ring.keepers
        shown = [zone for zone, offers in r.shown.items() if offers and r.waiting]
        return all(not r.waiting.issuperset(keepers(zone)) for zone in shown)

    # The tick

    def tick(self) -> None:
        now, upkeep = self._agenda.now, self._upkeep
        while upkeep and upkeep[0][0] <= now:
            r = upkeep.popleft()[1]
            if r.lost_at == inf:
                upkeep.append((now + REFRESH_S, r))
                if now >= r.check_at and not any(r.shown.values()):
                    self._begin_round(r)
        if now >= self._review_at:
            self._review()
        self._sweep()
        self._flush()

    def _review(self) -> None:
        now, rejoined_at = self._agenda.now, self._mesh.trust.rejoined_at
        self._review_at = now + EPOCH_S / 2
        overdue = self._courier.overdue() | self._checks.overdue()
        self._mesh.owed = overdue & self._mesh.presence.heard_since(now - 2 * EPOCH_S)
        self._stirred.update(self.unsettled)
        # Cut-offs that one side granted may rest on offers that the other never had.
        if rejoined_at > self._rejoined_at:
            self._recheck_at = min(self._recheck_at, rejoined_at + SPREAD_S)
        if now >= self._recheck_at:
            self._rejoined_at, self._recheck_at = now - SPREAD_S, inf
            for r in self.registrations.values():
                for zone in r.cut_offs:
                    self._checks.add(r, zone, news=True)
        if now >= self._forget_at:
            self._forget_at = now + REFRESH_S
            self._courier.forget_the_lost()
            back_by = now - REST_S - GRACE_S
            self._former = {name: r for name, r in self._former.items() if r.lost_at > back_by}

    def _sweep_due(self) -> int:
        """How many zones the sweep should have passed by now. A lap takes `REFRESH_S`."""
        return int((self._agenda.now / REFRESH_S + self._phase) * len(self._city.zones))

    def _sweep(self) -> None:
        """Experts are refreshed and checked along the ring, so that a keeper's share packets.

        A zone that many know is spread over ticks, or questions would wait behind it.
        """
        zones, due, sweeping = self._city.zones, self._sweep_due(), self._sweeping
        for step in range(max(self._swept, due - _LAPS_A_CHECK * len(zones)), due):
            zone, checking = zones[step % len(zones)], step // len(zones) % _LAPS_A_CHECK == 0
            sweeping.extend([(r, zone, checking) for r in self._in_zone.get(zone, ())])
        self._swept, size, most_left = due, 0, len(sweeping) * _SWEEP_LEAVES
        while sweeping and (size < _SWEEP_BYTES or len(sweeping) > most_left):
            r, zone, checking = sweeping.popleft()
            if r.lost_at == inf and r.shown.get(zone, b"") not in (b"", _UNKNOWN):
                self._courier.post_zone(r, zone, changed=False)
                size += 50 + len(r.shown[zone])
            if r.lost_at == inf and checking and any(r.shown.values()):
                self._checks.add(r, zone)
                size += len(r.offers[zone]) // 2
