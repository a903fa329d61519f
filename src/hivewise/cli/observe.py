"""`hivewise observe`."""

from bisect import bisect_left, bisect_right
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from datetime import UTC, tzinfo
from functools import partial
from heapq import merge
from itertools import chain, islice
from pathlib import Path
from typing import Annotated, Final, NamedTuple
from zoneinfo import ZoneInfo, ZoneInfoNotFoundError

import typer
from msgspec.structs import astuple, replace

from hivewise.api.device import Itemized, Period, Status
from hivewise.api.errors import BadRequest, Conflict, HivewiseError
from hivewise.cli.connect import Client, JsonOption, on_a_node, print_json
from hivewise.cli.overlap import Overlap
from hivewise.files.numbers import DecimalMark
from hivewise.files.observations import (
    OPTIONAL,
    Row,
    in_time_order,
    not_on_map,
    read_rows,
    toward_time_order,
    with_ends_marked,
)
from hivewise.files.table import FileError, column_name
from hivewise.files.words import parse_mode
from hivewise.maps.mapfile import MapFile
from hivewise.maps.sources import open_map
from hivewise.model.citymap import CityMap
from hivewise.model.exits import with_exits
from hivewise.model.observation import MAX_ID_BYTES, Observation
from hivewise.node.config import local_path, path_text
from hivewise.node.ids import AppIds

BATCH: Final = 5000
LONGEST_BATCH: Final = 10 * BATCH
IN_FLIGHT: Final = 2
"""So that one batch is on its way while the node stores the other."""
_HELD_BATCHES: Final = 20
_Journey = tuple[str | None, str, str | None]
WithErasedOption = Annotated[
    bool, typer.Option("--with-erased", help="Store what was erased, too.")
]
ERRORS_SHOWN: Final = 20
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
    erased: int = 0
    """Rows that were left out, since they had been erased."""
    in_doubt: int = 0
    """Rows that were left out as equal to stored trips, which may be another log's."""

    def __post_init__(self) -> None:
        self.overlap = Overlap()

    def set_doubts_apart(self, client: Client, is_alone: bool) -> None:
        if not self.stopped and self.overlap.is_in_doubt(client._unnamed_rows, is_alone):
            self.in_doubt = self.overlap.known
            self.duplicates -= self.in_doubt

    def reject(self, error: FileError) -> None:
        self.bad_rows += 1
        if self.bad_rows <= ERRORS_SHOWN:
            self.errors.append(str(error))


class _Entry(NamedTuple):
    tally: Tally
    line: int
    row: Observation

    def reject(self, cause: str) -> None:
        self.tally.reject(FileError(Path(self.tally.file), self.line, cause))


class _Sent(NamedTuple):
    taken: list[_Entry]
    receipt: Itemized
    refused: list[tuple[_Entry, str]]
    """Each row that the node would not take, with the cause."""

    def add_to_tallies(self) -> None:
        known = set(self.receipt.known if self.receipt.stored else range(len(self.taken)))
        unknown, erased = set(self.receipt.unknown_segments), set(self.receipt.erased)
        for place, (tally, _, row) in enumerate(self.taken):
            tally.erased += place in erased
            tally.duplicates += place in known and place not in erased
            tally.stored += place not in known
            if place not in erased:
                tally.overlap.add(row, place in known)
            if row.segment in unknown and place not in erased:
                at = bisect_left(listed := tally.unknown_segments, row.segment)
                listed[at : bisect_right(listed, row.segment)] = [row.segment]
        for entry, cause in self.refused:
            entry.reject(cause)


