"""When nodes had links to each other, and when phones were hubs, by their own records."""

from functools import cached_property
from math import inf
from typing import NamedTuple

import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Bools, Spans, continues
from hivewise.lab.check.run import Run
from hivewise.lab.world import Floats, Ints


class Opened(NamedTuple):
    """Each link as one of its ends recorded it. An end that crashes records no `to_s`."""

    device: Ints
    peer: Ints
    from_s: Floats
    to_s: Floats


class Links:
    def __init__(self, run: Run) -> None:
        self._run = run

    @cached_property
    def opened(self) -> Opened:
        run, file = self._run, "link_changes.csv"
        rows = run.read(file, {"at_s": float, "device": str, "peer": str, "open": str})
        if rows.is_empty():
            run.unchecked.append("hidden hops, and the 100-box exception: no links were recorded")
        devices, peers = run.devices(rows["device"], file), run.devices(rows["peer"])
        kept, from_s, to_s = _while_true(devices * len(run.names) + peers, rows, "open", peers >= 0)
        return Opened(devices[kept], peers[kept], from_s, to_s)

    @cached_property
    def hubs(self) -> Spans:
        """A fog box is always a hub. A volunteer that stops counts as one until it starts again."""
        run, file = self._run, "volunteers.csv"
        rows = run.read(file, {"at_s": float, "device": str, "hub": str})
        devices = run.devices(rows["device"], file)
        kept, from_s, to_s = _while_true(devices, rows, "hub", devices >= 0)
        to_s = np.minimum(to_s, run.timeline.end_of_life(devices[kept], from_s)[1])
        boxes = np.flatnonzero(run.is_fog)
        always = np.full(len(boxes), inf)
        return Spans.union([(devices[kept], from_s, to_s), (boxes, -always, always)])

    def joined(self, one: Ints, other: Ints, from_s: Floats, to_s: Floats) -> Bools:
        """Whether either end of each pair had a link to the other at some moment of its window."""
        return self._pairs.meets(self._pair(one, other), from_s, to_s)

    @cached_property
    def _pairs(self) -> Spans:
        device, peer, from_s, to_s = self.opened
        return Spans.union([(self._pair(device, peer), from_s, to_s)])

    def _pair(self, one: Ints, other: Ints) -> Ints:
        pairs: Ints = np.minimum(one, other) * len(self._run.names) + np.maximum(one, other)
        return pairs


def _while_true(
    keys: Ints, changes: pl.DataFrame, column: str, among: Bools
) -> tuple[Ints, Floats, Floats]:
    """The rows that say true, each with its time and that of its key's next row."""
    rows, at_s = np.flatnonzero(among), changes["at_s"].to_numpy()
    rows = rows[np.lexsort((at_s[rows], keys[rows]))]
    to_s = np.where(np.roll(continues(keys[rows]), -1), np.roll(at_s[rows], -1), inf)
    true = changes[column].eq("true").to_numpy()[rows]
    return rows[true], at_s[rows][true], to_s[true]
