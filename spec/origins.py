"""Keepers that forget an erase and begin again, by `routing/origin.py`."""

from itertools import combinations, permutations
from typing import NamedTuple

from spec.receipts import DEPOSIT, ERASE, NOTHING
from spec.shipped import ORIGIN, Rule

_FIRST, _HOUR = 10_000, 3600


class Origins:
    """Two of three keepers have an erase, and both lose it. They take their tables for whole
    before they have met the third, by a clock that may be behind. Then any keeper pulls from any
    other, restarts or is wiped, and any two rebuild the zone from their disks.

    The claim: no whole table has the figures.
    """

    modules = (ORIGIN,)

    class Table(NamedTuple):
        origin: tuple
        holds: int = NOTHING
        sound: bool = False
        whole: bool = False

    def __init__(self, rule: Rule) -> None:
        self.rule, first = rule, rule.Origin(_FIRST, True)
        self.start = tuple(self.Table(first, holds, True) for holds in (ERASE, ERASE, DEPOSIT))

    def after(self, s: tuple):
        rule = self.rule
        for at in (_FIRST - _HOUR, _FIRST + _HOUR):
            begun = self.Table(rule.Origin(at, True), NOTHING, True, True)
            yield f"two begin again at {at}", (begun, begun, s[2]._replace(whole=False))
            for n in range(3):
                yield f"{n} is wiped at {at}", _with(s, n, self.Table(rule.Origin(at)))
        for n in range(3):
            yield f"{n} restarts", _with(s, n, s[n]._replace(whole=False))
        for n, other in permutations(range(3), 2):
            yield f"{n} pulls from {other}", _with(s, n, self._pull(s[n], s[other]) or s[n])
        for n in range(3):
            for one, other in combinations([table for table in s if table.sound], 2):
                if (half := self._pull(s[n], one)) and (both := self._pull(half, other)):
                    yield f"{n} rebuilds", _with(s, n, both._replace(sound=True, whole=True))

    def _pull(self, own: Table, theirs: Table) -> Table | None:
        """None if it may not merge that table."""
        origin, holds = self.rule.joined(own.origin, theirs.origin), own.holds
        if self.rule.are_apart(own.origin, theirs.origin) and not (own.whole and theirs.whole):
            if not theirs.whole and (holds == DEPOSIT or own.origin.is_fixed):
                return None
            is_cut = holds == DEPOSIT and self.rule.takes("give way")
            origin, holds = theirs.origin, NOTHING if is_cut else holds
        whole = own.whole or theirs.whole
        return self.Table(origin, max(holds, theirs.holds), own.sound or whole, whole)

    def broken(self, s: tuple) -> bool:
        return any(table.whole and table.holds == DEPOSIT for table in s)


def _with(tables: tuple, n: int, table: Origins.Table) -> tuple:
    return (*tables[:n], table, *tables[n + 1 :])
