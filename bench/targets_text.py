"""A checked run's figures, in one line."""

from collections.abc import Iterable
from functools import reduce
from itertools import groupby
from pathlib import Path

import polars as pl

from hivewise.lab.check.service import RECOVERED_SHARE

SHARES = {
    "good": "good_share",
    "worst 5 s": "good_share_worst_5s",
    "by context": "good_share_by_context",
    "answered": "answered_share",
    "needless": "labels.needless_share",
    "direct": "routing.direct_ask_share",
}
AMOUNTS = {
    "p50": "p50_ms",
    "p99": "p99_ms",
    "max": "max_ms",
    "load": "max_load_ratio",
    "MiB": "memory.phone_median_mib",
    "most MiB": "memory.phone_max_mib",
    "table": "tables.largest_share",
}
DETAILS = {
    "hubs": "overlay.hubs",
    "phone links": "overlay.phone_median_degree",
    "at end": "overlay.phone_median_degree_at_end",
    "top 1%": "top1_link_share",
    "alike": "overlay.neighbours_shared_ratio",
    "corrected": "routing.corrected_forward_share",
    "repeated": "repeated_share",
    "no grace": "labels.missing_without_grace_share",
    "found p99 s": "discovery.p99_s",
    "offered within s": "offering.max_s",
    "covered": "accuracy.coverage_80",
    "error": "accuracy.sample_routed_error",
    "random's": "accuracy.sample_random_device_error",
    "phone B/s": "traffic.phone_bytes_per_s",
    "hub packets/s": "traffic.hub_packets_per_s",
    "settled s": "run.extra.settled_in_s",
    "app lag ms": "run.extra.worst_app_lag_ms",
}
LONGEST_DIP = 12
"""A longer dip is shown by every few seconds."""


def summary(report: dict, machine_cores: float = 0.0, good_a_second: bool = False) -> str:
    cores = report["run"]["extra"]["cpu_cores"]
    used = sum(count for who, count in cores.items() if who != "busiest")
    shares = [(who, round(count, 1)) for who, count in [*cores.items(), ("machine", machine_cores)]]
    broken = [
        (f"{promise}.{kind}", finding["count"])
        for promise, kinds in report["promises"].items()
        for kind, finding in kinds.items()
    ]
    parts = {
        "cores": f"{used:.1f} ({_pairs(shares)})",
        "broken": _pairs(broken) or "none",
        "warnings": _pairs((kind, w["count"]) for kind, w in report["warnings"].items()),
        "misses": _pairs(list(report["misses"].items())[:5]),
        "recovery s/p99": _recoveries(report["events"]),
        "dips": _dips(report["per_second"]["good_share"]),
        "good a second": " ".join(map(str, report["per_second"]["good"] * good_a_second)),
    }
    figures = f"{_figures(report, SHARES, '.3%')}, {_figures(report, AMOUNTS, '.3g')}"
    return "; ".join([figures, *(f"{name} {text}" for name, text in parts.items() if text)])


def details(report: dict, run: Path) -> str:
    misses = pl.read_csv(run / "misses.csv", infer_schema=False)
    last = pl.col("path").str.split(" ").list.last()
    shape = pl.col("path").str.replace_all(r"(\w)\w*-\d+ ?", "$1")
    lines = [
        f"counters {_pairs(report['routing']['counters'].items())}",
        _figures(report, DETAILS, ".3g"),
    ]
    for name, column in {"expert": pl.col("best_node"), "end": last, "path": shape}.items():
        top = misses.group_by(column).len().sort("len", descending=True).head(4)
        shares = ((key, f"{count / len(misses):.0%}") for key, count in top.rows())
        lines.append(f"misses by {name} {_pairs(shares)}")
    lines += [
        f"{kind} {finding['examples'][0]}"
        for kinds in (*report["promises"].values(), report["warnings"])
        for kind, finding in kinds.items()
        if finding["count"] and finding["examples"]
    ]
    return "; ".join(lines)


def _figures(report: dict, paths: dict[str, str], form: str) -> str:
    found = {name: reduce(dict.get, path.split("."), report) for name, path in paths.items()}
    return ", ".join(f"{name} {value:{form}}" for name, value in found.items() if value is not None)


def _pairs(pairs: Iterable[tuple[str, object]]) -> str:
    return ", ".join(f"{name} {value}" for name, value in pairs if value)


def _recoveries(events: list[dict]) -> str:
    """The slowest after each spell of like events that touch a fog box or cut the network."""
    large = [e for e in events if e["fog"] or e["action"] in ("partition", "heal")]
    spells = groupby(large, lambda e: "start" if e["action"] == "wipe" else e["action"])
    texts = []
    for action, group in spells:
        spell = list(group)
        waits_s = [event["recovery_s"] for event in spell]
        p99_ms = max(event["p99_ms_next_10s"] or 0 for event in spell)
        wait = "never" if None in waits_s else max(waits_s)
        texts.append(f"{action}@{spell[0]['at_s']:.0f} {wait}/{p99_ms:.0f}")
    return ", ".join(texts)


def _dips(shares: list[float | None]) -> str:
    """The good share in per cent, in each spell of seconds in which it was too low."""
    texts = []
    for low, group in groupby(enumerate(shares), lambda s: (s[1] or 0) < RECOVERED_SHARE):
        dip = [(second, share) for second, share in group if share is not None]
        if low and dip:
            shown = dip[:: (len(dip) - 1) // LONGEST_DIP + 1]
            span = f"{dip[0][0]}" + f"-{dip[-1][0]}" * (len(dip) > 1)
            texts.append(f"@{span} " + " ".join(str(int(100 * share)) for _, share in shown))
    return ", ".join(texts)
