"""What can be judged one slice of the zones at a time, and how the slices add up to a report.

An ordinary run is a single slice. A slice of a larger one has every device and event, all that
concerns its own zones, and the snapshots and load of one machine's devices.
"""

from base64 import b64decode
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from io import BytesIO
from itertools import zip_longest
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np
import polars as pl

from hivewise.lab.check import durability, knowledge, network, one_reply, quality, service, stalls
from hivewise.lab.check.findings import EXAMPLES, Finding, Findings, found
from hivewise.lab.check.lookup import Section, mean, percentile, share
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.news import News
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.receipts import Receipts
from hivewise.lab.check.run import CheckError, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.check.snapshots import Sizes, Snapshots, sizing

PROMISES: Final = ("one_reply", "loops", "privacy", "durability", "quality")
_UNRECORDED: Final = (
    "what keepers' files hold, and how soon they delete it",
    "that GPS fixes are neither sent nor stored",
    "durability through a power cut",
    "a status's `shared_until`, a reply's `now`, and modes other than `car`",
    "figures that a deposit sets ahead for midnight",
)
"""The promises of which no run keeps a record."""
_DEFENCES: Final = "privacy of trips' times and ends, without --hold-back"
_FILES: Final = "score-*.json"
_TIMES: Final = ("due_s", "wait_s", "age_s")


class Course(msgspec.Struct):
    """What happened in a run, whichever zones are looked at."""

    info: Section
    shocks: list[Section]
    turns_s: list[float]
    """When the first event happened, and when machines were lost."""
    stalls: Section
    starting: Section
    late_ready: Finding


class Tally(msgspec.Struct):
    questions: pl.DataFrame
    findings: dict[str, Findings]
    """For each promise, and under "warnings"."""
    missing_labels: dict[str, int]
    receipts_due: int
    hops: list[int]
    errors: tuple[float, int]
    """Their sum, and how many."""
    load: Section
    sizes: Sizes
    unchecked: list[str]
    course: Course | None
    """Only the first slice has it."""
    index: int = 0
    slices: int = 1
    zero_unix_s: float = 0.0


class Judge:
    def __init__(self, run: Run) -> None:
        self.run, self.offers, self.snapshots = run, Offers(run), Snapshots(run)
        self.scores = Scores(run, self.offers)
        self.journeys, self.receipts = Journeys(run, self.scores), Receipts(run, self.offers)

    def tally(self, index: int = 0, slices: int = 1) -> Tally:
        run, offers, scores, journeys = self.run, self.offers, self.scores, self.journeys
        quality_findings, missing_labels = quality.check(
            run, offers, scores, journeys, self.receipts
        )
        quality_findings["late_receipt"], receipts_due = self.receipts.late()
        news = News(run, offers, scores, self.receipts)
        superseded = found(news.superseded(), scores.describe)
        unpooled = found(news.unpooled(), scores.describe)
        findings = {
            "one_reply": one_reply.check(run, offers, scores, news) | {"superseded": superseded},
            "loops": journeys.check(),
            "quality": quality_findings,
            "warnings": journeys.warnings() | {"unpooled_offer": unpooled},
        }
        served, errors = network.served(run, journeys), knowledge.errors(scores)
        return Tally(
            service.tabulate(run, scores),
            findings,
            missing_labels,
            receipts_due,
            journeys.hops(),
            (float(errors.sum()), len(errors)),
            network.load(run, served),
            self.snapshots.sizes(served),
            run.unchecked,
            None if index else self._course(),
            index,
            slices,
            run.info.extra.get("zero_unix_s", 0.0),
        )

    def _course(self) -> Course:
        run = self.run
        turns_s = [event.at_s for event in run.timeline.disturbances[:1]]
        turns_s += [outage.from_s for outage in run.info.outages]
        starts, info = durability.start_delays(run), msgspec.to_builtins(run.info)
        return Course(info, service.shocks(run), turns_s, stalls.summary(run), *starts)


