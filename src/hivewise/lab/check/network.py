"""What the network looked like and what it cost: load, links, tables, traffic and memory."""

from functools import cache
from math import inf
from typing import Final

import msgspec
import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Section, mean, percentile, share, top_share
from hivewise.lab.check.loops import Journeys
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import CheckError, Run
from hivewise.lab.records import Snapshot
from hivewise.lab.world import Floats, Ints
from hivewise.model.context import SLOTS

_SAMPLED_PAIRS: Final = 3000
_HUBS: Final = ("hub", "fog", "volunteer", "helper")


class _Snapshot(Snapshot, tag=False):
    device: str


def load(run: Run, journeys: Journeys) -> Section:
    if run.needs("load.csv", "load by the nodes' own clocks, and busy refusals"):
        rows = run.read("load.csv", {"device": str, "second": int, "served": int, "busy": int})
        rows = rows.with_columns(device=run.devices(rows["device"], "load.csv"))
    else:
        rows = (
            journeys.visits.join(journeys.queries, on="query")
            .filter(pl.col("device") != pl.col("asker"))
            .group_by("device", second=pl.col("due_s").floor().cast(pl.Int64))
            .agg(served=pl.len(), busy=0)
        )
    devices, second, served, busy = (
        rows.sort("second", "device")[name].to_numpy()
        for name in ("device", "second", "served", "busy")
    )
    capacity = np.array([device.capacity for device in run.world.devices])
    ratio = served / capacity[devices]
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


class Overlay:
    """The network as the nodes that were running at the end last described it."""

    def __init__(self, run: Run, offers: Offers) -> None:
        self._run, self._offers = run, offers
        self._snapshots = _read_snapshots(run)
        last = {run.world.index_of[shot.device]: shot for shot in self._snapshots}
        devices = np.array(sorted(last), np.int64)
        at_end = np.full(len(devices), run.end_s)
        self._devices = devices[run.timeline.running_since(devices, at_end, at_end) < inf]
        self._last = {device: last[device] for device in self._devices.tolist()}
        self._is_hub = run.is_fog.copy()
        self._is_hub[[device for device, shot in last.items() if shot.status.role in _HUBS]] = True
        index_of = run.world.index_of
        ends = [
            (device, index_of[name])
            for device, shot in self._last.items()
            for name in shot.status.neighbours
            if index_of.get(name) in self._last
        ]
        self._links = np.unique(np.sort(np.array(ends, np.int64).reshape(-1, 2)), axis=0)

    def shape(self, journeys: Journeys) -> Section:
        degrees = np.bincount(self._links.ravel(), minlength=len(self._is_hub))[self._devices]
        values, counts = np.unique(degrees, return_counts=True)
        return {
            "nodes": len(self._devices),
            "hubs": int(self._is_hub[self._devices].sum()),
            "links": len(self._links),
            "top1_link_share": top_share(degrees),
            "median_degree": percentile(degrees, 50),
            "max_degree": percentile(degrees, 100),
            "degree_counts": np.column_stack([values, counts]).tolist(),
            "peer_link_query_share": self._peer_link_share(journeys),
            **self._shared_knowledge(),
        }

    def _peer_link_share(self, journeys: Journeys) -> float | None:
        if not len(self._links):
            return None
        size = len(self._is_hub)
        peers = self._links[~self._is_hub[self._links].any(axis=1)]
        queries, devices = journeys.steps["query"].to_numpy(), journeys.steps["device"].to_numpy()
        steps = np.minimum(devices[:-1], devices[1:]) * size + np.maximum(devices[:-1], devices[1:])
        used = (queries[:-1] == queries[1:]) & np.isin(steps, peers @ [size, 1])
        return share(len(np.unique(queries[1:][used])), len(journeys.queries))

    def _shared_knowledge(self) -> Section:
        """The mean Jaccard index of the segments that two nodes offer."""
        rows = np.flatnonzero((self._offers.confidence > 0) & (self._offers.until_s == inf))
        rows = rows[np.argsort(self._offers.device[rows], kind="stable")]
        owners, segments = self._offers.device[rows], self._offers.context[rows] // SLOTS

        @cache
        def known(device: int) -> set[int]:
            return set(segments[slice(*np.searchsorted(owners, [device, device + 1]))].tolist())

        def overlap(one: int, other: int) -> float:
            common = len(known(one) & known(other))
            return common and common / (len(known(one)) + len(known(other)) - common)

        def alike(pairs: Ints) -> float | None:
            chosen = pairs[pairs[:, 0] != pairs[:, 1]][:: len(pairs) // _SAMPLED_PAIRS + 1]
            return mean(np.array([overlap(*pair) for pair in chosen.tolist()]))

        random = np.random.default_rng(0).choice(self._devices, self._links.shape)
        between_peers = self._links[~self._is_hub[self._links].any(axis=1)]
        return {
            "shared_by_linked": alike(self._links),
            "shared_by_linked_peers": alike(between_peers),
            "shared_by_random": alike(random),
        }

    def tables(self) -> Section:
        known = len(np.unique(self._offers.context[self._offers.confidence > 0]))
        entries = np.array([shot.entries for shot in self._last.values()], np.int64)
        hubs = self._is_hub[self._devices]
        largest = max((shot.entries for shot in self._snapshots), default=None)
        return {
            "known_contexts": known,
            "largest": largest,
            "largest_share": None if largest is None else share(largest, known),
            "hub_mean": mean(entries[hubs]),
            "phone_mean": mean(entries[~hubs]),
        }

    def traffic(self) -> Section:
        """What a node sent a second, between its snapshots from the world's time 0 on."""
        sums = np.zeros((len(self._is_hub), 4))
        before: dict[str, Floats] = {}
        for shot in self._snapshots:
            now = np.array([shot.at_s, shot.messages, shot.packets, shot.sent_bytes])
            then = before.get(shot.device)
            restarted = then is None or (now < then).any()
            if then is not None and not restarted and then[0] + now[0] > 0:
                sums[self._run.world.index_of[shot.device]] += now - then
            before[shot.device] = now
        timed = sums[:, 0] > 0
        rates, hubs = sums[timed, 1:] / sums[timed, :1], self._is_hub[timed]
        return {
            f"{who}_{unit}_per_s": mean(rates[rows, column])
            for who, rows in (("phone", ~hubs), ("hub", hubs))
            for column, unit in enumerate(("messages", "packets", "bytes"))
        }


def _read_snapshots(run: Run) -> list[_Snapshot]:
    if not run.needs("snapshots.jsonl", "links, tables and traffic"):
        return []
    path = run.folder / "snapshots.jsonl"
    try:
        snapshots = msgspec.json.Decoder(_Snapshot).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise CheckError(f"{path}: {error}") from None
    run.devices(pl.Series([shot.device for shot in snapshots], dtype=pl.String), path.name)
    if any(shot.packets for shot in snapshots) and not any(shot.messages for shot in snapshots):
        run.unchecked.append("privacy of the messages sent: the router showed its observer none")
    return sorted(snapshots, key=lambda shot: shot.at_s)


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
