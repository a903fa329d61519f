"""Holds questions back in the client while its node is starved of processor time.

Waking a node to refuse a question costs about as much as routing it, so only the client can shed
load cheaply. There are two signs, both of which need the node to report that its input waits.

    A long wait    The node itself is the bottleneck. The longer, the fewer questions are sent.
    Slow replies   Hubs that share its processors are. Each costs credit that prompt ones earn.

Slow replies alone hold nothing back: after a network fault the next question may go another way.
"""

from math import inf
from random import Random
from typing import Final

STARVED_S: Final = 0.004
"""A node reports its input's wait when that is longer than this."""
EASE_FROM_S: Final = 0.025
EASE_TO_S: Final = 0.06
"""A query waits at three phones, so at this lag it has little time left for the links."""
LEAST_SHARE: Final = 0.05
REPORT_HOLDS_S: Final = 1.5
"""A report fades over this time. If it ended at once, all clients would come back together."""

SLOW_S: Final = 0.3
"""A reply is slow if it takes longer, or says that the nodes were busy or ran out of time."""
COST: Final = 10.0
"""A slow reply cancels this many prompt ones, or else holds back this many questions."""
MAX_CREDIT: Final = 3 * COST
FORGIVEN_PER_S: Final = 5.0


class Throttle:
    __slots__ = ("_credit", "_debt_since", "_random", "_share", "_starved_until")

    def __init__(self, random: Random) -> None:
        self._random = random
        self._credit = MAX_CREDIT
        self._share = 1.0
        self._debt_since = self._starved_until = -inf

    def starved(self, now: float, lag_s: float) -> None:
        self._starved_until = now + REPORT_HOLDS_S
        self._share = max((EASE_TO_S - lag_s) / (EASE_TO_S - EASE_FROM_S), LEAST_SHARE)

    def replied(self, now: float, prompt: bool) -> None:
        if prompt:
            self._credit = min(self._credit + 1, MAX_CREDIT)
        elif now < self._starved_until:
            self._credit = max(self._credit - COST, -COST)
            self._debt_since = now

    def admits(self, now: float) -> bool:
        if self._credit < 0:
            forgiven = (now - self._debt_since) * FORGIVEN_PER_S
            self._debt_since = now
            if self._credit + forgiven < 0:
                self._credit += forgiven + 1
                return False
            self._credit = 0.0
        if now >= self._starved_until:
            return True
        force = (self._starved_until - now) / REPORT_HOLDS_S
        return self._random.random() >= (1 - self._share) * force
