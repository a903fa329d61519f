"""`hivewise ride` and `hivewise map match`."""

import datetime as dt
from pathlib import Path
from typing import Annotated, Final

import msgspec
import typer

from hivewise.api.errors import BadRequest
from hivewise.api.rides import RideLeg, read_trace
from hivewise.cli.connect import Client, JsonOption, errors_reported, on_a_node, print_json
from hivewise.cli.observe import WithErasedOption
from hivewise.cli.progress import progress_shown
from hivewise.files.table import FileError
from hivewise.files.words import parse_mode, parse_weather
from hivewise.maps.sources import open_map
from hivewise.matching.course import finished
from hivewise.matching.rides import match_ride, off_the_map
from hivewise.matching.roads import Roads
from hivewise.model.context import Mode, Weather
from hivewise.node.config import path_text

_TRACE: Final = "GPX, or a CSV with time, lat and lon; gzipped or not."


class Tally(msgspec.Struct):
    file: str
    stored: int = 0
    duplicates: int = 0
    journey: str | None = None
    legs: list[RideLeg] = []
    error: str | None = None
    erased: int = 0


@on_a_node
def ride(
    client: Client,
    traces: Annotated[list[Path], typer.Argument(help=f"One ride each. {_TRACE}")],
    mode: Annotated[
        str | None,
        typer.Option(help="car, bus, tram, bike or walk. Default: the device's, or car."),
    ] = None,
    weather: Annotated[str, typer.Option(help="clear, rain, snow or fog.")] = "clear",
    with_erased: WithErasedOption = False,
    as_json: JsonOption = False,
) -> None:
    """Match GPS traces to the map on this device, and store their legs. No fix is kept.

    A file that is refused does not stop the others. Giving one again stores nothing twice.
    """
    tallies = []
    with progress_shown("matching") as tell:
        how = parse_mode(mode) if mode else None, parse_weather(weather)
        for number, path in enumerate(traces, 1):
            tell(f"matching ride {number:,} of {len(traces):,}")
            tallies.append(tally := _sent(client, path, *how, with_erased))
            if tally.error:
                typer.echo(f"error: {tally.error}", err=True)
            elif not as_json:
                known = f", {tally.duplicates:,} were there already" if tally.duplicates else ""
                if tally.erased:
                    known += (
                        f", {tally.erased:,} left out since they were erased (see --with-erased)"
                    )
                typer.echo(
                    f"{tally.file}: {len(tally.legs):,} roads; {tally.stored:,} stored{known}"
                )
    if as_json:
        print_json(tallies)
    if any(tally.error for tally in tallies):
        raise typer.Exit(1)


def _sent(
    client: Client, path: Path, mode: Mode | None, weather: Weather, with_erased: bool
) -> Tally:
    try:
        done = client.ride(read_trace(path), mode, weather, with_erased=with_erased)
    except FileError as error:
        return Tally(path_text(path), error=str(error))
    except BadRequest as error:
        return Tally(path_text(path), error=str(FileError(path, None, str(error))))
    return Tally(
        path_text(path), done.stored, done.duplicates, done.journey, done.legs, erased=done.erased
    )


def match(
    map: Annotated[Path, typer.Argument(help="A map that was built from OpenStreetMap.")],
    trace: Annotated[Path, typer.Argument(help=_TRACE)],
    mode: Annotated[str, typer.Option(help="car, bus, tram, bike or walk.")] = "car",
    ids: Annotated[bool, typer.Option("--ids", help="Print the ids alone, for `trip`.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Print the roads that a GPS trace follows, with their times. It needs no node."""
    with errors_reported(), progress_shown("matching"):
        by, fixes = parse_mode(mode), read_trace(trace)
        zone = fixes[0].time.tzinfo
        clock = zone or dt.UTC
        timed = [
            (f.time.replace(tzinfo=f.time.tzinfo or clock).timestamp(), f.lat, f.lon) for f in fixes
        ]
        roads = Roads(open_map(map), by)
        if not (found := finished(match_ride(roads, timed, by))):
            raise FileError(trace, None, off_the_map(roads, timed, by))
    legs = []
    for road, enters_s, seconds, *_ in found:
        time = dt.datetime.fromtimestamp(enters_s, clock).replace(tzinfo=zone)
        legs.append(RideLeg(road.segment, time, seconds))
    if as_json:
        print_json({"legs": legs})
    elif ids:
        typer.echo(",".join(str(leg.segment) for leg in legs))
    else:
        typer.echo("\n".join(_in_words(leg) for leg in legs))


def _in_words(leg: RideLeg) -> str:
    took = "not timed" if leg.seconds is None else f"{leg.seconds:7.1f} s"
    return f"{leg.time:%H:%M:%S}  segment {leg.segment:<16} {took}"
