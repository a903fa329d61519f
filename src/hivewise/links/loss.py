"""Heavy loss, and the copies that get a packet through it.

Resends back off, since silence mostly means a peer that is dead or busy. But where most packets are
lost, a round trip seldom succeeds, and a change needs many of them within its grace. So a node that
misses most of its peers' packets sends each of its own several times while a change is waiting.
It adds this frame, so that the peer does the same in return:

LOSSY   no body     its sender misses most packets, and is waiting

The copies have one number, so the session delivers only the first.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.links.agenda import Agenda

COPIES: Final = 6
"""Where both ends lose 60%, two thirds of the packets then arrive, and not a sixth."""
ASKED_S: Final = 2.0
"""How long a peer's `LOSSY` lasts."""
_HEAVY_S: Final = 10.0
"""The copies hide the loss, so it is presumed to go on for this long."""
_BURST_S: Final = 0.05
"""Packets that leave together overtake each other, which looks like loss."""
_OUTAGE_S: Final = 2.5
"""The gap after a longer silence shows an outage, and no loss of packets by chance."""
_MOST_GAP: Final = 3
_FORGIVEN: Final = 0.4
"""For each packet that comes. So the score falls where under about three in ten are lost."""
_HEAVY: Final = 5.0
_BUDGET: Final = 600.0
_A_SECOND: Final = 300.0
"""The most copies that a node sends at once, and in the long run."""


class Loss:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self.score = 0.0
        """The packets that have lately been missed on all links, less what chance allows."""
        self.is_waiting: Callable[[], bool] = lambda: False
        """Whether this node has a change with no receipt."""
        self._heavy_until = self._spent_until = -inf

    def note(self, ahead: int, silent_s: float) -> None:
        """A packet has come, so far `ahead` of the link's newest. With 0 it has filled a gap."""
        agenda = self._agenda
        missed = min(ahead - 1, _MOST_GAP) if ahead <= 0 or _BURST_S < silent_s < _OUTAGE_S else 0
        self.score = max(self.score + max(missed, -1) - _FORGIVEN, 0.0)
        if agenda.behind:  # its own full queue drops packets, and copies would add to that
            self.score, self._heavy_until = 0.0, -inf
        elif self.score >= _HEAVY:
            self.score, self._heavy_until = 0.0, agenda.now + _HEAVY_S

    def is_pressing(self) -> bool:
        return self._agenda.now < self._heavy_until and self.is_waiting()

    def spend(self, copies: int) -> int:
        """How many of so many further packets it may send."""
        now = self._agenda.now
        spent_until = max(self._spent_until, now)
        left = 0 if self._agenda.behind else int(_BUDGET - (spent_until - now) * _A_SECOND)
        copies = max(min(copies, left), 0)
        self._spent_until = spent_until + copies / _A_SECOND
        return copies
