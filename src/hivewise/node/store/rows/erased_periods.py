"""Stands in for the hashes of an erase that had no room for them.

Only the first and last time of its rows are left, in the name of an empty file. Nothing tells an
erased row from another in that period, so one that is not stored already is refused.
"""

from collections.abc import Iterable
from pathlib import Path
from typing import Final, NamedTuple

from hivewise.node.store.rows.observation import Form
from hivewise.node.store.sqlite.database import explained
from hivewise.pki.disk import sync_folder

_NAME: Final = "erased-period"


class Period(NamedTuple):
    apps_only: int
    """Whether files may list its rows anew."""
    has_offset: int
    first: int
    last: int


def spanning(periods: Iterable[Period]) -> list[Period]:
    """One of each kind."""
    found: dict[tuple[int, ...], Period] = {}
    for one in periods:
        _, _, first, last = found.get(one[:2], one)
        found[one[:2]] = Period(*one[:2], min(first, one.first), max(last, one.last))
    return list(found.values())


class ErasedPeriods:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        names = (path.name.split("_")[1:] for path in folder.glob(f"{_NAME}_*"))
        self.kept = {Period(*map(int, name)) for name in names}

    def change(self, old: Iterable[Period], new: Iterable[Period]) -> None:
        """Raises StoreError."""
        with explained(self._folder):
            for period in (new := set(new)):
                self._path(period).touch(0o600)
                self.kept.add(period)
            sync_folder(self._folder)
            for period in set(old) - new:
                self._path(period).unlink(missing_ok=True)
                self.kept.discard(period)

    def hold(self, forms: Iterable[Form], is_of_file: bool) -> bool:
        return any(
            one.has_offset == has_offset and one.first <= time <= one.last
            for _, has_offset, time, _, _ in forms
            for one in self.kept
            if not (one.apps_only and is_of_file)
        )

    def _path(self, period: Period) -> Path:
        return self._folder / "_".join([_NAME, *(f"{number:d}" for number in period)])
