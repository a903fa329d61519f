"""The cheapest path past a row of fixes: a hidden Markov model whose costs are all in metres.

A path pays for its length, for each fix by how far it is from the path, and for turning round.
Since length simply adds up, one search from all the last fix's states finds the best way to each
road near the next. Two more kinds of state keep trouble local. A path may stay where it is and pay
for a fix as a poor one. And it may leave the map, and go from fix to fix at a higher price a metre.
Fixes cannot tell two roads that run side by side. So a driver also pays for going too fast for a
road. A second match checks the first. It forgives drift, and pays for changing the class of road.
journal/matching.md and journal/misleading-rides.md have the measurements behind the prices.
"""

from heapq import heappop, heappush
from math import inf, log
from typing import Final

from hivewise.matching.roads import Road, Roads, Spot, distance

SPACING_M: Final = 30.0
"""Closer fixes share their errors, so they add little but work."""
REACH_M: Final = 80.0
"""A fix is not matched to a road that is further from it."""
_MOST_STREETS: Final = 6
_ERROR_M: Final = 10.0
_WEIGHT_M: Final = 10.0
"""The detour that is as unlikely as a fix 1.4 `_ERROR_M` from its road."""
_WEIGHT_A_M: Final = 0.15
"""More for each metre between fixes, since longer ways are less often the shortest."""
_HEAVIEST_M: Final = 150.0
_POOR: Final = 12.0
"""In weights, the most that one fix can cost."""
_MOST_STAYS: Final = 3
_ON_A_ROAD_M: Final = 3.0
_ON_ROADS: Final = 5
"""After so many points in a row so close to roads, a planned line is a routing engine's, and no
receiver's. Its points are then meant: they weigh more, and none is passed over as a poor fix."""
_PLANNED_WEIGHT_M: Final = 60.0
FASTEST_M_S: Final = 70.0
_TURN_ROUND_M: Final = 100.0
_BANNED_M: Final = 100.0
"""A banned turn is only dear, since drivers do take them, and maps can be wrong."""
_OFF_MAP_M: Final = 200.0
"""To leave the map, and again to come back."""
_OFF_MAP_RATE: Final = 2.5
_SPEEDING: Final = 1.25
"""Up to so many times a road's free-flow speed costs nothing."""
_TOO_FAST: Final = 2.0
"""In weights, for a fix at twice that speed or more."""
_CHANGE_M: Final = 80.0
"""Times the logarithm of the ratio of two roads' free-flow speeds."""
_DRIFT_M: Final = 10.0
"""A receiver's fixes may all be so far to one side, for minutes."""
_SHUNNED: Final = 0.03
"""In weights at each fix. It is just enough to break a tie between two roads."""
_BEAM: Final = 15.0
"""In weights. A state that is so much dearer than the best is dropped."""
_MOST_SEARCHED: Final = 4000
"""Roads, between two fixes. A gap that needs more is taken to be off the map."""


class State:
    """Where a path is at one fix. With no `road`, it is off the map."""

    def __init__(
        self, cost: float, road: Road | None, at: float, x: float, y: float, fix: int,
        before: "State | None",
    ) -> None:  # fmt: skip
        self.cost, self.road, self.at, self.x, self.y = cost, road, at, x, y
        self.fix = fix
        """Its number, or -1 at a road's end between two fixes."""
        self.before = before
        self.stays = 0
        """How many fixes since then it has passed over."""
        self.since = fix
        """The last fix in its reach. Passing over sound ones earns no time for a wild one."""


