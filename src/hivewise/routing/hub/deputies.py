"""A full hub's deputies: strong phones that copy its table and take its phones' questions.

The hub appoints them, keeps their copies up to date, and refers each of its phones to one. It
lends every answer that it fetches to them, and to fellow keepers for theirs, so one ask serves all.
"""

from itertools import islice
from math import floor, inf, log
from typing import Final
from zlib import crc32

from msgspec.structs import replace

from hivewise.model.context import SLOT_BITS, SLOT_MASK, Context
from hivewise.routing import messages as m
from hivewise.routing.answering import Answering
from hivewise.routing.hub.home.riders import Riders
from hivewise.routing.hub.keeper.catching_up import CatchingUp
from hivewise.routing.hub.keeper.keeper import Keeper
from hivewise.routing.hub.keeper.leases import Fetch, Leases
from hivewise.routing.hub.keeper.offers import EXPERTS, Holding
from hivewise.routing.hub.membership.mesh import TICK_S, Mesh
from hivewise.routing.interface import Host
from hivewise.routing.labels import Tenure
from hivewise.routing.neighbour import Neighbour, public_name
from hivewise.routing.next_hop import FULL
from hivewise.routing.params import EPOCH_S, GRACE_S, PRESENT_S

_MOST: Final = 6
"""Each is sent every report and every answer that the hub takes in."""
_WEAKEST: Final = 0.2
"""A phone with less than this share of the hub's capacity is not worth its copy."""
_TARGET: Final = 0.65
"""The share of its deputies' capacity that a hub wants in use. Higher meets more refusals."""
_SPARE: Final = 0.4
"""A deputy retires once the rest would be no fuller than this. Higher would appoint it again."""
_ZONES: Final = 24
"""Copied after each report. More would keep its orders waiting on the stream."""


class _Post:
    def __init__(self, capacity: int, now: float) -> None:
        self.capacity, self.heard_at, self.load = capacity, now, 0
        self.offset_s = -inf
        """The least that its clock is ahead of this hub's, once it has accepted."""
        self.copied: dict[int, Tenure] = {}
        self.until = inf
        """When it is dismissed. Its phones are referred elsewhere first."""

    def clock_ms(self, at: float) -> int:
        return floor(min(max(1000 * (at + self.offset_s), -m.MAX_CLOCK_MS), m.MAX_CLOCK_MS))


