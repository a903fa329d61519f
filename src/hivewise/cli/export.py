"""`hivewise export`: the network's speeds, as a file that OSRM loads."""

import datetime as dt
import sys
from collections import Counter
from contextlib import nullcontext
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Final

import typer

from hivewise.api.errors import Unavailable
from hivewise.api.speeds import Speed
from hivewise.cli.ca import errors_reported
from hivewise.cli.connect import ApiOption, ConfigOption, TokenOption, connect
from hivewise.cli.progress import progress_shown
from hivewise.files.observations import parse_mode, parse_weather
from hivewise.pki.disk import replacing

_LEAST_KMH: Final = 1
"""OSRM closes a road whose speed is 0, and its older releases read only whole numbers."""


def export(
    time: Annotated[str, typer.Argument(help="HH:MM on the city's clock. Its hour counts.")],
    weather: Annotated[str, typer.Argument(help="clear, rain, snow or fog.")] = "clear",
    osrm: Annotated[bool, typer.Option("--osrm", help="The only format so far.")] = True,
    out: Annotated[Path | None, typer.Option(help="Replace this file, and print nothing.")] = None,
    mode: Annotated[str, typer.Option(help="car, bus, bike or walk.")] = "car",
    date: Annotated[
        dt.datetime | None, typer.Option(formats=["%Y-%m-%d"], help="Default: the city's today.")
    ] = None,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """Print every known road's mean speed, for a routing engine. This makes a central copy."""
    day, refused, known, labelled = date.date() if date else None, Counter[str](), 0, 0
    with (
        errors_reported(),
        connect(config, api, token) as client,
        replacing(out) if out else nullcontext(sys.stdout.buffer) as file,
        progress_shown("asking") as progress,
    ):
        page: int | None = 0
        while page is not None:
            got = client.speeds(
                time, parse_weather(weather), mode=parse_mode(mode), date=day, page=page
            )
            file.write("".join(map(osrm_rows, got.speeds)).encode())
            refused.update(got.refused)
            known += len(got.speeds)
            labelled += sum(speed.degraded for speed in got.speeds)
            day, page = got.date, got.next_page
            progress(f"{known + refused.total():,} segments asked about")
        reasons = ", ".join(f"{count:,} {reason}" for reason, count in refused.most_common())
        if not known:
            raise Unavailable(f"no {mode} segment has an answer ({reasons or 'the map has none'})")
    summary = f"Exported {known:,} segments, {labelled:,} of them from degraded answers."
    typer.echo(f"{summary} Left out: {reasons or 'none'}.", err=True)


def osrm_rows(speed: Speed) -> str:
    """OSRM cannot read the negative id of a node that was drawn in an editor."""
    kmh, pairs = max(round(speed.kmh), _LEAST_KMH), pairwise(speed.osm_nodes)
    return "".join(f"{start},{end},{kmh}\n" for start, end in pairs if min(start, end) >= 0)
