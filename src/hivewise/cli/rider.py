"""The rider's controls: `hivewise shared`, `private`, `erase` and `control`."""

import datetime as dt
from collections import Counter
from typing import Annotated, Any, Final

import typer
from typer.core import TyperCommand

from hivewise.api.device import Erasure, Status, Withheld
from hivewise.cli.connect import Client, JsonOption, on_a_node, print_json
from hivewise.cli.status import describe_controls, in_utc
from hivewise.files.numbers import integer
from hivewise.files.times import period_edge
from hivewise.model.areas import Area
from hivewise.node.config import path_text

_WHY: Final = {
    "private_area": "in private areas",
    "trip_end": "at the ends of trips",
    "not_sharing": "since sharing is off",
}
_OFF_MAP: Final = " (the network's id)"

Circle = Annotated[
    tuple[float, float, float] | None,
    typer.Option(metavar="X Y RADIUS", help="A circle, in the map's metres."),
]
PlaceCircle = Annotated[
    tuple[float, float, float] | None,
    typer.Option(metavar="LON LAT RADIUS", help="A circle, if the map has lon and lat."),
]
Moment = Annotated[
    str | None,
    typer.Option(metavar="DATE[THH:MM]", help="On the city's clock. A date alone is included."),
]


class Strict(TyperCommand):
    """Refuses an option that is given twice, where only the last would count."""

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        given = Counter(self.make_parser(ctx).parse_args(args=list(args))[2])
        for option, times in given.items():
            if times > 1 and not option.multiple and option.name not in ("config", "api", "token"):
                names = "/".join(option.opts + option.secondary_opts)
                ctx.fail(f"{names} was given {times} times; run one command for each")
        return super().parse_args(ctx, args)


def _areas(
    circle: tuple[float, float, float] | None, place: tuple[float, float, float] | None
) -> list[Area]:
    areas = [Area(*circle)] if circle else []
    return [*areas, Area(lon=place[0], lat=place[1], radius_m=place[2])] if place else areas


def _reasons(withheld: list[Withheld]) -> list[str]:
    segments = {
        why: [f"{w.segment}{_OFF_MAP * w.off_map}" for w in withheld if w.why == why]
        for why in _WHY
    }
    return [
        f"{len(some):,} segments are withheld {_WHY[why]}: {' '.join(some)}"
        for why, some in segments.items()
        if some
    ]


def _tell_if_unconfirmed(shared_until: dt.datetime | None) -> None:
    if shared_until is not None and shared_until > dt.datetime.now(dt.UTC):
        typer.echo(
            "The keepers have yet to confirm this, so the old answers may be served until"
            f" {in_utc(shared_until)}. While the node runs, it tells them as soon as it can."
        )


def _unconfirmed(status: Status) -> dt.datetime | None:
    """Only a phone's calls wait for the keepers. A box deposits nothing."""
    return status.shared_until if status.kind == "phone" else None


