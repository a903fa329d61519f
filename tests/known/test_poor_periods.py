"""Nothing has happened for 15 s, and yet under 90% of answers are near the best."""

import pytest

from hivewise.lab.check import check_run
from hivewise.lab.sim.faults import Fault
from hivewise.lab.sim.schedules import Schedule
from hivewise.lab.world import Device
from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD, ask_for, town


@unless_spared("boxes whose maps differ on the zones miss each other's experts")
@pytest.mark.long
def test_some_boxes_have_another_map_for_a_minute(struck, tmp_path):
    devices = [Device(f"f{n}", "fog", 5000) for n in range(5)]
    devices += [Device(f"p{n}", "phone", 200, False) for n in range(15)]
    fault = Fault("other_map", 31.95, 60, ("f0", "f1") if struck else ("p0", "p1"))
    schedule = Schedule(20024, devices, [fault])
    wrong, known = schedule.verdict(run := schedule.play(tmp_path))
    assert not wrong
    # The schedules' excuse has no floor, so this is what stops the issue from growing.
    assert check_run(run)["periods"][-1]["stable"]["near_best_share"] >= 0.75
    should(not known, known)


@unless_spared("phones that cannot be dialled cannot reach each other without a hub")
def test_two_phones_behind_nats_are_cut_off_from_every_box(struck):
    story = town(1, boxes=4)
    story.partition("low", "ann", *([] if struck else ["f0", "f1"]))
    story.publish("ann", {ROAD: 0.9})
    story.run(20)
    answerers = {one.node for one in ask_for(story, "low", 5)}
    should("low" not in answerers, "the asker gives its own poor answer")
