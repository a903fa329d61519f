"""The report of a world in parts: the usual checker scores each slice, and the scores add up."""

import json
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from math import inf
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np
import polars as pl

from hivewise.lab.check import durability, one_reply, quality, text
from hivewise.lab.check.findings import EXAMPLES, Finding, Findings
from hivewise.lab.check.lookup import Bools, Section, mean, percentile, share, top_share
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import CheckError, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.check.service import Service
from hivewise.lab.run.packed.gather import Records, costs
from hivewise.lab.run.packed.journal import Closing, Formed
from hivewise.lab.world import Ints, World

UNCHECKED: Final = (
    "privacy: a world in parts keeps no record of what messages disclose",
    "durability: packed devices have no disks",
)
_TENTHS: Final = 10
_LONGEST_MS: Final = 1000
"""Longer waits are counted as this long."""
_PERIOD: Final = (
    "  {from_s:4} to {to_s:4} s: {good_share:.2%} good, worst 5 s {good_share_worst_5s:.2%};"
    " {degraded:,} of {answered:,} answers degraded; p99 {p99_ms} ms"
)
_TRAFFIC: Final = ("packets", "sent_bytes")


class Machine(msgspec.Struct):
    """What needs only one machine's records."""

    index: int
    zero_unix_s: float
    end_s: float
    lost: list[tuple[list[str], float]]
    formed: list[Formed]
    closings: list[Closing]
    fullest: Section | None
    """The device and second with the highest load for its capacity."""
    busy: int
    fog: list[Section]
    """For each fog box that ran to the end: its links, load, traffic and gauges."""
    phones: dict[str, list[tuple[float, int]]]
    """For each such measure of the phones, how many have each value."""


class Score(msgspec.Struct):
    slices: int
    machine: Machine
    findings: dict[str, Findings]
    counts: dict[str, int | float]
    tenths: dict[str, list[int]]
    """Questions by the tenth of a second in which they were due."""
    apart: dict[str, Section]
    waits: list[tuple[int, int, int]]
    """A second, a wait in whole milliseconds, and how many."""
    hops: list[int]
    misses: dict[str, list[int]]
    """By cause and second."""
    turns_s: list[float]
    """When the first event happened, and when processes were lost."""


def survey(index: int, records: Records, merged: Path, devices: pl.DataFrame) -> Machine:
    listed = devices.select("kind", "capacity", device="name")
    types = {"device": pl.String, "second": pl.Int64, "served": pl.Int64, "busy": pl.Int64}
    load = pl.read_csv(merged / "load.csv", schema_overrides=types).join(listed, on="device")
    fullest = load.sort(pl.col("served") / pl.col("capacity")).tail(1).drop("kind", "busy")
    served = {
        device: {"served_per_s": total / records.end_s, "peak_served_per_s": peak}
        for device, total, peak in load.group_by("device")
        .agg(pl.col("served").sum(), peak=pl.col("served").max())
        .iter_rows()
    }
    cores = {name: used for each in records.closings for name, used in each.fog_cores.items()}
    first: dict[str, Section] = {}
    fog, phones = [], defaultdict[str, Counter[float]](Counter)
    with (merged / "snapshots.jsonl").open("rb") as lines:
        for shot in map(msgspec.json.decode, lines):
            name, status = shot["device"], shot["status"]
            if shot["at_s"] < records.end_s - 1:
                first[name] = shot
                continue
            measures = {"served_per_s": 0, "peak_served_per_s": 0} | served.get(name, {})
            measures |= status["gauges"] | {"links": len(status["neighbours"])}
            if (then := first.get(name)) and all(then[key] <= shot[key] for key in _TRAFFIC):
                took_s = shot["at_s"] - then["at_s"]
                measures |= {f"{key}_per_s": (shot[key] - then[key]) / took_s for key in _TRAFFIC}
            if name in cores:
                fog.append({"device": name, "cores": cores[name], **measures})
                continue
            for key, value in measures.items():
                phones[key][float(f"{value:.2g}") if value % 1 else value] += 1
    return Machine(
        index,
        records.zero_unix_s,
        records.end_s,
        records.lost,
        records.formed,
        records.closings,
        fullest.row(0, named=True) if len(fullest) else None,
        int(load["busy"].sum()),
        fog,
        {key: sorted(counts.items()) for key, counts in phones.items()},
    )


