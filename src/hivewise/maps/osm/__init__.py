"""From an OpenStreetMap extract to a map. It needs pyosmium, so no node imports it."""

from collections.abc import Collection
from pathlib import Path

from hivewise.files.table import FileError
from hivewise.maps.osm.reading import Progress, read_ways
from hivewise.maps.osm.streets import roads_of
from hivewise.model.citymap import MAX_ROADS, CityMap
from hivewise.model.context import MODES, Mode


def read_extract(
    path: Path, modes: Collection[Mode] = MODES, progress: Progress = lambda done: None
) -> CityMap:
    """The roads that any of those modes may use. Raises `FileError`."""
    roads, lines = [], {}
    for road, line in roads_of(read_ways(path, frozenset(modes), progress)):
        roads.append(road)
        lines[road.segment] = line
        if not len(roads) % 10_000:
            progress(f"{len(roads):,} segments made")
        if len(roads) > MAX_ROADS:
            cause = f"a map may have at most {MAX_ROADS:,} segments; use a smaller extract"
            raise FileError(path, None, cause)
    return CityMap(roads, geographic=True, lines=lines)
