"""Opens whatever a `map` setting or argument names: a built map, an edition, or a segments CSV."""

import re
import shutil
import time
import zlib
from array import array
from bisect import bisect_left
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import chain, pairwise
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Final

from hivewise.files.maps import SegmentTable, read_map
from hivewise.files.numbers import DecimalMark
from hivewise.files.table import FileError
from hivewise.maps.body import install
from hivewise.maps.layout import ROW, TRAITS_AT, WORDS, Head, RevisionName, ZonePart, write_parts
from hivewise.maps.mapfile import MapFile, is_built
from hivewise.model.citymap import CityMap, digest_of, first_places, spelling, zones_of
from hivewise.pki.disk import replacing
from hivewise.pki.edition import Edition, signed_in, unpack_edition, verify_edition
from hivewise.pki.identity import Roots

_OSM_XML: Final = re.compile(rb"\W*(<.*)?<osm", re.DOTALL)
_AT_ONCE: Final = 1 << 14
"""Rows to sort in one call, for which other threads must wait."""


def open_map(source: Path, decimal: DecimalMark | None = None, ragged: bool = False) -> CityMap:
    """For a command, which has no folder to keep a built copy in. Raises `FileError`."""
    if is_built(source):
        return MapFile(source)
    if signed_in(source) is None:
        _refuse_extract(source)
        (city := read_map(source, decimal, ragged)).is_csv = True
        return city
    return _unpacked(source)


def extract_format(source: Path) -> str | None:
    """What pyosmium calls it, if it is from OpenStreetMap. Downloads often have no suffix."""
    try:
        with source.open("rb") as file:
            start = file.read(4096)
    except OSError as error:
        raise FileError(source, None, error.strerror or str(error)) from None
    if b"OSMHeader" in start[:32]:
        return "pbf"
    if start.startswith(b"BZh"):
        return "osm.bz2"
    if is_packed := start.startswith(b"\x1f\x8b"):
        with suppress(zlib.error):
            start = zlib.decompressobj(wbits=31).decompress(start, len(start))
    return "osm" + ".gz" * is_packed if _OSM_XML.match(start.replace(b"\0", b"")) else None


def _refuse_extract(source: Path) -> None:
    if extract_format(source):
        cause = "it is an OpenStreetMap extract; make a map of it with `hivewise map build`"
        raise FileError(source, None, cause)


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
        _refuse_extract(source)
        _import_table(SegmentTable(source, decimal, ragged), path)
    elif (edition := unpack_edition(signed)) and edition.map:
        return install(source, edition.map, path)
    else:
        raise FileError(source, None, "the edition " + ("has no map" if edition else "is damaged"))
    return MapFile(path)


def _import_table(table: SegmentTable, path: Path) -> None:
    """Writes what `write_map` would, but holds 64 bytes for each road, and no object."""
    rows, lines, zones, size = bytearray(), array("I"), array("q"), ROW.size
    for numbers, roads in table:
        rows += b"".join([spelling(road).ljust(size, b"\0") for road in roads])
        lines.extend(numbers)
        zones.extend(zones_of(roads))
        # Each read frees the interpreter's lock too briefly for a waiting thread to take it, yet
        # restarts that thread's wait. So without this the event loop may get no turn for seconds.
        if not len(lines) % 1024:
            time.sleep(1e-4)
    ids = array("q", memoryview(rows).cast("q")[::WORDS].tobytes())
    starts: dict[int, array[int]] = {zone: array("I") for zone in sorted(set(zones))}

    def spellings() -> Iterator[bytes]:
        for some in _in_order(ids):
            seen: dict[int, bytearray] = {}
            for index in some:
                traits = (at := index * size) + TRAITS_AT
                row = rows[at : traits + (rows[traits] > 0)]
                if (first := seen.setdefault(ids[index], row)) is row:
                    starts[zones[index]].append(at)
                elif first != row:
                    raise table.repeated(lines[index], ids[index])
            yield b"".join(seen.values())

    digest = digest_of(spellings())
    parts = (
        ZonePart(zone, place, b"".join([rows[at : at + size] for at in starts[zone]]), b"")
        for zone, place in first_places({z: len(some) for z, some in starts.items()}).items()
    )
    head = Head(table.geographic, digest, [RevisionName(digest, digest, True)])
    with replacing(path) as file:
        write_parts(file, head, parts, [b"", b""])


def _in_order(ids: Sequence[int]) -> Iterator[list[int]]:
    """Their places, by id and then by place, some at a time. Equal ids come together."""
    id_of, places = ids.__getitem__, range(len(ids))
    runs = [array("I", sorted(places[n : n + _AT_ONCE], key=id_of)) for n in places[::_AT_ONCE]]
    cuts = sorted(id_of(place) for run in runs for place in run[::128])[:: _AT_ONCE // 128]
    for span in pairwise([*cuts, 2**63]):
        parts = (run[slice(*(bisect_left(run, id, key=id_of) for id in span))] for run in runs)
        yield sorted(chain.from_iterable(parts), key=id_of)
