"""What an XML extract says that libosmium passes over."""

import bz2
import gzip
import zlib
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple
from xml.parsers import expat

_SIGNS: Final = (b"<remark", b"delete", b"false")
"""A file with none of these is spared a second parse."""
_PIECE_BYTES: Final = 1 << 20


class Markup(NamedTuple):
    deleted: set[tuple[str, int]]
    """An editor saves what its user has deleted, with a mark. By `node` or `way`, and id."""
    remark: str
    """Overpass ends a download with one if it gave up part of the way."""


def markup_of(path: Path, format: str) -> Markup:
    """Raises ValueError."""
    deleted, remark, parser = set[tuple[str, int]](), list[str](), expat.ParserCreate()

    def start(name: str, attributes: dict[str, str]) -> None:
        parser.CharacterDataHandler = remark.append if name == "remark" else None
        if attributes.get("action") == "delete" or attributes.get("visible") == "false":
            deleted.add((name, int(attributes.get("id", 0))))

    parser.StartElementHandler = start
    try:
        if format != "pbf" and _has_a_sign(_pieces(path, format)):
            for piece in _pieces(path, format):
                parser.Parse(piece)
    except (expat.ExpatError, OSError, EOFError, zlib.error) as error:
        raise ValueError(str(error)) from None
    return Markup(deleted, " ".join("".join(remark).split()))


def _pieces(path: Path, format: str) -> Iterator[bytes]:
    unpacker = bz2.BZ2File if format == "osm.bz2" else gzip.GzipFile
    with path.open("rb") if format == "osm" else unpacker(path) as file:
        yield from iter(partial(file.read, _PIECE_BYTES), b"")


def _has_a_sign(pieces: Iterator[bytes]) -> bool:
    text = b""
    for piece in pieces:
        text = text[-8:] + piece.replace(b"\0", b"")  # it may be in UTF-16
        if any(sign in text for sign in _SIGNS):
            return True
    return False
