"""What an app can tell its node about the phone, which silence would show only later."""

import datetime as dt
from typing import Annotated

import msgspec

from hivewise.routing.interface import Event


class Notice(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    event: Event


class Budget(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How long the app can let the node run."""

    budget_s: Annotated[float, msgspec.Meta(gt=0, le=3600)]


class Synced(msgspec.Struct, frozen=True):
    """`done` is whether all that was due has its receipt. Sync again at `next_run_at`."""

    done: bool
    next_run_at: dt.datetime
    shared_until: dt.datetime | None = None
