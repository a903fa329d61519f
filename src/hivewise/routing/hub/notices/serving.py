"""What a reply says of its road's notice. Ends, splits and joins are worked out on reading.

It goes by how things stood at the last tick, so that a zone's cached replies end with any change.
"""

from collections.abc import Iterator
from math import inf
from typing import TypeAlias

from msgspec.structs import replace

from hivewise.model.context import SLOT_BITS, SLOT_MASK, SLOTS_A_MODE, Context
from hivewise.model.notices import RoadNotice
from hivewise.routing.hub.messages import Order
from hivewise.routing.hub.notices.book import Book
from hivewise.routing.hub.notices.roads import is_covered, roads_now
from hivewise.routing.hub.notices.spreading import Spreading
from hivewise.routing.hub.replica.zones import Tables
from hivewise.routing.interface import Host
from hivewise.routing.labels import label
from hivewise.routing.messages import Reply

_Name: TypeAlias = tuple[str, int]
"""A register, and a road's id in it."""


class Notices:
    def __init__(self, host: Host, tables: Tables, book: Book, spreading: Spreading) -> None:
        self._host, self._tables, self._book, self._spreading = host, tables, book, spreading
        self._forebears: dict[int, dict[_Name, list[int]]] = {}
        """For a road of this map: the others that it is, or was part of, with all they became."""
        self._map, self._tracing = host.city.digest, 0
        self._serves, self._is_in_doubt = False, False
        self._reading, self._era, self._wall = -inf, 0, 0.0
        self._ends_at: dict[int, float] = {}
        """By zone: when the first of the notices in its cached replies ends."""
        book.on_change = self._note

    # Reading

    def add_to(self, reply: Reply, context: Context, zone: int) -> None:
        """The reason `notice` is for apps that know of none, and would show the usual time."""
        if self._is_in_doubt:
            label(reply)
        road, mode = context >> SLOT_BITS, (context & SLOT_MASK) // SLOTS_A_MODE
        if self._serves and (orders := self._in_force(road)):
            self._ends_at[zone] = min([self._ends_at.get(zone, inf), *map(self._end_of, orders)])
            if (notice := _worst(orders, road, mode)) is not None:
                reply.notice, reply.reason = notice, reply.reason or "notice"

    def of(self, road: int, mode: int) -> RoadNotice | None:
        return _worst(self._in_force(road), road, mode) if self._serves else None

    def is_sure(self) -> bool:
        """Whether it has every notice that has had a receipt."""
        has_all = self._spreading.is_level() and not self._spreading.is_among_strangers()
        return self._serves and has_all and not self._is_in_doubt

    def listing(self) -> Iterator[list[RoadNotice]]:
        """Those in force, order by order. One on a road that the map lacks has no effect."""
        for order in self._book.all() if self._serves else ():
            found, city = list[RoadNotice](), self._host.city
            if (terms := order.terms) is not None and self._reading < self._end_of(order):
                its = [roads_now(city, order.register, *one) for one in order.roads.items()]
                for road in {road for some in its for road in some if road in city.zone_of}:
                    if any(one.number == order.number for one in self._in_force(road)):
                        found.append(replace(terms, segment=road))
            yield found

    def _in_force(self, road: int) -> list[Order]:
        """A later order for a road replaces those of the roads that it came from. An id can come
        back, so later orders for all of those replace its own too.
        """
        book, own = self._book, self._book.order_of(self._host.city.register, road)
        found = [] if own is None else [own]
        if road in self._forebears:
            latest, earlier = {road: 0 if own is None else own.number}, []
            for name, became in self._forebears[road].items():
                if (order := book.order_of(name[0], name[1])) is not None:
                    latest[became[0]] = max(latest.get(became[0], 0), order.number)
                    earlier.append((order, became))
            later = [its[0] for order, its in earlier if own and order.number > own.number]
            if later and is_covered(self._host.city, road, later):
                found = []
            for order, became in earlier:
                if all(latest.get(heir, 0) <= order.number for heir in became):
                    found.append(order)
        return [one for one in found if one.terms and self._reading < self._end_of(one)]

    def _end_of(self, order: Order) -> float:
        """If the clock that dated it has since been overruled, only the operator's time is left."""
        if order.era > self._era and order.terms is not None:
            return self._reading + order.terms.until - self._wall
        return order.ends_at

    # Changes

    def _note(self, order: Order, roads: list[int]) -> None:
        city, zones = self._host.city, set[int]()
        for road in roads:
            became = roads_now(city, order.register, road, order.roads[road])
            for heir in became:
                if (order.register, road) != (city.register, heir):
                    self._forebears.setdefault(heir, {})[order.register, road] = became
                zones.add(city.zone_of.get(heir, -1))
        self._end_replies(list(zones))

    def _tracing_all(self) -> Iterator[int]:
        for order in self._book.all():
            self._note(order, list(order.roads))
            yield 2 * len(order.roads)
        self._tracing -= 1

    def tick(self) -> None:
        host, tables, spreading = self._host, self._tables, self._spreading
        if host.city.digest != self._map:
            self._map = host.city.digest
            if self._book.road_count:
                self._forebears, self._tracing = {}, self._tracing + 1
                tables.filing.slices.start(self._tracing_all())
        before, last = (self._serves, self._is_in_doubt, self._era), self._reading
        self._serves = spreading.serves()
        self._is_in_doubt = spreading.is_in_doubt() or self._tracing > 0
        self._reading, self._era, self._wall = tables.past.reading(), tables.clock.era, host.wall()
        is_same = before == (self._serves, self._is_in_doubt, self._era) and last <= self._reading
        if not is_same and (self._book.road_count or before[1] != self._is_in_doubt):
            self._end_replies(list(tables.all))
        self._end_replies([zone for zone, at in self._ends_at.items() if at <= self._reading])

    def _end_replies(self, zones: list[int]) -> None:
        for zone in zones:
            self._ends_at.pop(zone, None)
            if (table := self._tables.all.get(zone)) is not None:
                table.next_generation()


def _worst(orders: list[Order], road: int, mode: int) -> RoadNotice | None:
    """A road that was joined from several is closed if any of them is."""
    terms = [one.terms for one in orders if one.terms is not None and one.terms.modes >> mode & 1]
    worst = max(terms, key=lambda one: (one.factor or inf, one.until, one.node), default=None)
    return None if worst is None else replace(worst, segment=road)
