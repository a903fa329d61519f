"""A question at its asker, be that a phone or a box: its tries, and which reply the app gets."""

from collections.abc import Callable
from functools import partial
from math import inf
from typing import Final

from msgspec.structs import replace

from hivewise.links.agenda import Agenda, Timer, cancel
from hivewise.routing.greetings import in_ms
from hivewise.routing.labels import add_doubts, is_vouched, label
from hivewise.routing.messages import Attempt, Question, Reply
from hivewise.routing.records import confidence_of
from hivewise.routing.rpc.claims import TAKEN, is_granted

FIRST_HOPS: Final = 5
"""An entry, a keeper, a hub between that and a live phone's home, the home and the phone."""
SECOND_HOPS: Final = 3
"""An entry, a keeper and a box that is the expert."""
_MOST_SAVED: Final = 100.0
"""Second tries that an asker may make at once. A long route's legs all meet the same dead hub."""
_EARNED: Final = 0.2
"""By each question. So second tries add at most this share to a lasting overload."""
_BUSY_S: Final = 5.0
_FAR_S: Final = 30.0
"""How long an asker makes only one try, after a hub was busy or a first try ran out of hops."""
_UNFINISHED: Final = frozenset({"timeout", "no_route", "hop_limit", "busy", TAKEN})
"""After these, another try may well do better."""


class Budget:
    """Of one asker's second tries. A busy hub looks dead, and more tries would keep it so."""

    def __init__(self, agenda: Agenda) -> None:
        self.agenda, self.spent = agenda, 0
        self._saved, self._closed_until = _MOST_SAVED, -inf

    def earn(self) -> bool:
        """For a new question. Returns whether that may count on a second try."""
        self._saved = min(self._saved + _EARNED, _MOST_SAVED)
        return self._is_open()

    def plan(self, question: Question, deadline: float, list_number: int) -> bool:
        """Before the first try is sent, keeps hops back for a second. Returns whether it has."""
        if not (self.earn() and question.hops_left >= FIRST_HOPS + SECOND_HOPS):
            return False
        question.attempt = Attempt(in_ms(deadline - self.agenda.now), list_number)
        question.hops_left -= SECOND_HOPS
        return True

    def spend(self) -> bool:
        if not self._is_open():
            return False
        self._saved, self.spent = self._saved - 1, self.spent + 1
        return True

    def was_busy(self) -> None:
        self.close(_BUSY_S)

    def close(self, seconds: float) -> None:
        self._closed_until = max(self._closed_until, self.agenda.now + seconds)

    def _is_open(self) -> bool:
        """An asker that is behind is itself why replies are late."""
        return self._saved >= 1 and self.agenda.now >= self._closed_until and not self.agenda.behind


