"""Many questions in one call."""

import datetime as dt
from typing import Final

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.api.questions import DEADLINE_MS, HOP_LIMIT, check_question
from hivewise.model.context import WEATHERS, Mode, Weather

MAX_QUESTIONS: Final = 1000


class ShortQuestion(msgspec.Struct, frozen=True, forbid_unknown_fields=True, gc=False):
    """One segment at a time of day, as HH:MM in the city."""

    segment: int | str
    time: str
    weather: Weather


class Questions(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Up to 1,000 questions that share a deadline. `date` defaults to the city's today."""

    questions: list[ShortQuestion]
    mode: Mode = "car"
    date: dt.date | None = None
    deadline_ms: int = DEADLINE_MS
    hop_limit: int = HOP_LIMIT
    explain: bool = False


def check_many(count: int, deadline_ms: float, hop_limit: int) -> None:
    if count > MAX_QUESTIONS:
        raise BadRequest(f"ask at most {MAX_QUESTIONS:,} questions in one call")
    check_question(WEATHERS[0], deadline_ms, hop_limit)
