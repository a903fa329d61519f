"""Simulator and checker agree on a world's events, on radios and on the hold-back."""

from dataclasses import replace

import numpy as np
import polars as pl
import pytest

from hivewise.lab.check import broken, check_run
from hivewise.lab.citylinks import Radio
from hivewise.lab.sim.simulate import simulate
from hivewise.lab.world import Event, Observations, write_world
from hivewise.routing.peer import Peer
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
    _, replies = play(tmp_path, town(*events), deposit_s=0)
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


def test_an_erased_phone_is_heard_again_once_its_files_are_restored(tmp_path):
    both = "expert", "learner"
    actions = {1.3: "save", 2.5: "erase", 3.9: "kill", 4.1: "restore"}
    _, replies = play(tmp_path, town(*(Event(*event, both) for event in actions.items())))
    heard_s = replies.filter(node="expert")["replied_s"]
    assert heard_s.min() < 2.5 and heard_s.max() > 5 and not heard_s.is_between(2.9, 4.1).any()
    held = pl.read_csv(tmp_path / "run" / "disks.csv").filter(device="learner")
    assert len(held) == 3 + 3


def test_a_revoked_phone_is_heard_no_more(tmp_path):
    report, replies = play(tmp_path, town(Event(1, "revoke", ("expert",))))
    assert replies.filter(node="expert")["replied_s"].max() < 2
    assert report["good_share"] > 0.9


def test_a_wrong_clock_is_put_right(tmp_path):
    world, readings = town(Event(1, "set_clock", ("expert",))), []
    world = replace(world, devices=[device._replace(clock_s=7200.0) for device in world.devices])

    def router(host):
        if host.settings.name == "expert":
            walls.append(host.wall)
        return Peer(host)

    def script(city):
        for at_s in 0.5, 1.5:
            city.at(at_s, lambda: readings.append(walls[0]()))

    walls = []
    play(tmp_path, world, router=router, script=script)
    assert readings[1] - readings[0] == pytest.approx(1 - 7200, abs=0.01)


def test_a_radio_is_on_until_ten_seconds_after_its_last_packet(tmp_path):
    radio = Radio(0.1)
    for at_s in 0, 5, 30:
        radio.awake_at(at_s)
    assert radio.used(32) == (pytest.approx(17), 2)
    report, _ = play(tmp_path, town(), links="mobile")
    assert 0.9 < report["radio"]["on_share"] <= 1.001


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
