"""What the commands that talk to a node share: their options, their client and their errors."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Final, TypeVar

import msgspec
import typer

import hivewise
from hivewise.api.encoding import encode
from hivewise.api.errors import BadRequest, HivewiseError
from hivewise.cli.local import find_config

if TYPE_CHECKING:
    from hivewise.asking import AskingClient
    from hivewise.blocking import BlockingClient

AnyClient = TypeVar("AnyClient", bound="AskingClient[Any]")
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


@contextmanager
def errors_reported() -> Iterator[None]:
    """Exits with 2 if the request is wrong, and with 1 if the node cannot serve it."""
    try:
        yield
    except (HivewiseError, ValueError) as error:
        typer.echo(f"error: {error}", err=True)
        raise typer.Exit(2 if isinstance(error, ValueError) else 1) from None


def open_client(
    config: Path | None, api: str | None, token: str | None, trust: Path | None = None
) -> "BlockingClient":
    return hivewise.BlockingClient(client_for(hivewise.Client, config, api, token, trust))


def client_for(
    kind: type[AnyClient],
    config: Path | None,
    api: str | None,
    token: str | None,
    trust: Path | None,
) -> AnyClient:
    if config is not None and api is not None:
        raise BadRequest("give --config or --api, not both (look for HIVEWISE_ variables too)")
    if api is None:
        return kind.from_config(config or find_config())
    if token is None:
        raise BadRequest("--api needs --token, or HIVEWISE_TOKEN")
    return kind(api, token.strip(), trust=trust)


@contextmanager
def connect(
    config: Path | None, api: str | None, token: str | None, trust: Path | None = None
) -> Iterator["BlockingClient"]:
    with errors_reported(), open_client(config, api, token, trust) as client:
        yield client


def print_json(value: object, encode: Callable[[object], bytes] = encode) -> None:
    typer.echo(msgspec.json.format(encode(value)).decode())