def write_score(folder: Path, world: World, machine: Machine, slices: int, out: Path) -> None:
    """`folder` is one slice, as a run. The score carries the survey of the machine of its index."""
    run = Run(folder, world)
    offers = Offers(run)
    scores = Scores(run, offers)
    # A slice has only some of an asker's questions. They matter to labels only across a cut, and
    # a world in parts has none.
    journeys, service = Journeys(run, scores), Service(run, scores)
    quality_findings, measures = quality.check(run, offers, scores, journeys)
    service.write_misses()
    findings = {
        "one_reply": one_reply.check(run, offers, scores),
        "loops": journeys.check(),
        "quality": quality_findings,
        "warnings": journeys.warnings(),
    }
    if machine.index == 0:  # every slice has every event
        findings["warnings"]["late_ready"] = durability.start_delays(run)[1]
    due_s, replied = scores.asked.due_s, ~np.isnan(scores.wait_s)
    tenth = (due_s * _TENTHS).astype(np.int64)

    def tally(rows: Bools) -> list[int]:
        counts: list[int] = np.bincount(tenth[rows]).tolist()
        return counts

    _, context = np.unique(scores.asked.context[scores.answerable], return_inverse=True)
    by_context = np.bincount(context, scores.good[scores.answerable]) / np.bincount(context)
    judged = scores.answered & (scores.actual_s > 0)
    errors = np.abs(scores.column("seconds")[judged] / scores.actual_s[judged] - 1)
    wait_ms = np.ceil(scores.wait_s[replied] * 1000).clip(0, _LONGEST_MS).astype(np.int64)
    waits = pl.DataFrame({"second": tenth[replied] // _TENTHS, "ms": wait_ms})
    score = Score(
        slices,
        machine,
        findings,
        {
            **{key: n for key, n in measures["labels"].items() if isinstance(n, int)},
            "contexts": len(by_context),
            "context_shares": float(by_context.sum()),
            "errors": len(errors),
            "error_sum": float(errors.sum()),
            "repeated": int(((scores.age_s > 0) & ~scores.stale).sum()),
            "near_best": int(scores.near_best.sum()),
        },
        {
            "asked": tally(due_s >= 0),
            **{key: tally(getattr(scores, key)) for key in ("answerable", "answered", "good")},
            "degraded": tally(scores.labelled),
        },
        service.apart(),
        waits.group_by("second", "ms").len().rows(),
        journeys.hops()["counts"],
        service.per_second()["misses"],
        [
            *(event.at_s for event in run.timeline.disturbances[:1]),
            *(outage.from_s for outage in run.info.outages),
        ],
    )
    (out / f"score-{machine.index}.json").write_bytes(msgspec.json.encode(score))


def has_scores(run: Path) -> bool:
    return any(run.glob("score-*.json"))


def add_scores(run: Path) -> Section:
    """Writes report.json into the run, and returns the report."""
    scores = _read_scores(run)
    counts = sum((Counter(score.counts) for score in scores), Counter[str]())
    tenths = {key: _summed(score.tenths[key] for score in scores) for key in scores[0].tenths}
    seconds = -(-len(tenths["asked"]) // _TENTHS)
    tenths = {key: _summed([each, [0] * seconds * _TENTHS]) for key, each in tenths.items()}
    waits = np.zeros((seconds, _LONGEST_MS + 1), np.int64)
    for score in scores:
        second, ms, count = np.array(score.waits, np.int64).reshape(-1, 3).T
        waits[second, ms] += count
    causes = sorted({cause for score in scores for cause in score.misses})
    misses = {c: _summed([[0] * seconds, *(s.misses.get(c, []) for s in scores)]) for c in causes}

    def period(first: int, end: int) -> Section:
        its = {key: each[first * _TENTHS : end * _TENTHS] for key, each in tenths.items()}
        missed = Counter({cause: int(each[first:end].sum()) for cause, each in misses.items()})
        return _service(its, waits[first:end].sum(axis=0), first) | {
            "misses": dict((+missed).most_common())
        }

    findings = {key: _joined(s.findings[key] for s in scores) for key in scores[0].findings}
    warnings, hops = findings.pop("warnings"), _summed(score.hops for score in scores)
    promises = {key: findings.get(key, {}) for key in _PROMISES}
    whole, machines = period(0, seconds), [score.machine for score in scores]
    # The processes of a lost machine fall silent a moment apart, which is one turn.
    turns_s = [b for a, b in pairwise([-inf, *sorted(scores[0].turns_s)]) if b - a > 1]
    turns = sorted({0, seconds, *(min(int(at_s), seconds) for at_s in turns_s)})
    formed = [each for machine in machines for each in machine.formed]
    closings = [each for machine in machines for each in machine.closings]
    report = {
        "violations": {
            key: sum(finding["count"] for finding in its.values()) for key, its in promises.items()
        },
        **whole,
        "good_share_by_context": share(counts["context_shares"], counts["contexts"]),
        "repeated_share": share(counts["repeated"], whole["answered"]),
        "near_best_share": share(counts["near_best"], whole["answerable"]),
        **{
            key: _added([s.apart[key] for s in scores], whole["answered"])
            for key in scores[0].apart
        },
        "accuracy": {"mean_error": share(counts["error_sum"], counts["errors"])},
        "labels": {key: counts[key] for key in scores[0].counts if key not in _SUMS}
        | {"needless_share": share(counts["needless"], whole["good"])},
        "promises": promises,
        "warnings": warnings,
        "hops": {
            "mean": share(hops @ np.arange(len(hops)), hops.sum()),
            "p99": _quantile(hops, 0.99),
            "counts": hops.tolist(),
        },
        **_network(machines),
        "periods": [{"from_s": a, "to_s": b} | period(a, b) for a, b in pairwise(turns)],
        "events": [],
        "per_second": {
            **{key: each.reshape(-1, _TENTHS).sum(axis=1).tolist() for key, each in tenths.items()},
            "p99_ms": [_quantile(each, 0.99) for each in waits],
            "misses": {cause: each.tolist() for cause, each in misses.items()},
        },
        "unchecked": list(UNCHECKED),
        "run": {"extra": costs(formed, closings)},
    }
    (run / "report.json").write_text(json.dumps(report, allow_nan=False) + "\n", "utf-8")
    return report


def render(report: Section) -> str:
    """The checker's own text, which leaves out what was not measured, and then each period."""
    lines = [text.render(_lenient(report)), "", "Periods"]
    return "\n".join(
        lines + [_PERIOD.format_map(each) for each in report["periods"] if each["good"]]
    )


_PROMISES: Final = ("one_reply", "loops", "privacy", "durability", "quality")
_SUMS: Final = ("contexts", "context_shares", "errors", "error_sum", "repeated", "near_best")


def _added(parts: Sequence[Section], answered: int) -> Section:
    """Counts add up. A time is that of the worst slice, and every slice has all the stalls."""
    added: Section = {}
    for key in parts[0]:
        known = [part[key] for part in parts if part[key] is not None]
        added[key] = max(known, default=None) if key.endswith(("_ms", "stalls")) else sum(known)
    return added | ({"share": share(added["answers"], answered)} if "share" in added else {})


def _lenient(section: Section) -> Section:
    its = {k: _lenient(v) if isinstance(v, dict) else v for k, v in section.items()}
    return defaultdict(lambda: None, its)


def _read_scores(run: Path) -> list[Score]:
    scores = {}
    for path in run.glob("score-*.json"):
        try:
            score = msgspec.json.decode(path.read_bytes(), type=Score)
        except msgspec.DecodeError as error:
            raise CheckError(f"{path}: {error}") from None
        scores[score.machine.index] = score
    if missing := [index for index in range(score.slices) if index not in scores]:
        raise CheckError(f"{run} has no score for slice {missing[0]}: see `lab merge --slice`")
    if len({score.machine.zero_unix_s for score in scores.values()}) > 1:
        raise CheckError(f"the scores in {run} are not all of one run")
    return [scores[index] for index in sorted(scores)]


def _service(tenths: dict[str, Ints], waits: Ints, from_s: int) -> Section:
    window = np.ones(min(5 * _TENTHS, len(tenths["good"])) or 1)
    good, answerable = (
        np.convolve(np.append(tenths[key], 0), window, "valid") for key in ("good", "answerable")
    )
    shares = good / np.where(answerable, answerable, np.nan)
    worst = int(np.nanargmin(shares)) if answerable.any() else None
    total = {key: int(each.sum()) for key, each in tenths.items()}
    return total | {
        "good_share": share(total["good"], total["answerable"]),
        "good_share_worst_5s": None if worst is None else round(float(shares[worst]), 6),
        "worst_5s_from_s": None if worst is None else from_s + worst / _TENTHS,
        "answered_share": share(total["answered"], total["asked"]),
        "vouched_share": share(total["answered"] - total["degraded"], total["asked"]),
        "p50_ms": _quantile(waits, 0.5),
        "p99_ms": _quantile(waits, 0.99),
        "max_ms": _quantile(waits, 1.0),
    }


def _network(machines: Sequence[Machine]) -> Section:
    boxes = [box for machine in machines for box in machine.fog]
    fog = {
        key: np.array([box[key] for box in boxes if key in box])
        for key in {key for box in boxes for key in box} - {"device"}
    }
    pairs = defaultdict[str, list[tuple[float, int]]](list)
    for machine in machines:
        for key, counted in machine.phones.items():
            pairs[key] += counted
    phones = {k: np.repeat([v for v, _ in its], [n for _, n in its]) for k, its in pairs.items()}
    degrees = np.append(fog.get("links", []), phones.get("links", [])).astype(np.int64)
    peaks = [machine.fullest for machine in machines if machine.fullest]
    fullest = max(peaks, key=lambda peak: peak["served"] / peak["capacity"], default=None)
    return {
        "top1_link_share": top_share(degrees),
        "max_load_ratio": share(fullest["served"], fullest["capacity"]) if fullest else 0.0,
        "load": {"fullest": fullest, "busy": sum(machine.busy for machine in machines)},
        "overlay": {
            "nodes": len(degrees),
            "median_degree": percentile(degrees, 50),
            "phone_median_degree": percentile(phones.get("links", np.zeros(0)), 50),
            "max_degree": percentile(degrees, 100),
            "degree_counts": np.column_stack(np.unique(degrees, return_counts=True)).tolist(),
        },
        "sizing": {
            "phones": {key: _spread(values) for key, values in sorted(phones.items())},
            "fog_boxes": {key: _spread(values) for key, values in sorted(fog.items())},
            "busiest_fog_box": max(boxes, key=lambda box: box["served_per_s"], default=None),
        },
    }


def _spread(values: Any) -> Section:
    levels = {"median": 50, "p99": 99, "max": 100}
    return {"mean": mean(values)} | {key: percentile(values, at) for key, at in levels.items()}


def _summed(lists: Iterable[Sequence[int] | Ints]) -> Ints:
    """Place by place, however long each is."""
    total = np.zeros(0, np.int64)
    for each in lists:
        total = np.pad(total, (0, max(0, len(each) - len(total))))
        total[: len(each)] += np.array(each, np.int64)
    return total


def _quantile(counts: Ints, level: float) -> int | None:
    """Of whole numbers, given how many there are of each."""
    return int(np.searchsorted(counts.cumsum(), level * counts.sum())) if counts.any() else None


def _joined(several: Iterable[Findings]) -> Findings:
    joined: Findings = defaultdict(lambda: Finding(count=0, examples=[]))
    for findings in several:
        for name, finding in findings.items():
            joined[name]["count"] += finding["count"]
            joined[name]["examples"] = (joined[name]["examples"] + finding["examples"])[:EXAMPLES]
    return dict(joined)
