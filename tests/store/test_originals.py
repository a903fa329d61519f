"""A file that comes back from a backup is told from the one that the node wrote."""

import os
import shutil
import struct
import time
from functools import partial
from pathlib import Path

import pytest

from hivewise.links.authority import Authority
from hivewise.node.store.sqlite.database import FILE_NAME
from hivewise.pki import stamps
from hivewise.pki.stamps import is_original, note_original
from tests.store.trips import ROAD, add, erase, replace_store, sharing, shown


def write(path, content):
    path.write_bytes(content)
    note_original(path)


@pytest.fixture(params=["birth times", "reserved room"])
def file_system(request, monkeypatch):
    """Android's f2fs has no birth times."""
    if request.param != "birth times":
        monkeypatch.setattr(stamps, "born_ns", lambda _: 0)


@pytest.fixture
def file(tmp_path):
    (tmp_path / "data").mkdir()
    write(path := tmp_path / "data/memory", b"old")
    return path


def test_it_stays_original_through_writes_backups_and_a_move_of_its_folder(file, tmp_path):
    write(file, b"new")
    shutil.copytree(file.parent, tmp_path / "backup")
    assert is_original(file)
    assert is_original(file.parent.rename(tmp_path / "moved") / file.name)


@pytest.mark.parametrize("names", ["memory", "memory*"])
def test_a_copy_is_not_original_even_over_the_same_inode(file, tmp_path, names):
    backup = shutil.copytree(file.parent, tmp_path / "backup")
    assert not is_original(backup / file.name)
    write(file, b"new")
    written_ns = file.stat().st_ctime_ns
    while file.stat().st_ctime_ns == written_ns:  # the kernel's clock moves in ticks
        for path in backup.glob(names):
            shutil.copy2(path, file.parent)
    assert file.read_bytes() == b"old" and not is_original(file)


def test_a_file_with_no_note_is_not_original(tmp_path):
    path = tmp_path / "memory"
    assert not is_original(path)
    path.write_bytes(b"old")
    assert not is_original(path)


def test_the_note_of_an_earlier_release_is_read_and_replaced(file):
    status, former = file.stat(), file.with_suffix(".original")
    next(file.parent.glob("*.original.*")).unlink()
    former.write_bytes(struct.pack("<Qq", status.st_ino, status.st_ctime_ns))
    assert is_original(file)
    write(file, b"new")
    assert is_original(file) and not former.exists()


@pytest.mark.parametrize("can_reserve", [False, True])
def test_where_files_have_no_birth_time_a_copy_is_still_told(
    file, tmp_path, monkeypatch, can_reserve
):
    monkeypatch.setattr(stamps, "born_ns", lambda _: 0)
    if not can_reserve:
        monkeypatch.setattr(stamps, "_FALLOCATE", None)
    write(file, b"new")
    backup, written_ns = shutil.copytree(file.parent, tmp_path / "backup"), file.stat().st_ctime_ns
    assert is_original(file)
    while file.stat().st_ctime_ns == written_ns:
        shutil.copytree(backup, file.parent, dirs_exist_ok=True)  # as if every inode came back
    assert not is_original(file)


@pytest.mark.parametrize("can_reserve", [False, True])
def test_where_files_have_no_birth_time_a_write_cut_short_is_no_copy(
    file, tmp_path, monkeypatch, can_reserve
):
    monkeypatch.setattr(stamps, "born_ns", lambda _: 0)
    if not can_reserve:
        monkeypatch.setattr(stamps, "_FALLOCATE", None)
    note_original(file, "first")
    backup, written_ns = shutil.copytree(file.parent, tmp_path / "backup"), file.stat().st_ctime_ns
    while file.stat().st_ctime_ns == written_ns:
        file.write_bytes(b"old, and more that has no note")
    assert stamps.noted_label(file) == "first"
    shutil.copytree(backup, file.parent, copy_function=shutil.copyfile, dirs_exist_ok=True)
    assert stamps.noted_label(file) is None


def test_a_folder_that_is_numbered_anew_is_the_same_folder(file, monkeypatch):
    monkeypatch.setattr(stamps, "born_ns", lambda _: 1)
    write(file, b"new")
    (note,) = file.parent.glob("*.original.*")
    inode, born_ns, folder, folder_ns = struct.unpack("<QqQq", note.read_bytes())
    note.write_bytes(struct.pack("<QqQq", inode, born_ns, folder + 1, folder_ns))
    assert is_original(file)


TOUCHES = {
    "chown": lambda path, _: os.chown(path, os.getuid(), os.getgid()),
    "chmod": lambda path, _: path.chmod(path.stat().st_mode | 0o040),
    "touch": lambda path, _: os.utime(path, (1e9, 1e9)),
    "hard link": lambda path, to: path.is_dir() or os.link(path, to / os.urandom(8).hex()),
    "rename": lambda path, to: path.rename(to / "away").rename(path),
}
if hasattr(os, "setxattr"):
    TOUCHES["label"] = lambda path, _: os.setxattr(path, "user.no_backup", b"1")


