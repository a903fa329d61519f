"""Promise 1: exactly one reply, in time, whose tags tell the truth."""

from math import inf
from typing import get_args

import numpy as np
import polars as pl

from hivewise.api.replies import Reason
from hivewise.lab.check import repeats
from hivewise.lab.check.findings import Finding, Findings, found, listed
from hivewise.lab.check.lookup import Bools, take
from hivewise.lab.check.news import News
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import CLOCK_ERROR_S, DEADLINE_S, Run
from hivewise.lab.check.scoring import Scores


def check(run: Run, offers: Offers, scores: Scores, news: News) -> Findings:
    replied = scores.reply_count > 0
    versions = scores.replies["model_version"].fill_null(-1).to_numpy()
    lost = scores.answered & offers.are_lost(scores.node, versions)
    if lost.any():
        run.unchecked.append(f"the tags of {lost.sum():,} answers: their records were lost")
    faults = {
        "missing": ~replied,
        "duplicate": scores.reply_count > 1,
        "late": scores.late,
        "malformed": replied & ~_well_formed(run, scores),
        "unvouched": scores.says("degraded", "false") & ~_is_vouched(run, scores),
        "false_tags": scores.answered & ~lost & ~_truly_tagged(offers, scores),
        **repeats.faults(run, offers, scores, news.receipts),
        **news.faults(),
    }
    findings = {name: found(rows, scores.describe) for name, rows in faults.items()}
    return findings | {"reused_version": _reused_versions(run, offers)}


def _well_formed(run: Run, scores: Scores) -> Bools:
    reasons = *get_args(Reason), "stale"  # the promises allow that one, though no hub gives it
    explained = scores.replies["reason"].is_in(reasons).fill_null(False).to_numpy()
    answer = scores.answered & (scores.says("degraded", "false") | scores.labelled & explained)
    first = run.devices(scores.replies["path"].str.split_exact(" ", 0).struct[0])
    answer &= first == scores.asked.asker
    low_s, seconds, high_s = map(scores.column, ("low_s", "seconds", "high_s"))
    answer &= (low_s > 0) & (low_s <= seconds) & (seconds <= high_s) & (high_s < inf)
    answer &= np.isfinite(scores.column("age_ms"))
    named = scores.replies["id"].fill_null("").ne("").to_numpy()
    refusal = scores.says("outcome", "refusal") & explained
    return np.asarray((answer | refusal) & named & (scores.wait_s >= -CLOCK_ERROR_S))


def _is_vouched(run: Run, scores: Scores) -> Bools:
    return run.devices(scores.replies["vouched_by"]) >= 0


def _truly_tagged(offers: Offers, scores: Scores) -> Bools:
    """The node really made that offer, and it still stood when the answer says it was given."""
    given_after_s = scores.asked.due_s - scores.age_s - DEADLINE_S
    return take(offers.until_s, scores.offered, -inf) >= given_after_s


def _reused_versions(run: Run, offers: Offers) -> Finding:
    """A (node, version) must never name two models, even after a restart or a wipe."""
    rows = pl.DataFrame(
        {
            "device": offers.device,
            "version": offers.version,
            "disk": offers.holding % run.timeline.most_disks,
            "context": offers.context,
            "confidence": offers.confidence,
        }
    ).filter(offers.confidence > 0)
    contexts = pl.col("context").n_unique()
    offered = pl.struct("context", "confidence").n_unique()
    models = rows.group_by("device", "version").agg(
        reused=(offered > contexts) | (pl.col("disk").n_unique() > 1)
    )
    reused = models.filter("reused").sort("device", "version").rows()
    return listed([f"{run.names[device]}, version {version}" for device, version, _ in reused])
