"""What `hivewise fleet` reports."""

import msgspec


class Box(msgspec.Struct, frozen=True):
    """A listed box. The fields from `version` on are null if it sent no report in time."""

    name: str
    up: bool
    sector: str
    address: str | None
    version: str | None = None
    edition: int | None = None
    load_percent: int | None = None
    vouching: bool | None = None
    certificate_expires: str | None = None
    epoch: int | None = None
    """A random name for its disk, which changes whenever that may have lost something."""
    zones_catching_up: int | None = None
    zones_handing_over: int | None = None
    stuck_zones: list[int] | None = None
    """Those whose disks are lost, and which no box that is down could make whole."""


class ShortZone(msgspec.Struct, frozen=True):
    """A zone with under half of its keepers up."""

    zone: int
    keepers: int
    down: list[str]


class Fleet(msgspec.Struct, frozen=True):
    """The network as one box sees it.

    `phones` counts by version the phones' open links to the boxes that reported. A sleeping phone
    soon has none, and a running one may have several.
    """

    seen_from: str
    boxes: list[Box]
    short_zones: list[ShortZone]
    phones: dict[str, int]
    retiring: list[Box] = []
    """Retired boxes that are still handing zones over, and must keep running."""
    list_number: int = 0
    settled_list: int = 0
    """The latest list that two thirds of the boxes before it are known to have heard of."""
    stuck_runs: list[tuple[int, int]] = []
    """The boxes' stuck zones, as the first and the last of each run of them on the map."""
