"""What riders got: the good share, the wait, why answers were missed, and how both recover.

It all comes from one table with a row for each question, so the tables of slices can be joined.
"""

from collections.abc import Sequence
from itertools import groupby, pairwise
from math import inf
from typing import Final

import numpy as np
import polars as pl
from numpy.typing import NDArray

from hivewise.lab.check.lookup import Bools, History, Section, mean, percentile, share, take
from hivewise.lab.check.run import DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.check.stalls import explained_by_stalls
from hivewise.lab.world import STARTS, Floats, Ints

RECOVERED_SHARE: Final = 0.98
_RECOVERED_FOR_S: Final = 5
_WORST_S: Final = 5
_WAKES: Final = "resume", *STARTS
_SLEEPS: Final = "pause", "leave", "kill"
_LISTED_EVENTS: Final = 40
_LISTED_MISSES: Final = 100_000
_FLAGS: Final = (
    *("answerable", "answered", "good", "near_best", "low"),
    *("labelled", "stale", "disputed"),
)
_FLEET_FLAGS: Final = "fleet_knows", "fleet_good", "deposited", "from_stopped", "superseded"
_ROUTE_LEGS: Final = 10
"""So many questions from one device at one moment are a route."""
_WHOLE_SHARE: Final = 0.9
_FAR_OFF: Final = 0.5
_LEVELS: Final = {"p50": 50, "p99": 99, "max": 100}


def tabulate(run: Run, scores: Scores) -> pl.DataFrame:
    """`alike` is how many answerable questions have the same context, and so for the fleet."""
    due_s = scores.asked.due_s
    _, context = np.unique(scores.asked.context, return_inverse=True)
    return pl.DataFrame(
        {
            "due_s": due_s,
            "wait_s": scores.wait_s,
            "age_s": scores.age_s,
            **{flag: getattr(scores, flag) for flag in (*_FLAGS, *_FLEET_FLAGS)},
            "asker": scores.asked.asker.astype(np.int32),
            "far_off": np.abs(scores.column("seconds") - scores.actual_s)
            > _FAR_OFF * scores.actual_s,
            "late": scores.late,
            "stalled": explained_by_stalls(run, scores),
            "stable": run.timeline.stable_period(due_s, due_s + DEADLINE_S) >= 0,
            "alike": np.bincount(context, scores.answerable)[context].astype(np.int32),
            "fleet_alike": np.bincount(context, scores.fleet_knows)[context].astype(np.int32),
            "cause": _causes(scores),
        }
    )


def shocks(run: Run) -> list[Section]:
    """The run's events. Like events within one second count as one."""
    events = [event for event in run.timeline.disturbances if event.action != "ready"]
    events.sort(key=lambda event: event.action)
    found: list[Section] = []
    for (action, _), group in groupby(events, lambda event: (event.action, int(event.at_s))):
        alike = list(group)
        devices = [device for event in alike for device in event.devices]
        fog = int(run.is_fog[devices].sum())
        found.append({"at_s": alike[0].at_s, "action": action, "devices": len(devices), "fog": fog})
    return found