@on_a_node
def observe(
    client: Client,
    files: Annotated[list[Path], typer.Argument(help="CSV or JSON Lines, gzipped or not.")],
    decimal: Annotated[
        DecimalMark | None, typer.Option(help="The files' decimal mark, to settle 1,250 or 1.250.")
    ] = None,
    source: Annotated[
        str | None,
        typer.Option(help="Names the log that these files come from. Sources share no trip or id."),
    ] = None,
    mode: Annotated[
        str | None, typer.Option(help="car, bus, tram, bike or walk, for the rows that name none.")
    ] = None,
    logs_map: Annotated[
        Path | None, typer.Option("--map", help="The map whose ids the files use.")
    ] = None,
    ragged: Annotated[
        bool, typer.Option("--ragged", help="Rows may leave out or add empty last cells.")
    ] = False,
    hash_rows: Annotated[
        bool, typer.Option("--hash-rows", help="A row that starts like #1 or //1 is no comment.")
    ] = False,
    ignore_column: Annotated[
        list[str] | None,
        typer.Option(metavar="NAME", help="One, such as mode, that means something else here."),
    ] = None,
    closed: Annotated[
        bool, typer.Option("--closed", help="The files' last journeys are over, so need not wait.")
    ] = False,
    with_erased: WithErasedOption = False,
    as_json: JsonOption = False,
) -> None:
    """Store observations, with the columns segment, time, weather and seconds.

    They may also have id, mode, source, journey, paused, ongoing and next_segment.
    Good rows are stored and bad ones are named. Importing a file again adds only what is new.
    """
    tallies, source = [Tally(path_text(path)) for path in files], source and path_text(source)
    for tally in tallies:
        tally.overlap.source = source or None
    status = client.status()
    city, zone = _map_in_force(status), _zone_of(status)
    own, to_apps_id = city, None
    if logs_map is not None:
        if city is None:
            raise BadRequest(f"--map needs {status.map} as the node loaded it; reload first")
        own = open_map(logs_map, status.map_decimal or decimal, status.map_ragged or ragged)
        to_apps_id = _translation(own, city, status)
    # An edition may have roads that the file lacks, and only the node knows those.
    all_roads = city if status.network_map == status.map_digest else None
    ignored = set(map(column_name, ignore_column or ()))
    if not ignored.issubset(OPTIONAL):
        raise BadRequest(f"--ignore-column takes one of {', '.join(OPTIONAL)}")
    if source and len(source.encode()) > MAX_ID_BYTES:
        raise BadRequest(f"--source may have at most {MAX_ID_BYTES} bytes")
    read = partial(
        read_rows,
        decimal=decimal,
        source=source,
        mode=None if mode is None else parse_mode(mode),
        ragged=ragged,
        hash_rows=hash_rows,
        ignored=ignored,
    )

    def batches_of(path: Path, tally: Tally) -> Iterator[list[_Entry]]:
        ordered = in_time_order if status.kind == "phone" else toward_time_order
        rows = ordered(read(path, own, zone, tally.reject))
        if status.kind == "phone":
            rows = with_ends_marked(rows, is_closed=closed)
        entries = _entries(rows, tally)
        if with_erased:
            entries = (e._replace(row=replace(e.row, if_erased="store")) for e in entries)
        if own and to_apps_id:
            entries = _in_present_ids(entries, own, to_apps_id)
        return _batches(entries, all_roads)

    each = list(map(batches_of, files, tallies))
    jobs = [(batches, [tally]) for batches, tally in zip(each, tallies, strict=True)]
    if status.kind == "phone":  # it hides a trip's ends only if it is given its legs together
        entries = merge(*map(chain.from_iterable, each), key=lambda entry: entry.row.wall_time)
        jobs = [(_batches(entries, all_roads), tallies)]
    unnamed = client._unnamed_rows(Period()) if source else 0
    for batches, counted in jobs:
        _import(client, _with_turns(batches, city) if city else batches, counted)
        before, unnamed = unnamed, unnamed and client._unnamed_rows(Period())
        # A source's rows are surely its own, unless it has just taken some that had none.
        for tally in counted if not source or unnamed < before else ():
            tally.set_doubts_apart(client, len(counted) == 1)
        for tally in counted * (not as_json):
            _report(tally, source)
    if as_json:
        print_json(tallies)
    if any(tally.bad_rows or tally.stopped or tally.in_doubt for tally in tallies):
        raise typer.Exit(1)


def _map_in_force(status: Status) -> CityMap | None:
    """None if the disk no longer has the map that the node loaded. The node then judges alone."""
    try:
        on_disk = open_map(local_path(status.map), status.map_decimal, status.map_ragged)
    except FileError:
        return None
    return on_disk if on_disk.digest == status.map_digest else None


def _zone_of(status: Status) -> tzinfo:
    """It orders the rows. Its rules may be old, but the node converts each time again."""
    try:
        return ZoneInfo(status.time_zone)
    except ZoneInfoNotFoundError:
        return UTC


def _translation(logs: CityMap, apps: CityMap, status: Status) -> Callable[[int], int | None]:
    """From a log's ids to the apps'. If the edition was built from the log's map, it has the table,
    also for roads that are newer than the config's map."""
    if status.network_map_file and apps.digest not in (logs.digest, status.network_map):
        with suppress(FileError):  # the caller may have no right to read the node's folder
            network = MapFile(local_path(status.network_map_file))
            if network.renaming_of(logs.digest) is not None:
                there, back = AppIds(logs, network), AppIds(apps, network)
                return lambda id: None if (road := there.permanent(id)) is None else back.own(road)
    return AppIds(logs, apps).permanent


def _in_present_ids(
    entries: Iterable[_Entry], own: CityMap, to_apps_id: Callable[[int], int | None]
) -> Iterator[_Entry]:
    for entry in entries:
        row = entry.row
        if (segment := to_apps_id(row.segment)) is not None:
            exit = None if row.next_segment is None else to_apps_id(row.next_segment)
            was = own.segments.get(row.segment)
            row = replace(row, map_told=True, logged_road=was and astuple(was)[:6])
            yield entry._replace(row=replace(row, segment=segment, next_segment=exit))
        elif row.segment in own.segments:
            entry.reject(f"segment {row.segment} of --map is no single road of the node's map")
        else:
            entry.reject(f"segment {row.segment} is not on the map that --map names")


