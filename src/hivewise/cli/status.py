"""`hivewise status`, `wait`, `init` and `reload`."""

import datetime as dt
import time
from typing import Annotated, Final

import typer

from hivewise.api.device import Controls, Status
from hivewise.api.errors import Unavailable
from hivewise.cli.connect import (
    ApiOption,
    Client,
    ConfigOption,
    JsonOption,
    TokenOption,
    errors_reported,
    on_a_node,
    open_client,
    print_json,
)
from hivewise.cli.show import printable

NEIGHBOURS_SHOWN: Final = 12
_POLL_S: Final = 0.5
AGREE_WITHIN_S: Final = 20.0
"""Boxes that are reloaded together differ for as long as the slowest takes to read its map."""


@on_a_node
def status(client: Client, as_json: JsonOption = False) -> None:
    """Show a node's name, readiness, model and neighbours."""
    now = client.status()
    if as_json:
        return print_json(now)
    names = sorted(now.neighbours)
    more = " ..." if len(names) > NEIGHBOURS_SHOWN else ""
    held_back = f", and {now.held_back:,} of them too fresh to share" if now.held_back else ""
    rows = {
        "node": f"{now.node} ({', '.join(dict.fromkeys((now.kind, now.role)))})",
        "ready": "yes" if now.ready else "no",
        "vouching": _why_not_vouching(now) or ("yes" if "steady" in now.gauges else "it is no hub"),
        "dialled at": now.advertised or "nowhere: it only dials out",
        "neighbours": f"{len(names)}  {' '.join(names[:NEIGHBOURS_SHOWN])}{more}",
        "observations": f"{now.observations:,}{held_back}",
        "model": f"version {now.model_version}, {now.contexts:,} contexts shared",
        "controls": describe_controls(now.controls),
        "map": f"{now.map}, digest {now.map_digest}",
        "edition": f"{now.edition or 'none published'}; the network's map is {now.network_map}",
        "today": f"{now.today} in {now.time_zone}",
        "certificate": f"until {now.certificate_expires}",
    }
    if now.epoch is not None:
        rows["disk's epoch"] = str(now.epoch)
    if now.shared_until is not None:
        rows["shared until"] = f"{in_utc(now.shared_until)}: keepers have yet to confirm a change"
    for name, value in rows.items():
        typer.echo(f"{name:14}{value}")
    for warning in now.warnings:
        typer.echo(f"{'warning':14}{printable(warning)}")


def wait(
    seconds: Annotated[float, typer.Option(min=0, help="Exit 1 after this long.")] = 600,
    ready: Annotated[
        bool, typer.Option("--ready", help="Only until it has joined, as before init.")
    ] = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """Wait until a node is ready and adds no labels. A box must be a hub that vouches."""
    until, told = time.monotonic() + seconds, ""
    agreed_at = time.monotonic()
    with errors_reported():
        while True:
            try:
                with open_client(config, api, token) as client:
                    why = _why_not_vouching(now := client.status())
                why = "" if ready and now.ready else why
                agreed_at = agreed_at if now.differs_from else time.monotonic()
            except Unavailable as error:  # it may still be starting
                why, agreed_at = f"not yet: {error}", time.monotonic()
            if not why:
                return
            if time.monotonic() > agreed_at + AGREE_WITHIN_S:  # waiting will not mend that
                raise Unavailable(why)
            if time.monotonic() >= until:
                raise Unavailable(f"after {seconds:g} s, {why}")
            if why != told:
                typer.echo(told := why, err=True)
            time.sleep(_POLL_S)


def _why_not_vouching(now: Status) -> str:
    gauges, why = now.gauges, printable("; ".join(now.doubts.values()) or "that has just ended")
    if now.differs_from:
        other = printable(now.differs_from[0])
        return f"not yet: {other} has another map or calendar; give every box the same"
    if not now.ready:
        return "not yet: it is not ready"
    if now.kind == "fog" and now.role == "leaf":
        return "; ".join(["not yet: this box is no hub", *map(printable, now.warnings)])
    if gauges.get("labelling"):
        return "not yet: it labels its answers, since it may be cut off from some hubs"
    if not gauges.get("steady", 1) or gauges.get("zones_catching_up"):
        missing = f"{gauges['hubs_missing']:.0f} of {gauges['hubs']:.0f} hubs are missing"
        return f"not yet: it has lately started or had trouble; {missing}. Why: {why}"
    return ""


@on_a_node
def init(client: Client) -> None:
    """Tell a running hub that its network is new, so that its answers need no label.

    Run it once, on the first hub. Never run it after a wipe or a restart: it would hide
    poor answers.
    """
    now = client.init()
    typer.echo(f"{now.node} now knows that its network is new.")


@on_a_node
def reload(client: Client) -> None:
    """Have a node read its config, map, edition and credentials again, now.

    It exits with 1 if a changed setting needs a restart.
    """
    now = client.reload()
    ignored = [f"{name} needs a restart" for name in now.needs_restart]
    ignored += [f"{name} is overruled by the network" for name in now.overruled]
    done = f"Not all is applied: {', '.join(ignored)}." if ignored else "Reloaded."
    done += f" Edition {now.edition} is in force." if now.edition else ""
    typer.echo(f"{done} The certificate of {now.node} lasts until {now.certificate_expires}.")
    for warning in now.warnings:
        typer.echo(f"warning: {printable(warning)}")
    if now.needs_restart:
        raise typer.Exit(1)


def in_utc(moment: dt.datetime) -> str:
    return f"{moment:%Y-%m-%d %H:%M:%S} UTC"


def describe_controls(controls: Controls) -> str:
    return (
        f"{'sharing' if controls.share else 'not sharing'}, "
        f"{'may relay' if controls.relay else 'not relaying'}"
        f"{', hiding the ends of trips' if controls.hide_ends else ''}"
        f"{', asked live with no deposits' if controls.live else ''}"
        f"{', suspended' if controls.suspended else ''}"
    )
