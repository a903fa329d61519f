"""Phones use one fog box each as their gateway. The boxes link to each other and hold the index.

    asker -> its gateway -> (the index) -> the expert's gateway -> the expert

Going by way of the expert's gateway reaches phones that cannot be dialled. Every node repeats an
answer for the lease's length, and merges identical questions that are in flight.
"""

from abc import abstractmethod
from collections.abc import Callable, Iterable
from functools import partial
from hashlib import sha1
from typing import Final

from bench.rivals.dht.kademlia_index import Holders, KademliaIndex
from bench.rivals.offers import OfferTable, in_messages, own_confidences
from bench.rivals.relay import Message, Offers, Relay, Reply, Search
from hivewise.links.agenda import Timer, cancel
from hivewise.links.link import Link
from hivewise.links.wire import Address
from hivewise.model.context import Context
from hivewise.routing.interface import Answer, Host, Reason, Status

ROUND_S: Final = 0.25
IDLE_ROUND_S: Final = 5.0
STEADY_S: Final = 2.0
"""Entries are placed anew once the set of boxes has stood still for this long."""
SILENT_S: Final = 0.5
DIALS: Final = 4
"""At once, by a phone that has lost its gateway, since other boxes may have died with it."""
SHUN_S: Final = 30.0
LARGEST_CAST: Final = 1100


class Boxes(Message, tag=20):
    """The fog boxes that the sender knows, itself included if it is one."""

    boxes: dict[str, Address]


class Datagram(Message, tag=21):
    """One of the DHT's own, carried on a link so that it meets the same delay and cuts."""

    data: bytes


class _Caching(Relay):
    """What phones and gateways share: the cache, merging, and the list of fog boxes."""

    def __init__(self, host: Host, handlers: dict[type, Callable[..., None]]) -> None:
        super().__init__(host, {Boxes: self.on_boxes, **handlers}, bounded=True)
        self.boxes: dict[str, Address] = {}
        self._cache: dict[Context, tuple[Answer, float]] = {}
        self._followers: dict[tuple[Context, bool], dict[Search, Timer]] = {}
        self._next_round = self.agenda.at(self.agenda.now, self._round)

    def on_boxes(self, link: Link, message: Boxes) -> None:
        self.boxes.update(message.boxes)
        self.hurry(ROUND_S)

    @abstractmethod
    def fetch(self, search: Search) -> None:
        """Pursue a search that neither the cache nor another search can answer."""

    @abstractmethod
    def maintain(self) -> float:
        """Returns how long the next round can wait."""

    def hurry(self, within_s: float) -> None:
        if self._next_round[0] > self.agenda.now + within_s:
            cancel(self._next_round)
            self._next_round = self.agenda.at(self.agenda.now + within_s, self._round)

    def _round(self) -> None:
        if not self.left:
            now = self.agenda.now
            oldest = now - self.host.settings.lease_s
            self._cache = {c: held for c, held in self._cache.items() if held[1] > oldest}
            self._next_round = self.agenda.at(now + self.maintain(), self._round)

    def pursue(self, search: Search) -> None:
        now, flight = self.agenda.now, (search.context, search.final)
        held = self._cache.get(search.context)
        if not search.hops_left:
            search.done(search, None if search.have else "hop_limit")
        elif held and now - held[1] < self.host.settings.lease_s:
            search.consider(held[0], now - held[1])
            search.done(search, None)
        elif (followers := self._followers.get(flight)) is not None:
            expire = partial(self._expire, followers, search)
            followers[search] = self.agenda.at(search.deadline, expire)
        else:
            self._followers[flight] = {}
            search.done = partial(self._share, search.done, now)
            self.fetch(search)

    def _expire(self, followers: dict[Search, Timer], search: Search) -> None:
        del followers[search]
        search.done(search, "timeout")

    def _share(
        self,
        done: Callable[[Search, Reason | None], None],
        asked_at: float,
        search: Search,
        reason: Reason | None,
    ) -> None:
        followers = self._followers.pop((search.context, search.final))
        if search.answer is not None and reason is None:
            self._cache[search.context] = search.answer, asked_at - search.age_s
        done(search, reason)
        for follower, timer in followers.items():
            cancel(timer)
            if reason == "timeout" and not self.left and follower.deadline > self.agenda.now:
                self.pursue(follower)
            else:
                follower.consider(search.answer, search.age_s)
                follower.done(follower, reason)

    def call(self, search: Search, link: Link, final: bool, then: Callable[[Reply], None]) -> None:
        """Ask with nothing in hand, so that the reply carries an answer that can be cached."""
        have, answer = search.have, search.answer
        search.have, search.answer = 0, None

        def restore(reply: Reply) -> None:
            if have > search.have:
                search.have, search.answer, search.age_s = have, answer, 0.0
            then(reply)

        self.forward(search, link, final, restore)


