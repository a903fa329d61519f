"""A run's breaches one by one, so that each can be put down to a known issue or left standing."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Final

import numpy as np

from hivewise.lab.check.findings import Findings, found, listed
from hivewise.lab.check.labels import Labels
from hivewise.lab.check.lookup import Bools
from hivewise.lab.check.news import News
from hivewise.lab.check.quality import poor_periods
from hivewise.lab.check.run import Run
from hivewise.lab.check.tally import Judge
from hivewise.lab.world import Event

LABEL: Final = "missing_label"
PERIOD: Final = "poor_stable_period"
UNPOOLED: Final = "unpooled_offer"


def _labels(judge: Judge) -> Labels:
    return Labels(judge.run, judge.offers, judge.scores, judge.journeys, judge.receipts)


def _news(judge: Judge) -> News:
    return News(judge.run, judge.offers, judge.scores, judge.receipts)


class Breaches:
    """Each excuse returns how many breaches it ended. It never adds a reply's."""

    def __init__(self, folder: Path) -> None:
        self._run = Run(folder)
        self._judge = Judge(self._run)
        self._labels = _labels(self._judge)
        self._unlabelled, self._describe = self._labels.unlabelled()
        self._low = self._judge.scores.low.copy()
        self._unpooled = _news(self._judge).unpooled()
        self._supposed: list[Event] = []
        self._cuts_of = defaultdict[str, list[Event]](list)

    def excuse_unheard(self, cuts_of: Mapping[str, Sequence[Event]]) -> Counter[str]:
        """The labels that are missing only for offers which their own device's cuts would hide.

        Such a cut excuses nothing where its device is the asker, a relay or the voucher.
        """
        for name, cuts in cuts_of.items():
            self._cuts_of[name] += cuts
        names = np.array(self._run.names)
        left, _ = self._labels.unlabelled(experts=~np.isin(names, [*self._cuts_of]))
        for name, cuts in self._cuts_of.items():
            missed, _ = self._labels.unlabelled(experts=names == name)
            if missed.any():
                left |= missed & _labels(self._with(cuts)).unlabelled(experts=names == name)[0]
        ended = int((self._unlabelled & ~left).sum())
        self._unlabelled &= left
        return +Counter({LABEL: ended})

    def excuse_cuts(self, cuts: Sequence[Event]) -> Counter[str]:
        """The answers that would not be poor if these cuts, and all before, had happened."""
        if not cuts or not self._poor_periods():
            return Counter()
        self._supposed += cuts
        return self.excuse_poor(~self._with(self._supposed).scores.low)

    def excuse_unpooled(self, cuts: Sequence[Event]) -> Counter[str]:
        """The replies that leave out only offers which these cuts would hide."""
        if not cuts or not self._unpooled.any():
            return Counter()
        left = _news(self._with(cuts)).unpooled()
        ended = int((self._unpooled & ~left).sum())
        self._unpooled &= left
        return +Counter({UNPOOLED: ended})

    def _with(self, cuts: Sequence[Event]) -> Judge:
        return Judge(Run(self._run.folder, supposed=cuts))

    def excuse_poor(self, excused: Bools) -> Counter[str]:
        periods = self._poor_periods().keys()
        self._low &= ~excused
        return +Counter({PERIOD: len(periods - self._poor_periods().keys())})

    def _poor_periods(self) -> dict[int, str]:
        return poor_periods(self._run, self._judge.scores, self._low)

    def findings(self) -> Findings:
        """Those that nothing has excused."""
        return {
            LABEL: found(self._unlabelled, self._describe),
            UNPOOLED: found(self._unpooled, self._judge.scores.describe),
            PERIOD: listed([*self._poor_periods().values()]),
        }
