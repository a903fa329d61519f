"""What the rules for labels and receipts take for granted, though the promises do not."""

import pytest

from hivewise.routing.greetings import Heartbeat
from hivewise.routing.messages import CheckIn
from hivewise.routing.params import GRACE_S
from tests.deposits.operator import erase_while_down
from tests.deposits.town import ROAD, Town
from tests.known.issues import should, unless_spared
from tests.sim.town import any_seed, listen

pytestmark = any_seed


@unless_spared("a keeper that is cut off looks like one that is down (918)")
def test_an_erase_outlasts_one_keepers_rollback_while_another_runs_on(seed, struck):
    town = Town(3, seed=seed)
    town.run(10)
    image = town.backup("f1")
    erase_while_down(town, ["f2"], ["f1"])
    if struck:
        town.partition("f0")
    town.run(GRACE_S)
    town.devices["f1"].restore(image)
    town.devices["f1"].restored = False
    town.start("f1")
    town.start("f2")
    town.run(15)
    should(town.says("f2")[0] != "ann", "the erased answer is served")


@unless_spared("a keeper that is cut off cannot put the others' clocks right (918)")
def test_reset_clocks_stretch_no_lease_while_one_keeper_runs_on(seed, struck):
    town = Town(3, lease_s=100, seed=seed)
    town.run(10)
    town.kill("ann", "bob", "cat", "f1", "f2")
    town.run(150)
    if struck:
        town.partition("f0")
    for box in "f1", "f2":
        town.devices[box].wall_ahead_s = -3600
        town.start(box)
    town.run(15)
    should(town.says("f2")[0] != "ann", "the lapsed answer is served")


@pytest.mark.long
@unless_spared("an idle phone checks in only once a minute (932)")
def test_an_idle_phone_knows_of_a_box_that_moved_43_s_ago(seed, struck):
    town = Town(8, seed=seed)
    town.run(200)
    said = listen(town)
    town.run_until(lambda: any(by == "ann" and type(one) is CheckIn for by, _, one in said), 90, 1)
    town.run(1)
    moved = next(box for box in town.all_boxes[::-1] if box not in town.status("ann").neighbours)
    town.move(moved)
    town.start(moved)
    town.run(43 if struck else 70)
    town.sever(["ann"], [box for box in town.all_boxes if box != moved])
    town.publish("ann", {ROAD: 0.99})
    town.run(GRACE_S)
    asked = town.load(["cat"], [ROAD], 4, 3)
    assert any(one.node for one in asked)
    poor = [one for one in asked if one.vouched and one.outcome.answer.estimate.confidence < 0.89]
    should(not poor, f"{len(poor)} replies lack their label")


def missing_labels_behind_a_block_with_gaps(seed, roads):
    """The block lifts every 2 s, for just as long as one heartbeat takes."""
    town, others = Town(seed=seed, links="none"), [f"f{n}" for n in range(5)]
    town.impair("f5", delay_s=0.02)
    town.said_for(10)
    mend = town.sever(["f5"], others)
    changes = {town.context(road, hour): 0.5 for road in range(roads) for hour in range(8)}
    town.publish("f5", changes | {ROAD: 0.95})
    due_s, asked, beats = town.now + GRACE_S, [], []
    town.on_sent = lambda by, _, one: by == "f5" and type(one) is Heartbeat and beats.append(one)
    while town.now < due_s + 4:
        asked += town.load(["cat"], [ROAD], 4, 1.6)
        mend()
        beats.clear()
        town.run_until(lambda: any(beat.heard_ms < 1000 for beat in beats), 5, step_s=0.005)
        town.run(0.025)
        mend = town.sever(["f5"], others)
    assert any(one.node for one in asked)
    return sum(one.asked_s > due_s and one.vouched and one.node == "ann" for one in asked)


@pytest.mark.long
@unless_spared("a large batch cannot cross in a moment's contact (936)")
def test_gaps_in_a_block_hide_no_offer_of_a_box_with_many_changes(seed, struck):
    for draw in range(10 * seed, 10 * seed + (10 if struck else 2)):  # two in three show it
        missing = missing_labels_behind_a_block_with_gaps(draw, 256 * struck)
        should(not missing, f"{missing} replies lack their label")
