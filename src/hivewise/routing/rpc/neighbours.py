"""The one owner of a node's links: it opens, greets and ends them, and tells the node's role."""

from math import inf
from typing import Final, Protocol

import msgspec

from hivewise.links.endpoint import Endpoint
from hivewise.links.wire import Address
from hivewise.routing.greetings import Goodbye, Hello, Member, Members, Revoked
from hivewise.routing.interface import Host
from hivewise.routing.revisions import is_foreign, name_of
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rpc.neighbour import Neighbour

_DIALS: Final = 6
_DIALS_S: Final = 5.0
_GATHER_S: Final = 0.5
_GREETINGS: Final = 8
_TURN_S: Final = 0.125
"""A hub greets so many fellows this often, its neighbours first."""
_REVOCATIONS: Final = 16
"""In one message, so that a long list does not keep questions waiting."""
FOG_WINDOW: Final = 3
"""Boxes are so near each other that more chunks in flight would only queue ahead of questions."""
_FOG_RTT_S: Final = 0.01
_PHONE_RTT_S: Final = 0.045
"""What each end of a link is taken to add to its round trip, until that has been measured."""


class Role(Protocol):
    """A node is a phone with homes, or a hub."""

    def linked(self, link: Neighbour) -> None: ...

    def greeted(self, link: Neighbour) -> None: ...

    def parted(self, link: Neighbour) -> None: ...

    def doubted(self, link: Neighbour) -> None:
        """The link has gone silent, or has been heard again."""

    def answered(self, address: Address) -> None: ...


