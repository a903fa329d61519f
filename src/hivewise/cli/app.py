"""Every command, gathered under one name."""

from pathlib import Path
from typing import Annotated, Any

import typer

import hivewise
from hivewise.cli import (
    ask,
    ca,
    demo,
    export,
    fleet,
    lab,
    map,
    notice,
    observe,
    ride,
    rider,
    status,
    transit,
)

app = typer.Typer(
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    context_settings={"help_option_names": ["-h", "--help"]},
)


def _print_version(wanted: bool) -> None:
    if wanted:
        typer.echo(f"hivewise {hivewise.__version__}")
        raise typer.Exit


@app.callback()
def _root(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Print the version.")
    ] = False,
) -> None:
    """Ask how long a road takes, and hear from the device that knows it best."""


def node(config: Annotated[Path, typer.Option(help="The node's TOML file.")]) -> None:
    """Run one device in the foreground. SIGTERM stops it, and SIGHUP reloads its files."""
    from hivewise.cli.node import run_node

    run_node(config)


_PANELS: dict[str, list[Any]] = {
    "Try it": [demo.demo],
    "Use a node": [ask.ask, ask.trip, transit.arrivals, ride.ride, observe.observe],
    "The rider's controls": [rider.shared, rider.private, rider.erase, rider.control],
    "Operate": [
        node,
        status.init,
        status.status,
        fleet.fleet,
        notice.notice,
        transit.feed,
        status.wait,
        status.reload,
        export.export,
    ],
}
_NEGATIVE_IDS = {"ignore_unknown_options": True}  # or a segment such as -5 is taken for an option
for panel, commands in _PANELS.items():
    for command in commands:
        settings = _NEGATIVE_IDS if command in (ask.ask, ask.trip, notice.notice) else None
        strict = rider.Strict if command in (rider.private, rider.erase, rider.control) else None
        app.command(cls=strict, rich_help_panel=panel, context_settings=settings)(command)
app.add_typer(ca.app, name="ca", no_args_is_help=True, rich_help_panel="Operate")
map.app.command()(ride.match)
app.add_typer(map.app, name="map", no_args_is_help=True, rich_help_panel="Operate")
app.add_typer(lab.app, name="lab", no_args_is_help=True, rich_help_panel="Try it")
