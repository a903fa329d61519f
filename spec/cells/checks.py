"""The proposal's models with their sizes, its clauses, and the cases that it does not cover."""

from typing import Any

from spec.cells.blocks import Blocks, Finding, Harbours
from spec.cells.entries import Caches, Dates, Marks, Visits
from spec.cells.masks import Ferries, Masks, Slots, Views
from spec.cells.splits import Splits
from spec.checks import Size, check
from spec.explore import Verdict
from spec.shipped import Without


def short(window_s: int = 10, **size: Any) -> Size:
    return {"periods": {"window": window_s, "ACTIVE_S": 10}, **size}


def splits(*lists: str, peers: tuple = ()) -> Size:
    return {"lists": lists, "peers": peers}


RELAY, PHONE, OLD_PHONE = (short(witness=one) for one in ("relay", "phone", "old phone"))
SECTOR, ONE_FERRY = short(beacons=(5, 2, 5), dwell_s=4), short(beacons=(5, 1, 5), dwell_s=1)
BLOCKED, ONE_WAY = short(groups=3), short(groups=3, one_way=True)
MERGE, GROWTH = splits("01|23", "0123"), splits("0|1", "0|123")
AND_BACK, FIRST_BEACONS = splits("0123", "01|23", "0123"), splits("01234", "01")
THREES = (0, 3), (3, 6)
HEARD, UNHEARD = short(is_heard=True), short(is_heard=False)
NINE = short(cells=3, beacons=(1, 3, 4, 7))
CACHED = {"periods": {"LAST_RESORT_S": 20}}

SIZES: dict[type, list[Size]] = {
    Blocks: [
        BLOCKED, ONE_WAY, short(groups=4), short(groups=4, partitions=True, counts_cell=False),
    ],
    Marks: [HEARD, UNHEARD],
    Finding: [NINE, short(cells=4, beacons=(1, 3, 4, 7, 8, 10))],
    Masks: [PHONE, OLD_PHONE, RELAY],
    Ferries: [SECTOR, ONE_FERRY, short(beacons=(4, 1, 7), dwell_s=4)],
    Views: [short(every_s=2), short(every_s=0.5)],
    Slots: [short()],
    Harbours: [short()],
    Splits: [
        MERGE, GROWTH, AND_BACK, FIRST_BEACONS,
        splits("012|345", "012345", peers=THREES), splits("012345", "012|345", peers=THREES),
        splits("0123", "01|23", "01|2", peers=((0, 2),)),
        splits("01|23", "0123", "01|23", peers=((0, 2), (2, 4))),
        splits("012", "234", "01", peers=((0, 2), (3, 5))),
    ],
    Dates: [{}],
    Caches: [CACHED],
    Visits: [{}],
}  # fmt: skip
"""The quick one comes first."""

_HELD = "self._holder if now <= self._held_at + HOLDING_S else NOBODY"
_BY_LIST = "slots_by_list.get(number, ())"

