"""Who seems to be present in other cells. It may be stale, so it only steers.

Each heartbeat carries a few cells' bitmaps, in turn, and the later of two replaces the other.
"""

from typing import Final

from hivewise.routing import greetings as m
from hivewise.routing.hub.membership.presence import spread, squeezed
from hivewise.routing.ring import cell_of, cell_seats, cells_at
from hivewise.routing.rpc.neighbour import Neighbour

_CARRIED: Final = 2
_EPOCHS: Final = 6
_EPOCHS_A_CELL: Final = 2
"""A rumour lasts for so many epochs, and for longer where more cells take turns."""


class Rumours:
    def __init__(self, seat: int) -> None:
        self._seat, self._depth, self._turn = seat, 0, seat
        self._all: dict[int, tuple[m.Rumour, int, Neighbour | None]] = {}
        """Each with its hubs, and the link that brought it."""

    def see(self, depth: int, epoch: int, present: int) -> None:
        if depth != self._depth:
            self._depth, self._all = depth, {}
        cell = cell_of(self._seat, depth)
        if depth and (cell not in self._all or self._all[cell][0].epoch < epoch):
            hubs = m.pack_seats(squeezed(present, cell_seats(depth)[cell]))
            oldest = epoch - _EPOCHS - (_EPOCHS_A_CELL << depth)
            self._all = {at: one for at, one in self._all.items() if one[0].epoch > oldest}
            self._all[cell] = m.Rumour(cell, epoch, hubs), 0, None

    def tell(self) -> list[m.Rumour]:
        cells = sorted(self._all)
        self._turn += _CARRIED
        turns = range(self._turn, self._turn + min(_CARRIED, len(cells)))
        return [self._all[cells[turn % len(cells)]][0] for turn in turns]

    def hear(self, link: Neighbour, beyond: m.Beyond) -> None:
        depth = self._depth
        for one in beyond.rumours if beyond.depth == depth else ():
            old = self._all.get(one.cell)
            is_later = old is None or old[0].epoch < one.epoch
            if is_later and one.cell < 1 << depth and one.cell != cell_of(self._seat, depth):
                is_same = old is not None and old[0].hubs == one.hubs
                hubs = old[1] if old and is_same else self._hubs_of(one)
                self._all[one.cell] = one, hubs, link

    def _hubs_of(self, one: m.Rumour) -> int:
        return spread(m.unpack_seats(one.hubs), cell_seats(self._depth)[one.cell])

    def present(self, listed: int, beacons: int, heard: int) -> int:
        """A cell of which it has no rumour is taken to be all there, if any of its beacons is."""
        hubs = 0
        for cell, seats in enumerate(cells_at(self._depth)):
            if cell in self._all:
                hubs |= self._all[cell][1]
            elif seats & heard:
                hubs |= seats
        return (hubs & listed & ~beacons) | heard

    def source(self, seat: int) -> Neighbour | None:
        one = self._all.get(cell_of(seat, self._depth))
        return one[2] if one is not None and one[2] is not None and one[2].usable else None
