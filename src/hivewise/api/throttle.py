"""Holds questions back in the client while its node is starved of processor time.

Waking a node to refuse a question costs about as much as routing it, so only the client can shed
load cheaply. It must not shed for a network fault, though: the next question may go another way.
So a slow reply counts only while the node also reports that its input waits for the processor.
"""

from math import inf
from typing import Final

SLOW_S: Final = 0.27
"""A reply is slow if it takes longer, or says that the nodes were busy or ran out of time."""
COST: Final = 15.0
"""A slow reply cancels this many prompt ones, or else holds back this many questions."""
MAX_CREDIT: Final = 2 * COST
"""So a slow reply now and then holds back nothing."""
FORGIVEN_PER_S: Final = 5.0
STARVED_FOR_S: Final = 1.0


class Throttle:
    __slots__ = ("_credit", "_debt_since", "_starved_until")

    def __init__(self) -> None:
        self._credit = MAX_CREDIT
        self._debt_since = self._starved_until = -inf

    def starved(self, now: float) -> None:
        self._starved_until = now + STARVED_FOR_S

    def replied(self, now: float, prompt: bool) -> None:
        if prompt:
            self._credit = min(self._credit + 1, MAX_CREDIT)
        elif now < self._starved_until:
            self._credit = max(self._credit - COST, -COST)
            self._debt_since = now

    def admits(self, now: float) -> bool:
        if self._credit >= 0:
            return True
        self._credit += 1 + (now - self._debt_since) * FORGIVEN_PER_S
        self._debt_since = now
        if self._credit < 1:
            return False
        self._credit = min(self._credit - 1, MAX_CREDIT)
        return True
