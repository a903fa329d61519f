"""Cells that are halved and rejoined while their boxes are cut off from each other."""

from functools import cache
from itertools import product
from typing import NamedTuple

from spec.cells import MODULES
from spec.cells.hubs import bits
from spec.shipped import Rule

WHOLE, LEFT, RIGHT = (0, 2), (0, 1), (1, 2)


def _layout(text: str) -> dict[tuple[int, int], int]:
    halves = [bits(half) for half in text.split("|")]
    return dict(zip([WHOLE] if len(halves) == 1 else [LEFT, RIGHT], halves, strict=True))


def _subsets(hubs: int) -> list[int]:
    return [some for some in range(hubs + 1) if not some & ~hubs]


class Splits:
    """Each list is the digits of one cell's members, or of two cells' with a bar between. Any box
    may take any newer list. A box settles its list if enough others hold it, and need not tell
    them. Word of that goes from any box to any other, as a phone or a swap would carry it.

    The claim: however the boxes are cut, no box has two thirds while a box on the other side has a
    quorum for any of the same zones. A side may be several that a phone joins. And a box that has
    settled its list needs only its own cell. Lists with no bar stand for the city's beacons too.
    """

    modules = MODULES

    class Box(NamedTuple):
        number: int
        settled: tuple = ()

    def __init__(self, rule: Rule, lists: tuple[str, ...], peers: tuple = ()) -> None:
        """`peers` are ranges of boxes that differ only in name. Their order is ignored."""
        self.peers = peers
        self.rule, self.layouts = rule, dict(enumerate(map(_layout, lists), 1))
        seats = range(int(max("".join(lists).replace("|", ""))) + 1)
        self.cells = [{n: self._cell(seat, n) for n in self.layouts} for seat in seats]
        self.start = tuple(self.Box(min(n for n in c if c[n])) for c in self.cells)
        self._lists, self._hear, self._clash = map(cache, (self._lists, self._hear, self._clash))

    def _cell(self, seat: int, number: int) -> tuple[int, int] | None:
        return next((c for c, members in self.layouts[number].items() if members >> seat & 1), None)

    def _lists(self, seat: int, box: Box) -> tuple[int, ...]:
        """Empty for a box that is retired."""
        (descent := self.rule.Descent()).hear(box.settled)
        history = [(n, self.layouts[n]) for n in range(box.number, 0, -1)]
        if not self.rule.takes("the zone's past"):
            own = self.cells[seat]
            history = [(n, {WHOLE: one[own[n]]}) for n, one in history if own[n]]
        cell = self.cells[seat][box.number]
        lists = descent.lists(cell, history) if cell else []
        return tuple(lists if self.rule.takes("every list since") else lists[:1] + lists[1:][-1:])

    def _hear(self, box: Box, number: int, settled: tuple) -> Box:
        (descent := self.rule.Descent()).hear([*box.settled, *settled])
        return self.Box(max(box.number, number), tuple(sorted(descent.settled.items())))

    def after(self, s: tuple):
        words = {word for box in s for word in box.settled}
        for seat, box in enumerate(s):
            news = [(f"takes list {n}", n, ()) for n in self.layouts if n > box.number]
            news += [(f"hears that {n} is settled in {c}", n, ((c, n),)) for c, n in sorted(words)]
            alike = bits(n for n, other in enumerate(s) if other.number == box.number)
            if self.rule.has_two_thirds(alike, self._lists(seat, box)):
                cell = self.cells[seat][box.number]
                news.append((f"settles list {box.number}", 0, ((cell, box.number),)))
            for event, *told in news:
                after = [*s[:seat], self._hear(box, *told), *s[seat + 1 :]]
                for first, end in self.peers:
                    after[first:end] = sorted(after[first:end])
                yield f"{seat} {event}", tuple(after)

    def broken(self, s: tuple) -> bool:
        views = []
        for seat, box in enumerate(s):
            if cell := self.cells[seat][box.number]:
                lists, members = self._lists(seat, box), self.layouts[box.number][cell]
                if (cell, box.number) in box.settled and set(lists) != {members}:
                    return True
                # No receipt is given beside another list, and no spell goes on beside a newer one.
                alike = bits(n for n, other in enumerate(s) if other.number == box.number)
                no_newer = bits(n for n, other in enumerate(s) if other.number <= box.number)
                views.append((1 << seat, cell, lists, alike, no_newer))
        return any(self._clash(giver, keeper) for giver, keeper in product(views, views))

    def _clash(self, giver: tuple, keeper: tuple) -> bool:
        (own, cell, lists, alike, _), (other, theirs, their_lists, _, no_newer) = giver, keeper
        return {cell, theirs} != {LEFT, RIGHT} and any(
            self.rule.has_two_thirds(side, lists)
            and self.rule.has_a_third(no_newer & ~side, their_lists)
            for side in _subsets(alike & ~other)
            if side & own
        )
