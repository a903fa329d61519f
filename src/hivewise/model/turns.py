"""What a device says of the turns that it took at a road's end.

An exit is named once a step's worth of trips took it. It gets figures of its own only if its trips
plainly differ from a step's worth of others. Otherwise the figures of all trips, less those of one
exit, would show the one or two that are left. journal/turns.md has the measurements.
"""

from collections.abc import Callable
from math import log, sqrt
from typing import Final

from hivewise.model.cells import Cell, counted_in, drives
from hivewise.model.citymap import Segment
from hivewise.model.history import CARRIED, EXIT, Trip, marks_of, trips_of
from hivewise.model.moments import evidence_of
from hivewise.model.posterior import STEP, Evidence
from hivewise.model.rounding import rounded
from hivewise.model.sifting import counted

_APART: Final = (2.0, log(1.15))
"""How far a turn's mean lies from the other trips': in standard errors, and in log time."""


def turns_of(
    cell: Cell, road: Segment | None, private: Callable[[int], bool]
) -> list[tuple[int, Evidence | None]]:
    """Each exit that a published cell may name, with any rounded evidence of its own."""
    places = {marks & EXIT for marks in marks_of(cell.history)}
    named = sorted((cell.exits[place - 1], place) for place in places if place)
    named = [(exit, place) for exit, place in named if not private(exit)]
    if len(places) == 1 or not named:
        return [(exit, None) for exit, _ in named]
    mask = EXIT if cell.carried else EXIT | CARRIED
    whole = set(drives(road, cell, counted_in(cell)))
    by_place = {place: trips_of(cell.history, mask, place) for place in places}
    for place, trips in by_place.items():
        # A turn's queue may look absurd or out of date among all trips, and yet be its usual time.
        own = _counted_apart(cell, road, trips)
        by_place[place] = own if len(own) >= STEP else [trip for trip in trips if trip in whole]
    turns: list[tuple[int, Evidence | None]] = []
    for exit, place in named:
        own = by_place[place]
        rest = [trip for other, trips in by_place.items() if other != place for trip in trips]
        # A step of the context may bring this turn a single trip, so its newest wait for three.
        if own := own[: len(own) - len(own) % STEP]:
            differs = len(rest) >= STEP and _differ(own, rest)
            turns.append((exit, rounded(evidence_of(own)) if differs else None))
    return turns


def _counted_apart(cell: Cell, road: Segment | None, trips: list[Trip]) -> list[Trip]:
    if len(trips) < STEP or len(trips := counted(trips)) < STEP:
        return []
    return drives(road, Cell(evidence_of(trips), cell.history), trips)


def _differ(one: list[Trip], other: list[Trip]) -> bool:
    means, doubt = [], 0.0
    for trips in (one, other):
        means.append(mean := sum([value for _, value in trips]) / len(trips))
        doubt += sum([(value - mean) ** 2 for _, value in trips]) / len(trips) / (len(trips) - 1)
    errors, least = _APART
    return abs(means[0] - means[1]) > max(errors * sqrt(doubt), least)