class Tries:
    """Its owner sends `question`, and calls `ended` once for that and for each that it `add`s.

    A question that goes on a link needs none unless its first try is late, or fails.
    """

    def __init__(
        self, budget: Budget, question: Question, deadline: float, done: Callable[[Reply], None]
    ) -> None:
        self._budget, self._agenda = budget, budget.agenda
        self.question, self.deadline = question, deadline
        self.is_doubtful: Callable[[], bool] | None = None
        """Whether hubs of different sides have had it. No keeper knows of all the tries' relays."""
        self.again: Callable[[], None] | None = None
        """Begins the second try, if one was planned and has yet to be made."""
        self.needs_all = False
        """Whether the answer is labelled unless every side has given its own."""
        self.race: Race | None = None
        self._done: Callable[[Reply], None] | None = done
        self._out, self._later_hops, self._wants_all, self._has_all = 1, SECOND_HOPS, False, True
        self._replies: list[Reply] = []
        self._timer: Timer | None = None

    def await_first(self, patience_s: float, again: Callable[[], None]) -> None:
        """`again` is called if the first try is silent for so long, or fails."""
        self.again = again
        self._timer = self._agenda.at(self._agenda.now + patience_s, self.try_again)

    def plan_sides(self, sides: int) -> None:
        """Before the first try is sent. There will be one for each side, and the best wins."""
        question, span_ms = self.question, in_ms(self.deadline - self._agenda.now)
        question.attempt = Attempt(span_ms, claims_phones=True)
        self._later_hops, self._wants_all = question.hops_left // sides, True
        question.hops_left -= (sides - 1) * self._later_hops

    def add(self, number: int, first_entry: str) -> Question:
        first = self.question.attempt
        assert first is not None
        self._out += 1
        attempt = replace(first, number=number, first_entry=first_entry)
        return replace(self.question, attempt=attempt, hops_left=self._later_hops)

    def try_again(self) -> None:
        again, self.again = self.again, None
        cancel(self._timer)
        if again is not None and self._agenda.now < self.deadline and self._budget.spend():
            again()

    def ended(self, reply: Reply) -> None:
        if reply.reason == "busy":
            self._budget.was_busy()
        elif reply.reason == "hop_limit" and self.again is not None:
            self._budget.close(_FAR_S)
        self._replies.append(reply)
        finished = reply.reason not in _UNFINISHED
        if not finished:
            self.try_again()
        self._out, self._has_all = self._out - 1, self._has_all and finished
        done = self._done
        if done is not None and (not self._out or (finished and not self._wants_all)):
            self._done, self.again = None, None
            cancel(self._timer)
            if self.race is not None:
                self.race.stop()
            doubtful = self.is_doubtful is not None and self.is_doubtful()
            doubtful |= self.needs_all and not self._has_all
            best = max(self._replies, key=_worth)
            for other in self._replies:
                if other is not best:
                    add_doubts(best, other)
            if doubtful:
                label(best)
            done(best)


def _worth(reply: Reply) -> tuple[float, bool, bool, bool]:
    finished = reply.reason not in _UNFINISHED
    confidence = confidence_of(reply.answer) * (1.0 if finished else 0.95)
    return confidence, finished, reply.reason != TAKEN, is_vouched(reply)


class Race:
    """Pings some nodes in order, up to twice as many at each step, until one grants the claim.

    `ping` is given a node's place. `done` is given the winner's, or -1, and its reason.
    """

    def __init__(
        self, agenda: Agenda, count: int, step_s: float,
        ping: Callable[[int, Callable[[Reply | None], None]], None],
        done: Callable[[int, str], None], most_a_step: int = 0,
    ) -> None:  # fmt: skip
        self._most_a_step = most_a_step or count
        self._agenda, self._count, self._step_s, self._ping = agenda, count, step_s, ping
        self._done: Callable[[int, str], None] | None = done
        self._sent = self._lost = 0
        self._reason = TAKEN
        self._timer: Timer | None = None

    def widen(self, more: int) -> None:
        """Call once to begin. There must be some node."""
        cancel(self._timer)
        first, self._sent = self._sent, min(self._sent + more, self._count)
        if self._sent < self._count:
            # A node that is behind has yet to read the replies.
            at = self._agenda.now + self._step_s + 2 * self._agenda.lag_s
            self._timer = self._agenda.at(at, partial(self.widen, min(2 * more, self._most_a_step)))
        for place in range(first, self._sent):
            self._ping(place, partial(self._answered, place))

    def stop(self) -> None:
        self._done = None
        cancel(self._timer)

    def _answered(self, place: int, reply: Reply | None) -> None:
        done, reason = self._done, "timeout" if reply is None else reply.reason
        if done is None:
            return
        self._lost += 1
        self._reason = reason if self._reason == TAKEN else self._reason
        if reason == "busy":  # so the silent ones are probably busy too
            self._count, self._reason = self._sent, reason
        if is_granted(reply):
            self.stop()
            done(place, reason)
        elif self._lost == self._count:
            self.stop()
            done(-1, self._reason)
        elif self._lost == self._sent:
            self.widen(1)
