"""Stranded phones whose handshakes never end, since the path is too slow or lossy.

A plea names the zones in which a phone has offers with no receipt. It is sealed by a ticket and
needs no reply, so it arrives wherever one packet can. `apart.Pleas` has the rule.

An urgent plea may be the only one to arrive within the grace. So its keepers label at once, as for
a backlog, and stop a few seconds after the last. Only pleas that go on cost minutes of labels.
"""

from functools import reduce
from math import inf
from operator import or_
from typing import Final

from hivewise.links.wire import Address
from hivewise.routing import saved
from hivewise.routing.apart import STRANDED, TELLING_S, Harbour, Pleas
from hivewise.routing.greetings import Plea
from hivewise.routing.hub.entry.backlogs import Overdue
from hivewise.routing.hub.membership.marks import zone_mark
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Unheard
from hivewise.routing.interface import Host
from hivewise.routing.params import EPOCH_S, GRACE_S, PING_S, ROSTER_HUBS
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rpc.neighbour import Neighbour
from hivewise.routing.rpc.neighbours import Links

_CALLING_S: Final = GRACE_S / 5
"""A phone that has not called for so long has got in somewhere."""
_LINKING_S: Final = 0.75
"""A box that is well has a link in this time, so one that nudges in two rounds is not."""
_READ_WHEN_BEHIND: Final = 100
"""The most pleas in an epoch, so that a crowd of them cannot keep a hub behind."""


class Pleading:
    def __init__(self, host: Host, links: Links, members: Membership, harbour: Harbour) -> None:
        self._host, self._agenda, self._wire, self._links = host, host.agenda, host.wire, links
        self._members, self._harbour = members, harbour
        self._pleas, self._urgent, self._any_until = Pleas(), Pleas(), -inf
        self._room, self._room_until, self._nudge_at = 0, -inf, -inf
        self._answered: dict[Address, float] = {}
        """When each hub last answered a ping, while this one hears no other."""
        self._latest: dict[Address, tuple[str, list[int], float]] = {}
        """The last plea from each address: its phone, its zones and when it came."""

    def overdue(self, hidden: set[int] | None) -> Overdue | None:
        """The zones in which offers may be missed, or None for any. Those that are `hidden` from
        this hub in other ways are added. To the keepers, most are a backlog that will never come.
        """
        now, mapped = self._agenda.now, self._host.city.place_of.keys()
        self._latest = {to: plea for to, plea in self._latest.items() if plea[2] > now - TELLING_S}
        lost, urgent = self._pleas.zones(now) & mapped, self._urgent.zones(now) & mapped
        if hidden is None or hidden - mapped or now < self._any_until:
            return None
        given_up = self._marks_of(lost | hidden)
        return Overdue(given_up | self._marks_of(urgent), given_up)

    def _marks_of(self, zones: set[int]) -> int:
        return reduce(or_, [zone_mark(self._host.city.place_of[zone]) for zone in zones], 0)

    def _is_alone(self) -> bool:
        return self._members.present == 1 << self._members.seat

    def on_plea(self, address: Address, seat: int, sealed: bytes) -> None:
        """With a seat, it is sealed for that hub, which the phone cannot reach."""
        if self._agenda.behind and not self._makes_room():
            return
        if (reader := self._members.directory.get(seat)) is not None and seat >= FIRST_LISTED:
            self._wire.tell(reader.address, 0, sealed)
        elif (word := self._wire.unseal(sealed)) and (plea := saved.read(word[1], Plea)):
            self._latest[address] = word[0], plea.zones, self._agenda.now
            self._note(word[0], plea.zones)
            if plea.is_urgent:
                self._urgent.heed(plea.zones, self._agenda.now)

    def _makes_room(self) -> bool:
        """For a plea, while this hub is behind. On a short list the phone's nudges are enough."""
        if self._agenda.now >= self._room_until:
            self._room, self._room_until = _READ_WHEN_BEHIND, self._agenda.now + EPOCH_S
        self._room -= 1
        return self._room >= 0 and self._members.seating.count > ROSTER_HUBS

    def _note(self, phone: str, zones: list[int]) -> None:
        """A hub that hears no other may be the slow one, so it has no time to lose. But one that
        has just stalled has yet to listen for them, and may be reading a plea that is long over.
        """
        now = self._agenda.now
        if self._pleas.lasts(phone, now):
            self._pleas.heed(zones, now)
        if self._is_alone():
            self._harbour.was_called(now)
            has_stalled = now < self._agenda.stalled_at + EPOCH_S
            if has_stalled and not self._pleas.lasts(phone, now, EPOCH_S):
                return
            for link in [link for link in self._links.all.values() if link.is_fellow]:
                link.cast(Unheard(zones))

    def on_unheard(self, link: Neighbour, word: Unheard) -> None:
        self._pleas.heed(word.zones, self._agenda.now)

    def answered(self, address: Address) -> None:
        if self._is_alone():
            self._answered[address] = self._agenda.now

    def tick(self) -> None:
        """A hub that gets answers and yet no link can pass a call on only by a nudge. It does not
        wait for the next round of answers, which could take all that is left of the grace.
        """
        now, answered = self._agenda.now, self._answered.items() if self._is_alone() else ()
        self._answered = {to: at for to, at in answered if now < at + PING_S + EPOCH_S}
        if self._answered and self._nudge_at <= now < self._harbour.called_at + _CALLING_S:
            self._nudge_at = now + EPOCH_S
            for address in self._answered:
                self._wire.nudge(address, STRANDED)

    def on_nudge(self, address: Address) -> None:
        """It names no zone and can be forged, so it counts only in a missing box's name, and not
        on a list so long that some box is always missing. A box that is refused, as when it
        is revoked, speaks for nobody. From a phone that has just pleaded, it counts as that plea
        again, since the next few may all be lost.
        """
        if self._wire.is_barred(address):
            return
        members, now = self._members, self._agenda.now
        for seat, one in members.directory.items() if members.seating.count <= ROSTER_HUBS else ():
            if one.address == address and seat >= FIRST_LISTED and not members.is_present(seat):
                if self._pleas.lasts(one.name, now, _LINKING_S):
                    self._any_until = now + 2 * EPOCH_S
                return
        self._harbour.was_called(now)
        if (plea := self._latest.get(address)) is not None and self._pleas.lasts(plea[0], now):
            self._pleas.heed(plea[1], now)
