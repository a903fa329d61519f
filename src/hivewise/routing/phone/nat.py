"""How often an idle expert must send, so that its NAT still lets its homes' packets in.

Only a packet from outside can show that. So the phone has a home call it back at the end of a
period, and puts its keep-alive off for a moment. If the NAT has forgotten it, the call gets in only
after that keep-alive, and the phone shortens the period. Other packets to that home spoil a trial.
A phone that has passed none then uses the shortest period, until it has had the quiet for a trial.
journal/phones.md has the other ways that were weighed.
"""

from math import inf
from typing import Final

from hivewise.links.agenda import Agenda
from hivewise.routing.messages import CallBack
from hivewise.routing.neighbour import Neighbour
from hivewise.routing.params import KEEP_ALIVE_S, USUAL_KEEP_ALIVE_S

_LEAD_S: Final = 2.5
"""In a trial the keep-alive waits this long after the call is due, to leave time for paging."""
_PERIODS_S: Final[tuple[float, ...]] = KEEP_ALIVE_S - _LEAD_S, USUAL_KEEP_ALIVE_S, 18.0, 13.0
"""For NATs that remember 32, 30, 20 and 15 s. With a shorter one the radio would never sleep, and
the trial of a longer one would take more silence than the rule for labels allows."""
_UNPROVEN_S: Final = 18.0
"""The longest period that is used with no trial. Few carriers forget sooner."""
_RETRIAL_S: Final = 600.0
"""A phone may change networks with no word from its app."""
_PASSES: Final = 6
"""It tries a longer period after so many. One that fails leaves it out of reach for a while."""
_ROUND_S: Final = 1.0


class Nat:
    __slots__ = (
        "_agenda", "_began_at", "_passes", "_skipped", "_spoilt", "_step", "_trial", "_trial_at",
        "_tried_at",
    )  # fmt: skip

    def __init__(self, agenda: Agenda) -> None:
        self._agenda = agenda
        self._step, self._passes = _PERIODS_S.index(USUAL_KEEP_ALIVE_S), 0
        self._trial: Neighbour | None = None
        """The home whose call it awaits."""
        self._began_at = self._tried_at = self._trial_at = -inf
        """When the present period began, when the latest trial did, and when the next is due."""
        self._spoilt = False
        """Whether the latest trial was."""
        self._skipped = False
        """Whether it has put off the trial of the usual period, since it was being asked."""

    @property
    def period_s(self) -> float:
        if self._passes or self._trial is not None:
            return _PERIODS_S[self._step]
        return _PERIODS_S[-1] if self._spoilt else min(_PERIODS_S[self._step], _UNPROVEN_S)

    @property
    def quiet_s(self) -> float:
        """Until its next keep-alive. A trial must show that the NAT remembers a whole period."""
        return self.period_s + _LEAD_S * (self._trial is not None)

    @property
    def look_at(self) -> float:
        """The next `watch_trial` must come before the silence of a spoilt trial can cost an ask."""
        return inf if self._trial is None or self._passes else self._agenda.now + _PERIODS_S[-1]

    def watch_trial(self) -> None:
        if self._trial is not None and not (self._passes or self._is_quiet(self._trial)):
            self._trial, self._tried_at, self._spoilt = None, -inf, True
            if _PERIODS_S[self._step] == USUAL_KEEP_ALIVE_S:  # a shorter one loses fewer asks
                self._step, self._skipped = self._step + 1, True

    def _is_quiet(self, home: Neighbour) -> bool:
        return home.heard_at < self._began_at + _ROUND_S + home.rtt_s

    def begin_period(self, homes: list[Neighbour], idle: bool) -> Neighbour | None:
        """Returns the home that has a part in a trial, and so must not miss this keep-alive."""
        now, overdue, self._trial = self._agenda.now, self._trial, None
        if self._spoilt and not any(self._is_quiet(home) for home in homes):
            self._trial_at = now + KEEP_ALIVE_S  # asks that come sooner would spoil it or be lost
        self._began_at = now
        if overdue is not None or not idle or now < self._trial_at:
            return overdue
        if self._step and self._passes >= _PASSES:
            self._step, self._passes = self._step - 1, 0
        home = self._trial = min(homes, key=lambda link: link.heard_at)
        self._tried_at, self._spoilt = now, False
        home.send(CallBack(int(1000 * self.period_s)))
        return home

    def called_back(self, others: list[Neighbour]) -> bool:
        """Returns whether the call came in time."""
        now, began_at, in_time = self._agenda.now, self._tried_at, self._trial is not None
        self._tried_at, self._trial = -inf, None
        if self._agenda.stalled_at >= began_at:  # a frozen phone would blame its NAT
            return in_time
        if not in_time:
            shortest = self._step == len(_PERIODS_S) - 1
            self._step, self._passes = self._step + (not shortest), 0
            self._trial_at, self._skipped = now + shortest * _RETRIAL_S, False
        elif self._skipped:
            self._step, self._skipped = self._step - 1, False
        elif all(link.heard_at < began_at + _ROUND_S for link in others):
            # Some NATs keep one entry for all of a phone's peers, which any of them refreshes.
            self._passes, self._trial_at = self._passes + 1, now + _RETRIAL_S
        return in_time