@pytest.fixture
def app(file_system, start, stop, tmp_path):
    """The folder of a stopped phone that shares one road."""
    (app := tmp_path / "app").mkdir()
    add(start(app / "data", stamp=app / "stamp"), 55, 60, 65)
    write(app / "data/memory", b"old")
    stop()
    return app


@pytest.mark.parametrize("touch", TOUCHES)
def test_what_changes_no_byte_is_no_restore(app, start, tmp_path, touch):
    for path in [*app.rglob("*"), app]:
        TOUCHES[touch](path, tmp_path)
    store = start(app / "data", stamp=app / "stamp")
    assert list(shown(store)) == [ROAD] and not store.warnings
    assert is_original(app / "data/memory")
    erase(store, segments=[1])
    assert not list(app.glob("data/erasure.*")), "only a restored device keeps an erase's filter"


@pytest.mark.parametrize("gains_births", [False, True])
def test_an_upgrade_with_no_birth_times_is_no_restore_and_nor_is_a_new_label_after_it(
    start, stop, tmp_path, monkeypatch, gains_births
):
    """With no means to reserve room, it writes the very notes that 0.8.0 wrote."""
    (app := tmp_path / "app").mkdir()
    phone = partial(start, app / "data", stamp=app / "stamp")
    with monkeypatch.context() as no_births:
        no_births.setattr(stamps, "born_ns", lambda _: 0)
        with monkeypatch.context() as earlier:
            earlier.setattr(stamps, "_FALLOCATE", None)
            add(phone(), 55, 60, 65)
            stop()
        assert list(shown(phone())) == [ROAD]
        stop()
        for path in [*app.rglob("*"), app]:
            TOUCHES["chmod"](path, tmp_path)
        if gains_births:
            no_births.undo()
        assert list(shown(store := phone())) == [ROAD] and not store.warnings


@pytest.mark.parametrize("touch", TOUCHES)
def test_the_authoritys_ledger_has_the_same_test(file_system, tmp_path, touch):
    Authority.create(folder := tmp_path / "ca").list_hubs(["box"])
    for path in [*folder.iterdir(), folder]:
        TOUCHES[touch](path, tmp_path)
    assert not Authority(folder).warnings()
    backup = shutil.copytree(folder, tmp_path / "backup")
    restore("rm -r, cp -a", backup, folder)
    assert "ca recover" in Authority(folder).warnings()[0]


def over_differing(backup, app, copy):
    def copy_if_it_differs(source, target):
        if not (os.path.exists(target) and Path(source).read_bytes() == Path(target).read_bytes()):
            copy(source, target)

    shutil.copytree(backup, app, dirs_exist_ok=True, copy_function=copy_if_it_differs)


def mirror_in_place(backup, app):
    for path in list(app.rglob("*")):
        if not (backup / path.relative_to(app)).exists():
            path.unlink()
    over_differing(backup, app, shutil.copy2)


RESTORES = {
    "rm -r, cp -a": lambda backup, app: (shutil.rmtree(app), shutil.copytree(backup, app)),
    "cp -a": partial(shutil.copytree, dirs_exist_ok=True),
    "cp -r": partial(shutil.copytree, dirs_exist_ok=True, copy_function=shutil.copyfile),
    "rsync -rc --inplace": partial(over_differing, copy=shutil.copyfile),
    "rsync -a --inplace --delete-before": mirror_in_place,
}


def restore(how, backup, app):
    time.sleep(0.02)  # the kernel stamps files by a clock that moves in ticks
    RESTORES[how](backup, app)


@pytest.mark.sweep(quick_every=7)
@pytest.mark.parametrize("how", RESTORES)
def test_every_way_of_restoring_fails_closed(app, start, stop, tmp_path, how):
    backup = shutil.copytree(app, tmp_path / "backup")
    for _ in range(2):
        erase(sharing(start(app / "data", stamp=app / "stamp")), segments=[1])
        write(app / "data/memory", b"new")
        stop()
        restore(how, backup, app)
        store = start(app / "data", stamp=app / "stamp")
        assert not shown(store) and "restored" in store.warnings[0]
        assert not is_original(app / "data/memory")


@pytest.mark.sweep(quick_every=7)
@pytest.mark.parametrize("how", RESTORES)
def test_a_restore_that_undid_only_trips_is_seen_too(app, start, stop, tmp_path, how):
    backup, phone = shutil.copytree(app, tmp_path / "backup"), partial(start, stamp=app / "stamp")
    add(phone(data := app / "data"), 55, 60, 65, segment=2)
    stop()
    later = (data / FILE_NAME).read_bytes()
    restore(how, backup, app)
    erase(phone(data), segments=[2])
    stop()
    replace_store(data, later)
    assert list(shown(sharing(phone(data)))) == [ROAD]
