"""A node while it is a hub: its parts, the messages that go to each, and the tick."""

from collections.abc import Callable, Mapping
from typing import Any, Final

from hivewise.links.agenda import Timer, cancel
from hivewise.links.wire import Address
from hivewise.routing import messages as m
from hivewise.routing.answering import Answering
from hivewise.routing.hub.home.advice import Adviser
from hivewise.routing.hub.home.agent import Agent
from hivewise.routing.hub.home.riders import Riders
from hivewise.routing.hub.keeper.keeper import Keeper
from hivewise.routing.hub.keeper.leases import Leases
from hivewise.routing.hub.membership.census import Census
from hivewise.routing.hub.membership.membership import Membership
from hivewise.routing.hub.membership.mesh import Mesh
from hivewise.routing.hub.membership.spans import Spans
from hivewise.routing.hub.membership.volunteers import Volunteers
from hivewise.routing.hub.relay import Serving
from hivewise.routing.interface import MAX_DEADLINE_S, Host
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import PULSE_S, SPREAD_S
from hivewise.routing.pressure import ASK
from hivewise.routing.summary import OwnSummary

_TURN_S: Final = MAX_DEADLINE_S + 0.5


class Hub:
    def __init__(
        self,
        host: Host,
        links: Links,
        summary: OwnSummary,
        answering: Answering,
        recruit: m.Recruit,
        step_down: Callable[[], None],
    ) -> None:
        self._host, self._agenda, self._links = host, host.agenda, links
        self._summary, self._answering, self._step_down = summary, answering, step_down
        self.membership = membership = Membership(host, links, recruit)
        self.mesh = mesh = Mesh(host, links, membership, recruit.strangers)
        self.keeper = Keeper(host, mesh)
        self.agent = Agent(host, mesh)
        self.leases = Leases(host, mesh, self.keeper.table, links.all)
        self.serving = Serving(host, mesh, self.keeper, self.leases, answering)
        self._census = census = Census(mesh, membership)
        self.riders = Riders(host, links, mesh, membership, census)
        self.adviser = Adviser(host, mesh, membership, census)
        self._spans = Spans(host, mesh, membership, census)
        self._volunteers = Volunteers(host, mesh, membership, census)
        mesh.deliver, mesh.on_return = self._on_routed, self.agent.returned
        mesh.directory.on_change = self._card_changed
        now = self._mended_at = self._met_at = self._turn_at = self._chores_at = host.agenda.now
        self._saved = -1, False
        self._retire_at: float | None = None
        self._timer: Timer = host.agenda.at(now, self._tick)

    def start(self) -> None:
        """Once it is the links' role."""
        self.mesh.tick()
        self._census.take()
        self._keep_span()
        self._summary.homes = [self._host.settings.name]
        self.published(list(self._summary.offers))
        self._links.greet_all()
        for link in list(self._links.all.values()):
            self.linked(link)
            if link.hello is not None:
                self.greeted(link)

    def handlers(self) -> Mapping[type, Callable[[Neighbour, Any], None]]:
        return {
            m.Query: self.serving.on_query,
            m.Reply: self.serving.on_reply,
            m.Ask: self._on_ask,
            m.Told: self._on_told,
            m.Summary: self.agent.on_summary,
            m.Advise: self.adviser.on_advise,
            m.Recruit: self._on_recruit,
            m.Pulse: self.mesh.on_pulse,
            m.Cards: self.membership.on_cards,
            m.Sync: self.membership.on_sync,
            m.CatchUp: self.keeper.on_catch_up,
            m.Handover: self.keeper.on_handover,
            m.Routed: self.mesh.on_routed,
        }

    def published(self, zones: list[int]) -> None:
        for summary in self._summary.messages(zones):
            self.agent.take(self._host.settings.name, self._answering.alias_key, summary, None)

    def retire(self) -> None:
        """Serves on for a moment, while its phones move."""
        if self._retire_at is None:
            self._retire_at = self._agenda.now + SPREAD_S
            self.membership.retire()
            self.membership.tell(self.mesh.neighbours())

    def stop(self) -> None:
        cancel(self._timer)
        self.retire()
        self.serving.end_all()

    def memory(self) -> m.Memory:
        cards = self.mesh.directory.cards
        kept = [
            card for name, card in cards.items() if not card.gone or card is self.membership.card
        ]
        return m.Memory(self.mesh.adrift(), [], self.adviser.roster(), kept)

    @property
    def delivered(self) -> bool:
        return self.agent.registrations.get(self._host.settings.name) not in self.agent.unsettled

    @property
    def settled(self) -> bool:
        mesh = self.mesh
        linked = all(mesh.present(f) or mesh.absent_s(n) for n, f in mesh.fellows.items())
        quiet = not (mesh.directory.unseated or self._volunteers.busy or self._spans.shrinking)
        return linked and quiet and self.delivered and not (mesh.steady and self.keeper.unsure)

    def report(self, gauges: dict[str, float], counters: dict[str, int]) -> None:
        mesh, serving, leases = self.mesh, self.serving, self.leases
        gauges["hubs"] = len(mesh.directory.seats)
        gauges["hubs_missing"] = len(mesh.missing())
        gauges["steady"] = int(mesh.steady)
        gauges["demand_per_second"] = mesh.load * self._host.settings.capacity / 100
        gauges["zones_kept"] = len(self.keeper.zones)
        gauges["zones_catching_up"] = len(self.keeper.unsure)
        gauges["contexts_kept"] = len(self.keeper.table.rows)
        gauges["ways"] = len(serving.ways)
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
        if link.card is not None:
            self.agent.lost(link)
        elif link.session.role == "fog" and link.hello is not None and link.hello.willing:
            self._volunteers.seat(link)

    def parted(self, link: Neighbour) -> None:
        self.riders.parted(link)
        self.agent.lost(link)
        self.doubted(link)

    def doubted(self, link: Neighbour) -> None:
        if link.card is not None:
            self.mesh.changes += 1
            if link.open and not link.usable:
                self.riders.warn(link)

    def answered(self, address: Address) -> None:
        self.mesh.answered(address)

    # Messages

    def _on_ask(self, link: Neighbour, ask: m.Ask) -> None:
        if link.card is not None:
            link.cast(self._answering.answer(ask))

    def _on_told(self, link: Neighbour, told: m.Told) -> None:
        if told.keeper:
            self.mesh.send(told.keeper, told)
        else:
            self.leases.on_told(told)

    def _pass_on(self, keeper: str, ask: m.Ask) -> None:
        """As an expert's home."""
        if (ask.expert, ask.alias_key) == (self._host.settings.name, self._answering.alias_key):
            self.mesh.send(keeper, self._answering.answer(ask))
            return
        link = self._links.all.get(ask.expert)
        same = link is not None and link.usable and link.alias_key == ask.alias_key
        admitted = ask.query is None or self._answering.admit(ask.query, ASK)
        if link is None or not (same and admitted):
            self.mesh.send(keeper, m.Told(ask.nonce, 0, None, refusal="absent"))
            return
        link.cast(
            m.Ask(ask.nonce, ask.segment, ask.slot, ask.query, ask.opinion, ask.first, keeper)
        )
        if ask.query is None and self._agenda.now > link.heard_at + SPREAD_S:
            link.probe()

    def _on_routed(self, origin: str, message: m.Routable) -> None:
        if isinstance(message, m.Ask):
            self._pass_on(origin, message)
        elif isinstance(message, m.Told):
            self.leases.on_told(message)
        elif isinstance(message, m.Deliver):
            self.keeper.on_deliver(origin, message)
        elif isinstance(message, m.Delivered):
            self.agent.on_delivered(origin, message)
        elif isinstance(message, m.Check):
            self.keeper.on_check(origin, message)
        elif isinstance(message, m.Bars):
            self.agent.on_bars(origin, message)
        else:
            self.keeper.on_reopen(message)
            self.agent.on_reopen(origin, message)

    def _on_recruit(self, link: Neighbour, recruit: m.Recruit) -> None:
        if link.card is not None:
            self.membership.learn(recruit.cards)

    def _card_changed(self, old: m.Card | None, card: m.Card) -> None:
        self.mesh.card_changed(old, card)
        self.agent.card_changed(old, card)

    # The tick

    def _tick(self) -> None:
        now = self._agenda.now
        self._timer = self._agenda.at(now + PULSE_S / 4, self._tick)
        if self._retire_at is not None and now >= self._retire_at:
            self._step_down()
            return
        mesh = self.mesh
        self._answering.load.advance()
        mesh.load, mesh.phones = self._answering.load.percent, len(self.riders.all)
        mesh.tick()
        if mesh.quorum.mended_at > self._mended_at:
            self._mended_at = mesh.quorum.mended_at
            self.keeper.start_over()
            self.membership.start_over()
        if mesh.met_at > self._met_at:  # that hub may go on barring with offers that it alone had
            self._met_at = mesh.met_at
            self.keeper.start_over()
        self._keep_span()
        self.membership.tell(mesh.neighbours())
        self.keeper.tick()
        self.agent.tick()
        self.riders.tick()
        if now >= self._chores_at:
            self._do_chores()

    def _keep_span(self) -> None:
        if self._retire_at is None:
            span = self._spans.review(len(self.keeper.unsure) < len(self.keeper.zones))
            self.keeper.keep(span)
            self.membership.keep(span)

    def _do_chores(self) -> None:
        now, registered = self._agenda.now, self.agent.registrations
        since_s, self._chores_at = now - self._chores_at + PULSE_S, now + PULSE_S
        self.mesh.asked, self.serving.asked = int(self.serving.asked / since_s), 0
        self._census.take()
        if self._retire_at is None and self._volunteers.tick(self.riders.willing, registered):
            self.retire()
        if now >= self._turn_at:
            self._turn_at = now + _TURN_S
            self._agenda.at(now + PULSE_S, self.serving.turn)  # after a pause, repeats are unread
            self.leases.tick()
            self.riders.sweep()
            self._save()
        elif self.mesh.adrift() and not self._saved[1]:
            self._save()

    def _save(self) -> None:
        if (state := (self.mesh.directory.digest, self.mesh.adrift())) != self._saved:
            self._saved = state
            self._host.remember(m.encode(self.memory()))
