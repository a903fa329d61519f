"""Which records are of revoked keys. Finding out costs a hash for each revoked key and each zone.

So a hub says with its records which revocations it has checked them against, and so does a disk.
If this hub has had just those, only the keys that were revoked since are hashed.
"""

from hivewise.routing.interface import Host
from hivewise.routing.messages import Record
from hivewise.routing.records import seal_of


class Seals:
    def __init__(self, host: Host) -> None:
        self._revocations = host.wire.revocations
        self._as_of, self.marks = self._revocations.digest(), set(self._revocations.marks())
        self.checksum = self._sum()
        self._in_order = list(self.marks)
        self._counts = {0: 0, self.checksum: len(self._in_order)}
        """For each checksum of this run, how many of those it covers."""
        self._hashed: dict[int, tuple[int, int, set[bytes]]] = {}
        """For each zone, the seals of a stretch of them."""

    def _sum(self) -> int:
        return sum(self.marks) % (1 << 61)

    def follow(self) -> None:
        if (digest := self._revocations.digest()) != self._as_of:
            marks = set(self._revocations.marks())
            self._in_order += marks - self.marks
            self._as_of, self.marks = digest, marks
            self.checksum = self._sum()
            self._counts[self.checksum] = len(self._in_order)

    def is_revoked(self, record: Record, checked_by: int) -> bool:
        marks, zone = self._in_order, record.zone
        first = self._counts.get(checked_by, 0)
        if first == len(marks):
            return False
        start, end, seals = self._hashed.get(zone) or (first, first, set[bytes]())
        seals.update([seal_of(mark, zone) for mark in marks[first:start] + marks[end:]])
        self._hashed[zone] = min(first, start), len(marks), seals
        return record.seal in seals
