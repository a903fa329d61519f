"""What the commands that talk to a node share: their options, their client and their errors."""

import inspect
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Final, TypeAlias

import typer

import hivewise
from hivewise.cli.plain import client_for
from hivewise.cli.plain import errors_reported as errors_reported
from hivewise.cli.plain import print_json as print_json

if TYPE_CHECKING:
    from hivewise.blocking import BlockingClient

Client: TypeAlias = "BlockingClient"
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
) -> Client:
    return hivewise.BlockingClient(client_for(hivewise.Client, config, api, token, trust))


@contextmanager
def connect(
    config: Path | None, api: str | None, token: str | None, trust: Path | None = None
) -> Iterator[Client]:
    with errors_reported(), open_client(config, api, token, trust) as client:
        yield client


def on_a_node(command: Callable[..., None]) -> Callable[..., None]:
    """Calls a command with a client, and gives it the options that say to which node."""

    def run(
        config: ConfigOption = None, api: ApiOption = None, token: TokenOption = None, **given: Any
    ) -> None:
        with connect(config, api, token) as client:
            command(client, **given)

    _, *own = inspect.signature(command).parameters.values()
    *added, _ = inspect.signature(run).parameters.values()
    run.__signature__ = inspect.Signature([*own, *added])  # type: ignore[attr-defined]
    run.__name__, run.__doc__ = command.__name__, command.__doc__
    return run
