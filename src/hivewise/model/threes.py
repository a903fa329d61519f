"""Which trips count for a road at any hour: whole threes, while none of its hours has three.

Each hour gives one trip at most, so its own answer will hold two that are in no three. Then no sum
or difference of a road's answers, past or present, leaves fewer than three trips.
journal/coarse.md has the proof. The cells record what was taken, so a restart changes nothing.
"""

from collections.abc import Mapping
from typing import TypeAlias

from msgspec.structs import replace

from hivewise.model.cells import EMPTY, Cell
from hivewise.model.citymap import Segment
from hivewise.model.context import SLOT_BITS, SLOT_MASK, SLOTS_A_MODE, Context
from hivewise.model.history import TOLD, Trip, trips_of
from hivewise.model.moments import is_a_step
from hivewise.model.posterior import STEP
from hivewise.model.walks import may_be_walked

Waiting: TypeAlias = tuple[int, Context, float]
"""A trip's day, its context and its log time."""


def by_the_hour(context: Context) -> range:
    """The contexts of its road and mode."""
    first = context - (context & SLOT_MASK) % SLOTS_A_MODE
    return range(first, first + SLOTS_A_MODE)


def is_few(cell: Cell) -> bool:
    return not cell.history and cell.waiting < STEP


def with_threes(
    changed: Mapping[Context, Cell], held: Mapping[Context, Cell], roads: Mapping[int, Segment]
) -> dict[Context, Cell]:
    """The cells whose `taken` differs once the `changed` ones replace those `held`."""
    found: dict[Context, Cell] = {}
    for contexts in dict.fromkeys(by_the_hour(c) for c in changed if is_few(held.get(c, EMPTY))):
        cells = {c: held[c] for c in filter(held.__contains__, contexts)}
        cells |= {c: changed[c] for c in filter(changed.__contains__, contexts)}
        if not all(map(is_few, cells.values())):
            found |= {c: replace(cell, taken=b"") for c, cell in cells.items() if cell.taken}
        elif (road := roads.get(contexts.start >> SLOT_BITS)) is not None:
            old = [(day, c, one) for c, cell in cells.items() for day, one in trips_of(cell.taken)]
            firsts = {c: cell.waiting_history[:8] for c, cell in cells.items() if not cell.taken}
            new = in_threes(waiting_on(road, firsts))
            if new and (not old or is_a_step(_plain(old), _plain(old + new))):
                found |= {c: replace(cells[c], taken=firsts[c]) for _, c, _ in new}
    return found


def waiting_on(road: Segment, histories: Mapping[Context, bytes]) -> list[Waiting]:
    """A slow trip with no mode may be a walk, and so few trips cannot tell."""
    return [
        (day, context, value)
        for context, history in histories.items()
        for day, value in trips_of(history)
        if context & SLOT_MASK >= SLOTS_A_MODE
        or not may_be_walked(road, value)
        or (day, value) in trips_of(history, TOLD, TOLD)
    ]


def in_threes(trips: list[Waiting]) -> list[Waiting]:
    """The earliest, so that a road which is learned again takes those that it took before."""
    return sorted(trips)[: len(trips) - len(trips) % STEP]


def _plain(trips: list[Waiting]) -> list[Trip]:
    return sorted([(day, value) for day, _, value in trips])
