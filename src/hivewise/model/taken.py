"""The turns that a rider's journeys have taken, by which the hiding of an end follows them."""

from array import array
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from itertools import chain


class Taken:
    """It never changes. A later leg may join an hour's legs anew, so turns are kept by the hour."""

    def __init__(self) -> None:
        self.next_to: Mapping[int, set[int]] = {}
        """The roads that came just before or after each. It stays the same object while equal."""
        self._by_hour: dict[int, bytes] = {}
        self._hours_with = Counter[tuple[int, int]]()

    def up_to_a_fork(self, before: int, first: int) -> list[int]:
        """The roads from `first` on, to where the rider's routes end, part or meet."""
        seen, way = {before, first}, [first]
        while len(onward := self.next_to[way[-1]] - seen) == 1:
            seen |= onward
            way += onward
        return way

    def with_hours(self, turns: Mapping[int, Collection[tuple[int, int]]]) -> "Taken":
        after = Taken()
        after._by_hour, after._hours_with = dict(self._by_hour), self._hours_with.copy()
        for hour, some in turns.items():
            old = array("q", self._by_hour.get(hour, b""))
            after._by_hour[hour] = array("q", chain.from_iterable(some)).tobytes()
            after._hours_with.update(some)
            for turn in zip(old[::2], old[1::2], strict=True):
                after._hours_with[turn] -= 1
                if not after._hours_with[turn]:
                    del after._hours_with[turn]
        after.next_to = self.next_to
        if after._hours_with.keys() != self._hours_with.keys():
            next_to: defaultdict[int, set[int]] = defaultdict(set)
            for one, other in after._hours_with:
                next_to[one].add(other)
                next_to[other].add(one)
            after.next_to = dict(next_to)
        return after
