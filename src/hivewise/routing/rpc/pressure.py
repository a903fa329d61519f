"""How much this node does for others, when it must say that it is busy, and how repair backs off.

A box that is short of processor time drops new questions unread, in its short buffer. One that is
past its capacity refuses them. Either way it tells phones how far apart to keep their questions.
"""

from math import ceil, exp, inf, log
from random import Random
from typing import Final

from hivewise.links.agenda import BEHIND_S, Agenda
from hivewise.links.link import Link
from hivewise.links.wire import Wire
from hivewise.routing.params import EPOCH_S, OVERDUE_S, RETRY_S, SEARCH_S

_SLICES: Final = 21
_SLICE_S: Final = 0.05
"""Together, a second and the slice that is under way."""
_SMOOTHING: Final = 0.15
_BUSY_OVER_S: Final = 3.0
_FLOODED: Final = 120
_NO_LIMIT: Final = 1 << 40
_REVIEW_S: Final = 0.1
_LASTING_S: Final = 0.35
"""A surplus that ends sooner was a burst or a stall, and paces nobody."""
_CROWDED_S: Final = 1.5
"""Pacing ends this long after the last surplus."""
_HEARD_S: Final = 3.0
"""A phone keeps to a gap for this long, unless it is told of another. It checks in more often."""
_SURPLUS: Final = 0.03
_GAIN: Final = 2.0
"""The gap is steered to this share of surplus, by so many times the error each second."""
_LONGEST_GAP_S: Final = 1.0
_BAD_SECONDS: Final = 3
_SILENT_GAP_S: Final = 0.25
"""A phone keeps this gap once most of its questions have gone unanswered for so many seconds."""
_OVERLOAD_S: Final = 10.0
"""Questions may still time out for this long after a phone last heard of a crowd."""
STRAINED: Final = 65
"""From this load a hub is spared second tries, and hands phones to hubs that have more room."""
_RELIEVED: Final = 38
_WARY_S: Final = 45.0
"""A processor that was strained counts as such for this long, or until its use falls so far. Or the
second tries and check-ins that it was spared would come back together, and strain it again."""
MAX_WAIT_S: Final = 0.23
"""What has waited longer behind other requests is refused, since its reply would be late. Work with
a reserve is refused sooner."""

# The further a question has come, the more is wasted by refusing it. These shares are kept from:
ASK: Final = 0.0
PASSED_ON: Final = 0.02
NEW: Final = 0.05
OPINION: Final = 0.25


class Backoff:
    """The pause between tries of one repair. It doubles, and no two nodes keep in step."""

    __slots__ = ("at", "pause_s")

    def __init__(self, at: float, pause_s: float = 0.25) -> None:
        self.at, self.pause_s = at, pause_s

    def allows(self, now: float, random: Random, longest_s: float = SEARCH_S) -> bool:
        if now < self.at:
            return False
        self.at = now + self.pause_s * (0.5 + random.random() / 2)
        self.pause_s = min(2 * self.pause_s, longest_s)
        return True


class RoundTrip:
    """How long other hubs have lately taken to answer, and so how long to wait for them."""

    def __init__(self, random: Random) -> None:
        self._random, self._mean_s = random.random, 0.0

    def measured(self, seconds: float) -> None:
        self._mean_s += (seconds - self._mean_s) / 8

    @property
    def counts_s(self) -> float:
        """A request that is older is probably lost, and makes room for another."""
        return max(2 * self._mean_s, RETRY_S / 3)

    def wait_s(self, tries: int) -> float:
        wait_s = max(RETRY_S, 2 * self._mean_s) * 1.5 ** min(max(tries - 1, 0), 8)
        return min(wait_s, OVERDUE_S) * (0.9 + self._random() / 5)


