"""Replies that must not pass, and sound runs that must not fail."""

from datetime import datetime, timedelta

import polars as pl
import pytest

from hivewise.lab.check import CheckError, check_run
from hivewise.lab.check.offers import Offers
from hivewise.lab.check.run import Run
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import write_world
from hivewise.lab.world.generate import generate
from tests.check.runs import context, faults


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
@pytest.mark.sweep(quick_every=5)
def test_a_reply_needs_its_fields_and_they_must_be_true(run, change, fault):
    run.ask(1, run.offer("b", 0.8), "busy")
    world, path = run.finish(), run.folder / "replies.csv"
    assert not faults(check_run(run.folder, world))
    cells = {name: pl.lit(value, pl.String) for name, value in change.items()}
    pl.read_csv(path, infer_schema=False).with_columns(**cells).write_csv(path)
    assert fault in faults(check_run(run.folder, world))


@pytest.mark.parametrize(
    ("again", "trip", "road", "lost"),
    [
        ("fleet/van/t", 7, 0, {}),
        ("fleet/van/t", 8, 0, {"lost": 1}),
        ("fleet/van/t", 7, 1, {"lost": 1}),
        ("fleet/van/tt", 7, 0, {"lost": 1}),
    ],
    ids=["renamed", "another time", "another road", "another id"],
)
def test_an_id_with_a_source_stands_only_for_the_same_trip(run, again, trip, road, lost):
    run.node("b", 1).acknowledged([("t", context())], [7])
    run.node("b", 2).acknowledged([(again, context(road))], [trip])
    run.held.append(("b", again))
    assert faults(run.check()) == lost


def test_another_source_s_equal_id_hides_no_loss(run):
    run.observe("b", 1, at_s=1, kept=False)
    run.held.append(("b", "van/0"))
    assert faults(run.check()) == {"lost": 1}


def test_a_trip_that_is_erased_by_its_longer_id_is_not_lost(run):
    run.node("b", 1).acknowledged([("t", context()), ("van/t", context())], [7, 7])
    run.node("b", 2).erased(["van/t"])
    assert not faults(run.check())


@pytest.mark.parametrize(
    ("restarts", "change", "reloaded"),
    [(True, {}, True), (False, {}, False), (True, {"count": 6}, False), (True, None, False)],
    ids=["reloaded", "no restart", "another count", "another version"],
)
def test_only_an_offer_that_a_restart_repeats_whole_is_no_step(run, restarts, change, reloaded):
    run.offer("b", 0.8)
    if restarts:
        run.event(5, "kill", "b")
        run.event(6, "start", "b")
    run.version -= change is not None
    run.publish("b", 0.8, at_s=6.5, **change or {})
    assert Offers(Run(run.folder, run.finish())).reloaded.tolist() == [False, reloaded]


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
