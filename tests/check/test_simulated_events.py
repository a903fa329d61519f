"""Simulator and checker agree on blocks, on a wiped phone's aliases and on the hold-back."""

from dataclasses import replace

import numpy as np
import polars as pl
import pytest

from hivewise.lab.check import broken, check_run
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import Event, Observations, write_world
from tests.check.test_planted_bugs import EXPERT, LEARNER, town


def play(folder, world, **options):
    write_world(world, folder / "world")
    simulate(folder / "world", folder / "run", lease_ms=0, **options)
    report = check_run(folder / "run")
    assert broken(report) == []
    return report, pl.read_csv(folder / "run" / "replies.csv", infer_schema_length=None)


def test_a_blocked_expert_is_not_heard_until_the_block_is_lifted(tmp_path):
    others = "fog-0", "fog-1", "novice", "learner", "rider"
    events = (
        Event(1, "block", ("expert", ">", *others)),
        Event(2, "unblock", ("expert", ">", *others)),
    )
    _, replies = play(tmp_path, town(*events))
    heard_s = replies.filter(node="expert")["replied_s"]
    assert heard_s.min() < 1 and heard_s.max() > 2 and not heard_s.is_between(1.4, 2).any()


def test_a_wiped_phone_has_new_aliases_and_the_run_resolves_both(tmp_path):
    world = town(Event(1, "wipe", ("expert",)))
    again = world.observations[world.observations.device == EXPERT]
    again = replace(again, at_s=np.full(len(again), 1.5))
    world = replace(world, observations=Observations.join([world.observations, again]))
    _, replies = play(tmp_path, world)
    assert replies.filter(node="expert")["replied_s"].max() > 2
    shown = pl.read_csv(tmp_path / "run" / "shown.csv").filter(device="expert")
    assert shown["zone"].value_counts()["count"].max() == 2


@pytest.mark.long
def test_a_trip_is_held_back_through_a_restart(tmp_path):
    world = town(Event(100, "kill", ("learner",)), Event(1250, "start", ("learner",)))
    world = replace(
        world,
        questions=world.questions[:5],
        events=[*world.events, Event(1252, "kill", ("rider",))],
    )
    play(tmp_path, world, hold_back=True)
    offers = pl.read_csv(tmp_path / "run" / "offers.csv")
    assert offers.filter(device=world.devices[LEARNER].name)["at_s"].round(2).to_list() == [1250]
