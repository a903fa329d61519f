"""Lets input gather between turns, as a network card spaces out its interrupts.

Waking with cold caches costs several times what handling one more message does. So a node that is
woken often naps after each turn, and then handles all that has come. A nap adds to every wait, so
it is tiny, or none, unless the machine is short of processors. See journal/processor.md.
"""

from typing import Final

from hivewise.api.lag import NOTICED_S
from hivewise.node.runtime import syscalls

BUSY_FROM: Final = 150
"""Packets a second, from which a node counts as a hub."""
BUSY_NAP_S: Final = 0.001
LONGEST_BUSY_NAP_S: Final = 0.008
LONGEST_NAP_S: Final = 0.04
QUEUED_S: Final = 0.0002
"""Naps grow while the node lags, and a hub's also while its mean wait in the run queue is longer
than this. It may have the priority not to lag, yet by waking often starve those beside it."""
_REVIEW_S: Final = 0.1


class Pacer:
    def __init__(self) -> None:
        self.nap_s = 0.0
        """From the start of one turn to that of the next."""
        self._packets = 0
        self._rate = 0.0
        self._queued_s = 0.0
        self._runs = 0
        self._wanted_s = 0.0
        self._reviewed_at = 0.0
        self._until = 0.0

    def turn_ended(self, began: float, packets: int, lag_s: float, backlogged: bool) -> None:
        """`lag_s` is how long input has lately waited, naps aside."""
        self._packets += packets
        if began >= self._reviewed_at + _REVIEW_S:
            self._review(began, lag_s)
        if backlogged:  # a nap would only lengthen the queue
            self._until = -1.0
        elif not self._until:
            self._until = began + self.nap_s

    def take_nap_s(self, now: float) -> float:
        """Each turn earns one."""
        until, self._until = self._until, 0.0
        return until - now

    def _review(self, now: float, lag_s: float) -> None:
        rate = self._rate = (self._rate + self._packets / (now - self._reviewed_at)) / 2
        self._packets, self._reviewed_at = 0, now
        busy = rate > BUSY_FROM
        if (busy and self._run_queue_wait_s() > QUEUED_S) or lag_s > NOTICED_S:
            longer_s = 1.2 * max(self._wanted_s, BUSY_NAP_S)
            longest_s = LONGEST_BUSY_NAP_S if busy else LONGEST_NAP_S
            self._wanted_s = min(max(longer_s, 2 * lag_s), longest_s)
        else:
            self._wanted_s *= 0.9
        if busy:
            self.nap_s = min(max(self._wanted_s, BUSY_NAP_S), LONGEST_BUSY_NAP_S)
        else:  # a nap in which nothing comes ends in a wake-up for nothing
            self.nap_s = self._wanted_s if rate * self._wanted_s > 0.5 else 0.0

    def _run_queue_wait_s(self) -> float:
        """The mean since the last call."""
        queued_s, runs = syscalls.run_queue()
        mean_s = (queued_s - self._queued_s) / max(runs - self._runs, 1)
        self._queued_s, self._runs = queued_s, runs
        return mean_s
