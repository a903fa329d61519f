"""`hivewise demo`: a small city of real processes, and one question put to it."""

import asyncio
import shlex
import shutil
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated, Final

import typer

from hivewise.cli.lab import errors_reported, progress, run_until_signalled
from hivewise.lab.run.options import Options

QUESTION: Final = (8812, "08:10", "rain")


def demo(
    devices: Annotated[int, typer.Option(help="Phones and fog boxes, a process each.")] = 40,
    seconds: Annotated[
        float | None, typer.Option(min=0, help="How long to stay up. By default, until Ctrl-C.")
    ] = None,
) -> None:
    """Start a small city, ask it a question, and serve its console. Nothing is left behind."""
    from hivewise.lab.run.cluster.processes import raise_open_file_limit

    with errors_reported(), TemporaryDirectory(prefix="hivewise-demo-") as folder:
        raise_open_file_limit()
        run_until_signalled(_show(Path(folder), devices, seconds))


def _program() -> list[str]:
    """`make demo` installs into a virtual environment that is not on the PATH."""
    return ["hivewise"] if shutil.which("hivewise") else [sys.executable, "-m", "hivewise"]


async def _show(folder: Path, devices: int, seconds: float | None) -> None:
    from hivewise.cli.local import announce
    from hivewise.cli.show import describe_reply
    from hivewise.client import Client
    from hivewise.lab import console
    from hivewise.lab.run.cluster.cluster import Cluster
    from hivewise.lab.world import write_world
    from hivewise.lab.world.generate import generate

    progress(f"inventing a city of {devices} devices")
    write_world(generate("rush-hour", devices), folder / "world")
    options = Options(settle_s=25, progress=progress)
    async with (
        Cluster(folder / "world", folder / "run", options) as cluster,
        console.serve(cluster) as url,
    ):
        rider = cluster.a_rider()
        async with Client(rider.api, rider.token) as client:
            reply = await client.ask(*QUESTION)
        typer.echo(
            "\n{} asks: segment {}, {}, {}? How long does it take to drive?".format(
                rider.name, *QUESTION
            )
        )
        typer.echo(describe_reply(reply))
        for shown in dict.fromkeys(filter(None, [*reply.path, reply.node, reply.vouched_by])):
            if (name := cluster.resolve(shown, QUESTION[0])) != shown:
                typer.echo(f"  {shown} is {name}, as only the operator and its hubs can tell")
        with announce(rider.config):
            typer.echo(f"\nThe console is at {url}")
            ask = shlex.join([*_program(), "ask", *map(str, QUESTION), "--explain"])
            typer.echo(f"Ask from another terminal: {ask}")
            typer.echo(
                "Ctrl-C stops the city." if seconds is None else f"Stopping in {seconds:g} s."
            )
            await (asyncio.Event().wait() if seconds is None else asyncio.sleep(seconds))
