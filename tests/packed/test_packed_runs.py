"""Many devices to a process, on real sockets: on one machine, and as a world in parts on two."""

import json
import shutil
import sys
import time
from contextlib import ExitStack, suppress
from math import ceil

import polars as pl
import pytest

from hivewise.lab.check import check_run
from hivewise.lab.cluster.options import Options
from hivewise.lab.records import replies_part
from hivewise.lab.run import runner
from hivewise.lab.run.plan import Packing, write_plan
from hivewise.lab.run.ports import reserve_ports
from hivewise.lab.world.parts import load_part, write_parts
from tests.cluster.launch import (
    background,
    broken_promises,
    eventually,
    family,
    frozen,
    hivewise,
    rows,
    simulated,
    small_world,
)

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="packed runs need Linux")

DEAF = " ".join(["fog-0 fog-1 fog-2", *(f"phone-{n}" for n in range(17) if n != 5), "> phone-5"])
EVENTS = [
    (0, "absent", "phone-9"),
    (0.2, "start", "phone-9"),
    (0.2, "kill", "phone-1"),
    (0.2, "leave", "phone-2"),
    (0.3, "wipe", "phone-3"),
    (0.3, "erase", "phone-8"),
    (0.8, "start", "phone-1 phone-2"),
    (1, "partition", "phone-4"),
    (1, "block", DEAF),
    (1, "pause", "phone-6"),
    (4, "heal", "phone-4"),
    (4, "unblock", DEAF),
    (4, "resume", "phone-6"),
]


@pytest.mark.long
def test_a_world_with_every_kind_of_event_is_answered_well(tmp_path):
    small_world(tmp_path / "world", devices=20, rate=150, events=EVENTS)
    assert simulated(tmp_path / "world", tmp_path / "run")["good_share"] > 0.9


@pytest.mark.real_clock
@pytest.mark.long
def test_a_packed_replay_plays_every_kind_of_event_and_keeps_the_promises(tmp_path, witness):
    world, run = (
        small_world(tmp_path / "world", devices=20, rate=150, events=EVENTS),
        tmp_path / "r",
    )
    played = hivewise("lab", "replay", tmp_path / "world", "--out", run, "--processes", 2)
    assert played.returncode == 0, played.stderr

    report = check_run(run)
    assert broken_promises(report, witness.stalls()) == {}
    assert report["run"]["extra"]["errors"] == 0
    assert report["asked"] == len(world.questions)
    assert report["good_share"] + witness.excused(report) > 0.9 and report["deposited_share"] > 0
    assert report["answer_p50_ms"] > 40  # a phone's link there and back
    processes = {(node["kind"], node["pid"]) for node in rows(run / "nodes.csv")}
    assert len(processes) == len({pid for _, pid in processes}) == 2  # the boxes have their own
    hubs = report["run"]["extra"]["hubs"]
    assert (hubs["count"], hubs["unformed"]) == (3, 0)
    assert 0 < hubs["formed_s"] < report["run"]["extra"]["joining_s"]
    assert hubs["most_idle_packets_per_s"] >= hubs["idle_packets_per_s"] > 0
    askers = {world.devices[row].name for row in world.questions.device}
    assert {app["device"] for app in rows(run / "apps.csv")} == askers
    ready = {event["devices"] for event in rows(run / "events.csv") if event["action"] == "ready"}
    assert ready == {"phone-1", "phone-2", "phone-3", "phone-9"}

    def answered_by_others(name, cut_s=1):
        """A lease lasts for a second after the cut."""
        asked = world.questions
        during = (asked.device == world.index_of[name]) & (asked.at_s > 2) & (asked.at_s < 3.5)
        assert during.any()
        during &= asked.at_s > cut_s + 1
        replies = [r for r in rows(run / "replies.csv") if during[int(r["question"])]]
        return any(reply["node"] not in ("", name) for reply in replies)

    when = {event["action"]: float(event["at_s"]) for event in rows(run / "events.csv")}
    for name, action in ("phone-4", "partition"), ("phone-5", "block"), ("phone-6", "pause"):
        assert not answered_by_others(name, when[action])
    assert answered_by_others("phone-7") or witness.stalled_seconds(report) & {2, 3}


