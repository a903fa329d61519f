"""A node while it is a hub: its parts, the messages that go to each, and the tick."""

from collections import Counter
from collections.abc import Callable, Mapping
from functools import partial
from math import inf
from typing import Any, Final

from hivewise.links.agenda import Timer, cancel
from hivewise.links.wire import Address
from hivewise.model.context import SLOT_BITS
from hivewise.routing import messages as m
from hivewise.routing.answering import Answering
from hivewise.routing.hub.deputies import Deputies
from hivewise.routing.hub.home.advice import Adviser
from hivewise.routing.hub.home.agent import Agent
from hivewise.routing.hub.home.riders import Riders
from hivewise.routing.hub.keeper.catching_up import CatchingUp
from hivewise.routing.hub.keeper.consulting import Consulting
from hivewise.routing.hub.keeper.keeper import Keeper
from hivewise.routing.hub.keeper.leases import Leases
from hivewise.routing.hub.keeper.reaching import Reaching
from hivewise.routing.hub.membership.directory import Directory
from hivewise.routing.hub.membership.mesh import TICK_S, Mesh
from hivewise.routing.hub.membership.paths import Paths
from hivewise.routing.hub.membership.volunteers import Volunteers
from hivewise.routing.hub.new_runs import NewRuns
from hivewise.routing.hub.relay import Serving
from hivewise.routing.interface import MAX_DEADLINE_S, Host, Observer
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.packing import unpack
from hivewise.routing.params import EPOCH_S, HEARTBEAT_S, REFRESH_S, SPREAD_S
from hivewise.routing.pressure import Door
from hivewise.routing.revisions import turnover_after
from hivewise.routing.ring import FIRST_LISTED, seats_in
from hivewise.routing.rosters import better_roster
from hivewise.routing.summary import OwnSummary

_TURN_S: Final = MAX_DEADLINE_S + 0.5


