"""What a check found: how often each kind of fault occurred, with a few examples."""

from collections.abc import Callable, Sequence
from typing import Final, TypeAlias, TypedDict

import numpy as np

from hivewise.lab.check.lookup import Bools

EXAMPLES: Final = 3


class Finding(TypedDict):
    count: int
    examples: list[str]


Findings: TypeAlias = dict[str, Finding]


def found(faulty: Bools, describe: Callable[[int], str]) -> Finding:
    rows = np.flatnonzero(faulty)
    return Finding(count=len(rows), examples=[describe(row) for row in rows[:EXAMPLES].tolist()])


def listed(faults: Sequence[str]) -> Finding:
    return Finding(count=len(faults), examples=list(faults[:EXAMPLES]))
