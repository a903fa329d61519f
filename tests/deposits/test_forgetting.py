"""Boxes that have forgotten their past, and may not know it."""

import pytest

from tests.deposits.operator import LABELS_S
from tests.deposits.town import ROAD, Town


@pytest.mark.parametrize(("boxes", "restored"), [(4, ["f2"]), (7, ["f1", "f2", "f4"])])
@pytest.mark.long
def test_restored_boxes_do_not_vouch_with_one_that_missed_a_new_list(boxes, restored):
    town = Town(boxes, lease_s=0)
    town.run(10)
    backups = {box: town.backup(box) for box in restored}
    heal = town.partition("f3", "ann")
    for n in range(boxes, 2 * boxes + 2):
        town.add_box(f"f{n}")
    town.run(40)
    town.partition(*restored, "f3", "ann")
    heal()
    for box, backup in backups.items():
        town.restore(box, backup)
    town.publish("bob", {ROAD: 0.95})
    town.until_receipt("bob", 30)
    town.run(2 * LABELS_S)
    assert town.status("bob").shared_s is None
    assert town.said_for(5, "f3") == {("ann", "catching_up")}


@pytest.mark.long
def test_a_wiped_box_that_has_had_a_quorum_counts_in_the_next():
    town = Town(4)
    town.wipe("f0")
    town.run(15)
    town.kill("f2", "f3")
    town.run(LABELS_S)
    assert town.says("f0") == ("ann", None)
