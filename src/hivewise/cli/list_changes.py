"""What `hivewise ca` checks before it changes the list, and what it takes from `hivewise fleet`."""

from collections.abc import Collection
from pathlib import Path
from typing import Final

import msgspec

from hivewise.api.errors import BadRequest
from hivewise.api.fleet import Fleet
from hivewise.model.citymap import LINE
from hivewise.pki.hublist import HubList
from hivewise.routing.ring import Seating, wound_share

_MOST_REWOUND: Final = 0.17
"""A single box winds or unwinds up to a sixth of the zones, so no step can do with less."""


def read_fleet(file: Path) -> Fleet:
    data = file.read_bytes()
    # Windows PowerShell saves a command's output as UTF-16.
    encoding = "utf-16" if data[:2] in (b"\xff\xfe", b"\xfe\xff") else "utf-8-sig"
    try:
        return msgspec.json.decode(data.decode(encoding), type=Fleet)
    except (msgspec.DecodeError, UnicodeError) as error:
        raise BadRequest(f"{file} is not the output of `hivewise fleet --json`: {error}") from None


def epochs_to_name(fleet: Fleet) -> list[int]:
    """A loss stays on the list, so it names only the disks that lack some zone."""
    epochs = [box.epoch for box in fleet.boxes if box.epoch and box.zones_catching_up]
    if not epochs:
        raise BadRequest("no box in that file lacks any zone, so there is nothing to give up")
    return epochs


def stuck_zones(fleet: Fleet) -> list[int]:
    """A loss names its zones. Any other may only be waiting for its keepers when the word comes."""
    zones = sorted({zone for box in fleet.boxes for zone in box.stuck_zones or ()})
    if zones:
        return zones
    advice = "Run `hivewise fleet --json` again"
    if down := [box.name for box in fleet.boxes if not box.up]:
        advice = (
            f"Start the boxes that are down, such as {down[0]}, or retire them with --switched-off "
            "if their disks are gone. Then run `hivewise fleet --json` again"
        )
    raise BadRequest(
        "no zone in that file has waited for 30 s with its keepers running, so they may still be "
        f"catching up. {advice}"
    )


def must_stay(hubs: HubList, retiring: Collection[str]) -> list[str]:
    """Those to retire in a later step, so that every zone has a keeper that stays. A zone with
    none would not answer for its sleepers until the handover ended. A zone that is wound anew
    also loses its keepers, so a step may move no more of those than a single box does.
    """
    seating = Seating(hubs)
    leaving = {seating.seat_of[name] for name in retiring if name in seating.seat_of}
    if not 1 < len(leaving) < seating.count:  # with no hub left, there is no later step
        return []
    staying = set[int]()
    # The authority may have no map, so it tries places that lie far closer together than hubs do.
    for place in range(0, LINE, LINE // max(4096, 16 * seating.count)):
        keepers = seating.keepers(place, seating.listed)
        if leaving.issuperset(keepers):
            leaving.remove(keepers[0])
            staying.add(keepers[0])
    wound = wound_share(seating.count)
    while abs(wound_share(seating.count - len(leaving)) - wound) > _MOST_REWOUND:
        staying.add(leaving.pop())
    return sorted(seating.names[seat] for seat in staying)