class Spacing:
    """The time that a hub wants between one phone's questions. Its surplus sets it: the questions
    that it refuses, and those that its short buffer drops. Phones that ask less are not held up.
    """

    def __init__(self, agenda: Agenda) -> None:
        self._agenda, self._shed = agenda, agenda.shed
        self._taken = self._refused = 0
        self._askers: set[str] = set()
        self._earlier_askers = 0
        self._gap_s = self._rate = 0.0
        self._reviewed_at = self._counted_at = self._first_at = self._last_at = -inf
        """The last two are of the present run of surpluses."""

    @property
    def gap_ms(self) -> int:
        return ceil(1000 * self._gap_s) if self._agenda.now < self._last_at + _CROWDED_S else 0

    def note(self, phone: str, taken: bool) -> None:
        self._taken += taken
        self._refused += not taken
        if self._gap_s:
            self._askers.add(phone)
        if self._agenda.now >= self._reviewed_at + _REVIEW_S:
            self._review(self._agenda.now)

    def _review(self, now: float) -> None:
        span_s, taken = min(now - self._reviewed_at, 1.0), max(self._taken, 1)
        surplus = self._refused + self._agenda.shed - self._shed
        self._taken, self._refused, self._shed, self._reviewed_at = 0, 0, self._agenda.shed, now
        self._rate += (taken / span_s - self._rate) * (span_s if self._gap_s else 0.5)
        if now >= self._counted_at + _CROWDED_S:
            self._counted_at, self._earlier_askers, self._askers = now, len(self._askers), set()
        if now > self._last_at + (_CROWDED_S if self._gap_s else _LASTING_S):
            self._gap_s, self._first_at = 0.0, now
        if surplus:
            self._last_at = now
        if self._last_at >= self._first_at + _LASTING_S:
            excess = log(1 + surplus / taken) - _SURPLUS - (now - self._last_at) / 2
            gap_s = max(self._gap_s, 1 / self._rate) * exp(_GAIN * excess * span_s)
            # Phones hear of a change late. With equal shares as the limit, it cannot overshoot far.
            equal_s = max(len(self._askers), self._earlier_askers, 1) / self._rate
            self._gap_s = min(gap_s, equal_s, _LONGEST_GAP_S)


class _Turns:
    def __init__(self) -> None:
        self.gap_s, self.until, self.next_at = 0.0, -inf, -inf
        self.sent = self.missed = self.bad_seconds = 0
        self.judge_at = -inf


class Pace:
    """Keeps at the phone the questions that a crowded hub would only drop."""

    def __init__(self, agenda: Agenda, random: Random) -> None:
        self._agenda, self._random = agenda, random.random
        self._hubs: dict[str, _Turns] = {}
        self._crowded_at = -inf
        self._rate, self._asked_at = 0.0, agenda.now

    @property
    def rate(self) -> float:
        """How often its app has asked in about the last second."""
        return self._rate * exp(self._asked_at - self._agenda.now)

    def asked(self) -> None:
        self._rate, self._asked_at = self.rate + 1, self._agenda.now

    @property
    def overloaded(self) -> bool:
        """Whether a crowd is the likely cause of a missing answer."""
        return self._agenda.now < self._crowded_at + _OVERLOAD_S

    def is_crowded(self, link: Link) -> bool:
        """Such a hub is alive, though most questions to it are lost. Resends would only add."""
        turns = self._hubs.get(link.name)
        return turns is not None and self._agenda.now < turns.until

    def admits(self, link: Link) -> bool:
        """A question may be one turn early."""
        now, turns = self._agenda.now, self._hubs.get(link.name)
        if turns is None:
            return True
        if now < turns.until:
            if now < turns.next_at - turns.gap_s:
                return False
            turns.next_at = max(turns.next_at, now) + turns.gap_s
        elif now > turns.judge_at + 1.0:
            del self._hubs[link.name]
        turns.sent += 1
        return True

    def heard(self, link: Link, gap_ms: int) -> None:
        if gap_ms:
            self._hold(self._turns(link), min(gap_ms / 1000, _LONGEST_GAP_S), _HEARD_S)
        elif (turns := self._hubs.get(link.name)) is not None and turns.bad_seconds < _BAD_SECONDS:
            turns.until = -inf

    def unanswered(self, link: Link) -> None:
        """A hub may be too far behind to say that it is crowded. One stall is not taken for it."""
        now, turns = self._agenda.now, self._turns(link)
        turns.missed += 1
        if now >= turns.judge_at:
            bad = now < turns.judge_at + 1.0 and 2 * turns.missed > max(turns.sent, 4)
            turns.bad_seconds = turns.bad_seconds + 1 if bad else 0
            turns.sent, turns.missed, turns.judge_at = 0, 0, now + 1.0
            if turns.bad_seconds >= _BAD_SECONDS:
                self._hold(turns, max(turns.gap_s, _SILENT_GAP_S), _CROWDED_S)

    def _turns(self, link: Link) -> _Turns:
        if link.name not in self._hubs:
            self._hubs[link.name] = _Turns()
        return self._hubs[link.name]

    def _hold(self, turns: _Turns, gap_s: float, for_s: float) -> None:
        now = self._crowded_at = self._agenda.now
        if now >= turns.until:  # or all phones' turns would come together
            turns.next_at = now + gap_s * (1 + self._random())
        turns.gap_s, turns.until = gap_s, now + for_s


