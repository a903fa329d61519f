"""The maps in a node's data folder. Every call blocks, so the node makes them off its event loop.

    MAP.map            a built map, named by its checksum, or a link to one on a read-only mount
    SOURCE.name        which of those was built from the config's `map`, so that it is read once
    OWN-MAP.ids        the table from the apps' ids to a map's
    MAP-BASE.parcel    a map, or its changes since another, packed for neighbours
    MAP-PARCEL.part    what has come of a neighbour's parcel

Each name begins with `map-`. All of it is public, and can be made or fetched again.
"""

import hashlib
import os
from collections.abc import Collection
from contextlib import suppress
from io import BytesIO
from pathlib import Path
from typing import Final

import msgspec

from hivewise.files.table import FileError
from hivewise.maps.body import install, rebuild, write_body
from hivewise.maps.mapfile import MapFile, is_built
from hivewise.maps.sources import import_map, open_map
from hivewise.model.citymap import CityMap
from hivewise.node.config import Config
from hivewise.node.editions.choice import Signed
from hivewise.node.editions.messages import PART_BYTES, Fetch, Part
from hivewise.node.ids import Table
from hivewise.node.runtime.kept import KeptFile
from hivewise.pki.edition import MapName, signed_in, unpack_edition, verify_edition
from hivewise.pki.identity import Roots

_KEY_BYTES: Final = 16


def name_of(city: CityMap) -> MapName:
    """A map that found no room on the disk has no checksum, and cannot be fetched."""
    return city.name if isinstance(city, MapFile) else MapName(city.register, city.digest, b"", 0)


def key_of(name: MapName) -> str:
    return name.checksum[:_KEY_BYTES].hex()


def signed_edition_in(path: Path, authorities: Roots) -> Signed | None:
    """None unless it is a file that `ca publish` wrote. Raises `FileError`."""
    try:
        if (signed := signed_in(path)) is None:
            return None
    except OSError as error:
        raise FileError(path, None, error.strerror or str(error)) from None
    if (edition := unpack_edition(signed)) is None:
        raise FileError(path, None, "the edition is damaged")
    return Signed(edition, signed, lapsed=verify_edition(authorities, signed) is None)


