"""Which hubs keep each zone, and which link to each other: pure functions of the list and the map.

Zones and hubs lie on one ring. A zone falls to the `KEEPERS` nearest listed hubs, present or not,
so a death moves nothing. Only where too few of those are present do the next hubs stand in.

A set of hubs is an integer with a bit for each *seat*. The first seats are for volunteers, and
each has the same place on the ring as one of the list's first seats.
"""

from bisect import bisect_left
from collections.abc import Iterator
from functools import lru_cache
from typing import Final
from zlib import crc32

from hivewise.model.citymap import LINE, ZONES, CityMap
from hivewise.pki.hublist import HubList
from hivewise.routing.greetings import Range
from hivewise.routing.params import ENOUGH_HUBS, FULL_MESH, GRID, KEEPERS, LIVE_KEEPERS, ROSTER_HUBS

VOLUNTEERS: Final = (1 << ENOUGH_HUBS) - 1
IN_CHARGE: Final = 16
"""A volunteer sets the bit so far above its own once it may relieve a listed hub of its place."""
FIRST_LISTED: Final = 32
NOTHING: Final[Range] = (0, 0)
EVERYTHING: Final[Range] = (0, ZONES)
_STRIDES: Final = 1024
_GOLDEN: Final = 0x9E3779B9


def seats_in(hubs: int) -> Iterator[int]:
    while hubs:
        seat = hubs.bit_length() - 1
        yield seat
        hubs ^= 1 << seat


def place_of(seat: int) -> int:
    """Steps of the golden ratio spread any run of seats evenly, and any stride through them too.

    So boxes that were enrolled together, and may fail together, are not fellow keepers.
    """
    return (seat - FIRST_LISTED if seat >= FIRST_LISTED else seat) * _GOLDEN % LINE


def corners(one: int, other: int) -> list[int]:
    """The two seats that share a row or a column with both of these, if both are listed."""
    shift = (other - FIRST_LISTED) % GRID - (one - FIRST_LISTED) % GRID
    return [one + shift, other - shift] if min(one, other) >= FIRST_LISTED else []


def draw(seats: list[int], lists: list[int]) -> list[int]:
    """A roster: the first of these seats, and more of any list that has few among those.

    A handful of boxes are a quorum on the list that they had before the city grew.
    """
    drawn = seats[:ROSTER_HUBS]
    chosen = sum([1 << seat for seat in drawn])
    for members in lists:
        if members & ~chosen and (members & chosen).bit_count() < ROSTER_HUBS // 2:
            more = [seat for seat in seats if members >> seat & 1][:ROSTER_HUBS]
            drawn += [seat for seat in more if not chosen >> seat & 1]
            chosen |= sum([1 << seat for seat in more])
    return drawn


def holds(zones: Range, zone: int) -> bool:
    first, end = zones
    return first <= zone < end if first <= end else zone >= first or zone < end


class Seating:
    """One list, in the form that routing uses."""

    def __init__(self, hubs: HubList) -> None:
        self.number, self.oldest, self.count = hubs.number, hubs.contents.oldest, len(hubs.names)
        self.listed = hubs.members << FIRST_LISTED
        self.lists = [members << FIRST_LISTED for members in reversed(hubs.in_use)]
        self.names = {seat + FIRST_LISTED: name for seat, name in hubs.names.items()}
        self.seat_of = {name: seat for seat, name in self.names.items()}
        seats = {*self.names, *range(FIRST_LISTED, FIRST_LISTED + ENOUGH_HUBS)}
        self.order = sorted(seats, key=place_of)
        self.holders = {
            seat: entry.name
            for seat, entry in enumerate(hubs.contents.seats, FIRST_LISTED)
            if entry
        }
        """With the retired boxes that are on some list in use."""
        self.counted = sum([1 << seat for seat in self.holders])
        self.shuffled = sorted(
            self.holders, key=lambda seat: crc32(b"%d seat" % seat) * _GOLDEN % LINE
        )
        """For drawing rosters."""
        self.places = [place_of(seat) for seat in self.order]

    def neighbours(self, seat: int) -> int:
        """Each hub is a neighbour of its own neighbours, so no link is wanted at one end only."""
        if self.count <= FULL_MESH:
            return (self.listed | VOLUNTEERS) & ~(1 << seat)
        if seat < FIRST_LISTED:
            return VOLUNTEERS & ~(1 << seat)
        column = (seat - FIRST_LISTED) % GRID
        hubs = (1 << GRID) - 1 << seat - column
        for other in range(FIRST_LISTED + column, self.listed.bit_length(), GRID):
            hubs |= 1 << other
        for _, other in self.beside(seat):
            hubs |= 1 << other
        return hubs & self.listed & ~(1 << seat)

    def beside(self, seat: int) -> list[tuple[int, int]]:
        """Its neighbours on the ring, the nearest first, each after the steps to it."""
        order, here = self.order, bisect_left(self.places, place_of(seat))
        steps = [side * step for step in range(1, KEEPERS + 1) for side in (1, -1)]
        return [(step, order[(here + step) % len(order)]) for step in steps]