class Service:
    """Of the questions in a table, which are in order and due from `from_s` on."""

    def __init__(self, table: pl.DataFrame, from_s: float = 0.0) -> None:
        self._table, self._from_s = table, from_s
        self._is: dict[str, Bools] = {
            flag.name: flag.to_numpy() for flag in table.select(pl.col(pl.Boolean))
        }
        self._due_s: Floats = table["due_s"].to_numpy()
        self._wait_s: Floats = table["wait_s"].to_numpy()
        self._age_s: Floats = table["age_s"].to_numpy()
        self._last_s = float(self._due_s.max(initial=from_s))
        self._before = {
            flag: np.append(0, self._is[flag].cumsum())
            for flag in ("good", "answerable", "fleet_good", "fleet_knows")
        }

    def _shares(self, name: str, hit: str, among: str, alike: str) -> tuple[Section, float | None]:
        """A share in its four forms, and when its worst 5 s began."""
        good, counted = self._is[hit], self._is[among]
        starts_s = np.arange(self._from_s, max(self._last_s - _WORST_S, self._from_s) + 0.1, 0.1)
        windows = self._good_shares(starts_s, _WORST_S, hit, among)
        worst = np.nanargmin(windows) if np.isfinite(windows).any() else None
        weights = 1 / self._table[alike].to_numpy()[counted]
        return {
            name: share(good.sum(), counted.sum()),
            f"{name}_worst_5s": None if worst is None else round(float(windows[worst]), 6),
            f"{name}_by_context": share(weights @ good[counted], weights.sum()),
            f"{name}_unlabelled": share((good & ~self._is["labelled"]).sum(), counted.sum()),
        }, None if worst is None else round(float(starts_s[worst]), 1)

    def _routes(self) -> Section:
        """A route is whole if nine in ten of the legs that the fleet knows are near its best."""
        legs = self._table.group_by("asker", "due_s").agg(
            pl.len(), pl.col("fleet_knows", "fleet_good").sum()
        )
        routes = legs.filter(pl.col("len") >= _ROUTE_LEGS, pl.col("fleet_knows") > 0)
        whole = routes["fleet_good"] / routes["fleet_knows"] >= _WHOLE_SHARE
        return {
            "asked": len(routes),
            "mean_legs": mean(routes["len"].to_numpy()),
            "whole_share": mean(whole.to_numpy()),
        }

    def headline(self) -> Section:
        answerable, answered, good, near_best, low, labelled, stale, disputed = (
            self._is[flag] for flag in _FLAGS
        )
        good_shares, worst_s = self._shares("good_share", "good", "answerable", "alike")
        stable, late, stalled = answered & self._is["stable"], self._is["late"], self._is["stalled"]
        live = ~stale & ~self._is["deposited"]
        causes = self._table["cause"].drop_nulls().value_counts()
        return {
            "asked": len(self._due_s),
            "answerable": int(answerable.sum()),
            "answered": int(answered.sum()),
            "good": int(good.sum()),
            **good_shares,
            "worst_5s_from_s": worst_s,
            "fleet_answerable": int(self._is["fleet_knows"].sum()),
            **self._shares("fleet_share", "fleet_good", "fleet_knows", "fleet_alike")[0],
            **{f"{flag}_share": mean(self._is[flag][answered]) for flag in _FLEET_FLAGS[2:]},
            "labelled_share": mean(labelled[answered]),
            "unlabelled_far_off_share": mean((self._is["far_off"] & ~labelled)[answered]),
            "routes": self._routes(),
            "near_best_share": share(near_best.sum(), answerable.sum()),
            "answered_share": mean(answered),
            "vouched_share": mean(answered & ~labelled),
            "oldest_repeat_ms": percentile(self._age_s[live] * 1000, 100),
            "repeated_share": mean(((self._age_s > 0) & live)[answered]),
            "disputed": {
                "answers": int(disputed.sum()),
                "share": mean(disputed[answered]),
                "misses": int((disputed & answerable & ~good).sum()),
            },
            "stale": {
                "answers": int(stale.sum()),
                "share": mean(stale[answered]),
                "near_best": int((stale & near_best).sum()),
                **{
                    f"age_{name}_ms": percentile(self._age_s[stale] * 1000, level)
                    for name, level in _LEVELS.items()
                },
            },
            "late": {
                "replies": int(late.sum()),
                "stalled": int(stalled.sum()),
                "not_stalled": int((late & ~stalled).sum()),
                "latest_by_ms": percentile((self._wait_s[late] - DEADLINE_S) * 1000, 100),
            },
            "labels": {
                "degraded": int(labelled.sum()),
                "needless": int((labelled & good).sum()),
                "needless_share": mean(labelled[good]),
            },
            "stable": {"answers": int(stable.sum()), "near_best_share": mean(~low[stable])},
            **{f"{name}_ms": self._wait_ms(slice(None), at) for name, at in _LEVELS.items()},
            "answer_p50_ms": self._wait_ms(answered, 50),
            "answer_p99_ms": self._wait_ms(answered, 99),
            "misses": dict(causes.sort("count", "cause", descending=True).rows()),
        }

    def per_second(self) -> Section:
        second = self._due_s.clip(min=0).astype(np.int64)
        size, causes = int(second.max(initial=-1)) + 1, self._table["cause"]

        def tally(rows: Bools | Ints) -> list[int]:
            counts: list[int] = np.bincount(second[rows], minlength=size).tolist()
            return counts

        counts = {flag: tally(self._is[flag]) for flag in _FLAGS}
        return {
            "asked": np.bincount(second).tolist(),
            **{flag: counts[flag] for flag in ("answerable", "answered", "good")},
            "degraded": counts["labelled"],
            "good_share": list(map(share, counts["good"], counts["answerable"])),
            "low_answer_share": list(map(share, counts["low"], counts["answered"])),
            "p50_ms": [self._wait_ms(self._between(s, s + 1), 50) for s in range(size)],
            "p99_ms": [self._wait_ms(self._between(s, s + 1), 99) for s in range(size)],
            "misses": {
                cause: tally(causes.eq_missing(cause).to_numpy())
                for cause in causes.drop_nulls().unique().sort()
            },
        }

    def periods(self, turns_s: Sequence[float]) -> list[Section]:
        """The headline between each two turns. Those a few seconds apart are one."""
        turns_s = [b for a, b in pairwise([0.0, *sorted(turns_s)]) if b - a > 1]
        found = []
        for from_s, to_s in pairwise([0.0, *(s for s in turns_s if s < self._last_s), inf]):
            its = Service(self._table[self._between(from_s, to_s)], from_s)
            span = {"from_s": round(from_s, 1), "to_s": round(min(to_s, self._last_s), 1)}
            found.append(span | its.headline() | {"recovery_s": its._recovery_s(from_s)})
        return found

    def recoveries(self, events: Sequence[Section]) -> tuple[list[Section], float | None]:
        """The aftermath of the largest `shocks`, and the slowest recovery from any.

        A recovery that never came lasts to the end.
        """
        by_size = sorted(events, key=lambda event: (-event["fog"], -event["devices"]))
        largest = sorted(by_size[:_LISTED_EVENTS], key=lambda event: event["at_s"])
        waits_s = [
            round(self._last_s - at_s, 1) if (wait := self._recovery_s(at_s)) is None else wait
            for at_s in {event["at_s"] for event in events if event["at_s"] < self._last_s}
        ]
        return [e | self._aftermath(e["at_s"]) for e in largest], max(waits_s, default=None)

    def _recovery_s(self, at_s: float) -> int | None:
        poor = self._good_shares(np.arange(at_s, self._last_s, 1.0), 1) < RECOVERED_SHARE
        return next((s for s in range(len(poor)) if not poor[s : s + _RECOVERED_FOR_S].any()), None)

    def _aftermath(self, at_s: float) -> Section:
        rows = self._between(at_s, at_s + 10)
        return {
            "recovery_s": self._recovery_s(at_s),
            "good_share_next_10s": mean(self._is["good"][rows][self._is["answerable"][rows]]),
            "p99_ms_next_10s": self._wait_ms(rows, 99),
        }

    def _good_shares(
        self,
        starts_s: NDArray[np.floating],
        length_s: float,
        hit: str = "good",
        among: str = "answerable",
    ) -> Floats:
        """NaN where nothing was answerable."""
        first, end = np.searchsorted(self._due_s, [starts_s, starts_s + length_s])
        good, answerable = (self._before[f][end] - self._before[f][first] for f in (hit, among))
        shares: Floats = good / np.where(answerable, answerable, np.nan)
        return shares

    def _between(self, from_s: float, to_s: float) -> slice:
        return slice(*np.searchsorted(self._due_s, [from_s, to_s]).tolist())

    def _wait_ms(self, rows: slice | Bools, percent: float) -> float | None:
        waits_s = self._wait_s[rows]
        return percentile((waits_s[~np.isnan(waits_s)] * 1000).round(3), percent)


