"""The roads that planned lines are matched to. A box is asked about the same streets all day."""

from typing import Final

from hivewise.matching.roads import Roads
from hivewise.model.citymap import CityMap
from hivewise.model.context import Mode
from hivewise.node.ids import AppIds

MOST_KEPT: Final = 30_000
"""Roads and tiles, which take about 1 kB each. Past that they are read again."""


def drawn_map(ids: AppIds) -> CityMap:
    """The newest map in the apps' ids."""
    return ids.city if ids.names_all else ids.map


class Atlas:
    def __init__(self) -> None:
        self._kept: dict[Mode, Roads] = {}

    def roads(self, ids: AppIds, mode: Mode) -> Roads:
        """Raises ValueError for a map with no lines."""
        city, kept = drawn_map(ids), self._kept.values()
        if any(one.city is not city for one in kept) or sum(one.size for one in kept) > MOST_KEPT:
            self._kept = {}
        if mode not in self._kept:
            self._kept[mode] = Roads(city, mode)
        return self._kept[mode]
