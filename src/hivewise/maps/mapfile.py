"""A built map, of which only the parts that are looked up are ever read."""

import hashlib
import mmap
from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterator, Mapping, Sequence, ValuesView
from contextlib import nullcontext
from functools import cached_property, lru_cache
from io import BytesIO
from math import inf
from pathlib import Path
from typing import Any, Final, TypeVar

import msgspec

from hivewise.files.table import FileError
from hivewise.maps.hashindex import HashIndex
from hivewise.maps.layout import (
    CHANGED,
    END,
    MAGIC,
    RETIRED_AT,
    ROW,
    WORDS,
    Details,
    Head,
    RevisionName,
    Totals,
    ZonePart,
    row_of,
    write_parts,
)
from hivewise.model.boxes import BoxIndex
from hivewise.model.citymap import CityMap, Renaming, Retired, Revision, Segment, traits_in
from hivewise.model.lines import Line
from hivewise.pki.disk import replacing
from hivewise.pki.edition import MapName

_REMEMBERED: Final = 1 << 16
"""Look-ups of each kind. More would take a busy hub more memory, and spare it a microsecond."""
_BLOCK: Final = 1 << 18
_DETAILS: Final = msgspec.msgpack.Decoder(Details).decode

_Value = TypeVar("_Value")


class MapFile(CityMap):
    """Threads may share one. Its file may be removed or replaced, but not written over."""

    def __init__(self, path: Path, content: BytesIO | None = None) -> None:
        """Checks the whole file, without holding up other threads. Raises `FileError`.

        With its `content` the map stays in memory, and `path` only names it.
        """
        data, checksum = _checked(path, content)
        end = len(data) - END.size
        packed = data[end - END.unpack_from(data, end)[0] : end]
        try:
            self.head, sizes = msgspec.msgpack.decode(packed, type=tuple[Head, list[int]])
        except msgspec.DecodeError:
            raise FileError(path, None, "the map is damaged; copy or build it again") from None
        sections, at = [], len(MAGIC)
        for size in sizes:
            sections.append(data[at : at + size])
            at += size + -size % 8
        blocks, totals, table, extents, *indexes = sections[:7]
        self._totals = msgspec.msgpack.decode(totals, type=Totals)
        self._rows = rows = _Rows(blocks, table.cast("q"), indexes)
        self._edges = extents.cast("d")
        self._lists = [sections[first : first + 4] for first in range(7, len(sections), 4)]

        self.path, self.geographic, self.frame = path, self.head.geographic, self.head.frame
        self.revisions = [
            _revision(name, *lists)
            for name, lists in zip(self.head.revisions, self._lists, strict=True)
        ]
        self.digest = self.revisions[-1].digest
        self.name = MapName(self.register, self.digest, checksum, len(data))
        self.segments = _Segments(rows, self._totals.count)
        self.zone_of = _Lookup(rows.zone_of, rows.open_ids, self._totals.count)
        self.retired = _Lookup(rows.retired, rows.retired_ids, rows.count - self._totals.count)
        has_lines = any(rows.line(id) for _, id in self._totals.outline[:1])
        self.lines = _Lookup(rows.line, rows.open_ids, self._totals.count, 0) if has_lines else {}
        self.lay_out(dict(zip(rows.zones, rows.places, strict=True)))

    @cached_property
    def outline(self) -> Sequence[Segment]:
        return [self.segments[id] for _, id in self._totals.outline]

    @cached_property
    def marks_stops(self) -> bool:
        return any(any(traits_in(bits)[:2]) for bits in self._totals.traits)

    def in_zone(self, zone: int, south: float = -inf, north: float = inf) -> list[Segment]:
        rows = self.part_of(zone).rows
        ys = enumerate(memoryview(rows).cast("d")[4::WORDS])
        found = [ROW.unpack_from(rows, n * ROW.size) for n, y in ys if south <= y <= north]
        return [_segment(row) for row in found if not row[8]]

    def lines_in(self, zone: int, mode: str | None = None) -> list[tuple[Segment, Line]]:
        part, found, end = self.part_of(zone), [], 0
        for row in ROW.iter_unpack(part.rows):
            start, end = end, end + row[-1]
            is_wanted = end > start and (mode is None or mode in traits_in(row[7])[3])
            if is_wanted and (line := _DETAILS(part.details[start:end]).line):
                found.append((_segment(row), line))
        return found

    def parts(self) -> Iterator[ZonePart]:
        return map(self._rows.part, range(len(self.zones)))

    def part_of(self, zone: int) -> ZonePart:
        is_known = zone in self.place_of
        return self._rows.part(bisect_left(self.zones, zone)) if is_known else _NO_PART

    def lists_of(self, revision: int) -> tuple[bytes, bytes]:
        turnover, pairs, *_ = self._lists[revision]
        return bytes(turnover), bytes(pairs)

    @cached_property
    def _meeting(self) -> Mapping[int, list[Segment]]:
        return _Lookup(self._rows.meeting, self._rows.junctions)

    @cached_property
    def _extents(self) -> BoxIndex:
        return BoxIndex(self.zones, self._edges)