class Deputies:
    def __init__(
        self, host: Host, mesh: Mesh, keeper: Keeper, catching_up: CatchingUp, leases: Leases,
        riders: Riders, answering: Answering,
    ) -> None:  # fmt: skip
        self._agenda, self._settings = host.agenda, host.settings
        self._mesh, self._keeper, self._catching_up = mesh, keeper, catching_up
        self._leases, self._riders, self._answering = leases, riders, answering
        self.all: dict[Neighbour, _Post] = {}
        self._fellows: dict[Neighbour, _Post] = {}
        """Hubs that have deputies of their own."""
        self._refused: dict[str, float] = {}
        """Until when each is not asked again."""
        self._labelling: set[str] = set()
        """Those that could not vouch, and so are the last to be asked."""
        self._referred: dict[Neighbour, Neighbour] = {}
        self._serving: list[Neighbour] = []
        self._counted, self._rate = 0, 0.0
        self._appoint_at = self._needed_at = self._report_at = -inf
        keeper.on_reports, leases.on_end = self._copy, self._fetched

    # Appointments

    def tick(self, delegable: int) -> None:
        """Given how many queries so far a deputy could have taken. Relaying is not among them."""
        now, own, load = self._agenda.now, self._settings.capacity, self._mesh.load
        self._rate += ((delegable - self._counted) / TICK_S - self._rate) / 3
        self._counted = delegable
        if self._fellows:
            since = now - 2 * EPOCH_S
            self._fellows = {k: post for k, post in self._fellows.items() if post.heard_at > since}
        if not (self.all or self._referred) and load <= FULL:
            if now > self._needed_at + GRACE_S:  # load also dips while refused phones hold back
                self._labelling.clear()
            return
        for link, post in list(self.all.items()):
            silent = self._agenda.listened_s(post.heard_at) > PRESENT_S / 2
            if silent or now >= post.until or link not in self._riders.willing:
                self._dismiss(link)
        posts = [post for post in self.all.values() if post.until == inf]
        room = sum([post.capacity for post in posts])
        demand = self._rate + sum([post.capacity * post.load / 100 for post in posts])
        weakest = min(posts, key=lambda post: post.capacity, default=None)
        if weakest is None or demand > _SPARE * (room - weakest.capacity or own):
            self._needed_at = now
        elif now > self._needed_at + GRACE_S:
            weakest.until, self._needed_at = now + EPOCH_S, now - GRACE_S + 2 * EPOCH_S
        # They take all its questions, since it needs its own capacity for what they pass on.
        if now >= self._appoint_at and (posts or load > FULL) and demand > _SPARE * own:
            self._appoint(demand / _TARGET - room)
        self._refer()
        if self._serving and now >= self._report_at:
            self._report_at, keepers = now + EPOCH_S / 2, self._mesh.ring.keepers
            for seat in dict.fromkeys([seat for z in self._keeper.zones for seat in keepers(z)]):
                if (fellow := self._mesh.link_to(seat)) is not None:
                    fellow.cast(m.Duty(floor(now * 1000), load, False))

    def _appoint(self, lacking: float) -> None:
        now, settings = self._agenda.now, self._settings
        if lacking <= 0 or self._agenda.behind or not settings.lease_s or self._riders.retiring:
            return
        self._refused = {name: until for name, until in self._refused.items() if until > now}
        for link, capacity in self._candidates():
            if lacking <= 0 or len(self.all) >= _MOST:
                break
            self.all[link], lacking = _Post(capacity, now), lacking - capacity
            link.send(m.Appoint(True))
            self._appoint_at = now + 2 * EPOCH_S  # by then their phones have moved

    def _candidates(self) -> list[tuple[Neighbour, int]]:
        least = _WEAKEST * self._settings.capacity
        free = [
            (link, link.hello.capacity)
            for link in self._riders.willing
            if link.hello and link.usable and link.hello.capacity >= least
            if link not in self.all and link.name not in self._refused
        ]
        last = self._labelling if self._choosy else set[str]()
        return sorted(free, key=lambda one: (one[0].name in last, -one[1]))

    @property
    def _choosy(self) -> bool:
        """A rush may find every phone idle, and questions are refused while it tries them all."""
        return len(self._labelling) < _MOST

    def _dismiss(self, link: Neighbour, rest_s: float = GRACE_S) -> None:
        if link.open:  # a phone may have gone to rest just as it was appointed
            link.send(m.Appoint(False))
        self._vacate(link, rest_s)

    def _vacate(self, link: Neighbour, rest_s: float = GRACE_S) -> None:
        del self.all[link]
        self._refused[link.name], self._appoint_at = self._agenda.now + rest_s, -inf
        link.deputy = False

    def on_appoint(self, link: Neighbour, appoint: m.Appoint) -> None:
        """It has declined or resigned."""
        if link in self.all:
            self._vacate(link)

    def on_duty(self, link: Neighbour, duty: m.Duty) -> None:
        now, keeper, mesh = self._agenda.now, self._keeper, self._mesh
        if link.seat >= 0 and not link.foreign:
            self._fellows[link] = _Post(0, now)
            self._fellows[link].offset_s = duty.clock_ms / 1000 - now
        if (post := self.all.get(link)) is None:
            return
        if self._choosy and not (duty.may_vouch or link.deputy or link.name in self._labelling):
            self._labelling.add(link.name)
            self._dismiss(link, EPOCH_S)
            return
        link.deputy = True
        post.heard_at, post.load, post.offset_s = now, duty.load, duty.clock_ms / 1000 - now
        mesh.catch_up_with_clock()
        post.copied = {
            number: tenure
            for number, tenure in post.copied.items()
            if (zone := keeper.zones.get(number)) and zone.tenure is tenure and keeper.sure(zone)
        }
        unsure = [number for number in keeper.zones if number not in post.copied]
        due = [number for number in unsure if keeper.sure(keeper.zones[number])]
        unbroken = m.pack_seats(mesh.telling())
        link.send(
            m.Orders(
                duty.clock_ms, keeper.range, unsure, mesh.trust.steady, unbroken, mesh.load,
                mesh.oldest_revision,
            )
        )  # fmt: skip
        if due and not self._agenda.behind:
            post.copied.update({number: keeper.zones[number].tenure for number in due[:_ZONES]})
            link.send(self._hand_over(due[:_ZONES]))

    def _hand_over(self, numbers: list[int]) -> m.Handover:
        """One report for each expert, since its name and homes outweigh its offers in a zone."""
        now, zones = self._agenda.now, self._keeper.zones
        parts = [self._catching_up.handover(number, zones[number], now) for number in numbers]
        merged: dict[tuple[int, int], m.Report] = {}
        for report in [report for part in parts for report in part.reports]:
            key = report.incarnation, report.version
            if (old := merged.get(key)) is not None:
                longest_ms = max(old.remember_ms, report.remember_ms)
                report = replace(old, remember_ms=longest_ms, zones=old.zones + report.zones)
            merged[key] = report
        cut_offs = b"".join([part.cut_offs for part in parts])
        return m.Handover(numbers[0], 0, list(merged.values()), cut_offs)

    def _copy(self, reports: list[m.Report]) -> None:
        for link in self.all if reports else ():
            if link.deputy:
                link.send(m.Deliver(0, reports))

    def _refer(self) -> None:
        """By a hash that is weighted by capacity, so that few phones move when deputies change."""
        serving = [link for link, post in self.all.items() if link.deputy and post.until == inf]
        changed, self._serving = serving != self._serving, serving
        old, self._referred = self._referred, {}
        for rider in self._riders.all if serving or old else ():
            was = deputy = old.get(rider)
            if changed or deputy is None:
                draws = [(self._draw(rider, one), one) for one in serving if one is not rider]
                deputy = max(draws, key=lambda draw: draw[0])[1] if draws else None
            if deputy is not None:
                self._referred[rider] = deputy
            if deputy is not was:
                address = deputy.hello.address if deputy and deputy.hello else None
                rider.send(m.Refer(deputy.name if deputy else "", address))

    def _draw(self, rider: Neighbour, deputy: Neighbour) -> float:
        luck = crc32(f"{rider.name} {deputy.name}".encode()) * 2654435761 % 65521 + 1
        return log(luck / 65522) / max(self.all[deputy].capacity, 1)

    # Loans

    def on_query(self, link: Neighbour, context: Context, zone: int) -> None:
        """A deputy lacked something of this row. What the hub lacks too will follow."""
        row = self._keeper.table.rows.get(context)
        if row is None:
            return
        for _, _, holding in row.entries[:EXPERTS]:
            if holding.expert.name == self._settings.name:
                ask = m.Ask(0, context >> SLOT_BITS, context & SLOT_MASK, first=True)
                self._leases.hold_own(holding, context, zone, self._answering.reply_to(ask))
            if context in holding.answers:
                fresh = self._agenda.now < holding.asked_at + self._settings.lease_s
                self._lend([link], holding, zone, context, fresh and holding is row.entries[0][2])

    def _fetched(self, fetch: Fetch) -> None:
        if self._serving or self._fellows:
            seats = self._mesh.ring.keepers(fetch.zone)
            fellows = [link for link in self._fellows if link.seat in seats]
            links = self._serving + fellows
            self._lend(links, fetch.holding, fetch.zone, fetch.context, fetch.first)

    def on_loan(self, link: Neighbour, loan: m.Loan) -> None:
        wanted = link.seat >= 0 and not link.foreign and self._serving
        holding = self._leases.borrow(loan) if wanted else None
        if holding is not None:
            self._send(self._serving, holding, loan.zone, loan.answers)

    def _lend(
        self, links: list[Neighbour], holding: Holding, zone: int, context: Context, more: bool
    ) -> None:
        """With `more`, the latest answers that came beside it go too."""
        held = holding.answers
        beside = [c for c in islice(reversed(held), more * m.MAX_LENT) if c != context]
        answers: list[m.Lent] = [
            (c >> SLOT_BITS, c & SLOT_MASK, one.version, one.estimate)
            if one
            else (c >> SLOT_BITS, c & SLOT_MASK, 0, None)
            for c, one in [(c, held[c]) for c in [context, *beside][: m.MAX_LENT] if c in held]
            if one is None or not one.outdated
        ]
        self._send(links, holding, zone, answers)

    def _send(
        self, links: list[Neighbour], holding: Holding, zone: int,
        answers: list[m.Lent],
    ) -> None:  # fmt: skip
        expert = holding.expert
        name = public_name(expert.name, expert.alias_key, zone)
        spared = expert.is_shunned(self._agenda.now) or self._agenda.now < expert.busy_until
        for link in links:
            if (post := self.all.get(link) or self._fellows.get(link)) is not None:
                asked_ms, told_ms = post.clock_ms(holding.asked_at), post.clock_ms(holding.told_at)
                link.cast(
                    m.Loan(
                        expert.incarnation, name, zone, holding.stamp, asked_ms, answers, told_ms,
                        holding.agent, spared,
                    )
                )  # fmt: skip
