"""How late a real node in the cluster acts, as it naps and waits for a processor.

A simulated node acts at once, and what it sends is held back instead. The tables are the output of
`python -m bench.node.waits`: equally likely waits, from a packet's arrival to its handling.
"""

from collections.abc import Callable
from typing import Final

from hivewise.node.runtime.pacer import BUSY_FROM

OUTCOMES: Final = 20
ACTIVE_FROM: Final = 20
"""Packets a second."""
QUIET, ACTIVE, BUSY = range(3)
"""Paces. A quiet node never naps, an active one may take long naps, and a busy one short ones."""
APP_HOP_S: Final = 0.001
"""From an app to its node and back."""

_WAITS_MS: Final = {
    QUIET: "0.1 0.1 0.1 0.2 0.2 0.2 0.2 0.2 0.3 0.3 0.4 0.5 0.6 0.7 0.9 1.1 1.4 1.9 2.7 6.5",
    ACTIVE: "0.1 0.1 0.1 0.1 0.2 0.2 0.2 0.2 0.3 0.3 0.4 0.5 0.6 0.8 1.0 1.2 1.7 2.4 3.8 11.3",
    BUSY: "0.0 0.0 0.0 0.2 0.3 0.5 0.6 0.8 1.0 1.2 1.5 2.0 2.5 3.1 3.8 4.5 5.3 6.0 6.9 8.9",
}
_WAITS_S: Final = [[float(ms) / 1000 for ms in row.split()] for row in _WAITS_MS.values()]
_REVIEW_S: Final = 1.0


def pace_of(packets_per_s: float) -> int:
    return (packets_per_s > ACTIVE_FROM) + (packets_per_s > BUSY_FROM)


class Waits:
    """One node's. It is taken to receive as many packets as it sends."""

    __slots__ = ("_pace", "_packets", "_reviewed_at", "_uniform")

    def __init__(self, uniform: Callable[[], float], now: float) -> None:
        self._uniform, self._reviewed_at = uniform, now
        self._pace, self._packets = QUIET, 0

    def packet_s(self, now: float) -> float:
        self._packets += 1
        if now >= self._reviewed_at + _REVIEW_S:
            self._pace = pace_of(self._packets / (now - self._reviewed_at))
            self._packets, self._reviewed_at = 0, now
        waits_s, uniform = _WAITS_S[self._pace], self._uniform
        wait_s = waits_s[int(uniform() * OUTCOMES)]
        if self._pace == BUSY:  # the cluster keeps a link's delay in its busier end's loop
            wait_s += waits_s[int(uniform() * OUTCOMES)]
        return wait_s

    def reply_s(self) -> float:
        return APP_HOP_S + _WAITS_S[self._pace][int(self._uniform() * OUTCOMES)]
