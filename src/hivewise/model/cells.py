"""All that a model holds about one context, and which of its observations count."""

from collections import Counter
from itertools import combinations, product
from typing import Final, TypeAlias

import msgspec

from hivewise.model.citymap import Segment
from hivewise.model.doubts import Doubts, are_many
from hivewise.model.estimate import EVERY_DAY, Lull
from hivewise.model.history import (
    CARRIED,
    EXIT,
    TOLD,
    Arrival,
    Trip,
    extended,
    last_day,
    marks_of,
    packed,
    size_of,
    stands_for,
    trips_of,
)
from hivewise.model.moments import evidence_of, is_a_step
from hivewise.model.posterior import HALF_LIFE_DAYS, NO_EVIDENCE, STEP, Evidence
from hivewise.model.recency import WEEK_DAYS, coarse, exact
from hivewise.model.rounding import rounded
from hivewise.model.sifting import counted, counted_apart, lull_of
from hivewise.model.unsettled import Served, unsettled_days
from hivewise.model.walks import may_be_misjudged, may_hold_walks, without_walks
from hivewise.model.weekdays import known_days, made_on, only_day, unlike_days

_CARRIED_SPREAD: Final = 0.15
"""In log time. A split road's delay is seldom shared out as its length is."""
_DAYS_ALONE: Final = 15
_FRESH_DAYS: Final = HALF_LIFE_DAYS // 4
"""Three trips of this age still weigh 2.52 together, and a step needs 2.5."""
_FEW_TRIPS: Final = 12
_REMEMBERED: Final = 8
"""So many earlier figures of few trips are kept. All figures of the last step are at hand too."""

Newcomer: TypeAlias = tuple[float, float, int, int | None]
"""An `Arrival` whose marks do not yet hold its exit, and that exit."""


class Cell(msgspec.Struct, frozen=True, array_like=True, gc=False):
    evidence: Evidence = NO_EVIDENCE
    """Walks included, since another map may show that they were drives."""
    history: bytes = b""
    waiting: int = 0
    """How many trips have arrived since the last step."""
    waiting_history: bytes = b""
    exits: tuple[int, ...] = ()
    """The roads that its trips turned into. A trip's marks hold its place here, from 1."""
    carried: bool = False
    """Whether the evidence rests on trips along a road that has since been split or joined."""
    jam: bool = False
    """As `jams.py` last judged."""
    turns: tuple[bytes, ...] = ()
    """If its trips went several ways: those that count for each, as of that exit's last step.

    The first is for trips with no exit. A step of the whole may bring an exit a single trip.
    """
    weekdays: tuple[tuple[int, bytes], ...] = ()
    """If days of the week differ: each group's mask, and its trips as of that group's last step.

    The evidence and the turns are then of the first group alone. No trip is in two groups.
    """
    only_on: int = 0
    """If it knows only some days of the week, their mask: the one on which nearly all its trips
    were made, or where days differ, those that it has driven enough."""
    lull: Lull | None = None
    unsettled: int = 0
    taken: bytes = b""
    """The one of its waiting trips that counts for its road at any hour. See `threes.py`."""
    earlier: tuple[bytes, ...] = ()
    """If it has had turns or days apart: the trips behind some of its earlier figures."""
    doubts: Doubts | None = None


EMPTY: Final = Cell()


def after(cell: Cell, newcomers: list[Newcomer], road: Segment | None) -> Cell:
    """These trips and those that wait make a step if they are enough. Otherwise all wait.

    Untold trips are tested for walks if there is a `road`.
    """
    if cell.waiting + len(newcomers) >= STEP:
        arrivals, exits = _marked(cell, newcomers)
        new, trips = _learned(cell, arrivals, exits, road)
        if len(trips) >= STEP:
            now = drives(road, new, trips)
            if _is_surely_a_step(cell, now):
                return new
            before = drives(road, cell, _on_any_day(cell))
            # To begin or to stop publishing shows no difference between two answers.
            if min(len(before), len(now)) < STEP or is_a_step(before, now):
                return new
    return still_waiting(cell, newcomers)


def _is_surely_a_step(cell: Cell, now: list[Trip]) -> bool:
    """Spares a log that comes in order the work of `is_a_step`, which would say the same.

    No trip weighs over 1, so it is enough that the last few are new and have hardly faded.
    """
    if len(now) < 2 * STEP:  # the last few then share their weight with older ones
        return False
    first_day = now[-STEP][0]
    return first_day > last_day(cell.history) and now[-1][0] - first_day <= _FRESH_DAYS


