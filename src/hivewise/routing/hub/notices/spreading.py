"""Heartbeats carry a digest of each hub's book. A hub pulls from one neighbour at a time, and only
the buckets that differ.

A book is *level* once, in this spell of quorum, it has had all that its neighbours had. A receipt
needs most of a box's neighbours, and any quorum has one of those. It stays level while it keeps up.
No lease and no lost zone comes into that, so a stand-in has a road's notice as its keepers had.

If every disk that had a clearing is lost, an old one may still have the notice. So a box that was
away while the others came through `ca lost` clears those of its earlier notices that they lack.
"""

from collections.abc import Iterator
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.model.notices import PATIENCE_S
from hivewise.routing.greetings import SEATS
from hivewise.routing.hub.membership.view import Membership
from hivewise.routing.hub.messages import Filed, Offer, Order, Orders, PullOrders
from hivewise.routing.hub.notices.book import Book
from hivewise.routing.hub.placement.next_hop import Ways
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.hub.storage.sliced_work import SLICE
from hivewise.routing.interface import Host
from hivewise.routing.params import EPOCH_S, GRACE_S, OVERDUE_S
from hivewise.routing.ring import FIRST_LISTED
from hivewise.routing.rule import SERVE_S, SETTLE_S, Hearing, Spell

_UNREAD: Final = 1
"""The digest of a book that is still being read."""
_REMEMBERED: Final = 256
HOUR_S: Final = 3600.0
"""Orders are deleted on the hour, so that all books change together."""


class _Round:
    def __init__(self, seat: int) -> None:
        self.seat, self.stamp, self.asked_at = seat, 0, -inf
        self.sums: dict[int, int] = {}
        """The neighbour's, of the buckets that have come."""


