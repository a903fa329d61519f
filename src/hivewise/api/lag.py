"""How long a process has lately waited for a processor: the one signal of pressure.

A node's naps, its margins, its own shedding, its client's throttle and routing all go by it.

A process that is frozen, as a phone's is in a pocket, also finds that its input has waited. That
says nothing about the next wait. So a wait counts only as far as it repeats: one that is more than
twice any of the last second is taken for a freeze, and later waits are counted from its end.
"""

from math import inf
from typing import Final

NOTICED_S: Final = 0.002
"""With less lag than this a process is not short of processors. Timers are not much finer."""
BEHIND_S: Final = 0.03
"""With more, a node sheds questions. One waits at up to three phones, and the unlucky time out."""
REPEAT_S: Final = 1.0
"""How long a wait is evidence that the next one is no freeze."""
MEAN_OVER_S: Final = 0.1
HALF_LIFE_S: Final = 2.0
"""Of the worst wait."""
LONGEST_S: Final = 0.1
"""The worst wait counts as at most this. No margin in a deadline could allow for more."""


class Lag:
    """The mean tells how short of processors it is. The worst is what a deadline must allow for."""

    def __init__(self, lone_s: float = NOTICED_S) -> None:
        """A wait of up to `lone_s` counts even if it does not repeat."""
        self.latest_s = 0.0
        """The latest wait, as far as it counts."""
        self.mean_s = 0.0
        """As of the latest wait. It is a mean over time, as a starved process wakes seldom."""
        self._lone_s = lone_s
        self._thawed_at = -inf
        self._mean_at = -inf
        self._peak_s = 0.0
        """The longest recent wait, whether it counted or not."""
        self._peak_at = -inf
        self._worst_s = 0.0
        self._worst_at = -inf

    def saw(self, now: float, wait_s: float) -> bool:
        """Takes a wait that has just ended. Returns whether it is the new worst."""
        wait_s = self.latest_s = self._without_freezes_s(now, wait_s)
        kept = MEAN_OVER_S / (MEAN_OVER_S + max(now - self._mean_at, 0.0))
        self.mean_s, self._mean_at = wait_s + (self.lately_s(now) - wait_s) * kept, now
        wait_s = min(wait_s, LONGEST_S)
        if wait_s <= NOTICED_S or wait_s <= self.worst_s(now):
            return False
        self._worst_s, self._worst_at = wait_s, now
        return True

    def lately_s(self, now: float) -> float:
        """The mean, unless it is too old to tell anything."""
        return self.mean_s if now - self._mean_at < REPEAT_S else 0.0

    def worst_s(self, now: float) -> float:
        """It fades."""
        fading: float = 0.5 ** (max(now - self._worst_at, 0.0) / HALF_LIFE_S)
        return self._worst_s * fading

    def _without_freezes_s(self, now: float, wait_s: float) -> float:
        wait_s = max(min(wait_s, now - self._thawed_at), 0.0)
        if wait_s <= NOTICED_S:
            return wait_s
        before_s = self._peak_s * max(1 - (now - self._peak_at) / REPEAT_S, 0.0)
        peak_s = min(wait_s, LONGEST_S)
        if peak_s > before_s:
            self._peak_s, self._peak_at = peak_s, now
        if wait_s <= self._lone_s or peak_s <= 2 * before_s:
            return wait_s
        self._thawed_at = now
        return before_s
