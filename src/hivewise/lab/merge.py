"""Joins what the nodes and clients recorded apart into the files of a run."""

import shutil
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain, repeat
from pathlib import Path
from typing import IO, Any, Final, get_args

import msgspec
import numpy as np
import polars as pl

from hivewise.lab import records
from hivewise.lab.names import Names
from hivewise.lab.records import Acknowledged, Erased, Note, Opaque, Snapshot, Tapes
from hivewise.lab.resolving import Resolver
from hivewise.lab.world import World
from hivewise.model.context import ANY_HOUR, SLOTS, describe_slot

BATCH_BYTES: Final = 64 << 20
_START_S: Final = 2.0
"""A starved node may write the snapshot of time 0 this late."""
_FIGURES: Final = ("confidence", "seconds", "low_s", "high_s", "variance", "entropy", "count")
_VISIT: Final = np.dtype([("id", "<i8"), ("at_s", "<f8"), ("mark", "u1")])
_STATEMENT: Final = np.dtype(
    [
        *[("at_s", "<f8"), ("model_version", "<i8"), ("segment", "<i8"), ("slot", "<u2")],
        *[(name, "<f8") for name in _FIGURES[:-1]],
        *[("count", "<u4"), ("mark", "u1")],
    ]
)
_CONTEXT: Final = ("segment", "hour", "weather", "days")
_NEARBY: Final = "^nearby_.*$"
_NOTES: Final[msgspec.json.Decoder[Note]] = msgspec.json.Decoder(Note)

_NOTED: Final[dict[str, dict[str, type]]] = {
    "acks.csv": {"id": str, "segment": int, "slot": int, "trip": int},
    "erased.csv": {"id": str},
    "opaque.csv": {"message": str},
    "link_changes.csv": {"peer": str, "open": bool},
    "volunteers.csv": {"hub": bool},
    "receipts.csv": {"zone": int, "sent_s": float, "until_s": float},
    "served.csv": {"id": int, "pooled": str},
    "served_coarse.csv": {"id": int, "pooled": str},
    "repeats.csv": {"id": int, "earlier": int, "keeper": str},
    "renewals.csv": {"zone": int},
    "held.csv": {"zone": int, "contexts": int},
    "keepers.csv": {"zone": int, "devices": str},
}
"""The files that are made from notes, and their columns after `at_s` and `device`."""


class _Output:
    """Files that are written a part at a time. The first part replaces any older file."""

    def __init__(self, run: Path) -> None:
        self._run = run
        self._begun: set[str] = set()

    def open(self, name: str) -> IO[bytes]:
        mode = "ab" if name in self._begun else "wb"
        self._begun.add(name)
        return (self._run / name).open(mode)

    def add(self, name: str, rows: pl.DataFrame) -> None:
        is_first = name not in self._begun
        with self.open(name) as file:
            rows.write_csv(file, include_header=is_first)


