"""The rider's controls: `hivewise shared`, `private`, `erase` and `control`."""

import datetime as dt
from typing import Annotated

import typer

from hivewise.cli.connect import (
    ApiOption,
    ConfigOption,
    JsonOption,
    TokenOption,
    connect,
    print_json,
)
from hivewise.cli.status import describe_controls
from hivewise.model.areas import Area

Circle = Annotated[
    tuple[float, float, float] | None,
    typer.Option(metavar="X Y RADIUS", help="A circle, in the map's metres."),
]
Moment = Annotated[dt.datetime | None, typer.Option(help="On the city's clock.")]


def shared(
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """List everything that other devices can learn from this one."""
    with connect(config, api, token) as client:
        contexts = client.shared()
    if as_json:
        return print_json(contexts)
    for c in contexts:
        typer.echo(
            f"segment {c.segment:<8} {c.days} {c.hour:02}:00 {c.weather:5} {c.seconds:7.1f} s  "
            f"confidence {c.confidence:.2f} from {c.count} observations"
        )
    typer.echo(f"{len(contexts):,} contexts are shared.")


def private(
    add: Circle = None,
    remove: Circle = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """List, add or remove areas about which nothing is ever published."""
    with connect(config, api, token) as client:
        areas = client.private_areas()
        if remove is not None:
            if Area(*remove) not in areas:
                raise ValueError("no private area is exactly that circle")
            areas.remove(Area(*remove))
        if add is not None and Area(*add) not in areas:
            areas.append(Area(*add))
        if add or remove:
            client.set_private_areas(areas)
    if as_json:
        return print_json(areas)
    for area in areas:
        typer.echo(f"within {area.radius_m} m of x {area.x}, y {area.y}")
    if not areas:
        typer.echo("No area is private.")


def erase(
    segment: Annotated[list[int] | None, typer.Option(help="May be repeated.")] = None,
    area: Circle = None,
    since: Moment = None,
    until: Moment = None,
    everything: Annotated[bool, typer.Option("--everything", help="Instead of filters.")] = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """Erase the observations that match every filter, from the disk and the network, for good."""
    with connect(config, api, token) as client:
        count = client.erase(
            segments=segment or None,
            area=Area(*area) if area else None,
            since=since,
            until=until,
            everything=everything,
        )
    typer.echo(f"Erased {count:,} observations.")


def control(
    share: Annotated[bool | None, typer.Option(help="Offer this device's answers.")] = None,
    relay: Annotated[bool | None, typer.Option(help="Serve as a hub when needed.")] = None,
    suspended: Annotated[
        bool | None, typer.Option("--suspend/--resume", help="Leave the network, or rejoin it.")
    ] = None,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """Change whether this device shares, relays or is suspended. It outlasts a restart."""
    with connect(config, api, token) as client:
        controls = client.control(share=share, relay=relay, suspended=suspended)
    typer.echo(describe_controls(controls))
