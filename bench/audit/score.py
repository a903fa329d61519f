"""Score a run naively from its documented files, and compare with `hivewise lab check`."""

import argparse
import json
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from datetime import date
from math import inf, isclose
from pathlib import Path

from bench.audit.city import READY_WITHIN_S, hivewise, rows
from bench.audit.judge import NEWS_S
from bench.audit.record import HOP_LIMIT, WINDOW_S

CUT_OFF_S = 120.0


class Steps:
    """A value that holds until it is next set."""

    def __init__(self, first: object) -> None:
        self.times_s, self.values = [-inf], [first]

    def set(self, at_s: float, value: object) -> None:
        self.times_s.append(at_s)
        self.values.append(value)

    def during(self, from_s: float, to_s: float) -> list:
        first, last = (bisect_right(self.times_s, at_s) for at_s in (from_s, to_s))
        return self.values[first - 1 : last]


class History:
    """Who ran, who was cut off, and who offered what."""

    def __init__(self, run: Path) -> None:
        self.up, self.cuts = defaultdict(lambda: Steps(True)), Steps([])
        self.offers = defaultdict(lambda: defaultdict(lambda: Steps(0.0)))
        self.slow_starts, started_s = 0, {}
        changes = [*rows(run / "events.csv"), *rows(run / "offers.csv")]
        for row in sorted(changes, key=lambda row: float(row["at_s"])):
            at_s, action = float(row["at_s"]), row.get("action")
            if action is None:
                context = int(row["segment"]), int(row["hour"]), row["weather"], row["days"]
                steps = self.offers[context][row["device"]]
                steps.set(at_s if at_s > 0 else -inf, float(row["confidence"]))
            elif action in ("partition", "heal"):
                cuts, cut = list(self.cuts.values[-1]), set(row["devices"].split())
                cuts.append(cut) if action == "partition" else cuts.remove(cut)
                self.cuts.set(at_s, cuts)
            else:
                for name in row["devices"].split():
                    self.up[name].set(
                        -inf if action == "absent" else at_s, action in ("ready", "resume")
                    )
                    if action in ("start", "wipe"):
                        started_s[name] = at_s
                    elif action == "ready":
                        self.slow_starts += at_s - started_s.pop(name) > READY_WITHIN_S
                    if action == "wipe":
                        for offers in self.offers.values():
                            offers[name].set(at_s, 0.0)

    def runs(self, name: str, from_s: float, to_s: float) -> bool:
        return all(self.up[name].during(from_s, to_s))

    def reaches(self, one: str, other: str, from_s: float, to_s: float) -> bool:
        standing = self.cuts.during(from_s, to_s)
        return all((one in cut) == (other in cut) for cuts in standing for cut in cuts)

    def best(self, asker: str, context: tuple, due_s: float) -> float:
        window = due_s, due_s + WINDOW_S
        offers = [
            min(offer.during(*window))
            for name, offer in self.offers[context].items()
            if self.runs(name, *window) and self.reaches(asker, name, *window)
        ]
        return max(offers, default=0.0) if self.runs(asker, *window) else 0.0

    def best_known(self, asker: str, context: tuple, due_s: float) -> float:
        """The best that had 10 s to be heard of, either by now or before a recent cut."""
        cuts_s = [at_s - 1e-6 for at_s in self.cuts.times_s if due_s - CUT_OFF_S < at_s < due_s]
        offers = [
            min(offer.during(heard_s - NEWS_S, due_s + WINDOW_S))
            for name, offer in self.offers[context].items()
            for heard_s in (due_s, *cuts_s)
            if self.runs(name, heard_s - NEWS_S, due_s + WINDOW_S)
            and self.reaches(asker, name, heard_s - NEWS_S, heard_s)
        ]
        return max(offers, default=0.0)


def score(world: Path, run: Path) -> dict[str, float]:
    history, replies, visits = History(run), defaultdict(list), defaultdict(list)
    for row in rows(run / "replies.csv"):
        replies[int(row["question"])].append(row)
    for row in rows(run / "visits.csv"):
        visits[row["id"]].append(row["device"])
    today = date.fromisoformat(max(row["time"][:10] for row in rows(world / "observations.csv")))
    days = "weekday" if today.weekday() < 5 else "weekend"
    counts, waits_ms = Counter(), []
    for number, question in enumerate(rows(world / "questions.csv")):
        asker, due_s = question["device"], float(question["at_s"])
        context = int(question["segment"]), int(question["time"][:2]), question["weather"], days
        best = history.best(asker, context, due_s)
        counts["answerable"] += best > 0
        counts["one_reply"] += len(replies[number]) != 1
        for reply in replies[number][:1]:
            wait_s = float(reply["replied_s"]) - due_s
            waits_ms.append(1000 * wait_s)
            counts["one_reply"] += wait_s > WINDOW_S
            ways = visits[reply["id"]], reply["path"].split()
            counts["loops"] += any(len(w) > min(len(set(w)), HOP_LIMIT + 1) for w in ways)
            if reply["outcome"] == "answer":
                confidence = float(reply["confidence"])
                counts["good"] += best > 0 and confidence >= 0.9 * best and wait_s <= WINDOW_S
                if reply["degraded"] == "false":
                    known = history.best_known(asker, context, due_s)
                    counts["missing_labels"] += confidence < 0.9 * known
    waits_ms.sort()
    return {
        **{name: counts[name] for name in ("answerable", "good", "one_reply", "loops")},
        "missing_labels": counts["missing_labels"],
        "slow_starts": history.slow_starts,
        "good_share": counts["good"] / max(1, counts["answerable"]),
        "p50_ms": waits_ms[len(waits_ms) // 2],
        "p99_ms": waits_ms[len(waits_ms) * 99 // 100],
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.audit.score", description=__doc__)
    parser.add_argument("world", type=Path)
    parser.add_argument("run", type=Path)
    options = parser.parse_args()
    report = json.loads(hivewise("lab", "check", options.run, "--json", check=False))
    theirs = report | report["violations"]
    theirs["missing_labels"] = report["promises"]["quality"]["missing_label"]["count"]
    theirs["slow_starts"] = report["warnings"]["late_ready"]["count"]
    agreed = True
    print(f"{'':16}{'naive':>12}{'lab check':>12}")
    for name, ours in score(options.world, options.run).items():
        # Percentiles may be interpolated in several ways.
        same = isclose(
            ours, theirs[name], rel_tol=0.01 if name.endswith("_ms") else 0, abs_tol=1e-4
        )
        print(
            f"{name:16}{round(ours, 4):12,}{round(theirs[name], 4):12,}", "" if same else "DIFFER"
        )
        agreed &= same
    sys.exit(not agreed)


if __name__ == "__main__":
    main()
