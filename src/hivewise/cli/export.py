"""`hivewise export`: the network's speeds, as a file that OSRM loads."""

import fcntl
import os
import shutil
import sys
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext
from itertools import pairwise
from pathlib import Path
from tempfile import TemporaryFile
from typing import IO, Annotated, Final

import typer

from hivewise.api.errors import BadRequest, Unavailable
from hivewise.api.speeds import Speed
from hivewise.cli.ask import Date, Mode
from hivewise.cli.connect import Client, on_a_node
from hivewise.cli.progress import progress_shown
from hivewise.files.words import parse_mode, parse_weather
from hivewise.pki.disk import replacing

_LEAST_KMH: Final = 0.01
"""OSRM closes a road whose speed is 0."""


@on_a_node
def export(
    client: Client,
    time: Annotated[str, typer.Argument(help="HH:MM on the city's clock. Its hour counts.")],
    weather: Annotated[str, typer.Argument(help="clear, rain, snow or fog.")] = "clear",
    osrm: Annotated[bool, typer.Option("--osrm", help="The only format so far.")] = True,
    out: Annotated[Path | None, typer.Option(help="Replace this file, and print nothing.")] = None,
    mode: Mode = "car",
    date: Date = None,
    whole_kmh: Annotated[
        bool, typer.Option("--whole-kmh", help="For an old OSRM that reads no decimals.")
    ] = False,
    reweigh: Annotated[
        bool, typer.Option("--reweigh", help="Choose routes by these times, not by the profile.")
    ] = False,
) -> None:
    """Print every road's mean speed, for a routing engine. This makes a central copy."""
    day, labelled, noticed = date.date() if date else None, 0, 0
    refused, kinds = Counter[str](), Counter[str]()
    with (
        _written_whole(out) if out else nullcontext(sys.stdout.buffer) as file,
        progress_shown("asking") as progress,
    ):
        page: int | None = 0
        while page is not None:
            got = client.speeds(
                time, parse_weather(weather), mode=parse_mode(mode), date=day, page=page
            )
            file.write(
                "".join(osrm_rows(speed, whole_kmh, reweigh) for speed in got.speeds).encode()
            )
            refused.update(got.refused)
            kinds.update(speed.rests_on for speed in got.speeds)
            labelled += sum(speed.degraded for speed in got.speeds if speed.rests_on == "answer")
            noticed += sum(speed.notice is not None for speed in got.speeds)
            day, page = got.date, got.next_page
            progress(f"{kinds.total() + refused.total():,} segments asked about")
        reasons = ", ".join(f"{count:,} {reason}" for reason, count in refused.most_common())
        if kinds.total() == kinds["map"] and not noticed:
            why = reasons or ("all are unknown" if kinds else "the map has none")
            raise Unavailable(f"no {mode} segment has an answer ({why})")
    summary = (
        f"Exported {kinds.total():,} segments: {kinds['answer']:,} from answers, {labelled:,} of"
        f" them degraded, {kinds['map']:,} from the map alone, and the rest from coarser answers."
    )
    summary += f" Closed or slowed by notices: {noticed:,}." * bool(noticed)
    typer.echo(f"{summary} Left out: {reasons or 'none'}.", err=True)


@contextmanager
def _written_whole(out: Path) -> Iterator[IO[bytes]]:
    """Exports may overlap, so each gathers its rows apart, and they take turns to replace it."""
    if out.exists() and not out.is_file():
        raise BadRequest(f"{out} is no plain file; leave out --out, and redirect the output")
    out = out.resolve()
    with TemporaryFile(dir=out.parent) as rows:
        yield rows
        rows.seek(0)
        folder = os.open(out.parent, os.O_RDONLY)
        try:
            fcntl.flock(folder, fcntl.LOCK_EX)
            with replacing(out, secret=out.exists()) as file:
                if out.exists():
                    os.fchmod(file.fileno(), out.stat().st_mode & 0o777)
                shutil.copyfileobj(rows, file)
        finally:
            os.close(folder)


def osrm_rows(speed: Speed, whole_kmh: bool = False, reweigh: bool = False) -> str:
    """An empty fourth column keeps a road's weight. With none, its weight becomes its time.

    OSRM cannot read the negative id of a node that was drawn in an editor.
    """
    kmh, pairs = f"{max(round(speed.kmh), 1)}", pairwise(speed.osm_nodes)
    if speed.kmh < 10 and not whole_kmh:
        kmh = f"{max(speed.kmh, _LEAST_KMH):.2g}"
    if speed.notice is not None and speed.notice.closed:
        kmh = "0"
    rate = "" if reweigh else ","
    return "".join(f"{start},{end},{kmh}{rate}\n" for start, end in pairs if min(start, end) >= 0)
