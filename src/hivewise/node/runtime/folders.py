"""Tells whether a node has run on another data folder since it last ran on this one.

That happens when a volume is not mounted at one boot. The folder that then returns is no copy, and
yet is as far behind as a backup. So each has a name, and the credentials note the last one's.
A copy takes a new name, since its original may yet come back.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from hivewise.node.originals import is_original, note_original, remove_notes
from hivewise.pki.births import born_ns
from hivewise.pki.disk import write_over

_FILE: Final = "data-folder"
_ROUNDING_S: Final = 0.1


def take_up_folder(data: Path, credentials: Path, key: int, kept: list[Path]) -> bool:
    """Returns whether it has lost a past under this `key`. `kept` files then count as copies."""
    name, note = _read(named := data / f"{_FILE}.name"), _read(credentials / _FILE)
    last, _, last_key = note.partition(b" ")
    if not name and last_key != b"%d" % key:  # a new key in a new folder has no past
        last = b""
    # A note that cannot be brought up to date would say so at every start.
    is_behind = last not in (b"", name) and os.access(credentials, os.W_OK)
    with suppress(OSError):  # either folder may be full
        for path in kept if is_behind else ():
            remove_notes(path)
        if is_new := not is_original(named):
            write_over(named, name := os.urandom(8).hex().encode())
        if note != (new := b"%s %d" % (name, key)):
            write_over(credentials / _FILE, new)
        if is_new:
            note_original(named)
    return is_behind


def may_have_gone_back(data: Path) -> bool:
    """Of a box's folder that has no deposits: whether it has ever been put back from a backup. If
    so, a later release may have taken some in between.
    """
    with suppress(OSError):
        token = data / "token"  # no release writes it twice
        return born_ns(token) / 1e9 > token.stat().st_mtime + _ROUNDING_S
    return False


def _read(path: Path) -> bytes:
    with suppress(OSError):
        return path.read_bytes()
    return b""
