"""A node's syncs do not grow with the changes that it hears of."""

import os

import pytest

from hivewise.node.runtime.rowfile import RowFile


@pytest.fixture
def syncs(monkeypatch):
    made, fsync = [], os.fsync
    monkeypatch.setattr(os, "fsync", lambda file: made.append(fsync(file)))
    return made


def test_a_ledgers_old_row_is_overwritten_only_with_one_that_is_deleted(tmp_path, syncs):
    file = RowFile(tmp_path / "deposits")
    file.load(lambda key: True)
    for row in b"the first row", b"the second row":
        file.write({b"zone": row})
    syncs.clear()
    file.tidy()
    assert not syncs
    file.write({b"zone": None})
    file.tidy()
    assert b" row" not in file.path.read_bytes()
