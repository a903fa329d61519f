"""One node's routing. It is either a phone with homes or a hub, and may change between the two.

phone/      its homes, its questions and its summary: a question starts in `asking.py`
hub/        membership, homes and keepers: a question goes on in `relay.py`
labels.py   the rule for labels
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from random import Random
from typing import Any, Final

from msgspec import MsgspecError, msgpack
from msgspec.structs import replace

from hivewise.links.wire import Address
from hivewise.model.citymap import CityMap
from hivewise.model.context import Context
from hivewise.routing import messages as m
from hivewise.routing.answering import Answering
from hivewise.routing.deputy import Deputy
from hivewise.routing.hub.home.beacons import Beacons
from hivewise.routing.hub.home.call_backs import CallBacks
from hivewise.routing.hub.membership.directory import can_follow
from hivewise.routing.hub.role import Hub
from hivewise.routing.interface import AlreadyInitialised, Event, Host, Outcome, Status
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.neighbours import Links
from hivewise.routing.params import ENOUGH_HUBS, ROSTER_S
from hivewise.routing.phone.asking import Asking
from hivewise.routing.phone.homes import Homes
from hivewise.routing.revisions import revision_of, turnover_after
from hivewise.routing.ring import FIRST_LISTED, seating_of
from hivewise.routing.rosters import roster_of
from hivewise.routing.summary import OwnSummary

_READY_S: Final = 2.6
"""A node that knows the network is ready after this long, whatever it could not finish."""
_GREETING_S: Final = 0.005
"""A reply that has overtaken its hub's greeting looks for it this often."""
_TURN_S: Final = 0.001
_DETOURS: Final = 3
"""So many asks by way of a home, in one zone, are worth asking for another link."""


def _ignore(link: Neighbour, message: object) -> None:
    """It was meant for the node's other role, or is only a sign of life."""


_IGNORED: Final = dict.fromkeys(m.ON_LINKS, _ignore)


def _recall(host: Host) -> m.Memory:
    settings = host.settings
    try:
        memory = msgpack.decode(host.memory, type=m.Memory)
    except MsgspecError:  # what another release wrote still shows that the network has a past
        return m.Memory(not settings.newcomer, initialised=bool(host.memory), agents=None)
    if settings.restored:
        return replace(memory, recently_partitioned=True, agents=None)
    if host.memory_age_s > ROSTER_S:
        return replace(memory, roster=m.encode(replace(roster_of(memory.roster), complete=False)))
    return memory


