"""When each of a device's records is sent, and in what order.

Only so many bytes are under way at once, so what cannot go yet waits here, where a withdrawal can
overtake it. Each repeat waits longer than the last, but for one batch's worth while the hubs are
calm: a receipt is due within the grace of a fault's end. No call goes over all the records.
"""

from heapq import heapify, heappop, heappush
from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.link import Link
from hivewise.routing.records import HELD_S, LEAST_SHARE, LIVE_S

# A record's rank. The lowest goes first.
TAKES_BACK: Final = 0
REPLACES: Final = 1
ADDS: Final = 2
RENEWS: Final = 3

BATCH_BYTES: Final = 32_000
"""The most that is sent at once."""
_UNMEASURED_BYTES: Final = 8_000
"""A link is given what it carries in a second, or this much while its replies are prompt."""
_QUEUED_S: Final = 1.0
_WINDOW_BYTES: Final = 3 * BATCH_BYTES
"""Sent, and not yet with the keepers. Each rank may exceed the next by a third of that."""
_LEAST_WINDOW_BYTES: Final = 1000
"""The same for repeats, once strained hubs have left one unanswered. Each answer widens it."""
RESEND_S: Final = HELD_S - 1.0
"""Until then the entry has the record, and gives it to any keeper that returns."""
_APART_S: Final = 30.0
"""Between resends on a side that can give no receipt, once its keepers have the record."""
REFRESH_S: Final = 55.0
"""Between renewals of live offers, and of deposits where no keeper's table is whole."""


