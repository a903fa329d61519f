"""Whether some experts' offers give a reply's consensus. No reply says whose were pooled."""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from itertools import combinations
from typing import Final, NamedTuple

from hivewise.model.citymap import Segment
from hivewise.model.consensus import weigh
from hivewise.model.estimate import Estimate

OPINIONS: Final = 3
_TRIED: Final = 24
"""Only so many of the most confident offers are tried. A keeper seldom pools any other."""


class Said(NamedTuple):
    road: Segment
    answer: Estimate
    pooled: tuple[float, ...] | None
    """The consensus's `seconds`, `low_s`, `high_s` and `experts`. A nearby answer shows none."""
    disputed: bool
    heard: Estimate | None = None
    """An opinion that must be among those weighed."""


def can_give(said: Said, others: Iterable[Estimate]) -> bool:
    copies = Counter(others)
    ranked = sorted((one for one in copies for _ in range(min(copies[one], OPINIONS))), key=_rank)
    return _can_give(said, tuple(ranked[:_TRIED]))


def _rank(one: Estimate) -> tuple[float, ...]:
    return -one.confidence, one.seconds, one.low_s, one.high_s, one.entropy, one.count


@lru_cache(maxsize=4096)
def _can_give(said: Said, ranked: Sequence[Estimate]) -> bool:
    for panel in _panels(said, ranked):
        if said.heard in ranked and said.heard not in panel[1:]:
            continue
        pooled, _, disputed = weigh(panel, None, said.road)
        figures = pooled.seconds, pooled.low_s, pooled.high_s, pooled.experts
        if disputed == said.disputed and said.pooled in (None, figures):
            return True
    return False


def _panels(said: Said, ranked: Sequence[Estimate]) -> Iterator[list[Estimate]]:
    """The likeliest first. The answer leads, unless it has outvoted another that did."""
    yield [said.answer]
    for last, one in enumerate(ranked):
        for size in range(OPINIONS):
            for before in combinations(ranked[:last], size):
                others = [*before, one]
                yield [said.answer, *others]
                for n, first in enumerate(others) if said.disputed else ():
                    yield [first, *sorted([said.answer, *others[:n], *others[n + 1 :]], key=_rank)]
