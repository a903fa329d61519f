"""Two commands for one road both get their receipts, and the later one holds."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.deposits.test_notices import CLEAR, CLOSED, give, told
from tests.deposits.test_slow_disks import SlowShelf

pytestmark = [pytest.mark.long, pytest.mark.source]


def test_among_over_40_boxes_with_slow_disks_neither_outbids_the_other():
    shelves, boxes = [], [f"f{n}" for n in range(42)]

    def router(host):
        host.shelf = SlowShelf(host)
        shelves.append(host.shelf)
        return Peer(host)

    story = Story(router, seed=1, city=grid_city())
    story.boxes(boxes)
    story.settle()
    for shelf in shelves:
        shelf.write_s = 2.0
    for pair in range(12):
        first, later = (CLOSED, CLEAR) if pair % 2 else (CLEAR, CLOSED)
        waiting = [give(story, boxes[2 * pair], first)]
        story.run(0.5)
        waiting.append(give(story, boxes[2 * pair + 1], later))
        story.run_until(lambda waiting=waiting: not any(waiting), GRACE_S)
        story.run(2)
        assert told(story, boxes[-3:], seconds=1) == {later}
