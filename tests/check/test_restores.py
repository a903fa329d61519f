"""A device that loses trips, by a restore or an erase, goes back without taking a small step."""

import pytest

from hivewise.lab.recorder import Recorder
from hivewise.lab.records import STATEMENT
from hivewise.model.context import SLOT_BITS
from hivewise.model.estimate import Estimate
from hivewise.model.publishing import Snapshot
from tests.check.runs import faults


def learn_then_restart(run):
    run.observe("b", 5)
    run.publish("b", 0.5, count=3)
    run.observe("b", 3, at_s=2)
    run.publish("b", 0.6, at_s=2, count=3, seconds=61)
    for at_s, action in ((3, "kill"), (4, "start"), (5, "ready")):
        run.event(at_s, action, "b")


@pytest.mark.parametrize("last_s", [None, 63])
def test_an_old_disk_may_step_again_from_where_it_was_and_no_further(run, last_s):
    learn_then_restart(run)
    run.publish("b", 0.5, at_s=4.5, count=3)
    for at_s, seconds in ((8, 62), (12, last_s)):
        run.observe("b", 1, at_s=at_s)  # two others may have been waiting on the old disk
        if seconds:
            run.publish("b", 0.6, at_s=at_s, count=3, seconds=seconds)
    assert faults(run.check()) == ({"small_step": 1} if last_s else {})


def test_a_restart_alone_excuses_no_small_step(run):
    learn_then_restart(run)
    run.observe("b", 1, at_s=8)
    run.publish("b", 0.6, at_s=8, count=3, seconds=62)
    assert faults(run.check()) == {"small_step": 1}


def test_an_erase_may_leave_trips_waiting(run):
    learn_then_restart(run)
    run.node("b", 6).erased(["7"])
    run.publish("b", 0.5, at_s=6, count=3, seconds=59)
    run.observe("b", 1, at_s=8)
    run.publish("b", 0.6, at_s=8, count=3, seconds=62)
    assert faults(report := run.check()) == {}
    assert any("privacy of 1 steps after an erase" in what for what in report["unchecked"])


@pytest.mark.parametrize(("count", "expected"), [(3, {}), (6, {"small_step": 1})])
def test_a_change_with_no_new_trip_is_a_step_if_its_count_rises(run, count, expected):
    run.observe("b", 5)
    run.observe("b", 1, at_s=1)
    run.publish("b", 0.5, at_s=1, count=3)
    run.publish("b", 0.5, at_s=1.5, count=count, seconds=61)
    assert faults(run.check()) == expected


def test_a_real_node_s_records_withdraw_what_it_does_not_load_again(tmp_path):
    estimate = Estimate(60, 50, 70, 0.5, 3, 0.1, 0.1)
    for contexts in ([1 << SLOT_BITS, 2 << SLOT_BITS], [2 << SLOT_BITS], [2 << SLOT_BITS]):
        model = Snapshot(1, dict.fromkeys(contexts, estimate))
        Recorder.on_disk(tmp_path, "ann").published(model, contexts)
    tapes = sorted(tmp_path.rglob("statements"))
    lives = [{row[2]: row[4] for row in STATEMENT.iter_unpack(t.read_bytes())} for t in tapes]
    assert lives == [{1: 0.5, 2: 0.5}, {1: 0, 2: 0.5}, {2: 0.5}]