_NO_PART: Final = ZonePart(0, 0, b"", b"")


def is_built(path: Path) -> bool:
    """Whether it is a built map of any format, and so no CSV. Raises `FileError`."""
    try:
        with path.open("rb") as file:
            return file.read(13) == MAGIC[:13]
    except OSError as error:
        raise FileError(path, None, error.strerror or str(error)) from None


def write_map(city: CityMap, path: Path, after: CityMap | None = None) -> MapFile:
    """Without the map that it was built `after`, every road counts as changed since then."""
    last = len(city.revisions) - 1
    retired: dict[int, list[Retired]] = {}
    for was in city.retired.values():
        retired.setdefault(was.zone, []).append(was)

    def part_of(zone: int, place: int) -> ZonePart:
        records = {}
        for road in city.in_zone(zone):
            line = city.lines.get(road.segment)
            details = msgspec.msgpack.encode({"line": line.fields()}) if line else b""
            records[road.segment] = row_of(road, False, last, len(details)), details
        for was in retired.get(zone, ()):
            details = msgspec.msgpack.encode(Details(was.successors))
            records[was.road.segment] = row_of(was.road, True, last, len(details)), details
        for id, (row, details) in _records(after, zone).items():
            now = bytearray(records[id][0])
            now[CHANGED] = row[CHANGED]
            if (bytes(now), records[id][1]) == (row, details):
                records[id] = row, details
        return ZonePart.of(zone, place, records)

    def lists() -> Iterator[bytes]:
        for revision in city.revisions:
            pairs = sorted(revision.renaming.permanent.items()) if revision.renaming else []
            yield array("q", revision.turnover).tobytes()
            yield array("q", [id for pair in pairs for id in pair]).tobytes()

    names = [RevisionName(r.digest, r.source, r.renaming is not None) for r in city.revisions]
    parts = (part_of(zone, place) for zone, place in city.place_of.items())
    with replacing(path) as file:
        write_parts(file, Head(city.geographic, city.frame, names), parts, lists())
    return MapFile(path)


def _records(city: CityMap | None, zone: int) -> dict[int, tuple[bytes, bytes]]:
    if city is None or isinstance(city, MapFile):
        return city.part_of(zone).records() if city else {}
    last = len(city.revisions) - 1
    return {road.segment: (row_of(road, False, last), b"") for road in city.in_zone(zone)}


