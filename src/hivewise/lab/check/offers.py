"""What each node offered, and when: the truth that answers are judged against."""

from collections.abc import Callable, Iterable, Mapping
from functools import cached_property
from math import inf
from typing import Any, Final, NamedTuple, TypeAlias

import numpy as np
import polars as pl
from numpy.typing import NDArray

from hivewise.lab.check.lookup import Bools, History, continues, position, ranges, search, take
from hivewise.lab.check.run import CLOCK_ERROR_S, CONTEXT_COLUMNS, DEADLINE_S, Run
from hivewise.lab.world import Floats, Ints

FIGURES: Final = ("confidence", "seconds", "low_s", "high_s")
_MARGIN: Final = 0.04
"""Where four experts were pooled, a reply's interval may span its node's and theirs, with this
share of its width in logarithms added at each end."""
_SPREADS: Final = ("variance", "entropy")
_LONG_AGO_S: Final = -1e9

Since: TypeAlias = Callable[[Ints, Floats, Floats], Floats]
"""Such as `Timeline.running_since`."""


class Asked(NamedTuple):
    due_s: Floats
    asker: Ints
    context: Ints

    def only(self, rows: Ints | Bools) -> "Asked":
        return Asked(self.due_s[rows], self.asker[rows], self.context[rows])


class Best(NamedTuple):
    confidence: Floats
    """0 where no offer counts."""
    device: Ints
    since_s: Floats
    """Since when that device has been running with at least that offer."""


def read_statements(run: Run, file: str, optional: Mapping[str, type]) -> pl.DataFrame:
    """Rows that give a device's confidence for a context, in order of time."""
    required = {"at_s": float, "device": str, **CONTEXT_COLUMNS, "confidence": float}
    frame = run.read(file, required, optional)
    devices, contexts = run.devices(frame["device"], file), run.contexts_in(frame, file)
    holdings = run.holdings(devices, contexts, frame["at_s"].to_numpy())
    frame = frame.drop(*CONTEXT_COLUMNS).with_columns(
        device=devices, context=contexts, holding=holdings
    )
    return frame.sort("at_s", maintain_order=True)


