"""Tells the authority's ledger from a copy of it, however that was put back.

No tool can give a copy of a file the same inode and birth time. So each change to the ledger
makes a new empty file, and records those two. The file before it goes only after the commit: a
crash at any point leaves the one that the ledger names, and an older ledger names one that is gone.
"""

from contextlib import suppress
from pathlib import Path
from typing import Final
from uuid import uuid4

from hivewise.pki.births import born_ns
from hivewise.pki.disk import sync_folder, write_new

_PREFIX: Final = "stamp-"
_AT_ONCE_S: Final = 3.0


def stamp_of(file: Path) -> str:
    """Empty if it is missing."""
    with suppress(FileNotFoundError):
        found = file.stat()
        return f"{found.st_ino} {found.st_ctime_ns}"
    return ""


def birth_of(file: Path) -> str:
    """As `stamp_of`, but a change of owner, mode or attributes leaves it as it was."""
    born = born_ns(file) if file.exists() else 0
    return f"{file.stat().st_ino} born {born} in {born_ns(file.parent)}" if born else stamp_of(file)


def new_stamp(folder: Path, keep: str) -> str:
    """Makes the file, and returns its name. All but `keep` were left by crashes, and go."""
    for file in folder.glob(f"{_PREFIX}*"):
        if file.name != keep:
            file.unlink(missing_ok=True)
    name = f"{_PREFIX}{uuid4().hex}"
    write_new(folder / name, b"")
    return name


def remove_stamp(folder: Path, name: str) -> None:
    (folder / name).unlink(missing_ok=True)
    sync_folder(folder)


def looks_original(ledger: Path, certificate: Path, created_at: float) -> bool:
    """For a folder from before there were stamps.

    A tool that keeps a file's dates changes it later than it was written, and one that does not
    makes the authority's certificate newer than the authority.
    """
    written = ledger.stat()
    return (
        written.st_ctime_ns == written.st_mtime_ns
        and abs(certificate.stat().st_ctime - created_at) < _AT_ONCE_S
        and not any(ledger.parent.glob(f"{_PREFIX}*"))
    )
