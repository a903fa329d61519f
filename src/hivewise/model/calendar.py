"""What a city's clock shows at each moment, and which of its dates have a weekend's traffic."""

from collections.abc import Iterable
from datetime import date, datetime
from functools import lru_cache
from hashlib import blake2s
from typing import Final, Self
from zlib import crc32
from zoneinfo import ZoneInfo

import msgspec

from hivewise.model.context import DAYS, WEATHERS, Days, Weather, slot_of
from hivewise.model.offsets import Offsets, clock_with, offsets_of

DAY_NAMES: Final = ("mon", "tue", "wed", "thu", "fri", "sat", "sun")

_LAST_DAY: Final = date.max.toordinal()
_SLOTS: Final = {w: [[slot_of(d, h, w) for h in range(24)] for d in DAYS] for w in WEATHERS}


class Calendar(msgspec.Struct, frozen=True):
    """Two that mean the same are equal, so a stored one shows whether the config has changed."""

    weekend: frozenset[int] = frozenset({5, 6})
    """Monday is 0."""
    holidays: frozenset[date] = frozenset()
    """They count as weekend days."""
    zone: str = "UTC"
    """Only a name. Devices' time-zone files differ, so `offsets` says what the clock does."""
    offsets: Offsets = Offsets()

    @classmethod
    def of(
        cls,
        weekend: Iterable[str] = ("sat", "sun"),
        holidays: Iterable[date] = (),
        zone: str = "UTC",
    ) -> Self:
        """By this machine's rules for the zone. Raises ValueError for an unknown day or zone."""
        days = set()
        for name in weekend:
            if name.lower() not in DAY_NAMES:
                raise ValueError(f"weekend day {name!r} is not one of {', '.join(DAY_NAMES)}")
            days.add(DAY_NAMES.index(name.lower()))
        dates = frozenset(date(d.year, d.month, d.day) for d in holidays)
        return cls(frozenset(days), dates, zone, offsets_of(zone))

    @property
    def clock(self) -> ZoneInfo:
        """Use it wherever a time zone is wanted. It goes by `offsets` alone."""
        return clock_with(self.zone, self.offsets)

    @property
    def digest(self) -> str:
        """Twelve hex digits: equal for two that sort every moment alike, whatever their names."""
        meaning = sorted(self.weekend), sorted(self.holidays), self.offsets
        return blake2s(msgspec.msgpack.encode(meaning), digest_size=6).hexdigest()

    def local(self, unix_s: float) -> datetime:
        """What the city's clock shows then."""
        return datetime.fromtimestamp(unix_s, self.clock)

    def unix_s(self, time: datetime) -> float:
        """A time with no offset is on the city's clock. Its `fold` picks in a repeated hour."""
        return time.replace(tzinfo=time.tzinfo or self.clock).timestamp()

    def days_of(self, day: date) -> Days:
        return DAYS[day.weekday() in self.weekend or day in self.holidays]

    def slot_at(self, time: datetime, weather: Weather) -> int:
        """The slot of a time on the city's clock."""
        # Not through `days_of`: this runs for every stored trip, and most cities list no holidays.
        free = time.weekday() in self.weekend or (
            time.date() in self.holidays if self.holidays else False
        )
        return _SLOTS[weather][free][time.hour]


@lru_cache(maxsize=16)
def digest_until(calendar: Calendar, day: int) -> int:
    """Equal for two calendars that sorted the trips of the year up to that ordinal alike."""
    days = [datetime.fromordinal(n) for n in range(max(day - 365, 1), min(day, _LAST_DAY) + 1)]
    clock = calendar.clock
    sorting = [(calendar.days_of(one.date()), clock.utcoffset(one)) for one in days]
    return crc32(repr(sorting).encode()) if days else 0


USUAL: Final = Calendar()
"""Saturday and Sunday, and no holidays."""
