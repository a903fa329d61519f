"""Score a run naively from its documented files, and compare with `hivewise lab check`.

It reads no receipts, so only the offers of running devices call for labels here.
"""

import argparse
import json
import os
import sys
import tempfile
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor
from datetime import date
from functools import partial
from math import isclose
from multiprocessing import get_context
from pathlib import Path

import polars as pl

from bench.audit.city import hivewise
from bench.audit.history import ALWAYS, History, Spans, overlap
from bench.audit.record import DEPOSIT_MS, HOP_LIMIT, IDLE_S, LEASE_MS, STALE_MS, WINDOW_S

EXAMPLES = 5
QUESTIONS_PER_PROCESS = 200_000
COUNTS = "answerable", "good", "unanswered", "late", "loops", "false_tags", "missing_labels", "lost"
COUNTS += "too_old", "early_stale", "unexplained", "hidden_asks", "leaks"


def table(path: Path, *texts: str, **numbers: type) -> pl.DataFrame:
    columns = [pl.col(name).cast(kind) for name, kind in numbers.items()]
    return pl.scan_csv(path, infer_schema=False).select(*texts, *columns).collect()


def read_questions(world: Path, run: Path) -> pl.DataFrame:
    """Each with its first reply, and with all who received it."""
    replies = table(
        run / "replies.csv",
        *("id", "outcome", "path", "node", "model_version", "degraded", "reason", "vouched_by"),
        "deposited",
        question=pl.UInt32,
        replied_s=float,
        confidence=float,
        age_ms=float,
    )
    replies = replies.with_columns(replies=pl.len().over("question")).unique(
        "question", keep="first"
    )
    visits = table(run / "visits.csv", "id", "device").group_by("id").agg(visits="device")
    questions = table(world / "questions.csv", "device", "time", "weather", at_s=float, segment=int)
    return (
        questions.with_row_index("question")
        .join(replies, on="question", how="left")
        .join(visits, on="id", how="left")
    )


def asking(questions: pl.DataFrame) -> dict[str, Spans]:
    """When each device had asked in the previous 30 s."""
    asked = questions.drop_nulls("replies").select("device", "at_s").sort("device", "at_s")
    spell = (pl.col("at_s").diff().over("device").fill_null(0) > IDLE_S).cum_sum()
    ends = pl.col("at_s").min(), pl.col("at_s").max().alias("to_s") + IDLE_S
    spans = defaultdict(list)
    for name, _, *span in asked.group_by("device", spell=spell).agg(*ends).rows():
        spans[name].append(tuple(span))
    return spans


def is_missing_label(row: dict, context: tuple, history: History, asked: Spans) -> bool:
    asker, due_s, keeper = row["device"], row["at_s"], row["vouched_by"]
    if not (better := history.better(context, due_s, row["confidence"])):
        return False
    received = {*row["path"].split(), *(row["visits"] or ())}
    relays = received - {asker} - {name for _, name, _ in history.offers[context]}
    relays.add(keeper if keeper and (keeper in received or row["age_ms"]) else asker)
    witnesses = [(name, ALWAYS) for name in relays]
    witnesses.append((asker, overlap(asked, history.up[asker].spans())))
    return any(history.knew(*witness, *offer, due_s) for witness in witnesses for offer in better)


def findings(row: dict, context: tuple, history: History, asked: Spans, out: Spans) -> dict:
    due_s = row["at_s"]
    if not row["replies"] and any(start <= due_s + WINDOW_S and due_s <= end for start, end in out):
        return {}  # the machine was lost, and its apps with it
    best = history.best(row["device"], context, due_s)
    found = {"asked": True, "answerable": best > 0, "unanswered": row["replies"] != 1}
    if not row["replies"]:
        return found
    found["late"] = row["replied_s"] - due_s > WINDOW_S
    ways = row["visits"] or [], (row["path"] or "").split()
    found["loops"] = any(len(way) > min(len(set(way)), HOP_LIMIT + 1) for way in ways)
    found["unexplained"] = not row["vouched_by" if row["degraded"] == "false" else "reason"]
    if row["outcome"] == "answer":
        found["hidden_asks"] = not row["age_ms"] and row["node"] not in ways[0]
        confidence, stale = row["confidence"], row["reason"] == "stale"
        worth = min(confidence, history.offer(context, row["node"], due_s)) if stale else confidence
        near_best = 0.9 * best <= worth + 1e-9
        found["good"] = best > 0 and near_best and not (found["late"] or stale)
        oldest_ms = DEPOSIT_MS if row["deposited"] == "true" else STALE_MS if stale else LEASE_MS
        found["stale"], found["too_old"] = stale, row["age_ms"] > oldest_ms
        found["early_stale"] = stale and row["replied_s"] - due_s < 0.75 * WINDOW_S - 1e-6
        found["stable"] = history.is_stable(due_s)
        found["stable_near_best"] = found["stable"] and near_best
        tags = row["node"], context, row["model_version"], confidence
        found["false_tags"] = tags not in history.tags
        if row["degraded"] == "false":
            found["unlabelled"] = True
            found["missing_labels"] = is_missing_label(row, context, history, asked)
    return found


