"""The last timer. All the clients on an event loop share it, since what delays one delays all."""

import asyncio
import threading
import time
from collections.abc import Callable
from heapq import heapify, heappop, heappush
from math import inf
from typing import Any, Final

from hivewise.api.lag import LONGEST_S, Lag
from hivewise.api.questions import MARGIN_S, inside
from hivewise.api.replies import Reply

WORST_WAITS: Final = 5.0
"""The margin is at least this many times the longest that the loop was lately held up."""
LOOK_S: Final = 0.01
"""While a question waits, the timer fires this often, and so shows how late timers are."""
_TICK_S: Final = 0.001  # the loop's timers are no finer


class Ending:
    """A question that waits for its reply."""

    def __init__(
        self,
        query_id: int,
        asked: float,
        due: float,
        deadline_ms: float,
        done: Callable[[Reply], None],
        give_up: Callable[[int], None],
    ) -> None:
        self.query_id = query_id
        self.asked = asked
        self.sent = asked
        self.due = due
        self.deadline_ms = deadline_ms
        self.done = done
        self.give_up = give_up
        self.pending = True


class Endings:
    def __init__(self) -> None:
        # An app's stalls come in runs, and the first is often the only warning of the next.
        self._lag = Lag(lone_s=LONGEST_S)
        self._heap: list[tuple[float, int, Ending]] = []
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at = inf

    def when(self, now: float, due: float, deadline_ms: float, least_margin_s: float) -> float:
        """When to give up on a question that was due then."""
        margin_s = WORST_WAITS * self._lag.worst_s(now)
        return due + inside(deadline_ms, margin_s if margin_s > least_margin_s else least_margin_s)

    def add(self, ends: float, ending: Ending) -> None:
        """Calls `give_up` if it is still `pending` at `ends`, or sooner if the loop lags."""
        heappush(self._heap, (ends, ending.query_id, ending))
        if ends < self._timer_at:
            self._arm()

    def beware(self, now: float, lag_s: float) -> None:
        """A node beside this app waits this long for the processor. The app's turn may be next."""
        self._allow_for(now, (MARGIN_S + min(lag_s, LONGEST_S)) / WORST_WAITS)

    def catch_up(self, now: float) -> None:
        """Timers wait for the end of a loop's round, which is long when many sockets are ready."""
        if now > self._timer_at + _TICK_S:
            self._look()

    def _arm(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer, self._timer_at = None, inf
        if self._heap:
            now = time.monotonic()
            self._timer_at = min(self._heap[0][0], now + LOOK_S)
            self._timer = asyncio.get_running_loop().call_later(self._timer_at - now, self._look)

    def _look(self) -> None:
        now, heap = time.monotonic(), self._heap
        late_s = now - self._timer_at
        # An app that blocks between its questions keeps none of them waiting.
        held_up = (first := self._first()) is not None and first.due < self._timer_at
        if held_up:
            self._allow_for(now, late_s)
        # After a long block, replies may be waiting unread. With time to spare, look once more.
        again = now + MARGIN_S + LONGEST_S if late_s > LONGEST_S else inf
        try:
            while (first := self._first()) is not None and heap[0][0] <= now + _TICK_S:
                heappop(heap)
                if again + LOOK_S < first.due + first.deadline_ms / 1000:
                    heappush(heap, (now + LOOK_S, first.query_id, first))
                else:
                    first.give_up(first.query_id)
        finally:  # an app may catch a KeyboardInterrupt, and run its loop again
            self._arm()

    def _allow_for(self, now: float, late_s: float) -> None:
        if self._lag.saw(now, late_s) and WORST_WAITS * late_s > MARGIN_S:
            self._heap[:] = [
                (min(ends, self.when(now, e.due, e.deadline_ms, MARGIN_S)), query_id, e)
                for ends, query_id, e in self._heap
                if e.pending
            ]
            heapify(self._heap)

    def _first(self) -> Ending | None:
        heap = self._heap
        while heap and not heap[0][2].pending:
            heappop(heap)
        return heap[0][2] if heap else None


_of_thread: Final[Any] = threading.local()


def of_this_loop() -> Endings:
    loop = asyncio.get_running_loop()
    if getattr(_of_thread, "loop", None) is not loop:
        _of_thread.loop, _of_thread.endings = loop, Endings()
    endings: Endings = _of_thread.endings
    return endings
