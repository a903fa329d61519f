"""`hivewise ask` and `hivewise trip`."""

import datetime as dt
import os
import re
import sys
from pathlib import Path
from typing import Annotated, Any, Final

import msgspec
import typer

from hivewise.api.errors import BadRequest
from hivewise.api.questions import DEADLINE_MS, HOP_LIMIT
from hivewise.cli import plain
from hivewise.cli.connect import (
    ApiOption,
    ConfigOption,
    JsonOption,
    TokenOption,
    TrustOption,
    connect,
    print_json,
)
from hivewise.cli.show import describe_trip
from hivewise.files.numbers import integer
from hivewise.files.table import open_text
from hivewise.files.words import parse_mode, parse_weather

_MAX_ROUTE_CHARS: Final = 4 << 20

Time = Annotated[str, typer.Argument(help="HH:MM on the city's clock.")]
Weather = Annotated[str, typer.Argument(help="clear, rain, snow or fog.")]
Mode = Annotated[str, typer.Option(help="car, bus, tram, bike or walk.")]
Date = Annotated[
    dt.datetime | None, typer.Option(formats=["%Y-%m-%d"], help="Default: the city's today.")
]
Deadline = Annotated[int, typer.Option(help="The reply comes within this time.")]
HopLimit = Annotated[int, typer.Option(help="0 asks this device's own model alone.")]


def ask(
    segment: Annotated[str, typer.Argument(help="The road segment's id on the map.")],
    time: Time,
    weather: Weather,
    mode: Mode = "car",
    date: Date = None,
    deadline_ms: Deadline = DEADLINE_MS,
    hop_limit: HopLimit = HOP_LIMIT,
    explain: Annotated[bool, typer.Option("--explain", help="Show each node's choice.")] = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
    trust: TrustOption = None,
) -> None:
    """Ask how long a road segment typically takes."""
    question = segment, time, weather, mode, date, deadline_ms, hop_limit, explain
    plain.ask(*question, as_json, config, api, token, trust)


def trip(
    route: Annotated[
        str,
        typer.Argument(
            help="Segment ids in order of travel, as 17,18,42. Or a routing engine's line, as an"
            " encoded polyline or GeoJSON. Or a file that holds one of those, or - to read it in."
        ),
    ],
    time: Annotated[
        str,
        typer.Argument(help="HH:MM on the city's clock, or 2027-01-04T08:10. Several: 7:00,7:15."),
    ],
    weather: Weather,
    arrive_by: Annotated[
        bool,
        typer.Option(
            "--arrive-by", help="TIME is when to arrive, 9 days in 10. Say when to leave."
        ),
    ] = False,
    mode: Mode = "car",
    date: Date = None,
    deadline_ms: Annotated[
        int | None, typer.Option(help="Default: 350, or 2000 with a line or --arrive-by.")
    ] = None,
    hop_limit: HopLimit = HOP_LIMIT,
    explain: Annotated[bool, typer.Option("--explain", help="Show each leg's way.")] = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
    trust: TrustOption = None,
) -> None:
    """Ask how long a whole route takes, or when to leave for it."""
    first, *also_at = time.split(",")
    with connect(config, api, token, trust) as client:
        segments, line = _route(route)
        result = client.trip(
            segments,
            None if arrive_by else first,
            parse_weather(weather),
            line=line,
            arrive_by=first if arrive_by else None,
            mode=parse_mode(mode),
            date=date.date() if date else None,
            deadline_ms=deadline_ms,
            hop_limit=hop_limit,
            also_at=also_at,
            explain=explain,
        )
    if as_json:
        print_json(result)
    else:
        typer.echo(describe_trip(result))


def _route(text: str) -> tuple[list[int] | None, Any]:
    """Segments, or a line. A polyline has no digit, dot or slash, and GeoJSON has quotes."""
    if text == "-":
        text = sys.stdin.read(_MAX_ROUTE_CHARS)
    elif (os.path.isfile(text) and not text.isdigit()) or re.fullmatch(
        r'[^"]*(/[^"]*|\.[a-zA-Z]+)', text
    ):
        with open_text(Path(text)) as file:
            text = file.read(_MAX_ROUTE_CHARS)
    if len(text) >= _MAX_ROUTE_CHARS:
        raise BadRequest("the route is too long; give only its line")
    if '"' in text or re.match(r"\s*\[\s*\[\s*-?\d", text):
        try:
            return None, msgspec.json.decode(text)
        except msgspec.DecodeError as error:
            raise BadRequest(f"the route is not valid GeoJSON: {error}") from None
    if re.fullmatch(r"[?-~]{8,}", text.strip()):
        return None, text
    return [integer(id, "segment") for id in text.replace(",", " ").split()], None
