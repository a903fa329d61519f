"""Real buses through `map build`, `feed` and a real box, and then a held-out day's arrivals.

    python -m bench.rides.buses FOLDER --learn 2016-11-24 2016-11-25 2016-11-26 --ask 2016-11-27

FOLDER has schedule.csv, stops.csv and each day's CSV of positions from CapMetrics (Austin, MIT
licence). They are first written as GTFS and GTFS-Realtime. A ride goes from one fix to the first
that is 15 stops further on, so its true time needs no interpolation.
"""

import argparse
import csv
import datetime as dt
import subprocess
import sys
import time
from bisect import bisect
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from statistics import fmean, median
from tempfile import TemporaryDirectory

from google.transit.gtfs_realtime_pb2 import FeedMessage

from hivewise import BlockingClient
from hivewise.links.authority import Authority
from hivewise.maps.sources import open_map
from hivewise.node.config import Config, write_config
from hivewise.transit.arrivals import Board
from hivewise.transit.courses import Courses, Run
from hivewise.transit.gtfs import read_gtfs
from hivewise.transit.positions import Position
from hivewise.transit.timing import GAP_S

ZONE = "America/Chicago"
STOPS_A_RIDE = 15


def encoded(at_s: int, positions: Iterable[Position]) -> bytes:
    message = FeedMessage(header={"gtfs_realtime_version": "2.0", "timestamp": at_s})
    for number, one in enumerate(positions):
        vehicle = message.entity.add(id=str(number)).vehicle
        vehicle.vehicle.id, vehicle.trip.trip_id = one.vehicle, one.trip
        vehicle.position.longitude, vehicle.position.latitude = one.place
        vehicle.timestamp = one.at_s * one.is_dated
    return message.SerializeToString()


def rows_of(path: Path) -> Iterator[dict[str, str]]:
    with path.open() as file:
        yield from csv.DictReader(file)


def write_gtfs(source: Path, out: Path) -> None:
    calls = defaultdict(set)
    for row in rows_of(source / "schedule.csv"):
        calls[row["trip_id"]].add((row["arrival_time"].zfill(8), row["stop_id"]))
    times = [f"{id},{n},{s},{t}" for id in calls for n, (t, s) in enumerate(sorted(calls[id]))]
    out.mkdir()
    for name, lines in {
        "agency": ["agency_timezone", ZONE],
        "routes": ["route_id,route_type", "bus,3"],
        "trips": ["trip_id,route_id", *[f"{id},bus" for id in calls]],
        "stop_times": ["trip_id,stop_sequence,stop_id,arrival_time", *times],
        "stops": (source / "stops.csv").read_text().splitlines(),
    }.items():
        (out / f"{name}.txt").write_text("\n".join([*lines, ""]))


def positions_of(path: Path) -> list[Position]:
    return sorted({
        Position(
            row["vehicle_id"], row["trip_id"],
            int(dt.datetime.fromisoformat(row["timestamp"]).timestamp()),
            (float(row["longitude"]), float(row["latitude"])), True,
        )
        for row in rows_of(path)
    })  # fmt: skip


def along(run: Run, fix: Position, was_late_s: float) -> float | None:
    """Apart from the product's way to place a fix, so that a change to that moves no ride."""
    costs = [
        ((off_m / 30) ** 2 + ((run.late_s(along_m, fix.at_s) - was_late_s) / 600) ** 2, along_m)
        for off_m, along_m in run.course.trace.passes(fix.place)
        if off_m <= 100
    ]
    return min(costs)[1] if costs else None


