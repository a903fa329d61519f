"""What an app reads and sets on its own device, apart from questions."""

import datetime as dt
from typing import Annotated, Final, Literal

import msgspec

from hivewise.model.areas import Area
from hivewise.model.context import Days, Mode, Weather
from hivewise.routing.interface import Kind

MAX_AREAS: Final = 100


class Controls(msgspec.Struct, frozen=True, omit_defaults=True):
    """The rider's switches. They outlast a restart."""

    share: bool
    relay: bool
    suspended: bool
    hide_ends: bool = msgspec.field(default_factory=lambda: True)  # so that it is always written
    """Whether the roads round the ends of trips are withheld. The config sets it."""
    live: bool = False
    """Whether deposits are off, so that this phone answers only while it runs."""


class Switches(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Changes to the controls. One that is left out stays as it is."""

    share: bool | None = None
    relay: bool | None = None
    suspended: bool | None = None
    live: bool | None = None


class AreaChanges(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Changes to the private areas, made together. Those that it does not name stay."""

    add: list[Area] = []
    remove: list[Area] = []


class Erasure(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """Observations that match every filter given. With no filter, `everything` must be true."""

    ids: list[str] | None = None
    segments: list[Annotated[int, msgspec.Meta(ge=-(2**63), le=2**63 - 1)]] | None = None
    area: Area | None = None
    since: dt.datetime | None = None
    until: dt.datetime | None = None
    """The period ends just before it."""
    everything: bool = False
    sources: list[str] | None = None
    journeys: list[str] | None = None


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
    alias: str
    """The name under which this device gives that answer."""
    model_version: int
    mode: Mode = "car"
    off_map: bool = False
    """Whether this node's `map` has no id for the road, so that `segment` is the network's."""


class SharedCoarse(msgspec.Struct, frozen=True):
    """One coarse answer of this device: a `segment` at any hour, or a `road_class` in its zone.

    `pace` is a multiple of what the map suggests. Keepers see the `alias`, and no rider does.
    """

    zone: int
    segment: int | None
    road_class: int | None
    mode: Mode
    pace: float
    count: int
    alias: str


class Withheld(msgspec.Struct, frozen=True):
    """A road on which this device has trips, and about which it tells others nothing."""

    segment: int
    why: Literal["private_area", "trip_end", "not_sharing"]
    contexts: int
    """How many it knows well enough to answer for its own rider."""
    off_map: bool = False
    """As in `Shared`."""


class Stored(msgspec.Struct, frozen=True, omit_defaults=True):
    """Every observation sent is on the disk: `duplicates` of them were there already."""

    stored: int
    duplicates: int
    unknown_segments: list[int] = []
    """Those that this device's map lacks. Their trips count once a map has them."""
    erased: int = 0
    """How many of the duplicates are not on the disk, since the rider has erased them."""


class Itemized(msgspec.Struct, frozen=True, omit_defaults=True):
    """For `hivewise observe`, which sends several files in one call and counts each apart."""

    stored: int
    duplicates: int
    unknown_segments: list[int] = []
    known: list[int] = []
    """The places of the duplicates in the call. Empty if nothing was new."""
    bad: dict[int, str] = {}
    """The place of each bad row, with the cause. If there is any, nothing was stored."""
    erased: list[int] = []
    """The places of those duplicates that are not on the disk, since they were erased."""


class Period(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """On the city's clock. Neither time is itself in it."""

    since: dt.datetime | None = None
    until: dt.datetime | None = None


class Erased(msgspec.Struct, frozen=True, omit_defaults=True):
    """The trips no longer shape this device's answers."""

    erased: int
    pending: str | None = None
    """Why they have not yet left the disk, if so. The node finishes by itself."""
    unplaced: list[int] = []
    """Segments with trips that the area may have missed, as no map ever told where they lie."""
    shared_until: dt.datetime | None = None
    """If the keepers have yet to confirm it: until when they may serve the old answers."""

    @property
    def about_unplaced(self) -> str:
        return (
            "There are also trips on roads that are not on the map, and may lie in that area."
            f" Erase them with a wider area, or by segment: {' '.join(map(str, self.unplaced))}"
        )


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
    map_digest: str = ""
    map_decimal: Literal["point", "comma"] | None = None
    held_back: int = 0
    """Observations of fresh trips, which the model has yet to learn."""
    erase_pending: bool = False
    """Whether erased trips are still on the disk."""
    warnings: list[str] = []
    map_ragged: bool = False
    edition: int = 0
    """The number of the signed edition in force, or 0 if the network has none."""
    network_map: str = ""
    """The digest of the map in force. `map_digest` is that of `map`, whose ids the apps use."""
    calendar_digest: str = ""
    differs_from: list[str] = []
    """The neighbouring boxes whose own map or calendar is not this box's."""
    needs_restart: list[str] = []
    """The settings that the last reload found changed, and could not apply."""
    overruled: list[str] = []
    """Those that it found changed, and that the network's calendar overrules."""
    shared_until: dt.datetime | None = None
    """While a change has no receipt: until when keepers may serve the answers that it replaces."""
    network_map_file: str = ""
    """The node's built copy of the map in force."""
    epoch: int | None = None
    """On a hub, for `ca lost`: a random name for its disk, which changes if that loses anything."""
    doubts: dict[str, str] = {}
    """Why a hub does not vouch in some of its zones: a sentence for each cause."""
