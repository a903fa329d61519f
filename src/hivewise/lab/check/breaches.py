"""A run's breaches one by one, so that each can be put down to a known issue or left standing."""

from collections import Counter
from collections.abc import Collection, Iterable, Sequence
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
OUTDATED: Final = tuple(f"outdated_{what}" for what in ("stale", "consensus", "dispute", "nearby"))


class _Replies:
    """Those that fall short, by the kind of breach that they are or add to."""

    def __init__(self, run: Run) -> None:
        judge = Judge(run)
        self.scores = scores = judge.scores
        labels = Labels(run, judge.offers, scores, judge.journeys)
        unlabelled, self.describe_label = labels.unlabelled()
        news = News(run, judge.offers, scores).faults()
        self.short = {LABEL: unlabelled, PERIOD: scores.low.copy()}
        self.short |= {kind: news[kind] for kind in OUTDATED}


class Breaches:
    """Each excuse returns how many breaches of each kind it ended. It never adds a reply's."""

    def __init__(self, folder: Path) -> None:
        self._run, self._supposed = Run(folder), list[Event]()
        self._left = _Replies(self._run)

    def excuse_cuts(self, cuts: Sequence[Event], kinds: Collection[str]) -> Counter[str]:
        """The replies that would not fall short if these cuts, and all before, had happened."""
        if not cuts or not any(self.findings()[kind]["count"] for kind in kinds):
            return Counter()
        self._supposed += cuts
        otherwise = _Replies(Run(self._run.folder, supposed=self._supposed))
        return self._excuse({kind: ~otherwise.short[kind] for kind in kinds})

    def excuse_poor_answers(self, spells: Iterable[tuple[float, float]]) -> Counter[str]:
        due_s = self._left.scores.asked.due_s
        during = np.zeros(len(due_s), bool)
        for from_s, to_s in spells:
            during |= (from_s <= due_s) & (due_s < to_s)
        return self._excuse({PERIOD: during})

    def _excuse(self, replies: dict[str, Bools]) -> Counter[str]:
        ended, periods = Counter[str](), self._poor_periods().keys()
        for kind, excused in replies.items():
            ended[kind] = int((self._left.short[kind] & excused).sum())
            self._left.short[kind] &= ~excused
        ended[PERIOD] = len(periods - self._poor_periods().keys())
        return +ended

    def _poor_periods(self) -> dict[int, str]:
        return poor_periods(self._run, self._left.scores, self._left.short[PERIOD])

    def findings(self) -> Findings:
        """Those that nothing has excused."""
        left = self._left
        return {kind: found(left.short[kind], left.scores.describe) for kind in OUTDATED} | {
            LABEL: found(left.short[LABEL], left.describe_label),
            PERIOD: listed([*self._poor_periods().values()]),
        }
