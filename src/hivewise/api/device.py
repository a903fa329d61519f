"""What an app reads and sets on its own device, apart from questions."""

import datetime as dt
from typing import Annotated

import msgspec

from hivewise.model.areas import Area
from hivewise.model.context import Days, Weather
from hivewise.routing.interface import Kind


class Controls(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The rider's switches. They outlast a restart."""

    share: bool
    relay: bool
    suspended: bool


class Switches(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Changes to the controls. One that is left out stays as it is."""

    share: bool | None = None
    relay: bool | None = None
    suspended: bool | None = None


class Erasure(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Observations that match every filter given. With no filter, `everything` must be true."""

    ids: list[str] | None = None
    segments: list[Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]] | None = None
    area: Area | None = None
    since: dt.datetime | None = None
    until: dt.datetime | None = None
    everything: bool = False


class Shared(msgspec.Struct, frozen=True):
    """One context that this device offers, with what an asker would be told."""

    segment: int
    days: Days
    hour: int
    weather: Weather
    seconds: float
    low_s: float
    high_s: float
    confidence: float
    count: int


class Failure(msgspec.Struct, frozen=True):
    error: str


class Stored(msgspec.Struct, frozen=True):
    """Every observation sent is on the disk: `duplicates` of them were there already."""

    stored: int
    duplicates: int


class Erased(msgspec.Struct, frozen=True):
    erased: int


class Status(msgspec.Struct, frozen=True):
    """`settled` is ready with no link, offer or catching up left to do."""

    node: str
    kind: Kind
    role: str
    ready: bool
    settled: bool
    observations: int
    model_version: int
    contexts: int
    neighbours: list[str]
    advertised: str | None
    map: str
    time_zone: str
    today: str
    controls: Controls
    certificate_expires: str
    version: str
    gauges: dict[str, float]
    counters: dict[str, int]
