"""The notices that an operator gives at this box, until they have their receipts.

A road has one record for its notice, whichever box writes it. Keepers store, merge and end that as
they do any record, and the higher number wins. To clear a notice is to write a record with none.
journal/notices.md has the other designs.
"""

from collections.abc import Mapping
from typing import Final

from hivewise.model.notices import LONGEST_NOTICE_S, PATIENCE_S, RoadNotice
from hivewise.routing.clock import Clock
from hivewise.routing.greetings import SEATS, in_ms
from hivewise.routing.hub.entry.errands import Errands
from hivewise.routing.interface import Host
from hivewise.routing.messages import LEVEL, Deposit, Leased, Receipt, Record
from hivewise.routing.params import OVERDUE_S, RETRY_S
from hivewise.routing.records import notice_name

_HIGHEST: Final = 1 << 61
"""No clock gives a higher number, and to outbid one could leave the wire's range."""


class _Unsafe:
    def __init__(self, zone: int, notice: RoadNotice | None, ends_at: float, now: float) -> None:
        self.zone, self.notice, self.ends_at, self.began_at = zone, notice, ends_at, now
        self.number, self.send_at = 0, now
        """The number is 0 until it is sent, and again once it is outbid."""
        self.callers: list[set[int]] = []


class Noticing:
    def __init__(self, host: Host, seat: int, clock: Clock, errands: Errands) -> None:
        self._host, self._agenda = host, host.agenda
        self._seat, self._clock, self._errands = seat, clock, errands
        self._unsafe: dict[int, _Unsafe] = {}
        """By segment."""
        self._stamp = 0

    def give(self, notices: Mapping[int, RoadNotice | None], lasts_s: float) -> set[int]:
        """Returns the segments, and takes each out of that set when it has its receipt."""
        now, waiting = self._agenda.now, set(notices)
        for segment, notice in notices.items():
            one = _Unsafe(self._host.city.zone_of[segment], notice, now + lasts_s, now)
            old, self._unsafe[segment] = self._unsafe.get(segment), one
            one.callers = [waiting, *(old.callers if old else ())]
        self.tick()
        return waiting

    def tick(self) -> None:
        now, records = self._agenda.now, list[Leased]()
        for segment, one in list(self._unsafe.items()):
            if now > one.began_at + PATIENCE_S:
                del self._unsafe[segment]
            elif now >= one.send_at and self._clock.known:
                one.number, one.send_at = one.number or self._next_number(), now + OVERDUE_S
                records.append((self._record(segment, one), in_ms(LONGEST_NOTICE_S)))
        if records:
            zones = [record.zone for record, _ in records]
            self._errands.admit(Deposit(LEVEL, records, news=zones, more=True), None)

    def _next_number(self) -> int:
        """By the hubs' clock, so the later wins even if the two boxes share no keeper in reach."""
        self._stamp = max(self._stamp + 1, int(1000 * (self._agenda.now + self._clock.ahead_s)))
        return self._stamp * SEATS + self._seat

    def _record(self, segment: int, one: _Unsafe) -> Record:
        """All are kept equally long, so each outlasts whatever an old disk may bring back."""
        lasts_s = 0.0 if one.notice is None else one.ends_at - self._agenda.now
        after_ms, notice = (
            (in_ms(LONGEST_NOTICE_S - lasts_s), one.notice) if lasts_s > 0 else (0, None)
        )
        name = notice_name(segment)
        return Record(one.zone, name, b"", one.number, after_ms=after_ms, notice=notice)

    def on_receipts(self, receipts: list[Receipt]) -> None:
        told = {(one.zone, one.number): one for one in receipts if one.safe or one.highest}
        for segment, one in list(self._unsafe.items()) if told else ():
            receipt = told.get((one.zone, one.number))
            if receipt is not None and receipt.safe:
                for waiting in self._unsafe.pop(segment).callers:
                    waiting.discard(segment)
            elif receipt is not None and receipt.highest < _HIGHEST:
                # The pause is uneven, or two boxes could outbid each other for ever.
                one.number, one.send_at = 0, self._agenda.now + RETRY_S * self._host.random.random()
                self._stamp = max(self._stamp, receipt.highest // SEATS)
