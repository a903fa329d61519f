"""A routing index: the best confidence in each cell, at some grain."""

from typing import Literal, TypeAlias

from hivewise.model.citymap import CityMap
from hivewise.model.context import SLOT_BITS, Context

Grain: TypeAlias = Literal["zone", "segment", "context"]
"""A cell is one context, or all contexts of one weather in a segment or a zone."""


def cell_of(context: Context, grain: Grain, city: CityMap) -> int:
    """Cells have the form of contexts, so that the same messages carry both."""
    if grain == "context":
        return context
    segment, weather = context >> SLOT_BITS, context & 3
    return (segment if grain == "segment" else city.zone_of[segment]) << SLOT_BITS | weather


class Summary:
    def __init__(self, grain: Grain, city: CityMap) -> None:
        self.grain = grain
        self.told: dict[int, int] = {}
        """What neighbours have been sent."""
        self._city = city
        self._cells: dict[int, dict[Context, int]] = {}

    def revise(self, best: list[tuple[Context, int]]) -> list[tuple[int, int]]:
        """Take each context's new best confidence, and return the cells that changed."""
        touched = set()
        for context, value in best:
            cell = cell_of(context, self.grain, self._city)
            self._cells.setdefault(cell, {})[context] = value
            touched.add(cell)
        values = ((cell, max(self._cells[cell].values())) for cell in touched)
        changes = [(cell, value) for cell, value in values if value != self.told.get(cell, 0)]
        self.told.update(changes)
        return changes