class Links:
    __slots__ = (
        "_dialled_at", "_host", "_refused", "_replaced", "_telling", "_ungreeted", "all",
        "endpoint", "member", "role", "willing",
    )  # fmt: skip
    role: Role

    def __init__(self, host: Host) -> None:
        self._host, self._telling = host, False
        self._replaced: Neighbour | None = None
        self._refused: set[str] = set()
        self._ungreeted: list[Neighbour] = []
        self._dialled_at = [-inf] * _DIALS
        settings = host.settings
        tap = None if host.observer is None else host.observer.sent
        self.endpoint = Endpoint(settings.name, host.agenda, host.wire, self, Neighbour, tap)
        self.endpoint.delays_acks = settings.kind == "fog"
        self.endpoint.on_answer = lambda address: self.role.answered(address)
        if host.observer is not None:
            self.endpoint.on_link = host.observer.linked
        self.all = self.endpoint.links
        self.member: Member | None = None
        """This node's own, while it is a hub."""
        self.willing = settings.address is not None and (settings.relay or settings.kind == "fog")
        host.wire.revocations.on_change = self._spread_revocations

    def dial(self, address: Address, brief: bool = False) -> None:
        if address != self._host.settings.address:
            self._dialled_at = [*self._dialled_at[1:], self._host.agenda.now]
            self.endpoint.dial(address, brief)

    def spare_dials(self) -> int:
        """How many may be made now that it could do without."""
        return len([at for at in self._dialled_at if self._host.agenda.now >= at + _DIALS_S])

    def ping(self, address: Address) -> None:
        """The role is told if anyone answers."""
        if address != self._host.settings.address:
            self._host.wire.knock(address)

    def close(self, link: Neighbour) -> None:
        if link.open:
            link.send(Goodbye())
            self.endpoint.close(link)
            self.role.parted(link)

    def close_all(self) -> None:
        for link in list(self.all.values()):
            self.close(link)

    def shut(self) -> None:
        """For good."""
        self.close_all()
        self._host.wire.listener = None

    def broadcast(self, links: list[Neighbour], message: msgspec.Struct) -> None:
        for link in links:
            link.send(message)

    def greet_all(self) -> None:
        """Fellow hubs are greeted in turns, since all of them may have the same news at once."""
        for link in self.all.values():
            if link.hello is not None:
                link.foreign = self._is_foreign(link, link.hello)
        self.greet_outsiders()
        under_way = bool(self._ungreeted)
        fellows = [link for link in self.all.values() if link.is_fellow]
        self._ungreeted = sorted(fellows, key=lambda link: link.seat < 0)
        if not under_way:
            self._greet_some()

    def refuse(self, names: list[str]) -> None:
        changed, self._refused = self._refused.symmetric_difference(names), set(names)
        for name in sorted(changed):
            if (link := self.all.get(name)) is not None and link.hello is not None:
                self.on_hello(link, link.hello)

    def _is_foreign(self, link: Neighbour, hello: Hello) -> bool:
        return link.name in self._refused or is_foreign(self._host.city, hello.map)

    def _greet_some(self) -> None:
        some, self._ungreeted = self._ungreeted[:_GREETINGS], self._ungreeted[_GREETINGS:]
        self.broadcast([link for link in some if link.open], self._hello())
        if self._ungreeted:
            self._host.agenda.at(self._host.agenda.now + _TURN_S, self._greet_some)

    def greet_outsiders(self) -> None:
        """For news that fellow hubs find in their heartbeats."""
        self.broadcast(self._outsiders(), self._hello())

    def greet(self, link: Neighbour) -> None:
        """It answers with the revocations that this node lacks."""
        link.send(self._hello())

    def _outsiders(self) -> list[Neighbour]:
        return [link for link in self.all.values() if not link.is_fellow]

    def _spread_revocations(self) -> None:
        """Tells those who lack any. They then say what they have, and are sent the rest."""

        def tell() -> None:
            self._telling = False
            self.broadcast([link for link in self._outsiders() if self._lacks(link)], self._hello())

        if not self._telling:
            self._telling = True
            self._host.agenda.at(self._host.agenda.now + _GATHER_S, tell)

    def _lacks(self, link: Neighbour) -> list[bytes]:
        if link.hello is None:
            return []
        takes_calls = link.session.role != "phone"  # it must have them all before it steps up
        return self._host.wire.revocations.missing(link.hello.revocations, takes_calls)

    def _hello(self) -> Hello:
        host, settings = self._host, self._host.settings
        revocations = host.wire.revocations.digest()
        return Hello(
            name_of(host.city), revocations, settings.rating, settings.address, self.willing,
            host.hubs.current.number, self.member,
        )  # fmt: skip

    # What the endpoint reports

    def linked(self, link: Neighbour) -> None:
        phones = (self._host.settings.kind != "fog") + (link.session.role != "fog")
        link.rtt_s = link.usual_rtt_s = phones * _PHONE_RTT_S or _FOG_RTT_S
        old, self._replaced = self._replaced, None
        if old is not None and old.name == link.name and old.usual_rtt_s < old.rtt_s:
            link.rtt_s, link.fault = old.rtt_s, old.fault  # a new link makes no slow peer fast
        link.twice = phones == 2  # a resend there would take a third of the deadline
        link.window = link.window if phones else FOG_WINDOW
        self.greet(link)
        self.role.linked(link)

    def unlinked(self, link: Neighbour) -> None:
        self._replaced = link if link.suspect_since is None else None
        self.role.parted(link)

    def suspected(self, link: Neighbour) -> None:
        self.role.doubted(link)

    def recovered(self, link: Neighbour) -> None:
        self.role.doubted(link)

    # Messages

    def on_hello(self, link: Neighbour, hello: Hello) -> None:
        role, member = link.session.role, hello.member
        hello.willing &= role != "phone" and hello.address is not None
        own = member is not None and (member.name, member.alias_key) == (link.name, link.alias_key)
        news = link.hello is not None and link.hello.revocations != hello.revocations
        link.foreign = self._is_foreign(link, hello)
        if link.foreign and member is not None and member.seat < FIRST_LISTED:
            member = None  # all hubs would label, and no operator can update a rider's phone
        link.hello, link.member = hello, member if own and role != "phone" else None
        hubs = self._host.hubs.current
        unlisted = self._host.settings.name not in hubs.seat_of
        if unlisted and link.member is not None and hello.list_number < hubs.number:
            # Hubs fetch lists only from hubs. And a revocation of this node would end the link.
            link.send(Members([], hubs.signed))
        if items := self._lacks(link):
            for first in range(0, len(items), _REVOCATIONS):
                link.send(Revoked(items[first : first + _REVOCATIONS]))
        elif news:
            self.greet(link)  # so that it sends what this node lacks
        self.role.greeted(link)

    def on_goodbye(self, link: Neighbour, goodbye: Goodbye) -> None:
        self.endpoint.drop(link)

    def on_revoked(self, link: Neighbour, revoked: Revoked) -> None:
        for item in revoked.items:
            if self._host.wire.revocations.accept(item):
                link.revoked_at = self._host.agenda.now
