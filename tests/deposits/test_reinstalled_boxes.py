"""A box whose credentials show no run cannot tell that an earlier disk confirmed an erase."""

from dataclasses import replace

import pytest

from hivewise.lab.sim.story import Story
from tests.deposits.operator import LABELS_S, listed_keepers, sign
from tests.deposits.town import Town

pytestmark = pytest.mark.long

ROADS = [Story.context(n) for n in range(0, 256, 6)]
NEW = ["f4", "f5"]
FATES = "up", "down", "restarted", "late", "blocked", "wiped", "restored", "installed again"


def install(town, box):
    """With an empty disk, from credentials that are over a day old and show no earlier run."""
    town.network.wipe(device := town.devices[box])
    device.starts = 1
    device.settings = replace(device.settings, fresh_from=town.network.authority.current.number)
    town.start(box)


def said_after(fate, seed=1):
    """Two new keepers confirm an erase that their fellows miss, and are then installed again.

    The fate is that of the two other boxes, which alone knew their first disks.
    """
    town = Town(4, seed=seed)
    town.publish("ann", dict.fromkeys(ROADS, 0.8))
    town.until_receipt("ann")
    sign(town, "f0", lambda contents, number: contents.adding(NEW, number))
    town.run(40)
    road = next(one for one in ROADS if {*NEW} <= {*listed_keepers(town, one)})
    fellows = [box for box in town.all_boxes if box in listed_keepers(town, road)]
    others = {box: town.backup(box) for box in town.all_boxes if box not in fellows}
    town.kill(*fellows)
    for box in NEW:
        town.add_box(box, seeds=town.all_boxes, start=False)
        install(town, box)
    town.run(20)
    town.publish("ann", {road: 0})
    town.until_receipt("ann", 60)
    town.run(15)
    town.kill("ann", *NEW, *[*others] * (fate != "up"))
    for box in NEW:
        install(town, box)
    if fate == "blocked":
        town.sever([*others], NEW)
    for box in fellows:
        town.start(box)
    town.run(30 * (fate == "late"))
    for box, backup in others.items():
        if fate in ("restarted", "late", "blocked"):
            town.start(box)
        elif fate == "wiped":
            town.wipe(box)
        elif fate == "restored":
            town.restore(box, backup)
        elif fate == "installed again":
            install(town, box)
    town.run(LABELS_S + 60)
    return town.says(fellows[0], road)


@pytest.mark.parametrize("fate", FATES)
def test_an_erase_outlasts_the_two_new_keepers_that_confirmed_it(fate):
    assert said_after(fate)[0] != "ann"
