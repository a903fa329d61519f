"""`hivewise feed` and `hivewise arrivals`."""

import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Final

import typer

from hivewise.api.errors import BadRequest, Unavailable
from hivewise.cli.connect import Client, ConfigOption, JsonOption, connect, print_json
from hivewise.cli.local import find_config
from hivewise.cli.plain import errors_reported
from hivewise.cli.progress import progress_shown
from hivewise.cli.show import printable
from hivewise.files.table import FileError
from hivewise.files.words import parse_weather
from hivewise.maps.mapfile import MapFile
from hivewise.maps.sources import open_map
from hivewise.node.config import Config, load_config, local_path
from hivewise.transit.courses import Courses
from hivewise.transit.gtfs import read_gtfs

if TYPE_CHECKING:  # no other command need load protocol buffers
    from hivewise.transit.feeding import Feeding
    from hivewise.transit.positions import Snapshot

_STALE_S: Final = 300
_LONGEST_WAIT_S: Final = 240.0
_JUDGED_FIXES: Final = 10_000
_TROUBLES: Final = {
    "unknown_trip": "name trips that the timetable lacks; is it out of date?",
    "off_course": "are over 100 m from their trips' ways",
    "off_map": "are on ways that the node's map lacks; build it from this timetable or this city",
}

Gtfs = Annotated[Path, typer.Option(help="The agency's timetable: a GTFS zip or folder.")]
Weather = Annotated[str, typer.Option(help="clear, rain, snow or fog.")]
Headers = Annotated[
    list[str] | None, typer.Option("--header", help="For the URL, as 'x-api-key: 123'.")
]


@contextmanager
def _opened(config: Path | None, gtfs: Path) -> Iterator[tuple[Client, Config, Courses]]:
    with errors_reported():
        settings = load_config(config := config or find_config())
        with progress_shown(f"reading {gtfs}"):
            city = open_map(settings.map, settings.map_decimal, settings.map_ragged)
            courses = Courses(read_gtfs(gtfs), city)
    with connect(config, None, None) as client:
        yield client, settings, _on_the_edition(client, courses)


def _on_the_edition(client: Client, courses: Courses) -> Courses:
    """The config's map may be any earlier one of the network's, whose ids the edition goes on."""
    with suppress(Unavailable, FileError):  # the box is down, or its folder is another user's
        status, city = client.status(), courses.city
        if status.network_map_file and status.network_map != city.digest and not city.is_csv:
            edition = MapFile(local_path(status.network_map_file))
            if city.digest in edition.lineage:
                return Courses(courses.timetable, edition)
    return courses


def _read(source: str | Path, headers: list[str] | None = None) -> "Snapshot":
    from hivewise.transit import positions

    if isinstance(source, Path) or not positions.is_url(source):
        try:
            with open(source, "rb") as file:
                return positions.snapshot_of(file.read(positions.MOST_BYTES + 1))
        except (OSError, ValueError) as error:
            raise FileError(Path(source), None, getattr(error, "strerror", str(error))) from None
    named = {
        name.strip(): value.strip() for name, _, value in (h.partition(":") for h in headers or ())
    }
    snapshot = positions.snapshot_of(positions.download(source, named))
    newest_s = min(snapshot.at_s, max([fix.at_s for fix in snapshot.positions], default=0))
    if snapshot.positions and abs(age_s := time.time() - newest_s) > _STALE_S:
        how = f"{abs(age_s) / 60:,.0f} minutes {'old' if age_s > 0 else 'ahead'}"
        raise Unavailable(f"the feed is stale: by this machine's clock its positions are {how}")
    return snapshot


