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


def slot_of(days: Days, hour: int, weather: Weather) -> int:
    return (DAYS.index(days) * 24 + hour) * 4 + WEATHERS.index(weather)


def describe_slot(slot: int) -> tuple[Days, int, Weather]:
    return DAYS[slot // 96], slot // 4 % 24, WEATHERS[slot % 4]


def context_of(segment: int, slot: int) -> Context:
    return segment << 8 | slot


def split(context: Context) -> tuple[int, int]:
    """The segment and the slot."""
    return context >> 8, context & 255


def slot_distance(one: int, other: int) -> float:
    """How poor a stand-in one slot is for another, in hours of the same day and weather."""
    days, hour, weather = describe_slot(one)
    other_days, other_hour, other_weather = describe_slot(other)
    hours = abs(hour - other_hour)
    return min(hours, 24 - hours) + 1.5 * (weather != other_weather) + 3.25 * (days != other_days)