def _checked(path: Path, content: BytesIO | None) -> tuple[memoryview, bytes]:
    try:
        with nullcontext(content) if content else path.open("rb") as file:
            if file.read(len(MAGIC)) != MAGIC:
                raise FileError(path, None, "not a map that this release of Hivewise can read")
            if content:
                data = memoryview(content.getvalue())
            else:
                data = memoryview(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
            digest, left = hashlib.sha256(MAGIC), len(data) - END.size - len(MAGIC)
            for done in range(0, left, _BLOCK):  # not from `data`, or all would stay in memory
                digest.update(file.read(min(_BLOCK, left - done)))
    except OSError as error:
        raise FileError(path, None, error.strerror or str(error)) from None
    if data[-digest.digest_size :] != digest.digest():
        raise FileError(path, None, "the map is damaged or cut short; copy or build it again")
    return data, digest.digest()


class _Lookup(Mapping[int, _Value]):
    """Remembers its latest answers."""

    def __init__(
        self,
        find: Callable[[int], _Value | None],
        keys: Callable[[], Iterator[int]],
        count: int | None = None,
        remembered: int = _REMEMBERED,
    ) -> None:
        self._keys, self._count = keys, count
        self._get = lru_cache(remembered)(lambda key: find(key) if isinstance(key, int) else None)

    def get(self, key: int, default: Any = None) -> Any:
        return default if (found := self._get(key)) is None else found

    def __getitem__(self, key: int) -> _Value:
        if (found := self._get(key)) is None:
            raise KeyError(key)
        return found

    def __contains__(self, key: object) -> bool:
        return self._get(key) is not None

    def __iter__(self) -> Iterator[int]:
        return self._keys()

    def __len__(self) -> int:
        return sum(1 for _ in self._keys()) if self._count is None else self._count


class _Segments(_Lookup[Segment]):
    def __init__(self, rows: "_Rows", count: int) -> None:
        super().__init__(rows.segment, rows.open_ids, count)
        self.in_order = rows.open_roads

    def values(self) -> ValuesView[Segment]:
        return _AllSegments(self)


class _AllSegments(ValuesView[Segment]):
    """A pass over the whole map needs no look-ups, and must not displace those remembered."""

    _mapping: _Segments

    def __iter__(self) -> Iterator[Segment]:
        return self._mapping.in_order()


class _Rows:
    """Rows are numbered through the whole file. Nothing here refers back to the `MapFile`, so a
    map is freed as soon as it is dropped."""

    def __init__(self, blocks: memoryview, table: Sequence[int], indexes: list[memoryview]) -> None:
        self.zones, self.places = table[0:-4:4], table[1:-4:4]
        self.count = table[-2]
        firsts, starts, words = list(table[2::4]), table[3::4], blocks.cast("q")

        def start_of(row: int) -> int:
            index = bisect_right(firsts, row) - 1
            return starts[index] + (row - firsts[index]) * ROW.size

        def by_word(word: int) -> HashIndex:
            return HashIndex(
                indexes[word], self.count, lambda row: words[start_of(row) // 8 + word]
            )

        self._blocks, self._firsts, self._starts, self._start_of = blocks, firsts, starts, start_of
        self._by_id, self._by_start, self._by_end = map(by_word, range(3))

    def part(self, index: int) -> ZonePart:
        block = self._blocks[self._starts[index] : self._starts[index + 1]]
        size = (self._firsts[index + 1] - self._firsts[index]) * ROW.size
        return ZonePart(
            self.zones[index], self.places[index], *map(bytes, (block[:size], block[size:]))
        )

    def segment(self, id: int) -> Segment | None:
        return None if (row := self._find(id, False)) is None else self._road(row)

    def zone_of(self, id: int) -> int | None:
        row = self._find(id, False)
        return None if row is None else self.zones[bisect_right(self._firsts, row) - 1]

    def retired(self, id: int) -> Retired | None:
        if (row := self._find(id, True)) is None:
            return None
        zone = self.zones[bisect_right(self._firsts, row) - 1]
        return Retired(self._road(row), zone, self._details(row).successors)

    def line(self, id: int) -> Line | None:
        return None if (row := self._find(id, False)) is None else self._details(row).line

    def meeting(self, junction: int) -> list[Segment] | None:
        rows = sorted({*self._by_start.places(junction), *self._by_end.places(junction)})
        return [self._road(row) for row in rows if not self._is_retired(row)] or None

    def open_roads(self) -> Iterator[Segment]:
        return (_segment(row) for row in self._all() if not row[8])

    def open_ids(self) -> Iterator[int]:
        return (row[0] for row in self._all() if not row[8])

    def retired_ids(self) -> Iterator[int]:
        return (row[0] for row in self._all() if row[8])

    def junctions(self) -> Iterator[int]:
        return iter({end: None for row in self._all() if not row[8] for end in row[1:3]})

    def _all(self) -> Iterator[tuple[int, ...]]:
        for index in range(len(self.zones)):
            yield from ROW.iter_unpack(self.part(index).rows)

    def _find(self, id: int, is_retired: bool) -> int | None:
        for row in self._by_id.places(id):
            return row if self._is_retired(row) == is_retired else None
        return None

    def _details(self, row: int) -> Details:
        index = bisect_right(self._firsts, row) - 1
        first, end = self._firsts[index : index + 2]
        block, step = self._blocks[self._starts[index] :], ROW.size // 4
        sizes = block[: (row + 1 - first) * ROW.size].cast("I")[step - 1 :: step]
        stop = (end - first) * ROW.size + sum(sizes)
        return _DETAILS(block[stop - sizes[-1] : stop]) if sizes[-1] else Details()

    def _is_retired(self, row: int) -> int:
        return self._blocks[self._start_of(row) + RETIRED_AT]

    def _road(self, row: int) -> Segment:
        return _segment(ROW.unpack_from(self._blocks, self._start_of(row)))


def _segment(row: tuple[Any, ...]) -> Segment:
    return Segment(*row[:7] + traits_in(row[7]))


def _revision(
    name: RevisionName, turnover: memoryview, pairs: memoryview, *indexes: memoryview
) -> Revision:
    ids, count = pairs.cast("q"), len(pairs) // 16

    def table(side: int) -> Mapping[int, int]:
        keys, values = ids[side::2], ids[1 - side :: 2]
        index = HashIndex(indexes[side], count, keys.__getitem__)

        def find(id: int) -> int | None:
            return next((values[place] for place in index.places(id)), None)

        return _Lookup(find, keys.__iter__, count) if count else {}

    renaming = Renaming(table(0), table(1)) if name.has_renaming else None
    return Revision(name.digest, name.source, renaming, turnover.cast("q"))