def waking(run: Run, scores: Scores) -> Section:
    """From a device's `resume` or `start` to its first good answer before it next stops.

    Only answerable questions count. Much of the wait may be for the rider to ask one.
    """
    changes = [
        (device, at_s, action in _WAKES)
        for at_s, action, devices in run.timeline.events
        for device in (devices if action in (*_WAKES, *_SLEEPS) else ())
    ]
    devices, at_s, wakes = np.array(changes, float).reshape(-1, 3).T
    due_s, askers, _ = scores.asked
    rows = np.flatnonzero(scores.answerable & np.isin(askers, devices))
    last = History(devices.astype(np.int64), at_s).latest(askers[rows], due_s[rows])
    awake = take(wakes, last, 0) > 0
    rows, last = rows[awake], last[awake]
    wakings, first = np.unique(last, return_index=True)
    good = scores.good[rows]
    woken, first_good = np.unique(last[good], return_index=True)
    good_s = scores.column("replied_s")[rows[good][first_good]]
    waits_s, asked_s = good_s - at_s[woken], due_s[rows[first[np.isin(wakings, woken)]]]
    return {
        "wakings": len(first),
        "first_question_good_share": mean(good[first]),
        "never_good": len(first) - len(woken),
        "first_good_p50_s": percentile(waits_s, 50),
        "first_good_p99_s": percentile(waits_s, 99),
        "from_first_question_p99_s": percentile(good_s - asked_s, 99),
    }


def misses(run: Run, scores: Scores) -> pl.DataFrame:
    """An even sample of the answerable questions that got no good answer, for debugging."""
    names, rows = pl.Series(run.names), np.flatnonzero(scores.answerable & ~scores.good)
    missed = scores.replies[rows].select(
        "question",
        due_s=scores.asked.due_s[rows],
        asker=names.gather(scores.asked.asker[rows]),
        cause=_causes(scores).gather(rows),
        wait_ms=(scores.wait_s[rows] * 1000).round(1),
        best_node=names.gather(scores.best.device[rows]),
        best=scores.best.confidence[rows],
        **{name: pl.col(name) for name in ("node", "confidence", "age_ms", "id", "path")},
    )
    return missed.gather_every(len(rows) // _LISTED_MISSES + 1)


def _causes(scores: Scores) -> pl.Series:
    """Why each question was missed, if it was."""
    reason = pl.col("reason").fill_null("unlabelled")
    cause = (
        pl.when(pl.Series(scores.good | ~scores.answerable))
        .then(None)
        .when(pl.col("replied_s").is_null())
        .then(pl.lit("no reply"))
        .when(pl.Series(scores.late))
        .then(pl.lit("late"))
        .when(pl.Series(scores.superseded))
        .then(pl.lit("superseded"))
        .when(pl.Series(scores.near_best))
        .then(pl.lit("stale"))
        .when(pl.col("outcome") == "answer")
        .then("low answer, " + reason)
        .otherwise("refused, " + reason)
    )
    return scores.replies.select(cause=cause).to_series()
