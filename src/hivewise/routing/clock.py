"""The hubs' common clock, by which a keeper that returns tells how old its disk is.

Leases travel as durations, so only disks need it. It runs on each hub's steady clock, and passes
from keeper to keeper. Wall clocks, which may be wrong or reset, count only when no neighbour
has it. That begins a new *era*, and an earlier era wins. Unless most of a zone's keepers then
agree, records are kept by the earliest of the clocks, and served by the latest. The difference is
*doubt*. Keepers that come later still vote, and once most agree, the needless part is taken back.
"""

from typing import Final

_LAST_READING_S: Final = 1e12
"""No clock reads more, and to follow one that did would leave the wire's range."""
AGREED_S: Final = 5.0
"""Clocks that are closer say the same. A lease has this much to spare at each end."""
OWN: Final = -1
"""In place of this hub's seat."""


def _agreed(votes: dict[int, float], silent: set[int], among: int) -> float | None:
    """The middle one, if most of so many are near it."""
    middle_s = sorted(votes.values())[len(votes) // 2]
    near = {seat for seat, one in votes.items() if abs(one - middle_s) <= AGREED_S}
    return middle_s if 2 * len(near - silent) > among else None


class Clock:
    def __init__(
        self, reading: float, era: int, doubt_s: float, now: float, vote_s: float | None = None
    ) -> None:
        """`reading` is a guess from the wall clock. The rest is from the disk, or 0 if new."""
        self.ahead_s, self.era, self.known = reading - now, era, False
        self.doubt_s = doubt_s
        """How much time it may have lost at the beginnings of all its eras."""
        self.settled: tuple[float, float] | None = None
        """The most that the doubt has been, and what it should have been, once that is known."""
        self._most_s = self._moved_s = 0.0
        """The most that it was, and how much of that it used up, when better clocks were taken."""
        self._votes: dict[int, tuple[float, float]] = {}
        self._on_disk = doubt_s, vote_s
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

    @property
    def vote_s(self) -> float | None:
        """What the doubt should be, by its own wall clock. Its disk has since taken the guess."""
        doubt_s, vote_s = self._on_disk
        vote_s = vote_s if abs(self.doubt_s - doubt_s) <= AGREED_S else doubt_s
        if vote_s is None or OWN in self.reset:
            return None
        return vote_s + self._guesses[OWN][0] - self.ahead_s

    def count_vote(self, seat: int, doubt_s: float, ahead_s: float, keepers: int) -> None:
        """Its vote, added to how far its common clock is ahead of this node's."""
        self._votes[seat] = doubt_s, ahead_s
        if self.known and self.settled is None:
            alike = [s for s, one in self._votes.items() if abs(one[0] - self.doubt_s) <= AGREED_S]
            votes = {seat: self._votes[seat][1] - self.ahead_s for seat in alike}
            votes |= {} if (own_s := self.vote_s) is None else {OWN: own_s}
            self._settle(_agreed(votes, set(), max(keepers, len(votes))) if votes else None)

    def _settle(self, doubt_s: float | None) -> None:
        if doubt_s is not None:
            self.settled = max(self.doubt_s, self._most_s), doubt_s + self._moved_s

    def needless_s(self, doubt_s: float) -> float | None:
        """Of a record that allowed for the doubt when it was so large. None while that is open."""
        if self.settled is None or doubt_s > self.settled[0] + AGREED_S:
            return None
        return max(doubt_s - self.settled[1], 0.0)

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
                leap_s = max(ahead_s - self.ahead_s, 0.0)
                allowed_s = min(leap_s, max(self.doubt_s - doubt_s, 0.0))
                self.lost_s += leap_s - allowed_s
                self._moved_s += allowed_s
                self._most_s = max(self._most_s, self.doubt_s)
                self._settle(doubt_s if era < self.era else None)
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
        votes = {seat: one[0] for seat, one in self._guesses.items()}
        if (agreed_s := _agreed(votes, self.reset, max(keepers, len(voters)))) is not None:
            self.ahead_s = agreed_s
        elif must:
            self.ahead_s, self._was_hurried = voters[0][0], True
            self.doubt_s += voters[-1][0] - voters[0][0]
        else:
            return
        last = max([era for _, era in guesses])
        self.era, self.known = last + 1 if last else self._first_era, True
