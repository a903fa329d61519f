"""Times every interface, beside other releases.  python -m bench.interfaces [--beside FOLDER...]

Each FOLDER is a checkout with a compiled `.venv`: 0.5.0 is commit 43d7d4b, and 0.6.0 is 8358577.
The releases take turns. `probe.py` has the method, and the hub is timed by each release's own
`bench.hub`. A cell has the median wait for one call, then the processor time of the app and of its
node. A command's own processor time is left out. Linux only.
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
        for name, release in zip(names, releases, strict=True):
            print(f"{name}: {run(release, '-m', 'bench.hub')[-1]}", flush=True)


if __name__ == "__main__":
    main()