class Paths:
    """For each fix call `begin`, and then `search` until it returns true."""

    def __init__(self, roads: Roads, times: list[float], shunned: set[Road]) -> None:
        """`times` are the fixes', by number. A planned line has none.

        To check an earlier match, give its roads as `shunned`. The path then keeps to them only
        where more speaks for them than a few metres between two lines.
        """
        self._roads, self._times, self._shunned = roads, times, shunned
        self._free_m = _DRIFT_M if shunned else 0.0
        self._is_driven = roads.are_driven and bool(times)
        self._needed_m_s = 0.0
        """The free-flow speed of a road on which the way to this fix was not too fast."""
        self._states: list[State] = []
        self._x = self._y = self._weight = 0.0
        self._fix = self._searched = self._pushed = 0
        self._best = inf
        self._on_roads = _ON_ROADS
        self._next: list[State] = []
        self._targets: dict[Road, list[State]] = {}
        self._queue: list[tuple[float, int, State]] = []
        self._entered: dict[Road, float] = {}
        self._arrivals: list[State] = []

    def begin(self, fix: int, x: float, y: float, is_dead_end: bool = False) -> None:
        """It `is_dead_end` if a planned line goes there and back by exactly the same way."""
        gap = distance(x - self._x, y - self._y) if self._states else 0.0
        seconds = self._times[fix] - self._times[self._fix] if self._is_driven else 0.0
        self._fix, self._x, self._y = fix, x, y
        self._weight = min(_WEIGHT_M + _WEIGHT_A_M * gap, _HEAVIEST_M)
        self._targets, self._queue, self._entered, self._arrivals = {}, [], {}, []
        self._searched = 0
        away = State(inf if self._states else _OFF_MAP_M, None, 0.0, x, y, fix, None)
        for state in self._states:
            cost = state.cost + _OFF_MAP_RATE * distance(x - state.x, y - state.y)
            cost += 0.0 if state.road is None else _OFF_MAP_M
            if cost < away.cost:
                away.cost, away.before = cost, state
        self._next, self._best = [away], away.cost + _OFF_MAP_M
        landing = away.cost + _OFF_MAP_M if self._states else 0.0
        before = away if self._states else None
        spots = self._roads.near(x, y, REACH_M)
        if len(spots) > _MOST_STREETS:
            spots = sorted(spots, key=_off)[:_MOST_STREETS]
        # Speed only chooses between roads. It is no reason to leave the map.
        fastest_m_s = max([spot.road.free_m_s for spot in spots]) if spots else 0.0
        self._needed_m_s = min(gap / seconds / _SPEEDING, fastest_m_s) if seconds else 0.0
        is_on = not self._times and any(spot.off <= _ON_A_ROAD_M for spot in spots)
        if is_dead_end and any(spot.off <= 2 * _ERROR_M for spot in spots):
            is_on, self._on_roads = True, _ON_ROADS  # an engine's, though its map is not this one
        if fix:  # the first may be a door
            self._on_roads = self._on_roads + 1 if is_on else 0
        if is_on and self._on_roads >= _ON_ROADS:
            self._weight = max(self._weight, _PLANNED_WEIGHT_M)
        for spot in spots:
            road, back = spot.road, spot.road.back
            self._aim(road, State(landing, road, spot.at, spot.x, spot.y, fix, before))
            if back is not None:
                at = max(back.length - spot.at, 0.0)
                self._aim(back, State(landing, back, at, spot.x, spot.y, fix, before))
        for state in self._states:
            if state.road is not None:
                self._set_out(state, state.road)

    def search(self, most: int) -> bool:
        """Follows up to so many roads. Returns whether this fix is done."""
        queue = self._queue
        limit = self._limit()
        while queue and queue[0][0] < limit and self._searched < _MOST_SEARCHED:
            if most == 0:
                return False
            most -= 1
            self._searched += 1
            if self._go_on(heappop(queue)[2]):
                limit = self._limit()
        self._settle()
        return True

    def best(self) -> list[State]:
        """The cheapest path's states, from its start."""
        state: State | None = None
        least = inf
        for last in self._states:
            cost = self._promise(last)
            if cost < least:
                state, least = last, cost
        path: list[State] = []
        while state is not None:
            path.append(state)
            state = state.before
        path.reverse()
        return path

    def _aim(self, road: Road, arrival: State) -> None:
        self._targets.setdefault(road, []).append(arrival)
        self._arrivals.append(arrival)

    def _set_out(self, state: State, road: Road) -> None:
        can_come = self._can_come(state)
        has_moved_up = can_come and self._move_on(state, road)
        is_meant = self._on_roads >= _ON_ROADS
        must_come = is_meant and distance(state.x - self._x, state.y - self._y) > REACH_M
        if state.stays < _MOST_STAYS and not has_moved_up and not must_come:
            cost = state.cost + self._price(state)
            stay = State(cost, road, state.at, state.x, state.y, state.fix, state.before)
            stay.stays, stay.since = state.stays + 1, self._fix if can_come else state.since
            self._next.append(stay)

    def _can_come(self, state: State) -> bool:
        if not self._times:
            return True
        seconds = self._times[self._fix] - self._times[state.since]
        return distance(state.x - self._x, state.y - self._y) < 2 * REACH_M + FASTEST_M_S * seconds

    def _move_on(self, state: State, road: Road) -> bool:
        """Returns whether the fix is just ahead on its road, so that staying can gain nothing."""
        has_moved_up = False
        for arrival in self._targets.get(road, _NONE):
            if arrival.at >= state.at:
                self._offer(arrival, state.cost + arrival.at - state.at, state)
                has_moved_up = has_moved_up or arrival.at - state.at < REACH_M
        if road.back is not None:
            for arrival in self._targets.get(road.back, _NONE):
                metres = abs(road.length - arrival.at - state.at)
                self._offer(arrival, state.cost + metres + _TURN_ROUND_M, state)
        self._reach_end(road, state.cost + road.length - state.at, state)
        return has_moved_up

    def _reach_end(self, road: Road, cost: float, before: State) -> None:
        hoped = cost + distance(road.end_x - self._x, road.end_y - self._y)
        if hoped < self._best + _BEAM * self._weight:
            self._pushed += 1
            end = State(cost, road, road.length, road.end_x, road.end_y, -1, before)
            heappush(self._queue, (hoped, self._pushed, end))

    def _go_on(self, end: State) -> bool:
        """Into each road that follows. Returns whether any passes the fix."""
        road, arrived = end.road, False
        assert road is not None
        for onward in self._roads.after(road):
            cost = end.cost + _TURN_ROUND_M if onward is road.back else end.cost
            if self._roads.is_banned(road, onward):
                cost += _BANNED_M
            # A path may join a street a little way from the junction that the map gives it.
            cost += distance(onward.start_x - end.x, onward.start_y - end.y)
            if self._shunned:
                cost += _CHANGE_M * abs(log(onward.free_m_s / road.free_m_s))
            if cost < self._entered.get(onward, inf):
                self._entered[onward] = cost
                for arrival in self._targets.get(onward, _NONE):
                    self._offer(arrival, cost + arrival.at, end)
                    arrived = True
                self._reach_end(onward, cost + onward.length, end)
        return arrived

    def _offer(self, arrival: State, cost: float, before: State) -> None:
        if cost < arrival.cost:
            arrival.cost, arrival.before = cost, before
            self._best = min(self._best, cost + self._price(arrival))

    def _limit(self) -> float:
        """A way that promises no less than this can better no state that will be kept."""
        dearest = -inf
        for arrival in self._arrivals:
            dearest = max(dearest, self._promise(arrival))
        return min(dearest, self._best + _BEAM * self._weight)

    def _promise(self, state: State) -> float:
        """Its cost with the straight way on to the fix, so that one that lags gains nothing."""
        return state.cost + distance(state.x - self._x, state.y - self._y)

    def _price(self, state: State) -> float:
        """Normal errors near the road, and a long tail."""
        errors = max(distance(state.x - self._x, state.y - self._y) - self._free_m, 0.0) / _ERROR_M
        weights = errors * errors / 2 if errors < 2 else min(2 * errors - 2, _POOR)
        road = state.road
        if road is not None:
            if self._needed_m_s > road.free_m_s:
                weights += _TOO_FAST * min(self._needed_m_s / road.free_m_s - 1, 1.0)
            if road in self._shunned:
                weights += _SHUNNED
        return self._weight * weights

    def _settle(self) -> None:
        for arrival in self._arrivals:
            arrival.cost += self._price(arrival)
        limit = self._best + _BEAM * self._weight
        self._states = [
            state
            for state in self._next + self._arrivals
            if self._promise(state) < limit or state.road is None
        ]


_NONE: Final[list[State]] = []


def _off(spot: Spot) -> float:
    return spot.off
