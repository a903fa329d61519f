"""Joins what the nodes and clients recorded apart into the files of a run."""

import shutil
from collections.abc import Mapping
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import polars as pl

from hivewise.lab import records
from hivewise.lab.records import Acknowledged, Erased, Note, Opaque, Snapshot, Tapes
from hivewise.model.context import SLOTS, describe_slot

_VISIT: Final = np.dtype([("id", "<i8"), ("at_s", "<f8"), ("mark", "u1")])
_STATEMENT: Final = np.dtype(
    [
        *[("at_s", "<f8"), ("model_version", "<i8"), ("segment", "<i8"), ("slot", "u1")],
        *[(name, "<f8") for name in ("confidence", "seconds", "low_s", "high_s")],
        *[("count", "<u4"), ("mark", "u1")],
    ]
)
_CONTEXT: Final = ("segment", "hour", "weather", "days")
_FIGURES: Final = ("confidence", "seconds", "low_s", "high_s", "count")
_NOTES: Final[msgspec.json.Decoder[Note]] = msgspec.json.Decoder(Note)


def merge(run: Path, zero_s: float, tapes: Mapping[str, Tapes] | None = None) -> None:
    """Call once the nodes have stopped and each `ReplyLog` is closed.

    `zero_s` is what the recorders' clock read at the world's time 0. `tapes` holds the records of
    in-memory recorders, by device; without it they are read from the run's folder.
    """
    parts = run / records.PARTS
    if tapes is None:
        nodes = sorted(parts.glob("nodes/*"))
        tapes = {bytes.fromhex(node.name).decode(): _read_tapes(node) for node in nodes}
    _write_visits(run, _decode({d: t.visits for d, t in tapes.items()}, _VISIT, zero_s))
    statements = _decode({d: t.statements for d, t in tapes.items()}, _STATEMENT, zero_s)
    _write_statements(run, statements)
    _write_notes(run, tapes, zero_s)
    _write_replies(run, sorted(parts.glob("replies-*.csv")))
    if parts.exists():
        shutil.rmtree(parts)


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


def _decode(
    tapes: Mapping[str, bytearray], layout: np.dtype[np.void], zero_s: float
) -> pl.DataFrame:
    rows = np.frombuffer(b"".join(tapes.values()), layout)
    counts = np.array([len(tape) // layout.itemsize for tape in tapes.values()], int)
    devices = pl.Series(list(tapes), dtype=pl.String).gather(np.arange(len(tapes)).repeat(counts))
    frame = pl.DataFrame({name: np.ascontiguousarray(rows[name]) for name in layout.names or ()})
    at_s = (pl.col("at_s") - zero_s).round(6)
    return frame.with_columns(at_s, device=devices).filter(pl.col("mark") != 0)


def _write_visits(run: Path, visits: pl.DataFrame) -> None:
    visits.select("id", "device").write_csv(run / "visits.csv")
    mark = pl.col("mark")
    load = (
        visits.filter(mark != records.OWN)
        .group_by("device", second=pl.col("at_s").floor().cast(pl.Int64))
        .agg(served=(mark == records.SERVED).sum(), busy=(mark == records.BUSY).sum())
    )
    load.sort("second", "device").write_csv(run / "load.csv")


def _spell_slots(frame: pl.DataFrame) -> pl.DataFrame:
    names = [describe_slot(slot) for slot in range(SLOTS)]
    return frame.hstack(
        pl.DataFrame(names, ["days", "hour", "weather"], orient="row")[frame["slot"]]
    )


def _write_statements(run: Path, statements: pl.DataFrame) -> None:
    statements, mark = _spell_slots(statements), pl.col("mark")
    offers = statements.filter(mark == records.PUBLISHED)
    offers = offers.select("at_s", "device", "model_version", *_CONTEXT, *_FIGURES)
    offers.write_csv(run / "offers.csv")
    claims = statements.filter(mark != records.PUBLISHED)
    answers = claims.filter(mark == records.ANSWER)
    answers.select("at_s", "device", "model_version", *_FIGURES).write_csv(run / "sent_answers.csv")
    confidences = claims.filter(mark != records.ANSWER).select(
        "at_s", "device", *_CONTEXT, "confidence", own=mark == records.OFFER
    )
    confidences.write_csv(run / "sent_confidences.csv")


def _write_notes(run: Path, tapes: Mapping[str, Tapes], zero_s: float) -> None:
    acks: list[tuple[float, str, str | None, int, int]] = []
    erased: list[tuple[float, str, str]] = []
    opaque: list[tuple[float, str, str]] = []
    with (run / "snapshots.jsonl").open("wb") as snapshots:
        for device, tape in tapes.items():
            for note in _NOTES.decode_lines(tape.notes):
                at_s = round(note.at_s - zero_s, 6)
                match note:
                    case Acknowledged():
                        acks += [(at_s, device, *row) for row in note.observations]
                    case Erased():
                        erased += [(at_s, device, id_) for id_ in note.ids]
                    case Opaque():
                        opaque.append((at_s, device, note.message))
                    case Snapshot():
                        row = msgspec.structs.asdict(note) | {"at_s": at_s, "device": device}
                        snapshots.write(msgspec.json.encode(row) + b"\n")
    schema = {"at_s": float, "device": str, "id": str, "segment": int, "slot": int}
    frame = _spell_slots(pl.DataFrame(acks, schema, orient="row"))
    frame.select("at_s", "device", "id", *_CONTEXT).write_csv(run / "acks.csv")
    schema = {"at_s": float, "device": str, "id": str}
    pl.DataFrame(erased, schema, orient="row").write_csv(run / "erased.csv")
    schema = {"at_s": float, "device": str, "message": str}
    pl.DataFrame(opaque, schema, orient="row").write_csv(run / "opaque.csv")


def _write_replies(run: Path, parts: list[Path]) -> None:
    if not parts:
        return
    with (run / "replies.csv").open("wb") as merged:
        merged.write(",".join(records.REPLY_COLUMNS).encode() + b"\n")
        for part in parts:
            merged.write(_whole_lines(part.read_bytes()).partition(b"\n")[2])


def _whole_lines(text: bytes) -> bytes:
    written = text.partition(b"\0")[0]
    return written[: written.rfind(b"\n") + 1]
