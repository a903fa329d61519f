"""Which of a world's devices are its first hubs, and which the others join through."""

from collections.abc import Sequence
from typing import Final

from hivewise.lab.world import Device, Event
from hivewise.pki.seating import LISTED_RELAYS

SEEDS: Final = 4
"""In each device's config."""
_ASLEEP_S: Final = 0.001


def sleepers(events: Sequence[Event]) -> set[str]:
    """The devices that the world begins with asleep."""
    pauses = (event for event in events if event.action == "pause" and event.at_s <= _ASLEEP_S)
    return {name for event in pauses for name in event.devices}


class Cast:
    """Devices are given by their rows in devices.csv.

    Each of several machines has only a copy of the authority, and so cannot add to its list.
    There, hubs that are absent at the start are listed with the others.
    """

    def __init__(self, devices: Sequence[Device], events: Sequence[Event], machines: int) -> None:
        self.absent = {name for e in events if e.action == "absent" for name in e.devices}
        away = {row for row, device in enumerate(devices) if device.name in self.absent}
        rows = sorted(range(len(devices)), key=away.__contains__)
        boxes = [row for row in rows if devices[row].role == "fog"]
        relays = [row for row in rows if devices[row].role == "relay"]
        self.may_seed = [row for row in boxes + relays if devices[row].dialable and row not in away]
        """The first founds the network."""
        if not self.may_seed:
            raise ValueError(
                "no device that is present at the start can be dialled, so none can join"
            )
        later = away if machines == 1 else set()
        hubs = relays[:LISTED_RELAYS] if later.issuperset(boxes) else boxes
        self.hubs = [row for row in hubs if row not in later]
        """Those on the authority's first list, in the order of their seats."""
        self.hubs_away = len(away.intersection(self.hubs))
        self.late = later.intersection(hubs + boxes)
        """Those that are enrolled, and so listed, when they first start."""
