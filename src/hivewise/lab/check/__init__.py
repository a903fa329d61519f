"""Judges a run from its files and its world's alone. It knows nothing of routing."""

import json
from pathlib import Path

from hivewise.lab.check import (
    coarse,
    durability,
    held,
    knowledge,
    network,
    privacy,
    service,
    traces,
)
from hivewise.lab.check.clocks import Clocks
from hivewise.lab.check.lookup import Section
from hivewise.lab.check.observed import Observed
from hivewise.lab.check.overlay import Overlay
from hivewise.lab.check.run import CheckError, Run
from hivewise.lab.check.tally import Judge, add_up, has_tallies, read_tallies, write_tally
from hivewise.lab.check.text import broken, render
from hivewise.lab.world import World

__all__ = ["CheckError", "broken", "check_run", "check_slice", "render"]


def check_run(folder: Path, world: World | Path | None = None) -> Section:
    """Writes report.json and misses.csv into the run, and returns the report.

    The world is by default the one that run.json names, or else the run's `world` folder. A
    folder of slices' scores needs none.
    """
    report = add_up(read_tallies(folder), {}) if has_tallies(folder) else _whole(Run(folder, world))
    (folder / "report.json").write_text(json.dumps(report, allow_nan=False) + "\n", "utf-8")
    return report


def check_slice(folder: Path, world: World, index: int, slices: int, out: Path) -> None:
    """Writes the score and the misses of a run that holds one slice of the zones into `out`."""
    # A slice has only some of an asker's questions. They matter to labels only across a cut, and
    # a world in parts has none.
    judge = Judge(run := Run(folder, world))
    run.unchecked += [
        "privacy: a world in parts keeps no record of what messages disclose",
        "coarse answers: a world in parts keeps no record of them",
        "durability: packed devices have no disks",
        "late offers and a central index: no slice has all of a device's records",
    ]
    service.misses(run, judge.scores).write_csv(out / f"misses-{index}.csv")
    write_tally(judge.tally(index, slices), out)


def _whole(run: Run) -> Section:
    """Adds what takes all of a device's records to judge."""
    judge = Judge(run)
    offers, scores, snapshots = judge.offers, judge.scores, judge.snapshots
    observed, clocks = Observed(run, offers), Clocks(run)
    offering, late_offers, late_steps = durability.offer_delays(run, offers, observed)
    skew, clocks_apart = clocks.report()
    max_held_share, central = held.check(run, offers)
    findings, coarse_offers = coarse.check(run, offers, scores, clocks)
    leaks = privacy.check(run, offers, coarse_offers, observed, clocks) | traces.check(run, offers)
    findings |= {
        "privacy": leaks | findings.get("privacy", {}),
        "durability": durability.check(run, observed),
        "quality": {"late_offer": late_offers, "central_index": central},
        "warnings": {"clocks_apart": clocks_apart},
    }
    if snapshots.hide_messages:
        run.unchecked.append("privacy of the messages sent: the router showed its observer none")
    if run.info.hold_back:
        findings["privacy"]["late_step"] = late_steps
    shape = Overlay(run, offers, snapshots.is_hub).shape(judge.journeys)
    accuracy = knowledge.accuracy(run, offers, scores)
    report = add_up([judge.tally()], findings)
    report["overlay"] |= shape
    report["accuracy"] |= accuracy
    service.misses(run, scores).write_csv(run.folder / "misses.csv")
    return report | {
        "top1_link_share": shape["top1_link_share"],
        "max_held_share": max_held_share,
        "radio": network.radio(run),
        "offering": offering,
        "hardness": knowledge.hardness(run, offers, scores),
        "discovery": knowledge.discovery(offers, scores),
        "tables": snapshots.tables(offers),
        "traffic": snapshots.traffic(),
        "memory": network.memory(run),
        "clocks": skew,
        "waking": service.waking(run, scores),
    }
