"""`hivewise demo`: a small city of real processes, and one question put to it."""

import asyncio
import shlex
import shutil
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Annotated, Final

import typer

from hivewise.api.errors import Unavailable
from hivewise.cli.lab import errors_reported, progress, run_until_signalled
from hivewise.cli.map import read_extract
from hivewise.cli.progress import progress_shown
from hivewise.lab.cluster.options import Options
from hivewise.maps.sources import extract_format, open_map
from hivewise.model.context import Weather
from hivewise.routing.interface import MAX_DEADLINE_S

if TYPE_CHECKING:
    from hivewise.lab.cluster.cluster import Cluster

QUESTION: Final[tuple[int, str, Weather]] = (8812, "08:10", "rain")
_PATIENCE_MS: Final = round(1000 * MAX_DEADLINE_S)


def demo(
    devices: Annotated[int, typer.Option(help="Phones and fog boxes, a process each.")] = 40,
    seconds: Annotated[
        float | None, typer.Option(min=0, help="How long to stay up. By default, until Ctrl-C.")
    ] = None,
    map: Annotated[
        Path | None, typer.Option(help="An OpenStreetMap extract or a map, to use real streets.")
    ] = None,
) -> None:
    """Start a small city, ask it a question, and serve its console. Nothing is left behind."""
    from hivewise.lab.cluster.processes import raise_open_file_limit

    with errors_reported(), TemporaryDirectory(prefix="hivewise-demo-") as folder:
        raise_open_file_limit()
        run_until_signalled(_show(Path(folder), devices, seconds, map))


def _program() -> list[str]:
    """`make demo` installs into a virtual environment that is not on the PATH."""
    return ["hivewise"] if shutil.which("hivewise") else [sys.executable, "-m", "hivewise"]


def _invent(folder: Path, devices: int, map: Path | None) -> "Cluster":
    from hivewise.lab.cluster.cluster import Cluster
    from hivewise.lab.console.streets import ClusterOnStreets, streets_to_show
    from hivewise.lab.world import write_map, write_world
    from hivewise.lab.world.generate import generate

    world, options = folder / "world", Options(settle_s=25, progress=progress)
    if map is None:
        progress(f"inventing a city of {devices} devices")
        write_world(generate("rush-hour", devices), world)
        return Cluster(world, folder / "run", options)
    with progress_shown(f"reading {map}") as tell:
        city = read_extract(map, ["car"], tell) if extract_format(map) else open_map(map)
        city = streets_to_show(city)
    progress(f"inventing {devices} devices' journeys on {len(city.segments):,} segments of {map}")
    write_map(city.segments.values(), world)
    write_world(generate("rush-hour", devices, map=world), world)
    return ClusterOnStreets(city, world, folder / "run", options)


async def _time_a_route(cluster: "Cluster", segment: int, time: str, weather: Weather) -> None:
    from hivewise.client import Client
    from hivewise.lab.console.commutes import route_through

    rider, route = cluster.a_rider(), route_through(cluster.world, segment, int(time[:2]))
    km = sum(cluster.world.city.segments[id].length_m for id in route) / 1000
    typer.echo(f"\nAnd a route through it, of {len(route)} segments and {km:.1f} km?")
    try:
        async with Client(rider.api, rider.token) as client:
            trip = await client.trip(route, time, weather, deadline_ms=_PATIENCE_MS)
    except Unavailable as error:
        typer.echo(f"No reply: {error}")
    else:
        typical, low, high = (f"{s / 60:.1f}" for s in (trip.seconds, trip.low_s, trip.high_s))
        typer.echo(f"{typical} min (80% of trips: {low} to {high} min)")


async def _show(folder: Path, devices: int, seconds: float | None, map: Path | None) -> None:
    from hivewise.cli.local import announce
    from hivewise.cli.show import describe_reply
    from hivewise.client import Client
    from hivewise.lab import console
    from hivewise.lab.console.commutes import first_road

    async with _invent(folder, devices, map) as cluster, console.serve(cluster) as url:
        rider, question = cluster.a_rider(), QUESTION
        if map:
            question = first_road(cluster.world), "08:10", "clear"
        async with Client(rider.api, rider.token) as client:
            reply = await client.ask(*question, deadline_ms=_PATIENCE_MS)
        typer.echo(
            "\n{} asks: segment {}, {}, {}? How long does it take to drive?".format(
                rider.name, *question
            )
        )
        typer.echo(describe_reply(reply))
        for shown in dict.fromkeys(filter(None, [*reply.path, reply.node, reply.vouched_by])):
            if (name := cluster.resolve(shown, question[0])) != shown:
                typer.echo(f"  {shown} is {name}, as only the operator and its hubs can tell")
        if map:
            await _time_a_route(cluster, *question)
        with announce(rider.config):
            typer.echo(f"\nThe console is at {url}")
            ask = shlex.join([*_program(), "ask", str(question[0]), *question[1:], "--explain"])
            typer.echo(f"Ask from another terminal: {ask}")
            typer.echo(
                "Ctrl-C stops the city." if seconds is None else f"Stopping in {seconds:g} s."
            )
            await (asyncio.Event().wait() if seconds is None else asyncio.sleep(seconds))
