"""The scores of slices add up to what the whole run's report says."""

import pytest

from hivewise.lab.check import check_run, check_slice
from hivewise.lab.records import Outage
from tests.check.runs import Script

ROADS = 0, 1
SAME = "violations good good_share good_share_worst_5s good_share_by_context misses labels hops"
SAME += " stable p50_ms p99_ms per_second events slowest_recovery_s periods"
INFO = {"end_s": 60.0, "outages": [Outage(["c"], 30.0, 60.0)]}


def play(run, roads):
    """Road 0 fails for 4 s after a loss. Road 1 has a late reply, and an answer with no label."""
    run.event(10, "pause", "c")
    run.event(30, "kill", "c")
    for road in roads:
        best, poor = run.offer("b", 0.8, road), run.offer("fog", 0.4, road)
        for at_s in range(0, 50, 1 + road):
            fails = road == 0 and 30 <= at_s < 34
            run.ask(at_s + road / 2, *((None, "timeout") if fails else (best,)), road=road)
        if road == 1:
            run.ask(20.25, best, road=1, waits=[0.45])
            run.ask(21.25, poor, road=1)


def test_slices_add_up_to_the_whole(tmp_path):
    play(whole := Script(tmp_path / "whole"), ROADS)
    expected = whole.check(**INFO)
    for road in ROADS:
        play(part := Script(tmp_path / str(road)), [road])
        check_slice(part.folder, part.finish(**INFO), road, len(ROADS), tmp_path)
    report = check_run(tmp_path)

    assert {key: report[key] for key in SAME.split()} == {k: expected[k] for k in SAME.split()}
    assert (report["violations"]["one_reply"], report["labels"]["missing"]) == (1, 1)
    assert report["accuracy"]["mean_error"] == pytest.approx(expected["accuracy"]["mean_error"])
    periods = [(p["from_s"], p["recovery_s"], sum(p["misses"].values())) for p in report["periods"]]
    assert periods == [(0, 0, 0), (10, 0, 2), (30, 4, 4)]
