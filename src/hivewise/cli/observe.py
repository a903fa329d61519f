"""`hivewise observe`."""

from collections import deque
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final
from zoneinfo import ZoneInfo

import typer

from hivewise.api.device import Stored
from hivewise.api.errors import HivewiseError
from hivewise.cli.connect import (
    ApiOption,
    ConfigOption,
    JsonOption,
    TokenOption,
    connect,
    print_json,
)
from hivewise.files.maps import read_map
from hivewise.files.observations import read_observations, toward_time_order
from hivewise.files.table import FileError
from hivewise.model.citymap import CityMap
from hivewise.model.observation import Observation

if TYPE_CHECKING:
    from hivewise.blocking import BlockingClient

BATCH: Final = 5000
IN_FLIGHT: Final = 2
"""So that one batch is on its way while the node stores the other."""
ERRORS_SHOWN: Final = 20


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

    def reject(self, error: FileError) -> None:
        self.bad_rows += 1
        if self.bad_rows <= ERRORS_SHOWN:
            self.errors.append(str(error))

    def count(self, receipt: Stored) -> None:
        self.stored += receipt.stored
        self.duplicates += receipt.duplicates


def observe(
    files: Annotated[list[Path], typer.Argument(help="CSV or JSON Lines, gzipped or not.")],
    as_json: JsonOption = False,
    config: ConfigOption = None,
    api: ApiOption = None,
    token: TokenOption = None,
) -> None:
    """Store observations, with the columns segment, time, weather and seconds.

    Good rows are stored and bad ones are named. Importing a file again adds only what is new.
    """
    tallies = []
    with connect(config, api, token) as client:
        status = client.status()
        city, zone = read_map(status.map), ZoneInfo(status.time_zone)
        for path in files:
            tallies.append(_import(client, path, city, zone))
            if not as_json:
                _report(tallies[-1])
    if as_json:
        print_json(tallies)
    if any(tally.bad_rows or tally.stopped for tally in tallies):
        raise typer.Exit(1)


def _import(client: "BlockingClient", path: Path, city: CityMap, zone: ZoneInfo) -> Tally:
    tally = Tally(str(path))
    sending: deque[Future[Stored]] = deque()
    batch: list[Observation] = []

    def settle(keep: int) -> None:
        while len(sending) > keep:
            try:
                tally.count(sending.popleft().result())
            except HivewiseError as error:
                tally.stopped = f"{path}: {error}"

    with ThreadPoolExecutor(IN_FLIGHT) as sender:
        try:
            for observation in toward_time_order(read_observations(path, city, zone, tally.reject)):
                batch.append(observation)
                if len(batch) == BATCH:
                    sending.append(sender.submit(client.observe, batch))
                    batch = []
                    settle(keep=IN_FLIGHT)
                    if tally.stopped:
                        break
        except FileError as error:
            tally.stopped = str(error)
        if batch:
            sending.append(sender.submit(client.observe, batch))
        settle(keep=0)
    return tally


def _report(tally: Tally) -> None:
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
