"""PROPOSED, NOT SHIPPED: what the rule for receipts and labels needs among several cells.

**Within a cell, `routing/rule.py` holds as it is.** A hub's `Hearing` is of its own cell, and a
receipt is given by a member of the zone's cell. A list may halve cells or rejoin them, so thirds
are counted on every cell that has held any of the hub's zones since a list was settled there.

**The city has thirds too, counted on its *beacons*,** a few listed boxes whose words reach every
cell. The cell's thirds say that a table is whole. The city's say that phones can find this side,
and that an asker was on it. Neither count can do the other's work. By a list of one cell every
member is a beacon, so the two agree, and `routing/rule.py` alone decides.

**A *mask* stands for a side.** It is the beacons that a hub has heard with no gap. A question
carries one, which each relay and witness narrows. A keeper vouches if it shares enough of them.

**To share beacons is not to share records.** An entry that has had no receipt in time puts a *mark*
on the zone, which spreads as the beacons' words do. The mark names the side of the cell that holds
the record, if any does. Every other keeper of the zone labels.

journal/cells.md has the reasons.
"""

from collections.abc import Iterable, Sequence
from math import inf
from typing import Final, TypeAlias

from hivewise.routing.apart import Bearings, Harbour
from hivewise.routing.params import EPOCH_S, LEASE_S, PRESENT_S, TRUST_S
from hivewise.routing.ring import seats_in
from hivewise.routing.rule import Hearing, Standing, _matters, has_a_third, has_two_thirds

BEACON_S: Final = 4 * EPOCH_S
"""A beacon's word counts for so long. Longer hides a beacon that goes from side to side."""
OWED_S: Final = 5.0
"""A record that has had no receipt for so long is marked. The mark needs the rest of the grace."""
HOLDING_S: Final = 1.5 * EPOCH_S
"""A giver may restart unseen, so its word that it holds a record lasts only so long."""
ANY: Final = -1
"""The mask of a question that nobody has narrowed."""
NOBODY: Final = -1

Cell: TypeAlias = tuple[int, int]
"""An arc of the ring, from its first place to its end. Of two that overlap, one holds the other."""
Layout: TypeAlias = dict[Cell, int]
"""The members of each cell, by one list. For the city's thirds, the whole ring has the beacons."""


class Descent:
    """Which earlier cells may still have a quorum. It takes the place of `Succession`.

    A list is settled in a cell once two thirds of all the cells that count there hold it. A hub
    then counts on no earlier one. Others may not know that yet, so they count on every list since
    the last that they know to be settled, and not only on the first and the latest.
    """

    def __init__(self) -> None:
        self.settled: dict[Cell, int] = {}

    def hear(self, settled: Iterable[tuple[Cell, int]]) -> None:
        for cell, number in settled:
            self.settled[cell] = max(self.settled.get(cell, 0), number)

    def lists(self, cell: Cell, history: Sequence[tuple[int, Layout]]) -> list[int]:
        """For `has_a_third` and `has_two_thirds`. Heartbeats must span all of these.
        `history` has the number and the layout of each list, the newest first.
        """
        found = []
        for number, layout in history:
            for earlier, members in layout.items():
                first, end = max(cell[0], earlier[0]), min(cell[1], earlier[1])
                if first < end and number >= self._settled_in(first, end):
                    found.append(members)
        return found

    def _settled_in(self, first: int, end: int) -> int:
        covering = [n for cell, n in self.settled.items() if cell[0] <= first and end <= cell[1]]
        return max(covering, default=0)


class Horizon:
    """A hub's contact with the city's beacons, by any chain of hubs."""

    def __init__(self, now: float) -> None:
        self.born_at = self.most_at = -inf
        """When `init` was called, and when it last heard two thirds of the beacons."""
        self.heard = self.beacons = 0
        self.heard_at = now
        """All the beacons that it counts as `heard` have spoken since then."""
        self._seen_at = self._broken_at = now
        self._since: dict[int, float] = {}
        """For each beacon that is heard, since when with no gap."""

    def see(self, now: float, epochs: Sequence[tuple[float, int]], lists: list[int]) -> None:
        """Each epoch has its start and the beacons heard in it, the newest first. They are numbered
        and merged as `Presence` does it, so only over contact that goes both ways. `lists` has the
        beacons by each list that counts, the newest first. As in a cell, no third counts beside a
        newer list, and no two thirds beside another.
        """
        heard, self.heard_at = 0, now
        for at, beacons in epochs:
            if now < at + BEACON_S and beacons & ~heard:
                heard, self.heard_at = heard | beacons, at
                if has_two_thirds(heard, lists):
                    self.most_at = max(self.most_at, at)
        was_paused = now > self._seen_at + BEACON_S
        if was_paused or not has_a_third(heard, lists):
            self._broken_at = now
        unbroken = {} if was_paused else self._since
        self._since = {seat: unbroken.get(seat, now) for seat in seats_in(heard)}
        self.heard, self.beacons, self._seen_at = heard, lists[0], now

    def has_most(self, now: float) -> bool:
        """Whether a view may tell a phone that it needs no witness. A cell can be cut off whole."""
        return now < self.most_at + BEACON_S

    def is_steady(self, now: float) -> bool:
        return not _matters(self._broken_at, self.born_at, now)

    def mask(self, now: float) -> int:
        since = self._since.items()
        return sum([1 << seat for seat, at in since if not _matters(at, self.born_at, now)])


