"""Times that no vehicle takes on a road, such as those logged in the wrong unit.

The limits lie in the gap between the worst real traffic and the wrong units. The slowest of 356,447
measured times in Aarhus was 38 times its road's free-flow time, and milliseconds make about 1,000.
"""

from typing import Final

from hivewise.model.citymap import Segment
from hivewise.model.context import Mode

_LONGEST_WAIT_S: Final = 600  # a barrier or a red light holds up even the shortest road
_SLOWEST: Final = 250  # times the free-flow time
_LONGEST_CROSSING_S: Final = 7200  # with the wait for a ferry or a bridge, which maps leave out
_DRIVEN: Final = (0.75, 250)  # times the free-flow time. A crossing cannot be told from these in ms
# A time is too short only by both measures, since a map may be wrong about either figure.
_FASTEST_KMH: Final = 200
_QUICKEST: Final = 0.25  # times the free-flow time
_UNPOWERED_KMH: Final = {
    "bike": 100,
    "walk": 30,
}  # beyond a descent and a sprint, except on a ferry
_CLOCK_TICK_S: Final = 1  # a position fixed once a second cannot time a short road any closer


def is_possible(road: Segment, seconds: float, mode: Mode | None = None) -> bool:
    if seconds <= _LONGEST_WAIT_S + _SLOWEST * road.free_flow_s:
        return seconds >= _shortest_s(road, mode)
    least, most = (1000 * pace * road.free_flow_s for pace in _DRIVEN)
    return seconds <= _LONGEST_CROSSING_S and not least <= seconds <= most


def check_possible(road: Segment, seconds: float, mode: Mode | None = None) -> None:
    """Raises ValueError, naming the likely cause, for a time that is impossible for the road."""
    if is_possible(road, seconds, mode):
        return
    what = (
        f"{seconds:g} seconds is impossible for segment {road.segment}, which is "
        f"{road.length_m:g} m long and takes {road.free_flow_s:g} s when empty"
    )
    shortest_s = _shortest_s(road, mode)
    if is_possible(road, seconds):
        raise ValueError(f"{what} (at least {shortest_s:.3g} s for mode {mode}). Was it driven?")
    if seconds > shortest_s:
        raise ValueError(
            f"{what}. Is the value in milliseconds? If this is a ferry, give the map its real time"
        )
    raise ValueError(
        f"{what} (at least {shortest_s:.3g} s). Is the value a speed in km/h, or in minutes?"
    )


def _shortest_s(road: Segment, mode: Mode | None) -> float:
    if mode is not None and mode in _UNPOWERED_KMH and not road.ferry:
        return 3.6 * road.length_m / _UNPOWERED_KMH[mode] - _CLOCK_TICK_S
    return min(3.6 * road.length_m / _FASTEST_KMH, _QUICKEST * road.free_flow_s) - _CLOCK_TICK_S
