"""Which hub of a small side stands in for each part of the ring.

A few hubs that are cut off lie unevenly on the ring, so the nearest one would often get several
times its share of the offers. Each therefore has a limit, and what is beyond it goes to the next
nearest. The ring is cut into equal slices for this, so that hubs with different maps agree.
"""

from bisect import bisect_left
from functools import lru_cache
from typing import Final

from hivewise.model.citymap import LINE
from hivewise.routing.ring import Seating, most_share, place_of, seats_in

MOST_HUBS: Final = 256
"""On a longer list the slices are too coarse, and the nearest hub stands in."""
_SLICES: Final = 1024
_ROOM: Final = 0.5
"""A hub stands in until it keeps this part of what it may hold, since offers lie unevenly too. With
less, more zones would move whenever a hub comes or goes."""


def stand_in(seating: Seating, present: int, spot: int) -> list[int]:
    """For a place on the ring whose keepers are all absent. Empty if no listed hub is present."""
    present &= seating.listed
    return [_share_out(seating, present)[spot * _SLICES // LINE]] if present else []


def _middle(part: int) -> int:
    return (2 * part + 1) * LINE // (2 * _SLICES)


def _nearest(hubs: list[tuple[int, int]], part: int) -> tuple[int, int]:
    """The distance and the seat. `hubs` has places and seats, in order."""
    spot = _middle(part)
    after = bisect_left(hubs, (spot, 0))
    left, right = hubs[after - 1], hubs[after % len(hubs)]
    return min(((spot - left[0]) % LINE, left[1]), ((right[0] - spot) % LINE, right[1]))


@lru_cache(maxsize=8)
def _keepers(seating: Seating) -> list[int]:
    slices = [seating.keepers_at(_middle(part), seating.listed) for part in range(_SLICES)]
    return [sum([1 << seat for seat in seats]) for seats in slices]


@lru_cache(maxsize=64)
def _share_out(seating: Seating, present: int) -> list[int]:
    hubs = sorted([(place_of(seat), seat) for seat in seats_in(present)])
    nearest = [_nearest(hubs, part) for part in range(_SLICES)]
    held, unkept = dict.fromkeys(seats_in(present), 0), list[tuple[int, int]]()
    for part, keepers in enumerate(_keepers(seating)):
        for seat in seats_in(keepers & present):
            held[seat] += 1
        if not keepers & present:
            unkept.append((nearest[part][0], part))
    even = (sum(held.values()) + len(unkept)) / len(held)
    limit = max(even, _ROOM * most_share(seating.count) * _SLICES)
    with_room = [hub for hub in hubs if held[hub[1]] < limit]
    chosen = [seat for _, seat in nearest]
    for _, part in sorted(unkept):
        seat = chosen[part] = _nearest(with_room, part)[1]
        held[seat] += 1
        if held[seat] >= limit:
            with_room.remove((place_of(seat), seat))
    return chosen
