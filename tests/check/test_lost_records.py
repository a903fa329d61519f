"""What a lost machine took with it is reported as unchecked, and excuses nothing else."""

import json
import shutil

import polars as pl
import pytest

from hivewise.lab.check import check_run
from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.schedules import Schedule
from hivewise.lab.world import Device

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def sound(tmp_path_factory):
    devices = [Device(f"f{n}", "fog", 5000) for n in range(2)]
    devices += [Device(f"p{n}", "phone", 200, False) for n in range(8)]
    return Schedule(0, devices, [Fault("pause", 1, 1, ("p0",))]).play(tmp_path_factory.mktemp("a"))


@pytest.fixture
def folder(sound, tmp_path):
    return shutil.copytree(sound, tmp_path / "run")


def table(folder, name):
    return pl.read_csv(folder / name, infer_schema=False)


def commonest_expert(folder):
    nodes = table(folder, "replies.csv")["node"].drop_nulls()
    return nodes.mode().min(), int((nodes == nodes.mode().min()).sum())


def lose_offers(folder, name):
    table(folder, "offers.csv").filter(pl.col("device") != name).write_csv(folder / "offers.csv")


def lose_machine(folder, name, **more):
    info = json.loads((folder / "run.json").read_text())
    info["outages"] = [{"devices": [name], "from_s": 0, "to_s": info["end_s"], **more}]
    (folder / "run.json").write_text(json.dumps(info))


def untruths(report):
    return {k: v["count"] for k, v in report["promises"]["one_reply"].items() if v["count"]}


def test_answers_whose_records_were_lost_are_unchecked_and_not_false(folder):
    name, answers = commonest_expert(folder)
    lose_offers(folder, name)
    lose_machine(folder, name)
    report = check_run(folder)
    assert untruths(report) == {}
    assert f"the tags of {answers} answers: their records were lost" in report["unchecked"]


@pytest.mark.parametrize("was_paused", [False, True])
def test_answers_on_no_record_are_false_if_no_machine_was_lost(folder, was_paused):
    name, answers = commonest_expert(folder)
    lose_offers(folder, name)
    if was_paused:
        lose_machine(folder, name, is_freeze=True)
    assert untruths(check_run(folder))["false_tags"] == answers


def test_a_lost_machine_s_answers_are_held_to_the_records_that_it_left(folder):
    name, answers = commonest_expert(folder)
    lose_machine(folder, name)
    boast = pl.when(pl.col("node") == name).then(pl.lit("0.999")).otherwise("confidence")
    table(folder, "replies.csv").with_columns(confidence=boast).write_csv(folder / "replies.csv")
    assert untruths(check_run(folder))["false_tags"] == answers
