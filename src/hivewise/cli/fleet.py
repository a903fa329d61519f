"""`hivewise fleet`."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Annotated, Any, Final

import typer

from hivewise.api.fleet import Box, Fleet
from hivewise.cli.connect import ConfigOption, JsonOption, errors_reported, print_json
from hivewise.cli.local import find_config
from hivewise.cli.show import printable

ROWS_SHOWN: Final = 40
_STATES: Final = ("down", "no report", "not vouching", "up")
_HEADINGS: Final = (
    "box", "state", "address", "version", "edition", "load", "certificate ends", "disk's epoch"
)  # fmt: skip


def fleet(
    everything: Annotated[
        bool, typer.Option("--all", help=f"Every box and zone, not just the worst {ROWS_SHOWN}.")
    ] = False,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Show every box's state, the zones short of keepers and phones by version, from any box."""
    import asyncio

    from hivewise.client import Client

    async def fetch() -> Fleet:
        async with Client.from_config(config or find_config()) as client:
            return await client._call("GET", "fleet", Fleet, timeout_s=30)

    with errors_reported():
        found = asyncio.run(fetch())
    if as_json:
        return print_json(found)
    typer.echo("\n".join(map(printable, describe(found, None if everything else ROWS_SHOWN))))


def describe(found: Fleet, most: int | None) -> Iterator[str]:
    """Boxes in trouble come first, and then the busiest."""
    boxes = sorted(found.boxes, key=lambda b: (_STATES.index(_state(b)), -(b.load_percent or 0)))
    rows = [_HEADINGS, *map(_row, boxes[:most])]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        yield "  ".join(map(str.ljust, row, widths)).rstrip()
    if more := len(boxes) + 1 - len(rows):
        yield f"and {more:,} more, which --all shows"
    yield ""
    told = [box for box in boxes if box.version is not None]
    yield f"boxes seen from {found.seen_from}: {_counts(Counter(map(_state, boxes)))}"
    yield f"boxes by version: {_counts(Counter(box.version for box in told))}"
    yield f"boxes by edition: {_counts(Counter(box.edition for box in told))}"
    if first := min(told, key=lambda box: box.certificate_expires or "", default=None):
        yield f"first certificate to end: {first.name}, {first.certificate_expires}"
    yield f"phones' links by version: {_counts(found.phones)}"
    yield from _handover(found, most)
    yield f"zones with under half of their keepers: {len(found.short_zones):,}"
    for zone in sorted(found.short_zones, key=lambda z: z.keepers - len(z.down))[:most]:
        down = " ".join(zone.down)
        yield f"  zone {zone.zone}: {len(zone.down)} of {zone.keepers} are down: {down}"


def _handover(found: Fleet, most: int | None) -> Iterator[str]:
    giving = [box for box in found.boxes if box.zones_handing_over] + found.retiring
    taking = [box for box in found.boxes if box.zones_catching_up]
    if found.settled_list < found.list_number:
        yield f"list {found.list_number}: not yet heard of by two thirds of the boxes before it"
    if giving or taking:
        yield f"handover: boxes handing zones over ({len(giving):,}), catching up ({len(taking):,})"
    else:
        yield "handover: none is under way"
    for box in found.retiring[:most]:
        yield f"  {box.name} is retired, but is still handing over. Keep it running"
    if stuck := [box for box in found.boxes if box.stuck_zones]:
        yield f"boxes with zones that wait for missing disks: {len(stuck):,}, as {stuck[0].name}"


def _state(box: Box) -> str:
    if box.version is None:
        return "no report" if box.up else "down"
    return "up" if box.vouching else "not vouching"


def _row(box: Box) -> tuple[str, ...]:
    load = None if box.load_percent is None else f"{box.load_percent}%"
    cells = box.address, box.version, box.edition, load, box.certificate_expires, box.epoch
    return box.name, _state(box), *("-" if cell is None else str(cell) for cell in cells)


def _counts(counts: Mapping[Any, int]) -> str:
    return ", ".join(f"{name} ({count:,})" for name, count in counts.items()) or "none"
