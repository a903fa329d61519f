"""Judges a run from its files and its world's alone. It knows nothing of routing."""

import json
from pathlib import Path

import msgspec

from hivewise.lab.check import durability, knowledge, network, one_reply, privacy, quality, traces
from hivewise.lab.check.clocks import Clocks
from hivewise.lab.check.lookup import Section
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.observed import Observed
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.overlay import Overlay
from hivewise.lab.check.run import CheckError, Run
from hivewise.lab.check.scoring import Scores
from hivewise.lab.check.service import Service
from hivewise.lab.check.text import broken, render
from hivewise.lab.world import World

__all__ = ["CheckError", "broken", "check_run", "render"]


def check_run(folder: Path, world: World | Path | None = None) -> Section:
    """Writes report.json and misses.csv into the run, and returns the report.

    The world is by default the one that run.json names, or else the run's `world` folder.
    """
    run = Run(folder, world)
    offers = Offers(run)
    observed, scores = Observed(run, offers), Scores(run, offers)
    journeys, service = Journeys(run, scores), Service(run, scores)
    overlay, clocks = Overlay(run, offers), Clocks(run)

    quality_findings, quality_measures = quality.check(run, offers, scores, journeys)
    promises = {
        "one_reply": one_reply.check(run, offers, scores),
        "loops": journeys.check(),
        "privacy": privacy.check(run, offers, observed, clocks) | traces.check(run, offers),
        "durability": durability.check(run, observed),
        "quality": quality_findings,
    }
    offering, late_offers, late_steps = durability.offer_delays(run, offers, observed)
    if run.info.hold_back:
        promises["privacy"]["late_step"] = late_steps
    starting, late_starts = durability.start_delays(run)
    skew, clocks_apart = clocks.report()
    load, shape = network.load(run, journeys), overlay.shape(journeys)
    events, slowest_recovery_s = service.recoveries()
    report = {
        "violations": {
            promise: sum(finding["count"] for finding in findings.values())
            for promise, findings in promises.items()
        },
        **service.headline(),
        "top1_link_share": shape["top1_link_share"],
        "max_load_ratio": load["max_ratio"],
        **quality_measures,
        "promises": promises,
        "warnings": {
            "late_offer": late_offers,
            "late_ready": late_starts,
            **journeys.warnings(),
            "clocks_apart": clocks_apart,
        },
        "offering": offering,
        "starting": starting,
        "accuracy": knowledge.accuracy(run, offers, scores),
        "hardness": knowledge.hardness(run, offers, scores),
        "discovery": knowledge.discovery(offers, scores),
        "hops": journeys.hops(),
        "load": load,
        "overlay": shape,
        "routing": overlay.routing(),
        "tables": overlay.tables(),
        "traffic": overlay.traffic(),
        "memory": network.memory(run),
        "clocks": skew,
        "waking": service.waking(),
        "slowest_recovery_s": slowest_recovery_s,
        "events": events,
        "per_second": service.per_second(),
        "unchecked": run.unchecked,
        "run": msgspec.to_builtins(run.info),
    }
    service.write_misses()
    (folder / "report.json").write_text(json.dumps(report, allow_nan=False) + "\n", "utf-8")
    return report
