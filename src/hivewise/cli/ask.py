"""`hivewise ask` and `hivewise trip`."""

import datetime as dt
from typing import Annotated

import msgspec
import typer

from hivewise.api.questions import DEADLINE_MS, HOP_LIMIT, TRIP_DEADLINE_MS
from hivewise.cli.connect import (
    ApiOption,
    ConfigOption,
    JsonOption,
    TokenOption,
    TrustOption,
    connect,
    print_json,
)
from hivewise.cli.show import describe_reply, describe_trip
from hivewise.files.numbers import integer
from hivewise.files.observations import parse_mode, parse_weather

Time = Annotated[str, typer.Argument(help="HH:MM on the city's clock.")]
Weather = Annotated[str, typer.Argument(help="clear, rain, snow or fog.")]
Mode = Annotated[str, typer.Option(help="car, bus, bike or walk.")]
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
    with connect(config, api, token, trust) as client:
        reply = client.ask(
            integer(segment, "segment"),
            time,
            parse_weather(weather),
            mode=parse_mode(mode),
            date=date.date() if date else None,
            deadline_ms=deadline_ms,
            hop_limit=hop_limit,
            explain=explain,
        )
    if as_json:
        print_json(reply, msgspec.json.encode)  # its id stays a number, though it is a long one
    else:
        typer.echo(describe_reply(reply))
    if reply.reason == "unavailable":
        typer.echo(f"error: {reply.detail or 'the node is not taking questions'}", err=True)
        raise typer.Exit(1)


def trip(
    segments: Annotated[str, typer.Argument(help="Segment ids in order of travel, as 17,18,42.")],
    time: Annotated[str, typer.Argument(help="HH:MM on the city's clock, or several: 7:00,7:15.")],
    weather: Weather,
    mode: Mode = "car",
    date: Date = None,
    deadline_ms: Deadline = TRIP_DEADLINE_MS,
    hop_limit: HopLimit = HOP_LIMIT,
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
    trust: TrustOption = None,
) -> None:
    """Ask how long a whole route takes, departing at a time."""
    first, *also_at = time.split(",")
    with connect(config, api, token, trust) as client:
        result = client.trip(
            [integer(text, "segment") for text in segments.replace(",", " ").split()],
            first,
            parse_weather(weather),
            mode=parse_mode(mode),
            date=date.date() if date else None,
            deadline_ms=deadline_ms,
            hop_limit=hop_limit,
            also_at=also_at,
        )
    if as_json:
        print_json(result)
    else:
        typer.echo(describe_trip(result))
