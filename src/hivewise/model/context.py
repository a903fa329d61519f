"""A context is (segment, days, hour, weather), packed into one integer.

The low byte is the *slot*: days, hour and weather. The rest is the segment. A segment id may use
all of 64 bits, so files and messages carry segment and slot apart.
"""

from typing import Final, Literal, TypeAlias

Weather: TypeAlias = Literal["clear", "rain", "snow", "fog"]
Days: TypeAlias = Literal["weekday", "weekend"]
Context: TypeAlias = int

WEATHERS: Final[tuple[Weather, ...]] = ("clear", "rain", "snow", "fog")
DAYS: Final[tuple[Days, ...]] = ("weekday", "weekend")
SLOTS: Final = len(DAYS) * 24 * len(WEATHERS)
NIGHT_PACE, DAY_PACE, RUSH_PACE = 1.0, 1.2, 1.5
"""Rules of thumb: a typical time in clear weather, as a multiple of the free-flow time."""


def slot_of(days: Days, hour: int, weather: Weather) -> int:
    return (DAYS.index(days) * 24 + hour) * 4 + WEATHERS.index(weather)


def describe_slot(slot: int) -> tuple[Days, int, Weather]:
    return DAYS[slot // 96], slot // 4 % 24, WEATHERS[slot % 4]


def context_of(segment: int, slot: int) -> Context:
    return segment << 8 | slot


def split(context: Context) -> tuple[int, int]:
    """The segment and the slot."""
    return context >> 8, context & 255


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