def score_share(world: Path, run: Path, days: str, asked: dict, share: Path) -> Counter:
    questions, counts = pl.read_parquet(share), Counter()
    offers = (
        table(
            run / "offers.csv",
            *("device", "weather", "days", "model_version"),
            at_s=float,
            segment=int,
            hour=int,
            confidence=float,
        )
        .filter(days=days)
        .join(questions, on="segment", how="semi", maintain_order="left")
        .sort("at_s", maintain_order=True)
    )
    history = History(
        world,
        run,
        ((at_s, name, (s, h, w), v, c) for name, w, _, v, at_s, s, h, c in offers.iter_rows()),
    )
    out = defaultdict(list)
    for outage in json.loads((run / "run.json").read_text()).get("outages", []):
        for name in outage["devices"]:
            out[name].append((outage["from_s"], outage["to_s"]))
    for row in questions.iter_rows(named=True):
        context, name = (row["segment"], int(row["time"][:2]), row["weather"]), row["device"]
        for kind, found in findings(row, context, history, asked[name], out[name]).items():
            if found:
                counts[kind] += 1
                if kind in COUNTS[2:] and counts[kind] <= EXAMPLES:
                    print(kind, row, file=sys.stderr)
    return counts


def count_lost(run: Path, history: History) -> int:
    """Acknowledged ids that are on no disk, with no wipe or erasure to account for it."""
    keys = ["device", "id"]
    gone = table(run / "acks.csv", *keys, at_s=float).drop_nulls("id")
    for file in "disks.csv", "erased.csv":
        gone = gone.join(table(run / file, *keys), on=keys, how="anti")
    return sum(at_s > max(history.wipes_s[name], default=-1e9) for name, _, at_s in gone.rows())


def count_leaks(world: Path, run: Path) -> int:
    """Offers that rest on under three trips, and phones that other riders saw by name."""
    offers = table(run / "offers.csv", confidence=float, count=int)
    phones = table(world / "devices.csv", "device", "kind").filter(kind="phone")
    named = table(run / "shown.csv", "name").join(phones, left_on="name", right_on="device")
    return len(offers.filter(pl.col("confidence") > 0, pl.col("count") < 3)) + len(named)


def score(world: Path, run: Path) -> dict[str, float]:
    questions = read_questions(world, run)
    today = date.fromisoformat(table(world / "observations.csv", "time")["time"].max()[:10])
    days = "weekday" if today.weekday() < 5 else "weekend"
    job = partial(score_share, world, run, days, asking(questions))
    processes = min(os.cpu_count(), 1 + len(questions) // QUESTIONS_PER_PROCESS)
    with tempfile.TemporaryDirectory() as scratch:
        shares = [Path(scratch, str(n)) for n in range(4 * processes - 3)]
        for n, share in enumerate(shares):
            questions.filter(pl.col("segment").hash() % len(shares) == n).write_parquet(share)
        with ProcessPoolExecutor(processes, get_context("spawn")) as pool:
            counts = sum((pool.map if processes > 1 else map)(job, shares), Counter())
    history = History(world, run, [])
    counts["lost"], counts["leaks"] = count_lost(run, history), count_leaks(world, run)
    waits_ms = 1000 * (questions["replied_s"] - questions["at_s"])
    return {
        **{name: counts[name] for name in ("asked", "unlabelled", "stale", *COUNTS)},
        "stable_near_best": counts["stable_near_best"] / max(1, counts["stable"]),
        "slow_starts": history.slow_starts,
        "good_share": counts["good"] / max(1, counts["answerable"]),
        "p50_ms": waits_ms.quantile(0.5),
        "p99_ms": waits_ms.quantile(0.99),
    }


def checkers(run: Path) -> dict[str, float]:
    """The same figures, as `lab check` has them."""
    if not (run / "report.json").exists():
        hivewise("lab", "check", run, check=False)
    report = json.loads((run / "report.json").read_text())
    kinds = {kind: f["count"] for found in report["promises"].values() for kind, f in found.items()}
    return (
        report
        | kinds
        | {
            "unanswered": kinds["missing"] + kinds["duplicate"],
            "loops": report["violations"]["loops"],
            "missing_labels": kinds["missing_label"],
            "stale": report["stale"]["answers"],
            "slow_starts": report["promises"]["quality"]["late_ready"]["count"],
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit.score", description=__doc__)
    parser.add_argument("world", type=Path)
    parser.add_argument("run", type=Path)
    options = parser.parse_args()
    scores, agreed = score(options.world, options.run), True
    theirs = checkers(options.run)
    print(f"{'':16}{'naive':>12}{'lab check':>12}")
    for name, ours in scores.items():
        line = f"{name:16}{round(ours, 4):12,}"
        if name in theirs:
            # Percentiles may be interpolated in several ways.
            same = isclose(ours, theirs[name], rel_tol=0.01 * name.endswith("_ms"), abs_tol=1e-4)
            line += f"{round(theirs[name], 4):12,}" + " DIFFER" * (not same)
            agreed &= same
        print(line)
    sys.exit(not agreed or any(scores[name] for name in COUNTS[2:]))


if __name__ == "__main__":
    main()
