"""Holds questions back in the client while its node is behind.

Waking a node to refuse a question costs about as much as routing it, so only the client can shed
load cheaply. A node that is behind reports its lag. If many replies have also begun to come too
slowly, the client reacts as TCP does. It limits its rate, by as much as the lag is too long, and
then lets the limit grow, slowly at first and ever faster.

The limit holds only while the node is behind, and a moment longer. Each time that the lag comes
back the moment doubles, so a lasting overload is not let in again and again.

Either sign alone holds nothing back. A brief shortage passes before it costs any replies, and after
a network fault the next question may go another way.

journal/client.md has the other rules that were tried.
"""

from math import exp, inf
from typing import Final

from hivewise.api.lag import BEHIND_S

SLOW_S: Final = 0.3
"""A reply is slow if it takes longer, or says that time ran out."""
TOO_SLOW: Final = 0.25
"""A few slow replies are usual at any load. This share of the latest twenty or so is overload."""
_REPLIES: Final = 20
LIMITED_S: Final = 2.5
"""A limit ends this long after it was last cut."""
_MOMENT_S: Final = 0.125
_GROWTH: Final = 0.5
_DEEPEST_CUT: Final = 0.3
_CUT_EVERY_S: Final = 0.4
"""A cut takes about this long to show in the waits. Also the time over which the rate is taken."""
_LEAST_PER_S: Final = 1.0
_BURST: Final = 2.0


class Throttle:
    def __init__(self) -> None:
        self._slow_share = 0.0
        self._replied_at = -inf
        self._too_slow_at = -inf
        self._cut_at = -LIMITED_S
        self._behind_at, self._moment_s = -inf, _MOMENT_S
        self._limit = 0.0
        """Questions a second, as of the cut."""
        self._tokens = 0.0
        self._rate = 0.0
        """Of the questions that were lately admitted."""
        self._asked_at = 0.0

    def replied(self, now: float, slow: bool) -> None:
        share = self._slow_share if now < self._replied_at + LIMITED_S else 0.0
        self._slow_share, self._replied_at = share + (float(slow) - share) / _REPLIES, now
        if self._slow_share > TOO_SLOW:
            self._too_slow_at = now

    def node_is_behind(self, now: float, lag_s: float) -> None:
        """Once begun, cutting outlasts the slow replies. Only a deep cut ends an overload."""
        limited = now < self._cut_at + LIMITED_S
        if now > self._cut_at + 2 * LIMITED_S:
            self._moment_s = _MOMENT_S
        elif now >= self._behind_at + self._moment_s:
            self._moment_s = min(2 * self._moment_s, LIMITED_S)
        self._behind_at = now
        too_slow = now < self._too_slow_at + (LIMITED_S if limited else _CUT_EVERY_S)
        if too_slow and now >= self._cut_at + _CUT_EVERY_S:
            rate = self._limit_at(now) if limited else self._rate
            cut = max(BEHIND_S / lag_s, _DEEPEST_CUT)
            self._limit = max(min(rate, 1.5 * self._rate) * cut, _LEAST_PER_S)
            self._cut_at, self._tokens = now, min(self._tokens, 1.0)

    def admits(self, now: float) -> bool:
        passed_s, self._asked_at = now - self._asked_at, now
        self._rate *= exp(-passed_s / _CUT_EVERY_S)
        if now < min(self._cut_at + LIMITED_S, self._behind_at + self._moment_s):
            limit = self._limit_at(now)
            self._tokens = min(self._tokens + limit * passed_s, _BURST + limit / 10)
            if self._tokens < 1:
                return False
            self._tokens -= 1
        self._rate += 1 / _CUT_EVERY_S
        return True

    def _limit_at(self, now: float) -> float:
        since_s = now - self._cut_at
        return self._limit * exp(_GROWTH * since_s * since_s)
