"""How often an idle expert must send, so that its NAT still lets its homes' packets in.

Only a packet from outside can show that. So the phone has a home call it back at the end of a
period, and puts its keep-alive off for a moment. If the NAT has forgotten it, the call gets in only
after that keep-alive, and the phone shortens the period. journal/phones.md has the other ways that
were weighed.
"""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.routing.messages import CallBack
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import KEEP_ALIVE_S, USUAL_KEEP_ALIVE_S

_PERIODS_S: Final[tuple[float, ...]] = KEEP_ALIVE_S, USUAL_KEEP_ALIVE_S, 18.0, 13.0
"""For NATs that remember 35, 30, 20 and 15 s. With a shorter one the radio would never sleep."""
_UNPROVEN_S: Final = 18.0
"""The longest period that is used with no trial. Few carriers forget sooner."""
_LEAD_S: Final = 2.5
"""In a trial the keep-alive waits this long after the call is due, to leave time for paging."""
_RETRIAL_S: Final = 600.0
"""A phone may change networks with no word from its app."""
_PASSES: Final = 6
"""It tries a longer period after so many. One that fails leaves it out of reach for a while."""
_ROUND_S: Final = 1.0


class Nat:
    __slots__ = ("_agenda", "_began_at", "_passes", "_step", "_trial", "_trial_at")

    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self._step, self._passes = _PERIODS_S.index(USUAL_KEEP_ALIVE_S), 0
        self._trial: Neighbour | None = None
        """The home whose call it awaits."""
        self._began_at = self._trial_at = -inf

    @property
    def period_s(self) -> float:
        period_s = _PERIODS_S[self._step]
        return period_s if self._passes or self._trial is not None else min(period_s, _UNPROVEN_S)

    @property
    def quiet_s(self) -> float:
        """Until its next keep-alive. A trial must show that the NAT remembers a whole period."""
        return self.period_s if self._trial is None else self._call_s + _LEAD_S

    @property
    def _call_s(self) -> float:
        """No silence may be longer than `KEEP_ALIVE_S`, so that period is not tried in full."""
        return min(_PERIODS_S[self._step], KEEP_ALIVE_S - _LEAD_S)

    def begin_period(self, homes: list[Neighbour], idle: bool) -> Neighbour | None:
        """Returns the home that has a part in a trial, and so must not miss this keep-alive."""
        now, overdue, self._trial = self._agenda.now, self._trial, None
        if overdue is not None or not idle or now < self._trial_at:
            return overdue
        if self._step and self._passes >= _PASSES:
            self._step, self._passes = self._step - 1, 0
        home = self._trial = min(homes, key=lambda link: link.heard_at)
        self._began_at = now
        home.send(CallBack(int(1000 * self._call_s)))
        return home

    def called_back(self, others: list[Neighbour]) -> bool:
        """Returns whether the call came in time."""
        now, began_at, in_time = self._agenda.now, self._began_at, self._trial is not None
        self._began_at, self._trial = -inf, None
        if self._agenda.stalled_at >= began_at:  # a frozen phone would blame its NAT
            return in_time
        if not in_time:
            shortest = self._step == len(_PERIODS_S) - 1
            self._step, self._passes = self._step + (not shortest), 0
            self._trial_at = now + shortest * _RETRIAL_S
        elif all(link.heard_at < began_at + _ROUND_S for link in others):
            # Some NATs keep one entry for all of a phone's peers, which any of them refreshes.
            self._passes, self._trial_at = self._passes + 1, now + _RETRIAL_S
        return in_time
