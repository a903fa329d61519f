"""One trip along one segment. It never leaves the device that made it."""

from datetime import datetime
from typing import Final, Literal, TypeAlias

import msgspec

from hivewise.model.calendar import USUAL, Calendar
from hivewise.model.context import MODES, WEATHERS, Context, Mode, Weather, context_of, with_mode

MIN_SECONDS: Final = 0.001
MAX_SECONDS: Final = 86_400
MAX_ID_BYTES: Final = 128

Sample: TypeAlias = tuple[Context, int, float]
"""All that the model needs of an observation: its context, its date's ordinal and its seconds."""


class Observation(msgspec.Struct, frozen=True, gc=False, omit_defaults=True):
    """Raises ValueError, naming the cause, rather than hold something that cannot be stored."""

    segment: int
    time: datetime
    """On the city's clock if it has no zone. A node converts one that has, as it arrives.

    It then has the city's offset, and follows a later correction of the city's zone.
    """
    weather: Weather
    seconds: float
    id: str | None = None
    """Makes a retry harmless: an id is stored once."""
    repeat: int = 0
    """For a file's row with no id: which of that file's equal rows it is, from 1.

    So a second import of the file adds nothing.
    """
    mode: Mode | None = None
    """With none, the device's default. Failing that it is a car, unless it looks like a walk."""
    source: str | None = None
    """The log or app that it came from. Ids and equal rows count once in each source."""
    journey: str | None = None
    """The same for all the legs of one journey, however many calls bring them."""
    paused: bool = False
    """The rider chose to stop on this leg, so it is stored but not counted."""
    ongoing: bool | None = None
    """Whether more legs of its journey will follow. Give False on the last, or a phone holds a
    fresh journey back for up to 2 hours, in case the next road is only slow."""
    next_segment: int | None = None
    """The road that the rider turned into. With none, that of the journey's next leg."""
    map_told: bool = False
    """For a file's row: its user has said which map's ids it has, so they are never in doubt."""
    if_erased: Literal["skip", "store"] | None = None
    """One that the rider has erased is left out, unless this is `store`. A file's has `skip`."""
    logged_road: tuple[int, int, int, float, float, float] | None = None
    """With `map_told`: its road on that map, by which an erase from that time knows it. These are
    the first fields of a `Segment`."""

    def __post_init__(self) -> None:
        if not -(2**63) <= self.segment < 2**63:
            raise ValueError(f"segment {self.segment} does not fit in 64 bits")
        if self.next_segment is not None and not -(2**63) <= self.next_segment < 2**63:
            raise ValueError(f"next_segment {self.next_segment} does not fit in 64 bits")
        if self.mode is not None and self.mode not in MODES:
            raise ValueError(f"mode {self.mode!r} is not one of {', '.join(MODES)}")
        if self.weather not in WEATHERS:
            raise ValueError(f"weather {self.weather!r} is not one of {', '.join(WEATHERS)}")
        if not MIN_SECONDS <= self.seconds <= MAX_SECONDS:
            raise ValueError(
                f"seconds must be from {MIN_SECONDS} to {MAX_SECONDS}, not {self.seconds}"
            )
        if self.id is not None:
            _check_name("id", self.id)
        if self.source is not None:
            _check_name("source", self.source)
        if self.journey is not None:
            _check_name("journey", self.journey)
        if not 0 <= self.repeat < 2**31:
            raise ValueError(f"repeat must be from 0 to {2**31 - 1}, not {self.repeat}")

    @property
    def wall_time(self) -> datetime:
        return self.time.replace(tzinfo=None) if self.time.tzinfo else self.time

    @property
    def context(self) -> Context:
        return self.context_in(USUAL)

    def context_in(self, calendar: Calendar) -> Context:
        slot = calendar.slot_at(self.time, self.weather)
        return context_of(self.segment, with_mode(slot, self.mode) if self.mode else slot)

    def sample(self, calendar: Calendar = USUAL) -> Sample:
        return self.context_in(calendar), self.time.toordinal(), self.seconds


def _check_name(field: str, name: str) -> None:
    if not 0 < len(name.encode()) <= MAX_ID_BYTES:
        raise ValueError(f"{field} must be 1 to {MAX_ID_BYTES} bytes long")
