"""How far matched routes are from true ones, and how fast they are found.

    python -m bench.rides.matching FOLDER [--held-out]

The folder has, for each track, NN.osm.pbf, NN.csv.gz (time,lat,lon) and NN.truth.csv, whose column
`way` lists the ways driven, negative against their direction. The mismatch is Newson and Krumm's:
metres added plus metres missed, over true metres. The first and last true ways are left out, and so
is a way on which a route turns round. Speed is in processor time, with reading the map's tiles.
The matcher's prices were chosen without every third track, which `--held-out` takes alone.
"""

import argparse
import csv
import time
from collections import Counter
from itertools import groupby, pairwise
from pathlib import Path
from tempfile import TemporaryDirectory

import osmium

from hivewise import read_trace
from hivewise.maps.mapfile import write_map
from hivewise.maps.osm import read_extract
from hivewise.matching.course import finished
from hivewise.matching.rides import Timed, match_ride
from hivewise.matching.roads import Roads
from hivewise.model.lines import between_m

INTERVALS_S = (1, 10, 30)


def thinned(fixes: list[Timed], every_s: int) -> list[Timed]:
    kept = fixes[:1]
    for fix in fixes[1:-1]:
        if every_s == 1 or fix[0] - kept[-1][0] >= every_s - 0.5:
            kept.append(fix)
    return kept + fixes[-1:]


def lengths_of(extract: Path) -> dict[int, float]:
    return {
        way.id: sum(between_m(*pair) for pair in pairwise([(n.lon, n.lat) for n in way.nodes]))
        for way in osmium.FileProcessor(extract).with_locations()
        if way.is_way()
    }


def metres(route: list[int], truth: list[int], lengths: dict[int, float]) -> Counter[int]:
    driven = Counter[int]()
    for way, run in groupby(route, abs):
        if (passes := list(run))[0] == passes[-1] and way not in (abs(truth[0]), abs(truth[-1])):
            driven[passes[0]] += lengths[way]
    return driven


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--held-out", action="store_true")
    options = parser.parse_args()
    truths = sorted(options.folder.glob("*.truth.csv"))
    totals = {every_s: Counter[str]() for every_s in INTERVALS_S}
    for path in truths[2::3] if options.held_out else truths:
        stem = str(path).removesuffix(".truth.csv")
        truth = [int(row["way"]) for row in csv.DictReader(path.read_text().splitlines())]
        lengths = lengths_of(extract := Path(f"{stem}.osm.pbf"))
        track = [(fix.time.timestamp(), fix.lat, fix.lon) for fix in read_trace(f"{stem}.csv.gz")]
        with TemporaryDirectory() as folder:
            city = write_map(read_extract(extract), Path(folder, "map"))
        for every_s, total in totals.items():
            fixes, began = thinned(track, every_s), time.process_time()
            legs = finished(match_ride(Roads(city, "car"), fixes, "car"))
            total.update(seconds=time.process_time() - began, fixes=len(fixes), tracks=1)
            route = [way for leg in legs for way in city.lines[leg.road.segment].ways()]
            got, true = metres(route, truth, lengths), metres(truth, truth, lengths)
            wrong = (got - true).total() + (true - got).total()
            total.update(wrong=wrong, true=true.total(), poor=wrong > 0.05 * true.total())
            total.update(legs=len(legs), timed=sum(leg.seconds is not None for leg in legs))
    for every_s, total in totals.items():
        print(
            f"every {every_s:2} s: mismatch {total['wrong'] / total['true']:.2%},"
            f" over 5% on {total['poor']} of {total['tracks']} tracks,"
            f" {total['timed'] / total['legs']:.1%} of legs timed,"
            f" {total['fixes'] / total['seconds']:,.0f} fixes a second"
        )


if __name__ == "__main__":
    main()
