"""The notices that an operator gives at this box, until they have their receipts.

A command is numbered once, by when it began, so one that is held up undoes nothing that came later.
Its receipt is as for a deposit in each of its zones. But most of this box's neighbours must have
saved it too, so that it outlasts the zone's keepers.
"""

from collections.abc import Iterable
from math import ceil, inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.notices import LONGEST_NOTICE_S, MOST_ROADS, PATIENCE_S, RoadNotice
from hivewise.routing.greetings import SEATS
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Filed, Offer, Order
from hivewise.routing.hub.notices.book import Book
from hivewise.routing.hub.notices.roads import spot_of
from hivewise.routing.hub.notices.spreading import HOUR_S, Spreading
from hivewise.routing.hub.placement.keepers import Keepers
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.interface import Host
from hivewise.routing.params import ALL_LINKED, GRACE_S, OVERDUE_S, RETRY_S
from hivewise.routing.ring import seats_in
from hivewise.routing.rule import Hearing, are_half

_OFFERS: Final = 64
"""In one tick, for one command."""
_SILENT_S: Final = GRACE_S / 2
"""A keeper that has not replied by then is passed over, and so labels."""


def latest_loss(host: Host) -> int:
    return max([loss.number for loss in host.hubs.current.contents.losses], default=0)


def kept_until(given_at: float) -> float:
    return ceil((given_at + LONGEST_NOTICE_S) / HOUR_S) * HOUR_S


class Command:
    def __init__(self, roads: set[int], terms: RoadNotice | None, lasts_s: float, now: float):
        self.terms, self.lasts_s, self.began_at = terms, lasts_s, now
        self.waiting = roads
        """The roads that have no receipt yet."""
        self.is_outbid = False
        """Whether it has failed, since an earlier command has a number from a faster clock."""
        self.order: Order | None = None
        self.zones: dict[int, list[int]] = {}
        """Those roads."""
        self.have: set[int] = set()
        self.saved: set[int] = set()
        self.offered: dict[int, tuple[float, float]] = {}
        """To each hub: when first, and when next."""


class Noticing:
    def __init__(
        self, host: Host, members: Membership, keepers: Keepers, hearing: Hearing, tables: Tables,
        ways: Ways, book: Book, spreading: Spreading,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._members, self._keepers = host, host.agenda, members, keepers
        self._hearing, self._clock, self._ways, self._book = hearing, tables.clock, ways, book
        self._commands: list[Command] = []
        self._spreading, self._stamp = spreading, 0

    def has_room_for(self, roads: Iterable[int]) -> bool:
        register, book = self._host.city.register, self._book
        named = {road for one in self._commands for road in one.waiting}
        new = {road for road in roads if not book.number_of(register, road)}
        coming = [road for road in named - new if not book.number_of(register, road)]
        return not new or book.road_count + len(coming) + len(new) <= MOST_ROADS

    def give(self, roads: Iterable[int], terms: RoadNotice | None, lasts_s: float) -> Command:
        command = Command(set(roads), terms, lasts_s, self._agenda.now)
        for road in sorted(command.waiting):
            command.zones.setdefault(self._host.city.zone_of[road], []).append(road)
        self._commands.append(command)
        self._go_on(command)
        return command

    def give_up(self, command: Command) -> None:
        """What other boxes have of it stays, and spreads."""
        self._commands = [one for one in self._commands if one is not command]

    def tick(self) -> None:
        for one in self._commands:
            if one.is_outbid or not one.waiting or self._agenda.now > one.began_at + PATIENCE_S:
                self.give_up(one)
            else:
                self._go_on(one)

    def _go_on(self, one: Command) -> None:
        """With too few boxes in reach it tells none, so a command that fails there is gone."""
        if one.order is None and self._clock.known and self._book.is_read:
            one.order = self._order_for(one)
        if one.order is not None and (one.offered or self._hearing.has_most(self._agenda.now)):
            self._offer(one, one.order)
            if self._spreading.serves():  # after a start of all boxes, riders must have it too
                self._judge(one)

    def _stamp_at(self, at: float) -> int:
        return int(1000 * (at + self._clock.ahead_s))

    def _order_for(self, one: Command) -> Order:
        """A number that is ahead of the clock is an earlier command's, from before it was reset."""
        host, highest, began_at = self._host, self._book.highest // SEATS, one.began_at
        floor = highest if highest >= self._stamp_at(self._agenda.now) else 0
        self._stamp = max(self._stamp + 1, floor + 1, self._stamp_at(began_at))
        given_at, city = began_at + self._clock.ahead_s, host.city
        roads = {n: spot_of(city.segments.get(n) or city.retired[n].road) for n in one.waiting}
        return Order(
            self._stamp * SEATS + self._members.seat, one.terms, city.register, roads,
            given_at + one.lasts_s, kept_until(given_at), self._clock.era, latest_loss(host),
        )  # fmt: skip

    def _neighbours(self) -> list[int]:
        seating, own = self._members.seating, self._members.seat
        near = seating.listed if seating.count <= ALL_LINKED else seating.neighbours(own)
        return [*seats_in((near | 1 << own) & self._members.present)]

    def _offer(self, one: Command, order: Order) -> None:
        """A far keeper is sent only its own roads, and needs no link for that."""
        now, room = self._agenda.now, _OFFERS
        wanted = {seat: list[int]() for seat in self._neighbours()}
        for zone, roads in one.zones.items():
            for seat in self._keepers.of(zone):
                wanted.setdefault(seat, []).extend(roads)
        for seat, roads in wanted.items():
            first_at, next_at = one.offered.get(seat, (now, -inf))
            if seat in one.saved or now < next_at or not self._members.is_present(seat):
                continue
            one.offered[seat] = first_at, now + min(max(now - first_at, RETRY_S), OVERDUE_S)
            if roads and self._members.is_far(seat):
                offer = Offer(replace(order, roads={road: order.roads[road] for road in roads}))
            else:
                offer = Offer(order)
            if seat == self._members.seat or self._ways.link_to(seat) or now > first_at:
                self._ways.post(seat, offer)
            else:
                self._ways.post_round(seat, offer)
            if (room := room - 1) == 0:
                return

    def on_filed(self, seat: int, filed: Filed) -> None:
        for one in self._commands:
            if one.order is not None and one.order.number == filed.number:
                latest = max(self._stamp_at(self._agenda.now + 1.0), self._stamp + 1)
                one.is_outbid |= filed.highest // SEATS > latest
                one.have.add(seat)
                if filed.is_saved:
                    one.saved.add(seat)

    def _judge(self, one: Command) -> None:
        now, hearing, seating = self._agenda.now, self._hearing, self._members.seating
        if seating.count <= ALL_LINKED:
            has_spread = hearing.lists.has_most(sum([1 << seat for seat in one.saved]), seating)
        else:
            has_spread = are_half(one.saved, self._neighbours())
        for zone in list(one.zones) if has_spread and not one.is_outbid else ():
            if not are_half(one.saved, self._keepers.listed(zone)):
                continue
            lacking = [seat for seat in self._keepers.of(zone) if seat not in one.have]
            if hearing.may_give_receipt(lacking, now):
                one.waiting.difference_update(one.zones.pop(zone))
            elif hearing.has_most(now) and not self._members.is_strained:
                for seat in lacking:
                    if seat in one.offered and now > one.offered[seat][0] + _SILENT_S:
                        hearing.pass_over(seat, now)
