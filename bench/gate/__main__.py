"""Runs tests and fault checks in one queue, the longest first, and lists all that failed.

python -m bench.gate quick long some-schedules     # make check
python -m bench.gate schedules --cores 8
python -m bench.gate quick long -m real_clock

It needs the compiled build, which `make compiled` makes.
"""

import argparse
import json
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Final

from bench.gate import faults
from bench.gate.batches import Case, Pytest, batches, listings, worth_keeping
from bench.gate.jobs import ROOT, Job, run_all

DURATIONS: Final = ROOT / "bench/gate/durations.json"
"""They only decide the order, so one that is missing or wrong costs a little time at most."""
MEASURED: Final = ROOT / "build/durations.json"
"""What the runs in this clone have measured."""
PARTS: Final = {
    "quick": "the tests that are not long",
    "long": "the long tests",
    "uncompiled": "the quick tests again, as on a machine with no compiler",
    "redrawn": "the tests that use Hypothesis again, with other draws",
    "installs": "each way to install",
    "spec": "the models of the label rule",
    "mutations": "each regression story without its fix",
    "triggers": "a city that must come back from each trigger",
    "failures": "hub meltdown, stale tables and herding, each beside its control",
    "schedules": "all of CI's fault schedules",
    "some-schedules": "the first hundred of those",
}
_DRAWS: Final = 1, 2, 3
_PROGRESS_S: Final = 30
_SHOWN: Final = 20_000
"""Characters from the end of a failed job's output."""


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if sys.platform == "linux" else os.cpu_count() or 1


def read(path: Path) -> dict[str, float]:
    return json.loads(path.read_text()) if path.exists() else {}


def record(path: Path, measured: Mapping[str, float]) -> None:
    path.parent.mkdir(exist_ok=True)
    path.write_text(json.dumps(measured, indent=0, sort_keys=True) + "\n")


def jobs_of(parts: Sequence[str], cases: Sequence[Case], cores: int) -> list[Job]:
    durations = read(DURATIONS)
    jobs = [
        *(faults.schedules() if "schedules" in parts else ()),
        *(faults.schedules(faults.FOR_A_MERGE) if "some-schedules" in parts else ()),
        *(faults.triggers(small=usable_cores() < 8) if "triggers" in parts else ()),
        *(faults.failures() if "failures" in parts else ()),
        *(faults.mutations() if "mutations" in parts else ()),
        *(faults.spec() if "spec" in parts else ()),
        *[Job(["pytest", "-q", "-n", "2", "tests/installs"], "install")] * ("installs" in parts),
    ]
    for job in jobs:
        job.expected_s = durations.get(job.name, job.expected_s)
    once = [case for case in cases if ("long" if "long" in case.marks else "quick") in parts]
    jobs += batches(once, durations, cores)
    if "uncompiled" in parts:
        again = [case for case in cases if not {"long", "source"} & set(case.marks)]
        jobs += batches(again, durations, cores, uncompiled=True)
    for draw in _DRAWS if "redrawn" in parts else ():
        for job in batches([c for c in cases if "hypothesis" in c.marks], durations, cores):
            job.env["HIVEWISE_DRAW"] = str(draw)
            jobs.append(job)
    return jobs


def work(jobs: Sequence[Job], cores: int, scratch: Path, measured: dict[str, float]) -> list[str]:
    """Returns the commands that repeat the failures, whose files stay in `scratch`."""
    failures, began = list[str](), time.monotonic()
    said_at, real = began, sum(job.kind == "real" for job in jobs)
    for ended, (job, folder, outcome) in enumerate(run_all(jobs, cores, scratch), 1):
        failures += outcome.failures
        measured |= outcome.durations
        real -= job.kind == "real"
        if outcome.failures:
            print(outcome.output[-_SHOWN:], f"FAILED, with its files in {folder}:", sep="\n")
            print(*outcome.failures, sep="\n", flush=True)
        else:
            shutil.rmtree(folder, ignore_errors=True)
        if (now := time.monotonic()) - said_at > _PROGRESS_S or (job.kind == "real" and not real):
            said_at, left = now, f"{len(jobs) - ended} jobs left, {real} on the real clock"
            print(f"{now - began:5.0f} s: {left}; {len(failures)} failures", flush=True)
    return failures


def main() -> int:
    parser = argparse.ArgumentParser(
        prog="python -m bench.gate",
        description=__doc__,
        epilog="\n".join(f"{name:16}{what}" for name, what in PARTS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("parts", nargs="*", metavar="PART", help="see below")
    parser.add_argument("--cores", type=int, default=usable_cores(), help="by default, all")
    parser.add_argument("-m", dest="marks", default="", help="only such tests, as for pytest")
    parser.add_argument("--adopt", action="store_true", help="order by what was last measured")
    args = parser.parse_args()
    if args.adopt:
        known = (read(DURATIONS) | read(MEASURED)).items()
        record(DURATIONS, {k: round(s, 2 if s < 1 else 0) for k, s in known if worth_keeping(k, s)})
        return 0
    if not args.parts or set(args.parts) - PARTS.keys():
        parser.error(f"name some of {', '.join(PARTS)}")
    if args.cores < 1:
        parser.error("--cores takes 1 or more")

    # Tests start hundreds of processes, and without cached bytecode each would compile anew.
    os.environ.pop("PYTHONDONTWRITEBYTECODE", None)
    # The order of a set of strings is a draw like any other. Give another seed to try another.
    os.environ.setdefault("PYTHONHASHSEED", "0")
    scratch, began, measured = Path(tempfile.mkdtemp(prefix="gate-")), time.monotonic(), {}
    has_tests = {"quick", "long", "uncompiled", "redrawn"} & set(args.parts)
    lists = listings(args.cores, args.marks) if has_tests else []
    failures = work(lists, args.cores, scratch / "lists", {})
    jobs = jobs_of(args.parts, [case for one in lists for case in one.found], args.cores)
    if not jobs:
        failures.append("# nothing was chosen")
    tests = sum(len(job.only or ()) for job in jobs if isinstance(job, Pytest))
    others = sum(not isinstance(job, Pytest) for job in jobs)
    print(f"{tests} tests and {others} other jobs on {args.cores} cores", flush=True)
    failures += work(jobs, args.cores, scratch, measured)
    record(MEASURED, read(MEASURED) | measured)
    took = f"{time.monotonic() - began:.0f} s ({sum(os.times()[2:4]):.0f} s of processor time)"
    if failures:
        print(f"\n{len(failures)} FAILED, in {took}. To repeat them:", *sorted(failures), sep="\n")
    else:
        print(f"{tests} tests and {others} other jobs passed, in {took}")
        shutil.rmtree(scratch, ignore_errors=True)
    return int(bool(failures))


if __name__ == "__main__":
    sys.exit(main())
