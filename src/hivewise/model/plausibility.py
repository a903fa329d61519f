"""Times that no vehicle takes on a road: those logged in the wrong unit, and those of walkers.

The limits lie in the gap between the worst real traffic and the wrong units. The slowest of 356,447
measured times in Aarhus was 38 times its road's free-flow time, and milliseconds make about 1,000.
"""

from math import exp
from typing import Final

import msgspec

from hivewise.model.citymap import Segment
from hivewise.model.posterior import Evidence

_LONGEST_WAIT_S: Final = 600  # a barrier or a red light holds up even the shortest road
_SLOWEST: Final = 250  # times the free-flow time
_LONGEST_CROSSING_S: Final = 7200  # with the wait for a ferry or a bridge, which maps leave out
_DRIVEN: Final = (0.75, 250)  # times the free-flow time. A crossing cannot be told from these in ms
# A time is too short only by both measures, since a map may be wrong about either figure.
_FASTEST_KMH: Final = 200
_QUICKEST: Final = 0.25  # times the free-flow time
_CLOCK_TICK_S: Final = 1  # a position fixed once a second cannot time a short road any closer

_WALKING_KMH: Final = (2.5, 8.0)
_WALKING_PACE: Final = 3  # times the free-flow time, at least
_STEADY: Final = 0.23  # in log time, as rounded. A jam is seldom the same from one day to the next
_LONGEST_LIGHT_S: Final = 120  # a steady delay that is shorter may be a signal's cycle


def is_possible(road: Segment, seconds: float) -> bool:
    if seconds <= _LONGEST_WAIT_S + _SLOWEST * road.free_flow_s:
        return seconds >= _shortest_s(road)
    least, most = (1000 * pace * road.free_flow_s for pace in _DRIVEN)
    return seconds <= _LONGEST_CROSSING_S and not least <= seconds <= most


def check_possible(road: Segment, seconds: float) -> None:
    """Raises ValueError, naming the likely cause, for a time that is impossible for the road."""
    if is_possible(road, seconds):
        return
    what = (
        f"{seconds:g} seconds is impossible for segment {road.segment}, which is "
        f"{road.length_m:g} m long and takes {road.free_flow_s:g} s when empty"
    )
    if seconds > (shortest_s := _shortest_s(road)):
        raise ValueError(
            f"{what}. Is the value in milliseconds? If this is a ferry, give the map its real time"
        )
    raise ValueError(
        f"{what} (at least {shortest_s:.3g} s). Is the value a speed in km/h, or in minutes?"
    )


def driven(road: Segment | None, evidence: Evidence) -> Evidence | None:
    """Rounded evidence without its walks, or None if it is of nothing else."""
    if road is None:
        return evidence
    moving_s, waits = exp(evidence.mean), evidence.waits
    if _is_walk(road, moving_s, (evidence.squares / evidence.freedom) ** 0.5):
        return None
    if waits and waits.mean_s > _LONGEST_LIGHT_S:
        slow_s = moving_s + waits.mean_s
        if _is_walk(road, slow_s, waits.deviation_s / slow_s):
            return msgspec.structs.replace(evidence, waits=None)
    return evidence


def _is_walk(road: Segment, seconds: float, spread: float) -> bool:
    slowest, fastest = _WALKING_KMH
    return (
        seconds > _WALKING_PACE * road.free_flow_s
        and slowest <= 3.6 * road.length_m / seconds < fastest
        and spread < _STEADY
    )


def _shortest_s(road: Segment) -> float:
    return min(3.6 * road.length_m / _FASTEST_KMH, _QUICKEST * road.free_flow_s) - _CLOCK_TICK_S
