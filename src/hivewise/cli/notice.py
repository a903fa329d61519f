"""`hivewise notice`."""

import datetime as dt
from typing import Annotated

import typer

from hivewise.api.errors import BadRequest
from hivewise.api.notices import Notices
from hivewise.cli.connect import Client, JsonOption, on_a_node, print_json
from hivewise.cli.show import describe_notice, printable
from hivewise.files.numbers import integer
from hivewise.files.words import parse_mode


@on_a_node
def notice(
    client: Client,
    segments: Annotated[list[str] | None, typer.Argument(help="Ids, as 17 18 or 17,18.")] = None,
    until: Annotated[
        str | None, typer.Option(help="The next HH:MM on the city's clock, or 2027-01-04T18:00.")
    ] = None,
    closed: Annotated[bool, typer.Option("--closed", help="The roads are closed.")] = False,
    factor: Annotated[
        float | None, typer.Option(help="They take so many times their usual time.")
    ] = None,
    clear: Annotated[bool, typer.Option("--clear", help="End their notices now.")] = False,
    mode: Annotated[
        list[str] | None, typer.Option(help="Only for this mode. It may be repeated.")
    ] = None,
    listing: Annotated[bool, typer.Option("--list", help="Show the notices in force.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Tell riders that some roads are closed or slow, from any box."""
    if listing:
        if segments or until or closed or factor is not None or clear or mode:
            raise BadRequest("--list shows every notice, and takes no segments or terms")
        found = client.notices()
        return print_json(found) if as_json else typer.echo(_describe(found))
    ids = [integer(id, "segment") for id in " ".join(segments or ()).replace(",", " ").split()]
    modes = [parse_mode(one) for one in mode or ()]
    given = client.notice(ids, until, closed=closed, factor=factor, clear=clear, modes=modes)
    if as_json:
        return print_json(given)
    what = "Cleared" if clear else f"In force for {dt.timedelta(seconds=given.lasts_s)}"
    typer.echo(f"{what}, with a receipt. Segments: {given.segments:,}.")


def _describe(found: Notices) -> str:
    lines = [f"segment {one.segment}: {describe_notice(one)}" for one in found.notices]
    lines.append(f"Notices in force: {len(found.notices):,}.")
    if found.unheard_zones:
        lines.append(
            "There may be more, and these may be out of date: this box is cut off or catching up,"
            f" so it cannot speak for {found.unheard_zones:,} zones."
        )
    return "\n".join(map(printable, lines))