class Phone(_Caching):
    def __init__(self, host: Host) -> None:
        super().__init__(host, {Offers: lambda *_: None})
        self._gateway: Link | None = None
        self._shunned_until: dict[str, float] = {}
        self._dialled: str | None = None
        self._stranded = self._has_moved = False

    def pursue(self, search: Search) -> None:
        if search.final:
            search.done(search, None)
        else:
            super().pursue(search)

    def fetch(self, search: Search) -> None:
        if self._gateway is None:
            search.done(search, "no_route")
        else:
            self.call(search, self._gateway, False, lambda reply: search.done(search, reply.reason))

    def maintain(self) -> float:
        self._seek_gateway()
        content = self._gateway and not self._gateway.suspect_since and not self._dialled
        return IDLE_ROUND_S if content else ROUND_S

    def suspected(self, link: Link) -> None:
        self.hurry(SILENT_S)

    def _seek_gateway(self) -> None:
        """Settle on the box that ranks first for this phone, which spreads phones evenly."""
        now, gateway, links = self.agenda.now, self._gateway, self.endpoint.links
        if gateway and gateway.suspect_since and now - gateway.suspect_since >= SILENT_S:
            self.endpoint.drop(gateway)
        if self._stranded:
            self._fail_over()
            return
        if self.endpoint.dialling or self._has_moved:
            return
        if self._dialled and self._dialled not in links:
            self._shunned_until[self._dialled] = now + SHUN_S
        self._dialled = None
        first = next(iter(self._ranked()), None)
        if first is None:
            self.dial_a_seed()
        elif first not in links:
            self._dialled = first
            self.endpoint.dial(self.boxes[first])
        elif links[first] is not self._gateway:
            self._adopt(links[first])

    def _ranked(self) -> list[str]:
        usable = [name for name in self.boxes if self._shunned_until.get(name, 0) < self.agenda.now]
        return sorted(usable, key=lambda name: sha1(f"{self.name} {name}".encode()).digest())

    def _fail_over(self) -> None:
        """The first to answer is taken, and kept."""
        for name in self._ranked()[:DIALS]:
            self._shunned_until[name] = self.agenda.now + SHUN_S
            self.endpoint.dial(self.boxes[name])

    def _adopt(self, gateway: Link) -> None:
        self._gateway, self._stranded = gateway, False
        self.published(self.host.model.estimates)
        for link in [link for link in self.endpoint.links.values() if link is not gateway]:
            self.part_from(link)

    def published(self, contexts: Iterable[Context]) -> None:
        if self._gateway is not None:
            for offers in in_messages(own_confidences(self.host.model, contexts)):
                self._gateway.send(Offers(offers))

    def linked(self, link: Link) -> None:
        if not link.session.dialled:
            link.send(Boxes(self.boxes))
        elif self._stranded:
            self._adopt(link)
        elif self._has_moved:
            self.part_from(link)

    def unlinked(self, link: Link) -> None:
        if link is self._gateway:
            self._gateway, self._stranded, self._has_moved = None, True, True
            self.hurry(0)
            self._shunned_until[link.name] = self.agenda.now + SHUN_S

    def status(self) -> Status:
        ready = self._gateway is not None
        settled = ready and self._dialled is None and self.drained()
        return Status(ready, settled, "leaf", sorted(self.endpoint.links))


