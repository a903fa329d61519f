"""What a device says of the turns that it took at a road's end.

An exit is named once a step's worth of trips took it. It gets figures of its own only if its trips
plainly differ from a step's worth of others, by one exit or by all. Otherwise the figures of all
trips, less those of one exit, would show the one or two that are left. See journal/turns.md.
"""

from bisect import bisect_left
from collections.abc import Callable
from math import comb, log, sqrt
from typing import Final

from hivewise.model.cells import Cell, counted_in, drives, may_show
from hivewise.model.citymap import Segment
from hivewise.model.estimate import Estimate
from hivewise.model.history import EXIT, Trip, marks_of, trips_of
from hivewise.model.moments import evidence_of, is_a_step
from hivewise.model.posterior import STEP, Evidence
from hivewise.model.rounding import rounded
from hivewise.model.stops import mean_s

_APART: Final = (2.0, log(1.15))
"""How far a turn's mean lies from the other trips': in standard errors, and in log time."""
_A_STOP: Final = log(1.3)
_LUCK: Final = 0.02
_HELD_UP: Final = (1.5, 20.0)  # times the free-flow time, and seconds more


def turns_of(
    cell: Cell, road: Segment | None, private: Callable[[int], bool]
) -> list[tuple[int, Evidence | None]]:
    """Each exit that a published cell may name, with any rounded evidence of its own."""
    places = {marks & EXIT for marks in marks_of(cell.history)}
    named = sorted((cell.exits[place - 1], place) for place in places if place)
    named = [(exit, place) for exit, place in named if not private(exit)]
    if len(places) == 1 or not named:
        return [(exit, None) for exit, _ in named]
    by_place = {n: _drives(cell, road, trips_of(trips)) for n, trips in enumerate(cell.turns)}
    groups = [by_place.pop(place, []) for _, place in named]
    groups.append([trip for trips in by_place.values() for trip in trips])  # untold, or withheld
    whole = drives(road, cell, counted_in(cell))
    turns: list[tuple[int, Evidence | None]] = []
    for (exit, place), own in zip(named, groups, strict=False):
        others = [trips for trips in groups if trips is not own]
        rest = [trip for trips in others for trip in trips]
        if len(own) < STEP or _is_one_odd_day(own, groups[-1], rest):
            continue
        # The whole may have missed a change that this exit shows, or have dropped this exit.
        # If it is nearly the whole, the two figures would show the other trips by difference.
        is_safe = (own == whole or is_a_step(whole, own)) and may_show(own, cell.earlier)
        rivals = [rest, *others, whole] if is_safe else []
        has_changed = bisect_left(trips_of(cell.history, EXIT, place), own[0]) >= STEP
        if any(len(trips) >= STEP and _differ(own, trips, has_changed) for trips in rivals):
            turns.append((exit, rounded(evidence_of(own))))
        else:
            turns.append((exit, None))
    return turns


def queues_for_a_withheld_exit(
    cell: Cell, said: Estimate, road: Segment, private: Callable[[int], bool]
) -> bool:
    """Such an exit looks like none at all, unless its queue would then pass for every turn's."""
    withheld = [place for place, exit in enumerate(cell.exits, 1) if private(exit)]
    took = sum([len(trips_of(cell.history, EXIT, place)) for place in withheld])
    seconds = said.seconds if said.stops is None else mean_s(said.stops)
    return took >= STEP and seconds > _HELD_UP[0] * road.free_flow_s + _HELD_UP[1]


def _is_one_odd_day(own: list[Trip], untold: list[Trip], rest: list[Trip]) -> bool:
    """Whether it may be the day that differs from trips of no known exit, and not the turn."""
    day = own[0][0]
    return day == own[-1][0] and len(untold) >= STEP and all(other != day for other, _ in rest)


def _drives(cell: Cell, road: Segment | None, trips: list[Trip]) -> list[Trip]:
    if len(trips) < STEP:  # too few to be judged apart
        whole = drives(road, cell, counted_in(cell)) if trips else []
        return [trip for trip in trips if trip in whole]
    return drives(road, Cell(evidence_of(trips), cell.history), trips)


def _has_all_stops(one: list[Trip], other: list[Trip]) -> bool:
    """More of them than luck explains. Their means may still be close, for so wide a spread."""
    limit = max([value for _, value in other]) + _A_STOP
    stops = sum([value > limit for _, value in one])
    return stops >= STEP and comb(len(one), stops) < _LUCK * comb(len(one) + len(other), stops)


def _differ(one: list[Trip], other: list[Trip], has_changed: bool) -> bool:
    """A few trips may all have met green, so they are taken to vary no less than both kinds do."""
    if _has_all_stops(one, other) or _has_all_stops(other, one):
        return True
    means, squares, doubt = [], 0.0, 0.0
    for trips in (one, other):
        means.append(mean := sum([value for _, value in trips]) / len(trips))
        squares += (own := sum([(value - mean) ** 2 for _, value in trips]))
        doubt += own / len(trips) / (len(trips) - 1)
    if not has_changed:  # a change is already shown to be no luck
        doubt = max(doubt, squares / (len(one) + len(other) - 2) * (1 / len(one) + 1 / len(other)))
    errors, least = _APART
    return abs(means[0] - means[1]) > max(errors * sqrt(doubt), least)
