"""How much this node does for others, when it must say that it is busy, and how repair backs off.

`Agenda.behind` is the one signal that the processor is short. A hub then gives up, in this order:
opinions; advice and handshakes; relaying; new questions. Its capacity is shared out in that order.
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
_WINDOW_S: Final = 0.5
"""A window times its round trip. With more, a crowd's repair fills every queue."""
_THROTTLE_S: Final = 2.0
_ALWAYS_SENT: Final = 3
"""A phone judges by about this long, and sends this many in that time whatever came of them."""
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
"""Hubs take about this long to come back from a surge, and questions time out meanwhile."""
_QUEUE_S: Final = 0.015
"""The wait that shares are steered to. A question may wait at hubs six times."""
_GROWTH: Final = 0.5
"""Of shares, in a second with no wait. Phones hear of a change late, so more would overshoot."""
_LEAST: Final = 0.2
"""Of a hub's capacity is shared out however far behind it is."""
_SPARED_S: Final = 5.0
"""Shares end once unneeded for this long. Phones whose questions failed hold back at first."""
_SAMPLE: Final = 64
MAX_WAIT_S: Final = 0.15
"""What has waited longer for the processor is refused, since its reply would be late. Work with
a reserve is refused sooner."""

# The further a question has come, the more is wasted by refusing it. These shares are kept from:
ASK: Final = 0.0
PASSED_ON: Final = 0.02
NEW: Final = 0.05
RELAYED: Final = 0.12
"""A new question that would cost another hub a visit too."""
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
    """How long other hubs have lately taken to answer, and so how much to send them."""

    def __init__(self, random: Random) -> None:
        self._random, self._mean_s = random.random, 0.0

    def measured(self, seconds: float) -> None:
        self._mean_s += (seconds - self._mean_s) / 8

    @property
    def window(self) -> int:
        """How many requests may be unanswered. Queues lengthen round trips, and so narrow it."""
        return int(min(max(_WINDOW_S / max(self._mean_s, 1e-3), 2), 64))

    @property
    def counts_s(self) -> float:
        """A request that is older is probably lost, and makes room for another."""
        return max(2 * self._mean_s, RETRY_S / 3)

    def wait_s(self, tries: int) -> float:
        wait_s = max(RETRY_S, 2 * self._mean_s) * 1.5 ** min(max(tries - 1, 0), 8)
        return min(wait_s, OVERDUE_S) * (0.9 + self._random() / 5)


class Throttle:
    """Refuses at the phone what full hubs would refuse, since a refusal costs them nearly as much.

    It sends about twice what has lately been served, which keeps the hubs full.
    """

    __slots__ = ("_asked", "_at", "_overloaded_at", "_served", "_turns")

    def __init__(self) -> None:
        self._asked = self._served = self._at = self._turns = 0.0
        self._overloaded_at = -inf

    def admits(self, now: float) -> bool:
        """The limit is a rate, and no share of what is asked, which a past flood would dilute."""
        quiet_s = max(now - self._at, 0.0)
        # After a lull it is no part of a surge, and one failed trip must not cost the next.
        kept = exp(-quiet_s / _THROTTLE_S) if quiet_s < _THROTTLE_S else 0.0
        self._asked, self._served, self._at = self._asked * kept + 1, self._served * kept, now
        allowed = 2 * self._served + _ALWAYS_SENT
        turns = min(self._turns + allowed * quiet_s / _THROTTLE_S, allowed)
        admitted = self._asked < allowed or turns >= 1
        self._turns = max(turns - admitted, 0.0)
        self._served += admitted  # until it fails, or a trip's burst of questions would be cut
        return admitted

    def is_overload(self, now: float, refused: bool, sent: bool) -> bool:
        """Whether that is why a question has no answer."""
        if refused or self._asked > 2 * self._served + _ALWAYS_SENT:
            self._overloaded_at = now
            return True
        return sent and self.was_overloaded(now)

    def was_overloaded(self, now: float) -> bool:
        return now < self._overloaded_at + _OVERLOAD_S

    @property
    def is_modest(self) -> bool:
        """Whether it asks too little to be part of a surge."""
        return self._asked < 2 * _ALWAYS_SENT

    def failed(self) -> None:
        self._served = max(self._served - 1, 0.0)

    def met_room(self) -> None:
        """An answer from a hub with room counts twice, so that a phone soon asks freely again."""
        self._served = min(self._served + 1, self._asked)


