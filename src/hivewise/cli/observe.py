"""`hivewise observe`."""

import re
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final
from zoneinfo import ZoneInfo

import typer

from hivewise.api.device import Stored
from hivewise.api.errors import BadRequest, Conflict, HivewiseError
from hivewise.cli.connect import (
    ApiOption,
    ConfigOption,
    JsonOption,
    TokenOption,
    connect,
    print_json,
)
from hivewise.files.maps import read_map
from hivewise.files.numbers import DecimalMark
from hivewise.files.observations import Row, in_time_order, not_on_map, read_rows, toward_time_order
from hivewise.files.table import FileError
from hivewise.model.citymap import CityMap
from hivewise.node.config import local_path, path_text

if TYPE_CHECKING:
    from hivewise.blocking import BlockingClient

BATCH: Final = 5000
LONGEST_BATCH: Final = 10 * BATCH
IN_FLIGHT: Final = 2
"""So that one batch is on its way while the node stores the other."""
ERRORS_SHOWN: Final = 20
_MOST_TRIES: Final = 100
"""The node names one bad row at a time. A batch with more has a fault of its own."""
_NAMED: Final = re.compile(r"observation (\d+): (.*); nothing was stored")
_CONFLICT: Final = (
    "id {!r} already names a different trip; correct the id, erase that trip, or give each log a"
    " --source of its own"
)


@dataclass
class Tally:
    file: str
    stored: int = 0
    duplicates: int = 0
    bad_rows: int = 0
    errors: list[str] = field(default_factory=list)
    """The first few bad rows."""
    stopped: str | None = None
    """Why the rest of the file was not read."""
    unknown_segments: list[int] = field(default_factory=list)
    """Those that the map lacks. Their trips are kept, and count once a map has them."""

    def reject(self, error: FileError) -> None:
        self.bad_rows += 1
        if self.bad_rows <= ERRORS_SHOWN:
            self.errors.append(str(error))

    def count(self, receipt: Stored, left_out: list[tuple[int, str]]) -> None:
        self.stored += receipt.stored
        self.duplicates += receipt.duplicates
        if receipt.unknown_segments:
            self.unknown_segments = sorted({*self.unknown_segments, *receipt.unknown_segments})
        for line, cause in left_out:
            self.reject(FileError(Path(self.file), line, cause))


def observe(
    files: Annotated[list[Path], typer.Argument(help="CSV or JSON Lines, gzipped or not.")],
    decimal: Annotated[
        DecimalMark | None, typer.Option(help="The files' decimal mark, to settle 1,250 or 1.250.")
    ] = None,
    source: Annotated[
        str | None,
        typer.Option(help="Names the log that these files come from. Sources share no trip or id."),
    ] = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """Store observations, with the columns segment, time, weather and seconds.

    Good rows are stored and bad ones are named. Importing a file again adds only what is new.
    """
    tallies, source = [], source and path_text(source)
    with connect(config, api, token) as client:
        status = client.status()
        on_disk, zone = (
            read_map(local_path(status.map), status.map_decimal),
            ZoneInfo(status.time_zone),
        )
        # A map that has been copied in but not loaded is no judge. The node then judges alone.
        city = on_disk if on_disk.digest == status.map_digest else None
        ordered = in_time_order if status.kind == "phone" else toward_time_order
        for path in files:
            tallies.append(tally := Tally(path_text(path)))
            rows = read_rows(path, city, zone, tally.reject, decimal=decimal, source=source)
            _import(client, _batches(ordered(rows), city, tally), tally)
            if not as_json:
                _report(tally, source)
    if as_json:
        print_json(tallies)
    if any(tally.bad_rows or tally.stopped for tally in tallies):
        raise typer.Exit(1)


def _batches(rows: Iterable[Row], city: CityMap | None, tally: Tally) -> Iterator[list[Row]]:
    """New roads come among old ones. Rows among which no segment is known have the wrong ids.

    The node judges each call so, and therefore each batch after the first begins with a known one.
    """
    batch: list[Row] = []
    some_known = False

    def finished() -> list[list[Row]]:
        if some_known or city is None:
            return [batch] if batch else []
        for line, o in batch:
            tally.reject(FileError(Path(tally.file), line, not_on_map(o.segment, city)))
        return []

    try:
        for row in rows:
            known = city is None or row[1].segment in city.segments
            if len(batch) >= (BATCH if known and some_known else LONGEST_BATCH):
                yield from finished()
                batch, some_known = [], False
            batch.append(row)
            some_known |= known
    except FileError as error:
        tally.stopped = str(error)
    yield from finished()


def _import(client: "BlockingClient", batches: Iterable[list[Row]], tally: Tally) -> None:
    sending: deque[Future[tuple[Stored, list[tuple[int, str]]]]] = deque()

    def settle(keep: int) -> None:
        while len(sending) > keep:
            try:
                tally.count(*sending.popleft().result())
            except HivewiseError as error:
                tally.stopped = f"{tally.file}: {error}"

    with ThreadPoolExecutor(IN_FLIGHT) as sender:
        for batch in batches:
            sending.append(sender.submit(_send, client, batch))
            settle(keep=IN_FLIGHT)
            if tally.stopped:
                break
        settle(keep=0)


def _send(client: "BlockingClient", batch: list[Row]) -> tuple[Stored, list[tuple[int, str]]]:
    """Also returns the line and the cause of each row that the node would not take."""
    left_out: list[tuple[int, str]] = []
    tries = 0
    while True:
        try:
            return client.observe([observation for _, observation in batch]), left_out
        except Conflict as conflict:
            if not conflict.positions:
                raise
            causes = {n: _CONFLICT.format(batch[n][1].id) for n in sorted(conflict.positions)}
        except BadRequest as error:  # by the node's map, which is not the one on the disk
            if (tries := tries + 1) > _MOST_TRIES or not (named := _NAMED.fullmatch(str(error))):
                raise
            causes = {int(named[1]): named[2]}
        left_out += [(batch[position][0], cause) for position, cause in causes.items()]
        batch = [row for position, row in enumerate(batch) if position not in causes]


def _report(tally: Tally, source: str | None) -> None:
    for error in tally.errors:
        typer.echo(error, err=True)
    if tally.bad_rows > ERRORS_SHOWN:
        typer.echo(f"{tally.file}: and {tally.bad_rows - ERRORS_SHOWN:,} more bad rows", err=True)
    if tally.stopped:
        typer.echo(f"error: {tally.stopped}", err=True)
    typer.echo(
        f"{tally.file}: {tally.stored:,} stored, {tally.duplicates:,} already there, "
        f"{tally.bad_rows:,} bad rows left out"
        f"{'; stopped early, and it is safe to import the file again' if tally.stopped else ''}"
    )
    if unknown := tally.unknown_segments:
        typer.echo(
            f"{tally.file}: the map lacks {len(unknown):,} of its segments. Their trips are kept,"
            f" and count once it has them: {' '.join(map(str, unknown[:ERRORS_SHOWN]))}"
            f"{' ...' if len(unknown) > ERRORS_SHOWN else ''}",
            err=True,
        )
    if tally.duplicates and not source:
        typer.echo(
            "A row equal to a stored trip is taken to be that trip. If the files are separate logs,"
            " import each with a --source of its own.",
            err=True,
        )
