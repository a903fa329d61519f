"""A question's parts and limits, checked in the same way wherever it comes in."""

import datetime as dt
import operator
import re
from contextlib import suppress
from functools import lru_cache
from typing import Any, Final

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.files.numbers import MAX_EXACT
from hivewise.model.context import MODES, WEATHERS, Mode, Weather
from hivewise.routing.interface import MAX_DEADLINE_S, MAX_HOP_LIMIT

DEADLINE_MS: Final = 400
TRIP_DEADLINE_MS: Final = 350
"""A trip waits for its slowest leg, so it often takes all the time that it is given."""
PLANNING_DEADLINE_MS: Final = 2000
"""For a trip whose roads or time of departure must first be found."""
HOP_LIMIT: Final = 8
MAX_LEGS: Final = 500
MAX_LEGS_IN_ALL: Final = 3000
"""Over all of a trip's departures."""
MARGIN_S: Final = 0.025
"""The last timer fires this early, since timers run late on a busy machine."""


class Question(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One segment at a time of day, as HH:MM in the city. `date` defaults to the city's today."""

    segment: int
    time: str
    weather: Weather
    date: dt.date | None = None
    deadline_ms: int = DEADLINE_MS
    hop_limit: int = HOP_LIMIT
    explain: bool = False
    mode: Mode = "car"


class Route(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True
):
    """Give `segments` in the order of travel, or a `line`: an encoded polyline, or GeoJSON.

    Give the `time` of departure, or `arrive_by`. Either is HH:MM, or a full date and time.
    `also_at` lists further departures on the same date. `deadline_ms` is 350 by default, or 2,000
    with a `line` or `arrive_by`. With `totals_only` the reply lists no legs. With `explain` each
    leg is asked by itself, and its reply has the steps.
    """

    segments: list[int] = []
    line: str | dict[str, Any] | list[list[float]] | None = None
    time: str | None = None
    arrive_by: str | None = None
    weather: Weather
    date: dt.date | None = None
    deadline_ms: int | None = None
    hop_limit: int = HOP_LIMIT
    also_at: list[str] = []
    mode: Mode = "car"
    totals_only: bool = False
    explain: bool = False
    # Defaults are not sent, since a node of 0.8.0 refuses a field that it does not know.

    @property
    def allowed_ms(self) -> int:
        if self.deadline_ms is not None:
            return self.deadline_ms
        is_plain = self.line is None and self.arrive_by is None
        return TRIP_DEADLINE_MS if is_plain else PLANNING_DEADLINE_MS


def segment_id(value: Any) -> int:
    """From an integer of any type, or a float that cannot have been rounded."""
    segment = None
    with suppress(TypeError):
        if isinstance(value, float) and value.is_integer() and abs(value) <= MAX_EXACT:
            segment = int(value)
        elif not isinstance(value, bool):
            segment = operator.index(value)
    if segment is None or not -(2**63) <= segment < 2**63:
        raise BadRequest(f"segment must be an integer below 2**63, not {value!r:.40}")
    return segment


@lru_cache(maxsize=2048)
def time_of_day(text: str) -> dt.time:
    match = re.fullmatch(r"([01]?[0-9]|2[0-3]):([0-5][0-9])(?::([0-5][0-9]))?", text)
    if match is None:
        raise BadRequest(f"time must be HH:MM from 00:00 to 23:59, not {text!r}")
    return dt.time(int(match[1]), int(match[2]), int(match[3] or 0))


def check_question(weather: str, deadline_ms: float, hop_limit: int) -> None:
    if weather not in WEATHERS:
        raise BadRequest(f"weather must be one of {', '.join(WEATHERS)}, not {weather!r}")
    if not 1 <= deadline_ms <= MAX_DEADLINE_S * 1000:
        raise BadRequest(f"deadline_ms must be from 1 to {MAX_DEADLINE_S * 1000:.0f}")
    if not 0 <= hop_limit <= MAX_HOP_LIMIT:
        raise BadRequest(f"hop_limit must be from 0 to {MAX_HOP_LIMIT}")


def mode_named(mode: str) -> Mode:
    """As a plain string, even if it came from numpy."""
    if mode not in MODES:
        raise BadRequest(f"mode must be one of {', '.join(MODES)}, not {mode!r:.40}")
    return MODES[MODES.index(mode)]


def inside(deadline_ms: float, margin_s: float = MARGIN_S) -> float:
    """Seconds from now at which to give up, so that the reply still arrives in time."""
    deadline_s = deadline_ms / 1000
    return deadline_s - min(margin_s, deadline_s / 2)
