"""Promise 3: nothing that a device sends gives away one observation.

Anyone may ask for any offer, so every published version is judged as if it had been sent. Every
message is then held to saying nothing but what was published.
"""

import numpy as np
import polars as pl

from hivewise.lab.check.clocks import Clocks
from hivewise.lab.check.findings import Finding, Findings, found, listed
from hivewise.lab.check.lookup import Bools, History, continues
from hivewise.lab.check.observed import ENOUGH, SAME_COMMIT_S, Observed
from hivewise.lab.check.offers import Offers, read_statements
from hivewise.lab.check.run import Run
from hivewise.lab.world import Floats, Ints


def check(run: Run, offers: Offers, coarse: Offers, observed: Observed, clocks: Clocks) -> Findings:
    findings = steps(run, offers, observed)
    if run.needs("sent_answers.csv", "privacy of the messages sent"):
        opaque = run.read("opaque.csv", {"device": str, "message": str}).rows()
        findings |= {
            "unpublished_answer": _unpublished_answers(run, offers, coarse),
            "unpublished_confidence": unpublished_confidences(run, offers, clocks),
            "opaque_message": listed([f"{device} sent a {kind}" for device, kind in opaque]),
        }
    return findings


def steps(run: Run, offers: Offers, observed: Observed, may_wait: int = 0) -> Findings:
    """So many observations `may_wait` even after a step."""
    rows = _distinct_versions(offers)
    held = observed.at_most(offers.holding[rows], offers.at_s[rows])
    if len(rows) and np.isnan(offers.count).all():
        run.unchecked.append("privacy of small steps after a large one: no count in offers.csv")

    def describe(place: int) -> str:
        row = rows[place]
        where = run.describe(offers.device[row], offers.context[row], offers.at_s[row])
        return f"{where}, holding at most {held[place]} observations"

    holdings = offers.holding[rows]
    # The count that it shows is coarse, so it is only a floor.
    least = np.fmax(offers.count[rows], observed.surely_in(holdings, offers.at_s[rows]) - may_wait)
    # A version that lost trips is no step, and nothing says how many it has or has left waiting.
    undone = _after_losses(run, offers, observed, rows)
    lost_s = run.timeline.next_loss(offers.device[rows], np.full(len(rows), -np.inf))
    least = np.where(undone | (lost_s <= offers.at_s[rows]), offers.count[rows], least)
    chains = np.cumsum(undone | ~continues(holdings), dtype=np.int64)
    # A change with no new observation comes from a new day, unless it shows a higher count.
    counts = offers.count[rows]
    fading = continues(holdings) & continues(held) & ~(counts > np.roll(counts, 1))
    small = _small_steps(chains, held, least, fading)
    findings = {"too_few": found(held < ENOUGH, describe), "small_step": found(small, describe)}
    findings["lone_turn"] = _lone_turns(run, observed)
    findings["lone_weekday"] = _lone_weekdays(run, observed)
    if steps := int((undone & continues(holdings)).sum()):
        run.unchecked.append(
            f"privacy of {steps:,} steps after an erase or a restore, which may be of one trip"
            " (known issue 88)"
        )
    if run.info.hold_back:
        free = held - observed.waiting(holdings, offers.at_s[rows]).clip(min=0)
        early = (free < np.fmax(least, ENOUGH)) | _small_steps(chains, free, least, fading)
        findings["early_step"] = found(early & ~small & (held >= ENOUGH), describe)
        findings |= observed.held_back.timing(offers)
        findings |= observed.ends.leaks(offers, observed.erased)
    return findings


def _distinct_versions(offers: Offers) -> Ints:
    """The rows that say something new. A restart repeats old ones."""
    rows = np.flatnonzero(offers.confidence > 0)
    same = continues(offers.holding[rows])
    for values in (*offers.figures.values(), offers.count, offers.details):
        same &= continues(np.nan_to_num(values[rows]))
    return rows[~same]


def _lone_turns(run: Run, observed: Observed) -> Finding:
    """Each exit that is named needs `ENOUGH` trips, and its own figures as many again beside them.

    Otherwise the figures of all trips, less those of one turn, would show the one or two left.
    """
    named, own = pl.col("count").clip(ENOUGH).sum(), pl.col("count").max()
    return _too_few(run, observed, "turns.csv", "exit", pl.max_horizontal(named, own + ENOUGH))


def _lone_weekdays(run: Run, observed: Observed) -> Finding:
    """Each group of days with its own figures needs `ENOUGH` trips, and so do the usual days."""
    trips = pl.col("count").clip(ENOUGH).sum() + ENOUGH
    return _too_few(run, observed, "weekdays.csv", "mask", trips)


def _too_few(run: Run, observed: Observed, file: str, key: str, trips: pl.Expr) -> Finding:
    """Answers whose parts, told apart by `key`, need more `trips` than their device held."""
    parts = read_statements(run, file, {"count": float, key: int})
    parts = parts.unique(["holding", "at_s", key], maintain_order=True)
    each = parts.group_by("holding", "at_s", "device", "context", maintain_order=True)
    holdings, at_s, devices, contexts, needed = (column.to_numpy() for column in each.agg(trips))
    return found(
        observed.at_most(holdings, at_s) < needed,
        lambda row: run.describe(devices[row], contexts[row], at_s[row]),
    )


