"""Times every interface, beside other releases.  python -m bench.interfaces [--beside FOLDER...]

Each FOLDER is a checkout with a compiled `.venv`: 0.5.0 is commit 43d7d4b, and 0.6.0 is 8358577.
The releases take turns. `probe.py` has the method, and `bench.hub` times the hubs beside C, Valkey
and NATS. A cell has the median wait for one call, then the processor time of the app and of its
node. A command's own processor time is left out. Linux only, and the hub's part needs 16 cores.
"""

import argparse
import json
import os
import subprocess
from collections import defaultdict
from pathlib import Path
from statistics import median

PROBE = Path(__file__).with_name("probe.py")
PARTS = ["ask", "observe", "hub"]
HUB = """--seconds 2 --lease-ms 1000 --crowds 14 --flat-out
    --rates 5000 10000 15000 20000 30000 40000 50000 60000 80000
    --legs 50000 75000 100000 150000 200000 250000 300000 350000 450000"""


def run(release, *arguments):
    environment = os.environ | {"HIVEWISE_BUILD": "compiled", "PYTHONDONTWRITEBYTECODE": ""}
    command = [release / ".venv/bin/python", *arguments]
    return subprocess.check_output(command, cwd=release, env=environment, text=True).splitlines()


def cell(runs):
    wait_s, app_s, node_s, answered = map(median, zip(*runs, strict=True))
    scale, unit = (1e6, "µs") if wait_s < 0.001 else (1e3, "ms") if wait_s < 1 else (1, "s")
    wait, app, node = (f"{float(f'{s * scale:.3g}'):g}" for s in (wait_s, app_s, node_s))
    return f"{wait} {unit} ({app} + {node})" + (f", {answered:.1%} answered" * (answered < 1))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--beside", type=Path, nargs="+", default=[], metavar="FOLDER")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=PARTS)
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    releases = [*(folder.absolute() for folder in options.beside), PROBE.parents[2]]
    about = (
        "import hivewise as h; print(h.__version__ + ', not compiled' * (not h._build.compiled))"
    )
    names = [run(release, "-c", about)[0] for release in releases]
    figures = defaultdict(lambda: defaultdict(list))
    for release in releases * options.rounds if options.parts != ["hub"] else ():
        for measure, *values in map(json.loads, run(release, PROBE, *options.parts)):
            figures[measure][release].append(values)
    print("| Measure |", " | ".join(names), "|\n| --- |" + " ---: |" * len(names))
    for measure, row in figures.items():
        print(f"| {measure} |", " | ".join(cell(row[release]) for release in releases), "|")
    if "hub" in options.parts:
        beside = ["--beside", *releases[:-1]] if options.beside else []
        print(*run(releases[-1], "-m", "bench.hub", *HUB.split(), *beside), sep="\n")


if __name__ == "__main__":
    main()