def merge(
    run: Path,
    zero_s: float,
    tapes: Mapping[str, Tapes] | None = None,
    *,
    world: World | None = None,
    names: Names | None = None,
    machine_of: Mapping[str, int] | None = None,
) -> None:
    """Call once the nodes have stopped and each `ReplyLog` is closed.

    `zero_s` is what the recorders' clock read at the world's time 0. `tapes` holds the records of
    in-memory recorders, by device, and `names` their alias keys. Without them, both are read from
    the run's folder. Without the `world`, replies keep their aliases. `machine_of` says whose clock
    each device's records are on, if there are several.
    """
    parts = run / records.PARTS
    tapes = read_tapes(run) if tapes is None else tapes
    resolver = None if world is None else Resolver(world, names or read_keys(run))
    # Boxes' records name aliases, which take a search of all devices until their offers are read.
    boxes = {device.name for device in world.devices if device.kind == "fog"} if world else set()
    tapes = dict(sorted(tapes.items(), key=lambda its: its[0] in boxes))
    out, loads, placed, keepers, repeats = _Output(run), [], [], [], []
    at_start: dict[str, list[str]] = {}
    for batch in _batches(tapes):
        visits = _decode({d: t.visits for d, t in batch.items()}, _VISIT, zero_s)
        out.add("visits.csv", visits.filter(pl.col("id") >= 0).select("id", "device"))
        loads.append(_load(visits))
        if machine_of:
            machine = pl.col("device").replace_strict(machine_of, default=None)
            placed.append(visits.select("id", "at_s", "mark", machine=machine))
        statements = _decode({d: t.statements for d, t in batch.items()}, _STATEMENT, zero_s)
        _write_statements(out, statements)
        if resolver is not None:
            resolver.expect(statements.filter(pl.col("mark") == records.PUBLISHED), loads[-1])
        noted = _read_notes(out, batch, zero_s, resolver, at_start)
        keepers.append(noted.pop("keepers.csv"))
        repeats.append(noted.pop("repeats.csv"))
        for name, rows in noted.items():
            out.add(name, rows)
    for name in "served.csv", "served_coarse.csv":
        out.add(name, _pools_of(pl.concat(repeats), run / name))
    lists, devices = pl.concat(keepers).sort("at_s", "zone", "devices"), pl.col("devices")
    is_new = devices.ne_missing(devices.shift().over("zone"))
    out.add("keepers.csv", lists.filter(is_new).drop("device"))
    if world is not None:
        zones = list(world.city.zone_of.items())
        out.add("zones.csv", pl.DataFrame(zones, {"segment": int, "zone": int}, orient="row"))
    out.add("links.csv", _links(at_start))
    out.add("load.csv", pl.concat(loads).sort("second", "device"))
    if machine_of:
        machines = {"device": list(machine_of), "machine": list(machine_of.values())}
        out.add("machines.csv", pl.DataFrame(machines))
        out.add("transits.csv", _transits(pl.concat(placed)))
    for part in sorted(parts.glob("replies-*")):
        replies = _read_replies(part)
        replies = replies if resolver is None else resolver.resolve(replies)
        out.add("replies.csv", replies.drop(_NEARBY))
        nearby = replies.drop_nulls("nearby_node").select("question", "replied_s", _NEARBY)
        out.add("nearby.csv", nearby.rename(lambda name: name.removeprefix("nearby_")))
    _write_stalls(out, sorted(parts.glob("stalls-*")))
    if resolver is not None:
        out.add("shown.csv", resolver.shown())
    if parts.exists():
        shutil.rmtree(parts)


def _pools_of(repeats: pl.DataFrame, served: Path) -> pl.DataFrame:
    """A repeat pools what its keeper had pooled, whose records may have been in another batch."""
    rows = pl.scan_csv(served, infer_schema=False)
    made = rows.select("pooled", earlier=pl.col("id").cast(int), keeper="device")
    again = repeats.lazy().join(made, on=["earlier", "keeper"], maintain_order="left_right")
    return again.select(rows.collect_schema().names()).collect()


def _batches(tapes: Mapping[str, Tapes]) -> Iterator[dict[str, Tapes]]:
    """At least one. Records take several times as much memory once they are decoded."""
    batch, size = {}, 0
    for device, its_tapes in tapes.items():
        batch[device] = its_tapes
        size += sum(map(len, its_tapes))
        if size > BATCH_BYTES:
            yield batch
            batch, size = {}, 0
    yield batch


def read_tapes(run: Path) -> dict[str, Tapes]:
    """Of the nodes that recorded on disk."""
    nodes = sorted((run / records.PARTS).glob("nodes/*"))
    return {bytes.fromhex(node.name).decode(): _read_tapes(node) for node in nodes}


def _read_tapes(node: Path) -> Tapes:
    """A kill or a power cut may have left the last record of each start unfinished."""
    tapes = Tapes.blank()
    for start in sorted(visits.parent for visits in node.glob("*/visits")):
        visits, statements, notes = ((start / name).read_bytes() for name in Tapes._fields)
        tapes.visits.extend(visits)
        tapes.statements.extend(
            statements[: len(statements) - len(statements) % _STATEMENT.itemsize]
        )
        tapes.notes.extend(_whole_lines(notes))
    return tapes


def read_keys(run: Path) -> Names:
    names = Names()
    for file in sorted((run / records.PARTS).glob(f"nodes/*/*{records.KEY_SUFFIX}")):
        names.add(bytes.fromhex(file.parent.name).decode(), bytes.fromhex(file.stem))
    return names


def _links(neighbours: Mapping[str, list[str]]) -> pl.DataFrame:
    pairs = {
        (min(a, b), max(a, b)) for a, its in neighbours.items() for b in its if b in neighbours
    }
    return pl.DataFrame(sorted(pairs), {"a": str, "b": str}, orient="row")