def _after_losses(run: Run, offers: Offers, observed: Observed, rows: Ints) -> Bools:
    """The versions that are the first since trips of their context were erased, or a restore.

    A restore shows as a restart after which the device is back at an earlier version.
    """
    holdings, devices, at_s = offers.holding[rows], offers.device[rows], offers.at_s[rows]
    before_s = np.where(continues(holdings), np.roll(at_s, 1), at_s)

    def since_the_last(events: History, keys: Ints) -> Bools:
        return events.count(keys, at_s + SAME_COMMIT_S) > events.count(keys, before_s)

    erased = observed.erased.join(observed.acks.select("device", "id", "holding"), ["device", "id"])
    erasures = History(erased["holding"].to_numpy(), erased["at_s"].to_numpy())
    starts = [(d, e.at_s) for e in run.timeline.events if e.action == "start" for d in e.devices]
    started, started_s = np.array(starts, float).reshape(-1, 2).T
    restarts = History(started.astype(np.int64), started_s)
    figures = {name: values[rows] for name, values in offers.figures.items()}
    said = pl.DataFrame({"holding": holdings, "count": offers.count[rows], **figures})
    is_earlier: Bools = ~said.select(pl.struct("*").is_first_distinct()).to_series().to_numpy()
    lost: Bools = run.timeline.next_loss(devices, before_s) <= at_s
    lost |= since_the_last(erasures, holdings)
    return lost | (is_earlier & since_the_last(restarts, devices))


def _small_steps(chains: Ints, held: Ints, least: Floats, fading: Bools) -> Bools:
    """Versions that cannot have had `ENOUGH` new observations since the version before.

    Each is credited with the fewest observations that the rules and `least` allow, which
    leaves the most for the next.
    """
    follows = continues(chains)
    used = np.minimum(np.fmax(least, ENOUGH), held)
    small = np.zeros(len(held), bool)
    has_next = np.roll(follows, -1)
    rows = np.flatnonzero(~follows & has_next) + 1
    while len(rows):
        needed = used[rows - 1] + np.where(fading[rows], 0, ENOUGH)
        small[rows] = needed > held[rows]
        used[rows] = np.minimum(np.maximum(used[rows], needed), held[rows])
        rows = rows[has_next[rows]] + 1
    return small


def _unpublished_answers(run: Run, offers: Offers, coarse: Offers) -> Finding:
    """An answer names no context, so it is looked for by its version and figures.

    A phone that relays records others' answers too, since it cannot tell their aliases from its
    own. They may be on another machine, so only a device's own are held to its clock.
    """

    def table(of: Offers) -> pl.DataFrame:
        tags = {"by": of.device, "published_s": of.at_s, "model_version": of.version}
        return pl.DataFrame(
            tags | of.figures | of.spreads | {"count": of.count, "details": of.details}
        )

    file, figures = "sent_answers.csv", [*offers.figures, *offers.spreads, "count"]
    sent = run.read(
        file,
        {"at_s": float, "device": str, **dict.fromkeys(figures, float)},
        {"model_version": int, "details": float},
    )
    figures += ["details"] * sent["details"].is_not_null().any()
    published = pl.concat([table(offers), table(coarse)], how="vertical_relaxed")
    backed = (
        sent.with_columns(device=run.devices(sent["device"], file))
        .with_row_index()
        .join(published, on=["model_version", *figures])
        .filter((pl.col("published_s") <= pl.col("at_s")) | (pl.col("by") != pl.col("device")))
    )
    unbacked = ~np.isin(np.arange(len(sent)), backed["index"].to_numpy())
    return found(unbacked, lambda row: "{1} at {0:.3f} s, said {3} s".format(*sent.row(row)))


def unpublished_confidences(run: Run, offers: Offers, clocks: Clocks) -> Finding:
    """A device's own must be one that it published. Any other must be of a published context.

    The publisher may be on another machine, so a relay's time is read on that machine's clock.
    """
    sent = read_statements(run, "sent_confidences.csv", {"own": str})
    at_s, devices, contexts, holdings, confidence = (
        sent[name].to_numpy() for name in ("at_s", "device", "context", "holding", "confidence")
    )
    is_own = sent["own"].eq_missing("true").to_numpy()
    backing = np.zeros(len(sent), np.int64)

    def of_any_disk(devices: Ints, holdings: Ints) -> Ints:
        """A wiped box keeps its name, so it may get its old record from a fellow and pass it on."""
        return holdings - run.is_fog[devices] * (holdings % run.timeline.most_disks)

    holdings, backers = of_any_disk(devices, holdings), of_any_disk(offers.device, offers.holding)
    for rows, offered, said in (
        (
            is_own & (confidence > 0),
            _graded(backers, offers.confidence),
            _graded(holdings, confidence),
        ),
        (is_own & ~(confidence > 0), backers, holdings),
    ):
        backing[rows] = History(offered, offers.at_s).count(said[rows], at_s[rows])
    for machine in clocks.machines:
        there = clocks.machine_of[offers.device] == machine
        relayed = ~is_own & (backing == 0)
        sent_s = clocks.read_on(machine, devices[relayed], at_s[relayed])
        published = History(offers.context[there], offers.at_s[there])
        backing[relayed] = published.count(contexts[relayed], sent_s)

    def describe(row: int) -> str:
        return f"{run.describe(devices[row], contexts[row], at_s[row])}, said {confidence[row]}"

    return found(backing == 0, describe)


def _graded(holdings: Ints, confidence: Floats) -> Ints:
    return holdings * 1001 + np.rint(confidence * 1000).astype(np.int64)
