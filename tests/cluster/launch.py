"""Small worlds, and the command run as a user would run it."""

import csv
import os
import signal
import subprocess
import sys
import time
import warnings
from contextlib import contextmanager, suppress
from dataclasses import replace
from pathlib import Path

from hivewise.lab.check import check_run
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import Event, write_world
from hivewise.lab.world.generate import generate
from tests.witness import seconds_of

HIVEWISE = str(Path(sys.executable).with_name("hivewise"))


def small_world(folder, *, devices=12, fog=3, seconds=5, rate=50, events=(), alter=None):
    world = generate("rush-hour", devices, rate, seconds, fog=fog, segments=400)
    events = [Event(at_s, action, tuple(names.split())) for at_s, action, names in events]
    world = replace(world, events=events)
    world = alter(world) if alter else world
    write_world(world, folder)
    return world


def hivewise(*arguments):
    return subprocess.run([HIVEWISE, *map(str, arguments)], capture_output=True, text=True)


@contextmanager
def background(*arguments, home):
    """`home` keeps the notices of running nodes away from the user's own."""
    command, env = [HIVEWISE, *map(str, arguments)], os.environ | {"XDG_STATE_HOME": str(home)}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=env) as process:
        try:
            yield process
        finally:
            process.kill()


def family(pid):
    """A process and all that descend from it."""
    listing = subprocess.check_output(["ps", "-A", "-o", "pid=,ppid="], text=True)
    pairs, members = [tuple(map(int, line.split())) for line in listing.splitlines()], [pid]
    for member in members:
        members += [child for child, parent in pairs if parent == member]
    return members


def alive(pid):
    state = subprocess.run(["ps", "-o", "stat=", "-p", str(pid)], capture_output=True, text=True)
    return state.stdout.strip()[:1] not in ("", "Z")


def signal_each(pids, signum):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signum)


@contextmanager
def frozen(pids):
    signal_each(pids, signal.SIGSTOP)
    try:
        yield
    finally:
        signal_each(pids, signal.SIGCONT)


def rows(path):
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def eventually(condition, within_s=60):
    give_up = time.monotonic() + within_s
    while not (result := condition()):
        assert time.monotonic() < give_up, "it never happened"
        time.sleep(0.05)
    return result


def simulated(world, run):
    """The report on a world by the simulator's clock, where no stall excuses anything."""
    simulate(world, run)
    report = check_run(run)
    assert not any(report["violations"].values()), report["promises"]
    return report


def is_poor_only_in(stalls, report):
    """While a packed run's hubs are stalled, the only answers are the askers' own."""
    if not stalls:
        return False
    stalled, each = seconds_of(report, stalls), report["per_second"]
    seconds = enumerate(zip(each["answered"], each["low_answer_share"], strict=True))
    rest = [counts for second, counts in seconds if second not in stalled]
    return all(low_share <= 0.1 for answered, low_share in rest if answered >= 30)


def broken_promises(report, stalls=()):
    """A late reply counts too, unless a stall of its own app held it up by all of its lateness.

    No timer can fire in a process that does not run. That is bug 87, and is reported as a warning.
    So are late starts and offers, which depend on the machine's load. The simulator judges those.
    `stalls` are those of the machine, as a witness saw them or the test made them.
    """
    if stalled := report["late"]["stalled"]:
        warnings.warn(f"known issue, a stalled process: {stalled} late replies", stacklevel=2)
    timed = ["late_ready", "late_offer"] + ["poor_stable_period"] * is_poor_only_in(stalls, report)
    for kind in timed:
        if examples := report["promises"]["quality"].get(kind, {}).get("examples"):
            warnings.warn(f"{kind} on real processes: {examples}", stacklevel=2)
    timed += ["late"] * (not report["late"]["not_stalled"])
    return {
        f"{promise}.{kind}": finding["examples"]
        for promise, findings in report["promises"].items()
        for kind, finding in findings.items()
        if finding["count"] and kind not in timed
    }
