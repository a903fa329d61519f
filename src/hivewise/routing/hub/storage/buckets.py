"""A table's records, in buckets by a hash of the device. That hash is the record's *spot*.

Each bucket has a digest, so two keepers can find where they differ without naming every record.
It also has the time at which its first record is due, which spares each record a timer.
"""

from array import array
from collections.abc import Iterator
from heapq import heappop, heappush
from itertools import chain
from math import inf
from typing import Final

from hivewise.routing.hub.storage.held import SPOT_BITS, Held, hide, spot_of

_FULL: Final = 32
"""With so many records in each, on average, every bucket is split in two."""
_MOST_BITS: Final = 12
_DIGEST_BYTES: Final = 8


class Buckets:
    def __init__(self) -> None:
        self._bits = self.count = 0
        self._helds: list[list[Held]] = []
        self._tags: list[bytearray] = []
        """A byte of each of those records' spots, so that a search visits few of them."""
        self._digests: list[int] = []
        self._due_at: list[float] = []
        self._due: list[tuple[float, int]] = []
        """A heap of those times. It may have later entries too."""
        self._deal([])

    def _deal(self, helds: list[Held]) -> None:
        count, self.count = 1 << self._bits, 0
        self._helds, self._digests = [[] for _ in range(count)], [0] * count
        self._tags = [bytearray() for _ in range(count)]
        self._due_at, self._due = [inf] * count, []
        for bucket in self._helds:
            hide(bucket)
        for held in helds:
            self.add(held)

    def _place(self, held: Held) -> int:
        return held.spot >> SPOT_BITS - self._bits

    def find(self, node: str) -> Held | None:
        spot = spot_of(node)
        place = spot >> SPOT_BITS - self._bits
        tags, at = self._tags[place], -1
        while (at := tags.find(spot & 0xFF, at + 1)) >= 0:
            if self._helds[place][at].node == node:
                return self._helds[place][at]
        return None

    def all(self) -> list[Held]:
        return list(chain.from_iterable(self._helds))

    def add(self, held: Held) -> None:
        if self.count >= _FULL << self._bits and self._bits < _MOST_BITS:
            self._bits += 1
            self._deal(self.all())
        place, self.count = self._place(held), self.count + 1
        self._helds[place].append(held)
        self._tags[place].append(held.spot & 0xFF)
        self._digests[place] ^= held.mark
        self._look_again(place, held.due_at)

    def remove(self, held: Held) -> None:
        """Before the record changes."""
        place, self.count = self._place(held), self.count - 1
        at = self._helds[place].index(held)
        del self._helds[place][at], self._tags[place][at]
        self._digests[place] ^= held.mark

    # Time

    def _look_again(self, place: int, at: float) -> None:
        if at < self._due_at[place]:
            self._due_at[place] = at
            heappush(self._due, (at, place))

    def is_due(self, now: float) -> bool:
        return bool(self._due) and self._due[0][0] <= now

    def next_due(self, now: float) -> Held | None:
        """Call it while `is_due`. It gives the same record again until that has been changed."""
        at, place = self._due[0]
        soonest = inf
        if at == self._due_at[place]:
            for held in self._helds[place]:
                if held.due_at <= now:
                    return held
                soonest = min(soonest, held.due_at)
            self._due_at[place] = inf
        heappop(self._due)
        self._look_again(place, soonest)
        return None

    # Digests

    def digests(self) -> bytes:
        return array("Q", self._digests).tobytes() if self.count else b""

    def differing(self, digests: bytes, first_spot: int) -> Iterator[Held]:
        """Its records from that spot on, in order, but for buckets that have those digests."""
        count = len(digests) // _DIGEST_BYTES
        is_sound = count.bit_count() == 1 and len(digests) == count * _DIGEST_BYTES
        theirs = array("Q", digests).tolist() if is_sound else [-1]
        bits = min(self._bits, len(theirs).bit_length() - 1)
        mine, theirs = _folded(self._digests, bits), _folded(theirs, bits)
        for place in range(first_spot >> SPOT_BITS - self._bits, len(self._helds)):
            if mine[place >> self._bits - bits] != theirs[place >> self._bits - bits]:
                for held in sorted(self._helds[place], key=lambda held: held.spot):
                    if held.spot >= first_spot:
                        yield held


def _folded(digests: list[int], bits: int) -> list[int]:
    """As they would be with fewer buckets."""
    while len(digests) > 1 << bits:
        digests = [digests[n] ^ digests[n + 1] for n in range(0, len(digests), 2)]
    return digests