class Offers:
    """The rows of offers.csv, sorted by context, device and time."""

    def __init__(self, run: Run) -> None:
        self._run = run
        self.names = run.names
        optional = {
            "model_version": int,
            **dict.fromkeys((*FIGURES[1:], *_SPREADS, "count", "details"), float),
        }
        frame = read_statements(run, "offers.csv", optional).with_row_index("turn")
        frame = frame.sort("holding", maintain_order=True)
        self.at_s: Floats = frame["at_s"].to_numpy()
        self.device: Ints = frame["device"].to_numpy()
        self.context: Ints = frame["context"].to_numpy()
        self.holding: Ints = frame["holding"].to_numpy()
        self.version: Ints = frame["model_version"].fill_null(0).to_numpy()
        self.count: Floats = frame["count"].to_numpy()
        self.figures: dict[str, Floats] = {name: frame[name].to_numpy() for name in FIGURES}
        self.spreads: dict[str, Floats] = {name: frame[name].to_numpy() for name in _SPREADS}
        self.details: Floats = frame["details"].fill_null(0).to_numpy()
        """A checksum of its stops, turns and jam, or 0 if it has none."""
        self.confidence = self.figures["confidence"]
        self.replaces = continues(self.holding)
        replaced_s = np.where(np.roll(self.replaces, -1), np.roll(self.at_s, -1), inf)
        self.until_s: Floats = np.minimum(
            replaced_s, run.timeline.next_wipe(self.device, self.at_s)
        )
        self._turn: Ints = frame["turn"].to_numpy().astype(np.int64)
        self._by_turn = History(self.holding, self._turn)
        self._versions = np.unique(self.version)
        self._models = History(self.models(self.device, self.version), self._turn)
        self._rank()

    def _repeats(self, columns: Iterable[NDArray[Any]]) -> Bools:
        """The rows that follow on from one with the same values in these columns."""
        same: Bools = self.replaces & (np.roll(self.until_s, 1) == self.at_s)
        for column in columns:
            same &= continues(np.nan_to_num(column))
        return same

    @cached_property
    def unchanged(self) -> Bools:
        """The rows that say just what the one before did."""
        said = *self.figures.values(), *self.spreads.values(), self.count, self.version
        return self._repeats(said)

    @cached_property
    def reloaded(self) -> Bools:
        """Those of them that a restart wrote."""
        _, restarted_s = self._run.timeline.end_of_life(self.device, np.roll(self.at_s, 1))
        return self.unchanged & (restarted_s <= self.at_s + CLOCK_ERROR_S)

    @cached_property
    def changed_s(self) -> Floats:
        """When each row's figures ended, or their device was revoked."""
        same = self._repeats(self.figures.values())
        ends_s: Floats = self.until_s[np.roll(~same, -1)][np.cumsum(~same) - 1]
        return np.minimum(ends_s, self.revoked_s)

    @cached_property
    def revoked_s(self) -> Floats:
        return self._run.timeline.revoked_s(self.device, self.at_s)

    def present(self, devices: Ints, contexts: Ints, at_s: Floats) -> Floats:
        """Each device's offer at a moment, whether or not it was running."""
        turn = search(np.sort(self.at_s), at_s, side="right") - 1
        rows = self._by_turn.latest(self._run.holdings(devices, contexts, at_s), turn)
        return take(self.confidence, rows, 0)

    def _rank(self) -> None:
        """Stretches each row over all the time that its device offered at least as much.

        An offer that changes during a question counts at its lower value, so the best is simply
        the most confident row whose stretch covers the question.
        """
        first = self._stretch(-1, self.replaces)
        last = self._stretch(+1, np.roll(self.replaces, -1))
        self.from_s = np.where(self.at_s[first] <= 0, _LONG_AGO_S, self.at_s[first])
        self._to_s = self.until_s[last]
        live = np.flatnonzero((self.confidence > 0) & (self.until_s > np.maximum(self.at_s, 0)))
        keys = self.from_s[live], -self.confidence[live], self.context[live]
        self._ranking = live[np.lexsort(keys)]

    def _stretch(self, step: int, has_neighbour: Bools) -> Ints:
        edge = np.arange(len(self.at_s))
        moving = np.flatnonzero(has_neighbour)
        while len(moving):
            moving = moving[self.confidence[edge[moving] + step] >= self.confidence[moving]]
            edge[moving] += step
            moving = moving[has_neighbour[edge[moving]]]
        return edge

    def best(self, asked: Asked, among: Bools | None = None, since: Since | None = None) -> Best:
        """The highest offer, `among` some devices, that is within reach of each question."""

        def reachable(questions: Ints, rows: Ints) -> Bools:
            (due_s, askers, _), devices = asked.only(questions), self.device[rows]
            near = self._run.timeline.reach.throughout(askers, devices, due_s, due_s + DEADLINE_S)
            return near if among is None else near & among[devices]

        return self.highest(asked, reachable, since=since)

    def highest(
        self,
        asked: Asked,
        counts: Callable[[Ints, Ints], Bools],
        above: Floats | None = None,
        since: Since | None = None,
    ) -> Best:
        """The highest offer of a running node that `counts`, given questions' and offers' rows.

        It walks all questions down their contexts' rankings at once. Most stop at the top.
        `since` may give running another meaning.
        """
        size, since = len(asked.due_s), since or self._run.timeline.running_since
        best = Best(np.zeros(size), np.full(size, -1), np.full(size, inf))
        place, end = self._places(asked.context)
        looking = np.flatnonzero(place < end)
        while len(looking):
            if above is not None:
                looking = looking[self.confidence[self._ranking[place[looking]]] > above[looking]]
            rows, due_s = self._ranking[place[looking]], asked.due_s[looking]
            covers = (self.from_s[rows] <= due_s) & (due_s + DEADLINE_S < self._to_s[rows])
            found, rows, due_s = looking[covers], rows[covers], due_s[covers]
            devices = self.device[rows]
            running_s = since(devices, due_s, due_s + DEADLINE_S)
            since_s = np.maximum(running_s, self.from_s[rows])
            fits = np.flatnonzero(since_s < inf)
            fits = fits[counts(found[fits], rows[fits])]
            found = found[fits]
            best.confidence[found] = self.confidence[rows[fits]]
            best.device[found], best.since_s[found] = devices[fits], since_s[fits]
            place[looking] += 1
            looking = looking[(place[looking] < end[looking]) & (best.device[looking] < 0)]
        return best

    def _places(self, contexts: Ints) -> tuple[Ints, Ints]:
        ranked = self.context[self._ranking]
        return search(ranked, contexts), search(ranked, contexts, side="right")

    def ever_offered(self, devices: Ints, contexts: Ints) -> Bools:
        pairs = self.holding // self._run.timeline.most_disks
        return position(pairs, contexts * len(self.names) + devices) >= 0

    def standing(self, asked: Asked) -> tuple[Ints, Ints]:
        """Each pair of a question and a row that stood, on a running device, when it was due."""
        questions, places = ranges(*self._places(asked.context))
        rows = self._ranking[places]
        due_s = asked.due_s[questions]
        stood = (self.at_s[rows] <= due_s) & (due_s < self.until_s[rows])
        stood &= self._run.timeline.running_since(self.device[rows], due_s, due_s) < inf
        return questions[stood], rows[stood]

    def models(self, devices: Ints, versions: Ints) -> Ints:
        """One number for each (node, version). Negative if nobody published that version."""
        return position(self._versions, versions) * len(self._run.names) + devices

    def are_lost(self, devices: Ints, versions: Ints) -> Bools:
        """Whether each model is on no record, and its device's machine was lost with some."""
        last = self._models.latest(self.models(devices, versions), np.full(len(devices), inf))
        lost: Bools = (last < 0) & take(self._run.lost_records, devices, False)
        return lost

    def row_of(self, devices: Ints, versions: Ints, contexts: Ints, replied_s: Floats) -> Ints:
        """What that version of each device said of the context, or -1."""
        models = np.where(devices < 0, -1, self.models(devices, versions))
        # Equal figures have an equal version, so a version can recur. The reply's time tells which.
        turn = search(np.sort(self.at_s), replied_s + CLOCK_ERROR_S, side="right") - 1
        newest = self._models.latest(models, turn)
        # A machine that was lost may have taken the first record with it.
        early = np.flatnonzero((newest < 0) & (models >= 0) & self._run.lost_records[devices])
        newest[early] = self._models.latest(models[early], np.full(len(early), inf))
        holdings = self._run.holdings(devices, contexts, take(self.at_s, newest, inf))
        return self._by_turn.latest(holdings, take(self._turn, newest, -1))

    def named_by(self, devices: Ints, contexts: Ints, said: pl.DataFrame) -> Ints:
        """The row behind each answer: -1 unless that version of that node has those figures."""
        versions = said["model_version"].fill_null(-1).to_numpy()
        rows = self.row_of(devices, versions, contexts, said["replied_s"].fill_null(inf).to_numpy())
        figures = self._as_given(rows, said["seconds"].to_numpy())
        low, high = figures["low_s"], figures["high_s"]
        lowest = np.fmin(low, said["consensus_low_s"].to_numpy())
        highest = np.fmax(high, said["consensus_high_s"].to_numpy())
        with np.errstate(all="ignore"):
            more = (highest / lowest) ** _MARGIN
            spans = {"low_s": (lowest / more - 0.01, low), "high_s": (high, highest * more + 0.01)}
        crowd = said["consensus_experts"].to_numpy() >= 4
        for name, offered in figures.items():
            given = said[name].to_numpy()
            same = np.isclose(offered, given) | np.isnan(offered)
            if name in spans:
                same |= crowd & (spans[name][0] <= given) & (given <= spans[name][1])
            elif name not in FIGURES:
                same |= np.isnan(given)
            rows = np.where(same, rows, -1)
        return np.where(take(self.confidence, rows, 0) > 0, rows, -1)

    def _as_given(self, rows: Ints, seconds: Floats) -> dict[str, Floats]:
        """The rows' figures, or those of a day of the week that has the time that was given."""
        columns = {**self.figures, **self.spreads, "count": self.count}
        figures = {name: take(column, rows, np.nan) for name, column in columns.items()}
        own = [name for name in columns if name != "confidence"]
        days = read_statements(self._run, "weekdays.csv", dict.fromkeys(own, float))
        keys = {"holding": take(self.holding, rows, -1), "at_s": take(self.at_s, rows, np.nan)}
        asked = pl.DataFrame({**keys, "seconds": seconds}).with_row_index()
        found = asked.filter(~np.isclose(figures["seconds"], seconds)).join(
            days, [*keys, "seconds"]
        )
        for name in own:
            figures[name][found["index"].to_numpy()] = found[name].to_numpy()
        return figures
