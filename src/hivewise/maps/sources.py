"""Opens whatever a `map` setting or argument names: a built map, or a segments CSV."""

import shutil
from pathlib import Path

from hivewise.files.maps import read_map
from hivewise.files.numbers import DecimalMark
from hivewise.maps.mapfile import MapFile, is_built, write_map
from hivewise.model.citymap import CityMap
from hivewise.pki.disk import replacing


def open_map(source: Path, decimal: DecimalMark | None = None) -> CityMap:
    """For a command, which has no folder to keep a built copy in. Raises `FileError`."""
    return MapFile(source) if is_built(source) else read_map(source, decimal)


def import_map(source: Path, path: Path, decimal: DecimalMark | None = None) -> MapFile:
    """Makes a node's own built copy, since an operator may write over the source at any time.

    Raises `FileError` for a bad source, and OSError if the copy cannot be written.
    """
    if not is_built(source):
        return write_map(read_map(source, decimal), path)
    MapFile(source)  # so that damage is reported under the source's name
    with source.open("rb") as original, replacing(path) as copy:
        shutil.copyfileobj(original, copy)
    return MapFile(path)