class Shelf:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._parcels: dict[Path, str] = {}
        """The digest of each that this run has packed."""

    def _path(self, name: str) -> Path:
        return self._folder / f"map-{name}"

    def _all(self, pattern: str) -> list[Path]:
        return list(self._folder.glob(f"map-{pattern}"))

    def path_of(self, name: MapName) -> Path:
        return self._path(f"{key_of(name)}.map")

    def find(self, name: MapName) -> MapFile | None:
        path = self.path_of(name)
        try:
            # 0.9.0 also made links to files that can be written over.
            is_exposed = path.is_symlink() and not _is_read_only(path)
            found = MapFile(path, BytesIO(path.read_bytes()) if is_exposed else None)
        except (FileError, OSError):
            return None
        if found.name.checksum != name.checksum:  # the file that a link leads to was replaced
            return None
        if is_exposed:
            with suppress(OSError):  # on a full disk it stays in memory
                return import_map(path, path)
        return found

    def unpack(self, parcel: Path, name: MapName, base: CityMap | None = None) -> MapFile:
        """Raises `FileError` unless the parcel gives exactly that map, and OSError."""
        if found := self.find(name):
            return found
        path = self.path_of(name)
        return install(parcel, name, path, self._to_read_whole(base) if base else None)

    def shipped_map(self, edition: Path, name: MapName) -> MapFile:
        """As `own_map`, where the config's `map` is an edition."""
        try:
            return self.unpack(edition, name)
        except OSError:
            rebuild(edition, name, built := BytesIO())
            built.seek(0)
            return MapFile(edition, built)

    def _to_read_whole(self, city: CityMap) -> MapFile | None:
        """Opened anew, since what is read of a map stays in memory for as long as it is open."""
        return self.find(city.name) or city if isinstance(city, MapFile) else None

    def own_map(self, config: Config) -> CityMap:
        """The config's `map`, in a file that nobody will write over. Raises `FileError`."""
        own = self._own_map(config)
        own.is_csv = not is_built(config.map)
        return own

    def _own_map(self, config: Config) -> CityMap:
        if config.kind == "phone" and is_built(config.map) and _is_read_only(config.map):
            return self._linked(config.map)
        source = _source_of(config)
        note = KeptFile(self._path(f"{source}.name"))
        if (saved := note.load()) and (found := self.find(_decode(saved, type=MapName))):
            return found
        try:
            built = import_map(
                config.map, self._path("own.new"), config.map_decimal, config.map_ragged
            )
            built.path.replace(self.path_of(built.name))
            for earlier in self._all("*.name"):
                earlier.unlink()
        except OSError:  # a node must start on a full disk too, so that its rider can erase
            if is_built(config.map):
                return MapFile(config.map, BytesIO(config.map.read_bytes()))
            return open_map(config.map, config.map_decimal, config.map_ragged)
        if _source_of(config) == source:  # or it was replaced while it was read
            note.write(msgspec.msgpack.encode(built.name))
        return built

    def _linked(self, source: Path) -> MapFile:
        """A phone has little room, so it does not copy a map that nobody can write over."""
        city = MapFile(source)
        with suppress(OSError):  # a node must start on a full disk too
            if (link := self.path_of(city.name)).resolve() != source.resolve():
                for earlier in (*self._all("*.name"), link):
                    earlier.unlink(missing_ok=True)
                link.symlink_to(source.resolve())
        return city

    def table(self, own: CityMap, city: CityMap) -> Table:
        file = KeptFile(self._path(f"{key_of(name_of(city))}-{own.digest}-{city.digest}-2.ids"))
        if saved := file.load():
            return _decode(saved, type=Table)
        table = Table.between(self._to_read_whole(own) or own, self._to_read_whole(city) or city)
        with suppress(OSError):
            for earlier in self._all("*.ids"):
                earlier.unlink()
        file.write(msgspec.msgpack.encode(table))
        return table

    def keep_only(self, names: Collection[MapName]) -> None:
        """A part stays until another parcel is begun, since a phone's links come and go."""
        keys = tuple(self._path(key_of(name)).name for name in names if name.checksum)
        for path in self._all("*"):
            if path.suffix not in (".name", ".part") and not path.name.startswith(keys):
                with suppress(OSError):
                    path.unlink()

    # Parcels

    def read_part(self, city: CityMap, fetch: Fetch) -> Part:
        if not isinstance(city, MapFile) or key_of(city.name) != fetch.map:
            return Part(fetch.map)
        base = fetch.base if fetch.base in city.lineage else ""
        path = self._path(f"{fetch.map}-{base}.parcel")
        if path not in self._parcels or not path.exists():
            write_body(self._to_read_whole(city), path, since=base)
            self._parcels[path] = _digest(path)
        parcel = self._parcels[path]
        size = path.stat().st_size
        offset = fetch.offset if fetch.parcel == parcel and fetch.offset < size else 0
        with path.open("rb") as file:
            file.seek(offset)
            return Part(fetch.map, parcel, size, offset, file.read(PART_BYTES))

    def next_fetch(self, name: MapName, base: str) -> Fetch:
        key = key_of(name)
        for path in self._all(f"{key}-*.part"):
            return Fetch(key, base, path.stem.rpartition("-")[2], path.stat().st_size)
        return Fetch(key, base)

    def add_part(self, part: Part, name: MapName, base: CityMap) -> MapFile | None:
        """The map, if that was its last part. Raises as `unpack` does."""
        path = self._path(f"{part.map}-{part.parcel}.part")
        if not part.offset:
            for earlier in self._all("*.part"):
                earlier.unlink()
        with path.open("ab") as file:
            if file.tell() == part.offset:
                file.write(part.data)
            if file.tell() < min(part.size, 2 * name.size):
                return None
        try:
            city = self.unpack(path, name, base)
        finally:
            path.unlink()
        return city


_decode: Final = msgspec.msgpack.decode


def _is_read_only(path: Path) -> bool:
    """A file's own mode binds neither root nor its owner."""
    return bool(os.statvfs(path).f_flag & os.ST_RDONLY)


def _source_of(config: Config) -> str:
    try:
        return _digest(config.map, f"{config.map_decimal} {config.map_ragged}")
    except OSError as error:
        raise FileError(config.map, None, error.strerror or str(error)) from None


def _digest(path: Path, beside: str = "") -> str:
    with path.open("rb") as file:
        digest = hashlib.file_digest(file, lambda: hashlib.sha256(beside.encode()))
    return digest.digest()[:_KEY_BYTES].hex()
