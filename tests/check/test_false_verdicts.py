"""Replies that must not pass, and sound runs that must not fail."""

from datetime import datetime, timedelta

import polars as pl
import pytest

from hivewise.lab.check import CheckError, check_run
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import generate
from tests.check.runs import faults


def test_an_answer_cannot_bear_a_version_from_the_future(run):
    run.offer("b", 0.8)
    run.observe("b", 3, at_s=20)
    run.ask(1, run.publish("b", 0.81, at_s=20, count=6))
    assert faults(run.check()) == {"false_tags": 1}


@pytest.mark.parametrize(
    ("change", "fault"),
    [
        ({"id": None}, "malformed"),
        ({"seconds": None}, "malformed"),
        ({"age_ms": "NaN"}, "malformed"),
        ({"reason": "banana"}, "malformed"),
        ({"count": "96"}, "false_tags"),
        ({"entropy": "-3"}, "false_tags"),
    ],
    ids=str,
)
def test_a_reply_needs_its_fields_and_they_must_be_true(run, change, fault):
    run.ask(1, run.offer("b", 0.8), "busy")
    world, path = run.finish(), run.folder / "replies.csv"
    assert not faults(check_run(run.folder, world))
    cells = {name: pl.lit(value, pl.String) for name, value in change.items()}
    pl.read_csv(path, infer_schema=False).with_columns(**cells).write_csv(path)
    assert fault in faults(check_run(run.folder, world))


def test_trips_that_were_given_a_source_are_not_lost(run):
    run.observe("b", 2, at_s=1, kept=False)
    run.held += [("b", "fleet/van/0"), ("b", "van/11")]
    assert faults(run.check()) == {"lost": 1}


def test_a_run_is_not_judged_against_a_world_that_was_generated_again(tmp_path):
    write_world(generate("rush-hour", 6, seconds=2), world := tmp_path / "world")
    simulate(world, tmp_path / "run")
    assert not faults(check_run(tmp_path / "run"))
    write_world(generate("rush-hour", 6, seconds=3), world)
    with pytest.raises(CheckError, match="has changed since this run"):
        check_run(tmp_path / "run")


def test_offers_that_a_restart_records_again_are_no_steps(tmp_path):
    """The rider's seventh trip is still held back when the phone restarts."""
    roads, mornings = (
        range(1, 25),
        [datetime(2027, 1, 4, 8, 15) - timedelta(7 * n) for n in range(7)],
    )
    files = {
        "segments": ["segment,from_node,to_node,x,y,length_m,free_flow_s"]
        + [f"{n},{n},{n + 1},{500 * n - 250},250,500,36" for n in roads],
        "devices": ["device,kind", "box,fog", "rider,phone"],
        "observations": ["at_s,device,segment,time,weather,seconds"]
        + [
            f"{'' if week else 1},rider,{n},{day + timedelta(seconds=50 * n):%FT%T},clear,50"
            for week, day in enumerate(mornings)
            for n in roads
        ],
        "questions": ["at_s,device,segment,time,weather,actual_s", "315,box,12,08:10,clear,50"],
        "events": ["at_s,action,devices", "303,kill,rider", "304,start,rider"],
    }
    for name, lines in files.items():
        (tmp_path / f"{name}.csv").write_text("\n".join(lines) + "\n")
    simulate(tmp_path, tmp_path / "run", hold_back=True)
    assert not faults(check_run(tmp_path / "run"))
