"""The roads on which this device has just timed vehicles. It is all in memory.

An observation is dated against the clock of the machine that made it, once, as it arrives. From
then on it ages by a clock that nobody can set.
"""

import time
from collections.abc import Callable, Iterable, Iterator
from datetime import timedelta
from math import inf, log
from operator import itemgetter
from random import SystemRandom
from typing import Final

from msgspec.structs import replace

from hivewise.model.calendar import Calendar
from hivewise.model.citymap import Successor
from hivewise.model.confidence import significant
from hivewise.model.context import MODES, SLOTS_A_MODE, WEATHERS, Mode, context_of, with_mode
from hivewise.model.history import one_a_day
from hivewise.model.now import (
    BUS_LASTS_S,
    LASTS_S,
    STALE_S,
    Levels,
    Now,
    Passing,
    as_percent,
    lasts_s_of,
    of_all,
    with_buses,
    with_vehicles,
)
from hivewise.model.observation import MAX_SECONDS, MIN_SECONDS
from hivewise.model.posterior import STEP
from hivewise.model.publishing import Model
from hivewise.node.store.learn.freshness import uptime_s
from hivewise.node.store.rows.new_map import Road
from hivewise.node.store.rows.observation import RoadKey, Trip, microseconds
from hivewise.routing.interface import Timed

_AHEAD_S: Final = 120.0
"""A sensor's clock may be this far ahead of its box's."""
_LONGEST: Final = timedelta(hours=4)
"""Most of an import began longer ago than this, and is passed over quickly."""
_SECRET: Final = SystemRandom()

_NEARLY_ALL: Final = 0.9
_FAR: Final = log(1.6)
_A_DAY: Final = 24 * len(WEATHERS)
_ENOUGH: Final = 0.5
"""With less of a joined road timed, its parts say too little about it."""

_Key = tuple[int | RoadKey, int]
"""A road and a mode. The road has no id here if it has been split or joined."""


