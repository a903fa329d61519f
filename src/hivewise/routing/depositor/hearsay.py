"""The changes that phones told this one while it stood in as a hub, which it owes to the boxes.

Those phones may be asleep when a box is back, and their deposits must not outlive the change.
hub/entry/hearsay.py has the keepers' part.
"""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.routing.depositor.send_queue import BATCH_BYTES, REFRESH_S
from hivewise.routing.greetings import in_ms
from hivewise.routing.messages import Hearsay, Leased, Record
from hivewise.routing.records import size_of
from hivewise.routing.rpc.neighbour import Neighbour

MOST_BYTES: Final = 2 << 20
"""Beyond that the oldest are left to their own phones."""
_SOONEST_S: Final = 1.0
_PATIENCE: Final = 8
"""It repeats them after so small a part of the time for which they have gone unheeded."""


class Retelling:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda, self._bytes = agenda, 0
        self._records: dict[tuple[int, str], tuple[Record, float]] = {}
        """Each with when all that it replaces will have lapsed. The next to be told is first."""
        self._told: list[Neighbour] = []
        self._since = self._due_at = -inf

    def add(self, record: Record, left_s: float) -> None:
        old = self._records.get(key := (record.zone, record.node))
        if old is None or old[0].number < record.number:
            self._forget(key)
            self._records[key] = record, self._agenda.now + left_s
            self._bytes += size_of(record)
        while self._bytes > MOST_BYTES:
            self._forget(next(iter(self._records)))

    def _forget(self, key: tuple[int, str]) -> None:
        if key in self._records:
            self._bytes -= size_of(self._records.pop(key)[0])

    def run(self, entries: list[Neighbour]) -> float:
        """Returns when to go on."""
        now, boxes = self._agenda.now, [link for link in entries if link.session.role == "fog"]
        if not (boxes and self._records):
            return inf
        if boxes != self._told:
            self._told, self._since, self._due_at = boxes, now, now
        if now >= self._due_at:
            self._due_at = now + min(max((now - self._since) / _PATIENCE, _SOONEST_S), REFRESH_S)
            batch = self._next_batch()
            for link in [link for link in boxes if batch and not link.backlog_bytes]:
                link.send(Hearsay(batch))
        return self._due_at

    def _next_batch(self) -> list[Leased]:
        room, batch = BATCH_BYTES, list[Leased]()
        while room > 0 and len(batch) < len(self._records):
            record, until = self._records[key := next(iter(self._records))]
            if until > self._agenda.now:
                self._records[key] = self._records.pop(key)
                batch.append((record, in_ms(until - self._agenda.now)))
                room -= size_of(record)
            else:
                self._forget(key)
        return batch

    def on_heeded(self, link: Neighbour, hearsay: Hearsay) -> None:
        for zone, node, number in hearsay.heeded if link in self._told else ():
            if (one := self._records.get((zone, node))) is not None and one[0].number <= number:
                self._forget((zone, node))
                self._since = self._agenda.now
