"""The origins of a keeper's tables, by the rule in routing/origin.py."""

from collections.abc import Callable, Iterator
from math import inf

from hivewise.links.agenda import Agenda
from hivewise.routing.clock import Clock
from hivewise.routing.hub.replica.changes import Filing
from hivewise.routing.hub.replica.recovery import Past
from hivewise.routing.hub.storage.table import Table
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.origin import Origin, are_apart, joined
from hivewise.routing.params import GRACE_S
from hivewise.routing.rule import Hearing


class Origins:
    def __init__(
        self, agenda: Agenda, hearing: Hearing, clock: Clock, past: Past, filing: Filing,
        pull_anew: Callable[[], None],
    ) -> None:  # fmt: skip
        self._hearing, self._clock = hearing, clock
        self._agenda, self._past, self._filing, self._pull_anew = agenda, past, filing, pull_anew
        self.version = 1
        """It rises whenever fellows should be told them all again."""
        self._cutting: set[Table] = set()

    def _give(self, table: Table, origin: Origin) -> None:
        if origin != table.origin:
            self.version, table.origin, table.proved = self.version + 1, origin, {}

    def begin(self, table: Table, ago_s: float = 0.0) -> None:
        self._give(table, Origin(max(int(self._past.reading() - ago_s), 1)))

    def share(self, table: Table, older: Table) -> None:
        """For a new zone that its other keeper may begin alone too."""
        self._give(table, older.origin)

    def begin_anew(self, table: Table) -> None:
        """After a loss. One that is being handed over goes with whatever origin its heirs have."""
        self._give(table, Origin(table.origin.at))
        if table.left_at < inf:
            self.begin(table, -LONGEST_LEASE_S)

    def of(self, table: Table) -> Origin:
        """`init` makes tables whole before they have merged, so those are given time to."""
        now, at = self._agenda.now, table.origin.at
        if not at and self._clock.known:
            self.begin(table)
        elif at and not table.origin.is_fixed and now > self._hearing.born_at + GRACE_S:
            self._give(table, Origin(at, table.standing.is_whole(now)))
        return table.origin

    def meet(
        self, table: Table, theirs: Origin, is_whole: bool, figures: dict[str, int], more: bool
    ) -> bool:
        """Returns whether it may merge a fellow's table, which has that origin. Its page names the
        numbers of these devices' `figures`, and may have `more` to come.
        """
        both_whole = is_whole and table.standing.is_whole(self._agenda.now)
        if table in self._cutting:
            return False
        if both_whole or not are_apart(self.of(table), theirs):
            self._give(table, joined(table.origin, theirs))
            return True
        proved = table.proved.setdefault(theirs.at, {})
        if not table.standing.is_whole(self._agenda.now):
            proved.update(figures)
        has_figures = any(held.has_figures for held in table.all_held())
        if is_whole and has_figures:
            if not more:
                self._cutting.add(table)
                self._filing.slices.start(self._give_way(table, theirs, proved))
            return False
        # One with no past to pass on may only look older, as it does once the clocks are put back.
        takes_theirs = is_whole or not (has_figures or table.origin.is_fixed)
        if takes_theirs:
            self._give(table, theirs)
        return takes_theirs or not self._past.has_deposits

    def _give_way(self, table: Table, origin: Origin, proved: dict[str, int]) -> Iterator[int]:
        """It then fetches again the figures of any later records that the whole table has."""
        yield from self._filing.cutting_down(
            table, lambda record: record.node not in proved or record.number < proved[record.node]
        )
        self._cutting.discard(table)
        self._give(table, origin)
        self._pull_anew()
