"""One stored observation.

A time that came with an offset keeps one, and is put on the city's clock when it is read. So a
correction of that clock rewrites nothing. A time with no offset was on the city's clock already.
"""

import struct
from contextlib import suppress
from datetime import datetime, timedelta, timezone, tzinfo
from functools import lru_cache
from typing import Final, TypeAlias
from zlib import crc32

import msgspec

from hivewise.model.context import MODES, WEATHERS, Mode
from hivewise.model.observation import MAX_ID_BYTES, Observation

_CONTENT: Final = struct.Struct("<qqBd")
_WEATHER_CODES: Final = {weather: code for code, weather in enumerate(WEATHERS)}
_DAY_S: Final = 86_400
_OFFSET_STEP_S: Final = 900

RoadKey: TypeAlias = tuple[int, int]
"""Names a row of `roads`: the id that an app sent, and which of that id's roads it was."""
Numbered: TypeAlias = tuple[int, Observation]
"""A stored observation. Its `repeat` is `Trip.copy`."""
Form: TypeAlias = tuple[RoadKey, bool, int, int, float]
"""Road, whether the time has an offset, the time (then in UTC), weather and seconds."""


class Trip(msgspec.Struct, gc=False):
    """One row of `trips`. Numbers follow the order of arrival."""

    number: int
    sent_as: int
    time: int
    weather: int
    seconds: float
    checksum: int
    id: str | None = None
    repeat: int = 0
    """Which of a file's equal rows it was, in an import with no source."""
    sent: int = 0
    """Whether an app has sent it with no id."""
    generation: int = 0
    copy: int = 0
    """Which of the store's equal observations it is."""
    clock: int | None = None
    """The offset in seconds, plus a day, so that one bad bit cannot make another valid one."""
    source: str | None = None
    """Empty if an earlier format stored it, and its id may begin with a source."""
    nth: int | None = None
    """Which of its source's equal rows it is."""
    alias: str | None = None
    """Another name that it was sent under, by which it can be erased too."""
    mode: Mode | None = None
    journey: str | None = None
    paused: bool | None = None
    exit: int | None = None
    """Which of its road's `exits` it took. The fields after this are not stored."""
    segment: int = 0
    """The road's permanent id, or `sent_as` while it has none."""
    zone: tzinfo | None = None
    """The city's, in which it is read."""

    @classmethod
    def of(cls, o: Observation) -> "Trip":
        segment, time = o.segment, microseconds(o.wall_time)
        weather, seconds = _WEATHER_CODES[o.weather], float(o.seconds)
        checksum = crc32(_CONTENT.pack(segment, time, weather, seconds))
        trip = cls(0, segment, time, weather, seconds, checksum)
        trip.segment, trip.mode, trip.journey = o.segment, o.mode, o.journey
        trip.paused = o.paused or None
        if (offset := o.time.utcoffset()) is not None:
            trip.clock = offset // timedelta(seconds=1) + _DAY_S
        return trip

    @property
    def road(self) -> RoadKey:
        return self.sent_as, self.generation

    @property
    def name(self) -> str | None:
        """What an erase calls it."""
        return self.id and name_of(self.source, self.id)

    def form(self) -> Form:
        time = self.time if self.clock is None else self.time - (self.clock - _DAY_S) * 1_000_000
        return self.road, self.clock is not None, time, self.weather, self.seconds

    def content(self) -> bytes:
        """Empty if the row is damaged."""
        try:
            content = _CONTENT.pack(self.sent_as, self.time, self.weather, self.seconds)
        except struct.error:
            return b""
        return content if crc32(content) == self.checksum and self._is_well_formed() else b""

    def _is_well_formed(self) -> bool:
        """The checksum leaves these out, and one bad bit can give a column another type."""
        for name in self.source, self.journey:
            if name is not None and not (type(name) is str and len(name.encode()) <= MAX_ID_BYTES):
                return False
        return (
            type(self.id or "") is type(self.alias or "") is type(self.mode or "") is str
            and type(self.clock or 0) is type(self.exit or 0) is type(self.copy) is int
            and 0 <= self.copy < 2**31
        )

    def numbered_content(self) -> bytes:
        """Tells it from its equals in every copy of the store, whatever ids it had in each."""
        return self.content() + self.number.to_bytes(8)

    def counted_content(self) -> bytes:
        """Tells it from equals that came later, even in a store that numbers its rows anew."""
        return self.content() + f"copy {self.copy}".encode()

    def observation(self, next_segment: int | None = None) -> Observation:
        return Observation(
            self.segment,
            time_of(self.time, self.clock, self.zone),
            WEATHERS[self.weather],
            self.seconds,
            repeat=self.copy,
            mode=self.mode if self.mode in MODES else None,
            source=self.source or None,
            journey=self.journey or None,
            paused=bool(self.paused),
            next_segment=next_segment,
        )


def name_of(source: str | None, id: str) -> str:
    return f"{source}/{id}" if source else id


def microseconds(time: datetime) -> int:
    since = time - datetime.min  # dividing it would take twice as long
    return (since.days * _DAY_S + since.seconds) * 1_000_000 + since.microseconds


def time_of(stored: int, clock: int | None, zone: tzinfo | None) -> datetime:
    time = datetime.min + timedelta(0, 0, stored)
    if clock is not None and (offset := _offset_of(clock)):
        return on_clock(time.replace(tzinfo=offset), zone or offset)
    return time


def on_clock(time: datetime, zone: tzinfo) -> datetime:
    """The same moment, with the offset that the zone has then."""
    with suppress(OverflowError):
        offset = time.astimezone(zone).utcoffset()
        if offset is not None and offset != time.utcoffset():
            return time.astimezone(timezone(offset))
    return time


@lru_cache(maxsize=256)
def _offset_of(clock: object) -> timezone | None:
    if type(clock) is int and 0 < clock < 2 * _DAY_S and not clock % _OFFSET_STEP_S:
        return timezone(timedelta(seconds=clock - _DAY_S))
    return None
