"""An idle process that notes when the machine stalls. Only such a stall may excuse a test.

A run's own processes cannot tell a stall of the machine from one that their own work causes.
"""

import os
import subprocess
import sys
import threading
import time
import warnings
from contextlib import contextmanager, suppress
from itertools import pairwise
from math import ceil, floor
from operator import sub

STALL_S = 0.3
MOST_EXCUSED = 1 / 5
_LOOK_S = 0.05


class Witness:
    def __init__(self, folder, pid):
        self.folder, self.pid = folder, pid

    def stalls(self, from_s=0.0):
        """Each one's start and end, in Unix time."""
        found, now = [], time.time()
        for path in self.folder.iterdir():
            while True:  # it may be in a stall still
                looks = [float(line) for line in path.read_text().split("\n")[:-1]]
                if looks and looks[-1] > now:
                    break
                assert time.time() < now + 60, "the witness has died"
                time.sleep(_LOOK_S)
            found += [(a, b) for a, b in pairwise(looks) if b - a >= STALL_S and b > from_s]
        return found

    def stalled_seconds(self, report):
        return seconds_of(report, self.stalls())

    def excused(self, report, seconds=slice(None)):
        """The share of these seconds' answerable questions that were missed in a stall."""
        answerable, good = (report["per_second"][name] for name in ("answerable", "good"))
        missed = list(map(sub, answerable, good))
        stalled = self.stalled_seconds(report).intersection(range(len(missed))[seconds])
        share = sum(missed[second] for second in stalled) / sum(answerable[seconds])
        assert share <= MOST_EXCUSED, f"{share:.0%} were missed while the machine stalled"
        if share:
            warnings.warn(f"the machine stalled: misses of {share:.1%} are excused", stacklevel=2)
        return share

    def once_more_if_stalled(self, attempt):
        """For a question with the default deadline, which no node can meet through a stall."""
        began = time.time()
        try:
            return attempt()
        except AssertionError:
            if not self.stalls(began):
                raise
        warnings.warn("the machine stalled, so a question is asked again", stacklevel=2)
        return attempt()


def seconds_of(report, stalls):
    """The run's seconds whose questions met one of these stalls."""
    zero = report["run"]["extra"]["zero_unix_s"]
    return {s for a, b in stalls for s in range(floor(a - zero - 0.4), ceil(b - zero + 0.5))}


@contextmanager
def watching(folder):
    command = [sys.executable, "-I", __file__, folder]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        process.stdout.readline()
        yield Witness(folder, process.pid)


def _look(core, path, begun):
    with suppress(AttributeError):  # only Linux has it
        os.sched_setaffinity(0, [core])
    with open(path, "w") as file:
        print(time.time(), file=file, flush=True)
        begun.release()
        while True:
            time.sleep(_LOOK_S)
            print(time.time(), file=file, flush=True)


if __name__ == "__main__":
    # A host may stop one core of a virtual machine, so each has a thread.
    begun = threading.Semaphore(0)
    for core in os.sched_getaffinity(0) if sys.platform == "linux" else [0]:
        path = f"{sys.argv[1]}/{core}"
        threading.Thread(target=_look, args=(core, path, begun), daemon=True).start()
        begun.acquire()
    print(flush=True)
    sys.stdin.read()