def still_waiting(cell: Cell, newcomers: list[Newcomer]) -> Cell:
    arrivals, exits = _marked(cell, newcomers)
    waiting, history = cell.waiting + len(arrivals), extended(cell.waiting_history, arrivals)
    return msgspec.structs.replace(cell, waiting=waiting, waiting_history=history, exits=exits)


def with_none_waiting(cell: Cell, road: Segment | None = None) -> Cell:
    """It may have moved by less than a step, so nothing of it may leave the device."""
    if not (cell.waiting or cell.weekdays):
        return cell
    afresh = Cell(cell.evidence, b"", 0, cell.history + cell.waiting_history, jam=cell.jam)
    afresh = msgspec.structs.replace(afresh, doubts=cell.doubts)
    return _learned(afresh, [], cell.exits, road)[0]


def too_like(old: Cell, new: Cell | None) -> bool:
    """Whether both are published, and so close that the two answers would give away a trip."""
    if new is None or not (old.evidence.count and new.evidence.count):
        return False
    if old.history == new.history or trips_of(old.history) == trips_of(new.history):
        turns = [*zip(map(trips_of, old.turns), map(trips_of, new.turns), strict=False)]
        if old.weekdays or new.weekdays:
            turns += product(_by_weekday(old), _by_weekday(new))
        return old.history == new.history and any(_held(was, now) != now for was, now in turns)
    pairs = product(_by_weekday(old), _by_weekday(new))
    is_near = bool(old.weekdays or new.weekdays) and any(_held(a, b) != b for a, b in pairs)
    return is_near or not is_a_step(_on_any_day(old), _on_any_day(new))


def counted_in(cell: Cell) -> list[Trip]:
    """The trips behind its evidence."""
    return trips_of(cell.weekdays[0][1]) if cell.weekdays else _on_any_day(cell)


def _by_weekday(cell: Cell) -> list[list[Trip]]:
    return [trips_of(trips) for _, trips in cell.weekdays] or [_on_any_day(cell)]


def _on_any_day(cell: Cell) -> list[Trip]:
    return counted(trips_of(cell.history, 0 if cell.carried else CARRIED)) if cell.history else []


def drives(road: Segment | None, cell: Cell, trips: list[Trip]) -> list[Trip]:
    """Those of its counted trips that are not taken for walks. One with a told mode never is."""
    if road is None or not may_hold_walks(road, cell.evidence):
        return trips
    if all(marks & TOLD for marks in marks_of(cell.history)):
        return trips
    kept = Counter(without_walks(road, trips, stands_for(cell.history)))
    told = Counter(trips_of(cell.history, TOLD, TOLD)) & Counter(trips)
    return sorted((kept | told).elements())


def is_guessed(cell: Cell, road: Segment | None) -> bool:
    """Whether its figures would be quite different if its untold trips were of the other mode,
    or if its doubted passes were traffic."""
    if are_many(cell.doubts, cell.history):
        return True
    if road is None or not may_hold_walks(road, cell.evidence):
        return False
    trips = counted_in(cell)
    untold = Counter(trips) - Counter(trips_of(cell.history, TOLD, TOLD))
    if not untold.keys() & drives(road, cell, trips):  # its figures are of told trips alone
        return False
    return may_be_misjudged(road, trips, list(untold.elements()), stands_for(cell.history))


def shown(cell: Cell, road: Segment | None) -> Evidence | None:
    """Its evidence as it may be published: rounded, and without walks."""
    evidence = cell.evidence
    if road is not None and may_hold_walks(road, evidence):
        trips = drives(road, cell, counted_in(cell))
        evidence = evidence_of(trips) if len(trips) >= STEP else NO_EVIDENCE
    if _stops_went_another_way(cell, evidence):
        evidence = msgspec.structs.replace(evidence, waits=None)
    if not evidence.count:
        return None
    evidence = rounded(evidence)
    return _weakened(evidence) if cell.carried else evidence


def _stops_went_another_way(cell: Cell, evidence: Evidence) -> bool:
    """Whether its only stops are the only two trips that are known to have left its usual exit.

    They then wait for a third. Figures with and without them would show the two by difference.
    """
    if evidence.waits is None or evidence.waits.count >= STEP or not cell.turns:
        return False
    trips = counted_in(cell)
    by_exit = [set(trips_of(cell.history, EXIT, n + 1)) for n in range(len(cell.exits))]
    taken = sorted([[trip for trip in trips if trip in own] for own in by_exit], key=len)
    others = sorted([value for own in taken[:-1] for _, value in own])
    slowest = sorted([value for _, value in trips])[-evidence.waits.count :]
    return others == slowest and len(taken[-1]) >= STEP


