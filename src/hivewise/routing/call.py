"""A query sent to one neighbour: its resends, and what its fate says about that neighbour.

The caller alone resends, until it has the reply. So an untroubled call is two packets, with no
acknowledgements. It is resent on its own link only, whose other end recognises the repeats.
"""

from typing import Final

import msgspec

from hivewise.routing.messages import Ask, Query
from hivewise.routing.neighbour import SLOW_S, Neighbour, lateness

_TRUSTED_RTT_S: Final = 0.1
"""A longer round trip may be an old stall, so it is no reason to give up without trying."""
_EXPERT_RTT_S: Final = 0.05
_SUSPECT_AT_TRY: Final = 4
MAX_TRIES: Final = 6


def spare_ms(to: Neighbour, left_s: float) -> int:
    """How long a neighbour may take if its reply is to be back in time. Negative if too late."""
    rtt_s = to.rtt_s
    return int((left_s - 0.8 * (rtt_s if rtt_s < _TRUSTED_RTT_S else _TRUSTED_RTT_S)) * 1000)


class SentReply(msgspec.Struct, gc=False):
    """Kept for repeats. A hub holds a hundred thousand, which the collector must not walk."""

    to: str
    body: bytes


class Call:
    __slots__ = ("_first_wait_s", "message", "promised", "resend_at", "sent_at", "to", "tries")

    def __init__(self, to: Neighbour, message: Query | Ask, promised: int, now: float) -> None:
        to.cast(message)
        self.to, self.message, self.sent_at, self.tries = to, message, now, 1
        self.promised = promised
        """An expert's offered confidence. Zero in a call to a hub."""
        wait_s = to.resend_s
        if not promised and wait_s < SLOW_S:  # a hub may have to ask an expert first
            wait_s = wait_s + _EXPERT_RTT_S if wait_s + _EXPERT_RTT_S < SLOW_S else SLOW_S
        self._first_wait_s = wait_s
        self.resend_at = now + wait_s

    def resend(self, now: float, deadline: float) -> None:
        to = self.to
        self.tries += 1
        self.resend_at = now + max(to.rtt_s, 0.03)
        if self.tries >= _SUSPECT_AT_TRY and to.heard_at <= self.sent_at:
            to.suspect()
        if self.tries <= MAX_TRIES and to.open:
            if isinstance(self.message, Query):
                self.message.left_ms = max(spare_ms(to, deadline - now), 0)
            to.cast(self.message)

    def replied(self, now: float, held_s: float, let_down: bool = False) -> None:
        to, took_s = self.to, now - self.sent_at - held_s
        if self.tries == 1 or took_s < self._first_wait_s:  # else it may answer a resend
            to.measured(took_s if took_s > 0.001 else 0.001)
        elif took_s > to.rtt_s:
            to.measured(1.25 * to.rtt_s)
        to.replied_at = now
        if let_down or to.fault or took_s > SLOW_S:
            to.feedback(now, 1.0 if let_down else lateness(took_s))

    def abandon(self, now: float) -> None:
        if now - self.sent_at > SLOW_S:
            self.to.feedback(now, 1.0)