def feed(
    sources: Annotated[
        list[str], typer.Argument(help="GTFS-Realtime vehicle positions: a URL, files or folders.")
    ],
    gtfs: Gtfs,
    weather: Weather = "clear",
    every: Annotated[float, typer.Option(min=0.1, max=120, help="Seconds between polls.")] = 15,
    headers: Headers = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Time an agency's buses and trams, at a box. It follows a URL until it is stopped."""
    from hivewise.transit.feeding import feeding
    from hivewise.transit.positions import is_url

    with _opened(config, gtfs) as (client, settings, courses):
        url = next(filter(is_url, sources), "")
        if settings.kind != "fog" or (url and len(sources) > 1):
            raise BadRequest("a feed is given to a fog box, and is one URL or some files")
        if not settings.data.is_dir():
            raise Unavailable("start the node first")
        with feeding(settings.data, url, courses, parse_weather(weather)) as fed:
            is_whole = (
                _follow(fed, client, url, headers, every) if url else _import(fed, client, sources)
            )
    for trouble in _troubles(fed).values():
        typer.echo(f"warning: {trouble}", err=True)
    counts = {kind: fed.rows[kind] for kind in ("stored", "duplicates", "refused")}
    if as_json:
        print_json(counts | {"fixes": dict(+fed.timing.fixes)})
    else:
        typer.echo(
            "Stored {stored:,} observations; {duplicates:,} were there already.".format(**counts)
        )
    if not is_whole or (fed.timing.fixes.total() and not fed.timing.fixes["used"]):
        raise typer.Exit(1)


def _troubles(fed: "Feeding") -> dict[str, str]:
    """By their kinds."""
    fixes, found = fed.timing.fixes, {}
    for kind, why in _TROUBLES.items():
        if 2 * fixes[kind] > fixes["used"]:
            found[kind] = f"{fixes[kind]:,} of {fixes.total():,} positions {why}"
    if (lacking := fed.timing.courses.lacking) and "off_map" not in found:
        start, end = map(printable, min(lacking))
        found["lacking"] = (
            f"the node's map lacks {len(lacking):,} of these trips' hops, such as from {start}"
            f" to {end}; build it from this timetable, with --after"
        )
    if fed.rows["refused"]:
        found["refused"] = f"the node refused {fed.rows['refused']:,} observations: {fed.refusal}"
    return found


def _import(fed: "Feeding", client: Client, sources: list[str]) -> bool:
    """In the order of the files' own times. One that is broken does not stop the others."""
    from hivewise.transit.feeding import BATCH

    paths, dated = list[Path](), list[tuple[int, Path]]()
    for source in map(Path, sources):
        paths += filter(Path.is_file, source.rglob("[!.]*")) if source.is_dir() else [source]
    for path in paths:
        try:
            dated.append((_read(path).at_s, path))
        except FileError as error:
            typer.echo(f"error: {error}", err=True)
    with progress_shown("timing") as tell:
        for number, (_, path) in enumerate(sorted(dated), 1):
            tell(f"timing file {number:,} of {len(dated):,}")
            fed.take(_read(path))
            if len(fed.progress.unsent) >= BATCH:
                fed.send(client)
        fed.send(client)
    return len(dated) == len(paths)


def _follow(
    fed: "Feeding", client: Client, url: str, headers: list[str] | None, every_s: float
) -> bool:
    """It says when a trouble begins or ends. Only the feed's own troubles make it wait longer."""
    wait_s, told = every_s, set[str]()
    while True:
        troubles = dict[str, str]()
        fed.timing.go_by(_on_the_edition(client, fed.timing.courses))
        try:
            fed.take(_read(url, headers))
            wait_s = every_s
        except (Unavailable, ValueError) as error:
            wait_s = min(2 * wait_s, _LONGEST_WAIT_S)
            _say(f"warning: {error}. Trying again in {wait_s:g} s.")
        try:
            fed.send(client)
        except Unavailable as error:
            troubles["unsent"] = f"{error}. The observations are kept until it can take them."
        troubles |= _troubles(fed)
        if troubles.keys() != told:
            _say(f"warning: {'; '.join(troubles.values())}" if troubles else "All is well again.")
        told = set(troubles)
        if fed.timing.fixes.total() > _JUDGED_FIXES:
            fed.timing.fixes.clear()
            fed.rows.clear()
        time.sleep(wait_s)


def _say(line: str) -> None:
    with suppress(OSError):  # its log may be on the disk that is full
        typer.echo(line, err=True)


def arrivals(
    stop: Annotated[str, typer.Argument(help="A stop_id of the timetable.")],
    source: Annotated[str, typer.Argument(help="GTFS-Realtime vehicle positions: a URL or file.")],
    gtfs: Gtfs,
    weather: Weather = "clear",
    headers: Headers = None,
    as_json: JsonOption = False,
    config: ConfigOption = None,
) -> None:
    """Ask when the buses and trams that are on their way will reach a stop."""
    from hivewise.transit.arrivals import Board

    with _opened(config, gtfs) as (client, _, courses):
        found = Board(client, courses, parse_weather(weather)).at(stop, _read(source, headers))
    if as_json:
        return print_json(found)
    lines = [
        f"{one.time:%H:%M:%S} ({one.earliest:%H:%M} to {one.latest:%H:%M})  {one.route}"
        f" {one.headsign}, due {one.scheduled:%H:%M}, vehicle {one.vehicle}"
        + "; a road on its way is closed"
        * bool(one.closed)
        for one in found
    ]
    typer.echo("\n".join(map(printable, lines)) or "No bus or tram is on its way there.")