def day_known(cell: Cell) -> int:
    """The day of its last trip, if half of those that count are from the week before.

    Otherwise its figures tell of an earlier road, and the exact day would only help to join a
    commuter's aliases. It then tells only the week.
    """
    day, count = cell.evidence.day, cell.evidence.count
    count += cell.evidence.waits.count if cell.evidence.waits else 0
    older = cell.history[: max(len(cell.history) - 8 * (count // 2), 8)]
    return exact(day) if day - last_day(older) <= WEEK_DAYS else coarse(day)


def _weakened(evidence: Evidence) -> Evidence:
    """However many trips were carried over, they are worth one step, and vary more."""
    squares = (STEP - 1) * (evidence.squares / evidence.freedom + _CARRIED_SPREAD**2)
    return msgspec.structs.replace(evidence, count=STEP, weight=STEP, squares=squares)


def _learned(
    cell: Cell, arrivals: list[Arrival], exits: tuple[int, ...], road: Segment | None
) -> tuple[Cell, list[Trip]]:
    """The cell and its counted trips. Carried ones give way to its own, unless they go on."""
    history = extended(cell.history + cell.waiting_history, arrivals)
    own = trips_of(history, CARRIED)
    trips, carried = counted(own) if own else [], False
    if len(own) < size_of(history) and (len(trips) < STEP or _have_ended(trips, history)):
        trips, carried = counted(trips_of(history)), True
    if len(trips) < STEP:
        return EMPTY, trips
    evidence, days, groups = evidence_of(trips), EVERY_DAY, list[tuple[int, list[Trip]]]()
    if masks := [] if carried else unlike_days(own, trips):
        is_driven = drives(road, Cell(evidence, history), trips) == trips
        groups = _weekdays(cell, own, masks) if is_driven else []
    parts = [(made_on(mask, own), held) for mask, held in groups] or [(own, trips)]
    if groups:
        evidence, days = evidence_of(groups[0][1]), groups[0][0]
    turns = _turns(cell, history, carried, days)
    lulls = [lull_of(every, now) for every, now in parts + turns if len(every) > len(now) >= STEP]
    earlier = _remembered(cell) if turns or groups or cell.weekdays or cell.earlier else ()
    apart = [held if may_show(held, earlier) else [] for _, held in turns]
    ways = _ways(history, carried, groups or [(days, trips)], apart)
    unsettled = unsettled_days(ways) | _of_another_exit(history, groups, turns)
    # Days that are known to differ may have too few trips for figures, as after a change.
    unsettled |= sum(masks[1:]) & ~sum([mask for mask, _ in groups[1:]])
    new = Cell(evidence, history, 0, b"", exits, carried, unsettled=unsettled, doubts=cell.doubts)
    return msgspec.structs.replace(
        new,
        jam=cell.jam and (evidence.waits is None) == (cell.evidence.waits is None),
        turns=tuple([packed(held) for _, held in turns]),
        weekdays=tuple([(mask, packed(held)) for mask, held in groups]),
        earlier=earlier,
        only_on=known_days(own) if groups else only_day(trips),
        lull=max(filter(None, lulls), key=lambda one: (one.is_new, one.factor), default=None),
    ), trips


def _ways(
    history: bytes, carried: bool, served: Served, turns: list[list[Trip]]
) -> list[tuple[list[Trip], Served]]:
    """Each exit's trips, with what it is served: its own figures, but for days that have theirs."""
    mask, (days, usual), odd = 0 if carried else CARRIED, served[0], served[1:]
    return [
        (trips, [(days, held if place and len(held) >= STEP else usual), *odd])
        for place, held in enumerate(turns)
        if len(trips := trips_of(history, mask | EXIT, place)) >= STEP
    ] or [(trips_of(history, mask), served)]


def _of_another_exit(
    history: bytes, groups: Served, turns: list[tuple[list[Trip], list[Trip]]]
) -> int:
    """The odd days whose trips mostly took a turn that the usual days do not name.

    Their figures would pass for those of the turns that are named.
    """
    unnamed = [n for n, (_, held) in enumerate(turns) if n and len(held) < STEP and groups[1:]]
    took = {trip for place in unnamed for trip in trips_of(history, EXIT, place)}
    return sum([mask for mask, held in groups[1:] if 2 * len(took.intersection(held)) >= len(held)])


def _weekdays(before: Cell, every: list[Trip], masks: list[int]) -> Served:
    """Each group moves by a step or not at all, and so does any sum of them."""
    was = _by_weekday(before) if before.history else []
    groups, earlier = [], _behind_figures(before)
    for mask, now in zip(masks, counted_apart([made_on(m, every) for m in masks]), strict=True):
        held = next((one for one in was if _held(one, now) != now), now)
        if len(now) >= STEP and (held is not now or _is_apart(now, earlier)):
            groups.append((mask, held))
    if not groups or groups[0][0] != masks[0]:
        return []
    pairs = product(_sums(was), _sums([one for _, one in groups]))
    if any(_held(old, new) != new for old, new in pairs):
        return [(mask, trips_of(trips)) for mask, trips in before.weekdays]
    return groups


def _sums(groups: list[list[Trip]]) -> list[list[Trip]]:
    """A reader can add figures up, and so compare days that have been grouped anew."""
    chosen = [some for n in range(len(groups)) for some in combinations(groups, n + 1)]
    return [sorted({trip for one in some for trip in one}) for some in chosen]


def _have_ended(own: list[Trip], history: bytes) -> bool:
    """Whether the carried trips have gone on alone for as many days as those had, or for weeks."""
    alone = len({day for day, _ in trips_of(history, CARRIED, CARRIED) if day > own[-1][0]})
    return alone >= min(max(len({day for day, _ in own}), STEP), _DAYS_ALONE)


def _turns(
    before: Cell, history: bytes, carried: bool, days: int
) -> list[tuple[list[Trip], list[Trip]]]:
    """For each exit, all its trips on these days of the week, and those that count."""
    places = {marks & EXIT for marks in marks_of(history)}
    if len(places) == 1:
        return []
    mask = EXIT if carried else EXIT | CARRIED
    was = dict(enumerate(map(trips_of, before.turns)))
    if before.history and not was:
        was[min(marks_of(before.history)) & EXIT] = counted_in(before)
    every = [made_on(days, trips_of(history, mask, place)) for place in range(max(places) + 1)]
    now, earlier = counted_apart(every), _behind_figures(before)
    return [
        (every[place], _held(old, trips) if _is_apart(trips, earlier) else old)
        for place, trips in enumerate(now)
        for old in [was.get(place, [])]
    ]


def _behind_figures(cell: Cell) -> list[list[Trip]]:
    """The trips behind each figure that it may lately have published, oldest first."""
    if not cell.history:
        return []
    turns = [trips for trips in map(trips_of, cell.turns) if len(trips) >= STEP]
    return [*map(trips_of, cell.earlier), *turns, *_by_weekday(cell)]


def _remembered(before: Cell) -> tuple[bytes, ...]:
    """The latest that are of few trips, or that a waiting turn is within a step of."""
    turns = [trips_of(trips) for trips in before.turns]
    kept = [
        packed(trips)
        for trips in reversed(_behind_figures(before))
        if len(trips) <= _FEW_TRIPS or any(_is_near(one, trips) for one in turns)
    ]
    return tuple(dict.fromkeys(kept))[:_REMEMBERED][::-1]


def may_show(trips: list[Trip], earlier: tuple[bytes, ...]) -> bool:
    """Whether a turn's trips may get figures. They may have waited while nearly the whole."""
    return not any(_is_near(trips_of(one), trips) for one in earlier)


def _is_apart(now: list[Trip], earlier: list[list[Trip]]) -> bool:
    """Whether a step from each of those. A turn's trips may be nearly a day's, or the whole's."""
    return now in earlier or not any(_is_near(one, now) for one in earlier)


def _is_near(one: list[Trip], other: list[Trip]) -> bool:
    """Most pairs differ by many trips, and those need not be weighed."""
    if abs(len(one) - len(other)) >= 2 * STEP or len(set(one) ^ set(other)) >= 2 * STEP:
        return False
    return one != other and _held(one, other) != other


def _held(was: list[Trip], now: list[Trip]) -> list[Trip]:
    return now if min(len(was), len(now)) < STEP or is_a_step(was, now) else was


def _marked(cell: Cell, newcomers: list[Newcomer]) -> tuple[list[Arrival], tuple[int, ...]]:
    """Also the cell's exits with theirs. Any beyond those that the marks can name are untold."""
    arrivals, exits = [], cell.exits
    for day, value, marks, exit in newcomers:
        if exit is not None:
            if exit not in exits and len(exits) < EXIT:
                exits = (*exits, exit)
            if exit in exits:
                marks |= exits.index(exit) + 1
        arrivals.append((day, value, marks))
    return arrivals, exits