def room_on(link: Link) -> int:
    """For the next batch. A withdrawal cannot overtake what is on a link, so that is kept short."""
    least = _UNMEASURED_BYTES if link.resend_s < _QUEUED_S else _UNMEASURED_BYTES // 4
    allowed = max(least, int(2 * link.crossed_bytes))
    room = min(allowed - link.flight_bytes - link.backlog_bytes, BATCH_BYTES)
    is_enough = room >= min(least // 2, _UNMEASURED_BYTES // 4)  # or batches would be tiny
    return room if is_enough and link.backlog_bytes <= _UNMEASURED_BYTES else 0


class Turn:
    """One zone's place in the queue."""

    def __init__(self, zone: int, share: float, stagger: float) -> None:
        self.zone, self.share = zone, share
        self.stagger = stagger
        """From 1 to 2. Records that went to strained hubs in one wave are not repeated in one."""
        self.rank, self.changed_at = RENEWS, 0.0
        self.sent_at = self.due_at = -inf
        self.wanted_at = inf
        """When it is to be sent for its side's sake, whatever receipt comes."""
        self.spread = self.safe = False
        """Whether the latest record has reached the keepers of one side, and has a receipt."""
        self.repeats = 0
        """How often it has been sent since it last changed or had a receipt."""
        self.holds = 0
        """How many things must be done before it may be sent."""
        self.ticket, self.wakes_at = 0, inf
        """Which item of the heaps stands for it, and for when. That is -inf if it is ready."""

    def is_routine(self) -> bool:
        """Whether it has a receipt or can get none on this side, and no keeper needs it sooner."""
        rested = self.due_at >= self.sent_at + _APART_S
        return self.spread and rested and self.wanted_at >= self.sent_at + REFRESH_S


class Pacer:
    def __init__(self, agenda: Agenda, is_box: bool) -> None:
        self._agenda, self._is_box = agenda, is_box
        self.strained_at = -inf
        """After the hubs were strained, records that are no news are repeated less often."""
        self.lasts_long = False
        """Whether the records are deposits that can well wait for that."""
        self._waiting: list[tuple[float, int, Turn]] = []
        self._ready: list[tuple[tuple[int, float, int], int, Turn]] = []
        self._tickets, self._tidy_at = 0, 0
        self._flight: dict[Turn, int] = {}
        """The size of each record that is under way, the oldest first."""
        self._flying, self._window = 0, _WINDOW_BYTES
        self._prompt_until = -inf
        """How far ahead the allowance for prompt repeats is spent."""

    # What is due

    def due_at(self) -> float:
        """When `take` may next return a turn."""
        self._wake()
        if (turn := self._first()) is not None and self._has_room_for(turn):
            return -inf
        at = self._waiting[0][0] if self._waiting else inf
        return at if turn is None else min(at, next(iter(self._flight)).sent_at + RESEND_S)

    def take(self) -> Turn | None:
        """The most urgent that may go now. It must then be `sent`, or held."""
        self._wake()
        turn = self._first()
        if turn is None or not self._has_room_for(turn):
            return None
        turn.ticket, turn.wakes_at = 0, inf
        return turn

    def _first(self) -> Turn | None:
        ready = self._ready
        while ready and ready[0][1] != ready[0][2].ticket:
            heappop(ready)
        return ready[0][2] if ready else None

    def _has_room_for(self, turn: Turn) -> bool:
        is_news = turn.rank == TAKES_BACK or (turn.rank < RENEWS and not turn.repeats)
        room = (_WINDOW_BYTES if is_news else self._window) * (6 - turn.rank) // 3
        while self._flying >= room:
            oldest = next(iter(self._flight))
            if self._agenda.now < oldest.sent_at + RESEND_S:
                return False
            self._land(oldest)
        return True

    def _wake(self) -> None:
        now, waiting = self._agenda.now, self._waiting
        while waiting and (waiting[0][0] <= now or waiting[0][1] != waiting[0][2].ticket):
            _, ticket, turn = heappop(waiting)
            if ticket == turn.ticket:
                self._place(turn)

    def _place(self, turn: Turn) -> None:
        """After any change in its times."""
        now, at = self._agenda.now, inf if turn.holds else min(turn.due_at, turn.wanted_at)
        if at <= now:
            at = self._spared_until(turn)
        if at <= now:
            at = -inf
        if at == turn.wakes_at:
            return
        self._tickets += 1
        turn.ticket, turn.wakes_at = self._tickets, at
        if at == -inf and (turn.spread or turn.rank == RENEWS):
            heappush(self._ready, ((RENEWS, turn.sent_at, turn.zone), turn.ticket, turn))
        elif at == -inf:  # the latest change first, so that an erase overtakes a long import
            heappush(self._ready, ((turn.rank, -turn.changed_at, turn.zone), turn.ticket, turn))
        elif at < inf:
            heappush(self._waiting, (at, turn.ticket, turn))
        if len(self._waiting) + len(self._ready) > self._tidy_at:
            self._waiting = [one for one in self._waiting if one[1] == one[2].ticket]
            self._ready = [each for each in self._ready if each[1] == each[2].ticket]
            heapify(self._waiting)
            heapify(self._ready)
            self._tidy_at = 2 * (len(self._waiting) + len(self._ready)) + 16

    def _spared_until(self, turn: Turn) -> float:
        wait_s = -inf
        if turn.rank == RENEWS and self._is_box and turn.is_routine():
            # As late as leaves it the time for a receipt that any record has.
            wait_s = REFRESH_S + (turn.share - LEAST_SHARE) * LIVE_S
        elif turn.rank == RENEWS and self.lasts_long and not turn.safe:
            wait_s = REFRESH_S * (turn.stagger + turn.spread / 2)
            is_needed = turn.wanted_at <= turn.sent_at + RESEND_S  # a keeper may have no answer
            # All phones saw the strain end together, so they must not all go on together.
            calm_s = (RESEND_S if is_needed else REFRESH_S) * turn.stagger / 2
            return min(turn.sent_at + wait_s, self.strained_at + calm_s)
        return min(turn.sent_at + wait_s, self.strained_at + REFRESH_S)

    # What happens to a record

    def hold(self, turn: Turn) -> None:
        turn.holds += 1
        self._place(turn)

    def release(self, turn: Turn) -> None:
        turn.holds -= 1
        self._place(turn)

    def changed(self, turn: Turn, rank: int) -> None:
        turn.rank, turn.repeats, turn.wakes_at = min(turn.rank, rank), 0, inf
        turn.spread = turn.safe = False
        self.put_off(turn, -inf)

    def sent(self, turn: Turn, size: int) -> None:
        self._land(turn)
        self._flight[turn] = size
        self._flying += size
        now, wait_s = self._agenda.now, RESEND_S
        if turn.repeats and not turn.spread and now < self.strained_at + RESEND_S:
            self._window = _LEAST_WINDOW_BYTES
        if turn.repeats and not self._may_repeat_promptly(size):
            wait_s *= turn.stagger * (1 << min(turn.repeats, 3))
        turn.sent_at, turn.wanted_at, turn.repeats = now, inf, turn.repeats + 1
        turn.spread = turn.safe = False
        self.put_off(turn, turn.sent_at + min(wait_s + size // BATCH_BYTES, REFRESH_S))

    def _may_repeat_promptly(self, size: int) -> bool:
        now = self._agenda.now
        if now < self.strained_at + REFRESH_S or self._prompt_until >= now + RESEND_S:
            return False
        self._prompt_until = max(self._prompt_until, now) + RESEND_S * size / BATCH_BYTES
        return True

    def was_spread(self, turn: Turn, is_apart: bool) -> None:
        """`is_apart` is whether that was on a side that can give no receipt."""
        turn.spread = True
        self._widen(turn)
        self.put_off(turn, turn.sent_at + _APART_S if is_apart else turn.due_at)

    def was_refused(self, turn: Turn, wait_s: float) -> None:
        self._land(turn)
        self.put_off(turn, turn.sent_at + wait_s)

    def was_receipted(self, turn: Turn, renew_at: float) -> None:
        turn.spread, turn.safe, turn.rank, turn.repeats = True, True, RENEWS, 0
        self._widen(turn)
        self.put_off(turn, renew_at)

    def put_off(self, turn: Turn, due_at: float) -> None:
        turn.due_at = due_at
        self._place(turn)

    def repeat_within(self, turn: Turn, gap_s: float) -> None:
        """If it has no receipt by then. Strained hubs come and go too often to mean anything."""
        is_strained = self._agenda.now < self.strained_at + RESEND_S
        if not (turn.safe or (is_strained and gap_s >= RESEND_S and not turn.spread)):
            self.put_off(turn, min(turn.due_at, turn.sent_at + gap_s))

    def want_within(self, turn: Turn, gap_s: float) -> None:
        turn.wanted_at = min(turn.wanted_at, turn.sent_at + gap_s)
        self._place(turn)

    def want_with_back_off(self, turn: Turn, gap_s: float) -> None:
        """A new number undoes what keepers have confirmed, so a receipt needs a pause between."""
        self.want_within(turn, gap_s * min(max(turn.repeats, 1), 3))

    def start_over(self) -> None:
        """What is under way went to another entry."""
        self._flight, self._flying = {}, 0

    def _widen(self, turn: Turn) -> None:
        size, is_calm = self._flight.get(turn, 0), self._agenda.now >= self.strained_at + RESEND_S
        self._window = min(self._window + (_WINDOW_BYTES if is_calm else size // 4), _WINDOW_BYTES)
        self._land(turn)

    def _land(self, turn: Turn) -> None:
        self._flying -= self._flight.pop(turn, 0)
