"""A run's files, read into columns. Devices and contexts become small integers."""

from collections.abc import Mapping, Sequence
from functools import cached_property
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np
import polars as pl

from hivewise.lab.check.lookup import Bools, position
from hivewise.lab.check.timeline import Timeline
from hivewise.lab.records import FORMAT, RunInfo, world_digest
from hivewise.lab.world import Event, Floats, Ints, World, read_world
from hivewise.model.citymap import Segment
from hivewise.model.context import DAYS, SLOTS, WEATHERS, describe_slot
from hivewise.routing.interface import LONGEST_LEASE_S

DEADLINE_S: Final = 0.4
HOP_LIMIT: Final = 8
NEWS_S: Final = 10.0
"""How long a change in what a device publishes may take to reach every reply."""
TICK_S: Final = 1e-6
"""The files round times to this."""

CLOCK_ERROR_S: Final = 0.05
"""How far apart the clocks of a run's machines may be."""

CONTEXT_COLUMNS: Final = {"segment": int, "hour": int, "weather": str, "days": str}


class CheckError(ValueError):
    """The run cannot be checked. The message names the file and the cause."""


class Run:
    def __init__(
        self, folder: Path, world: World | Path | None = None, supposed: Sequence[Event] = ()
    ) -> None:
        self.folder, self._supposed = folder, supposed
        for name in ("offers.csv", "visits.csv", "events.csv"):
            if not self.has(name):
                raise CheckError(f"{folder} is not a finished run: it has no {name}")
        self.info = self._read_info()
        if world is None:
            world = folder / self.info.world
            if world.is_dir() and self.info.world_digest not in ("", world_digest(world)):
                raise CheckError(
                    f"{world} has changed since this run played it; generate it as it was, or name"
                    " the right world with --world"
                )
        self.world = world if isinstance(world, World) else read_world(world)
        self.names = [device.name for device in self.world.devices]
        self.is_fog = self.world.is_fog
        self.unchecked: list[str] = []
        """Each check that could not be made, and why."""
        self._segments = np.sort([segment.segment for segment in self.world.segments])

    def _read_info(self) -> RunInfo:
        path = self.folder / "run.json"
        if not path.exists():
            return RunInfo(world="world")
        try:
            info = msgspec.json.decode(path.read_bytes(), type=RunInfo)
        except msgspec.DecodeError as error:
            raise CheckError(f"{path}: {error}") from None
        if info.format != FORMAT:
            raise CheckError(f"{path} has format {info.format}; this checker reads {FORMAT}")
        return info

    def has(self, name: str) -> bool:
        return (self.folder / name).is_file()

    def needs(self, name: str, check: str) -> bool:
        """Whether a file is there. If not, the report will say that the check was not made."""
        if not self.has(name):
            self.unchecked.append(f"{check}: no {name}")
        return self.has(name)

    def read(
        self, name: str, columns: Mapping[str, type], optional: Mapping[str, type] | None = None
    ) -> pl.DataFrame:
        """A missing file has no rows. An optional column may be absent or have empty cells."""
        path, types = self.folder / name, {**columns, **(optional or {})}
        if not self.has(name):
            return pl.DataFrame(schema=types)
        try:
            text = pl.scan_csv(path, infer_schema=False, glob=False)
            present = text.collect_schema()
            if absent := [column for column in columns if column not in present]:
                raise CheckError(f"{path} has no column {absent[0]}")
            cells = [
                (pl.col(column) if column in present else pl.lit(None)).cast(kind).alias(column)
                for column, kind in types.items()
            ]
            frame = text.select(cells).collect()
        except pl.exceptions.PolarsError as error:
            raise CheckError(f"{path}: {str(error).splitlines()[0]}") from None
        if gaps := [column for column in columns if frame[column].has_nulls()]:
            raise CheckError(f"{path} has a row with no {gaps[0]}")
        return frame

    def devices(self, names: pl.Series, file: str | None = None) -> Ints:
        """Each name's row in devices.csv. An unknown one is -1, or an error if a file is named."""
        distinct = names.cast(str).unique()
        rows = pl.Series(list(map(self.world.index_of.get, distinct.to_list())), dtype=pl.Int64)
        numbers = names.cast(str).replace_strict(distinct, rows, return_dtype=pl.Int64)
        if file and numbers.has_nulls():
            unknown = names.filter(numbers.is_null())[0]
            raise CheckError(f"{self.folder / file}: {unknown!r} is not a device of the world")
        return numbers.cast(pl.Int64).fill_null(-1).to_numpy()

    def contexts(self, segments: Ints, slots: Any) -> Ints:
        """Segment ids may use all 64 bits, so a context here holds the segment's rank instead."""
        contexts: Ints = position(self._segments, segments) * SLOTS + slots
        return contexts

    def contexts_in(self, frame: pl.DataFrame, file: str) -> Ints:
        days, weather = (
            frame[column].cast(pl.Enum(words), strict=False).to_physical().cast(pl.Int64)
            for column, words in (("days", DAYS), ("weather", WEATHERS))
        )
        slots = (days * 24 + frame["hour"]) * len(WEATHERS) + weather
        contexts = self.contexts(frame["segment"].to_numpy(), slots.fill_null(0).to_numpy())
        wrong = slots.is_null() | ~frame["hour"].is_between(0, 23) | pl.Series(contexts < 0)
        if wrong.any():
            raise CheckError(
                f"{self.folder / file}, row {wrong.arg_true()[0] + 2}: no such context"
            )
        return contexts

    def road(self, context: int) -> Segment:
        return self.world.city.segments[int(self._segments[context // SLOTS])]

    def zones(self, contexts: Ints) -> Ints:
        zone_of = self.world.city.zone_of
        zones: Ints = np.array([zone_of[segment] for segment in self._segments.tolist()])
        return zones[contexts // SLOTS]

    def holdings(self, devices: Ints, contexts: Ints, at_s: Floats) -> Ints:
        """One number for a context on a device's disk. After a wipe it is another disk."""
        pairs = contexts * len(self.names) + devices
        return pairs * self.timeline.most_disks + self.timeline.disk(devices, at_s)

    def describe(self, device: int, context: int, at_s: float) -> str:
        days, hour, weather = describe_slot(int(context) % SLOTS)
        segment = self._segments[context // SLOTS]
        return (
            f"{self.names[device]} at {at_s:.3f} s, segment {segment} {hour:02}h {weather} {days}"
        )

    @cached_property
    def timeline(self) -> Timeline:
        rows = self.read("events.csv", {"at_s": float, "action": str}, {"devices": str}).rows()
        events = [Event(at_s, action, tuple((names or "").split())) for at_s, action, names in rows]
        path, deposits = self.folder / "events.csv", self.deposit_s > 0
        try:
            return Timeline(events, self.world.index_of, self.is_fog, deposits, self._supposed)
        except KeyError as name:
            raise CheckError(f"{path}: {name} is not a device of the world") from None
        except ValueError as error:
            raise CheckError(f"{path}: {error}") from None

    @cached_property
    def deposit_s(self) -> Floats:
        """Each device's lease, or 0 if it is asked live. A deposited answer's age is its lease."""
        if not (self.folder / "nodes.csv").exists():
            return self._leases_in_replies()
        rows = self.read("nodes.csv", {"device": str}, {"deposit_s": float}).drop_nulls()
        leases_s = np.zeros(len(self.names))
        leases_s[self.devices(rows["device"], "nodes.csv")] = rows["deposit_s"].to_numpy()
        return leases_s

    def _leases_in_replies(self) -> Floats:
        rows = self.read("replies.csv", {"question": int}, {"deposited": str, "age_ms": float})
        ages_ms = rows.filter(pl.col("deposited") == "true")["age_ms"].drop_nulls().to_numpy()
        lease_s = min(ages_ms.max(initial=0) / 1000, LONGEST_LEASE_S)
        if lease_s:
            self.needs("nodes.csv", "whether deposited answers' ages are their leases")
        return np.array([lease_s * (d.kind != "fog" and not d.live) for d in self.world.devices])

    @cached_property
    def keepers(self) -> tuple[pl.DataFrame, Ints]:
        """The rows of keepers.csv, and each one's keepers, with -1 after the last. A row with no
        zone has none: see `hub_lists`.
        """
        rows = self.read("keepers.csv", {"at_s": float, "devices": str}, {"zone": int})
        names = rows.filter(pl.col("zone").is_not_null())["devices"].str.split(" ")
        sizes = np.zeros(len(rows), np.int64)
        sizes[rows["zone"].is_not_null().to_numpy()] = names.list.len().to_numpy()
        hubs = np.full((len(rows), sizes.max(initial=1)), -1)
        listed = self.devices(names.explode().drop_nulls(), "keepers.csv")
        hubs[np.arange(hubs.shape[1]) < sizes[:, None]] = listed
        return rows, hubs

    @cached_property
    def hub_lists(self) -> dict[int, Ints]:
        """The devices of each of those rows that has no zone."""
        rows = self.keepers[0].with_row_index().filter(pl.col("zone").is_null())
        return {
            row: self.devices(pl.Series(names.split(" ")), "keepers.csv")
            for row, names in rows.select("index", "devices").iter_rows()
        }

    @cached_property
    def lost_records(self) -> Bools:
        """Which devices were on a machine that was lost, perhaps with some of their records."""
        names = [name for one in self.info.outages if not one.is_freeze for name in one.devices]
        return np.isin(np.arange(len(self.names)), self.devices(pl.Series(names, dtype=pl.String)))

    @cached_property
    def end_s(self) -> float:
        known = self.info.end_s
        return self.world.duration_s + DEADLINE_S if known is None else known
