"""Opens whatever a `map` setting or argument names: a built map, an edition, or a segments CSV."""

import shutil
import time
from array import array
from collections.abc import Iterator
from heapq import merge
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

from hivewise.files.maps import SegmentTable, read_map
from hivewise.files.numbers import DecimalMark
from hivewise.files.table import FileError
from hivewise.maps.body import install
from hivewise.maps.layout import ROW, TRAITS_AT, WORDS, Head, RevisionName, ZonePart, write_parts
from hivewise.maps.mapfile import MapFile, is_built
from hivewise.model.citymap import CityMap, digest_of, first_places, spelling, zone_at
from hivewise.pki.disk import replacing
from hivewise.pki.edition import Edition, signed_in, unpack_edition, verify_edition
from hivewise.pki.identity import Roots

_AT_ONCE: Final = 1 << 15
"""Rows to sort in one call, for which other threads must wait."""


def open_map(source: Path, decimal: DecimalMark | None = None, ragged: bool = False) -> CityMap:
    """For a command, which has no folder to keep a built copy in. Raises `FileError`."""
    if is_built(source):
        return MapFile(source)
    if signed_in(source) is None:
        return read_map(source, decimal, ragged)
    return _unpacked(source)


def open_edition(source: Path, authorities: Roots) -> tuple[Edition, MapFile | None]:
    if (edition := verify_edition(authorities, signed_in(source) or b"")) is None:
        raise FileError(source, None, "the edition is not signed by this authority")
    return edition, _unpacked(source) if edition.map else None


def _unpacked(source: Path) -> MapFile:
    with TemporaryDirectory() as folder:
        return import_map(source, Path(folder, "map"))


def import_map(
    source: Path, path: Path, decimal: DecimalMark | None = None, ragged: bool = False
) -> MapFile:
    """Makes a node's own built copy, since an operator may write over the source at any time.

    Raises `FileError` for a bad source, and OSError if the copy cannot be written.
    """
    if is_built(source):
        MapFile(source)  # so that damage is reported under the source's name
        with source.open("rb") as original, replacing(path) as copy:
            shutil.copyfileobj(original, copy)
    elif (signed := signed_in(source)) is None:
        _import_table(SegmentTable(source, decimal, ragged), path)
    elif (edition := unpack_edition(signed)) and edition.map:
        return install(source, edition.map, path)
    else:
        raise FileError(source, None, "the edition " + ("has no map" if edition else "is damaged"))
    return MapFile(path)


def _import_table(table: SegmentTable, path: Path) -> None:
    """Writes what `write_map` would, but holds 64 bytes for each road, and no object."""
    rows, lines, zones = bytearray(), array("I"), array("q")
    for numbers, roads in table:
        rows += b"".join([spelling(road).ljust(ROW.size, b"\0") for road in roads])
        lines.extend(numbers)
        zones.extend([zone_at(road.x, road.y) for road in roads])
        # Each read frees the interpreter's lock too briefly for a waiting thread to take it, yet
        # restarts that thread's wait. So without this the event loop may get no turn for seconds.
        if not len(lines) % 1024:
            time.sleep(1e-4)
    id_of, everyone = memoryview(rows).cast("q")[::WORDS].__getitem__, range(len(lines))
    runs = [array("I", sorted(everyone[n : n + _AT_ONCE], key=id_of)) for n in everyone[::_AT_ONCE]]
    starts: dict[int, array[int]] = {zone: array("I") for zone in sorted(set(zones))}

    def spellings() -> Iterator[bytes | bytearray]:
        last = bytearray()
        for index in merge(*runs, key=id_of):
            at = index * ROW.size
            if (row := rows[at : at + ROW.size])[:8] != last[:8]:
                starts[zones[index]].append(at)
                yield row[: TRAITS_AT + (row[TRAITS_AT] > 0)]
            elif row != last:
                raise table.repeated(lines[index], id_of(index))
            last = row

    digest = digest_of(spellings())
    parts = (
        ZonePart(zone, place, b"".join([rows[at : at + ROW.size] for at in starts[zone]]), b"")
        for zone, place in first_places({z: len(some) for z, some in starts.items()}).items()
    )
    head = Head(table.geographic, digest, [RevisionName(digest, digest, True)])
    write_parts(path, head, parts, [b"", b""])
