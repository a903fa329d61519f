"""Boils a checked run down to a `Result`."""

import os
from collections import defaultdict
from collections.abc import Collection, Mapping
from math import ceil
from pathlib import Path
from typing import Any, Final

import numpy as np
import polars as pl

from bench.rivals.results import BANDS, FORMAT, PROBE_EVERY_S, Result
from bench.rivals.worlds import RAMP_S, RAMPS
from hivewise.lab.check import check_run
from hivewise.lab.check.offers import Asked, Offers
from hivewise.lab.check.run import Run
from hivewise.lab.cluster.samples import read_samples
from hivewise.lab.world import World
from hivewise.model.context import Context, context_of, split

POINTS: Final = 45

Entries = list[tuple[Context, str]]


def score(
    folder: Path,
    world: World,
    labels: Mapping[str, Any],
    series: bool,
    excused: Collection[str] = (),
) -> Result:
    """`excused` are findings of the checker that do not count as a broken promise."""
    report = check_run(folder, world)
    load, cores = report["load"], report["run"]["extra"].get("cpu_cores", {})
    result = Result(
        FORMAT,
        **labels,
        cpus=os.cpu_count() or 0,
        good=round(after_ramp(report) if labels["scenario"] in RAMPS else report["fleet_share"], 5),
        worst_5s=round(report["fleet_share_worst_5s"], 4),
        p50_ms=round(report["p50_ms"]),
        p99_ms=round(report["p99_ms"]),
        load_ratio=round(report["max_load_ratio"], 2),
        busiest=load["busiest"]["served"] if load["busiest"] else 0,
        top1=round(load["top1_share"] or 0.0, 2),
        cores=round(sum(used for who, used in cores.items() if who != "busiest"), 1),
        settled_s=report["run"]["extra"].get("settled_in_s", 0.0),
        misses=dict(list(report["misses"].items())[:3]),
        broken=[
            f"{promise}.{name}"
            for promise, findings in report["promises"].items()
            for name, finding in findings.items()
            if finding["count"] and name not in excused
        ],
    )
    if series:
        result.step_s = ceil(result.seconds / POINTS)
        result.shares = _shares(report["per_second"], result.step_s)
        result.degrees = _load_by_degree(folder, result.seconds)
        result.wrong, result.frozen = _wrong_entries(Run(folder, world))
    return result


def after_ramp(report: Mapping[str, Any]) -> float:
    good, answerable = (sum(report["per_second"][n][RAMP_S:]) for n in ("good", "answerable"))
    return float(good / answerable)


def _shares(per_second: Mapping[str, list[int]], step_s: int) -> list[int]:
    starts = np.arange(0, len(per_second["good"]), step_s)
    good, answerable = (np.add.reduceat(per_second[n], starts) for n in ("good", "answerable"))
    return [round(share) for share in 1000 * good / answerable.clip(min=1)]


def _load_by_degree(folder: Path, seconds: int) -> list[tuple[int, int, int, int]]:
    shots = pl.read_ndjson(folder / "snapshots.jsonl", schema=_SNAPSHOT).sort("at_s")
    degree = pl.col("status").struct.field("neighbours").list.len().last()
    served = pl.read_csv(folder / "load.csv", schema_overrides={"device": pl.String})
    loads = served.group_by("device").agg(load=pl.col("served").sum() / seconds)
    nodes = shots.group_by("device").agg(degree=degree).join(loads, on="device", how="left")
    band = np.array(BANDS)[np.searchsorted(BANDS, nodes["degree"].to_numpy(), side="right") - 1]
    load = nodes["load"].fill_null(0).to_numpy()
    groups = ((int(least), load[band == least]) for least in np.unique(band))
    return [(least, len(of), round(of.mean()), round(of.max())) for least, of in groups]


_SNAPSHOT: Final = {
    "device": pl.String,
    "at_s": pl.Float64,
    "status": pl.Struct({"neighbours": pl.List(pl.String)}),
}


def _wrong_entries(run: Run) -> tuple[list[int], list[int]]:
    """Of the hubs' entries as they stood at each probe, and as they stood at the first."""
    probes: dict[int, Entries] = defaultdict(list)
    for at_s, _, entries in read_samples(run.folder):
        probes[round(at_s / PROBE_EVERY_S) * PROBE_EVERY_S] += entries.items()
    times = [at_s for at_s in sorted(probes) if at_s < run.world.duration_s]
    offers = Offers(run)
    wrong = [_wrong_share(run, offers, probes[at_s], at_s) for at_s in times]
    return wrong, [_wrong_share(run, offers, probes[times[0]], at_s) for at_s in times]


def _wrong_share(run: Run, offers: Offers, entries: Entries, at_s: float) -> int:
    """An entry is in use if its context is asked about before the next probe. It is wrong unless
    the device that it names is running and offers at least 0.9 of the best."""
    questions = run.world.questions
    soon = (questions.at_s >= at_s) & (questions.at_s < at_s + PROBE_EVERY_S)
    slots = run.world.question_slots()[soon]
    asked = set(map(context_of, questions.segment[soon].tolist(), slots.tolist()))
    in_use = [(*split(c), run.world.index_of[name]) for c, name in entries if c in asked]
    segment, slot, named = np.array(in_use, np.int64).reshape(-1, 3).T
    probe = Asked(np.full(len(named), float(at_s)), named, run.contexts(segment, slot))
    entry, row = offers.standing(probe)
    best, offered = np.zeros(len(named)), np.zeros(len(named))
    np.maximum.at(best, entry, offers.confidence[row])
    own = offers.device[row] == named[entry]
    offered[entry[own]] = offers.confidence[row[own]]
    right = (offered > 0) & (offered >= 0.9 * best)
    return round(1000 * int((~right).sum()) / max(len(named), 1))