class Hub:
    def __init__(
        self, host: Host, links: Links, summary: OwnSummary, answering: Answering, own: m.Member,
        memory: m.Memory, strangers: list[Address], step_down: Callable[[], None],
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._links = host, host.agenda, links
        self._summary, self._answering, self._step_down = summary, answering, step_down
        links.member = own
        directory = Directory(host, links, own, memory.members)
        self.mesh = mesh = Mesh(host, links, directory, strangers, memory.initialised)
        self.paths = paths = Paths(host, mesh)
        self.keeper = keeper = Keeper(host, mesh, paths)
        self._catching_up = CatchingUp(host, mesh, paths, keeper)
        self.agent = Agent(host, mesh, paths)
        links.endpoint.on_nudge = self.agent.recalls.on_nudge
        self._new_runs = NewRuns(host, links, mesh, paths, self.agent.registrations)
        self._reaching = reaching = Reaching(host, mesh, paths, links.all, answering)
        self.leases = leases = Leases(host, reaching, keeper.table)
        consulting = Consulting(host, mesh, keeper, leases, reaching, answering)
        self.serving = Serving(host, mesh, paths, keeper, leases, consulting, answering)
        self.riders = Riders(host, links, mesh, self.agent.kept_waiting)
        self._deputies = Deputies(
            host, mesh, keeper, self._catching_up, leases, self.riders, answering
        )
        self.serving.on_deputy_query = self._deputies.on_query
        self.adviser = Adviser(host, mesh)
        self._volunteers = Volunteers(host, mesh)
        self._door = Door(host.agenda, host.wire)
        paths.deliver, mesh.on_return = self._deliver, self._returned
        mesh.on_keepers = self._keepers_changed
        now = self._mended_at = self._turn_at = self._review_at = self._placed_at = host.agenda.now
        self.knows_others = len(directory.members) > 1
        self._memory, self._saved, self._saved_at = memory, (-1, False, False), -inf
        self._retire_at, self._held_up_at, self._common_revision = inf, now, mesh.common_revision
        self._timer: Timer = host.agenda.at(now, self._tick)

    def start(self) -> None:
        """Once it is the links' role."""
        self._keepers_changed([])
        self._summary.homes = [self._host.settings.name]
        self.published(list(self._summary.offers), first=True)
        self._links.greet_all()
        for link in list(self._links.all.values()):
            self.linked(link)
            if link.hello is not None:
                self.greeted(link)

    def handlers(self) -> Mapping[type, Callable[[Neighbour, Any], None]]:
        directory = self.mesh.directory
        return {
            m.Query: self.serving.on_query,
            m.InformedQuery: self.serving.on_query,
            m.Reply: self.serving.on_reply,
            m.Ask: self._on_ask,
            m.AskReply: self._on_ask_reply,
            m.Appoint: self._deputies.on_appoint,
            m.Duty: self._deputies.on_duty,
            m.Loan: self._deputies.on_loan,
            m.Heartbeat: self.mesh.on_heartbeat,
            m.Restarted: self._new_runs.on_restarted,
            m.Routed: self._on_routed,
            m.Summary: partial(self._put_off, self.agent.on_summary, False),
            m.Advise: partial(self._put_off, self.adviser.on_advise, True),
            m.Sync: self._on_sync,
            m.Members: partial(self._put_off, directory.on_members, False),
        }

    def published(self, zones: list[int], first: bool = False) -> None:
        summary, name = self._summary, self._host.settings.name
        for part in summary.parts(zones):
            self.agent.take(name, self._answering.alias_key, summary.message(part, 0, first), None)

    def adopt_list(self) -> None:
        self.mesh.adopt_list()

    def follow_map(self, retired_in: set[int]) -> None:
        """No zone moves, so the only work is for the roads that have come or gone."""
        ring, city = self.mesh.ring, self._host.city
        ring.zones, ring.place_of = city.zones, city.place_of
        self.riders.zones = self.mesh.ring.range_of(self.mesh.seat)
        self.keeper.keep(self.riders.zones)
        self.keeper.drop_retired(retired_in)
        self._links.greet_all()

    def retire(self) -> None:
        """Serves on for a moment, while its phones move."""
        self._retire_at = min(self._retire_at, self._agenda.now + SPREAD_S / 2)
        self.riders.retiring = True

    def stop(self) -> None:
        cancel(self._timer)
        self.leases.stop()
        self.serving.end_all()

    def memory(self) -> m.Memory:
        """Its neighbours will tell it where the other hubs are."""
        mesh, directory = self.mesh, self.mesh.directory
        retired = directory.seating.counted & ~directory.seating.listed
        near = (mesh.linking.wanted | retired | 1 << mesh.seat) & directory.known
        members = [directory.members[seat] for seat in seats_in(near) if seat >= FIRST_LISTED]
        kept = self._memory.roster
        roster = better_roster(self.adviser.roster(""), kept) if members else kept
        partitioned = mesh.trust.recently_partitioned(self._agenda.now)
        oldest_list = max(directory.seating.oldest, self._memory.oldest_list)
        return m.Memory(partitioned, mesh.age.initialised, oldest_list, [], roster, members)

    @property
    def delivered(self) -> bool:
        return self.agent.registrations.get(self._host.settings.name) not in self.agent.unsettled

    @property
    def settled(self) -> bool:
        mesh, keeper = self.mesh, self.keeper
        linked = mesh.linking.complete and mesh.present == mesh.ring.present
        known = not mesh.present & mesh.directory.seating.listed & ~mesh.directory.known
        moving = keeper.others or self._agenda.now < self._placed_at + SPREAD_S
        quiet = not (self._volunteers.busy or moving or (mesh.trust.steady and keeper.unsure))
        return linked and known and quiet and self.delivered

    def show(self, observer: Observer) -> None:
        """For the lab: how much it holds of others' offers, as a keeper or as a home."""
        name, zone_of = self._host.settings.name, self._host.city.zone_of
        rows = self.keeper.table.rows.items()
        held = {c for c, row in rows if any(one.expert.name != name for _, _, one in row.entries)}
        for registration in self.agent.registrations.values():
            for offers in registration.offers.values() if registration.name != name else ():
                held.update(unpack(offers))
        zones = Counter([zone_of.get(context >> SLOT_BITS) for context in held])
        for zone, contexts in zones.items():
            if zone is not None:
                observer.holds(zone, contexts)

    def report(self, gauges: dict[str, float], counters: dict[str, int]) -> None:
        mesh, serving, leases, keeper = self.mesh, self.serving, self.leases, self.keeper
        gauges["list_number"] = mesh.directory.seating.number
        gauges["hubs"] = (mesh.present & mesh.directory.known | mesh.missing).bit_count()
        gauges["hubs_missing"] = mesh.missing.bit_count()
        gauges["steady"] = int(mesh.trust.steady)
        gauges["demand_per_second"] = mesh.load * self._host.settings.capacity / 100
        gauges["zones_kept"] = len(keeper.zones)
        gauges["zones_catching_up"] = len(keeper.unsure.keys() & keeper.zones.keys())
        gauges["contexts_kept"] = len(keeper.table.rows)
        gauges["deputies"] = len(self._deputies.all)
        gauges["ways"] = len(self.paths)
        gauges["summaries"] = len(self.agent.registrations)
        gauges["answers_held"] = len(leases.held)
        gauges["replies_remembered"] = len(serving.replied)
        gauges["pending_queries"] += len(serving.pending)
        counters["forwards"] += serving.forwards
        counters["forwards_corrected"] = serving.corrected
        counters["served"], counters["busy"] = serving.served, serving.busy
        counters["repeated"] = serving.repeated
        counters["asks_direct"], counters["asks_via_home"] = leases.direct, leases.via_home
        counters["asks_for_opinions"] = leases.opinions
        for verdict in ("vouched", "degraded", "unknown", "failed"):
            counters[f"judged_{verdict}"] = 0
        for (answered, reason), count in serving.judged.items():
            refused = "unknown" if reason == "unknown" else "failed"
            verdict = refused if not answered else "degraded" if reason else "vouched"
            counters[f"judged_{verdict}"] += count

    # What the links report

    def linked(self, link: Neighbour) -> None:
        self.riders.linked(link)

    def greeted(self, link: Neighbour) -> None:
        self.riders.greeted(link)
        self.mesh.greeted(link)
        if link.member is not None:
            self.knows_others = True
            self.agent.parted(link)

    def parted(self, link: Neighbour) -> None:
        self.riders.parted(link)
        self.mesh.parted(link)
        self.agent.parted(link)

    def doubted(self, link: Neighbour) -> None:
        self.mesh.changes += link.member is not None

    def answered(self, address: Address) -> None:
        self.mesh.linking.answered(address)

    # Messages

    def _put_off(
        self, handler: Callable[[Neighbour, Any], None], repeated: bool, link: Neighbour,
        message: Any,
    ) -> None:  # fmt: skip
        self._agenda.chore(partial(handler, link, message), repeated)

    def _on_sync(self, link: Neighbour, sync: m.Sync) -> None:
        """One that is no hub wants the roster, and asks only once. A box may want the list too."""
        if link.member is None:
            self._put_off(self.adviser.on_sync, False, link, sync)
        if link.member is not None or link.session.role == "fog":
            self._put_off(self.mesh.directory.on_sync, True, link, sync)

    def _on_ask(self, link: Neighbour, ask: m.Ask) -> None:
        if link.member is not None:
            link.cast(self._answering.answer(ask, link))

    def _on_ask_reply(self, link: Neighbour, reply: m.AskReply) -> None:
        if reply.keeper is not None:
            self.paths.send(reply.keeper, reply)
        else:
            self.leases.on_reply(reply)

    def _on_routed(self, link: Neighbour, routed: m.Routed) -> None:
        body = routed.body
        if link.member is None or link.foreign:
            return
        if isinstance(body, m.Ask) and body.query is not None and routed.to != self.mesh.seat:
            self._reaching.pass_on(routed, body)
        else:
            self.paths.on_routed(routed)

    def _deliver(self, origin: int, message: m.Routable) -> None:
        """Questions and acknowledgements are handled on arrival, and repair in its turn."""
        if isinstance(message, m.Ask):
            self._reaching.as_home(origin, message)
        elif isinstance(message, m.AskReply):
            self.leases.on_reply(message)
        elif isinstance(message, m.Delivered):
            self.agent.on_delivered(origin, message)
        elif isinstance(message, m.NewRuns):
            self._new_runs.on_new_runs(origin, message)
        else:
            repeated = isinstance(message, m.Deliver | m.Check | m.CatchUp)
            self._agenda.chore(partial(self._repair, origin, message), repeated)

    def _repair(self, origin: int, message: m.Routable) -> None:
        if isinstance(message, m.Deliver):
            self.keeper.on_deliver(origin, message)
        elif isinstance(message, m.Check):
            self.keeper.on_check(origin, message)
        elif isinstance(message, m.CutOffs):
            self.agent.on_cut_offs(message)
        elif isinstance(message, m.CatchUp):
            self._catching_up.on_catch_up(origin, message)
        elif isinstance(message, m.Handover):
            self._catching_up.on_handover(origin, message)
        elif isinstance(message, m.Reopen):
            self.keeper.on_reopen(message)
            self.agent.on_reopen(message)

    def _returned(self, hubs: int) -> None:
        self.agent.returned(hubs)
        self.keeper.returned(hubs)

    def _keepers_changed(self, gained: list[tuple[int, int]]) -> None:
        zones = self.riders.zones = self.mesh.ring.range_of(self.mesh.seat)
        if zones != self.keeper.range:
            self._placed_at = self._agenda.now
            self.keeper.keep(zones)
        self.agent.serve(gained)

    # The tick

    def _tick(self) -> None:
        now, mesh = self._agenda.now, self.mesh
        self._timer = self._agenda.at(now + TICK_S, self._tick)
        if now >= self._retire_at or mesh.directory.unseated:
            self._step_down()
            return
        self._answering.load.advance()
        mesh.load, mesh.phones = self._answering.load.percent, len(self.riders.all)
        self.adviser.tick()
        mesh.troubled = self._door.is_shut()
        mesh.tick()
        # No offer crosses to a foreign hub, or comes from one.
        mended_at = now if mesh.other_maps else mesh.trust.lost_track_at
        if mended_at > self._mended_at + mesh.other_maps * EPOCH_S:
            self._mended_at = mended_at
            self.keeper.start_over()
        if mesh.trust.held_up_at > self._held_up_at:
            self._held_up_at = mesh.trust.held_up_at
            self.keeper.start_unsure_over()
        self.keeper.tick()
        self.agent.tick()
        self._new_runs.tick()
        self.riders.tick()
        self._deputies.tick(self.serving.delegable)
        self.adviser.deputised = bool(self._deputies.all)
        if now >= self._review_at:
            self._review()

    def _deliver_new_roads(self) -> None:
        """Once every hub has them. A keeper that had not would wait for the next refresh."""
        before, self._common_revision = self._common_revision, self.mesh.common_revision
        if before < self._common_revision:
            city, keepers = self._host.city, self.mesh.ring.keepers
            added = [road for road in turnover_after(city, before) if road in city.zone_of]
            zones = sorted({city.zone_of[road] for road in added})
            self.agent.serve([(zone, seat) for zone in zones for seat in keepers(zone)])

    def _review(self) -> None:
        now, mesh = self._agenda.now, self.mesh
        self._review_at = now + 0.9 * HEARTBEAT_S
        self._catching_up.tick()
        self._deliver_new_roads()
        if self.riders.all and mesh.trust.steady:  # a wiped box has an old list, but is not steady
            self._host.hubs.note_use()
        if mesh.trust.steady and not mesh.age.initialised:
            self._host.hubs.note_unknown_past()
        if self._retire_at == inf and self._volunteers.tick(self.riders.willing):
            self.retire()
        if now >= self._turn_at:
            self._turn_at = now + _TURN_S
            # Later, since after a pause the repeats of old queries are still unread.
            self._agenda.at(now + HEARTBEAT_S, self.serving.turn)
            self.leases.tick()
            self.riders.sweep(self.agent.registrations)
        state = mesh.directory.digest, mesh.trust.recently_partitioned(now), mesh.age.initialised
        pressing = state[1] > self._saved[1] or state[2] > self._saved[2]
        due_s = SPREAD_S if len(self._memory.members) < 2 else REFRESH_S
        if pressing or (state != self._saved and now > self._saved_at + due_s):
            self._saved, self._saved_at, self._memory = state, now, self.memory()
            self._host.remember(m.encode(self._memory))