@on_a_node
def shared(
    client: Client,
    withheld: Annotated[
        bool, typer.Option("--withheld", help="List only the roads that are not shared.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """List everything that other devices can learn from this one, and what it withholds."""
    contexts, roads = [] if withheld else client.shared(), client.withheld()
    coarse = [] if withheld or as_json else client.shared_coarse()
    if as_json:
        return print_json(roads if withheld else contexts)
    if withheld:
        return typer.echo("\n".join(_reasons(roads)) or "No road is withheld.")
    lines = [
        f"segment {c.segment:<8} {c.mode:4} {c.days} {c.hour:02}:00 {c.weather:5} "
        f"{c.seconds:7.1f} s  confidence {c.confidence:.2f} "
        f"from {c.count} or more observations, as {c.alias}{_OFF_MAP * c.off_map}"
        for c in contexts
    ]
    for one in coarse:
        what = f"class {one.road_class} in zone {one.zone}"
        what = what if one.segment is None else f"segment {one.segment:<8}"
        lines.append(
            f"{what} {one.mode:4} at any hour: {one.pace:.2f} times the map's time, "
            f"from {one.count} or more observations, as {one.alias}"
        )
    more = f", and {len(coarse):,} coarse answers" if coarse else ""
    total = f"{len(contexts):,} contexts are shared{more}."
    typer.echo("\n".join([*lines, *_reasons(roads), total]))


@on_a_node
def private(
    client: Client,
    add: Circle = None,
    remove: Circle = None,
    add_lon_lat: PlaceCircle = None,
    remove_lon_lat: PlaceCircle = None,
    as_json: JsonOption = False,
) -> None:
    """List, add or remove areas about which nothing is ever published."""
    added, removed = _areas(add, add_lon_lat), _areas(remove, remove_lon_lat)
    if added or removed:
        areas = client.change_private_areas(add=added, remove=removed)
    else:
        areas = client.private_areas()
    shared_until = _unconfirmed(client.status()) if added else None
    ends = [] if as_json else [road for road in client.withheld() if road.why == "trip_end"]
    if as_json:
        return print_json(areas)
    for area in areas:
        typer.echo(str(area))
    if not areas:
        typer.echo("No area is private.")
    for line in _reasons(ends):
        typer.echo(line)
    _tell_if_unconfirmed(shared_until)


@on_a_node
def erase(
    client: Client,
    id: Annotated[list[str] | None, typer.Option(help="May be repeated.")] = None,
    segment: Annotated[
        list[str] | None, typer.Option(metavar="ID", help="May be repeated.")
    ] = None,
    source: Annotated[list[str] | None, typer.Option(help="May be repeated.")] = None,
    journey: Annotated[list[str] | None, typer.Option(help="May be repeated.")] = None,
    area: Circle = None,
    area_lon_lat: PlaceCircle = None,
    since: Moment = None,
    until: Moment = None,
    everything: Annotated[bool, typer.Option("--everything", help="Instead of filters.")] = False,
) -> None:
    """Erase the observations that match every filter, from the disk and the network.

    No command undoes it. A backup may still bring them back. After --everything, so may an app
    that sends them again.
    The exit status is 1 if some may still be on the disk.
    """
    if len(areas := _areas(area, area_lon_lat)) > 1:
        raise ValueError("give --area or --area-lon-lat, not both")
    start, end = period_edge(since, ends=False), period_edge(until, ends=True)
    segments = [integer(text, "segment") for text in segment] if segment else None
    told = list(map(path_text, source)) if source else None, journey or None
    erasure = Erasure(id or None, segments, next(iter(areas), None), start, end, everything, *told)
    erased = client.erase_fully(erasure)
    if erased.pending:
        typer.echo(
            f"Withdrew {erased.erased:,} observations, but they are still on the disk:"
            f" {erased.pending}. The node will finish by itself; `hivewise status` shows when."
        )
    else:
        typer.echo(f"Erased {erased.erased:,} observations.")
    _tell_if_unconfirmed(erased.shared_until)
    if erased.unplaced:
        typer.echo(erased.about_unplaced)
    if erased.pending or erased.unplaced:
        raise typer.Exit(1)


@on_a_node
def control(
    client: Client,
    share: Annotated[bool | None, typer.Option(help="Offer this device's answers.")] = None,
    relay: Annotated[bool | None, typer.Option(help="Serve as a hub when needed.")] = None,
    suspended: Annotated[
        bool | None, typer.Option("--suspend/--resume", help="Leave the network, or rejoin it.")
    ] = None,
    live: Annotated[
        bool | None,
        typer.Option(
            "--live/--deposit",
            help="Turn deposits off, and answer only while running. Or let keepers answer for it.",
        ),
    ] = None,
) -> None:
    """Change whether this device shares, relays, deposits or is suspended.

    It outlasts a restart.
    """
    controls = client.control(share=share, relay=relay, suspended=suspended, live=live)
    takes_back = share is False or suspended or live
    shared_until = _unconfirmed(client.status()) if takes_back else None
    typer.echo(describe_controls(controls))
    _tell_if_unconfirmed(shared_until)
