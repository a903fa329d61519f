"""A device's observations and model, on disk.

Every call blocks, so the node makes them from one worker thread. A call that changes the model
returns its `Publication` only once that is durable. One that raises `StoreError` changed nothing.
"""

import os
import time
from collections.abc import Collection, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from datetime import date, datetime
from hashlib import blake2b
from itertools import islice
from pathlib import Path
from typing import Final
from zlib import crc32

import msgspec
from msgspec import msgpack
from msgspec.structs import replace

from hivewise.model.areas import Area, privacy
from hivewise.model.citymap import CityMap
from hivewise.model.context import Context, context_of, split
from hivewise.model.observation import Observation, Sample, slot_at
from hivewise.model.publishing import Cell, Model, Publication, Snapshot
from hivewise.model.rounding import REVISION
from hivewise.node.database import Database, Row
from hivewise.node.database import StoreDamaged as StoreDamaged
from hivewise.node.database import StoreError as StoreError
from hivewise.node.database import StoreUnwritable as StoreUnwritable
from hivewise.node.database import stored_ids as stored_ids

_CHANGES: Final = msgpack.Decoder(list[tuple[int, int, Cell]])
_CELLS_A_ROW: Final = 2000
_MOST_RECENT: Final = 100_000
_TRIP: Final = "segment, slot, time, seconds"  # each row here is some key, and then these


class Receipt(msgspec.Struct, frozen=True):
    stored: int
    duplicates: int
    conflict: str | None = None
    """An id that already names a different observation. If so, none of the batch was stored."""


class _State(msgspec.Struct, frozen=True):
    today: date
    version: int = 0
    sharing: bool = True
    areas: tuple[Area, ...] = ()
    map_checksum: int = 0
    scrub_due: bool = False