def add_up(tallies: Sequence[Tally], more: dict[str, Findings]) -> Section:
    """`more` is what else was found, for any promise or as warnings."""
    course = tallies[0].course
    assert course is not None
    starts = {"quality": {"late_ready": course.late_ready}}
    findings = _joined([*(t.findings for t in tallies), more, starts])
    warnings = findings.pop("warnings")
    promises = {promise: findings.get(promise, {}) for promise in PROMISES}
    table = pl.concat([t.questions for t in tallies]).sort("due_s", maintain_order=True)
    served, missing = service.Service(table), Counter[str]()
    for tally in tallies:
        missing.update(tally.missing_labels)
    headline, load = served.headline(), network.added([t.load for t in tallies])
    due, late = sum(t.receipts_due for t in tallies), promises["quality"]["late_receipt"]["count"]
    allow_a_few(promises["quality"]["late_receipt"], due)
    allow_a_few(promises["one_reply"]["superseded"], headline["answered"])
    headline["late"] |= course.stalls
    ungraced_share = share(missing["missing_without_grace"], headline["answered"])
    headline["labels"] |= {**missing, "missing_without_grace_share": ungraced_share}
    counts = list(map(sum, zip_longest(*(t.hops for t in tallies), fillvalue=0)))
    hops = np.arange(len(counts)).repeat(counts)
    events, slowest_recovery_s = served.recoveries(course.shocks)
    shape, periods = sizing([t.sizes for t in tallies]), served.periods(course.turns_s)
    for period in periods:
        period["cores"] = _cores(course.info["extra"], period["from_s"], period["to_s"])
    return {
        "violations": {
            promise: sum(finding["count"] for finding in its.values())
            for promise, its in promises.items()
        },
        **headline,
        "late_receipts": late,
        "receipts": {"due": due, "late_share": share(late, due)},
        "max_held_share": None,
        "top1_link_share": shape["overlay"]["top1_link_share_at_end"],
        "max_load_ratio": load["max_ratio"],
        "promises": promises,
        "warnings": warnings,
        "starting": course.starting,
        "accuracy": {"mean_error": share(*np.sum([t.errors for t in tallies], axis=0))},
        "hops": {"mean": mean(hops), "p99": percentile(hops, 99), "counts": counts},
        "load": load,
        **shape,
        "slowest_recovery_s": slowest_recovery_s,
        "events": events,
        "periods": periods,
        "per_second": served.per_second(),
        "unchecked": list(dict.fromkeys(what for t in tallies for what in t.unchecked)),
        "never_checked": [*_UNRECORDED, *[_DEFENCES] * (not course.info["hold_back"])],
        "run": course.info,
    }


def allow_a_few(finding: Finding, among: int) -> None:
    """One in 1,000, rounded up, breaks no promise."""
    if finding["count"] <= -(-among // 1000):
        finding["count"], finding["examples"] = 0, []


def _cores(extra: Section, from_s: float, to_s: float) -> Section | None:
    """How many were busy, where the runner says so."""
    seconds = slice(round(from_s), round(to_s))
    used = {k: mean(np.array(v[seconds])) or 0 for k, v in extra.get("cores_by_second", {}).items()}
    return used | {"all": round(sum(used.values()), 6)} if used else None


def _joined(several: Iterable[dict[str, Findings]]) -> dict[str, Findings]:
    joined = defaultdict[str, Findings](dict)
    for promise, findings in (each for some in several for each in some.items()):
        for name, finding in findings.items():
            so_far = joined[promise].setdefault(name, Finding(count=0, examples=[]))
            so_far["count"] += finding["count"]
            so_far["examples"] = (so_far["examples"] + finding["examples"])[:EXAMPLES]
    return joined


# A slice's tally travels as one small file. Its times are kept to the millisecond.


def write_tally(tally: Tally, run: Path) -> None:
    def pack(table: pl.DataFrame) -> bytes:
        in_ms = (pl.col(*_TIMES).fill_nan(None) * 1000).round().cast(pl.Int32)
        table.with_columns(in_ms).write_parquet(file := BytesIO(), compression_level=15)
        return file.getvalue()

    encoded = msgspec.json.encode(tally, enc_hook=pack)
    (run / _FILES.replace("*", str(tally.index))).write_bytes(encoded)


def has_tallies(run: Path) -> bool:
    return any(run.glob(_FILES))


def read_tallies(run: Path) -> list[Tally]:
    def unpack(_: type, packed: Any) -> pl.DataFrame:
        in_s = (pl.col(*_TIMES) / 1000).fill_null(np.nan)
        return pl.read_parquet(b64decode(packed)).with_columns(in_s)

    tallies = {}
    for path in run.glob(_FILES):
        try:
            tally = msgspec.json.decode(path.read_bytes(), type=Tally, dec_hook=unpack)
        except (msgspec.DecodeError, pl.exceptions.PolarsError) as error:
            raise CheckError(f"{path}: {error}") from None
        tallies[tally.index] = tally
    if missing := [index for index in range(tally.slices) if index not in tallies]:
        raise CheckError(f"{run} has no score for slice {missing[0]}: see `lab merge --slice`")
    if len({tally.zero_unix_s for tally in tallies.values()}) > 1:
        raise CheckError(f"the scores in {run} are not all of one run")
    return [tallies[index] for index in sorted(tallies)]
