"""What the commands that talk to a node share: their options, their client and their errors."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

import hivewise
from hivewise.cli.plain import client_for
from hivewise.cli.plain import errors_reported as errors_reported
from hivewise.cli.plain import print_json as print_json

if TYPE_CHECKING:
    from hivewise.blocking import BlockingClient

_PANEL: Final = "Which node (default: the one that runs here)"

ConfigOption = Annotated[
    Path | None,
    typer.Option(envvar="HIVEWISE_CONFIG", help="Its config file.", rich_help_panel=_PANEL),
]
ApiOption = Annotated[
    str | None, typer.Option(envvar="HIVEWISE_API", help="Its URL.", rich_help_panel=_PANEL)
]
TokenOption = Annotated[
    str | None, typer.Option(envvar="HIVEWISE_TOKEN", help="For --api.", rich_help_panel=_PANEL)
]
TrustOption = Annotated[
    Path | None,
    typer.Option(
        envvar="HIVEWISE_TRUST",
        exists=True,
        help="A PEM file that vouches for an https --api.",
        rich_help_panel=_PANEL,
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON.")]


def open_client(
    config: Path | None, api: str | None, token: str | None, trust: Path | None = None
) -> "BlockingClient":
    return hivewise.BlockingClient(client_for(hivewise.Client, config, api, token, trust))


@contextmanager
def connect(
    config: Path | None, api: str | None, token: str | None, trust: Path | None = None
) -> Iterator["BlockingClient"]:
    with errors_reported(), open_client(config, api, token, trust) as client:
        yield client
