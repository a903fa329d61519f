"""The lab's commands, on folders that it did not make."""

import pytest
from typer.testing import CliRunner

from hivewise.cli.app import app

SMALL = "--devices", 20, "--fog", 2, "--rate", 20, "--seconds", 5, "--segments", 200


def lab(*words):
    return CliRunner().invoke(app, ["lab", *map(str, words)])


@pytest.mark.long
def test_a_sound_run_passes_with_only_the_four_documented_files(tmp_path):
    four, run = tmp_path / "four", tmp_path / "run"
    assert lab("generate", "rush-hour", four / "world", *SMALL).exit_code == 0
    assert lab("simulate", four / "world", "--out", run).exit_code == 0
    for name in "replies", "visits", "offers", "events":
        (run / f"{name}.csv").rename(four / f"{name}.csv")
    checked = lab("check", four)
    assert checked.exit_code == 0, checked.output


@pytest.mark.parametrize("name", ["segments.csv", "observations.csv"])
def test_generating_a_world_writes_over_none_of_the_users_files(tmp_path, name):
    (own := tmp_path / name).write_text("mine")
    options = ["--map", own] if name == "segments.csv" else SMALL
    assert "another folder" in lab("generate", "rush-hour", tmp_path, *options).output
    assert own.read_text() == "mine"
