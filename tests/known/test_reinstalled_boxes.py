"""A box whose credentials show no run cannot tell that an earlier disk confirmed an erase."""

from dataclasses import replace

import pytest

from hivewise.lab.sim.story import Story
from tests.deposits.operator import LABELS_S, listed_keepers, sign
from tests.deposits.town import Town
from tests.known.issues import should, unless_spared

pytestmark = pytest.mark.long

ROADS = [Story.context(n) for n in range(0, 256, 6)]
NEW = ["f4", "f5"]


def install(town, box):
    """With an empty disk, from credentials that are over a day old and show no earlier run."""
    town.network.wipe(device := town.devices[box])
    device.starts = 1
    device.settings = replace(device.settings, fresh_from=town.network.authority.current.number)
    town.start(box)


@unless_spared("3112, boxes that are installed again count as blank if none that knew them runs")
def test_an_erase_outlasts_the_two_new_keepers_that_confirmed_it(struck):
    town = Town(4)
    town.publish("ann", dict.fromkeys(ROADS, 0.8))
    town.until_receipt("ann")
    sign(town, "f0", lambda contents, number: contents.adding(NEW, number))
    town.run(40)
    road = next(one for one in ROADS if {*NEW} <= {*listed_keepers(town, one)})
    fellows = [box for box in town.all_boxes if box in listed_keepers(town, road)]
    others = [box for box in town.all_boxes if box not in fellows]
    town.kill(*fellows)
    for box in NEW:
        town.add_box(box, seeds=town.all_boxes, start=False)
        install(town, box)
    town.run(20)
    town.publish("ann", {road: 0})
    town.until_receipt("ann", 60)
    town.run(15)
    town.kill("ann", *NEW, *others * struck)
    for box in NEW:
        install(town, box)
    for box in fellows:
        town.start(box)
    town.run(LABELS_S + 60)
    said = town.says(fellows[0], road)
    should(said[0] != "ann", f"the erased answer is served: {said}")
