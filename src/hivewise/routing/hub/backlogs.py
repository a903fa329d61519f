"""Changes that a phone has announced to its entry, but that its slow link has yet to bring."""

from typing import Final

from hivewise.routing.neighbour import Neighbour

_OVERDUE_S: Final = 5.0
"""The zones' keepers are then told to label, which takes up the rest of the grace."""
_GIVEN_UP_S: Final = 15.0
"""A phone that has sent no batch for this long has fallen asleep, or gone elsewhere."""


class Backlogs:
    def __init__(self) -> None:
        self._all: dict[Neighbour, tuple[float, float, list[int]]] = {}
        """When each began, when its last batch came, and the zones that are still to come."""

    def note(self, link: Neighbour, zones: list[int], now: float) -> None:
        began_at = self._all.pop(link, (now, now, zones))[0]
        if zones:
            self._all[link] = began_at, now, zones

    def overdue(self, now: float) -> set[int]:
        self._all = {link: one for link, one in self._all.items() if now < one[1] + _GIVEN_UP_S}
        late = [zones for began_at, _, zones in self._all.values() if now > began_at + _OVERDUE_S]
        return {zone for zones in late for zone in zones}
