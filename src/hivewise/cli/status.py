"""`hivewise status`, `init` and `reload`."""

from typing import Final

import typer

from hivewise.api.device import Controls
from hivewise.cli.connect import (
    ApiOption,
    ConfigOption,
    JsonOption,
    TokenOption,
    connect,
    print_json,
)
from hivewise.cli.show import printable

NEIGHBOURS_SHOWN: Final = 12


def status(
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """Show a node's name, readiness, model and neighbours."""
    with connect(config, api, token) as client:
        now = client.status()
    if as_json:
        return print_json(now)
    names = sorted(now.neighbours)
    more = " ..." if len(names) > NEIGHBOURS_SHOWN else ""
    held_back = f", and {now.held_back:,} of them too fresh to share" if now.held_back else ""
    rows = {
        "node": f"{now.node} ({', '.join(dict.fromkeys((now.kind, now.role)))})",
        "ready": "yes" if now.ready else "no",
        "dialled at": now.advertised or "nowhere: it only dials out",
        "neighbours": f"{len(names)}  {' '.join(names[:NEIGHBOURS_SHOWN])}{more}",
        "observations": f"{now.observations:,}{held_back}",
        "model": f"version {now.model_version}, {now.contexts:,} contexts shared",
        "controls": describe_controls(now.controls),
        "map": f"{now.map}, digest {now.map_digest}",
        "today": f"{now.today} in {now.time_zone}",
        "certificate": f"until {now.certificate_expires}",
    }
    for name, value in rows.items():
        typer.echo(f"{name:14}{value}")
    for warning in now.warnings:
        typer.echo(f"{'warning':14}{printable(warning)}")


def init(config: ConfigOption = None, api: ApiOption = None, token: TokenOption = None) -> None:
    """Tell a running hub that its network is new, so that its first answers need no label.

    Run it once, on the first hub. Never run it after a wipe or a restart: it would hide
    poor answers.
    """
    with connect(config, api, token) as client:
        now = client.init()
    typer.echo(f"{now.node} now knows that its network is new.")


def reload(config: ConfigOption = None, api: ApiOption = None, token: TokenOption = None) -> None:
    """Have a node read its map, certificates and revocation list again, now."""
    with connect(config, api, token) as client:
        now = client.reload()
    typer.echo(f"Reloaded. The certificate of {now.node} lasts until {now.certificate_expires}.")
    for warning in now.warnings:
        typer.echo(f"warning: {warning}")


def describe_controls(controls: Controls) -> str:
    return (
        f"{'sharing' if controls.share else 'not sharing'}, "
        f"{'may relay' if controls.relay else 'not relaying'}"
        f"{', hiding the ends of trips' if controls.hide_ends else ''}"
        f"{', suspended' if controls.suspended else ''}"
    )
