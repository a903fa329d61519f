"""What an operator tells a box about roads, and what an app tells its node about the phone."""

import datetime as dt
from typing import Annotated, Final

import msgspec

from hivewise.api.replies import Notice
from hivewise.model.context import Mode
from hivewise.routing.interface import Event

MOST_SEGMENTS: Final = 1000


class NoticeWanted(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """Give one of `closed`, `factor` and `clear`. With no `modes` it is for all of them.

    `until` is the next HH:MM on the city's clock, or a date and time in ISO 8601.
    """

    segments: list[int]
    until: str | None = None
    closed: bool = False
    factor: float | None = None
    clear: bool = False
    modes: list[Mode] = []


class NoticeGiven(msgspec.Struct, frozen=True):
    """It is safe for so many segments. It ends in `lasts_s`, whatever any clock says."""

    segments: int
    lasts_s: int


class Notices(msgspec.Struct, frozen=True):
    """`unheard_zones` is 0, or else all of them: the box is cut off or catching up."""

    notices: list[Notice]
    unheard_zones: int


class Notification(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    event: Event


class Budget(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How long the app can let the node run."""

    budget_s: Annotated[float, msgspec.Meta(gt=0, le=3600)]


class Synced(msgspec.Struct, frozen=True):
    """`done` is whether all that was due has its receipt. Sync again at `next_run_at`."""

    done: bool
    next_run_at: dt.datetime
    shared_until: dt.datetime | None = None
