"""One node's routing. It is either a phone with homes or a hub, and may change between the two.

overlay/   who is linked to whom
tables/    offers on their way to keepers, what leads to confidence, and the rule for labels
queries/   a question from the app to its reply: start at `asking.py`, then `serving.py`
"""

from collections.abc import Callable, Iterable, Mapping
from typing import Any, Final

from msgspec import MsgspecError, msgpack

from hivewise.links.wire import Address
from hivewise.model.context import Context
from hivewise.routing import messages as m
from hivewise.routing.answering import Answering
from hivewise.routing.hub.role import Hub
from hivewise.routing.interface import Event, Host, Outcome, Status
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.phone.asking import Asking
from hivewise.routing.phone.homes import Homes
from hivewise.routing.ring import ENOUGH_HUBS
from hivewise.routing.summary import OwnSummary

_READY_S: Final = 2.6
"""A node that knows the network is ready after this long, whatever it could not finish."""
_DETOURS: Final = 6
"""So many asks by way of a home, in one zone, are worth asking for another link."""


def _ignore(link: Neighbour, message: object) -> None:
    """It was meant for the node's other role, or is only a sign of life."""


_IGNORED: Final = dict.fromkeys(m.ON_LINKS, _ignore)


class Peer:
    __slots__ = (
        "_host", "_last_memory", "_ready", "_started_at", "_visited", "answering", "asking",
        "homes", "hub", "links", "summary",
    )  # fmt: skip
    homes: Homes
    asking: Asking

    def __init__(self, host: Host) -> None:
        self._host, self._started_at = host, host.agenda.now
        self._visited = None if host.observer is None else host.observer.visited
        self._ready = False
        self._last_memory: bytes | None = None
        self.links = Links(host)
        self.summary = OwnSummary(host)
        self.answering = Answering(host, self.summary)
        self.hub: Hub | None = None
        settings = host.settings
        try:
            memory = msgpack.decode(host.memory, type=m.Memory)
        except MsgspecError:
            memory = m.Memory(adrift=not settings.newcomer)
        self._be_phone(memory)
        if self.links.willing and (settings.founder or (memory.cards and settings.kind == "fog")):
            self._be_hub(m.Recruit(None, memory.cards, []))

    # Roles

    def _be_phone(self, memory: m.Memory) -> None:
        host, links = self._host, self.links
        links.card = self.hub = None
        links.role = self.homes = homes = Homes(host, links, self.summary, memory, self._step_up)
        self.asking = Asking(host, homes, self.answering)
        self._handle(
            {
                m.Reply: self.asking.on_reply,
                m.Ask: self._on_ask,
                m.Query: self._on_query,
                m.View: homes.on_view,
                m.Suspects: homes.on_suspects,
                m.Born: homes.on_born,
                m.Standing: homes.on_standing,
                m.Advise: homes.on_advise,
                m.Advice: homes.on_advice,
                m.Recruit: self._on_recruit,
            }
        )

    def _be_hub(self, recruit: m.Recruit) -> None:
        self.homes.stop()
        hub = Hub(self._host, self.links, self.summary, self.answering, recruit, self._step_down)
        self.links.role = self.hub = hub
        self._handle({**hub.handlers(), m.Reply: self._on_reply})
        hub.start()

    def _handle(self, handlers: Mapping[type, Callable[[Neighbour, Any], None]]) -> None:
        links = self.links
        common: dict[type, Callable[[Neighbour, Any], None]] = {
            m.Hello: links.on_hello,
            m.Goodbye: links.on_goodbye,
            m.Revoked: links.on_revoked,
        }
        links.endpoint.handle({**_IGNORED, **common, **handlers})

    def _step_up(self, strangers: list[Address]) -> None:
        self._be_hub(m.Recruit(None, [], strangers))

    def _step_down(self) -> None:
        if (hub := self.hub) is not None:
            hub.stop()
            homes = [(link.name, link.card.address) for link in hub.mesh.neighbours() if link.card]
            memory = hub.memory()
            self.links.close_all()
            self.summary.rest_until = self._host.agenda.now
            self._be_phone(m.Memory(memory.adrift, homes[:2], memory.roster))

    def _on_recruit(self, link: Neighbour, recruit: m.Recruit) -> None:
        """A phone that is short of processor time would be no help to full hubs."""
        needless = self._host.agenda.starved and len(recruit.cards) >= ENOUGH_HUBS
        if link.card is not None and self.links.willing and not needless:
            self._be_hub(recruit)

    def _on_reply(self, link: Neighbour, reply: m.Reply) -> None:
        """Some may be for questions that it sent while it was a phone."""
        if self.asking.pending and reply.id in self.asking.pending:
            self.asking.on_reply(link, reply)
        elif self.hub is not None:
            self.hub.serving.on_reply(link, reply)

    def _on_query(self, link: Neighbour, query: m.Query) -> None:
        self.links.close(link)  # the sender takes this node for a hub

    def _on_ask(self, link: Neighbour, ask: m.Ask) -> None:
        if link.card is None:
            return
        link.cast(self.answering.answer(ask))
        zone = self._host.city.zone_of.get(ask.segment)
        if ask.keeper and not ask.opinion and zone is not None:
            detours = self.summary.detours[zone] = self.summary.detours.get(zone, 0) + 1
            if detours == _DETOURS:
                self.homes.want_advice()

    # What the driver calls

    def ask(
        self,
        query_id: int,
        context: Context,
        deadline_s: float,
        hop_limit: int,
        done: Callable[[Outcome], None],
        explain: bool = False,
    ) -> None:
        if (visited := self._visited) is not None:
            visited(query_id, None)
        if self.hub is None:
            self.asking.ask(query_id, context, deadline_s, hop_limit, done, explain)
        else:
            self.hub.serving.ask(query_id, context, deadline_s, hop_limit, done, explain)

    def published(self, contexts: Iterable[Context]) -> None:
        if zones := self.summary.published(contexts):
            (self.hub or self.homes).published(zones)

    def cork(self) -> None:
        self.links.endpoint.cork()

    def uncork(self) -> None:
        self.links.endpoint.uncork()

    def allow_relay(self, allowed: bool) -> None:
        settings, links = self._host.settings, self.links
        links.willing = settings.address is not None and (allowed or settings.kind == "fog")
        links.greet_all()
        if self.hub is not None and not links.willing:
            self.hub.retire()
        elif self.hub is None and links.willing and settings.founder and not self.homes.all:
            self._step_up([])

    def notify(self, event: Event) -> None:
        self.homes.wake()

    def init(self) -> None:
        if self.hub is None and self.links.willing:
            self._step_up([])
        if self.hub is not None:
            self.hub.mesh.init()

    def leave(self) -> None:
        self._last_memory = self.memory()
        self.homes.stop()
        self.asking.end_all()
        if self.hub is not None:
            self.hub.stop()
        self.links.shut()

    def memory(self) -> bytes:
        return self._last_memory or m.encode((self.hub or self.homes).memory())

    def entries(self) -> dict[Context, str]:
        rows = {} if self.hub is None else self.hub.keeper.table.rows
        return {c: row.entries[0][2].expert.name for c, row in rows.items() if row.entries}

    def status(self) -> Status:
        host, hub, homes = self._host, self.hub, self.homes
        role = self.hub or self.homes
        joined = hub is not None or homes.joined or host.settings.founder
        overdue = host.agenda.now > self._started_at + _READY_S
        knows = joined or bool(homes.search.roster)
        alone = hub is None and host.settings.founder and not homes.search.roster
        self._ready |= alone or (joined and role.delivered) or (knows and overdue)
        ready = self._ready and self._last_memory is None
        links = self.links.all.values()
        hellos = [link.hello for link in links if link.hello is not None]
        gauges: dict[str, float] = {
            "links": len(links),
            "hub_links": sum([link.card is not None for link in links]),
            "suspect_links": sum([not link.usable for link in links]),
            "other_maps": sum([hello.map != host.city.digest for hello in hellos]),
            "pending_queries": len(self.asking.pending),
            "timers": len(host.agenda),
        }
        counters = {"forwards": self.asking.forwards, "malformed": self.links.endpoint.malformed}
        if hub is not None:
            hub.report(gauges, counters)
        name = "fog" if host.settings.kind == "fog" else "leaf" if hub is None else "volunteer"
        settled = ready and (alone or role.settled)
        return Status(ready, settled, name, sorted(self.links.all), gauges, counters)
