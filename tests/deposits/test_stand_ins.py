"""Boxes that stand in for others hold no more of the offers than they must, and for no longer."""

import pytest

from tests.deposits.town import Town

ROADS = [Town.context(road) for road in range(0, 256, 2)]


def largest_share(town):
    return max(len(town.devices[box].router.entries()) for box in town.all_boxes) / len(ROADS)


def most_held(boxes, island):
    """The largest share of a phone's roads, while so many boxes are blocked from the rest."""
    town = Town(boxes, links="none")
    town.publish("ann", dict.fromkeys(ROADS, 0.8))
    town.sever(town.all_boxes[:island], town.all_boxes[island:])
    town.said_for(15, "ann")
    town.publish("ann", dict.fromkeys(ROADS, 0.9))
    town.said_for(10, "ann")
    return largest_share(town)


@pytest.mark.parametrize(
    ("boxes", "island"), [(15, 3), pytest.param(90, 7, marks=pytest.mark.long)]
)
def test_a_few_boxes_that_are_cut_off_share_the_zones(boxes, island):
    assert most_held(boxes, island) <= min(0.5, 20 / boxes)


def test_a_box_that_was_alone_soon_drops_the_live_offers_that_it_stood_in_for():
    town = Town(15, 0, links="none")
    town.publish("ann", dict.fromkeys(ROADS, 0.8))
    heal = town.partition("ann", "f0")
    town.said_for(20, "ann")
    assert largest_share(town) > 0.9
    heal()
    town.said_for(10, "ann")
    assert largest_share(town) <= 0.5