def _entries(rows: Iterable[Row], tally: Tally) -> Iterator[_Entry]:
    try:
        for line, o in rows:
            yield _Entry(tally, line, o)
    except FileError as error:
        tally.stopped = str(error)


def _batches(entries: Iterable[_Entry], city: CityMap | None) -> Iterator[list[_Entry]]:
    """New roads come among old ones. Rows among which no segment is known have the wrong ids.

    The node judges each call so, and therefore each batch after the first begins with a known one.
    """
    if city is None:
        yield from _full_batches(iter(entries))
        return
    batch: list[_Entry] = []
    some_known = False

    def finished() -> list[list[_Entry]]:
        if some_known:
            return [batch]
        for entry in batch:  # here, since a phone's files reach its node merged
            entry.reject(not_on_map(entry.row.segment, city))
        return []

    for entry in entries:
        known = entry.row.segment in city.segments or entry.row.segment in city.retired
        if len(batch) >= (BATCH if known and some_known else LONGEST_BATCH):
            yield from finished()
            batch, some_known = [], False
        batch.append(entry)
        some_known |= known
    yield from finished()


def _full_batches(entries: Iterator[_Entry]) -> Iterator[list[_Entry]]:
    """A short rest goes with the batch before it, since it may have only new roads."""
    batch = list(islice(entries, BATCH))
    while len(more := list(islice(entries, BATCH))) == BATCH:
        yield batch
        batch = more
    if batch:
        yield batch + more


def _with_turns(batches: Iterable[list[_Entry]], city: CityMap) -> Iterator[list[_Entry]]:
    """Tells each leg whose journey goes on in a later batch. The node would find that too, but
    only after it had timed the turn by the other legs, which are the quick ones."""
    held: deque[tuple[list[_Entry], dict[_Journey, int]]] = deque()
    for batch in batches:
        firsts, lasts = dict[_Journey, Observation](), dict[_Journey, int]()
        for place, (_, _, o) in enumerate(batch):
            if o.journey:
                name: _Journey = o.source, o.journey, o.mode
                firsts.setdefault(name, o)
                lasts[name] = place
        for earlier, ends in held:
            for name in ends.keys() & firsts.keys():
                entry = earlier[place := ends.pop(name)]
                earlier[place] = entry._replace(row=with_exits([entry.row, firsts[name]], city)[0])
        held.append((batch, lasts))
        while held and (not held[0][1] or len(held) > _HELD_BATCHES):
            yield held.popleft()[0]
    yield from (batch for batch, _ in held)


def _import(client: Client, batches: Iterable[list[_Entry]], tallies: list[Tally]) -> None:
    sending: deque[Future[_Sent]] = deque()

    def settle(keep: int) -> bool:
        went_well = True
        while len(sending) > keep:
            try:
                sending.popleft().result().add_to_tallies()
            except HivewiseError as error:
                went_well = False
                for tally in tallies:
                    tally.stopped = f"{tally.file}: {error}"
        return went_well

    with ThreadPoolExecutor(IN_FLIGHT) as sender:
        for batch in batches:
            sending.append(sender.submit(_send, client, batch))
            if not settle(keep=IN_FLIGHT):
                break
        settle(keep=0)


def _send(client: Client, batch: list[_Entry]) -> _Sent:
    refused: list[tuple[_Entry, str]] = []
    while True:
        try:
            receipt = client._observe_itemized([entry.row for entry in batch])
        except Conflict as conflict:
            if not conflict.positions:
                raise
            causes = {n: _CONFLICT.format(batch[n].row.id) for n in sorted(conflict.positions)}
        else:
            if not (causes := receipt.bad):  # by the node's map, if that is not the one on the disk
                return _Sent(batch, receipt, refused)
        refused += [(batch[position], cause) for position, cause in causes.items()]
        batch = [entry for position, entry in enumerate(batch) if position not in causes]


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
    if tally.in_doubt:
        typer.echo(
            f"error: {tally.file}: {tally.in_doubt:,} rows equal stored trips and were not stored,"
            " but those may be of another log, since this file lacks other trips of their time."
            " If so, import both logs again, each with a --source of its own: that stores what is"
            " missing, and nothing twice. If it is the same log, nothing is missing.",
            err=True,
        )
    if tally.erased:
        typer.echo(
            f"{tally.file}: {tally.erased:,} rows were left out, since they were erased from this"
            " device. To store them anew, import with --with-erased.",
            err=True,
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
