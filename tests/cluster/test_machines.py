"""One world over several machines, here as addresses on loopback."""

import json
import signal
import sys
import time
from contextlib import ExitStack
from dataclasses import replace

import numpy as np
import pytest

from hivewise.lab.check import check_run
from hivewise.lab.cluster.options import ClusterError, Options
from hivewise.lab.run.gather import SAME_EVENT_S, gather
from hivewise.lab.run.lives import PULSE_FILE, read_life
from hivewise.lab.run.plan import read_plan, write_plan
from hivewise.lab.run.ports import reserve_ports
from hivewise.lab.world import Observations
from tests.cluster.launch import (
    alive,
    background,
    broken_promises,
    eventually,
    family,
    frozen,
    hivewise,
    rows,
    signal_each,
    small_world,
)

HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
CUT = [(0.5, "partition", "phone-3 phone-4"), (1, "heal", "phone-3 phone-4")]


def with_observations_everywhere(world):
    count = 10 * len(world.devices)
    owners = (np.arange(count) % len(world.devices)).astype(np.int32)
    extra = replace(world.observations[:count], at_s=np.linspace(0, 4, count), device=owners)
    return replace(world, observations=Observations.join([world.observations, extra]))


@pytest.mark.real_clock
@pytest.mark.long
@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere loopback has one address")
def test_a_run_survives_machines_that_restart_freeze_and_are_lost(tmp_path):
    world, plan, run = tmp_path / "world", tmp_path / "plan", tmp_path / "run"
    small_world(world, seconds=22, events=CUT, alter=with_observations_everywhere)
    with ExitStack() as stack:
        planned = write_plan(world, plan, HOSTS, stack.enter_context(reserve_ports(12)), Options())
        start = time.time() + 5
        zero = start + 15

        def part(machine):
            arguments = (
                *("lab", "part", world, "--plan", plan, "--machine", machine),
                *("--start", start, "--settle", 15),
                *("--out", tmp_path / f"parts/{machine}", "--disks", tmp_path / f"disks/{machine}"),
            )
            return stack.enter_context(background(*arguments, home=tmp_path))

        def life(machine, number=0):
            path = tmp_path / f"parts/{machine}/life-{number}" / PULSE_FILE
            eventually(path.exists)
            return read_life(path, 0)

        def count(life, action):
            return [event.action for event in life.events].count(action)

        def kill(pids):
            signal_each(pids, signal.SIGKILL)
            eventually(lambda: not any(map(alive, pids)))

        restarted, sleeper, lost = map(part, range(3))
        eventually(lambda: time.time() > zero + 1.5)
        eventually(lambda: all(count(life(machine), "heal") for machine in range(3)))
        eventually(lambda: any(b'"row-' in tapes.notes for tapes in life(0).tapes.values()))
        # Its pulse outlasts its apps and nodes, as if they had stalled.
        with frozen((pids := family(restarted.pid))[1:]):
            silent_s = time.time() - zero
            eventually(lambda: life(0).pulse.alive_s > silent_s + 1)
            kill(pids)
        restarted = part(0)
        eventually(lambda: count(life(0, 1), "ready") == len(planned.devices_of(0)))
        eventually(lambda: life(0, 1).whole_s > life(0, 1).pulse.from_s)
        with frozen(family(sleeper.pid)):
            paused = time.time()
            time.sleep(1)
        faults = f"unix_s,action,devices\n{paused},pause,@1\n{time.time()},resume,@1\n"
        time.sleep(0.5)
        kill(family(lost.pid))
        (tmp_path / "faults.csv").write_text(f"{faults}{time.time()},kill,@2\n")
        assert (restarted.wait(), sleeper.wait()) == (0, 0)

    options = "--plan", plan, "--out", run, "--faults", tmp_path / "faults.csv"
    merged = hivewise("lab", "merge", world, tmp_path / "parts", *options)
    assert merged.returncode == 0, merged.stderr
    report = check_run(run)
    assert broken_promises(report) == {}
    assert report["good_share"] > 0.5

    # These machines share a clock, so what the queries show must allow for no difference.
    assert {
        r["device"]: int(r["machine"]) for r in rows(run / "machines.csv")
    } == planned.machine_of
    assert 0 <= report["clocks"]["apart_ms"] <= report["clocks"]["error_ms"]

    first, last = planned.devices_of(0), planned.devices_of(2)
    came_back, gone, asleep = report["run"]["outages"]
    assert (came_back["devices"], gone["devices"]) == (first, last)
    assert came_back["to_s"] < gone["to_s"] == report["run"]["end_s"]
    events = [(e["action"], e["devices"].split()) for e in rows(run / "events.csv")]
    assert [action for action, _ in events if action not in ("ready", "partition", "heal")] == [
        *("kill", "start", "pause", "resume", "kill")
    ]
    assert events[0][0] == "partition"
    for cut in "partition", "heal":  # each counts once, unless a machine was late with it
        times_s = [float(e["at_s"]) for e in rows(run / "events.csv") if e["action"] == cut]
        assert times_s and all(np.diff(times_s) >= SAME_EVENT_S)
    assert sorted(names[0] for action, names in events if action == "ready") == sorted(first)
    askers = [question["device"] for question in rows(world / "questions.csv")]
    woke = [r for r in rows(run / "replies.csv") if askers[int(r["question"])] in asleep["devices"]]
    assert woke
    hosts = {a["process"] for a in rows(run / "apps.csv") if a["device"] in asleep["devices"]}
    stalls = [s for s in rows(run / "stalls.csv") if s["process"] in hosts]
    assert any(float(s["from_s"]) < paused - zero + 0.5 < float(s["to_s"]) for s in stalls)
    assert not [r for r in woke if asleep["from_s"] <= float(r["replied_s"]) <= asleep["to_s"]]
    acknowledged = {a["id"] for a in rows(run / "acks.csv") if a["device"] in first}
    assert set() < acknowledged <= {row["id"] for row in rows(run / "disks.csv")}

    # Had the restarted machine's disks lost those writes, the check would have said so.
    (tmp_path / "parts/0/life-1/disks.csv").write_text("device,id\n")
    gather(world, planned, [tmp_path / "parts"], tmp_path / "forgetful")
    assert check_run(tmp_path / "forgetful")["violations"]["durability"] == len(acknowledged)


def test_a_plan_is_refused_for_another_world(tmp_path):
    small_world(tmp_path / "world")
    small_world(tmp_path / "other", seconds=6)
    write_plan(tmp_path / "world", tmp_path / "plan", HOSTS, range(20_000, 20_012), Options())
    assert json.loads((tmp_path / "plan/plan.json").read_text())["hosts"] == HOSTS
    with pytest.raises(ClusterError, match="is not the world"):
        read_plan(tmp_path / "plan", tmp_path / "other")
