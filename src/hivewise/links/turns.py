"""The order in which a hub lets a crowd in.

Callers that chose their own time would come back together and mostly in vain, and a slow hub would
spend all of its processor on saying no. So the hub gives each a turn, at a pace that it can keep.
"""

import zlib
from collections import deque
from math import inf
from typing import Final

from hivewise.links.handshake import Host
from hivewise.links.wire import Address

BURST: Final = 64
BURST_S: Final = 0.064
"""At most a burst of handshakes begins in this time, or queries would wait behind a whole crowd."""
MAX_WAIT_S: Final = 60.0
_QUICKEST_S: Final = 1.05 * BURST_S / BURST
_SLOWEST_S: Final = 0.1
_REFUSALS_A_TURN: Final = 10
"""Turns are as far apart as this many refusals take, which is a little less than one handshake."""
_MAX_TURNS: Final = 16_384


class Turns:
    def __init__(self, host: Host) -> None:
        self._host = host
        self._begun_at: deque[float] = deque(maxlen=BURST)
        self._last_at = self._refused_at = -inf
        self._refusal_s = 0.0
        self._turns: dict[Address, float] = {}
        self._told_at: dict[Address, float] = {}

    @property
    def burst_is_spent(self) -> bool:
        return len(self._begun_at) == BURST and self._host.agenda.now - self._begun_at[0] < BURST_S

    def began(self) -> None:
        self._begun_at.append(self._host.agenda.now)

    def was_told(self, caller: Address) -> bool:
        """Whether its sender has been answered while this packet waited."""
        agenda = self._host.agenda
        return self._told_at.get(caller, -inf) > agenda.now - agenda.waited_s

    def wait_s(self, caller: Address) -> float:
        """Until this caller's turn. It keeps that turn if it asks again."""
        agenda = self._host.agenda
        if not self._turns:
            agenda.at(agenda.now + 1, self._tick)
        self._time_refusal()
        turn_at = self._turns.get(caller, -inf)
        if turn_at <= agenda.now:
            gap_s = min(max(_REFUSALS_A_TURN * self._refusal_s, _QUICKEST_S), _SLOWEST_S)
            turn_at = max(self._last_at, agenda.now + BURST_S) + gap_s
            if turn_at > agenda.now + MAX_WAIT_S:  # the queue is full, so spread the rest over it
                turn_at = (
                    agenda.now + MAX_WAIT_S * (1 + zlib.crc32(repr(caller).encode()) % 1000) / 1000
                )
            self._last_at = max(self._last_at, turn_at)
            if len(self._turns) < _MAX_TURNS:
                self._turns[caller] = turn_at
        if caller in self._turns:
            self._told_at[caller] = agenda.now
        return turn_at - agenda.now

    def _time_refusal(self) -> None:
        """The time since the last one is its cost only if this caller was waiting meanwhile."""
        agenda = self._host.agenda
        if (took_s := agenda.now - self._refused_at) <= agenda.waited_s:
            self._refusal_s += (min(took_s, _SLOWEST_S) - self._refusal_s) / 16
        self._refused_at = agenda.now

    def _tick(self) -> None:
        agenda = self._host.agenda
        if self._last_at <= agenda.now:
            self._refusal_s, self._turns, self._told_at = 0.0, {}, {}
            return
        self._host.count("callers_waiting", next(iter(self._turns)))
        agenda.at(agenda.now + 1, self._tick)