class Door:
    """Tells whether a hub is keeping phones or their offers out, and not only for a moment."""

    def __init__(self, agenda: Agenda, wire: Wire) -> None:
        self._agenda, self._wire, self._turned_away = agenda, wire, wire.turned_away
        self._first_at = self._last_at = -inf

    def is_shut(self) -> bool:
        agenda, now = self._agenda, self._agenda.now
        if self._wire.turned_away != self._turned_away or agenda.dropped_at > self._last_at:
            self._turned_away = self._wire.turned_away
            if now > self._last_at + SEARCH_S + EPOCH_S:  # no caller backs off for longer
                self._first_at = now
            self._last_at = now
        lasting = self._last_at > max(self._first_at + 2 * EPOCH_S, now - EPOCH_S)
        return lasting or agenda.chores_late_s > 2 * EPOCH_S


class Load:
    def __init__(self, agenda: Agenda, capacity: int) -> None:
        """With a `capacity` of 0, only its processor limits it."""
        self._agenda, self._capacity = agenda, float(capacity or _NO_LIMIT)
        self._served: list[float] = []
        """In each recent slice, the latest last."""
        self._room, self._even_room = self._capacity, 0.0
        self._asked = 0.0
        self._shed = agenda.shed
        self._ends_at = self._starved_at = self._handled_at = self._queue_at = -inf
        """The last is since when each request has come before the one ahead of it was handled."""
        self.demand, self.percent = 0.0, 0
        """Recent requests a second, refusals included. Then those against the capacity, or the
        share of the processor that is in use, if that is more."""
        self._busy, self._busy_s, self._advanced_at = 0.0, agenda.busy_s, -inf
        self.wait_s, self._wary_until = 0.0, -inf

    @property
    def is_full(self) -> bool:
        return self.demand > (1 - NEW) * self._capacity

    @property
    def is_starved(self) -> bool:
        """Whether it has lately been short of processor time."""
        return self._agenda.behind or self._agenda.now < self._starved_at + _CROWDED_S

    def admit(self, reserve: float, cost: float = 1.0) -> bool:
        """`reserve` is the share of the capacity to leave for more pressing work. A question by
        itself has a `cost` of 1.
        """
        now, waited_s = self._agenda.now, self._agenda.waited_s
        if now >= self._ends_at:
            self.advance()
        if now - waited_s >= self._handled_at:
            self._queue_at = now
        self._asked, self._handled_at = self._asked + cost, now
        # What came during a stall waited for no other request, and its asker may still have time.
        queued_s = min(waited_s, now - waited_s - self._queue_at)
        is_spent = self._room - cost < int(reserve * self._capacity)
        if is_spent or queued_s > MAX_WAIT_S * (1 - 3 * reserve):
            return False
        # Or a lasting overload would get the whole of each second's capacity in its first moment.
        if reserve >= NEW and self.percent > _FLOODED and self._room <= self._even_room:
            return False
        self._room -= cost
        return True

    def charge(self, cost: float) -> None:
        """For work that turns out dearer than it was admitted as."""
        self._asked += cost
        self._room -= cost

    def advance(self) -> None:
        now = self._agenda.now
        if now < self._ends_at:
            return
        if self._shed != self._agenda.shed:
            self._shed, self._starved_at = self._agenda.shed, now
        slices = int(min((now - self._ends_at) / _SLICE_S + 1, 2 * _SLICES))
        served = self._capacity - self._room - sum(self._served)
        self._served = [*self._served, served, *[0.0] * (slices - 1)][1 - _SLICES :]
        self._room = self._capacity - sum(self._served)
        self._even_room = self._room - 1.5 * _SLICE_S * self._capacity
        self.demand += (self._asked / _SLICE_S - self.demand) * _SMOOTHING
        self.demand *= (1 - _SMOOTHING) ** (slices - 1)
        self._ends_at = (
            now + _SLICE_S if slices >= 2 * _SLICES else self._ends_at + slices * _SLICE_S
        )
        self._asked = 0.0
        agenda, span_s = self._agenda, now - self._advanced_at
        weight = min(span_s / _BUSY_OVER_S, 1.0)
        if agenda.behind and self.wait_s > BEHIND_S:  # it need not wait for the mean to show that
            self._busy = max(self._busy, STRAINED / 100 * bool(self._busy_s))
        if self._busy_s:
            self._busy += ((agenda.busy_s - self._busy_s) / span_s - self._busy) * weight
        self.wait_s += (agenda.lag_s - self.wait_s) * min(span_s, 0.1)  # one stall says little
        self._advanced_at, self._busy_s = now, agenda.busy_s
        busy = min(int(100 * self._busy), 100)
        if busy > STRAINED:
            self._wary_until = now + _WARY_S
        elif busy > _RELIEVED and now < self._wary_until:
            busy = STRAINED
        if not self._busy_s and self.wait_s > BEHIND_S:  # a phone knows only how long input waits
            busy = STRAINED
        self.percent = min(255, max(int(100 * self.demand / self._capacity), busy))
