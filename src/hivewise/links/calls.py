"""When to take a call, and when to make one.

A handshake takes three round trips and is given up after 3 s. If a node's input waited for a
second, all its handshakes would cost their work and then fail, and their callers would try again
at once. So a node that is behind turns callers away at their first packet, and tells them how
long to stay away: the longer it has been swamped, the longer.
"""

from collections.abc import Callable
from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.links.wire import DIAL_TIMEOUT_S, Address

BEHIND_S: Final = 0.15
LONGEST_WAIT_S: Final = 8
_USUALLY_IN_S: Final = 2.0
_SURELY_BACK_S: Final = DIAL_TIMEOUT_S + 1
"""After its wait, a caller needs a tick and a handshake to get in, or else to knock again."""
_BRIEF_S: Final = 6.0
"""Well within the 10 s that an offer has to reach its keepers."""
DIALS_KEPT_S: Final = 30.0
"""Longer than any pause between dials."""


class Calls:
    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self._swamped_at = self._all_back_at = self._held_until = -inf
        self._dialled: dict[Address, tuple[float, float]] = {}
        """When each address was last dialled, and a random share of the pause that follows."""
        self._waits: dict[Address, float] = {}
        """When each node that turned this one away may be dialled again."""

    # Taking calls

    def wait_for_caller_s(self) -> int:
        """How long one who calls now must stay away. 0 lets it in."""
        now = self._agenda.now
        if self._agenda.waited_s < BEHIND_S:
            return 0
        if now > self._all_back_at:
            self._swamped_at = now
        wait_s = min(1 + int(now - self._swamped_at), LONGEST_WAIT_S)
        self._all_back_at = now + wait_s + _SURELY_BACK_S
        return wait_s

    @property
    def awaits_callers(self) -> bool:
        """Whether some caller that was turned away may not be back yet."""
        return self._agenda.now < self._all_back_at

    @property
    def keeps_out(self) -> bool:
        """Whether some caller may by now have been kept out for long."""
        return self.awaits_callers and self._agenda.now > self._swamped_at + _BRIEF_S

    # Making calls

    def take_turn(self, address: Address, pause_s: float, random: Callable[[], float]) -> bool:
        """Whether to dial now. The pause is the caller's own: a slow retry holds up no other."""
        now = self._agenda.now
        at, share = self._dialled.get(address, (-inf, 0.0))
        if now < self._waits.get(address, at + DIAL_TIMEOUT_S + pause_s * share):
            return False
        self._waits.pop(address, None)
        self._dialled[address] = now, random()
        return True

    def turned_away(self, address: Address, wait_s: int) -> None:
        """Those who were turned away together come back over the second half of the wait."""
        _, share = self._dialled.get(address, (0.0, 1.0))
        until = self._agenda.now + min(max(wait_s, 1), LONGEST_WAIT_S) * (1 + share) / 2
        self._waits[address] = until
        self._held_until = max(self._held_until, until)

    def waits_for(self, address: Address) -> bool:
        return self._agenda.now < self._waits.get(address, -inf)

    @property
    def left_to_wait_s(self) -> float:
        """Until the last wait that this node was given is over."""
        return self._held_until - self._agenda.now

    @property
    def held_back(self) -> bool:
        """Whether a missing link may be for want of a turn, and not of a peer."""
        return self.left_to_wait_s > -_USUALLY_IN_S

    def forget_stale(self) -> None:
        old = self._agenda.now - DIALS_KEPT_S
        self._dialled = {to: dial for to, dial in self._dialled.items() if dial[0] > old}
        self._waits = {to: until for to, until in self._waits.items() if until > old}
