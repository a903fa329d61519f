"""A map as it travels: all of it, or only what has changed since an earlier revision.

    an edition's header, which may be empty, and then in gzip: frames of `_Start`, zones and lists

Indexes do not travel. The receiver builds them, and checks the whole result against the map's name.
So a body may be cut into pieces anywhere, and come from anyone.
"""

import gzip
import struct
import zlib
from collections.abc import Iterator
from heapq import merge
from itertools import groupby, islice
from operator import attrgetter
from pathlib import Path
from typing import BinaryIO, Final

import msgspec

from hivewise.files.table import FileError
from hivewise.maps.layout import Head, ZonePart, write_parts
from hivewise.maps.mapfile import MapFile
from hivewise.pki.disk import replacing
from hivewise.pki.edition import MapName, file_header, read_header

_SIZE: Final = struct.Struct("<I")
_ZONE: Final = attrgetter("zone")
_BROKEN: Final = (EOFError, struct.error, zlib.error, gzip.BadGzipFile, msgspec.DecodeError)


class _Start(msgspec.Struct, frozen=True, array_like=True):
    head: Head
    zones: int
    after: int
    """The index of the revision whose roads are left out, or -1."""


def write_body(city: MapFile | None, path: Path, *, since: str = "", signed: bytes = b"") -> None:
    """`since` is the digest of the receiver's map. Unless this was built after it, all is sent."""
    with replacing(path) as file:
        file.write(file_header(signed))
        if city is not None:
            with gzip.GzipFile("", "wb", 4, file, mtime=0) as packed:
                for frame in _frames(city, since):
                    packed.write(_SIZE.pack(len(frame)) + frame)


def _frames(city: MapFile, since: str) -> Iterator[bytes]:
    after = city.lineage.index(since) if since in city.lineage else -1
    changed = [part.zone for part in city.parts() if part.changed_in > after]
    yield msgspec.msgpack.encode(_Start(city.head, len(changed), after))
    for part in map(city.part_of, changed):
        yield msgspec.msgpack.encode(ZonePart.of(part.zone, part.place, part.records(after)))
    for revision in range(after + 1, len(city.revisions)):
        yield from city.lists_of(revision)


def install(body: Path, name: MapName, path: Path, base: MapFile | None = None) -> MapFile:
    """Builds the map of that name. `base` is the one that a body of changes was made for.

    Raises `FileError` for any other body, and OSError if the disk fails. Neither leaves a file.
    """
    with replacing(path) as built:
        rebuild(body, name, built, base)
    return MapFile(path)


def rebuild(body: Path, name: MapName, built: BinaryIO, base: MapFile | None = None) -> None:
    with body.open("rb") as file:
        try:
            if read_header(file) is None:
                raise ValueError("it is no edition")
            with gzip.GzipFile(fileobj=file) as packed:
                _rebuild(_read_frames(packed, 2 * name.size), name, built, base)
        except (ValueError, LookupError, ArithmeticError, *_BROKEN) as error:
            raise FileError(body, None, f"not a sound copy of map {name.digest}: {error}") from None


def _rebuild(frames: Iterator[bytes], name: MapName, built: BinaryIO, base: MapFile | None) -> None:
    start = msgspec.msgpack.decode(next(frames), type=_Start)
    if start.after < 0:
        base = None
    elif base is None or base.digest != start.head.revisions[start.after].digest:
        raise ValueError("it has only the changes since another map")

    def zones() -> Iterator[ZonePart]:
        sent = (msgspec.msgpack.decode(next(frames), type=ZonePart) for _ in range(start.zones))
        both = merge(base.parts() if base else (), sent, key=_ZONE)
        for zone, group in groupby(both, _ZONE):
            part, *changes = group
            for change in changes:
                part = ZonePart.of(zone, part.place, part.records() | change.records())
            yield part

    def lists() -> Iterator[bytes]:
        for index, revision in enumerate(start.head.revisions):
            held = base.lists_of(index) if base and index <= start.after else None
            turnover, pairs = held or islice(frames, 2)
            yield from (turnover, pairs if revision.has_renaming else b"")

    if write_parts(built, start.head, zones(), lists()) != name.checksum:
        raise ValueError("it is not the map that was named")


def _read_frames(file: gzip.GzipFile, most: int) -> Iterator[bytes]:
    """Never ends but with a ValueError. `most` is for all frames together."""
    while len(prefix := file.read(_SIZE.size)) == _SIZE.size:
        (size,) = _SIZE.unpack(prefix)
        if (most := most - size - _SIZE.size) < 0:
            raise ValueError("it is too long")
        if len(frame := file.read(size)) < size:
            break
        yield frame
    raise ValueError("it is cut short")