class Timing:
    def __init__(
        self,
        row_of: Callable[[RoadKey], Road | None],
        exit_of: Callable[[RoadKey, int | None], RoadKey | None],
    ) -> None:
        self._row_of, self._exit_of = row_of, exit_of
        self._heirs: dict[_Key, list[Successor]] = {}
        self._slots: dict[_Key, int] = {}
        """Of each road's latest vehicle, in clear weather."""
        self._roads: dict[_Key, RoadKey] = {}
        self._levels: dict[_Key, Levels] = {}
        """By each exit's place in `_ways`."""
        self._ways: dict[_Key, list[RoadKey]] = {}
        """A stored trip's place will not do, since a redrawn road numbers its exits anew."""
        self._exits: dict[_Key, dict[int | None, int]] = {}
        """The ids of those that are on the map."""
        self._waiting: dict[_Key, list[Passing]] = {}
        self._last: dict[_Key, list[Passing]] = {}
        self._rows: dict[_Key, tuple[int, float]] = {}
        """The first row that may count on each road, and when its last came."""
        self._sweep_at = 0.0

    def add(
        self, new: Iterable[Trip], calendar: Calendar, mode: Mode | None,
        private: Callable[[int], bool],
    ) -> None:  # fmt: skip
        """`mode` is for those that have none."""
        at, touched = uptime_s(), set[_Key]()
        if at >= self._sweep_at:
            self._sweep_at = at + LASTS_S
            self._drop([key for key, (_, last) in self._rows.items() if at >= last + BUS_LASTS_S])
        for trip, ago_s in _fresh(new, calendar):
            heirs = self._heirs_of(trip.road)
            if (key := self._key(trip, mode)) and not all(private(heir.segment) for heir in heirs):
                touched.add(key)
                self._heirs[key] = heirs
                slot = calendar.slot_at(trip.observation().wall_time, "clear")
                self._slots[key] = with_mode(slot, MODES[key[1]])
                way = self._way_of(key, trip)
                self._roads[key] = trip.road
                self._waiting.setdefault(key, []).append(one := (at - ago_s, trip.seconds, way))
                self._last[key] = sorted([*self._last.get(key, ()), one], key=itemgetter(0))[-STEP:]
                self._rows[key] = self._rows.get(key, (trip.number, at))[0], at
        for key in touched:
            before = self._levels.get(key, {}), self._waiting[key]
            self._levels[key], self._waiting[key] = (
                with_vehicles(*before, at, _SECRET)
                if lasts_s_of(key[1]) == LASTS_S
                else with_buses(*before, self._last[key], at, _SECRET)
            )
            self._exits[key] = self._exits_of(key)

    def _permanent(self, road: RoadKey) -> int | None:
        return row.segment if (row := self._row_of(road)) else None

    def _heirs_of(self, road: RoadKey) -> list[Successor]:
        return row.successors if (row := self._row_of(road)) else []

    def _name(self, road: RoadKey) -> int | RoadKey | None:
        """None for a road that the network lacks. Its app's id may be another road's there."""
        if (row := self._row_of(road)) is None or not row.heirs:
            return None
        return row.segment if row.heirs[0][0] == row.segment else road

    def _way_of(self, key: _Key, trip: Trip) -> int | None:
        ways, exit = self._ways.setdefault(key, []), self._exit_of(trip.road, trip.exit)
        if exit is None or (id := self._permanent(exit)) is None:
            return None
        if id not in (ids := [self._permanent(way) for way in ways]):
            ways.append(exit)
        return [*ids, id].index(id)

    def _exits_of(self, key: _Key) -> dict[int | None, int]:
        ids = enumerate(map(self._permanent, self._ways[key]))
        return {place: id for place, id in ids if id is not None}

    def erase(self, trips: Iterable[Trip], mode: Mode | None) -> None:
        """Their roads start afresh. A time worked out again without one vehicle would show it."""
        for trip in trips if self._rows else ():
            key = self._key(trip, mode)
            if key and key in self._rows and trip.number >= self._rows[key][0]:
                self._drop([key])

    def follow(self) -> None:
        """A new map may have given the roads other ids."""
        ids = ((key, self._name(road)) for key, road in self._roads.items())
        moved = {(id, key[1]): key for key, id in ids if id is not None}
        self._roads = {now: self._roads[was] for now, was in moved.items()}
        self._heirs = {now: self._heirs_of(road) for now, road in self._roads.items()}
        self._slots = {now: self._slots[was] for now, was in moved.items()}
        self._rows = {now: self._rows[was] for now, was in moved.items()}
        self._waiting = {now: self._waiting[was] for now, was in moved.items()}
        self._last = {now: self._last[was] for now, was in moved.items()}
        self._levels = {now: self._levels[was] for now, was in moved.items() if was in self._levels}
        self._ways = {now: self._ways[was] for now, was in moved.items()}
        self._exits = {key: self._exits_of(key) for key in self._levels}

    def _key(self, trip: Trip, mode: Mode | None) -> _Key | None:
        if (segment := self._name(trip.road)) is None:
            return None
        told = trip.mode if trip.mode in MODES else None  # an erased row may be damaged
        return segment, MODES.index(told or mode or "car")

    def _drop(self, keys: list[_Key]) -> None:
        for key in keys:
            del self._rows[key], self._waiting[key], self._roads[key], self._ways[key]
            self._levels.pop(key, None)
            del self._heirs[key], self._slots[key], self._last[key]
            self._exits.pop(key, None)

    def roads(self, private: Callable[[int], bool], model: Model | None = None) -> list[Timed]:
        """Any thread may call this. The `model` tells what is usual on a split road."""
        at, found = uptime_s(), list[Timed]()
        parts = dict[tuple[int, int], list[tuple[Successor, Now]]]()
        mild = dict[tuple[int, int], list[tuple[Successor, Now]]]()
        for key, levels in self._levels.copy().items():
            if (whole := of_all(levels, at)) is None:
                continue
            road, mode = key
            if not isinstance(road, int):
                slot = self._slots.get(key, 0)
                for heir in self._heirs.get(key, ()):
                    if heir.share >= _NEARLY_ALL or _is_news(whole, heir, slot, model):
                        parts.setdefault((heir.segment, mode), []).append((heir, whole))
                    mild.setdefault((heir.segment, slot), []).append((heir, whole))
                continue
            if private(road):
                continue
            for place, exit in self._exits.get(key, {}).items():
                if place in levels and (now := levels[place].as_of(at)) and not private(exit):
                    found.append((road, mode, replace(now, exit=exit)))
            found.append((road, mode, whole))  # last, since a volunteer of 0.7.0 keeps only that
        own_ms = {(road, mode): now.age_ms for road, mode, now in found}
        carried = {
            place: now
            for place, some in parts.items()
            if not private(place[0]) and (now := _carried(some))
            if now.age_ms + 1000 * STALE_S < own_ms.get(place, inf)
        }
        found = [one for one in found if one[:2] not in carried]
        for (road, slot), some in mild.items():
            is_told = (road, slot // SLOTS_A_MODE) in carried
            if model and not is_told and not private(road) and (now := _carried(some)):
                found += _percents(road, slot, now, model)
        return found + [(*place, now) for place, now in carried.items()]


def _percents(road: int, slot: int, now: Now, model: Model) -> Iterator[Timed]:
    """For this hour and the next, in each weather. With only today's trips, nothing is usual."""
    for other in range(slot, min(slot + 2 * len(WEATHERS), slot - slot % _A_DAY + _A_DAY)):
        cell = model.cells.get(context := context_of(road, other))
        days = one_a_day(cell.history, cell.evidence.count, 2) if cell and cell.carried else ()
        if len(days) > 1 and (percent := as_percent(now, model.estimates.get(context))):
            yield road, ~other, percent


def _is_news(now: Now, heir: Successor, slot: int, model: Model | None) -> bool:
    """Whether a split road is far from its usual time, shared out in the same way.

    Riders may know better how its pieces differ. A share of an ordinary time would undo that.
    """
    context = context_of(heir.segment, slot)
    if model is None or not (cell := model.cells.get(context)) or not cell.carried:
        return False
    return abs(log(now.seconds * heir.share / heir.covers) - cell.evidence.mean) > _FAR


def _carried(parts: list[tuple[Successor, Now]]) -> Now | None:
    """A road's time from those of the retired roads that lie on it."""
    if (covered := sum([heir.covers for heir, _ in parts])) < _ENOUGH:
        return None
    seconds = significant(sum([heir.share * now.seconds for heir, now in parts]) / covered)
    vehicles, age_ms = min([n.vehicles for _, n in parts]), max([n.age_ms for _, n in parts])
    return Now(min(max(seconds, MIN_SECONDS), MAX_SECONDS), vehicles, age_ms)


def _fresh(trips: Iterable[Trip], calendar: Calendar) -> Iterator[tuple[Trip, float]]:
    """Each with how long ago its vehicle left the road."""
    unix_s = time.time()
    earliest = microseconds(calendar.local(unix_s).replace(tzinfo=None) - _LONGEST)
    for trip in trips:
        if trip.time >= earliest and not trip.paused:
            began_ago_s = unix_s - calendar.unix_s(trip.observation().time)
            if -_AHEAD_S <= began_ago_s < trip.seconds + BUS_LASTS_S:
                yield trip, max(began_ago_s - trip.seconds, 0.0)