@lru_cache(maxsize=8)
def seating_of(hubs: HubList) -> Seating:
    return Seating(hubs)


class Ring:
    """The keepers of each zone, as one hub sees them."""

    def __init__(self, city: CityMap, seating: Seating, present: int) -> None:
        self.seating, self.present = seating, present
        self.zones, self.place_of = city.zones, city.place_of
        self._known: dict[int, tuple[list[int], int]] = {}
        """For each zone that was asked about: its keepers, and the seats that decided them."""

    def keepers(self, zone: int) -> list[int]:
        """The nearest first, whether or not they are present."""
        known = self._known.get(zone)
        if known is None:
            known = self._known[zone] = self._work_out(zone)
        return known[0]

    def update(self, seating: Seating, present: int) -> list[tuple[int, int]]:
        """Returns each zone that was asked about and has a new keeper, with that keeper."""
        changed = present ^ self.present if seating is self.seating else -1
        self.seating, self.present = seating, present
        gained = []
        for zone, (were, deciding) in self._known.items():
            if deciding & changed:
                self._known[zone] = known = self._work_out(zone)
                gained += [(zone, seat) for seat in known[0] if seat not in were]
        return gained

    def has_place(self, seat: int) -> bool:
        """A listed hub that a volunteer has relieved only votes."""
        volunteer = seat - FIRST_LISTED
        return not (self._is_open(seat) and self.present >> volunteer + IN_CHARGE & 1)

    def _is_open(self, seat: int) -> bool:
        """Whether a volunteer may serve at this listed seat. Where boxes are enough, one that is
        left over from a cut gives way at once, or every offer would move to it and back.
        """
        spare = self.seating.count > ENOUGH_HUBS and self.present >> seat & 1
        return 0 <= seat - FIRST_LISTED < ENOUGH_HUBS and not spare

    def nearest(self, zone: int) -> Iterator[int]:
        """The list's seats, going outward from a zone."""
        order, places, place = self.seating.order, self.seating.places, self.place_of[zone]
        after = bisect_left(places, place)
        before = after - 1
        for _ in range(min(len(order), FULL_MESH + ENOUGH_HUBS)):
            before, after = before % len(order), after % len(order)
            if (place - places[before]) % LINE <= (places[after] - place) % LINE:
                yield order[before]
                before -= 1
            else:
                yield order[after]
                after += 1

    def range_of(self, seat: int) -> Range:
        zones = self.zones
        after = bisect_left(zones, place_of(seat), key=self.place_of.__getitem__) % len(zones)
        before, most = after, len(zones)
        for step in (most // _STRIDES + 1, 1):  # a large map has too many zones to try each
            room = most - step
            while after - before <= room and seat in self.keepers(zones[(after + step - 1) % most]):
                after += step
            while after - before <= room and seat in self.keepers(zones[(before - step) % most]):
                before -= step
        if after - before == most:
            return EVERYTHING
        return NOTHING if after == before else (zones[before % most], zones[after % most])

    def _work_out(self, zone: int) -> tuple[list[int], int]:
        present, names = self.present, self.seating.names
        keepers: list[int] = []
        places = live = deciding = 0
        for seat in self.nearest(zone):
            volunteer, relieved = seat - FIRST_LISTED, False
            deciding |= 1 << seat
            if self._is_open(seat):
                deciding |= (1 << IN_CHARGE | 1) << volunteer
                if present >> volunteer & 1:
                    keepers.append(volunteer)
                    live += 1
                    relieved = bool(present >> volunteer + IN_CHARGE & 1)
            here = present >> seat & 1
            if seat in names and not relieved and (here or places < KEEPERS):
                keepers.append(seat)
                live += here
            places += relieved or seat in names
            if places >= KEEPERS and live >= LIVE_KEEPERS:
                break
        return keepers, deciding
