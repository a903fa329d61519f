"""A home as the agent of its phones: it holds their summaries, so that their radios can sleep.

It holds back the offers that are under their zones' cut-offs, has the others carried to every
keeper, and tells the phone once that is done. A summary outlives its link, so a phone that comes
back sends only what has changed.
"""

from collections import deque
from functools import partial
from math import inf
from typing import Final

from hivewise.routing import messages as m
from hivewise.routing.hub.home.checks import Checks
from hivewise.routing.hub.home.courier import Courier
from hivewise.routing.hub.home.recalls import Recalls
from hivewise.routing.hub.home.registration import UNKNOWN, Registration, ZoneCutOffs
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.interface import Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import (
    EPOCH_S,
    GRACE_S,
    OVERDUE_S,
    PROBE_S,
    REFRESH_S,
    REST_S,
    SPREAD_S,
)
from hivewise.routing.pressure import RoundTrip

_GATHER_S: Final = 0.02
"""Changes wait this long for others that can share their packets."""
_SWEEP_BYTES: Final = 800
_SWEEP_LEAVES: Final = 15 / 16
"""In a tick the sweep sends about a packet to each keeper, or more if this share would be left."""
_RECENT_S: Final = 30.0
"""Cut-offs of this age will do for new offers. Their age comes off a phone's first rest."""
_RESTING_S: Final = 8.0
"""The same for its later rests, which then leave its radio alone for over two minutes."""
_CALL_S: Final = (REST_S - _RESTING_S - 0.5) / 3
_CALLING_S: Final = _RESTING_S - 2.0
"""Resting phones call in three groups, each spread over this long, so that one check of a zone
serves a group. Fewer groups would share more, and crowd the hub's handshakes."""
_FRESH_S: Final = 5.0
"""Older ones let in only one more expert, since the rows of a new network fill in seconds."""
_RENEW_S: Final = REST_S - REFRESH_S - 2 * GRACE_S
"""The sweep renews any that are older. They must last another lap, and a check that is overdue."""


