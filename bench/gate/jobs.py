"""Runs commands on a number of cores, the longest first, and goes on after a failure."""

import os
import shlex
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from math import inf
from pathlib import Path
from typing import Final, Literal, NamedTuple

ROOT: Final = Path(__file__).parents[2]
MOST_REAL: Final = 12
"""Jobs on the real clock at a time. Each starts nodes of its own, which must not be starved."""

Kind = Literal["real", "simulated", "install"]


class Outcome(NamedTuple):
    failures: list[str]
    """For each, the command that repeats it."""
    durations: dict[str, float]
    output: str


@dataclass
class Job:
    words: list[str]
    """What follows `python -m`."""
    kind: Kind = "simulated"
    expected_s: float = inf
    """A job that was never timed goes first, where it cannot hold up the end."""
    env: dict[str, str] = field(default_factory=dict)

    @property
    def name(self) -> str:
        return shlex.join(["python", "-m", *self.words])

    def run(self, folder: Path) -> Outcome:
        began = time.monotonic()
        code, output = self.call(self.words, folder)
        failures = self.failures_in(output) if code else []
        return Outcome(failures, {self.name: time.monotonic() - began}, output)

    def failures_in(self, output: str) -> list[str]:
        return [self.name]

    def call(self, words: list[str], folder: Path) -> tuple[int, str]:
        # A simulation gives the same result however slowly it runs, so it yields to real nodes.
        nice = ["nice"] * (self.kind == "simulated")
        # A pipe would stay open for as long as any stray node lived.
        with (folder / "log").open("w+", errors="replace") as log:
            code = subprocess.call(
                [*nice, sys.executable, "-m", *words],
                cwd=ROOT,
                env=os.environ | self.env,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )
            log.seek(0)
            return code, log.read()


def slots(kind: Kind, cores: int) -> int:
    """Tests on the real clock spend about a third of their time waiting."""
    return min(MOST_REAL, cores + 1) if kind == "real" else cores


def next_job(waiting: Sequence[Job], running: Sequence[Job], cores: int) -> Job | None:
    """Jobs on the real clock go first. Each has two cores, and together they have at least half.

    An install compiles on every core, so it waits until they have ended.
    """
    real = sum(job.kind == "real" for job in running)
    choices = [job for job in waiting if job.kind == "real"]
    if not choices or real >= slots("real", cores):
        spare = min(cores // 2, cores - 2 * real) if real else cores
        allowed = ("simulated",) if real else ("simulated", "install")
        choices = [job for job in waiting if job.kind in allowed and len(running) - real < spare]
    return max(choices, key=lambda job: job.expected_s, default=None)


def run_all(jobs: Sequence[Job], cores: int, scratch: Path) -> Iterator[tuple[Job, Path, Outcome]]:
    """Yields each job as it ends, with a folder of its own under `scratch`."""
    waiting, running = list(jobs), dict[Future[Outcome], tuple[Job, Path]]()
    with ThreadPoolExecutor(cores + MOST_REAL) as pool:
        while waiting or running:
            while job := next_job(waiting, [job for job, _ in running.values()], cores):
                waiting = [other for other in waiting if other is not job]
                (folder := scratch / str(len(waiting))).mkdir(parents=True)
                running[pool.submit(job.run, folder)] = job, folder
            for ended in wait(running, return_when=FIRST_COMPLETED).done:
                yield *running.pop(ended), ended.result()
