"""Lets input gather between turns, as a network card spaces out its interrupts.

Waking with cold caches costs several times what handling one more message does. So a node that is
woken often takes a short nap after each turn, and then handles all that has come. The nap blocks
the event loop, so only a node that has its process to itself takes one.
"""

import asyncio
import select
from collections.abc import Iterable
from math import inf
from typing import Final

SHORT_NAP_S: Final = 0.004
SHORT_NAP_FROM: Final = 500
"""Packets a second. With fewer, a nap would mostly end in a wake-up for nothing."""
LONG_NAP_S: Final = 0.02
LONGEST_NAP_S: Final = 0.05
LONG_NAP_FROM: Final = 20
_LENGTHEN_FROM_S: Final = 0.005
"""While input still waits this long despite the naps, they grow."""
CONTENDED_S: Final = 0.003
"""A long nap adds to every wait, so it is taken only once input has waited for a processor."""
_CONTENTION_LASTS_S: Final = 5.0
CALLER_S: Final = 0.5
"""How long someone who has just connected is waited on, without naps."""
_REVIEW_S: Final = 0.3


class Pacer:
    __slots__ = (
        "_contended_at",
        "_doors",
        "_due",
        "_loop",
        "_prompt_until",
        "_reviewed_at",
        "_wanted_s",
        "nap_s",
        "packets",
    )

    def __init__(self, listeners: Iterable[int] = ()) -> None:
        """A connection to one of these file descriptors ends a nap."""
        self.packets = 0
        """Received since the last review."""
        self.nap_s = self._wanted_s = 0.0
        self._doors = select.poll()
        for listener in listeners:
            self._doors.register(listener, select.POLLIN)
        self._loop = asyncio.get_running_loop()
        self._reviewed_at = self._contended_at = self._prompt_until = -inf
        self._due = False

    def turn_ended(self, now: float, lag_s: float) -> None:
        """`lag_s` is how long input has lately waited, naps aside."""
        if now >= self._reviewed_at + _REVIEW_S:
            self._review(now, lag_s)
        prompt = now < self._prompt_until and self._wanted_s > SHORT_NAP_S
        self.nap_s = 0.0 if prompt else self._wanted_s
        if self.nap_s and not self._due:
            self._due = True
            self._loop.call_soon(self._nap)  # after the loop has flushed what this turn wrote

    def be_prompt(self, until: float) -> None:
        """Take no long naps for a while: a caller is relying on this node's timers."""
        self._prompt_until = max(self._prompt_until, until)
        if self.nap_s > SHORT_NAP_S:
            self.nap_s = 0.0

    def _review(self, now: float, lag_s: float) -> None:
        rate = self.packets / (now - self._reviewed_at)
        self.packets, self._reviewed_at = 0, now
        if lag_s > CONTENDED_S:
            self._contended_at = now
        if rate > SHORT_NAP_FROM:
            self._wanted_s = SHORT_NAP_S
        elif rate > LONG_NAP_FROM and now - self._contended_at < _CONTENTION_LASTS_S:
            step = 1.4 if lag_s > _LENGTHEN_FROM_S else 0.99
            self._wanted_s = min(max(self._wanted_s * step, LONG_NAP_S), LONGEST_NAP_S)
        else:
            self._wanted_s = 0.0

    def _nap(self) -> None:
        self._due = False
        if self.nap_s:
            self._sleep(self.nap_s)

    def _sleep(self, seconds: float) -> None:
        self._doors.poll(round(seconds * 1000))
