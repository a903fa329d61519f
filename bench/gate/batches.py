"""Divides the tests into batches, each of which is one run of pytest."""

import json
import shlex
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from statistics import fmean
from typing import Final, NamedTuple

from bench.gate.jobs import ROOT, Job, Kind, Outcome, slots

_OWN_ENTRY_S: Final = 1.0
"""A test that takes this long has a duration of its own. The rest share their file's mean."""
_UNTIMED_S, _UNTIMED_LONG_S = 0.3, 15.0
_UNCOMPILED: Final = 1.6
"""How many times as long a test takes on the source."""
_BATCHES_A_SLOT: Final = 6
_LEAST_BATCH_S: Final = 12.0
"""Starting pytest takes about 2 s."""


class Case(NamedTuple):
    id: str
    marks: list[str]
    shares_a_fixture: bool

    @property
    def file(self) -> str:
        return _file_of(self.id)

    def expected_s(self, durations: Mapping[str, float]) -> float:
        usual_s = _UNTIMED_LONG_S if "long" in self.marks else durations.get(self.file, _UNTIMED_S)
        return durations.get(self.id, usual_s)


def _file_of(test: str) -> str:
    return test.partition("::")[0]


@dataclass
class Pytest(Job):
    only: list[str] | None = None
    """Which tests of its files it must run. It fails if it leaves one out."""
    timed: bool = True
    found: list[Case] = field(default_factory=list)

    def run(self, folder: Path) -> Outcome:
        said = folder / "outcomes.json"
        words = [*self.words, "-q", "-pno:cacheprovider", "-pbench.gate.plugin"]
        words += [f"--outcomes={said}", f"--basetemp={folder / 'tmp'}"]
        if self.only is not None:
            (folder / "only.json").write_text(json.dumps(self.only))
            words.append(f"--only={folder / 'only.json'}")
        code, output = self.call(words, folder)
        again = " ".join([*map("=".join, self.env.items()), "python -m"])
        whole = f"{again} {shlex.join(self.words)}    # it ended with code {code}"
        if not said.exists():
            return Outcome([whole], {}, output)
        found, seconds, failed = json.loads(said.read_text()).values()
        self.found = [Case(*case) for case in found]
        failures = [f"{again} pytest {shlex.quote(test)}" for test in failed]
        if left_out := [test for test in self.only or () if test not in seconds]:
            failures.append(f"{whole}, and left out {len(left_out)}, such as {left_out[0]}")
        if code and not failures and (found or code != _NO_TESTS):
            failures.append(whole)
        return Outcome(failures, _entries(seconds) if self.timed else {}, output)


_NO_TESTS: Final = 5
"""pytest's exit code."""


def _entries(seconds: Mapping[str, float]) -> dict[str, float]:
    """Every test's own duration, and each file's mean of the short ones."""
    short = defaultdict[str, list[float]](list)
    for test, took_s in seconds.items():
        if took_s < _OWN_ENTRY_S:
            short[_file_of(test)].append(took_s)
    return {**seconds, **{file: fmean(each) for file, each in short.items()}}


def worth_keeping(name: str, took_s: float) -> bool:
    exists = name.startswith("python") or (ROOT / _file_of(name)).exists()
    return exists and ("::" not in name or took_s >= _OWN_ENTRY_S)


def listings(cores: int, marks: str) -> list[Pytest]:
    """Jobs that find every test between them. One alone would take a quarter of a minute."""
    paths = sorted(path.relative_to(ROOT) for path in ROOT.glob("tests/**/test_*.py"))
    files = [str(path) for path in paths if path.parts[1] != "installs"]
    size = -(-len(files) // min(cores, 16))
    words, env = ["pytest", "--collect-only", "-m", marks], {"HIVEWISE_BUILD": "source"}
    return [Pytest([*words, *files[n : n + size]], env=env) for n in range(0, len(files), size)]


def batches(
    cases: Iterable[Case], durations: Mapping[str, float], cores: int, uncompiled: bool = False
) -> Iterator[Pytest]:
    """A test runs compiled, unless it needs the source or `uncompiled` asks for that."""
    groups = defaultdict[tuple[Kind, str], list[Case]](list)
    totals_s = defaultdict[Kind, float](float)
    for case in cases:
        kind: Kind = "real" if "real_clock" in case.marks else "simulated"
        groups[kind, "source" if uncompiled or "source" in case.marks else "compiled"].append(case)
        totals_s[kind] += case.expected_s(durations)
    for (kind, build), group in groups.items():
        most_s = max(_LEAST_BATCH_S, totals_s[kind] / slots(kind, cores) / _BATCHES_A_SLOT)
        for batch in _packed(group, durations, most_s):
            words = ["pytest", *dict.fromkeys(case.file for case in batch)]
            expected_s = sum(case.expected_s(durations) for case in batch)
            expected_s *= _UNCOMPILED if uncompiled else 1
            only = [case.id for case in batch]
            yield Pytest(words, kind, expected_s, {"HIVEWISE_BUILD": build}, only, not uncompiled)


def _packed(
    cases: list[Case], durations: Mapping[str, float], most_s: float
) -> Iterator[list[Case]]:
    """Neighbours stay together, so that a batch loads few files and sets up a fixture once."""
    units = defaultdict[str, list[Case]](list)
    for case in cases:
        units[case.file if case.shares_a_fixture else case.id].append(case)
    batch, batch_s = list[Case](), 0.0
    for unit in units.values():
        unit_s = sum(case.expected_s(durations) for case in unit)
        if unit_s >= most_s:
            yield unit
            continue
        if batch_s + unit_s > most_s:
            yield batch
            batch, batch_s = [], 0.0
        batch, batch_s = batch + unit, batch_s + unit_s
    if batch:
        yield batch
