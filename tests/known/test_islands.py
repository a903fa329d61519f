"""No box should hold others' offers for over half of the contexts."""

from tests.deposits.town import Town
from tests.known.issues import should, unless_spared

ROADS = [Town.context(road) for road in range(0, 256, 2)]


def most_held(island):
    """The largest share of a phone's roads, while so many of 15 boxes are blocked from the rest."""
    town = Town(15, links="none")
    town.publish("ann", dict.fromkeys(ROADS, 0.8))
    town.sever(town.all_boxes[:island], town.all_boxes[island:])
    town.said_for(15, "ann")
    town.publish("ann", dict.fromkeys(ROADS, 0.9))
    town.said_for(10, "ann")
    return max(len(town.devices[box].router.entries()) for box in town.all_boxes) / len(ROADS)


def test_three_boxes_that_are_cut_off_share_the_zones():
    assert most_held(3) <= 0.5


@unless_spared("a box that is cut off stands in for all the others (1080)")
def test_a_box_on_a_side_of_its_own_is_no_central_index(struck):
    held = most_held(int(struck))
    should(held <= 0.5, f"one holds {held:.0%}")
