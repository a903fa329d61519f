"""What a road usually takes, before anything is known of it. Coarse answers are multiples of it."""

from functools import cache
from math import log
from typing import Final

from hivewise.model.citymap import Segment
from hivewise.model.context import (
    DAY_PACE,
    NIGHT_PACE,
    RUSH_PACE,
    SLOTS_A_MODE,
    TRANSIT,
    Weather,
    describe_slot,
    mode_of,
    usual_pace,
)

SLOWER_IN: Final[dict[Weather, float]] = {"clear": 1.0, "rain": 1.15, "snow": 1.3, "fog": 1.1}
"""Rules of thumb, used only where nobody knows a leg in the trip's weather."""
OWN_KMH: Final = {"bike": 16.0, "walk": 4.8}
"""Likewise, for the modes that go at their own pace whatever the traffic and the weather."""
BUS_PACE: Final = 1.4
"""Times a car's, for the stops of a bus or tram."""
MOST_BUSY: Final = round(100 * log(RUSH_PACE))
"""The most that `busy_of` gives."""


def unhindered_s(road: Segment, slot: int) -> float:
    """The free-flow time of the slot's mode."""
    if slot < SLOTS_A_MODE or road.ferry:  # cars have the first slots
        return road.free_flow_s
    mode = mode_of(slot)
    if mode in TRANSIT:
        return BUS_PACE * road.free_flow_s
    return max(3.6 * road.length_m / OWN_KMH[mode], road.free_flow_s)


@cache
def pace_of(slot: int) -> float:
    """A typical time, as a multiple of the unhindered one."""
    hour, weather = paces_of(slot)
    return hour * weather


def busy_of(slot: int) -> int:
    """`traffic_of`, in hundredths of log time. It is 0 at night."""
    return round(100 * log(traffic_of(slot)))


@cache
def traffic_of(slot: int) -> float:
    """How busy the hour may be, as the usual pace of a night, a day or a rush.

    Jams outlast the hours that are usually slow, and a weekend begins late. A finer scale would
    tell more of when a rider travels.
    """
    if mode_of(slot) in OWN_KMH:
        return NIGHT_PACE
    days, hour, _ = describe_slot(slot)
    if days == "weekday" and (7 <= hour < 10 or 15 <= hour < 19):
        return RUSH_PACE
    return DAY_PACE if (6 if days == "weekday" else 9) <= hour < 22 else NIGHT_PACE


@cache
def paces_of(slot: int) -> tuple[float, float]:
    """What the hour and the weather each multiply a time by."""
    if mode_of(slot) in OWN_KMH:
        return 1.0, 1.0
    return usual_pace(slot), SLOWER_IN[describe_slot(slot)[2]]
