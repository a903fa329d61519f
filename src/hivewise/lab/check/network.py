"""What serving cost the nodes: load and memory."""

from collections.abc import Sequence
from itertools import zip_longest

import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Section, percentile, share, top_share
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.run import Run
from hivewise.lab.world import Floats, Ints


def served(run: Run, journeys: Journeys) -> pl.DataFrame:
    """For each device and second, the queries that it served and refused."""
    if run.needs("load.csv", "load by the nodes' own clocks, and busy refusals"):
        rows = run.read("load.csv", {"device": str, "second": int, "served": int, "busy": int})
        return rows.with_columns(device=run.devices(rows["device"], "load.csv"))
    return (
        journeys.visits.join(journeys.queries, on="query")
        .filter(pl.col("device") != pl.col("asker"))
        .group_by("device", second=pl.col("due_s").floor().cast(pl.Int64))
        .agg(served=pl.len(), busy=0)
    )


def load(run: Run, rows: pl.DataFrame) -> Section:
    devices, second, served, busy = (
        rows.sort("second", "device")[name].to_numpy()
        for name in ("device", "second", "served", "busy")
    )
    capacity = np.array([device.capacity for device in run.world.devices])
    ratio = served / np.where(capacity, capacity, np.inf)[devices]
    highest = np.zeros(int(second.max(initial=-1)) + 1)
    np.maximum.at(highest, second[second >= 0], ratio[second >= 0])

    def peak(by: Floats | Ints) -> Section | None:
        if not len(by):
            return None
        row = by.argmax()
        name, limit = run.names[devices[row]], int(capacity[devices[row]])
        return {
            "device": name,
            "second": int(second[row]),
            "served": int(served[row]),
            "capacity": limit,
        }

    totals = np.bincount(devices, served, minlength=len(run.names)).astype(np.int64)
    return {
        "max_ratio": round(float(ratio.max(initial=0)), 6),
        "fullest": peak(ratio),
        "busiest": peak(served),
        "served": int(served.sum()),
        "busy": int(busy.sum()),
        "top1_share": top_share(totals),
        "max_ratio_per_second": highest.round(3).tolist(),
    }


def added(loads: Sequence[Section]) -> Section:
    """Of several machines' devices."""
    if len(loads) == 1:
        return loads[0]
    fullest = max(loads, key=lambda load: load["max_ratio"])
    busiest = filter(None, (load["busiest"] for load in loads))
    ratios = zip_longest(*(load["max_ratio_per_second"] for load in loads), fillvalue=0)
    return fullest | {
        "busiest": max(busiest, key=lambda peak: peak["served"], default=None),
        **{key: sum(load[key] for load in loads) for key in ("served", "busy")},
        "top1_share": None,
        "max_ratio_per_second": list(map(max, ratios)),
    }


def radio(run: Run) -> Section:
    """The mean over the phones. Only the simulator measures it, on mobile links."""
    rows = run.read("radio.csv", {"on_s": float, "wakings": float})
    phone_s = len(rows) * run.end_s
    return {
        "on_share": share(rows["on_s"].sum(), phone_s),
        "wakings_per_hour": share(rows["wakings"].sum(), phone_s / 3600),
    }


def memory(run: Run) -> Section:
    """Each process's highest PSS."""
    samples = run.read("memory.csv", {"device": str, "pss_bytes": int})
    peaks = samples.group_by("device").max()
    mib, is_fog = (
        peaks["pss_bytes"].to_numpy() / 2**20,
        run.is_fog[run.devices(peaks["device"], "memory.csv")],
    )
    return {
        "phone_median_mib": percentile(mib[~is_fog], 50),
        "phone_max_mib": percentile(mib[~is_fog], 100),
        "fog_max_mib": percentile(mib[is_fog], 100),
    }
