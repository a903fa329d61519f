"""How late this process has lately been woken, so that its last timers can allow for as much."""

import time
from typing import Final

HALF_LIFE_S: Final = 2.0
LONGEST_S: Final = 0.1
"""A longer wait counts as this, so that one pause is forgotten in seconds."""
_NOTICED_S: Final = 0.003  # a loop's timers are not much finer


class Lateness:
    """The worst wait, fading. A deadline is missed by the worst, and an average hides that."""

    __slots__ = ("_at", "_worst_s")

    def __init__(self) -> None:
        self._worst_s = self._at = 0.0

    def saw(self, late_s: float) -> bool:
        """Returns whether that is the new worst."""
        if late_s <= _NOTICED_S or late_s <= self.worst_s(now := time.monotonic()):
            return False
        self._worst_s, self._at = min(late_s, LONGEST_S), now
        return True

    def worst_s(self, now: float) -> float:
        """`now` is a reading of `time.monotonic()`."""
        return self._worst_s * float(0.5 ** ((now - self._at) / HALF_LIFE_S))