class Peer:
    __slots__ = (
        "_host", "_last_memory", "_ready", "_salts", "_started_at", "_visited", "answering",
        "asking", "deputy", "homes", "hub", "links", "summary",
    )  # fmt: skip
    homes: Homes
    asking: Asking

    def __init__(self, host: Host) -> None:
        self._host, self._started_at = host, host.agenda.now - host.running_s
        self._visited = None if host.observer is None else host.observer.visited
        self._ready = False
        self._last_memory: bytes | None = None
        self.links = Links(host)
        self.summary = OwnSummary(host)
        self._salts = Random(self.summary.incarnation)
        self.answering = Answering(host, self.summary)
        self.hub: Hub | None = None
        self.deputy: Deputy | None = None
        self._be_phone(_recall(host))
        host.hubs.on_change = self._list_changed
        self._take_listed_seat()
        self._offer_more()

    def _offer_more(self) -> None:
        """A node that joins again is serving its apps, whose questions must get their turns."""
        if self.summary.unoffered is None or self._last_memory is not None:
            return
        if (part := next(self.summary.unoffered, None)) is None:
            self.summary.unoffered = None
        else:
            self.published(part)
            self._host.agenda.at(self._host.agenda.now + _TURN_S, self._offer_more)

    # Roles

    def _be_phone(self, memory: m.Memory) -> None:
        host, links = self._host, self.links
        links.member = self.hub = None
        links.role = self.homes = homes = Homes(host, links, self.summary, memory, self._step_up)
        self.asking = Asking(host, homes, self.answering)
        self._handle(
            {
                m.Reply: self._on_reply,
                m.Ask: self._on_ask,
                m.Query: self._on_query,
                m.InformedQuery: self._on_query,
                m.View: homes.on_view,
                m.NetworkAge: homes.on_network_age,
                m.SummaryAck: homes.on_summary_ack,
                m.Restarted: homes.on_restarted,
                m.CalledBack: homes.on_called_back,
                m.Advise: homes.on_advise,
                m.Advice: homes.on_advice,
                m.Recruit: self._on_recruit,
                m.Members: self._on_members,
                m.Refer: homes.on_refer,
                m.Acting: homes.deputies.on_acting,
                m.Appoint: self._on_appoint,
                **dict.fromkeys((m.Orders, m.Loan, m.Handover, m.Deliver), self._on_hub_message),
            }
        )

    def _be_hub(self, seat: int, members: list[m.Member] | None, strangers: list[Address]) -> None:
        """With no `members`, it goes by those that it remembers."""
        host, settings, links = self._host, self._host.settings, self.links
        if settings.address is None or not links.willing or self._last_memory is not None:
            return
        memory = self.homes.memory()
        if members is not None:
            memory = replace(memory, members=members)
        self._resign()
        self.homes.stop()
        before = [one for one in memory.members if one.seat == seat and can_follow(one)]
        term = max([one.term + 1 for one in before], default=0) if seat < FIRST_LISTED else 0
        key = b"" if settings.kind == "fog" else settings.alias_key or settings.name.encode()[:32]
        own = m.Member(seat, term, settings.name, 0, settings.address, settings.capacity, key)
        hub = Hub(
            host, links, self.summary, self.answering, own, memory, strangers, self._step_down
        )
        links.role = self.hub = hub
        self._handle(
            {
                **hub.handlers(),
                m.Reply: self._on_reply,
                m.CallBack: CallBacks(host.agenda).on_request,
                m.OtherHomes: hub.riders.on_other_homes,
                m.Watching: Beacons(host.agenda, hub.riders).on_watching,
            }
        )
        if host.observer is not None and settings.kind != "fog":
            host.observer.volunteered(True)
        hub.start()

    def _take_listed_seat(self) -> None:
        seat = seating_of(self._host.hubs.current).seat_of.get(self._host.settings.name)
        if self.hub is None and seat is not None:
            self._be_hub(seat, None, [])

    def _list_changed(self) -> None:
        if self.hub is not None:
            self.hub.adopt_list()
        self._take_listed_seat()

    def _handle(self, handlers: Mapping[type, Callable[[Neighbour, Any], None]]) -> None:
        links = self.links
        common: dict[type, Callable[[Neighbour, Any], None]] = {
            m.Hello: links.on_hello,
            m.Goodbye: links.on_goodbye,
            m.Revoked: links.on_revoked,
        }
        links.endpoint.handle({**_IGNORED, **common, **handlers})

    def _step_up(self, strangers: list[Address]) -> None:
        """No hub is in reach. Should another take the same seat, one of them will give way."""
        self._be_hub(self._host.random.randrange(ENOUGH_HUBS), [], strangers)

    def _step_down(self) -> None:
        if (hub := self.hub) is not None:
            hub.stop()
            hubs = [link.member for link in hub.mesh.peers if link.usable and link.member]
            hubs.sort(key=lambda member: bool(member.alias_key))
            homes = [(member.name, member.address) for member in hubs[:2]]
            memory = replace(hub.memory(), homes=homes)
            self.links.close_all()
            self.summary.rest_until = self._host.agenda.now
            if self._host.observer is not None and self._host.settings.kind != "fog":
                self._host.observer.volunteered(False)
            self._be_phone(memory)
            self._take_listed_seat()

    def _on_recruit(self, link: Neighbour, recruit: m.Recruit) -> None:
        if link.member is not None and recruit.seat < ENOUGH_HUBS and self.links.willing:
            self._host.hubs.accept(recruit.signed_list)
            if self.hub is None:
                self._be_hub(recruit.seat, recruit.members, [])

    def _on_appoint(self, link: Neighbour, appoint: m.Appoint) -> None:
        if self.deputy is not None and (link is self.deputy.hub or not self.deputy.on_duty):
            self._resign()
        if appoint.on_duty and link.member is not None:
            if self.deputy is None and self.links.willing and not self._host.agenda.behind:
                self.deputy = Deputy(self._host, self.links, self.homes, self.answering, link)
            else:
                link.send(m.Appoint(False))

    def _on_hub_message(self, link: Neighbour, message: Any) -> None:
        if self.deputy is not None and self.deputy.on_duty and link is self.deputy.hub:
            self.deputy.on_hub_message(message)

    def _resign(self) -> None:
        if self.deputy is not None:
            self.deputy.resign()
            self.deputy = None

    def _on_members(self, link: Neighbour, message: m.Members) -> None:
        """A fog box that has no list, or an old one without its name, has asked for the list."""
        self._host.hubs.accept(message.signed_list)

    def _on_reply(self, link: Neighbour, reply: m.Reply) -> None:
        """Some may be for questions that it sent while it was a phone."""
        if self.asking.pending and reply.id in self.asking.pending:
            if (
                link.hello is None
            ):  # it may tell of another map, or come after word of a new holiday
                agenda = self._host.agenda
                agenda.at(agenda.now + _GREETING_S, partial(self._on_reply, link, reply))
            else:
                self.asking.on_reply(link, reply)
        elif self.hub is not None:
            self.hub.serving.on_reply(link, reply)
        elif self.deputy is not None:
            self.deputy.serving.on_reply(link, reply)

    def _on_query(self, link: Neighbour, query: m.Query) -> None:
        if self.deputy is not None and self.deputy.on_duty:
            self.deputy.on_query(link, query)
        else:
            self.links.close(link)  # the sender takes this node for a hub

    def _on_ask(self, link: Neighbour, ask: m.Ask) -> None:
        if link.member is None:
            return
        link.cast(
            self.answering.answer(ask, link), ask.keeper is not None and ask.query is not None
        )
        zone = self._host.city.zone_of.get(ask.segment)
        if ask.keeper is not None and not ask.opinion and zone is not None:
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
        exit: int | None = None,
    ) -> None:
        if (visited := self._visited) is not None:
            visited(query_id, None)
        # Replies are matched and repeated by id alone, so no app's choice may make two the same.
        salt = self._salts.getrandbits(63)
        query_id ^= salt
        role = self.asking if self.hub is None else self.hub.serving
        role.ask(query_id, salt, context, deadline_s, hop_limit, done, explain, exit)

    def set_city(self, city: CityMap) -> None:
        changed = turnover_after(city, revision_of(self._host.city))
        self._host.city = city
        retired_in = {city.retired[road].zone for road in changed if road in city.retired}
        if self.hub is not None:
            self.hub.follow_map(retired_in)
        if zones := self.summary.follow_map(retired_in):
            (self.hub or self.homes).published(zones)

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
        self._take_listed_seat()

    def notify(self, event: Event) -> None:
        if self.hub is None:
            self.homes.notify(event)

    def init(self) -> None:
        if self.hub is not None:
            self.hub.mesh.age.init()
        elif self.homes.memory().initialised:
            raise AlreadyInitialised

    def leave(self) -> None:
        self._last_memory = self.memory()
        self._resign()
        self.homes.stop()
        self.asking.end_all()
        if self.hub is not None:
            self.hub.stop()
        self.links.shut()

    def memory(self) -> bytes:
        return self._last_memory or m.encode((self.hub or self.homes).memory())

    def entries(self) -> dict[Context, str]:
        rows = {} if self.hub is None else self.hub.keeper.table.rows
        if self.hub is not None and self._host.observer is not None:
            self.hub.show(self._host.observer)
        return {c: row.entries[0][2].expert.name for c, row in rows.items() if row.entries}

    def status(self) -> Status:
        host, hub, homes = self._host, self.hub, self.homes
        role = self.hub or self.homes
        settings = host.settings
        # Ready means that any side which can vouch will come to have its offers.
        first = settings.founder or settings.address in settings.seeds
        joined = homes.joined or (hub is not None and (hub.knows_others or first))
        knows = joined or homes.search.known().quorate
        overdue = host.agenda.now > self._started_at + _READY_S
        alone = hub is None and settings.founder and not homes.search.roster
        if self.summary.unoffered is None:
            self._ready |= alone or (joined and role.delivered) or (knows and overdue)
        ready = self._ready and self._last_memory is None
        links = self.links.all.values()
        gauges: dict[str, float] = {
            "links": len(links),
            "hub_links": sum([link.member is not None for link in links]),
            "suspect_links": sum([not link.usable for link in links]),
            "other_maps": sum([link.foreign for link in links]),
            "pending_queries": len(self.asking.pending),
            "timers": len(host.agenda),
        }
        counters = {"forwards": self.asking.forwards, "malformed": self.links.endpoint.malformed}
        if hub is not None:
            hub.report(gauges, counters)
        else:
            gauges["keep_alive_seconds"] = homes.watch.nat.period_s
            gauges["labelling"] = int(homes.labelling)
            gauges["expert"] = int(bool(self.summary.expert_in))
        if self.deputy is not None and self.deputy.on_duty:
            gauges["deputy"] = 1
            counters["passed_on"] = self.deputy.serving.forwards
            counters["served"], counters["busy"] = (
                self.deputy.serving.served,
                self.deputy.serving.busy,
            )
        name = "leaf" if hub is None else "fog" if settings.kind == "fog" else "volunteer"
        settled = ready and (alone or role.settled)
        return Status(ready, settled, name, sorted(self.links.all), gauges, counters)
