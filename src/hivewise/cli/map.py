"""`hivewise map`: build a city's map, and export it."""

import csv
import gc
import sys
from collections import deque
from collections.abc import Callable, Sequence
from importlib.util import find_spec
from pathlib import Path
from typing import Annotated, Final

import typer

from hivewise.api.errors import BadRequest
from hivewise.cli.ca import MapDecimal, Ragged, errors_reported
from hivewise.cli.progress import progress_shown
from hivewise.files.maps import SegmentTable, read_map
from hivewise.files.table import FileError
from hivewise.files.words import parse_mode
from hivewise.maps.building import build_after, match_roads
from hivewise.maps.geojson import geojson_lines
from hivewise.maps.mapfile import is_built, write_map
from hivewise.maps.review import is_edited, read_review, write_review
from hivewise.maps.sources import extract_format, import_map, open_map
from hivewise.model.citymap import MAX_ROADS, CityMap
from hivewise.model.comparing import Comparison, Same
from hivewise.model.context import MODES
from hivewise.transit.gtfs import is_gtfs, read_gtfs
from hivewise.transit.hops import map_of_stops

_MOST_LOST: Final = 0.05
"""Of the roads. More is likelier a bad export than a changed city."""

app = typer.Typer(help="Build a city's map, and export it.")


@app.command()
def build(
    source: Annotated[
        Path, typer.Argument(help="An OpenStreetMap extract, GTFS or a segments CSV.")
    ],
    out: Annotated[Path, typer.Option(help="The map to write.")],
    after: Annotated[
        Path | None, typer.Option(help="The last map or edition, whose roads keep their ids.")
    ] = None,
    same: Annotated[
        Same | None, typer.Option(help="Your word for what the source shares with the last one.")
    ] = None,
    review: Annotated[
        Path | None, typer.Option(help="A review file, with same_as filled in.")
    ] = None,
    retire_many: Annotated[
        bool, typer.Option("--retire-many", help="Let over 5% of the roads lose their history.")
    ] = False,
    mode: Annotated[
        list[str] | None,
        typer.Option(help="Keep only an extract's roads for this mode. Repeatable."),
    ] = None,
    decimal: MapDecimal = None,
    ragged: Ragged = False,
) -> None:
    """Build the indexed map that nodes read, and that `ca publish` signs."""
    with errors_reported(), progress_shown(f"reading {source}") as progress:
        if not (is_timetable := is_gtfs(source)) and is_built(source):
            raise BadRequest(f"{source} is built already; give the extract or the CSV")
        if out.exists() and out.stat().st_size and not is_built(out):
            raise BadRequest(f"{out} exists and is no built map, so it is not overwritten")
        if after is None and (same or review):
            raise BadRequest("--same and --review compare two maps, so give --after too")
        out.parent.mkdir(parents=True, exist_ok=True)
        old, new = open_map(after, decimal, ragged) if after else None, None
        if is_timetable:
            _describe(new := map_of_stops(read_gtfs(source), [*map(parse_mode, mode or MODES)]))
        elif extract_format(source):
            new = read_extract(source, mode or MODES, progress)
            _describe(new)
        elif mode:
            raise BadRequest("--mode chooses among an extract's roads, but a CSV is built whole")
        else:
            _warn_of_unread(SegmentTable(source, decimal, ragged))
        if after is None or old is None:
            progress(f"writing {out}")
            built = write_map(new, out) if new else import_map(source, out, decimal, ragged)
        else:
            progress(f"comparing it with {after}")
            new = new or read_map(source, decimal, ragged)
            found = _reviewed(old, new, same, review, Path(f"{out}.review.csv"), retire_many)
            if found.doubts and out.exists() and out.samefile(after):
                raise BadRequest(f"settling the doubts needs {after}, so choose another --out")
            progress(f"writing {out}")
            city = build_after(old, new, found)
            if len(city.segments) + len(city.retired) > MAX_ROADS:
                raise BadRequest(f"a register holds {MAX_ROADS:,} roads; build without --after")
            built = write_map(city, out, old)
        _write_ids(built, Path(f"{out}.ids.csv"))
    typer.echo(f"Wrote {out}: map {built.digest}, with {len(built.segments):,} segments.")


