"""A ride, as an app sends it and as it comes back."""

import datetime as dt
from pathlib import Path

import msgspec

from hivewise.files.traces import read_fixes
from hivewise.model.context import Mode, Weather


class Fix(msgspec.Struct, frozen=True, gc=False):
    """One GPS position, in degrees. A `time` with no zone is on the city's clock."""

    time: dt.datetime
    lat: float
    lon: float


class Trace(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The fixes of one journey. With no `mode` here or on the device, only a car's is taken.

    `id` names the journey, and defaults to a keyed digest of the fixes. A retry is harmless.
    """

    fixes: list[Fix]
    mode: Mode | None = None
    weather: Weather = "clear"
    id: str | None = None
    with_erased: bool = False
    """Also stores the legs that the rider has erased."""


class RideLeg(msgspec.Struct, frozen=True, gc=False):
    """A road that was entered at `time`. If it could not be timed, that is only a guess."""

    segment: int
    time: dt.datetime
    seconds: float | None


class Ride(msgspec.Struct, frozen=True):
    """The timed `legs` are on the disk: `duplicates` of them were there already."""

    stored: int
    duplicates: int
    journey: str
    """By which it can be erased."""
    legs: list[RideLeg]
    erased: int = 0
    """How many legs were left out, since the rider has erased them. They have no `seconds`."""


def read_trace(path: str | Path) -> list[Fix]:
    """From GPX, or a CSV with `time,lat,lon`. Raises ValueError, naming the cause."""
    return [Fix(*fix) for fix in read_fixes(Path(path))]