def vouches(standing: Standing, cell: Hearing, city: Horizon, mask: int, now: float) -> bool:
    """One shared beacon is not enough, since one box may go from side to side unnoticed."""
    shared = (mask & city.mask(now)).bit_count()
    is_with_asker = 10 * shared > city.beacons.bit_count()
    return standing.vouches(cell, now) and city.is_steady(now) and is_with_asker


def watch(
    harbour: Harbour, cell: Hearing, city: Horizon, hears_other_cells: bool, now: float
) -> None:
    """Tells a hub's `Harbour` whether a stranded device may have told only some other hub."""
    is_alone = cell.present.bit_count() == 1 and not hears_other_cells
    harbour.see(now, city.has_most(now), is_alone)


def packed(mask: int, slots: Sequence[int]) -> int:
    """On the wire a mask has a bit for each of its list's beacons, and that list's number."""
    return sum([1 << slot for slot, seat in enumerate(slots) if mask >> seat & 1])


def unpacked(bits: int, number: int, slots_by_list: dict[int, Sequence[int]]) -> int:
    """A mask by an earlier list stays good, or each new list would label the whole city."""
    slots = slots_by_list.get(number, ())
    return sum([1 << seat for slot, seat in enumerate(slots) if bits >> slot & 1])


class Trail(Bearings):
    """An asker's bearings, with the beacons that each witness heard while it was relied on."""

    def __init__(self, now: float, doubtful: bool) -> None:
        super().__init__(now, doubtful)
        self._views: dict[tuple[int, int], float] = {}
        """When each witness last told of each set of beacons."""

    def heard_beacons(self, seat: int, heard: int, heard_at: float, now: float) -> None:
        """In place of `heard_only`, for a view that has its hub's `Horizon.heard`. A hub notices a
        cut late, so the view places the asker only as of when those beacons spoke.
        """
        placed_at = max(self._placed_at, heard_at)
        super().heard_only(seat, now)
        self._placed_at = placed_at
        self._views = {view: at for view, at in self._views.items() if at > now - TRUST_S}
        if now <= self.active_until:
            self._views[seat, heard] = now

    def heard_only(self, seat: int, now: float) -> None:
        """A hub that has only answered a ping has told of no beacons."""
        self.heard_beacons(seat, 0, now, now)

    def mask_of(self, seat: int, now: float) -> int:
        mask = ANY
        for (witness, heard), at in self._views.items():
            if witness == seat and at > now - TRUST_S:
                mask &= heard
        return mask


def narrowed(
    witnesses: Iterable[tuple[int, float, float, int]], cell: Hearing, city: Horizon, now: float
) -> int:
    """The mask with which an entry sends a question on. Each witness has its seat, from when to
    when it was relied on, and its mask, which from a phone of 0.8.0 or earlier is 0.
    """
    mask = city.mask(now)
    for seat, since, until, theirs in witnesses:
        if not cell.was_with(seat, since, until, now):
            mask &= theirs
    return mask


def with_beacons(drawn: int, order: Sequence[int], lists: list[int]) -> int:
    """A roster has two thirds of the beacons by each list, and so one of every side that vouches.
    The others in it are only places to look for a home.
    """
    for beacons in lists:
        for seat in order:
            if not has_two_thirds(drawn, [beacons]):
                drawn |= 1 << seat & beacons
    return drawn


def absent(roster: int, former: int, cell: Hearing, city: Horizon, answering: int) -> int:
    """The hubs that a phone must ping. Its `former` homes may be in any cell, so its entry pings
    them too, and finds some `answering`. Another cell's bitmap may be stale, and counts for none.
    """
    return (roster & city.beacons | former) & ~(city.heard | cell.present | answering)


class Errand:
    """A record at its entry, until some member of the zone's cell gives the receipt."""

    def __init__(self, now: float) -> None:
        self._since, self._held_at, self._holder = now, -inf, NOBODY

    def waited_s(self, now: float) -> float:
        """It goes with the record. The giver counts from then, in marking keepers that it hears."""
        return now - self._since

    def was_taken(self, holder: int, asked_at: float) -> None:
        """`holder` is the lowest seat that the giver `has_been_with`, or else its own. So a side of
        a cell mostly has one name, and that is not of a box that comes and goes.
        """
        self._holder, self._held_at = holder, asked_at

    def mark(self, now: float) -> int | None:
        """The holder that the zone's mark names in this epoch, if it has a mark."""
        if now < self._since + OWED_S:
            return None
        return self._holder if now <= self._held_at + HOLDING_S else NOBODY


def heed(standing: Standing, cell: Hearing, holder: int, at: float, now: float) -> None:
    """A keeper has heard of a mark on its zone, from the epoch that began `at` that time."""
    if not cell.was_with(holder, at, at, now):
        standing.missed_at = now


def may_repeat(asked_at: float, is_labelled: bool, now: float) -> bool:
    """Whether an entry may still use a keeper's reply. One that is cut off hears of no erase."""
    return now < asked_at + (PRESENT_S if is_labelled else LEASE_S)