class Shares:
    """The pace at which a hub lets each phone ask, once their questions fill its processor.

    A refusal costs nearly as much as an answer, so the surplus must not be sent at all.
    """

    def __init__(self, agenda: Agenda, capacity: int) -> None:
        self._agenda, self._capacity = agenda, capacity
        self._asked: dict[str, int] = {}
        """By each phone, since questions began to wait."""
        self._count, self._since, self._askers = 0, -inf, 1.0
        self._span_s, self._needed_at = 0.0, -inf
        """The mean time between questions, and when shares were last small or half used."""
        self._rate = inf
        """Questions a second, for all of them together."""

    @property
    def gap_ms(self) -> int:
        """Between one phone's questions."""
        return int(1000 * self._askers / self._rate)

    def note(self, phone: str) -> None:
        waited_s = self._agenda.waited_s
        came_at = self._agenda.now - waited_s
        if self._rate < inf:
            span_s, self._since = min(came_at - self._since, 1.0), came_at
            rate = self._rate * exp(_GROWTH * max(1 - waited_s / _QUEUE_S, -1.0) * span_s)
            self._span_s += (span_s - self._span_s) / _SAMPLE
            if rate < self._capacity or rate * self._span_s < 2:
                self._rate, self._needed_at = max(rate, _LEAST * self._capacity), came_at
            elif came_at > self._needed_at + _SPARED_S:
                self._rate = inf
            elif rate * self._span_s < 4:  # left at the edge, chance would keep them needed
                self._rate = rate
        elif waited_s > BEHIND_S:
            self._since = self._since if self._count else came_at
            self._asked[phone], self._count = self._asked.get(phone, 0) + 1, self._count + 1
            if waited_s > 4 * BEHIND_S and self._count >= _SAMPLE:
                self._begin(came_at)
        elif self._count:
            self._asked, self._count = {}, 0

    def _begin(self, came_at: float) -> None:
        """A few phones may ask most of the questions, so they are counted by their pairs."""
        count, rate = self._count, self._count / max(came_at - self._since, 1e-3)
        if rate > _LEAST * self._capacity:  # else something other than questions is the cause
            pairs = sum([asked * (asked - 1) for asked in self._asked.values()])
            self._askers, self._span_s = count * (count - 1) / max(pairs, 2), 1 / rate
            self._rate, self._since = min(0.7 * rate, 0.4 * self._capacity), came_at
        self._asked, self._count = {}, 0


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
        self._rate += (taken / span_s - self._rate) / 3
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
    __slots__ = (
        "_agenda", "_asked", "_capacity", "_demand", "_ends_at", "_room", "_served", "percent",
    )  # fmt: skip

    def __init__(self, agenda: Agenda, capacity: int) -> None:
        self._agenda, self._capacity = agenda, capacity
        self._served: list[int] = []
        """In each recent slice, the latest last."""
        self._room = capacity
        self._asked = 0
        self._demand = 0.0
        self._ends_at = -inf
        self.percent = 0
        """Recent demand, refusals included, against capacity."""

    def admit(self, reserve: float) -> bool:
        """`reserve` is the share of the capacity to leave for more pressing work."""
        if self._agenda.now >= self._ends_at:
            self.advance()
        self._asked += 1
        patience_s = MAX_WAIT_S * (1 - 3.5 * reserve)
        if self._room <= int(reserve * self._capacity) or self._agenda.waited_s > patience_s:
            return False
        self._room -= 1
        return True

    def advance(self) -> None:
        now = self._agenda.now
        if now < self._ends_at:
            return
        slices = int(min((now - self._ends_at) / _SLICE_S + 1, 2 * _SLICES))
        served = self._capacity - self._room - sum(self._served)
        self._served = [*self._served, served, *[0] * (slices - 1)][1 - _SLICES :]
        self._room = self._capacity - sum(self._served)
        self._demand += (self._asked / _SLICE_S - self._demand) * _SMOOTHING
        self._demand *= (1 - _SMOOTHING) ** (slices - 1)
        self._ends_at = (
            now + _SLICE_S if slices >= 2 * _SLICES else self._ends_at + slices * _SLICE_S
        )
        self._asked = 0
        self.percent = min(255, int(100 * self._demand / self._capacity))
