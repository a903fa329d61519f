"""One zone's cut-offs. Only rows that changed are worked out, and only those are sent again."""

from collections.abc import Iterable
from math import inf

from hivewise.model.context import Context
from hivewise.routing.hub.keeper.offers import Holding, Row
from hivewise.routing.messages import unpack
from hivewise.routing.packing import Ranks, pack_ranks


class CutOffTable:
    __slots__ = ("_first", "_ranks", "_whole", "made_at", "stale", "version")

    def __init__(self, version: int) -> None:
        """The first version is random, so that another table's is not taken for one of these."""
        self._first = self.version = version
        self.made_at = -inf
        self.stale: set[Context] = set()
        self._ranks: dict[Context, tuple[int, int]] = {}
        """Each with the version that set it, the latest last."""
        self._whole: Ranks | None = None

    def update(
        self, holdings: Iterable[Holding], rows: dict[Context, Row], rejoined_at: float, now: float
    ) -> None:
        stale, ranks, version = self.stale, self._ranks, self.version + 1
        self.stale, self.made_at = set(), now
        for holding in holdings:
            if holding.regrade(rejoined_at, now):
                stale.update(unpack(holding.offers))
        for context in stale:
            row = rows.get(context)
            rank = 0 if row is None else row.set_cut_off(context, now)
            if row is not None and now < row.open_until:
                self.stale.add(context)
            if rank != ranks.get(context, (0, 0))[0]:
                ranks.pop(context, None)
                ranks[context], self.version, self._whole = (rank, version), version, None

    def since(self, version: int) -> tuple[int, Ranks]:
        """The changes, after the version that they amend. That is 0 if they are the whole table."""
        ranks = self._ranks
        if not self._first <= version <= self.version:
            if self._whole is None:
                self._whole = pack_ranks([(c, rank) for c, (rank, _) in ranks.items() if rank])
            return 0, self._whole
        changes = []
        for context, (rank, set_by) in reversed(ranks.items()):
            if set_by <= version:
                break
            changes.append((context, rank))
        return version, pack_ranks(changes)
