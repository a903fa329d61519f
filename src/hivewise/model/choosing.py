"""Which of a context's experts are heard. Choosing by confidence would pick the lucky ones."""

from collections.abc import Sequence
from functools import lru_cache
from math import pow
from typing import Final

from hivewise.model.confidence import entropy_of, idle_of
from hivewise.model.estimate import EVERY_DAY, Estimate, Figures, Turn
from hivewise.model.posterior import HALF_LIFE_DAYS
from hivewise.model.recency import as_of
from hivewise.model.rounding import COUNTS, PERIOD_DAYS

MOST_POOLED: Final = 16
"""More would cut the error on the busiest roads by about a tenth of a point."""
_NEWEST: Final = 4
"""Places for those who drove the road last, however few their trips: it may have changed."""
_WITNESSES: Final = 5
"""So many of the newest are heard apart. The three that show a change are then most of them."""
_RIDER: Final = 0.08
"""The correlation of one rider's trips, so no expert is worth over 12.5 trips by different ones."""
_GOLDEN: Final = 0.6180339887  # its multiples spread evenly over any run of places


def worth_of(count: int, idle: int) -> float:
    """In trips by different riders today. It does not depend on how the trips went."""
    return fade_of(idle) / (1 / count + _RIDER)


def fade_of(idle: int) -> float:
    return pow(0.5, idle * PERIOD_DAYS / HALF_LIFE_DAYS)


def count_of(figures: Figures) -> int:
    """A peer may send any number."""
    return min(max(figures.count, 1), COUNTS[-1])


def turned_into(estimate: Estimate, exit: int | None) -> Figures | None:
    """Its figures for that turn, if it took it."""
    for turn in estimate.turns:
        if turn.exit == exit:
            return turn.own or estimate
    return None


def chosen(estimates: Sequence[Estimate], exit: int | None = None) -> list[int]:
    """Of estimates with the most confident first, the places of those to hear, in order.

    They are the first, the newest, and then those of most worth. Any who took the turn go first.
    """
    if len(estimates) <= MOST_POOLED:
        return list(range(len(estimates)))
    ranks = []
    for place in range(1, len(estimates)):
        own = turned_into(estimates[place], exit)
        figures = own or estimates[place]
        idle = idle_of(figures)
        turn = 0 if own or exit is None else 2 if estimates[place].turns else 1
        ranks.append((turn, idle, -worth_of(count_of(figures), idle), place * _GOLDEN % 1, place))
    ranks.sort()
    rest = sorted([(turn, worth, luck, place) for turn, _, worth, luck, place in ranks[_NEWEST:]])
    places = [rank[4] for rank in ranks[:_NEWEST]] + [rank[3] for rank in rest]
    return [0, *sorted(places[: MOST_POOLED - 1])]


def newest(estimates: Sequence[Estimate], days: Sequence[int], exit: int | None) -> list[int]:
    """The places of those who could tell of a change, in order. With fewer trips, more are new.

    The days are as `as_of` reads them.
    """
    ranks = [
        (-days[place], one.count, place)
        for place, one in enumerate(estimates)
        if exit is None or not one.turns or turned_into(one, exit) is not None
    ]
    return sorted([place for _, _, place in sorted(ranks)[:_WITNESSES]])


def worth_hearing(estimates: Sequence[Estimate], days: Sequence[int], exit: int | None) -> set[int]:
    """On any day, so that the choice need not be made again at midnight."""
    early, late = as_of(days, 0), as_of(days, max(days, default=0) + PERIOD_DAYS)
    places: set[int] = set()
    for read in [early] if early == late else [early, late]:
        places.update(newest(estimates, read, exit))
    return places.union(chosen(estimates, exit))


def worth_keeping(estimates: Sequence[Estimate], days: Sequence[int]) -> list[int]:
    """The places of all who are heard for some question, whichever exit and day it names."""
    exits = {None, *[turn.exit for estimate in estimates for turn in estimate.turns]}
    places = {place for exit in exits for place in worth_hearing(estimates, days, exit)}
    by_days: dict[int, list[int]] = {}
    for place, estimate in enumerate(estimates):
        for mask in [one.mask & EVERY_DAY for one in estimate.weekdays] or [0]:
            by_days.setdefault(mask, []).append(place)
    if len(by_days) > 1:  # or a crowd of Saturday's riders would hide the few who know Sundays
        places.update([place for own in by_days.values() for place in own[:_WITNESSES]])
    return sorted(places)


@lru_cache(maxsize=1024)
def outline(count: int, idle: int, exits: tuple[int, ...]) -> Estimate:
    """Stands in for an estimate that has yet to be asked for. It has only what the choice reads."""
    entropy = entropy_of(0.0, min(max(count, 1), COUNTS[-1]), idle)
    return Estimate(0.0, 0.0, 0.0, 0.0, count, 0.0, entropy, None, tuple(map(Turn, exits)))
