"""A device that takes back its answers in more zones than its link carries in the grace."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared


@pytest.mark.long
@unless_spared("2980: each zone's withdrawal is a record of its own, and waits its turn")
def test_a_van_with_a_road_in_each_of_many_zones_has_its_withdrawals_receipts_in_time(struck):
    side = 400 if struck else 60
    story = Story(Peer, city=grid_city(side))
    story.boxes(["f0"])
    story.phone("van", dialable=False)
    story.settle()
    every_other = range(0, side, 2)
    known = [story.context(side * row + column) for row in every_other for column in every_other]
    story.publish("van", dict.fromkeys(known, 0.5))
    story.run_until(lambda: story.status("van").shared_s is None, 200, 1)
    story.impair("van", delay_s=0.02, loss=0.01)
    story.publish("van", dict.fromkeys(known, 0))
    story.run(GRACE_S)
    should(story.status("van").shared_s is None, f"receipts are missing, of {len(known)} zones")