class Gateway(_Caching):
    def __init__(self, host: Host, address: Address, replicas: int) -> None:
        super().__init__(host, {Offers: self._on_offers, Datagram: self._on_datagram})
        self.boxes[self.name] = address
        self._index = KademliaIndex(self.name, self._send, replicas)
        self._members = {self.name: address}
        self._place_at: float | None = self.agenda.now + STEADY_S
        self._offers = OfferTable()
        self._changed: set[Context] = set()
        self._looking: dict[Search, Timer] = {}

    def fetch(self, search: Search) -> None:
        if search.final:
            self._follow(search, [])
        elif (holders := self._index.read_here(search.context)) is not None:
            self._follow(search, holders)
        else:
            self._looking[search] = self.agenda.at(search.deadline, partial(self._lose, search))
            self._index.read(search.context, partial(self._found, search))

    def _lose(self, search: Search) -> None:
        cancel(self._looking.pop(search))
        search.done(search, "timeout")

    def _found(self, search: Search, holders: Holders | None) -> None:
        if search in self._looking:
            with self.turn:
                cancel(self._looking.pop(search))
                self._follow(search, holders or [], "no_route" if holders is None else None)

    def _follow(self, search: Search, holders: Holders, setback: Reason | None = None) -> None:
        """Ask the most confident of this box's phones and the other gateways."""
        links, floor = self.endpoint.links, search.have
        for value, name in sorted([*self._offers.ranked(search.context), *holders], reverse=True):
            link = links.get(name)
            usable = link is not None and link.suspect_since is None and name not in search.visited
            if link and usable and value > floor and search.hops_left:
                self.call(search, link, True, partial(self._heard, search, holders))
                return
        search.done(search, setback)

    def _heard(self, search: Search, holders: Holders, reply: Reply) -> None:
        if reply.answer is None and reply.reason != "timeout":
            self._follow(search, holders, reply.reason)
        else:
            search.done(search, reply.reason)

    def answers_at_once(self, link: Link, final: bool) -> bool:
        return link.name not in self._members

    def maintain(self) -> float:
        if len(self._members) == 1 or self._place_at is not None:
            self.dial_a_seed()
        for name, address in self.boxes.items():
            if name != self.name and name not in self.endpoint.links:
                self.endpoint.dial(address)
        if self._place_at is not None:
            if self.agenda.now < self._place_at:
                return ROUND_S
            self._place_at = None
            self._changed.update(self._offers.by_context, self.host.model.estimates)
            for link in self.endpoint.links.values():
                link.send(Boxes(self._members))
        own, self._changed = own_confidences(self.host.model, self._changed), set()
        self._index.write((c, max(value, self._offers.best(c))) for c, value in own)
        return ROUND_S

    def on_boxes(self, link: Link, message: Boxes) -> None:
        super().on_boxes(link, message)
        if link.name in message.boxes and link.name not in self._members:
            self._members[link.name] = message.boxes[link.name]
            self._index.join(link.name)
            self._place_at = self.agenda.now + STEADY_S

    def linked(self, link: Link) -> None:
        link.send(Boxes(self._members))

    def unlinked(self, link: Link) -> None:
        if self._members.pop(link.name, None):
            self._index.part(link.name)
            self._place_at = self.agenda.now + STEADY_S
        else:
            self._changed.update(self._offers.forget(link.name))

    def published(self, contexts: Iterable[Context]) -> None:
        self._changed.update(contexts)

    def _on_offers(self, link: Link, message: Offers) -> None:
        pairs = list(message.offers.pairs())
        self._offers.update(link.name, pairs)
        self._changed.update(context for context, _ in pairs)

    def _send(self, data: bytes, name: str) -> None:
        if link := self.endpoint.links.get(name):
            with self.turn:
                (link.cast if len(data) <= LARGEST_CAST else link.send)(Datagram(data))

    def _on_datagram(self, link: Link, message: Datagram) -> None:
        self._index.receive(message.data, link.name)

    def leave(self) -> None:
        super().leave()
        for search in list(self._looking):
            self._lose(search)

    def status(self) -> Status:
        written = self._place_at is None and not self._changed and self._index.written
        return Status(True, written and self.drained(), "hub", sorted(self.endpoint.links))

    def entries(self) -> dict[Context, str]:
        return {context: self._offers.ranked(context)[0][1] for context in self._offers.by_context}


def with_gateways(replicas: int, host: Host) -> Phone | Gateway:
    """It needs a running asyncio loop, so it runs on real processes and not in the simulator."""
    address = host.settings.address
    if host.settings.kind == "fog" and address:
        return Gateway(host, address, replicas)
    return Phone(host)
