"""A context is (segment, mode, days, hour, weather), packed into one integer.

The low bits are the *slot*: mode, days, hour and weather. The rest is the segment. A segment id may
use all of 64 bits, so files and messages carry segment and slot apart.

Slots from `ANY_HOUR` on are of coarse answers, which no question names. From `BY_CLASS` on, the
segment is a zone's number. See journal/keys.md.

The turn that a rider takes at the road's end is no part of a context. See journal/turns.md.
"""

from collections.abc import Mapping
from typing import Final, Literal, TypeAlias

Weather: TypeAlias = Literal["clear", "rain", "snow", "fog"]
Days: TypeAlias = Literal["weekday", "weekend"]
Mode: TypeAlias = Literal["car", "bus", "bike", "walk", "tram"]
Context: TypeAlias = int

WEATHERS: Final[tuple[Weather, ...]] = ("clear", "rain", "snow", "fog")
DAYS: Final[tuple[Days, ...]] = ("weekday", "weekend")
ROAD_MODES: Final[tuple[Mode, ...]] = ("car", "bus", "bike", "walk")
"""Who may use a road of which the map says nothing."""
MODES: Final[tuple[Mode, ...]] = (*ROAD_MODES, "tram")
TRANSIT: Final[tuple[Mode, ...]] = ("bus", "tram")
SLOTS_A_MODE: Final = len(DAYS) * 24 * len(WEATHERS)
SLOTS: Final = len(MODES) * SLOTS_A_MODE
SLOT_BITS: Final = 10
SLOT_MASK: Final = (1 << SLOT_BITS) - 1
ANY_HOUR: Final = 960
"""Plus the mode's number: a road at any hour."""
BY_CLASS: Final = 984
CLASSES: Final = 8
"""`BY_CLASS` + `CLASSES` * the mode's number + the class: that class of road in a zone."""
NIGHT_PACE, DAY_PACE, RUSH_PACE = 1.0, 1.2, 1.5
"""Rules of thumb: a typical time in clear weather, as a multiple of the free-flow time."""


def slot_of(days: Days, hour: int, weather: Weather, mode: Mode = "car") -> int:
    return ((MODES.index(mode) * 2 + DAYS.index(days)) * 24 + hour) * 4 + WEATHERS.index(weather)


def describe_slot(slot: int) -> tuple[Days, int, Weather]:
    return DAYS[slot // 96 % 2], slot // 4 % 24, WEATHERS[slot % 4]


def mode_of(slot: int) -> Mode:
    return MODES[slot // SLOTS_A_MODE]


def with_mode(slot: int, mode: Mode) -> int:
    return MODES.index(mode) * SLOTS_A_MODE + slot % SLOTS_A_MODE


def slots_like(slot: int) -> range:
    """The slots of the same mode, itself among them. No other may stand in for it."""
    first = slot - slot % SLOTS_A_MODE
    return range(first, first + SLOTS_A_MODE)


def context_of(segment: int, slot: int) -> Context:
    return segment << SLOT_BITS | slot


def split(context: Context) -> tuple[int, int]:
    """The segment and the slot."""
    return context >> SLOT_BITS, context & SLOT_MASK


def is_coarse(context: Context) -> bool:
    return context & SLOT_MASK >= ANY_HOUR


def zone_for(zone_of: Mapping[int, int], context: Context) -> int | None:
    """None if its road is not on the map."""
    segment = context >> SLOT_BITS
    return segment if context & SLOT_MASK >= BY_CLASS else zone_of.get(segment)


def usual_pace(slot: int) -> float:
    days, hour, _ = describe_slot(slot)
    if days == "weekday" and hour in (7, 8, 16, 17):
        return RUSH_PACE
    return DAY_PACE if 6 <= hour < 22 else NIGHT_PACE


def slot_distance(wanted: int, other: int) -> float:
    """How poor a stand-in a slot is for the one wanted, in hours of the same day and weather.

    A busier hour says little about a quieter one, unless it is the next.
    """
    days, hour, weather = describe_slot(wanted)
    other_days, other_hour, other_weather = describe_slot(other)
    hours = min((hour - other_hour) % 24, (other_hour - hour) % 24)
    busier = usual_pace(other) > usual_pace(wanted) and (hours, days) != (1, other_days)
    return hours + 1.5 * (weather != other_weather) + 3.25 * (days != other_days) + 12 * busier
