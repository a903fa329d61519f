"""What riders got: the good share, the wait, why answers were missed, and how both recover."""

from itertools import groupby
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from hivewise.lab.check.lookup import Bools, History, Section, mean, percentile, share, take
from hivewise.lab.check.repeats import stale_answers
from hivewise.lab.check.run import Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.check.stalls import late_replies
from hivewise.lab.world import Floats, Ints

RECOVERED_SHARE: Final = 0.98
_RECOVERED_FOR_S: Final = 5
_WAKES: Final = "resume", "start", "wipe"
_SLEEPS: Final = "pause", "leave", "kill"
_LISTED_EVENTS: Final = 40
_LISTED_MISSES: Final = 100_000


class Service:
    def __init__(self, run: Run, scores: Scores) -> None:
        self._run, self._scores = run, scores
        self._due_s = scores.asked.due_s
        self._last_s = float(self._due_s.max(initial=0))
        self._good_before = np.append(0, scores.good.cumsum())
        self._answerable_before = np.append(0, scores.answerable.cumsum())
        self._missed = scores.answerable & ~scores.good
        self._causes = _causes(scores, self._missed)

    def headline(self) -> Section:
        scores = self._scores
        _, context = np.unique(scores.asked.context[scores.answerable], return_inverse=True)
        by_context = np.bincount(context, scores.good[scores.answerable]) / np.bincount(context)
        starts_s = np.arange(0, max(self._last_s - 5, 0) + 0.1, 0.1)
        windows = self._good_shares(starts_s, 5)
        worst = np.nanargmin(windows) if np.isfinite(windows).any() else None
        return {
            "asked": len(self._due_s),
            "answerable": int(scores.answerable.sum()),
            "answered": int(scores.answered.sum()),
            "good": int(scores.good.sum()),
            "good_share": share(scores.good.sum(), scores.answerable.sum()),
            "good_share_worst_5s": None if worst is None else round(float(windows[worst]), 6),
            "worst_5s_from_s": None if worst is None else round(float(starts_s[worst]), 1),
            "good_share_by_context": mean(by_context),
            "near_best_share": share(scores.near_best.sum(), scores.answerable.sum()),
            "answered_share": mean(scores.answered),
            "vouched_share": mean(scores.answered & ~scores.labelled),
            "oldest_repeat_ms": percentile(scores.age_s[~scores.stale] * 1000, 100),
            "repeated_share": mean(((scores.age_s > 0) & ~scores.stale)[scores.answered]),
            **self.apart(),
            "p50_ms": self._wait_ms(slice(None), 50),
            "p99_ms": self._wait_ms(slice(None), 99),
            "max_ms": self._wait_ms(slice(None), 100),
            "answer_p50_ms": self._wait_ms(scores.answered, 50),
            "answer_p99_ms": self._wait_ms(scores.answered, 99),
            "misses": dict(
                self._causes.value_counts().sort("count", "cause", descending=True).rows()
            ),
        }

    def apart(self) -> dict[str, Section]:
        """The kinds of reply that are reported apart."""
        scores = self._scores
        disputed = {
            "answers": int(scores.disputed.sum()),
            "share": mean(scores.disputed[scores.answered]),
            "misses": int((scores.disputed & self._missed).sum()),
        }
        late = late_replies(self._run, scores)
        return {"disputed": disputed, "stale": stale_answers(scores), "late": late}

    def per_second(self) -> Section:
        scores = self._scores
        second = self._due_s.clip(min=0).astype(np.int64)
        size = int(second.max(initial=-1)) + 1

        def tally(rows: Bools | Ints) -> list[int]:
            counts: list[int] = np.bincount(second[rows], minlength=size).tolist()
            return counts

        missed = np.flatnonzero(self._missed)
        good, answerable = tally(scores.good), tally(scores.answerable)
        answered = tally(scores.answered)
        return {
            "asked": np.bincount(second).tolist(),
            "answerable": answerable,
            "good": good,
            "degraded": tally(scores.labelled),
            "good_share": list(map(share, good, answerable)),
            "low_answer_share": list(map(share, tally(scores.low), answered)),
            "p50_ms": [self._wait_ms(self._between(s, s + 1), 50) for s in range(size)],
            "p99_ms": [self._wait_ms(self._between(s, s + 1), 99) for s in range(size)],
            "misses": {
                cause: tally(missed[(self._causes == cause).to_numpy()])
                for cause in self._causes.unique().sort()
            },
        }

    def recoveries(self) -> tuple[list[Section], float | None]:
        """The aftermath of the largest events, and the slowest recovery from any.

        Like events within one second count as one. A recovery that never came lasts to the end.
        """
        events = [event for event in self._run.timeline.disturbances if event.action != "ready"]
        events.sort(key=lambda event: event.action)
        found: list[Section] = []
        for (action, _), group in groupby(events, lambda event: (event.action, int(event.at_s))):
            alike = list(group)
            devices = [device for event in alike for device in event.devices]
            fog = int(self._run.is_fog[devices].sum())
            found.append(
                {"at_s": alike[0].at_s, "action": action, "devices": len(devices), "fog": fog}
            )
        found.sort(key=lambda event: (-event["fog"], -event["devices"]))
        largest = sorted(found[:_LISTED_EVENTS], key=lambda event: event["at_s"])
        waits_s = [
            round(self._last_s - at_s, 1) if (wait := self._recovery_s(at_s)) is None else wait
            for at_s in {event["at_s"] for event in found if event["at_s"] < self._last_s}
        ]
        return [e | self._aftermath(e["at_s"]) for e in largest], max(waits_s, default=None)

    def waking(self) -> Section:
        """From a device's `resume` or `start` to its first good answer before it next stops.

        Only answerable questions count. Much of the wait may be for the rider to ask one.
        """
        scores, events = self._scores, self._run.timeline.events
        changes = [
            (device, at_s, action in _WAKES)
            for at_s, action, devices in events
            for device in (devices if action in (*_WAKES, *_SLEEPS) else ())
        ]
        devices, at_s, wakes = np.array(changes, float).reshape(-1, 3).T
        rows = np.flatnonzero(scores.answerable & np.isin(scores.asked.asker, devices))
        last = History(devices.astype(np.int64), at_s).latest(
            scores.asked.asker[rows], self._due_s[rows]
        )
        awake = take(wakes, last, 0) > 0
        rows, last = rows[awake], last[awake]
        wakings, first = np.unique(last, return_index=True)
        good = scores.good[rows]
        woken, first_good = np.unique(last[good], return_index=True)
        good_s = scores.column("replied_s")[rows[good][first_good]]
        waits_s, asked_s = good_s - at_s[woken], self._due_s[rows[first[np.isin(wakings, woken)]]]
        return {
            "wakings": len(first),
            "first_question_good_share": mean(good[first]),
            "never_good": len(first) - len(woken),
            "first_good_p50_s": percentile(waits_s, 50),
            "first_good_p99_s": percentile(waits_s, 99),
            "from_first_question_p99_s": percentile(good_s - asked_s, 99),
        }

    def _recovery_s(self, at_s: float) -> int | None:
        poor = self._good_shares(np.arange(at_s, self._last_s, 1.0), 1) < RECOVERED_SHARE
        return next((s for s in range(len(poor)) if not poor[s : s + _RECOVERED_FOR_S].any()), None)

    def _aftermath(self, at_s: float) -> Section:
        rows = self._between(at_s, at_s + 10)
        return {
            "recovery_s": self._recovery_s(at_s),
            "good_share_next_10s": mean(self._scores.good[rows][self._scores.answerable[rows]]),
            "p99_ms_next_10s": self._wait_ms(rows, 99),
        }

    def write_misses(self) -> None:
        """An even sample of the answerable questions that got no good answer, for debugging."""
        scores, names = self._scores, pl.Series(self._run.names)
        rows = np.flatnonzero(self._missed)
        misses = scores.replies[rows].select(
            "question",
            due_s=self._due_s[rows],
            asker=names.gather(scores.asked.asker[rows]),
            cause=self._causes,
            wait_ms=(scores.wait_s[rows] * 1000).round(1),
            best_node=names.gather(scores.best.device[rows]),
            best=scores.best.confidence[rows],
            **{name: pl.col(name) for name in ("node", "confidence", "age_ms", "id", "path")},
        )
        sample = misses.gather_every(len(rows) // _LISTED_MISSES + 1)
        sample.write_csv(self._run.folder / "misses.csv")

    def _good_shares(self, starts_s: NDArray[np.floating], length_s: float) -> Floats:
        """NaN where nothing was answerable."""
        first, end = np.searchsorted(self._due_s, [starts_s, starts_s + length_s])
        answerable = self._answerable_before[end] - self._answerable_before[first]
        good = self._good_before[end] - self._good_before[first]
        shares: Floats = good / np.where(answerable, answerable, np.nan)
        return shares

    def _between(self, from_s: float, to_s: float) -> slice:
        return slice(*np.searchsorted(self._due_s, [from_s, to_s]))

    def _wait_ms(self, rows: slice | Bools, percent: float) -> float | None:
        waits_s = self._scores.wait_s[rows]
        return percentile((waits_s[~np.isnan(waits_s)] * 1000).round(3), percent)


def _causes(scores: Scores, missed: Bools) -> pl.Series:
    reason = pl.col("reason").fill_null("unlabelled")
    cause = (
        pl.when(pl.col("replied_s").is_null())
        .then(pl.lit("no reply"))
        .when(pl.Series(~scores.in_time[missed]))
        .then(pl.lit("late"))
        .when(pl.Series(scores.near_best[missed]))
        .then(pl.lit("stale"))
        .when(pl.col("outcome") == "answer")
        .then("low answer, " + reason)
        .otherwise("refused, " + reason)
    )
    return scores.replies.filter(missed).select(cause=cause).to_series()
