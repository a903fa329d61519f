"""Whether a ride that names no mode may be taken for a car's.

A cyclist has the fixes of a car that is held up all the way, so only the app can say which it was.
journal/bugs/2120-bicycle-with-no-mode.md has the measurements.
"""

from typing import Final

from hivewise.matching.rides import Driven

_CYCLING_M_S: Final = 32 / 3.6
_DOWNHILL: Final = 0.1
"""The share of a cyclist's way that may be quicker than that."""
_HELD_UP: Final = 1.5
_FEWEST_M: Final = 500.0
"""Of roads that are `_HELD_UP` times as quick as the ride. On fewer, it shows little either way."""


def may_be_unpowered(legs: list[Driven]) -> bool:
    timed = [(leg.road.length_m / leg.seconds, leg.road) for leg in legs if leg.seconds]
    timed = sorted([one for one in timed if not one[1].ferry], key=lambda one: -one[0])
    quicker_m = _DOWNHILL * sum([road.length_m for _, road in timed])
    for top_m_s, road in timed:
        if (quicker_m := quicker_m - road.length_m) <= 0:
            free = [one for _, one in timed if one.length_m > _HELD_UP * top_m_s * one.free_flow_s]
            return top_m_s < _CYCLING_M_S and sum([one.length_m for one in free]) >= _FEWEST_M
    return False
