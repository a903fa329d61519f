"""The notices that a box has. Each road has the order with the highest number.

Merging is all that changes a book, in any order and any number of times, so an old disk can only
lack something. An order that has ended stays as it is, and is deleted a month after it was given.
"""

from collections.abc import Callable, Iterable, Iterator
from functools import partial
from hashlib import blake2s
from typing import Final

from msgspec.structs import replace

from hivewise.routing import saved
from hivewise.routing.greetings import encode
from hivewise.routing.hub.messages import Order
from hivewise.routing.interface import NOTICE_ROWS, Shelf

BUCKETS: Final = 512
"""With more, a pull from a full book would be longer. With fewer, its reply would."""
_LOSS: Final = NOTICE_ROWS


def _hash(value: object) -> int:
    return int.from_bytes(blake2s(repr(value).encode(), digest_size=7).digest())


def _sum_of(order: Order | None) -> int:
    return 0 if order is None else _hash((order.number, not order.terms, sorted(order.roads)))


def _bucket_of(number: int) -> int:
    """By the number, so that one command's roads are all in one."""
    return _hash(number) % BUCKETS


def _key_of(number: int) -> bytes:
    return NOTICE_ROWS + number.to_bytes(8)


class Book:
    def __init__(self, shelf: Shelf) -> None:
        self._shelf = shelf
        self._orders: dict[int, Order] = {}
        self._buckets: dict[int, dict[int, int]] = {}
        """The sum of each order in each."""
        self._numbers: dict[str, dict[int, int]] = {}
        """By register and road."""
        self.sums: dict[int, int] = {}
        self.highest = self._sum = 0
        self.loss = 0
        """The latest word of lost disks that it has come through."""
        self.is_read = False
        self.on_change: Callable[[Order, list[int]], None] = lambda order, roads: None
        self._unsaved: set[int] = set()
        self._writes = self._saves = 0
        self._waiting: dict[object, tuple[int, Callable[[], None]]] = {}

    @property
    def digest(self) -> int:
        """It is 0 in a network that has had no notice and no loss."""
        return self._sum ^ (self.loss and _hash(self.loss))

    @property
    def road_count(self) -> int:
        return sum(map(len, self._numbers.values()))

    def all(self) -> list[Order]:
        return list(self._orders.values())

    def bucket(self, bucket: int) -> list[Order]:
        return [self._orders[number] for number in self._buckets.get(bucket, ())]

    def newest_in(self, bucket: int) -> int:
        return max(self._buckets.get(bucket, ()), default=0)

    def number_of(self, register: str, road: int) -> int:
        return self._numbers[register].get(road, 0) if register in self._numbers else 0

    def order_of(self, register: str, road: int) -> Order | None:
        return self._orders.get(self.number_of(register, road))

    # Changes. Call `save` after them.

    def merge(self, order: Order) -> None:
        """Of two with one number, a clearing wins."""
        number, numbers = order.number, self._numbers.setdefault(order.register, {})
        won = {road: spot for road, spot in order.roads.items() if numbers.get(road, 0) < number}
        held = self._orders.get(number)
        is_cleared = held is not None and held.terms is not None and order.terms is None
        if not (won or is_cleared):
            return
        for loser in [self._orders[n] for n in {numbers[road] for road in won if road in numbers}]:
            left = {road: spot for road, spot in loser.roads.items() if road not in won}
            self._put(loser.number, replace(loser, roads=left) if left else None)
        if held is not None:
            order = replace(order if is_cleared else held, roads=held.roads | won)
        else:
            order = replace(order, roads=won)
        numbers.update(dict.fromkeys(won, number))
        self._put(number, order)
        self.highest = max(self.highest, number)
        self.on_change(order, list(order.roads if is_cleared else won))

    def forget(self, number: int) -> None:
        if (order := self._orders.get(number)) is not None:
            for road in order.roads:
                del self._numbers[order.register][road]
            self._put(number, None)

    def _put(self, number: int, order: Order | None) -> None:
        bucket, new = _bucket_of(number), _sum_of(order)
        sums = self._buckets.setdefault(bucket, {})
        change = sums.pop(number, 0) ^ new
        self._sum, self.sums[bucket] = self._sum ^ change, self.sums.get(bucket, 0) ^ change
        self._unsaved.add(number)
        if order is None:
            del self._orders[number]
        else:
            self._orders[number], sums[number] = order, new
        if not sums:
            del self._buckets[bucket], self.sums[bucket]

    def come_through(self, loss: int) -> None:
        if loss > self.loss:
            self.loss = loss
            self.save()
            self._write({_LOSS: encode(loss)})

    # The disk

    def reading(self, rows: dict[bytes, bytes], former: Iterable[Order]) -> Iterator[int]:
        """Its own rows, and then orders that are saved elsewhere."""
        self.loss = saved.read(rows.pop(_LOSS, b""), int) or 0
        while rows:
            if (order := saved.read(rows.popitem()[1], Order)) is not None:
                self.merge(order)
                self._unsaved.discard(order.number)
                if self._orders.get(order.number) != order:
                    self._unsaved.add(order.number)
                yield 4 + len(order.roads)
        for order in former:
            self.merge(order)
            self.save()
            yield 10
        self.save()
        self.is_read = True

    def save(self) -> None:
        """In one write, so a disk never loses an order without gaining the one that replaced it."""
        numbers, self._unsaved, orders = self._unsaved, set(), self._orders
        if numbers:
            self._write({_key_of(n): encode(orders[n]) if n in orders else None for n in numbers})

    def _write(self, changes: dict[bytes, bytes | None]) -> None:
        self._writes += 1
        self._shelf.write(changes, partial(self._saved, self._writes))

    @property
    def is_saved(self) -> bool:
        return self._saves == self._writes

    def once_saved(self, name: object, action: Callable[[], None]) -> None:
        """A second of the same name is dropped, or a full disk would gather every repeat."""
        if self.is_saved:
            action()
        else:
            self._waiting.setdefault(name, (self._writes, action))

    def _saved(self, writes: int) -> None:
        self._saves = writes
        for name in [name for name, one in self._waiting.items() if one[0] <= writes]:
            self._waiting.pop(name)[1]()
