"""Promise 4, that acknowledged observations are kept, and the limits on how soon they count."""

from math import inf
from typing import Final

import numpy as np
import polars as pl

from hivewise.lab.check.findings import Finding, Findings, found, listed
from hivewise.lab.check.held_back import OFFER_WITHIN_S
from hivewise.lab.check.lookup import History, Section, percentile, take
from hivewise.lab.check.observed import ENOUGH, Observed
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run
from hivewise.lab.check.timeline import Start

READY_WITHIN_S: Final = 5.0


def check(run: Run, observed: Observed) -> Findings:
    if not (run.needs("acks.csv", "durability") and run.needs("disks.csv", "durability")):
        return {}
    disks = run.read("disks.csv", {"device": str, "id": str})
    disks = disks.with_columns(device=run.devices(disks["device"], "disks.csv"))
    if nameless := observed.acks["id"].null_count():
        run.unchecked.append(f"durability of {nameless:,} observations: they have no id")
    named = observed.acks.drop_nulls("id")
    renames = _renames(named)
    disks, erased = (_with_former_ids(ids, renames) for ids in (disks, observed.erased))
    gone = named.join(disks, on=["device", "id"], how="anti", maintain_order="left")
    gone = _not_erased(erased, gone)
    devices, at_s = gone["device"].to_numpy(), gone["at_s"].to_numpy()
    destroyed = [name for o in run.info.outages if o.to_s >= run.end_s for name in o.devices]
    excused = (run.timeline.next_wipe(devices, at_s) < inf) | run.timeline.unsaved(devices, at_s)
    excused |= np.isin(devices, run.devices(pl.Series(destroyed, dtype=pl.String)))

    def describe(row: int) -> str:
        where = run.describe(devices[row], gone["context"][row], at_s[row])
        return f"observation {gone['id'][row]}, acknowledged by {where}"

    return {"lost": found(~excused, describe)}


def _renames(acks: pl.DataFrame) -> pl.DataFrame:
    """A trip that is sent again with a source is stored once, as SOURCE/ID and no longer as ID.

    Both must have been acknowledged, for the same context, time and duration.
    """
    same = ["device", "context", "trip"]
    acks = acks.drop_nulls("trip").select(*same, "id")
    sourced = acks.filter(pl.col("id").str.contains("/", literal=True))
    pairs = sourced.join(acks.rename({"id": "former"}), on=same)
    return pairs.filter(pl.col("id").str.ends_with("/" + pl.col("former")))


def _with_former_ids(rows: pl.DataFrame, renames: pl.DataFrame) -> pl.DataFrame:
    former = rows.join(renames, on=["device", "id"]).with_columns(id="former")
    return pl.concat([rows, former.select(rows.columns)])


def _not_erased(erased: pl.DataFrame, gone: pl.DataFrame) -> pl.DataFrame:
    """An erasure excuses an observation only if it has not been acknowledged again since."""
    last = erased.group_by("device", "id").agg(erased_s=pl.col("at_s").max())
    both = gone.join(last, on=["device", "id"], how="left", maintain_order="left")
    return both.filter(pl.col("erased_s").fill_null(-inf) < pl.col("latest_s"))


def offer_delays(run: Run, offers: Offers, observed: Observed) -> tuple[Section, Finding, Finding]:
    """How long each acknowledgement left `ENOUGH` observations waiting to be published.

    Finds those that waited too long: first where nothing was held back, then where something was.
    """
    at_s, devices, contexts, holdings = (
        observed.acks[name].to_numpy() for name in ("at_s", "device", "context", "holding")
    )
    rows = np.flatnonzero(np.isin(offers.holding, holdings))
    taken_in = observed.taken_in(offers.holding[rows], offers.at_s[rows], offers.count[rows])
    stored = observed.at_least(holdings, at_s)
    first = History(offers.holding[rows], taken_in).following(holdings, stored - ENOUGH)
    delay_s = take(offers.at_s[rows], first, inf) - at_s
    held = pl.DataFrame({"holding": holdings, "until_s": observed.held_back.due_s})
    held_s = held.select(pl.col("until_s").cum_max().over("holding")).to_series().to_numpy()
    limit_s = np.maximum(at_s + OFFER_WITHIN_S, held_s)
    undisturbed = (run.timeline.running_since(devices, at_s, limit_s) < inf) & (limit_s < run.end_s)
    judged = undisturbed & (stored >= ENOUGH)
    judged &= run.timeline.next_loss(devices, np.full(len(devices), -inf)) > limit_s
    judged &= ~observed.ends.may_hide(devices, contexts)  # its legs, even if the road is on offer
    withheld = judged & observed.has_absurd(holdings) & (at_s + delay_s > limit_s)
    judged &= ~observed.has_absurd(holdings)
    waits_s = delay_s[judged & (delay_s < inf)].clip(min=0)
    late = judged & (at_s + delay_s > limit_s)

    def describe(row: int) -> str:
        return run.describe(devices[row], contexts[row], at_s[row])

    section = {"judged": int(judged.sum()), "max_s": percentile(waits_s, 100)}
    section["withheld"] = int(withheld.sum())
    was_held = held_s == limit_s
    return section, found(late & ~was_held, describe), found(late & was_held, describe)


def late_starts(run: Run) -> list[Start]:
    return [
        start
        for start in run.timeline.starts
        if 0 <= start.from_s < min(start.to_s, run.end_s) - READY_WITHIN_S
    ]


def describe_start(run: Run, start: Start) -> str:
    return f"{run.names[start.device]}, started at {start.from_s:.3f} s"


def start_delays(run: Run) -> tuple[Section, Finding]:
    starts = [start for start in run.timeline.starts if start.from_s >= 0]
    waits_s = np.array([start.to_s - start.from_s for start in starts if start.ready])
    late = [describe_start(run, start) for start in late_starts(run)]
    return {"judged": len(starts), "max_s": percentile(waits_s, 100)}, listed(late)
