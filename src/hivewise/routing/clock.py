"""The hubs' common clock, by which a keeper that returns tells how old its disk is.

Leases travel as durations, so only disks need it. It runs on each hub's steady clock, and passes
from keeper to keeper. Wall clocks, which may be wrong or reset, count only when no neighbour
has it. Most of the fellows must then agree. That begins a new *era*, and an earlier era wins.
"""

from typing import Final

AGREED_S: Final = 5.0
"""Clocks that are closer say the same. A lease has this much to spare at each end."""


class Clock:
    def __init__(self, reading: float, era: int, now: float) -> None:
        """`reading` is a guess from the wall clock. `era` is from the disk, or 0 on a new one."""
        self.ahead_s, self.era, self.known = reading - now, era, False
        self._guesses: dict[int, tuple[float, int]] = {-1: (self.ahead_s, era)}

    def hear(self, seat: int, reading: float, era: int, known: bool, now: float) -> None:
        """A reading can only be late, so within an era the later is the truer."""
        ahead_s = reading - now
        if not known:
            self._guesses[seat] = ahead_s, era
        elif not self.known or (-era, ahead_s) > (-self.era, self.ahead_s):
            self.ahead_s, self.era, self.known = ahead_s, era, True

    def guess(self, fellows: int) -> None:
        """Call once those of the fellows that are in reach have had the time to be heard."""
        if self.known:
            return
        guesses = list(self._guesses.values())
        voters = sorted([one for one in guesses if one[1]] or guesses)
        middle_s = voters[len(voters) // 2][0]
        against = [era for ahead_s, era in voters if era and abs(ahead_s - middle_s) > AGREED_S]
        if 2 * (len(guesses) - len(against)) > fellows + 1 or len(guesses) > fellows:
            self.ahead_s, self.known = middle_s, True
            self.era = max([era for _, era in guesses]) + 1