class Agent:
    def __init__(self, host: Host, mesh: Mesh, paths: Paths) -> None:
        self._agenda, self._host, self._mesh = host.agenda, host, mesh
        round_trip = RoundTrip(host.random)
        self._courier = Courier(host, mesh, paths, round_trip)
        self._courier.on_restart = self._restarted
        self._checks = Checks(host, mesh, paths, round_trip, self._checked)
        self.registrations: dict[str, Registration] = {}
        self.recalls = Recalls(host, self.registrations)
        self.unsettled: dict[Registration, None] = {}
        self._stirred: dict[Registration, None] = {}
        """Those that may have become settled since the last look."""
        self._former: dict[str, Registration] = {}
        """Of phones that have left, the earliest first. Most are resting, and will be back."""
        self._coming: dict[Registration, tuple[float, list[int]]] = {}
        """Since when the rest of a summary has been on its way, and its zones."""
        self._in_zone: dict[int, dict[Registration, None]] = {}
        self._gathering = False
        self._phase = host.random.random()
        self._swept = self._sweep_due()
        self._sweeping: deque[tuple[Registration, int]] = deque()
        """The offers that it has passed and has yet to refresh."""
        self._review_at = self._forget_at = self._rejoined_at = -inf
        self._recheck_at = inf

    # Summaries

    def on_summary(self, link: Neighbour, summary: m.Summary) -> None:
        if link.foreign:  # it is acknowledged all the same, so that the phone is ready
            summary.zones, summary.shown, summary.coming = [], [], []
        self.take(link.name, link.alias_key, summary, link)
        if not link.open:
            self.parted(link)

    def take(self, name: str, key: bytes, summary: m.Summary, link: Neighbour | None) -> None:
        """With no link, it is this hub's own."""
        r, on_map = self.registrations.get(name), self._host.city.place_of
        if r is not None and (r.incarnation, r.alias_key) != (summary.incarnation, key):
            self._lose(r)
            r = None
        if r is None and (r := self._register(name, key, summary)) is None:
            if link is not None:
                link.send(m.SummaryAck(0, [], 0))
            return
        r.link, r.version, r.acked = link, summary.version, []
        since, _ = self._coming.pop(r, (self._agenda.now, []))
        if summary.coming:
            self._coming[r] = since, [zone for zone in summary.coming if zone in on_map]
        for zone in summary.shown:  # whatever this agent shows there replaces what another did
            if zone in on_map and zone not in r.offers:
                r.shown.setdefault(zone, UNKNOWN)
        for zone, stamp, offers in summary.zones:
            if zone in on_map and (stamp != r.stamps.get(zone) or not summary.base):
                self._take_zone(r, zone, stamp, offers, _RECENT_S)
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
        r = self.registrations[name] = Registration(name, key, summary.incarnation)
        r.check_at = self._agenda.now + REFRESH_S
        if summary.base and old is not None:
            r.shown = {zone: UNKNOWN for zone in summary.shown if zone in old.offers}
            within_s = _RECENT_S if summary.zones else _RESTING_S  # with news it is out of turn
            for zone, offers in old.offers.items():
                self._take_zone(r, zone, old.stamps[zone], offers, within_s)
        return r

    def _take_zone(
        self, r: Registration, zone: int, stamp: int, offers: m.Offers, within_s: float
    ) -> None:
        known, r.offers[zone], r.stamps[zone] = zone in r.offers, offers, stamp
        self._in_zone.setdefault(zone, {})[r] = None
        if known and r.shown.get(zone):  # keepers hold its answers, so this waits for no check
            r.changed_at = self._agenda.now
            self._show(r, zone, r.above_cut_offs(zone), always=True)
        self._check(r, zone, within_s, news=True)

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
            self._show(r, zone, r.above_cut_offs(zone))
        self.unsettled.pop(r, None)
        self._coming.pop(r, None)
        r.lost_at, r.link, r.cut_offs = self._agenda.now, None, {}
        self._courier.post_whereabouts(r)
        self._gather()

    def _show(self, r: Registration, zone: int, above: m.Offers, always: bool = False) -> None:
        shown = r.shown.get(zone, b"")
        if not (above or shown):
            return
        # A keeper takes what a report leaves out as withdrawn, and across a cut it may lack the
        # offers that set the cut-off. And one from before a change may rest on this very offer.
        offers, cut_offs = above, r.cut_offs.get(zone)
        outdated = cut_offs is not None and cut_offs.as_of < r.changed_at + GRACE_S
        if shown and (outdated or not self._mesh.trust.experts_may_sleep(self._agenda.now)):
            kept = m.unpack(r.offers[zone] if shown == UNKNOWN else shown + above)
            offers = m.pack([one for one in m.unpack(r.offers[zone]).items() if one[0] in kept])
        if offers != shown or always:
            news = always or not m.unpack(offers).items() <= m.unpack(shown).items()
            r.shown[zone] = offers
            self._courier.post_change(r, zone, news)
            self._stir(r)

    # Keepers that come and go

    def serve(self, gained: list[tuple[int, int]]) -> None:
        """Each is a zone and a keeper that needs all its offers."""
        for zone, keeper in gained:
            for r in self._in_zone.get(zone, ()):
                if r.shown.get(zone, UNKNOWN) != UNKNOWN:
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

    def _check(self, r: Registration, zone: int, within_s: float, news: bool = False) -> None:
        """Holds its offers to cut-offs of that age at most. `news` is for offers that changed."""
        cut_offs = self._checks.held(zone, within_s)
        if cut_offs is None:
            self._checks.add(r, zone, news)
        else:
            self._hold_to(r, zone, cut_offs, news, self._agenda.now > cut_offs.as_of + _FRESH_S)

    def _checked(self, r: Registration, zone: int, cut_offs: ZoneCutOffs) -> None:
        r.unchecked.discard(zone)
        self._hold_to(r, zone, cut_offs, False, False)
        if r in self.unsettled and not r.unchecked:
            self._stir(r)

    def _hold_to(
        self, r: Registration, zone: int, cut_offs: ZoneCutOffs, news: bool, is_old: bool
    ) -> None:
        r.cut_offs[zone] = cut_offs
        above = r.above_cut_offs(zone)
        if above and not r.shown.get(zone):
            if is_old and cut_offs.has_let_in:
                self._checks.add(r, zone, news)
                return
            cut_offs.has_let_in = True
        self._show(r, zone, above)

    def _prepare_rest(self, r: Registration) -> None:
        r.check_at = self._agenda.now + REFRESH_S
        for zone in r.offers:
            self._check(r, zone, _RECENT_S)
        self._stir(r)

    def on_cut_offs(self, message: m.CutOffs) -> None:
        self._checks.on_cut_offs(message)
        self._gather()

    def on_reopen(self, reopen: m.Reopen) -> None:
        fallen, zone = m.unpack(reopen.cut_offs).keys(), reopen.zone
        self._checks.forget(zone)
        for r in self._in_zone.get(zone, ()):
            hidden = m.unpack(r.offers[zone]).keys() - m.unpack(r.shown.get(zone, b"")).keys()
            if not fallen.isdisjoint(hidden):
                self._checks.add(r, zone)
        self.recalls.begin([*self._former.values(), *self._in_zone.get(zone, ())], zone, fallen)
        self._gather()

    # Telling the phone

    def on_delivered(self, keeper: int, delivered: m.Delivered) -> None:
        for r in self._courier.on_delivered(keeper, delivered):
            if r in self.unsettled:
                self._stirred[r] = None
        lacking = set(delivered.lacking)
        for zone in sorted({zone for zone, _ in lacking}):
            for r in self._in_zone.get(zone, ()):
                if (zone, r.incarnation) in lacking and r.refreshed.pop(zone, None) is not None:
                    self._courier.refresh(r, zone)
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
        self._checks.flush()
        self._courier.flush()
        stirred, self._stirred, self._gathering = self._stirred, {}, False
        given_up = self._mesh.trust.contacts.given_up(self._agenda.now) if stirred else 0
        for r in [r for r in stirred if r in self.unsettled and self._is_settled(r, given_up)]:
            self._acknowledge(r)

    def _acknowledge(self, r: Registration) -> None:
        """An expert hears only of a change in where it is one, since that wakes its radio."""
        now, zones = self._agenda.now, [zone for zone, offers in r.shown.items() if offers]
        if not zones and now >= r.check_at:  # it was an expert until now
            self._prepare_rest(r)
            return
        del self.unsettled[r]
        rest_s = 0.0
        if not zones and self._mesh.trust.experts_may_sleep(now):
            as_of = min([cut_offs.as_of for cut_offs in r.cut_offs.values()], default=now)
            turn_s = self._phase * _CALL_S + r.incarnation % 64 / 64 * _CALLING_S
            rest_s = max(as_of + REST_S - (as_of + REST_S - turn_s) % _CALL_S - now, 0.0)
        if r.link is not None and not (zones and zones == r.acked):
            r.link.send(ack := m.SummaryAck(r.version, zones, int(rest_s * 1000)))
            if rest_s:
                self.recalls.rests(r, ack, r.link.session.address)
        r.acked = zones

    def _is_settled(self, r: Registration, given_up: int) -> bool:
        if r.unchecked or not all(given_up >> keeper & 1 for keeper in r.waiting):
            return False
        keepers = self._mesh.ring.keepers
        shown = [zone for zone, offers in r.shown.items() if offers and r.waiting]
        return all(not r.waiting.issuperset(keepers(zone)) for zone in shown)

    # The tick

    def tick(self) -> None:
        if self._agenda.now >= self._review_at:
            self._review()
        self._sweep()
        self._flush()

    def _review(self) -> None:
        now, rejoined_at = self._agenda.now, self._mesh.trust.rejoined_at
        self._review_at = now + EPOCH_S / 2
        overdue = self._courier.overdue() | self._checks.overdue() | self._still_coming()
        self._mesh.owed = overdue & self._mesh.presence.heard_since(now - 2 * EPOCH_S)
        self._stirred.update(self.unsettled)
        for zone in self._checks.orphaned():
            self._checks.renew(zone)
            for r in self._in_zone.get(zone, ()):
                if r.offers[zone] != r.shown.get(zone):
                    self._checks.add(r, zone)
        # Cut-offs that one side granted may rest on offers that the other never had.
        if rejoined_at > self._rejoined_at:
            self._recheck_at = min(self._recheck_at, rejoined_at + SPREAD_S)
        if now >= self._recheck_at:
            self._rejoined_at, self._recheck_at = now - SPREAD_S, inf
            self._checks.forget_all()
            for r in self.registrations.values():
                for zone in [zone for zone in r.offers if r.offers[zone] != r.shown.get(zone)]:
                    self._checks.add(r, zone, news=True)
        if now >= self._forget_at:
            self._forget_at = now + REFRESH_S
            self._courier.forget_the_lost()
            self._checks.forget_expired()
            self.recalls.forget_the_rested()
            back_by = now - REST_S - GRACE_S
            self._former = {name: r for name, r in self._former.items() if r.lost_at > back_by}

    def _still_coming(self) -> int:
        """The keepers whose offers have been too long on a phone's link."""
        now, hubs = self._agenda.now, 0
        for r, (since, zones) in self._coming.items():
            if now > since + OVERDUE_S and r.link is not None and now < r.link.heard_at + PROBE_S:
                for zone in zones:
                    hubs |= sum([1 << seat for seat in self._mesh.ring.keepers(zone)])
        return hubs

    def _sweep_due(self) -> int:
        """How many zones the sweep should have passed by now. A lap takes `REFRESH_S`.

        It moves once a second, since zones that are passed together share batches.
        """
        return int((self._agenda.now // 1 / REFRESH_S + self._phase) * len(self._host.city.zones))

    def _sweep(self) -> None:
        """Experts are refreshed and checked along the ring, so that a keeper's share packets.

        A zone that many know is spread over ticks, or questions would wait behind it.
        """
        zones, due, sweeping = self._host.city.zones, self._sweep_due(), self._sweeping
        for step in range(max(self._swept, due - len(zones)), due):
            zone = zones[step % len(zones)]
            sweeping.extend([(r, zone) for r in self._in_zone.get(zone, ())])
            # Cut-offs are fetched a second ahead, so that what they change goes with the refresh.
            self._renew(zones[(step + 1 + int(len(zones) / REFRESH_S)) % len(zones)])
        self._swept, size, most_left = due, 0, len(sweeping) * _SWEEP_LEAVES
        while sweeping and (size < _SWEEP_BYTES or len(sweeping) > most_left):
            r, zone = sweeping.popleft()
            if r.lost_at < inf:
                continue
            held_to = r.cut_offs.get(zone)
            if held_to is None or self._agenda.now > held_to.as_of + _RENEW_S or r.shown.get(zone):
                self._check(r, zone, _RENEW_S)
            size += 1 + len(r.offers[zone]) // 32  # for the time that it takes
            if r.shown.get(zone, b"") not in (b"", UNKNOWN):
                size += self._courier.refresh(r, zone)
            elif self._agenda.now >= r.check_at and not any(r.shown.values()):
                self._prepare_rest(r)

    def _renew(self, zone: int) -> None:
        if self._in_zone.get(zone):
            cut_offs = self._checks.held(zone, _RENEW_S - SPREAD_S)
            if cut_offs is None or (cut_offs.has_let_in and not self._checks.held(zone, GRACE_S)):
                self._checks.renew(zone)
