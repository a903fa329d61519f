"""Cuts and blocks that have stood for a while, in every shape that a small city can take."""

from functools import cache
from itertools import combinations, combinations_with_replacement, product
from typing import NamedTuple

from spec.cells import MODULES
from spec.cells.hubs import Hub, bits
from spec.machines import Machine
from spec.receipts import shares
from spec.shipped import GRACE_S, Rule

A, B = range(2)
"""The two parts of the zone's cell, each with a keeper. Later groups are of other cells."""
_CELL, _BEACONS = 6, 0b1111
_PARTS = (3, 3), (4, 2), (2, 4), (3, 0)
"""How many of the cell's members run in each part."""


def _reach(links: frozenset, first: int) -> frozenset[int]:
    """The groups whose word comes to that one."""
    found = [first]
    for group in found:
        found += [a for a, b in links if b == group and a not in found]
    return frozenset(found)


class Blocks:
    """Each pair of groups is open or closed, or with `one_way` open in one direction. With
    `partitions`, groups that a chain joins are all open to each other. Four beacons are in any
    groups, or dead. An expert's entry is in any group, and hands the record to either part of the
    cell, or to neither. A phone that also reaches a second group may have that one speak too.

    The claims, of the keeper in A. If a receipt leaves it out, it has no quorum. If it lacks the
    offer, it vouches for no relay or asker that was on the expert's side, nor at all on that side.
    If nothing is blocked and it has the offer and both its thirds, it vouches, receipt or none.
    """

    modules = MODULES
    start = ()

    class State(NamedTuple):
        links: frozenset
        parts: tuple[int, int]
        beacons: tuple[int, ...]

    def __init__(
        self, rule: Rule, groups: int, one_way: bool = False, partitions: bool = False,
        counts_cell: bool = True,
    ) -> None:  # fmt: skip
        """Unless it `counts_cell`, receipts and spells go by the city's thirds too."""
        self.rule, self.groups, self.one_way = rule, range(groups), one_way
        self.partitions, self.counts_cell = partitions, counts_cell and rule.takes("cell's thirds")
        self._hub, self._vouches = cache(self._hub), cache(self._vouches)

    def after(self, s: tuple):
        pairs = list(combinations(self.groups, 2))
        ways = [[(), ((a, b), (b, a)), ((a, b),), ((b, a),)] for a, b in pairs]
        for chosen in product(*[way[: 4 if self.one_way else 2] for way in ways]) if not s else ():
            links = frozenset(link for way in chosen for link in way)
            chains = {(a, b) for b in self.groups for a in _reach(links, b) - {b}}
            places = combinations_with_replacement([-1, *self.groups], _BEACONS.bit_count())
            for parts, beacons in product(_PARTS, places):
                is_cut = not self.partitions or links == chains
                if is_cut and (parts[B] or not (B in beacons or any(B in one for one in links))):
                    event = f"open: {sorted(links)}; the cell runs as {parts}; beacons in {beacons}"
                    yield event, self.State(links, parts, beacons)

    def _hub(self, heard: int, present: int, members: int) -> Hub:
        counted = (members, _CELL) if self.counts_cell else (heard.bit_count(), 4)
        return Hub(self.rule, _BEACONS).settle(heard, present, *shares(self.rule, *counted))

    def _vouches(self, keeper: tuple, mark: int | None, mask: int) -> bool:
        hub = self._hub(*keeper)
        missed_at = hub.standing.missed_at
        if mark is not None:
            self.rule.heed(hub.standing, hub.cell, mark, hub.now, hub.now)
        vouches, hub.standing.missed_at = hub.vouches(mask), missed_at
        return vouches

    def broken(self, s: State) -> bool:
        rule = self.rule
        mutual = frozenset(link for link in s.links if link[::-1] in s.links)
        sides = [_reach(mutual, group) for group in self.groups]
        told = sides if rule.takes("both ways") else [_reach(s.links, g) for g in self.groups]
        heard = [bits(n for n, at in enumerate(s.beacons) if at in some) for some in told]
        # A cell's heartbeats stay within it.
        near = [{A, B} if (A, B) in mutual else {part} for part in (A, B)]
        cell = [(heard[p], bits(near[p]), sum(s.parts[n] for n in near[p])) for p in (A, B)]
        others = [self._hub(beacons, 1, _CELL) for beacons in heard]
        if self._leaves_out(s, sides, near, cell):
            return True
        for entry, taker in product(self.groups, (None, A, B)):
            if not self._runs(s, entry) or (taker is not None and taker not in sides[entry]):
                continue
            errand, has_offer = rule.Errand(0.0), taker is not None and A in near[taker]
            if taker is not None:
                errand.was_taken(min(near[taker]), GRACE_S)
            has_receipt = taker is not None and self._hub(*cell[taker]).cell.most_at > 0
            is_marked = not has_receipt and entry in told[A] and rule.takes("marks")
            mark, there = errand.mark(GRACE_S) if is_marked else None, others[entry]
            masks = [there.mask(), rule.ANY if there.is_with_most() else there.city.heard]
            masks += [rule.ANY] * (entry in sides[A])
            if not has_offer and any(self._vouches(cell[A], mark, mask) for mask in masks):
                return True
            is_able = 3 * cell[A][2] > _CELL and 3 * heard[A].bit_count() > 4
            is_calm = all(g in sides[A] for g in self.groups if self._runs(s, g))
            if has_offer and is_able and is_calm and not self._vouches(cell[A], mark, masks[0]):
                return True
        return False

    def _runs(self, s: State, group: int) -> bool:
        return group != B or bool(s.parts[B])

    def _leaves_out(self, s: State, sides: list, near: list, cell: list) -> bool:
        """Whether B can give a receipt without A's keeper, while that has a spell."""
        keeper, giver = self._hub(*cell[A]), self._hub(*cell[B])
        if not s.parts[B] or A in near[B] or not keeper.standing.is_whole(keeper.now):
            return False
        # A member of A would wait for its keeper. Another cell's hub has only A's last bitmap.
        speaks_for_a = any(g > B for g in sides[A]) and not self.rule.takes("a member speaks")
        gathered = shares(self.rule, s.parts[B] + s.parts[A] * speaks_for_a, _CELL)[1]
        return giver.cell.may_give_receipt([A], giver.now) or (self.counts_cell and gathered)