def rides(
    courses: Courses, day: list[Position]
) -> Iterator[tuple[Position, Run, float, float, int]]:
    """Each one's first fix, from where to where it goes, and when it is there."""
    tracks = defaultdict(list)
    for fix in day:
        tracks[fix.vehicle, fix.trip].append(fix)
    for (_, trip), fixes in tracks.items():
        run, start, last, late_s = courses.run_of(trip), None, (-1.0, 0), 0.0
        for fix in fixes if run else ():
            along_m, stops_m = along(run, fix, late_s), run.course.stops_m
            if along_m is None or len(stops_m) < 5 or not stops_m[2] < along_m < stops_m[-3]:
                continue
            if start is None or along_m < last[0] - 100 or fix.at_s > last[1] + GAP_S:
                start = fix, along_m
            elif bisect(stops_m, along_m) >= bisect(stops_m, start[1]) + STOPS_A_RIDE:
                yield start[0], run, start[1], along_m, fix.at_s
                start = fix, along_m
            last, late_s = (along_m, fix.at_s), run.late_s(along_m, fix.at_s)


def hivewise(*words: object) -> None:
    began = time.monotonic()
    subprocess.run([sys.executable, "-m", "hivewise", *map(str, words)], check=True)
    print(f"  {words[0]}: {time.monotonic() - began:.1f} s", flush=True)


def judge(client: BlockingClient, courses: Courses, day: list[Position]) -> None:
    board, errors, inside = Board(client, courses, "clear"), defaultdict(list), list[bool]()
    for fix, run, from_m, to_m, there_s in rides(courses, day):
        one, took_s = board.predict(fix, run, from_m, to_m), there_s - fix.at_s
        errors["Hivewise"].append((one.time.timestamp() - there_s) / took_s)
        errors["timetable"].append((run.due_s(to_m) - run.due_s(from_m)) / took_s - 1)
        inside.append(one.earliest.timestamp() <= there_s <= one.latest.timestamp())
    for name, its in errors.items():
        mean, usual = fmean(map(abs, its)), median(map(abs, its))
        print(f"{name}: mean error {mean:.1%}, median {usual:.1%}, bias {median(its):+.1%}")
    print(f"{len(inside):,} rides, of which {fmean(inside):.1%} are within the 80% interval")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("folder", type=Path)
    parser.add_argument("--learn", nargs="+", required=True)
    parser.add_argument("--ask", type=dt.date.fromisoformat, required=True)
    parser.add_argument("--holidays", type=dt.date.fromisoformat, nargs="*", default=[])
    options = parser.parse_args()
    with TemporaryDirectory() as scratch:
        at, minutes = Path(scratch), defaultdict(list)
        write_gtfs(options.folder, at / "gtfs")
        for day in options.learn:
            for fix in positions_of(options.folder / f"{day}.csv"):
                minutes[fix.at_s // 60 * 60 + 60].append(fix)
        (at / "feed").mkdir()
        for at_s, fixes in minutes.items():
            (at / f"feed/{at_s}.pb").write_bytes(encoded(at_s, fixes))
        hivewise("map", "build", at / "gtfs", "--out", at / "map")
        Authority.create(at / "ca").provision("box", at / "box", role="fog")
        config = Config(
            map=at / "map", time_zone=ZONE, seeds=(), credentials=at / "box", data=at / "data",
            kind="fog", bind="127.0.0.1:0", today=options.ask, holidays=tuple(options.holidays),
        )  # fmt: skip
        write_config(config, toml := at / "box.toml")
        with subprocess.Popen([sys.executable, "-m", "hivewise", "node", "--config", toml]) as box:
            try:
                hivewise("wait", "--ready", "--config", toml)
                hivewise("init", "--config", toml)
                hivewise("feed", at / "feed", "--gtfs", at / "gtfs", "--config", toml)
                hivewise("wait", "--config", toml)
                time.sleep(10)  # until all that it has published is on offer
                courses = Courses(read_gtfs(at / "gtfs"), open_map(at / "map"))
                with BlockingClient.from_config(toml) as client:
                    judge(client, courses, positions_of(options.folder / f"{options.ask}.csv"))
            finally:
                box.terminate()


if __name__ == "__main__":
    main()