def read_extract(source: Path, modes: Sequence[str], progress: Callable[[str], None]) -> CityMap:
    if strange := set(modes) - set(MODES):
        raise BadRequest(f"a mode is one of {', '.join(MODES)}, and not {strange.pop()!r}")
    if find_spec("osmium") is None:
        raise BadRequest(f"reading {source} needs pyosmium: run `pip install osmium`")
    from hivewise.maps import osm

    gc.disable()  # it makes no cycles, and looking for them would take a third of the time
    try:
        return osm.read_extract(source, [mode for mode in MODES if mode in modes], progress)
    finally:
        gc.enable()


def _describe(city: CityMap) -> None:
    metres = dict.fromkeys((*MODES, "ferry"), 0.0)
    for road in city.segments.values():
        for kind in ("ferry",) if road.ferry else road.modes:
            metres[kind] += road.length_m
    each = ", ".join(f"{kind} {total / 1000:,.1f}" for kind, total in metres.items() if total)
    typer.echo(f"Kilometres, counting each direction: {each}.")


def _warn_of_unread(table: SegmentTable) -> None:
    first: dict[str, FileError] = {}
    table.on_unread = first.setdefault
    deque(table if table.traits else (), maxlen=0)
    for error in first.values():
        typer.echo(f"warning: {error}", err=True)


def _reviewed(
    old: CityMap, new: CityMap, same: Same | None, edited: Path | None, path: Path, many: bool
) -> Comparison:
    decided = read_review(edited, old, new) if edited else {}
    if is_edited(path) and not (edited and edited.samefile(path)):
        raise BadRequest(f"{path} has your decisions in it; give it as --review, or delete it")
    found = match_roads(old, new, same, decided)
    verdicts = write_review(path, old, new, found, decided)
    doubts, kept = verdicts.pop("doubt", 0), len(found.kept) - verdicts["reopened"]
    counts = [
        f"{kept - verdicts['redrawn'] - verdicts['modes']:,} unchanged",
        *(f"{n:,} {v.replace('modes', 'with other modes')}" for v, n in verdicts.items()),
    ]
    typer.echo(f"Roads: {', '.join(counts)}, {doubts:,} in doubt. See {path}.")
    remedy = f"fill in same_as there and add --review {path}, or say --same ids or --same junctions"
    if (lost := doubts + verdicts["closed"]) > _MOST_LOST * len(old.segments) and not many:
        raise BadRequest(
            f"{lost:,} of {len(old.segments):,} roads would lose their history, so no map was"
            f" written. If they are gone, add --retire-many. If not, {remedy}"
        )
    if doubts:
        typer.echo(f"warning: a road in doubt is retired. To keep it, {remedy}", err=True)
    return found


def _write_ids(city: CityMap, path: Path) -> None:
    renaming = city.revisions[-1].renaming
    path.unlink(missing_ok=True)
    if renaming and renaming.permanent:
        with path.open("w", newline="", encoding="utf-8") as file:
            csv.writer(file).writerows([("source_id", "segment"), *renaming.permanent.items()])
        typer.echo(f"Ids that differ from the source's: {len(renaming.own):,}. See {path}.")


@app.command()
def export(
    map: Annotated[Path, typer.Argument(help="A built map, an edition or a segments CSV.")],
    geojson: Annotated[bool, typer.Option("--geojson", help="The only format so far.")] = True,
    decimal: MapDecimal = None,
    ragged: Ragged = False,
) -> None:
    """Print a line for each segment."""
    with errors_reported():
        city = open_map(map, decimal, ragged)
    sys.stdout.writelines(f"{line.decode()}\n" for line in geojson_lines(city))