class Finding:
    """Cells of three boxes are cut in any way. A phone has a short roster, drawn from any place in
    the list, and a former home. Its entry is the last box, and box 0 keeps the zone.

    The claim: if the keeper vouches, the roster has a box of its side. If the entry is on the other
    side, its view has the phone ping that box, and the former home if that is there too.
    """

    modules = MODULES
    start = ()
    DRAWN = 2

    def __init__(self, rule: Rule, cells: int, beacons: tuple[int, ...]) -> None:
        self.rule, self.boxes, self.beacons = rule, 3 * cells, bits(beacons)
        self._hub = cache(self._hub)

    def after(self, s: tuple):
        for side in range(1, 1 << self.boxes, 2) if not s else ():
            for first in range(self.boxes):
                yield f"the keeper's side is {side:b}; the roster is from {first}", (side, first)

    def _hub(self, heard: int, present: int) -> Hub:
        thirds = shares(self.rule, present.bit_count(), 3)
        return Hub(self.rule, self.beacons).settle(heard, present, *thirds)

    def broken(self, s: tuple) -> bool:
        (side, first), rule, last = s, self.rule, self.boxes - 1
        order = [(first + n) % self.boxes for n in range(self.boxes)]
        roster = rule.with_beacons(bits(order[: self.DRAWN]), order, [self.beacons])
        vouches = self._hub(side & self.beacons, side & 0b111).vouches(rule.ANY)
        if side >> last & 1:
            return vouches and not roster & side
        entry, former = self._hub(~side & self.beacons, ~side & 0b111 << last - 2), 1 << order[-1]
        answering = former & ~side if rule.takes("no stale bitmaps") else (1 << last - 2) - 1
        pinged = rule.absent(roster, former, entry.cell, entry.city, answering)
        return (vouches and not pinged & side) or bool(former & side & ~pinged)


class Host(Hub):
    def __init__(self, rule: Rule) -> None:
        super().__init__(rule, _BEACONS)
        self.harbour = rule.Harbour(-2 * rule.TRUST_S)

    def key(self) -> tuple:
        return self.harbour, self.cell.most_at, self.city.most_at

    def stay(self, heard: int, present: int, hears_other_cells: bool) -> None:
        for _ in range(GRACE_S):
            self.run(1, heard, present, *shares(self.rule, present.bit_count(), 3))
            self.rule.watch(self.harbour, self.cell, self.city, hears_other_cells, self.now)

    def covered_s(self) -> float:
        return (self.harbour.account(self.now) or (0.0,))[0]


class Harbours:
    """A grace at a time, a box hears any part of its cell, and of the city. In any company short of
    two thirds of the city, a stranded device may have told only one of the others.

    The claim: the box gives no account that covers such a grace.
    """

    modules = MODULES

    def __init__(self, rule: Rule) -> None:
        self.host, self.longest_s = Machine(Host(rule), 2 * rule.TRUST_S), 2 * rule.TRUST_S
        self.start = self.host.start, self.longest_s

    def after(self, s: tuple):
        for heard, present, others in product((0, 0b11, 0b111), (0b1, 0b11, 0b111), (False, True)):
            if others or not heard:
                is_hidden = heard != 0b111 and (others or present != 0b1)
                hidden_s = 0 if is_hidden else min(s[1] + GRACE_S, self.longest_s)
                event = f"it hears {present:03b} of its cell, beacons {heard:04b}, {others=}"
                yield event, (self.host.do(s[0], "stay", heard, present, others), hidden_s)

    def broken(self, s: tuple) -> bool:
        return self.host.ask(s[0], "covered_s") >= s[1] + GRACE_S
