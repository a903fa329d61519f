"""A question in a dial's first packet, which a hub must never take twice (RFC 8446, section 8).

With each ticket a hub gives a reading of its own clock, which starts with its run and never steps.
The dialler adds the ticket's age, and stamps its question with the result and a nonce. The hub
takes only a fresh stamp of this run, and remembers the nonce until that stamp is too old.

A question that was not taken is sent again in the open session. That is safe only if the hub

- never takes it later: it bars the nonce of each stamp that is fresh, or has yet to be;
- never took it before: it says how far back it remembers, and the dial must be younger than that.

No wall clock is trusted. A wrong one can only cost a round trip. Both wires use this module.
"""

from collections import deque
from typing import Final, TypeAlias

from hivewise.links.agenda import Agenda
from hivewise.links.wire import Early

FRESH_S: Final = 10.0
"""How far a stamp may be from the hub's clock. Wider forgives more drift, and needs more memory."""
MAX_TAKEN: Final = 32_768
MAX_BARRED: Final = 32_768
REPLY_FACTOR: Final = 3
"""An unproven address is sent at most this many times what came from it, as in RFC 9000."""
_REMEMBERED_S: Final = 2 * FRESH_S
_DRIFT_S: Final = 2.0
"""A dialler ignores less than this, since each correction is a write to its disk."""

Reading: TypeAlias = tuple[int, int]
"""Of a hub's clock: its epoch, which is new with each run, and milliseconds."""
HubClock: TypeAlias = tuple[int, float]
"""What a dialler keeps of one: the epoch, and how far it is ahead of the dialler's wall clock."""
Stamp: TypeAlias = tuple[int, int, int]
"""The reading that the dialler expects, and a nonce."""
Verdict: TypeAlias = tuple[bool, int]
"""Whether the hub has just taken the question. If not, for how many ms it is sure not to have."""

TAKEN: Final[Verdict] = True, 0
NO_VERDICT: Final[Verdict] = False, 0


def hub_clock(reading: Reading, wall_s: float, known: HubClock | None) -> HubClock:
    epoch, ahead_s = reading[0], reading[1] / 1000 - wall_s
    if known is not None and known[0] == epoch and abs(known[1] - ahead_s) < _DRIFT_S:
        return known
    return epoch, ahead_s


def make_stamp(clock: HubClock, wall_s: float, nonce: int) -> Stamp:
    return clock[0], round((wall_s + clock[1]) * 1000), nonce


def fate(verdict: Verdict, dialled_s: float) -> Early:
    """`dialled_s` is the time since the question first left."""
    taken, sure_ms = verdict
    if taken:
        return Early.TAKEN
    return Early.DECLINED if dialled_s < sure_ms / 1000 else Early.UNKNOWN


class Guard:
    """The hub's side. `epoch` must be far from that of any other run."""

    def __init__(self, agenda: Agenda, epoch: int, started_at: float) -> None:
        self._agenda, self._epoch, self._started_at = agenda, epoch, started_at
        self._taken: set[int] = set()
        self._taken_at: deque[tuple[float, int]] = deque()
        self._barred: set[int] = set()

    def __len__(self) -> int:
        return len(self._taken) + len(self._barred)

    def reading(self) -> Reading:
        return self._epoch, int((self._agenda.now - self._started_at) * 1000)

    def judge(self, stamp: Stamp | None, *, has_question: bool) -> Verdict:
        """A stamp comes with no question when its dial has fallen back to a full handshake."""
        now = self._agenda.now - self._started_at
        while self._taken_at and self._taken_at[0][0] < now - _REMEMBERED_S:
            self._taken.remove(self._taken_at.popleft()[1])
        if stamp is None or stamp[2] in self._taken:
            return NO_VERDICT
        epoch, at_ms, nonce = stamp
        ahead_s = at_ms / 1000 - now
        if epoch == self._epoch and ahead_s > -FRESH_S and nonce not in self._barred:
            if has_question and ahead_s < FRESH_S and len(self._taken) < MAX_TAKEN:
                self._taken.add(nonce)
                self._taken_at.append((now, nonce))
                return TAKEN
            self._bar(nonce)
        return False, int(min(now, _REMEMBERED_S) * 1000)

    def _bar(self, nonce: int) -> None:
        if len(self._barred) < MAX_BARRED:
            self._barred.add(nonce)
        else:  # a new epoch bars every stamp so far, and costs each dialler one round trip
            self._epoch, self._barred = self._epoch + 1, set()
