"""Open bugs in how earlier lists are counted."""

import pytest

from hivewise.pki.hublist import HubList
from tests.deposits.operator import LABELS_S, sign
from tests.deposits.test_lists_between import NEW, OLD, replace_the_new_boxes
from tests.deposits.town import ROAD, Town
from tests.known.issues import should, unless_spared


def leave_earlier_lists(town, box):
    """As its calendar does after a month."""
    hubs = town.devices[box].hubs
    hubs.current = HubList(hubs.current.contents.closing(hubs.current.number), hubs.current.signed)
    town.network.call(town.devices[box], lambda router: hubs.on_change())


@unless_spared("1901, a list that was passed over gets a quorum when phones leave the one before")
@pytest.mark.long
def test_a_side_whose_list_was_passed_over_does_not_vouch_a_month_later(struck):
    town = Town(3, lease_s=0)
    town.run(10)
    backups = {box: town.backup(box) for box in OLD}
    sign(town, "f0", lambda contents, number: contents.adding(NEW, number))
    for box in NEW:
        town.add_box(box)
    town.run(20)
    town.partition(*NEW, "bob")
    town.kill(*OLD)
    for box in OLD:
        town.restore(box, backups[box]) if struck else town.start(box)
    replace_the_new_boxes(town)
    town.publish("ann", {ROAD: 0.95})
    town.run(30)
    for box in NEW:
        leave_earlier_lists(town, box)
    town.run(2 * LABELS_S)
    has_receipt = town.status("ann").shared_s is None
    should(not (has_receipt and town.says("f3") == ("bob", None)), "the poorer answer has no label")
