"""A large city's morning in parts: what it asks of phones and boxes, and how it is played."""

import json
import sys
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import numpy as np
import pytest

from bench.network.machines import Machine
from hivewise.lab.check import check_run
from hivewise.lab.cluster.options import Options
from hivewise.lab.run import runner
from hivewise.lab.run.packed.dealing import deal
from hivewise.lab.run.plan import Packing, write_plan
from hivewise.lab.run.ports import reserve_ports
from hivewise.lab.world.parts import load_part, write_parts
from hivewise.routing.params import GRACE_S
from tests.cluster.launch import background, broken_promises


@pytest.fixture(scope="module")
def part(tmp_path_factory):
    folder = tmp_path_factory.mktemp("world")
    write_parts(folder, 2, 1, "metropolis", 2200, 100, fog=200, segments=1000)
    return load_part(folder, 1)


def test_one_phone_in_twenty_runs_until_the_surge_and_only_those_ask(part):
    world = part.world
    running, shares, events = np.ones(len(world.devices), bool), {}, iter(world.events)
    event = next(events)
    calls = zip(world.questions.at_s, world.questions.device, strict=True)
    for at_s, asker in dict.fromkeys(calls):
        while event and event.at_s <= at_s:
            rows = [world.index_of[name] for name in event.devices]
            running[rows] = event.action in ("start", "resume", "wipe")
            event = next(events, None)
        assert running[asker]
        shares[int(at_s)] = running[~world.is_fog].mean(), running[world.is_fog].mean()
    assert shares[200] == pytest.approx((0.05, 0.89), rel=0.04)
    assert shares[450] == pytest.approx((0.05, 0.74), rel=0.04)
    assert shares[689] == pytest.approx((0.30, 0.89), rel=0.04)
    usual, surge = np.histogram(world.questions.at_s, [0, 630, 690])[0] / [630, 60]
    assert (usual, surge) == pytest.approx((50, 450), rel=0.1)


def test_without_the_surge_the_rate_is_even_and_the_boxes_still_fail(tmp_path):
    write_parts(tmp_path, 2, 1, "metropolis-no-surge", 600, 40, fog=40, segments=300)
    world = load_part(tmp_path, 0).world
    usual, surge = np.histogram(world.questions.at_s, [0, 630, 690])[0] / [630, 60]
    assert usual == pytest.approx(20, rel=0.1) and surge == pytest.approx(20, rel=0.4)
    assert {"kill", "start", "wipe", "pause"} <= {event.action for event in world.events}


def test_a_box_that_reads_its_disk_again_holds_up_no_other_kind(part):
    process = deal(part, 2, Packing(6, 4))[part.numbers][part.world.is_fog]
    started = {name for e in part.world.events if e.action == "start" for name in e.devices}
    restarts = np.array([box.name in started for box in part.world.devices[: len(process)]])
    assert (set(process[restarts]), set(process[~restarts])) == ({6, 7}, {8, 9})


@pytest.mark.real_clock
@pytest.mark.long
@pytest.mark.skipif(sys.platform != "linux", reason="packed runs need Linux")
def test_sleepers_are_answered_for_and_routes_are_judged_across_slices(tmp_path, witness):
    world, plan, records = tmp_path / "world", tmp_path / "plan", tmp_path / "records"
    write_parts(world, 2, 1, "metropolis", 206, 100, 5, fog=6, segments=1000)
    with ExitStack() as stack:
        ports = stack.enter_context(reserve_ports(5))
        write_plan(world, plan, ["127.0.0.1"] * 2, ports, Options(), Packing(2, phones_over_s=4))
        part = "lab", "part", world, "--plan", plan, "--machine"
        machines = [background(*part, n, "--out", records / str(n), home=tmp_path) for n in (0, 1)]
        assert [each.wait() for each in list(map(stack.enter_context, machines))] == [0, 0]
    runner.merge(world, plan, [records], tmp_path / "run")
    report = check_run(tmp_path / "run")
    assert broken_promises(report, witness.stalls()) == {}
    assert report["asked"] == sum(len(load_part(world, n).world.questions) for n in (0, 1))
    # How many come in time depends on the machine, but no poor answer may lack a label.
    # A stall of the machine, too late for the lab to wait it out, leaves labels on them all.
    late = witness.stalls(report["run"]["extra"]["zero_unix_s"] - GRACE_S)
    assert report["vouched_share"] > 0 or any(to_s - from_s > 1 for from_s, to_s in late)
    assert report["from_stopped_share"] > 0.5
    assert report["run"]["extra"]["messages"]["playing"]["Route"] > 0


@pytest.mark.real_clock
@pytest.mark.long
@pytest.mark.skipif(sys.platform != "linux", reason="packed runs need Linux")
def test_machines_swap_their_slices_and_the_first_reports_on_all_questions(tmp_path):
    world, plan = tmp_path / "world", tmp_path / "plan"
    write_parts(world, 2, 1, "metropolis-no-surge", 26, 50, 3, fog=6, segments=200)
    with reserve_ports(5) as ports, ThreadPoolExecutor() as pool:
        planned = write_plan(world, plan, ["127.0.0.1"] * 2, ports, Options(), Packing(2))

        def play(number):
            folders = {name: tmp_path / f"{name}-{number}" for name in ("records", "results")}
            how = Namespace(world=world, plan=plan, machine=number, settle=40, wait=120, **folders)
            return Machine(planned, how).run()

        list(pool.map(play, (0, 1)))
    report = json.loads((tmp_path / "results-0" / "report.json").read_bytes())
    assert report["asked"] == sum(len(load_part(world, n).world.questions) for n in (0, 1))
