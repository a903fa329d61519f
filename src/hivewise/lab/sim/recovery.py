"""Whether a schedule's zones come back once its faults have ended.

A zone may stay unwhole only where docs/restarts.md says that it waits for the operator.
"""

from collections.abc import Iterator, Sequence
from typing import Final, NamedTuple

from hivewise.lab.sim.city import City
from hivewise.lab.sim.faults import Fault
from hivewise.routing.ring import seating_of

_COST_A_DISK: Final = "wipe", "restore", "old_disk", "lost", "retire", "switch_off"


class Ending(NamedTuple):
    wrong: list[str]
    may_label: bool
    """Whether some zone may still wait for the operator."""


class Recovery:
    """Make it at the end of the run."""

    def __init__(self, city: City, faults: Sequence[Fault]) -> None:
        self._city, self._faults = city, faults
        self._seatings = [seating_of(hubs) for hubs in city.network.authority.issued]
        self._listed = [{*seating.seat_of} for seating in self._seatings]
        self._gone = self._struck(_COST_A_DISK) & set[str]().union(*self._listed)
        # Once any disk is gone, a box that has yet to catch up may count as gone too.
        self._doubted = self._gone and self._gone | self._struck(["add"])

    def _struck(self, kinds: Sequence[str]) -> set[str]:
        return {name for fault in self._faults if fault.kind in kinds for name in fault.names}

    def _has_its_disks(self, place: int) -> bool:
        if any(3 * len(listed & self._gone) >= 2 * len(listed) for listed in self._listed):
            return False
        for seating in self._seatings if self._doubted else ():
            keepers = {seating.names[seat] for seat in seating.keepers(place, seating.listed)}
            if 2 * len(keepers & self._doubted) >= len(keepers):
                return False
        return True

    def ending(self) -> Ending:
        network = self._city.network
        maps = {device.city or network.city for device in self._city.running()}
        places = {zone: place for city in maps for zone, place in city.place_of.items()}
        lost = {zone for zone, place in places.items() if not self._has_its_disks(place)}
        excused = set() if self._struck(["give_up"]) else lost
        return Ending([*self._wrong(lost, excused)], bool(excused))

    def _wrong(self, lost: set[int], excused: set[int]) -> Iterator[str]:
        network = self._city.network
        for name, tables in network.tables().items():
            if zones := sorted({table.zone for table in tables.unsure} - excused):
                yield f"stuck: {len(zones)} zones are not whole on {name}, such as {zones[0]}"
                break
        given_up = {
            zone for loss in network.authority.current.contents.losses for zone in loss.zones
        }
        if sound := sorted(given_up - lost):
            yield f"given_up: {len(sound)} zones that had most of their disks, such as {sound[0]}"