@pytest.mark.real_clock
@pytest.mark.long
def test_processes_that_stall_until_after_the_end_still_end_every_question(tmp_path, witness):
    world, run = small_world(tmp_path / "world", seconds=2), tmp_path / "run"
    arguments = "lab", "replay", tmp_path / "world", "--out", run, "--processes", 2

    def has_replies():
        with suppress(FileNotFoundError):  # the run has ended, and removed its scratch folder
            return any(path.stat().st_size for path in run.rglob("replies*"))

    with background(*arguments, home=tmp_path) as played:
        eventually(has_replies, 200)
        with frozen([witness.pid, *family(played.pid)]):
            time.sleep(2.5)
        assert played.wait() == 0
    assert broken_promises(check_run(run), witness.stalls()) == {}
    assert len(rows(run / "replies.csv")) == len(world.questions)


@pytest.mark.real_clock
@pytest.mark.long
def test_a_world_in_parts_is_judged_in_slices_though_a_machine_is_lost(tmp_path, witness):
    world, plan, records = tmp_path / "world", tmp_path / "plan", tmp_path / "records"
    write_parts(world, 2, 1, "rush-hour", 24, 100, 10, fog=4, segments=400)

    def part(index):
        options = "--plan", plan, "--machine", index, "--out", records / str(index)
        return "lab", "part", world, *options

    with ExitStack() as stack:
        ports = stack.enter_context(reserve_ports(5))
        write_plan(world, plan, ["127.0.0.1"] * 2, ports, Options(), Packing(2))
        kept, lost = (stack.enter_context(background(*part(n), home=tmp_path)) for n in (0, 1))
        replies = replies_part(records / "1", 3)
        eventually(lambda: replies.exists() and replies.read_text().count("\n") > 250, 200)
        lost.kill()
        assert kept.wait() == 0
    unfinished = hivewise("lab", "merge", world, records, "--plan", plan, "--out", tmp_path / "no")
    assert "slice-0 of machine 1 is missing" in unfinished.stderr
    runner.play_part(world, plan, 1, records / "1", Options())

    def judged(run):
        runner.merge(world, plan, [records], tmp_path / run)
        return check_run(tmp_path / run)

    report = judged("run")
    assert broken_promises(report, witness.stalls()) == {}
    assert not [what for what in report["unchecked"] if "nearby" in what]
    calm, *between, after = report["periods"]
    # A machine's processes end with their launcher, but one that is stalled does so later.
    lost_s = [outage["from_s"] for outage in report["run"]["outages"]]
    assert len(between) <= (max(lost_s) - min(lost_s) > 1)
    questions = [load_part(world, index).world.questions for index in (0, 1)]
    assert calm["asked"] >= sum((each.at_s < calm["to_s"] - 0.5).sum() for each in questions)
    assert len(questions[0]) + 250 <= report["asked"] < sum(map(len, questions))
    excused = witness.excused(report, slice(ceil(calm["to_s"])))
    assert calm["good"] / calm["answerable"] + excused > 0.95
    assert after["asked"] > 0
    assert report["overlay"]["nodes_at_end"] == 12
    assert report["sizing"]["fog_boxes"]["cores"]["devices"] == 2
    assert 0 < after["cores"]["hubs"] < after["cores"]["all"]
    assert 0 < report["routing"]["direct_ask_share"] <= 1
    checked = hivewise("lab", "check", tmp_path / "run")
    assert "Loops           kept" in checked.stdout
    assert json.loads((tmp_path / "run" / "report.json").read_text())["good"] == report["good"]

    # Faults planted in one machine's records of one slice must reach the report.
    folder = max((records / "0").glob("slice-*"), key=lambda f: (f / "replies.parquet").stat()[6])
    visits, answers = (
        pl.read_parquet(folder / f"{name}.parquet") for name in ("visits", "replies")
    )
    pl.concat([visits, visits[:1]]).write_parquet(folder / "visits.parquet")
    answers[1:].write_parquet(folder / "replies.parquet")
    promises = judged("tampered")["promises"]
    assert promises["loops"]["revisit"]["count"] == promises["one_reply"]["missing"]["count"] == 1

    shutil.copytree(tmp_path / "run", tmp_path / "half", ignore=shutil.ignore_patterns("*-1.json"))
    assert "no score for slice 1" in hivewise("lab", "check", tmp_path / "half").stderr
