"""A node knows whether it last ran on this data folder."""

import shutil
from random import Random

import pytest

from hivewise.node.runtime.kept import take_up_folder


@pytest.mark.parametrize("seed", range(20))
def test_a_folder_is_behind_if_any_other_has_run_since(tmp_path, seed):
    random, folders = Random(seed), [tmp_path / "0"]
    folders[0].mkdir()
    assert not take_up_folder(last := folders[0], tmp_path, 1, [])
    for step in range(1, 12):
        data, how = random.choice(folders), random.choice(["same", "same", "copy", "empty"])
        if how != "same":
            folders.append(new := tmp_path / str(step))
            shutil.copytree(data, new) if how == "copy" else new.mkdir()
            is_behind = take_up_folder(new, tmp_path, 1, [])
            assert is_behind == (how == "empty" or data != last)
            data = new
        else:
            assert take_up_folder(data, tmp_path, 1, []) == (data != last)
        last = data
