"""A file that comes back from a backup is told from the one that the node wrote."""

import shutil

import pytest

from hivewise.node.originals import is_original, note_original


def write(path, content):
    path.write_bytes(content)
    note_original(path)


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