CLAUSES: dict[str, tuple[type, Without, Size]] = {
    # The numbers are those of the holes in journal/cells.md.
    "1: an entry marks what has no receipt": (Blocks, Without(step="marks"), {}),
    "1: a mark excuses only the holder's side": (
        Blocks, Without("if not cell.was_with(holder, at, at, now)", "if holder == NOBODY"), {},
    ),
    "2: an asker needs a witness unless the city has two thirds": (
        Masks, Without(step="city's two thirds"), OLD_PHONE,
    ),
    "2: it keeps every view of a witness": (Masks, Without("mask &= heard", "mask = heard"), PHONE),
    "2: a witness narrows the mask": (Masks, Without("mask &= theirs", "pass"), OLD_PHONE),
    "2: an entry answers for witnesses in its cell": (
        Masks, Without("if not cell.was_with(seat, since, until, now)", "if True"), OLD_PHONE,
    ),
    "3: a keeper needs a third of the beacons": (
        Finding, Without(" and city.is_steady(now)", ""), {},
    ),
    "4: a word counts for four epochs": (Ferries, Without("4 * EPOCH_S", "6 * EPOCH_S"), SECTOR),
    "4: a mask has no beacon with a gap": (
        Masks, Without(" if not _matters(at, self.born_at, now)])", "])"), RELAY,
    ),
    "4: a pause is a gap": (Masks, Without("now > self._seen_at + BEACON_S", "False"), RELAY),
    "5: words are numbered": (Ferries, Without(step="numbered words"), SECTOR),
    "5: only contact both ways counts": (Blocks, Without(step="both ways"), ONE_WAY),
    "5: a mask is read by its own list": (
        Slots, Without(_BY_LIST, "slots_by_list[max(slots_by_list)]"), {},
    ),
    "5: and stays good under the next": (
        Slots, Without(_BY_LIST, _BY_LIST + " * (number == max(slots_by_list))"), {},
    ),
    "6: thirds are counted on the zone's cells": (Splits, Without(step="the zone's past"), MERGE),
    "6: a list is settled cell by cell": (
        Splits, Without(" if cell[0] <= first and end <= cell[1]", ""), GROWTH,
    ),
    "6: the old cell then ceases to count": (
        Splits, Without(" and number >= self._settled_in(first, end)", ""), MERGE,
    ),
    "7: swaps carry the clock": (Dates, Without(step="swaps carry the clock"), {}),
    "7: a stale bitmap shows nobody present": (Finding, Without(step="no stale bitmaps"), {}),
    "7: a former home in any cell is pinged": (Finding, Without(" | former)", ")"), {}),
    "8: an entry's cache has a lease": (Caches, Without("now < asked_at + (", "True or ("), {}),
    "8: it runs from the asking": (Caches, Without(step="from the asking"), {}),
    "9: no question goes in a first packet": (Visits, Without(step="handshake"), {}),
    "9: nor on a second link": (Visits, Without(step="one link for a question"), {}),
    "10: every list since the settled one counts": (
        Splits, Without(step="every list since"), AND_BACK,
    ),
    "11: a record's wait goes with it": (
        Marks, Without("return now - self._since\n", "return 0.0\n"), HEARD,
    ),
    "11: a giver's word soon lapses": (Marks, Without(_HELD, "self._holder"), HEARD),
    "11: marks do not wait for a beacon": (
        Marks, Without(step="marks spread by themselves"), UNHEARD,
    ),
    "12: a mark names its holder": (Blocks, Without(_HELD, "NOBODY"), {}),
    "13: a roster has two thirds of the beacons": (
        Finding, Without("drawn |= 1 << seat & beacons", "pass"), {},
    ),
    "14: one shared beacon is not enough": (
        Ferries, Without("10 * shared > city.beacons.bit_count()", "shared > 0"), ONE_FERRY,
    ),
    "15: a whole cell is a small group": (
        Harbours, Without("city.has_most(now), is_alone", "cell.has_most(now), is_alone"), {},
    ),
    "15: a box that hears other cells is not alone": (
        Harbours, Without(" and not hears_other_cells", ""), {},
    ),
    "16: a side speaks through a member of the cell": (Blocks, Without(step="a member speaks"), {}),
    "18: a view is dated by its beacons' words": (
        Views, Without("        self._placed_at = placed_at\n", ""), {},
    ),
    "19: the first beacons take over from the whole list": (
        Splits, Without("number >= self._settled_in(first, end)", "number == history[0][0]"),
        FIRST_BEACONS,
    ),
    "a cell has thirds of its own": (Blocks, Without(step="cell's thirds"), {}),
}  # fmt: skip

LIMITS: dict[str, tuple[type, Size]] = {
    "a sixth of the beacons change sides within 3 s": (Ferries, SECTOR | {"dwell_s": 3}),
    "one does, and completes both counts": (Ferries, short(beacons=(4, 1, 7), dwell_s=3)),
}
"""These break the whole proposal. They are the short cuts of the README's assumption 5."""


def check_without(name: str) -> Verdict:
    model, without, size = CLAUSES[name]
    return check(model, size or SIZES[model][0], without)
