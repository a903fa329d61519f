"""The late receipts of a schedule that no network could have given in time."""

from collections import Counter
from collections.abc import Iterator, Sequence
from math import inf
from pathlib import Path
from typing import Final

import numpy as np

from hivewise.lab.check.findings import Finding
from hivewise.lab.check.run import NEWS_S, TICK_S, Run
from hivewise.lab.check.tally import Judge
from hivewise.lab.sim.faults import Fault
from hivewise.lab.world import Event

STALLED: Final = "1117, a node that is paused again and again"


def late_without_cause(
    folder: Path, late: Finding, faults: Sequence[Fault], unknown_ways: Sequence[Event],
    stalls: Sequence[Event], known: Counter[str],
) -> Finding:  # fmt: skip
    """Counts the others in `known`, by their limit. journal/excuses.md has the proofs."""
    changing = list(_changes_of_list(Run(folder), faults))
    for limit, cuts in (
        ("a new list that two thirds of the old one have yet to hear of", []),
        ("86, a box that a phone has not heard of", [*unknown_ways]),
        (STALLED, [*unknown_ways, *stalls]),
    ):
        if before := late["count"]:
            late, _ = Judge(Run(folder, supposed=cuts)).receipts.late(changing)
            known += Counter({f"{limit}: late_receipt": max(before - late["count"], 0)})
    return late


def _changes_of_list(run: Run, faults: Sequence[Fault]) -> Iterator[tuple[float, float]]:
    """From each until the box that was given the list is with two thirds of it, and of the old
    one. Till then the boxes that have not heard may be vouching by the old list.
    """
    boxes = {name for name, is_fog in zip(run.names, run.is_fog, strict=True) if is_fog}
    early = {name for f in faults if f.kind == "list" for name in f.names}
    kinds = {"list": "add", "add": "add", "retire": "retire", "switch_off": "switch_off"}
    changes = sorted(
        (f.end_s if f.kind == "switch_off" else f.at_s, kinds[f.kind], name, (*f.others, name)[0])
        for f in faults
        for name in boxes.intersection(f.names)
        if f.kind in kinds and not (f.kind == "add" and name in early)
    )
    lists = [boxes - {name for _, kind, name, _ in changes if kind == "add"}]
    began_s = inf
    for place, (at_s, kind, name, holder) in enumerate(changes):
        lists.append(lists[-1] | {name} if kind == "add" else lists[-1] - {name})
        if kind == "switch_off":
            lists = [one - {name} for one in lists if one != {name}]
        next_s = changes[place + 1][0] if place + 1 < len(changes) else inf
        turns_s = [e.at_s + TICK_S for e in run.timeline.events if e.at_s >= at_s - TICK_S]
        met_s = next((s for s in turns_s if _is_with_most(run, holder, lists, s)), inf)
        began_s = min(began_s, at_s)
        if met_s + NEWS_S <= next_s:
            yield began_s, met_s
            lists, began_s = lists[-1:], inf


def _is_with_most(run: Run, holder: str, lists: list[set[str]], from_s: float) -> bool:
    timeline, boxes = run.timeline, np.flatnonzero(run.is_fog)
    window = np.full(len(boxes), from_s), np.full(len(boxes), from_s + NEWS_S)
    near = timeline.reach.throughout(
        np.full(len(boxes), run.world.index_of[holder]), boxes, *window
    )
    names = {run.names[box] for box in boxes[near & (timeline.running_since(boxes, *window) < inf)]}
    return holder in names and all(
        3 * len(one - names) <= len(one) for one in (lists[0], lists[-1])
    )
