"""The checks outside pytest: fault schedules, triggers, failures, mutations and the models."""

import re
from typing import Final

from bench.gate.jobs import Job
from bench.mutations import read_table

SCHEDULES: Final = [
    (20000, 1600, ""),
    (22000, 400, "--most-boxes 40 --sleep"),
    (23000, 200, "--most-boxes 40 --sleep --routes"),
    (24000, 400, "--most-boxes 40 --deposit-s 0"),
    (25000, 80, "--most-boxes 12 --sick"),
    (26000, 60, "--most-boxes 8 --growth"),
]
"""Each range's first seed, count and options. None may break a promise, unless
tests/known/schedules.toml lists it under an open bug."""
FOR_A_MERGE: Final = range(20000, 20100)
_ONE_CORE: Final = ["--processes", "1"]


class Schedules(Job):
    def failures_in(self, output: str) -> list[str]:
        surprises = re.findall(r"^(\d[^:\n]*): (expected \[.*)$", output, re.M)
        again = [f"python -m bench.schedules {which}    # {how}" for which, how in surprises]
        return again or [self.name]


class Mutations(Job):
    def failures_in(self, output: str) -> list[str]:
        missed = re.findall(r"^(MISSED|STALE|NO PASSING STORY) +(.*)$", output, re.M)
        again = [f'python -m bench.mutations "{name}"    # {how}' for how, name in missed]
        return again or [self.name]


def schedules(within: range | None = None) -> list[Job]:
    """A job takes 4 s to start, so it plays several. A merge's are shorter, to end together."""
    jobs = list[Job]()
    for seed, count, options in SCHEDULES:
        end = seed + count
        while seed < end:
            size = min(2 if seed in FOR_A_MERGE else 10, end - seed)
            if within is None or seed in within:
                words = [str(seed), str(size), *options.split(), *_ONE_CORE]
                jobs.append(Schedules(["bench.schedules", *words]))
            seed += size
    return jobs


def triggers(small: bool) -> list[Job]:
    """The small city comes back from faults that the full one does not, but that one takes half
    an hour of a core."""
    from hivewise.lab.sim.plots import TRIGGERS  # takes seconds, which `make test` can spare

    return [Job(["bench.triggers", name, *["--small"] * small, *_ONE_CORE]) for name in TRIGGERS]


def failures() -> list[Job]:
    return [Job(["bench.failures", name]) for name in ("meltdown", "stale", "herding")]


def mutations() -> list[Job]:
    names = [mutation.name for mutation in read_table()]
    return [
        Mutations(["bench.mutations", *names[n : n + 10], *_ONE_CORE])
        for n in range(0, len(names), 10)
    ]


def spec() -> list[Job]:
    return [Job(["spec", *_ONE_CORE])]