class Store:
    """`today` is the city's date. Only one store may be open on a folder."""

    def __init__(self, folder: Path, city: CityMap, today: date) -> None:
        self._city = city
        self._database = Database(folder)
        try:
            self._load(today)
        except BaseException:
            self.close()
            raise

    def _load(self, today: date) -> None:
        with self._database.reading():
            saved = self.get("state")
            state = self._state = msgpack.decode(saved, type=_State) if saved else _State(today)
            cells: dict[Context, Cell] = {}
            self._logged = 0
            for (blob,) in self._database.select("SELECT changes FROM cells ORDER BY position"):
                changes = _CHANGES.decode(blob)
                cells |= {context_of(segment, slot): cell for segment, slot, cell in changes}
                self._logged += len(changes)
        self.count: int = self._database.select("SELECT count(*) FROM observations")[0][0]
        """How many observations are stored. Like the properties, safe to read from any thread."""
        private = privacy(self._city, state.areas, state.sharing)
        self._model = Model(state.today, state.version, cells, private)
        # Another map may withhold other segments, and another release may round differently.
        checksum = crc32(msgpack.encode(list(self._city.segments.values())), REVISION)
        if checksum != state.map_checksum:
            self._state = replace(state, map_checksum=checksum)
            self._model.version = self._next_version()
        with suppress(StoreUnwritable):  # a node on a full disk still starts, and answers
            if self._state != state:
                self._review(self._state)
            self.fade(today)

    @property
    def sharing(self) -> bool:
        return self._state.sharing

    @property
    def private_areas(self) -> tuple[Area, ...]:
        return self._state.areas

    @property
    def scrub_due(self) -> bool:
        """Whether erased observations may have left traces, because the disk was too full."""
        return self._state.scrub_due

    def snapshot(self) -> Snapshot:
        """A copy of all that is shared, for another thread to read and apply publications to."""
        return self._model.snapshot()

    def add(self, batches: Sequence[Sequence[Observation]]) -> tuple[list[Receipt], Publication]:
        """Stores many callers' batches in one commit, and gives each its own receipt."""
        self._database.file_recent(beyond=_MOST_RECENT)
        # Ids are looked up and written in order, so that no page of an index is visited twice.
        ids = sorted([o.id for batch in batches for o in batch if o.id is not None])
        found = self._database.where_in(f"SELECT id, {_TRIP} FROM observations WHERE id IN", ids)
        known = {row[0]: row for row in found}
        rows: list[Row] = []
        receipts = [_admit(batch, known, rows) for batch in batches]
        publication = self._model.learn(self._unspent(rows), self._next_version())
        if rows:
            with self._commit(publication, self._state):
                self._database.put("recent", sorted(rows, key=lambda row: row[0] or ""))
            self.count += len(rows)
        return receipts, publication

    def fade(self, today: date) -> Publication:
        """Call it when the city's date changes. It also finishes a scrub that is due."""
        self._scrub()
        if today == self._model.today:
            return self._model.learn((), self._model.version)
        return self._review(replace(self._state, today=today))

    def set_sharing(self, sharing: bool) -> Publication:
        return self._review(replace(self._state, sharing=sharing))

    def set_private_areas(self, areas: Iterable[Area]) -> Publication:
        """Replaces the list. Trips there are still stored and learned from, but not published."""
        return self._review(replace(self._state, areas=tuple(areas)))

    def erase(
        self,
        *,
        ids: Collection[str] | None = None,
        segments: Collection[int] | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> tuple[list[str | None], Publication]:
        """Erases the observations that match every filter given, and returns the id of each.

        Their contexts are withdrawn whole. What those were built on is *spent*, erased or not: to
        publish it again, with one trip more or fewer, would reveal that trip.
        """
        self._database.file_recent()
        erased = self._matching(ids, segments, since, until)
        touched = {context_of(row[1], row[2]) for row in erased}
        cells = self._model.cells
        spent, kept = [], []
        gone = {row[0] for row in erased}
        sql = f"SELECT rowid, {_TRIP} FROM filed WHERE segment IN"
        for row in self._database.where_in(sql, list({row[1] for row in erased})):
            if (context := context_of(row[1], row[2])) in touched:
                if context in cells and cells[context].evidence.count:
                    spent.append((_fingerprint(row),))
                elif row[0] not in gone:
                    kept.append(row)
        # In a context that was never published, the trips that remain go on waiting.
        waiting = Model.from_history(self._unspent(kept), self._model.today).cells
        changes: dict[Context, Cell | None] = {context: waiting.get(context) for context in touched}
        publication = self._model.review(self._model.today, self._next_version(), replace=changes)
        if erased:
            with self._commit(publication, replace(self._state, scrub_due=True), forget=True):
                self._database.delete("filed", "rowid = ?", [(rowid,) for rowid in gone])
                self._database.put("spent", sorted(spent))
            self.count -= len(erased)
        self._scrub()
        return [row[3] for row in erased], publication

    def get(self, key: str) -> bytes | None:
        rows = self._database.select("SELECT value FROM settings WHERE key = ?", key)
        return rows[0][0] if rows else None

    def put(self, key: str, value: bytes) -> None:
        """Keeps a small value for the node. The key `state` is the store's own."""
        with self._database.transaction():
            self._database.put("settings", [(key, value)])

    def close(self) -> None:
        self._database.close()

    def _matching(
        self,
        ids: Collection[str] | None,
        segments: Collection[int] | None,
        since: datetime | None,
        until: datetime | None,
    ) -> list[Row]:
        sql = "SELECT rowid, segment, slot, id FROM filed WHERE time >= ? AND time < ?"
        period = (since or datetime.min).isoformat(), (until or datetime.max).isoformat()
        if ids is not None:
            rows = self._database.where_in(f"{sql} AND id IN", list(set(ids)), *period)
            places = None if segments is None else set(segments)
            return [row for row in rows if places is None or row[1] in places]
        if segments is not None:
            return [*self._database.where_in(f"{sql} AND segment IN", list(set(segments)), *period)]
        return self._database.select(sql, *period)

    def _unspent(self, rows: list[Row]) -> list[Sample]:
        if self._database.select("SELECT 1 FROM spent LIMIT 1"):
            prints = [_fingerprint(row) for row in rows]
            found = self._database.where_in("SELECT * FROM spent WHERE fingerprint IN", prints)
            spent = {fingerprint for (fingerprint,) in found}
            rows = [row for row, own in zip(rows, prints, strict=True) if own not in spent]
        return [
            (context_of(segment, slot), datetime.fromisoformat(when).toordinal(), seconds)
            for _, segment, slot, when, seconds in rows
        ]

    def _review(self, state: _State) -> Publication:
        private = privacy(self._city, state.areas, state.sharing)
        publication = self._model.review(state.today, self._next_version(), private=private)
        with self._commit(publication, state):
            return publication

    @contextmanager
    def _commit(
        self, publication: Publication, state: _State, *, forget: bool = False
    ) -> Iterator[None]:
        """Stores a publication together with the block's own writes, and only then applies it."""
        state = replace(state, version=publication.version)
        with self._database.transaction():
            yield
            logged = self._log(publication.cells, anew=forget)
            self._database.put("settings", [("state", msgpack.encode(state))])
        self._model.apply(publication)
        self._state, self._logged = state, logged

    def _log(self, changes: dict[Context, Cell | None], *, anew: bool) -> int:
        """Cells are appended, as updating them in place would write a whole page for each.

        The log starts anew once it is mostly out of date, or to forget. Returns its length.
        """
        logged = self._logged + len(changes)
        if anew or logged > 2 * len(self._model.cells) + _CELLS_A_ROW:
            self._database.delete("cells", "true", [()])
            changes = self._model.cells | changes
            logged = len(changes)
        entries = ((*split(context), cell) for context, cell in changes.items() if cell)
        while some := list(islice(entries, _CELLS_A_ROW)):
            self._database.put("cells", [(None, msgpack.encode(some))])
        return logged

    def _scrub(self) -> None:
        if self._state.scrub_due:
            with suppress(StoreError):  # the withdrawal must reach the caller regardless
                self._database.scrub()
                clean = replace(self._state, scrub_due=False)
                self.put("state", msgpack.encode(clean))
                self._state = clean

    def _next_version(self) -> int:
        """The clock, as a counter would start again on a wiped disk or a restored one.

        While the clock is behind the disk, a random leap keeps two futures of that disk apart.
        """
        now_us, last = time.time_ns() // 1000, self._model.version
        return now_us if last < now_us < 2**52 else last + 1 + int.from_bytes(os.urandom(3))


def write_history(
    folder: Path, city: CityMap, today: date, observations: Sequence[Observation]
) -> None:
    """Puts observations on the disk of a device that is not running, in one step."""
    with closing(Store(folder, city, today)) as store:
        (receipt,), _ = store.add([observations])
    if receipt.conflict:
        raise StoreError(f"id {receipt.conflict} names two different observations")


def _admit(batch: Sequence[Observation], known: dict[str, Row], rows: list[Row]) -> Receipt:
    """Adds the batch's new rows to `rows` and `known`: all of them, or none."""
    new: list[Row] = []
    named: dict[str, Row] = {}
    for o in batch:
        row = (o.id, o.segment, slot_at(o.time, o.weather), o.time.isoformat(), float(o.seconds))
        if o.id is None:
            new.append(row)
        elif (earlier := known.get(o.id) or named.get(o.id)) is None:
            new.append(row)
            named[o.id] = row
        elif earlier != row:
            return Receipt(0, 0, conflict=o.id)
    rows += new
    known |= named
    return Receipt(len(new), len(batch) - len(new))


def _fingerprint(row: Row) -> int:
    """Recognises a trip that comes back under any id. Far too short to be turned back into one."""
    return int.from_bytes(blake2b(msgpack.encode(row[1:]), digest_size=4).digest())