class Spreading:
    def __init__(
        self, host: Host, members: Membership, hearing: Hearing, tables: Tables, ways: Ways,
        book: Book,
    ) -> None:  # fmt: skip
        self._host, self._agenda, self._members, self._hearing = host, host.agenda, members, hearing
        self._tables, self._clock, self._ways, self._book = tables, tables.clock, ways, book
        self._covered: dict[int, None] = {}
        """The digests of books that have nothing that this one lacks."""
        self._lacking: dict[int, tuple[int, float]] = {}
        """For each other neighbour: its digest, and since when. The next to pull from is first."""
        self._round: _Round | None = None
        self._stamp, self._hour = 0, -inf
        self._level_in: Spell | None = None
        self._level_at = -inf

    @property
    def digest(self) -> int:
        return self._book.digest if self._book.is_read else _UNREAD

    # What it may say

    def is_level(self) -> bool:
        return self._level_in is self._hearing.spell and self._level_in.lasts(self._agenda.now)

    def is_among_strangers(self) -> bool:
        """Boxes of another protocol may have notices that none can pull."""
        return bool(self._members.of_other_protocol)

    def serves(self) -> bool:
        """As with deposits, never on the word of its disk alone, nor for long without a quorum."""
        return self._agenda.now < self._level_at + SERVE_S

    def is_in_doubt(self) -> bool:
        """Where no box has a notice, a table's own label says all that there is to say."""
        return not self.is_level() and bool(self._lacking or self.digest)

    # The tick

    def hear(self, seat: int, digest: int) -> None:
        if not digest or digest == self._book.digest or digest in self._covered:
            self._lacking.pop(seat, None)
        elif self.is_box(seat) and self._members.seat >= FIRST_LISTED:
            self._lacking[seat] = digest, self._lacking.get(seat, (0, self._agenda.now))[1]

    def is_box(self, seat: int) -> bool:
        """Nobody takes a notice from a phone, though it be a hub."""
        member = self._members.directory.get(seat)
        return member is not None and not member.alias_key

    def tick(self) -> None:
        if not self._book.is_read:
            return
        self._follow_clock()
        self._cover(self._book.digest)
        for seat, (digest, _) in list(self._lacking.items()):
            if digest in self._covered or self._members.link_to(seat) is None:
                del self._lacking[seat]
        self._judge()
        if self._round is not None and self._agenda.now > self._round.asked_at + OVERDUE_S:
            if (seat := self._round.seat) in self._lacking:
                self._lacking[seat] = self._lacking.pop(seat)
            self._round = None
        for seat, (digest, _) in self._lacking.items():
            if self._round is None and digest != _UNREAD:
                self._round = _Round(seat)
                self._pull(self._round)

    def _judge(self) -> None:
        now, spell = self._agenda.now, self._hearing.spell
        behind_since = min([since for _, since in self._lacking.values()], default=inf)
        # By then it has heard from each neighbour, and receipts wait for it.
        settled_at = spell.began_at + SETTLE_S
        is_new = spell.began_at <= self._hearing.born_at + EPOCH_S
        has_caught_up = (is_new or now >= settled_at) and behind_since > min(settled_at, now)
        if now > behind_since + GRACE_S or not self._clock.known:
            self._level_in = None
        elif has_caught_up:
            self._level_in = spell
        if self.is_level():
            self._level_at = spell.heard_at
            if not self._lacking and self._host.settings.kind == "fog":
                self._book.come_through(self._tables.past.annals.loss or 0)

    def _cover(self, digest: int) -> None:
        self._covered[digest] = None
        if len(self._covered) > _REMEMBERED:
            del self._covered[next(iter(self._covered))]

    def _follow_clock(self) -> None:
        """A clock that has run ahead may be put back, and the orders are then pulled again."""
        hour = self._tables.past.reading() // HOUR_S * HOUR_S
        if self._clock.known and hour != self._hour:
            self._hour, self._covered = hour, {}
            if self._book.road_count:
                self._tables.filing.slices.start(self._forgetting())

    def _forgetting(self) -> Iterator[int]:
        for order in self._book.all():
            if order.kept_until <= self._hour:
                self._book.forget(order.number)
                self._book.save()
                self._covered = {}
                yield len(order.roads)
            yield 1

    def _merge(self, order: Order) -> None:
        if order.kept_until > self._hour:
            self._book.merge(order)

    def _is_before(self, order: Order, loss: int) -> bool:
        """One that may still be on its way to the others does not count."""
        age_s = self._tables.past.reading() - order.number // SEATS / 1000
        return order.terms is not None and order.loss < loss and age_s > PATIENCE_S + GRACE_S

    # Pulls

    def _pull(self, round: _Round) -> None:
        self._stamp += 1
        round.stamp, round.asked_at = self._stamp, self._agenda.now
        sums = self._book.sums | round.sums
        self._ways.post(round.seat, PullOrders(round.stamp, sums, self._book.loss))

    def on_pull(self, seat: int, pull: PullOrders) -> None:
        """The newest go first, since they replace whatever makes the older buckets differ."""
        book, room, link = self._book, SLICE, self._ways.link_to(seat)
        if not book.is_read or (link is not None and link.backlog_s > OVERDUE_S):
            return
        differing = sorted(
            [n for n in {*book.sums, *pull.sums} if book.sums.get(n, 0) != pull.sums.get(n, 0)],
            key=book.newest_in,
        )
        reply = Orders(pull.stamp, [], book.loss, None)
        while differing and room > 0:
            orders = book.bucket(bucket := differing.pop())
            if pull.loss > book.loss:
                orders = [one for one in orders if not self._is_before(one, pull.loss)]
            reply.buckets.append((bucket, book.sums.get(bucket, 0), orders))
            room -= sum([2 + len(one.roads) for one in orders])
        reply.digest = None if differing else book.digest
        self._ways.post(seat, reply)

    def on_orders(self, seat: int, reply: Orders) -> None:
        """One that comes late still counts for its orders, or a slow link would bring none."""
        book, round = self._book, self._round
        for _, _, orders in reply.buckets if book.is_read and self.is_box(seat) else ():
            for order in orders:
                self._merge(order)
        if round is None or (round.seat, round.stamp) != (seat, reply.stamp):
            return book.save()
        for bucket, its_sum, orders in reply.buckets:
            round.sums[bucket], theirs = its_sum, {one.number for one in orders}
            for own in book.bucket(bucket) if reply.loss > book.loss else ():
                if own.number not in theirs and self._is_before(own, reply.loss):
                    book.merge(replace(own, terms=None))
        book.save()
        if reply.digest is None:
            return self._pull(round)
        book.come_through(reply.loss)
        self._cover(reply.digest)
        self._lacking.pop(seat, None)
        self._round = None

    # A command's offers

    def on_offer(self, seat: int, offer: Offer) -> None:
        book, order = self._book, offer.order
        if not (book.is_read and self.is_box(seat)):
            return
        book.merge(order)
        book.save()
        highest = max([book.number_of(order.register, road) for road in order.roads], default=0)

        def tell(is_saved: bool = True) -> None:
            self._ways.post(seat, Filed(order.number, is_saved, highest))

        if not book.is_saved:
            tell(False)
        book.once_saved((seat, order.number), tell)
