"""The hubs' common clock, by which a keeper that returns tells how old its disk is.

Leases travel as durations, so only disks need it. It runs on each hub's steady clock, and passes
from keeper to keeper. Wall clocks, which may be wrong or reset, count only when no neighbour
has it. That begins a new *era*, and an earlier era wins. Unless most of a zone's keepers then
agree, records are kept by the earliest of the clocks, and served by the latest.
"""

from typing import Final

_LAST_READING_S: Final = 1e12
"""No clock reads more, and to follow one that did would leave the wire's range."""
AGREED_S: Final = 5.0
"""Clocks that are closer say the same. A lease has this much to spare at each end."""
OWN: Final = -1
"""In place of this hub's seat."""


class Clock:
    def __init__(self, reading: float, era: int, doubt_s: float, now: float) -> None:
        """`reading` is a guess from the wall clock. The rest is from the disk, or 0 if new."""
        self.ahead_s, self.era, self.known = reading - now, era, False
        self.doubt_s = doubt_s
        """How much time it may have lost at the beginnings of all its eras."""
        self._guesses: dict[int, tuple[float, int]] = {OWN: (self.ahead_s, era)}
        self.reset: set[int] = set()
        """The seats whose wall clocks are behind their own disks. They add to no majority."""
        self.lost_s = 0.0
        """How far its eras have turned out to be behind."""
        self._was_hurried = False
        self._first_era = max(int(reading), 1)
        """So that boxes which have all been wiped do not overrule those that never stopped."""

    @property
    def voices(self) -> int:
        return len(self._guesses)

    def hear(
        self, seat: int, reading: float, era: int, known: bool, doubt_s: float, now: float
    ) -> None:
        """A reading can only be late, so within an era the later is the truer."""
        if abs(reading) > _LAST_READING_S:
            return
        ahead_s = reading - now
        if not known:
            self._guesses[seat] = ahead_s, era
            self.doubt_s = self.doubt_s if self.known else max(self.doubt_s, doubt_s)
        elif not self.known or (-era, ahead_s) > (-self.era, self.ahead_s):
            if self.known and (era < self.era or self._was_hurried):
                self.lost_s += max(ahead_s - self.ahead_s - max(self.doubt_s - doubt_s, 0.0), 0.0)
            self.ahead_s, self.era, self.known, self.doubt_s = ahead_s, era, True, doubt_s

    def guess(self, keepers: int, must: bool) -> None:
        """Call once the fellows in reach have had the time to be heard. A zone has so many
        `keepers`. If it `must`, it waits for no majority.
        """
        if self.known:
            return
        guesses = sorted(self._guesses.values())
        voters = [one for one in guesses if one[1]]  # only a disk knows how wrong its clock was
        voters = voters if 2 * len(voters) > keepers else guesses
        middle_s = guesses[len(guesses) // 2][0]
        near = {seat for seat, one in self._guesses.items() if abs(one[0] - middle_s) <= AGREED_S}
        if 2 * len(near - self.reset) > max(keepers, len(voters)):
            self.ahead_s = middle_s
        elif must:
            self.ahead_s, self._was_hurried = voters[0][0], True
            self.doubt_s += voters[-1][0] - voters[0][0]
        else:
            return
        last = max([era for _, era in guesses])
        self.era, self.known = last + 1 if last else self._first_era, True
