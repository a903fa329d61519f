"""Chooses between the source and the compiled build, which behave alike.

Compiled modules live in a folder of their own, beside a digest of the source that they were made
from. They are used only while that digest is right, so an edit always takes effect at once.
Set HIVEWISE_BUILD=source to leave them unused, as code that patches or subclasses internals must.
"""

import hashlib
import os
import sys
from importlib import import_module
from importlib.machinery import EXTENSION_SUFFIXES, ModuleSpec
from importlib.util import spec_from_file_location
from pathlib import Path
from typing import Any, Final

PACKAGE: Final = Path(__file__).parent
FOLDER: Final = PACKAGE / "_compiled"
SUFFIX: Final = EXTENSION_SUFFIXES[0]
STAMP: Final = FOLDER / f"digest{SUFFIX}.txt"
GROUP: Final = "hivewise._hot"
"""Names the one library that holds the code of all the compiled modules."""
NATIVE: Final = "hivewise._packets"


def stamp_of(sources: list[str]) -> str:
    """The digest of these files of the package, and then their names, a line each."""
    digest = hashlib.sha256()
    for name in sources:
        digest.update(name.encode() + (PACKAGE / name).read_bytes())
    return "\n".join([digest.hexdigest(), *sources])


def is_fresh() -> bool:
    try:
        stamp = STAMP.read_text()
        return stamp == stamp_of(stamp.splitlines()[1:])
    except OSError:
        return False


class _Finder:
    def __init__(self) -> None:
        self.files = {path.name.removesuffix(SUFFIX): path for path in FOLDER.glob(f"*{SUFFIX}")}

    def find_spec(self, name: str, path: object, target: object = None) -> ModuleSpec | None:
        return spec_from_file_location(name, self.files[name]) if name in self.files else None


def _load(name: str) -> Any:
    """None if it was not built, or needs a library that the building machine had and this lacks."""
    try:
        return import_module(name)
    except ImportError:
        return None


def _use_compiled() -> bool:
    if sys.argv[1:2] == ["ask"] and Path(sys.argv[0]).name == "hivewise":
        return False  # checking and loading it would take ten times as long as the one question
    if os.environ.get("HIVEWISE_BUILD") == "source" or not is_fresh():
        return False
    sys.meta_path.insert(0, finder := _Finder())
    if _load(f"{GROUP}__mypyc") is None:
        sys.meta_path.remove(finder)
        return False
    return True


compiled: Final = _use_compiled()
native: Final[Any] = _load(NATIVE) if compiled else None
"""The module made from `_packets.c`, where there is one that loads."""
