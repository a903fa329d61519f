"""A phone that wakes for one question checks in less often, and still knows its side in time."""

import pytest

from hivewise.routing.messages import View
from hivewise.routing.params import GRACE_S
from tests.deposits.town import ROAD, Town

OFFSETS_S = [0.1, 0.6, 1.1, 1.9, 2.6, 3.3]


def woken_town(boxes=6):
    town = Town(boxes, links="none")
    town.pause("cat")
    town.run(70)
    town.resume("cat")
    packets = []
    town.network.on_send = lambda by, to, size: "cat" in (by.name, to.name) and packets.append(size)
    return town, town.ask("cat", ROAD).path[1], packets


def test_a_waking_takes_under_28_packets():
    town, _, packets = woken_town()
    town.run(50)
    assert len(packets) < 28


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("offset_s", OFFSETS_S)
def test_an_offer_on_a_side_that_only_the_phone_reaches_is_never_passed_over(offset_s):
    """Clause (b), at the first moment at which it holds. Those boxes take no call, and the first
    pings are lost.
    """
    town, entry, _ = woken_town()
    town.run(3.5 + offset_s)
    apart = [box for box in town.all_boxes if box != entry][:2]
    town.sever([*apart, "bob"], [box for box in town.all_boxes if box not in apart])
    unpinged = {*apart}

    def loses(by, to, payload):
        if by.name != "cat" or to.name not in apart:
            return False
        is_first = to.name in unpinged
        unpinged.discard(to.name)
        return is_first or not isinstance(payload, int)

    town.network.drops = loses
    town.publish(apart[0], {ROAD: 0.99})
    town.run(GRACE_S)
    asked = town.ask("cat", ROAD)
    assert asked.node == apart[0] or asked.degraded


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("offset_s", OFFSETS_S)
def test_the_death_of_its_entry_costs_no_label(offset_s):
    town, entry, _ = woken_town()
    town.run(3.5 + offset_s)
    town.kill(entry)
    town.run(20)
    assert town.says() == ("ann", None)


def test_a_lost_view_is_asked_for_again():
    town, entry, _ = woken_town()
    town.run(3)
    views = []
    town.on_sent = lambda by, to, one: to == "cat" and isinstance(one, View) and views.append(1)
    mend = town.cut([entry], ["cat"])
    town.run_until(lambda: views, 1, step_s=0.01)
    mend()
    town.run(1)
    assert len(views) == 2
