"""One line of JSON for each run of a comparison: its figures, and how they changed over time."""

from collections.abc import Iterable
from itertools import takewhile
from pathlib import Path
from typing import Final

import msgspec

RESULTS: Final = Path(__file__).parents[1] / "results" / "compare.jsonl"
SIMULATED: Final = RESULTS.with_stem("compare-simulated")
FORMAT: Final = 1
BANDS: Final = (0, 1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768)
"""The least degree of each band."""
PROBE_EVERY_S: Final = 10
HOLDS: Final = 0.95
"""The good share at which a design counts as carrying a rate."""


class Result(msgspec.Struct, omit_defaults=True):
    format: int
    design: str
    scenario: str
    rate: int
    devices: int
    seconds: int
    seed: int
    cpus: int
    good: float
    """Of the questions that the fleet can answer, sleeping phones included."""
    worst_5s: float
    p50_ms: int
    p99_ms: int
    load_ratio: float
    """The most that a node served in one second, over its capacity."""
    busiest: int
    """The most that a node served in one second."""
    top1: float
    """The busiest 1% of the nodes' share of all queries served."""
    cores: float
    """Used by the nodes and the load generators, and by a centre if there is one."""
    fog_capacity: int = 0
    """What every fog box declared, unless it was the scenario's own figure."""
    other_cores: float = 0.0
    """Used meanwhile by everything else on the machine."""
    settled_s: float = 0.0
    misses: dict[str, int] = {}
    """The commonest kinds."""
    broken: list[str] = []
    step_s: int = 0
    shares: list[int] = []
    """The good share in each `step_s`, in thousandths."""
    wrong: list[int] = []
    """The share of wrong entries in use, in thousandths, every `PROBE_EVERY_S`."""
    frozen: list[int] = []
    """The same for tables frozen at the start."""
    degrees: list[tuple[int, int, int, int]] = []
    """For each band of degree: its least degree, its nodes, their mean and highest mean load."""

    @property
    def key(self) -> tuple[int, str, str, int, int]:
        return self.devices, self.scenario, self.design, self.fog_capacity, self.rate


def read_results(path: Path) -> list[Result]:
    """Of two lines for the same run, the later counts, so lines from elsewhere can be appended."""
    lines = msgspec.json.Decoder(Result).decode_lines(path.read_bytes()) if path.exists() else []
    return sorted({result.key: result for result in lines}.values(), key=lambda r: r.key)


def store(result: Result, path: Path) -> None:
    """Replaces the earlier result of the same run, and keeps all others."""
    results = {old.key: old for old in read_results(path)} | {result.key: result}
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(msgspec.json.Encoder().encode_lines([results[k] for k in sorted(results)]))


def highest_rate(ladder: Iterable[Result]) -> int | None:
    """The highest rate that holds, as do all that were measured below it."""
    held = takewhile(lambda result: result.good >= HOLDS, sorted(ladder, key=lambda r: r.rate))
    return max((result.rate for result in held), default=None)
