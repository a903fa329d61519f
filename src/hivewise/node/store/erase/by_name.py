"""Which rows an erasure's ids, sources and journeys name.

An id names a row within the sources that are given, and `SOURCE/ID` names one by itself. Formats 2
to 4 kept only that whole name, so such a row answers to each way in which it can be cut in two.
"""

from collections import defaultdict
from collections.abc import Iterable

from hivewise.node.store.rider.settings import Pinned
from hivewise.node.store.rows.duplicates import hashed_id
from hivewise.node.store.rows.observation import Trip, name_of


class Names:
    def __init__(self, erasure: Pinned) -> None:
        self._ids, self._sources, self._journeys = (
            None if names is None else set(names)
            for names in (erasure.ids, erasure.sources, erasure.journeys)
        )
        self._hashed = set(map(hashed_id, self._ids or ()))
        self._within_sources = erasure.sources is not None or erasure.in_any_source

    def match(self, trip: Trip) -> bool:
        if self._journeys is not None and (_text(trip.journey) or None) not in self._journeys:
            return False
        if self._ids is None and self._sources is None:
            return True
        readings = _readings(trip)
        if self._sources is not None and self._sources.isdisjoint(s for s, _ in readings):
            return False
        names = _whole_names(trip) | {id for _, id in readings if id and self._within_sources}
        return self._ids is None or bool(names & self._ids or names & self._hashed)

    def sql(self) -> list[str]:
        """Tests that pass each row of those sources and journeys, and some others."""
        tests = []
        if self._sources is not None:
            none = "OR source IS NULL" * ("" in self._sources)
            tests.append(f"({_among('source', {'', *self._sources})} {none})")
        if self._journeys is not None:
            tests.append(_among("journey", self._journeys))
        return tests


def has_plain_ids(ids: list[str], found: list[Trip]) -> bool:
    """Whether one of those rows was sent under such an id with no source."""
    names = (name for trip in found for name in (trip.alias, None if trip.source else trip.id))
    return not set(ids).isdisjoint(map(_text, filter(None, names)))


def in_full(ids: list[str], found: list[Trip], may_be_plain: bool) -> list[str]:
    """For ids that came with no source. `found` are the rows that have them, in any source.

    Such an id names the row that has no source. Failing that it names the one source's, unless the
    row with none may just have been erased: a retry must not take another's. Raises ValueError.
    """
    whole, sources = set[str](), defaultdict[str, set[str]](set)
    for trip in found:
        whole |= _whole_names(trip)
        for source, id in _readings(trip):
            sources[id].add(source)
    sourced = {
        id: sorted(sources[id])
        for id in ids
        if id in sources and whole.isdisjoint((id, hashed_id(id)))
    }
    for id, some in sourced.items():
        if may_be_plain or len(some) > 1:
            raise ValueError(
                f"nothing was erased. Each source has ids of its own, and {id!r} is stored only"
                f" under {' and '.join(map(repr, some))}; give the source as well"
            )
    return [name_of(sourced[id][0], id) if id in sourced else id for id in ids]


def _whole_names(trip: Trip) -> set[str]:
    return {name_of(*_readings(trip)[0]), _text(trip.alias)} - {""} if trip.id else set()


def _readings(trip: Trip) -> list[tuple[str, str]]:
    """As a source and an id."""
    found = [(_text(trip.source), id := _text(trip.id))]
    if trip.source == "":
        found += [(id[:n], id[n + 1 :]) for n, letter in enumerate(id) if letter == "/"]
    return found


def _text(value: object) -> str:
    """One bad bit turns text into a blob. Its row counts for nothing, but must still be erased."""
    if isinstance(value, bytes):
        return value.decode(errors="replace")
    return value if isinstance(value, str) else ""


def _among(column: str, names: Iterable[str]) -> str:
    blobs = (f"x'{name.encode().hex()}'" for name in names)
    return f"CAST({column} AS BLOB) IN ({','.join(blobs)})"
