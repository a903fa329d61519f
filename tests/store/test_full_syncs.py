"""On Apple's systems, only F_FULLFSYNC takes a write past the drive's cache."""

import errno
import fcntl
import os
import re
from pathlib import Path

import pytest

import hivewise
from hivewise.node.runtime.rowfile import RowFile
from hivewise.pki.disk import write_over
from tests.store.trips import add, erase

FULL_SYNC = 51


@pytest.fixture
def apple(monkeypatch):
    """Records the inodes that get each kind of sync. A full one fails with `apple.error`."""

    def control(descriptor, command, *rest, real=fcntl.fcntl):
        if command != FULL_SYNC:
            return real(descriptor, command, *rest)
        if control.error:
            raise OSError(control.error, os.strerror(control.error))
        return control.full.add(os.fstat(descriptor).st_ino)

    control.full, control.plain, control.error = set(), set(), 0
    monkeypatch.setattr(fcntl, "F_FULLFSYNC", FULL_SYNC, raising=False)
    monkeypatch.setattr(fcntl, "fcntl", control)
    monkeypatch.setattr(os, "fsync", lambda file: control.plain.add(os.fstat(file).st_ino))
    return control


def test_controls_erases_and_deposits_go_past_the_drives_cache(apple, start, data):
    add(store := start(), 55, 60, 65)
    erase(store, segments=[1])
    (rows := RowFile(data / "deposits")).load(lambda _: False)
    rows.write({b"key": b"value"})
    names = (
        "controls.1",
        "controls.2",
        "erased-trips",
        "erased-rows",
        "acknowledged",
        "deposits",
        ".",
    )
    assert {(data / name).stat().st_ino for name in names} <= apple.full
    assert not apple.plain


def test_a_file_system_with_no_full_sync_gets_the_plain_one(apple, tmp_path):
    apple.error = errno.ENOTSUP
    write_over(path := tmp_path / "file", b"kept")
    assert apple.plain == {path.stat().st_ino, tmp_path.stat().st_ino}


def test_a_full_sync_that_fails_is_no_success(apple, tmp_path):
    apple.error = errno.EIO
    with pytest.raises(OSError, match="Input/output"):
        write_over(tmp_path / "file", b"lost")


def test_nothing_syncs_in_a_way_of_its_own():
    root = Path(hivewise.__file__).parent
    sources = {str(path.relative_to(root)): path.read_text() for path in root.rglob("*.py")}
    assert [name for name, text in sources.items() if re.search(r"\bf(data)?sync\(", text)] == [
        "pki/disk.py"
    ]
    durable = [text for text in sources.values() if re.search("synchronous = (FULL|EXTRA)", text)]
    assert durable and all("fullfsync = ON" in text for text in durable)
