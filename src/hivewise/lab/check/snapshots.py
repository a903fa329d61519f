"""What the nodes said of themselves at the start and the end: tables, counters and traffic."""

from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import cached_property
from typing import Final

import msgspec
import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Section, mean, percentile, share, top_share
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import CheckError, Run
from hivewise.lab.records import Snapshot
from hivewise.lab.world import Floats

_HUBS: Final = ("hub", "fog", "volunteer")
_UNITS: Final = ("messages", "packets", "bytes")
_LEVELS: Final = {"median": 50, "p99": 99, "max": 100}


class _Snapshot(Snapshot, tag=False):
    device: str


class Sizes(msgspec.Struct):
    """Of the devices that ran to the end, or of one machine's share of them."""

    counts: dict[str, dict[str, list[tuple[float, int]]]]
    """For phones and for fog boxes, and for each measure: its values, and how many have each."""
    busiest_box: Section | None
    counters: dict[str, int]
    """The routers' own, which a restart sets back to 0."""


class Snapshots:
    def __init__(self, run: Run) -> None:
        self._run, self._shots = run, _read(run)
        last = {run.world.index_of[shot.device]: shot for shot in self._shots}
        ending = run.timeline.running_at(np.array(sorted(last), np.int64), run.end_s)
        self.last = {device: last[device] for device in ending.tolist()}
        self.is_hub = run.is_fog.copy()
        self.is_hub[[device for device, shot in last.items() if shot.status.role in _HUBS]] = True

    @property
    def hide_messages(self) -> bool:
        """Whether the routers sent packets, and showed their observers nothing."""
        return any(s.packets for s in self._shots) and not any(s.messages for s in self._shots)

    def tables(self, offers: Offers) -> Section:
        known = len(np.unique(offers.context[offers.confidence > 0]))
        entries = np.array([shot.entries for shot in self.last.values()], np.int64)
        hubs = self.is_hub[list(self.last)]
        largest = max((shot.entries for shot in self._shots), default=None)
        return {
            "known_contexts": known,
            "largest": largest,
            "largest_share": None if largest is None else share(largest, known),
            "hub_mean": mean(entries[hubs]),
            "phone_mean": mean(entries[~hubs]),
        }

    def traffic(self) -> Section:
        rates = np.array(list(self._rates.values())).reshape(-1, len(_UNITS))
        hubs = self.is_hub[list(self._rates)]
        return {
            f"{who}_{unit}_per_s": mean(rates[rows, column])
            for who, rows in (("phone", ~hubs), ("hub", hubs))
            for column, unit in enumerate(_UNITS)
        }

    @cached_property
    def _rates(self) -> dict[int, Floats]:
        """What each node sent a second, between its snapshots from the world's time 0 on."""
        sums: dict[int, Floats] = {}
        before: dict[int, Floats] = {}
        for shot in self._shots:
            device = self._run.world.index_of[shot.device]
            now = np.array([shot.at_s, shot.messages, shot.packets, shot.sent_bytes])
            then, before[device] = before.get(device), now
            if then is not None and (now >= then).all() and then[0] + now[0] > 0:
                sums[device] = sums.get(device, 0.0) + now - then
        return {device: its[1:] / its[0] for device, its in sums.items() if its[0] > 0}

    def sizes(self, load: pl.DataFrame) -> Sizes:
        """`load` is what each device served in each second."""
        run, counters = self._run, Counter[str]()
        served = load.group_by("device").agg(pl.col("served").sum(), peak=pl.col("served").max())
        seconds = max(run.end_s, int(load["second"].to_numpy().max(initial=0)) + 1)
        loads = {device: (total / seconds, peak) for device, total, peak in served.iter_rows()}
        cores = dict(run.read("cores.csv", {"device": str, "cores": float}).iter_rows())
        rows: dict[str, dict[str, Section]] = {"phones": {}, "fog_boxes": {}}
        for device, shot in self.last.items():
            counters.update(shot.status.counters)
            row = shot.status.gauges | {"links": len(shot.status.neighbours)}
            row["served_per_s"], row["peak_served_per_s"] = loads.get(device, (0, 0))
            if device in self._rates:
                _, row["packets_per_s"], row["sent_bytes_per_s"] = self._rates[device].tolist()
            if shot.device in cores:
                row["cores"] = cores[shot.device]
            rows["fog_boxes" if run.is_fog[device] else "phones"][shot.device] = row
        boxes = [{"device": name, **row} for name, row in rows["fog_boxes"].items()]
        counts = {kind: _counted(list(its.values())) for kind, its in rows.items()}
        return Sizes(counts, _busiest(boxes), dict(counters))


def sizing(parts: Sequence[Sizes]) -> Section:
    """The report's sections, with the degrees that the devices had at the end."""
    values: dict[str, dict[str, Floats]] = {}
    for kind in parts[0].counts:
        pairs = defaultdict[str, list[tuple[float, int]]](list)
        for key, its in (each for part in parts for each in part.counts[kind].items()):
            pairs[key] += its
        values[kind] = {
            key: np.repeat([value for value, _ in its], [count for _, count in its])
            for key, its in sorted(pairs.items())
        }
    phones, boxes = (values[kind].get("links", np.zeros(0)) for kind in ("phones", "fog_boxes"))
    degrees = np.append(phones, boxes).astype(np.int64)
    counters = Counter[str]()
    for part in parts:
        counters.update(part.counters)
    asks = counters["asks_direct"] + counters["asks_via_home"]
    return {
        "sizing": {
            **{kind: {k: _spread(v) for k, v in its.items()} for kind, its in values.items()},
            "busiest_fog_box": _busiest([part.busiest_box for part in parts if part.busiest_box]),
            "most_links_over_median": share(boxes.max(initial=0), percentile(boxes, 50) or 0),
        },
        "overlay": {
            "nodes_at_end": len(degrees),
            "top1_link_share_at_end": top_share(degrees),
            "phone_median_degree_at_end": percentile(phones, 50),
            "degree_counts_at_end": np.column_stack(np.unique_counts(degrees)).tolist(),
        },
        "routing": {
            "direct_ask_share": share(counters["asks_direct"], asks),
            "corrected_forward_share": share(counters["forwards_corrected"], counters["forwards"]),
            "counters": dict(sorted(counters.items())),
        },
    }


def _counted(rows: Sequence[Section]) -> dict[str, list[tuple[float, int]]]:
    """Fractions keep three figures, so that a city's phones have few different values."""
    counts = defaultdict[str, Counter[float]](Counter)
    for row in rows:
        for key, value in row.items():
            counts[key][float(f"{value:.3g}") if value % 1 else value] += 1
    return {key: sorted(its.items()) for key, its in counts.items()}


def _busiest(boxes: Sequence[Section]) -> Section | None:
    return max(boxes, key=lambda box: box["served_per_s"], default=None)


def _spread(values: Floats) -> Section:
    levels = {key: percentile(values, at) for key, at in _LEVELS.items()}
    return {"devices": len(values), "mean": mean(values)} | levels


def _read(run: Run) -> list[_Snapshot]:
    if not run.needs("snapshots.jsonl", "tables and traffic"):
        return []
    path = run.folder / "snapshots.jsonl"
    try:
        snapshots = msgspec.json.Decoder(_Snapshot).decode_lines(path.read_bytes())
    except msgspec.DecodeError as error:
        raise CheckError(f"{path}: {error}") from None
    run.devices(pl.Series([shot.device for shot in snapshots], dtype=pl.String), path.name)
    return sorted(snapshots, key=lambda shot: shot.at_s)
