"""A busy box turns callers away. That costs labels only if it may have hidden an offer."""

import polars as pl
import pytest

from bench.triggers import SMALL, calm_world
from hivewise.lab.sim.simulate import simulate
from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town
from tests.sim.town import any_seed, both_ways


def shut(story, boxes, seconds):
    """New phones, which have no offers, call all the while."""
    for box in boxes:
        story.devices[box].agenda.waited_s = 0.2
    for _ in range(round(2 * seconds)):
        story.phone(f"caller{len(story.devices)}", dialable=False, seeds=boxes)
        story.run(0.5)
    for box in boxes:
        story.devices[box].agenda.waited_s = 0.0


@any_seed
@pytest.mark.parametrize(("shut_s", "reason"), [(4, None), (8, "catching_up")])
def test_only_a_door_that_stays_shut_costs_labels(seed, shut_s, reason):
    story = Town(4, seed=seed)
    story.run(GRACE_S)
    shut(story, story.all_boxes, shut_s)
    assert story.devices["f0"].wire.turned_away
    story.run(GRACE_S)
    assert story.says("f0") == ("ann", reason)


@any_seed
@both_ways
@pytest.mark.parametrize("stall_s", [0, 4])
@pytest.mark.parametrize("shut_s", [3, 4, 5, 6])
@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.long
def test_such_a_door_hides_no_offer(seed, deposit_s, stall_s, shut_s, is_late):
    """Bob can reach the boxes for just a grace, and meets a shut door at its start or its end.
    Next to that, f0 may stall while it is cut off with him.
    """
    story = Town(4, lease_s=deposit_s, seed=seed)
    heal = story.partition("bob")
    story.publish("bob", {ROAD: 0.95})
    story.run(20 + 2 * story.random.random())
    heal()

    def stall():
        if stall_s:
            mend = story.partition("bob", "f0")
            story.pause("f0")
            story.run(stall_s)
            mend()
            story.resume("f0")

    steps = [
        lambda: shut(story, story.all_boxes, shut_s),
        stall,
        lambda: story.run(GRACE_S - shut_s - stall_s),
    ]
    for step in steps[:: -1 if is_late else 1]:
        step()
    story.partition("bob")
    assert ("ann", None) not in story.said_for(GRACE_S, "f0")


@pytest.mark.long
def test_labels_end_soon_after_boxes_have_lacked_processor_time_for_four_seconds(tmp_path):
    def script(city):
        def set_speed(speed):
            for device in city.network.devices:
                city.network.set_speed(device, speed)

        set_speed(0.005)
        city.at(4, lambda: set_speed(0.02))

    simulate(tmp_path / "world", tmp_path / "run", world=calm_world(SMALL, 20, 1), script=script)
    replies = pl.read_csv(tmp_path / "run" / "replies.csv", infer_schema_length=None)
    late = replies.filter(pl.col("replied_s") > 14, pl.col("outcome") == "answer")["degraded"]
    assert len(late) > 300
    assert late.mean() < 0.05