def _decode(
    tapes: Mapping[str, bytearray], layout: np.dtype[np.void], zero_s: float
) -> pl.DataFrame:
    rows = np.frombuffer(b"".join(tapes.values()), layout)
    counts = np.array([len(tape) // layout.itemsize for tape in tapes.values()], int)
    devices = pl.Series(list(tapes), dtype=pl.String).gather(np.arange(len(tapes)).repeat(counts))
    frame = pl.DataFrame({name: np.ascontiguousarray(rows[name]) for name in layout.names or ()})
    at_s = (pl.col("at_s") - zero_s).round(6)
    return frame.with_columns(at_s, device=devices).filter(pl.col("mark") != 0)


def _load(visits: pl.DataFrame) -> pl.DataFrame:
    mark = pl.col("mark")
    return (
        visits.filter(mark != records.OWN)
        .group_by("device", second=pl.col("at_s").floor().cast(pl.Int64))
        .agg(served=(mark == records.SERVED).sum(), busy=(mark == records.BUSY).sum())
    )


def _transits(visits: pl.DataFrame) -> pl.DataFrame:
    """The least time that a query seemed to take from its asker's machine to each other one."""
    is_own = pl.col("mark") == records.OWN
    asked = visits.filter(is_own).select("id", asked_s="at_s", sender="machine")
    return (
        visits.filter(~is_own)
        .select("id", "at_s", receiver="machine")
        .join(asked.unique("id", keep="none"), on="id")
        .filter(pl.col("sender") != pl.col("receiver"))
        .group_by(pl.col("asked_s").floor().cast(pl.Int64).alias("second"), "sender", "receiver")
        .agg(least_s=(pl.col("at_s") - pl.col("asked_s")).min().round(6))
        .sort("second", "sender", "receiver")
    )


def _spell_slots(frame: pl.DataFrame) -> pl.DataFrame:
    names = [describe_slot(slot) for slot in range(SLOTS)]
    return frame.hstack(
        pl.DataFrame(names, ["days", "hour", "weather"], orient="row")[frame["slot"]]
    )


def _write_statements(out: _Output, statements: pl.DataFrame) -> None:
    mark, is_coarse = pl.col("mark"), pl.col("slot") >= ANY_HOUR
    stops = {
        name: pl.when(mark == records.STOPS).then(figure).shift(-1).fill_nan(None)
        for name, figure in zip(records.STOP_COLUMNS, _FIGURES, strict=False)
    }
    statements, key = statements.with_columns(**stops), ("at_s", "device", "segment", "slot")
    coarse = statements.filter(is_coarse)  # in files of their own, since no question names one
    offers = coarse.filter(mark == records.PUBLISHED)
    out.add("coarse.csv", offers.select(*key, "model_version", *_FIGURES, "details"))
    sent = coarse.filter(mark.is_in([records.OFFER, records.HEARSAY]))
    out.add("sent_coarse.csv", sent.select(*key, "confidence", own=mark == records.OFFER))
    statements = _spell_slots(statements.filter(~is_coarse))
    offers = statements.filter(mark == records.PUBLISHED)
    offers = offers.select("at_s", "device", "model_version", *_CONTEXT, *_FIGURES, *stops)
    out.add("offers.csv", offers)
    turns = statements.filter(mark == records.TURN).rename({"model_version": "exit"})
    out.add("turns.csv", turns.select("at_s", "device", *_CONTEXT, "exit", *_FIGURES))
    weekdays = statements.filter(mark == records.WEEKDAYS).rename({"model_version": "mask"})
    out.add("weekdays.csv", weekdays.select("at_s", "device", *_CONTEXT, "mask", *_FIGURES))
    claims = statements.filter(mark.is_in([records.ANSWER, records.OFFER, records.HEARSAY]))
    answers = claims.filter(mark == records.ANSWER)
    answers = answers.select("at_s", "device", "model_version", *_FIGURES, details="segment")
    out.add("sent_answers.csv", answers)
    confidences = claims.filter(mark != records.ANSWER).select(
        "at_s", "device", *_CONTEXT, "confidence", own=mark == records.OFFER
    )
    out.add("sent_confidences.csv", confidences)


def _read_notes(
    out: _Output,
    tapes: Mapping[str, Tapes],
    zero_s: float,
    resolver: Resolver | None,
    at_start: dict[str, list[str]],
) -> dict[str, pl.DataFrame]:
    """Writes the snapshots, and adds the neighbours that each device had `at_start`."""
    rows = defaultdict[str, list[tuple[Any, ...]]](list)
    with out.open("snapshots.jsonl") as snapshots:
        for device, tape in tapes.items():
            for note in _NOTES.decode_lines(tape.notes):
                at_s = round(note.at_s - zero_s, 6)
                if isinstance(note, Snapshot):
                    if at_s < _START_S:
                        at_start.setdefault(device, note.status.neighbours)
                    row = msgspec.structs.asdict(note) | {"at_s": at_s, "device": device}
                    snapshots.write(msgspec.json.encode(row) + b"\n")
                elif isinstance(note, records.Receipt) and note.lasts_s is None:
                    rows["receipts.csv"].append((None, device, note.zone, at_s, None))
                else:
                    name, cells = _cells(note, at_s, resolver)
                    rows[name] += [(at_s, device, *its) for its in cells]
    noted = {
        name: pl.DataFrame(rows[name], {"at_s": float, "device": str, **columns}, orient="row")
        for name, columns in _NOTED.items()
    }
    acks = _spell_slots(noted["acks.csv"]).select("at_s", "device", "id", *_CONTEXT, "trip")
    served = noted["served.csv"].select("id", "device", "pooled")
    return noted | {"acks.csv": acks, "served.csv": served}


def _cells(note: Note, at_s: float, resolver: Resolver | None) -> tuple[str, list[tuple[Any, ...]]]:
    """A note's file, and its rows there."""
    match note:
        case Acknowledged():
            trips = zip(note.observations, chain(note.trips, repeat(None)), strict=False)
            return "acks.csv", [(*row, trip) for row, trip in trips]
        case Erased():
            return "erased.csv", [(id_,) for id_ in note.ids]
        case Opaque():
            return "opaque.csv", [(note.message,)]
        case records.Linked():
            return "link_changes.csv", [(note.peer, note.open)]
        case records.Hub():
            return "volunteers.csv", [(note.hub,)]
        case records.Receipt():
            times_s = at_s - note.sent_ago_s, at_s + (note.lasts_s or 0)
            return "receipts.csv", [(note.zone, *(round(s, 6) for s in times_s))]
        case records.Pooled():
            models = (
                f"{resolver.device(node, note.zone) if resolver else node}:{version}"
                for node, version in note.answers
            )
            return "served_coarse.csv" if note.are_coarse else "served.csv", [
                (note.id, " ".join(models))
            ]
        case records.Repeat():
            keeper = resolver.device(note.keeper, note.zone) if resolver else note.keeper
            return "repeats.csv", [(note.id, note.earlier, keeper)]
        case records.Renewal():
            return "renewals.csv", [(note.zone,)]
        case records.Held():
            return "held.csv", [(note.zone, note.contexts)]
    assert isinstance(note, records.Keepers)
    return "keepers.csv", [(note.zone, " ".join(note.devices))]


def _write_stalls(out: _Output, parts: Iterable[Path]) -> None:
    for part in parts:
        names, *stalls = _whole_lines(part.read_bytes()).decode().splitlines() or [""]
        process = part.stem.removeprefix("stalls-")
        apps = [(name, process) for name in names.split()]
        out.add("apps.csv", pl.DataFrame(apps, {"device": str, "process": str}, orient="row"))
        rows = [(process, *map(float, stall.split())) for stall in stalls]
        schema = {"process": str, "from_s": float, "to_s": float}
        out.add("stalls.csv", pl.DataFrame(rows, schema, orient="row"))


def _read_replies(part: Path) -> pl.DataFrame:
    fields = msgspec.structs.fields(records.ReplyRow)
    schema = {field.name: (*get_args(field.type), field.type)[0] for field in fields}
    rows = _whole_lines(part.read_bytes())
    replies = pl.read_ndjson(rows, schema=pl.Schema(schema)) if rows else pl.DataFrame(None, schema)
    return replies.with_columns(pl.col("replied_s").round(6))


def _whole_lines(text: bytes) -> bytes:
    written = text.partition(b"\0")[0]
    return written[: written.rfind(b"\n") + 1]
