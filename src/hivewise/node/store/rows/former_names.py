"""The CSV map that a store had when it left release 0.8.0.

That release knew an erased row only by hashes of its road's id and junctions, which cannot be
converted. So when a later map changes those, a row is also sought under the names that its road
had here. All of the map is kept, so the file does not show where anything was erased.
"""

from contextlib import suppress
from functools import cached_property, lru_cache
from pathlib import Path

from msgspec import msgpack

from hivewise.model.carrying import RESURVEY_M
from hivewise.model.citymap import CityMap, Segment
from hivewise.node.store.rows.frame import Frame
from hivewise.node.store.rows.new_map import Sighting, describe, packed, unpacked
from hivewise.node.store.sqlite.database import explained, sealed, unsealed
from hivewise.pki.disk import write_over


class FormerNames:
    def __init__(self, folder: Path) -> None:
        self.path = folder / "erased-map"
        """Empty if no erased row needs it."""
        self.of = lru_cache(maxsize=4096)(self._of)

    def keep(self, city: CityMap | None, frame: Frame) -> None:
        """Only the first call counts. Raises StoreError."""
        if not self.path.exists():
            roads = [] if city is None or city.lines else list(city.segments.values())
            content = sealed(msgpack.encode((frame, packed(roads)))) if roads else b""
            with explained(self.path):
                write_over(self.path, content, secret=True)

    def _of(self, seen: Sighting, frame: Frame, is_adrift: bool) -> list[Segment]:
        """The roads that this one may have been. Raises StoreError."""
        if self._kept is None:
            return []
        (then, city), road = self._kept, seen.road
        if is_adrift:
            return [one for one in city.segments.values() if abs(one.length_m - road.length_m) < 1]
        x, y = then.point(frame.place(road))
        way, found = frame.heading(road, unpacked(seen.witnesses)), []
        for one in city.near(x, y, RESURVEY_M):
            if city.distance_m(one, x, y) <= RESURVEY_M:
                its = then.heading(one, unpacked(describe(city, one).seen.witnesses))
                found += [one] * (abs(its - way) <= 1)  # and not the street's other direction
        return found

    @cached_property
    def _kept(self) -> tuple[Frame, CityMap] | None:
        with explained(self.path), suppress(FileNotFoundError):
            if content := unsealed(self.path.read_bytes()):
                frame, roads = msgpack.decode(content, type=tuple[Frame, bytes])
                return frame, CityMap(unpacked(roads))
        return None
