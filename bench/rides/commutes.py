"""Writes trips for `bench.rides.predicting`: morning commutes that SUMO drives on a real map.

    python -m bench.rides.commutes EXTRACT TRIPS.csv.gz [--sumo FOLDER]

It needs SUMO's programs (pip install eclipse-sumo), which read the extract by their own rules and
time its lights. Drivers differ in pace, and meet each other. Fixes have a drifting error of 5 m.
Each simulated hour becomes 08:00 to 09:00 UTC of another weekday.
"""

import argparse
import csv
import datetime as dt
import gzip
import json
import math
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from random import Random
from tempfile import TemporaryDirectory
from xml.etree import ElementTree

import osmium

from hivewise.model.lines import DEGREE_M, Point

FIRST_MONDAY = dt.datetime(2027, 1, 4, 8, tzinfo=dt.UTC)
ERROR_M, DRIFT = 5, 0.8


def pairs_of(net: Path, count: int, random: Random) -> Iterator[tuple[str, str]]:
    homes = {
        edge.get("id"): [float(c) for c in edge[0].get("shape").split()[0].split(",")[:2]]
        for edge in ElementTree.parse(net).iter("edge")
        if edge.get("type") == "highway.residential"
    }
    while count:
        one, other = random.sample(sorted(homes), 2)
        if 2000 < math.dist(homes[one], homes[other]) < 6000:
            count -= 1
            yield one, other


def driven(options: argparse.Namespace, folder: Path, random: Random) -> Path:
    def run(program: str, arguments: str) -> None:
        quiet = "--xml-validation never --no-warnings"
        command = [options.sumo / program, *arguments.split(), *quiet.split()]
        subprocess.run(command, cwd=folder, check=True, stdout=subprocess.DEVNULL)

    with osmium.SimpleWriter(folder / "city.osm") as writer:
        for item in osmium.FileProcessor(options.extract):
            writer.add(item)
    run(
        "netconvert",
        "--osm-files city.osm -o net.xml --keep-edges.by-vclass passenger --geometry.remove"
        " --junctions.join --tls.guess-signals --tls.discard-simple --tls.join",
    )
    pairs = enumerate(pairs_of(folder / "net.xml", options.routes, random))
    wanted = "".join(f'<trip id="{n}" depart="0" from="{a}" to="{b}"/>' for n, (a, b) in pairs)
    (folder / "wanted.xml").write_text(f"<routes>{wanted}</routes>")
    run("duarouter", "-n net.xml -r wanted.xml -o routes.xml --ignore-errors")
    routes = [
        route.get("edges") for route in ElementTree.parse(folder / "routes.xml").iter("route")
    ]
    departures = sorted(random.randrange(3600 * options.days) for _ in range(options.trips))
    cars = "".join(
        f'<vehicle id="{n}" depart="{at}"><route edges="{random.choice(routes)}"/></vehicle>'
        for n, at in enumerate(departures)
    )
    (folder / "cars.xml").write_text(f"<routes>{cars}</routes>")
    run(
        "sumo",
        "-n net.xml -r cars.xml --fcd-output fixes.xml --fcd-output.geo --fcd-output.attributes x,y"
        f" --device.fcd.period {options.every_s} --ignore-junction-blocker 20",
    )
    return folder / "fixes.xml"


def noisy(points: list[Point], random: Random) -> Iterator[Point]:
    east = north = 0.0
    step = ERROR_M * math.sqrt(1 - DRIFT**2) / DEGREE_M
    for lon, lat in points:
        east, north = (DRIFT * error + random.gauss(0, step) for error in (east, north))
        yield round(lon + east / math.cos(math.radians(lat)), 6), round(lat + north, 6)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("extract", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--sumo", type=Path, default=Path(), help="the folder of its programs")
    for name, default in {"routes": 40, "trips": 2500, "days": 10, "every-s": 5, "seed": 1}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    random, starts, traces = Random(options.seed), {}, defaultdict(list)
    with TemporaryDirectory() as folder:
        for _, step in ElementTree.iterparse(driven(options, Path(folder), random)):
            if step.tag == "timestep":
                for car in step:
                    starts.setdefault(car.get("id"), float(step.get("time")))
                    traces[car.get("id")].append((float(car.get("x")), float(car.get("y"))))
                step.clear()
    with gzip.open(options.out, "wt", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["TIMESTAMP", "EVERY_S", "POLYLINE"])
        for car, points in traces.items():
            day, second = divmod(starts[car], 3600)
            start = FIRST_MONDAY + dt.timedelta(day + day // 5 * 2, second)
            line = json.dumps(list(noisy(points, random)))
            writer.writerow([int(start.timestamp()), options.every_s, line])


if __name__ == "__main__":
    main()
