"""Whatever ids apps choose, each question gets a reply of its own."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.peer import Peer
from tests.sim.town import (
    both_ways,
)

QUICK, SLOW = Story.context(7), Story.context(200)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("gap_s", [0, 0.5], ids=["together", "in turn"])
@pytest.mark.parametrize("askers", [("ann", "ann"), ("ann", "bob"), ("f0", "ann")], ids=" ".join)
@pytest.mark.parametrize("boxes", [1, 12])
@both_ways
def test_two_questions_with_one_id_are_each_answered_for_their_own_road(
    boxes, askers, gap_s, deposit_s
):
    story, times = Story(Peer, links="none", deposit_s=deposit_s), {}
    story.boxes(f"f{n}" for n in range(boxes))
    story.phone("quick", {QUICK: 0.8}, seconds=60, dialable=False)
    story.phone("slow", {SLOW: 0.8}, seconds=150, dialable=False)
    for name in "ann", "bob":
        story.phone(name, dialable=False)
    story.settle()
    for name, device in story.devices.items():
        device.observer = None  # it would take the two for one query that loops
        story.start(name)
    story.settle()
    story.run(10)  # until the keepers have compared their disks

    def ask(name, road):
        def done(outcome):
            times[road] = outcome.answer and outcome.answer.estimate.seconds

        story.network.call(story.devices[name], lambda router: router.ask(1, road, 0.4, 8, done))

    ask(askers[0], QUICK)
    story.run(gap_s)
    ask(askers[1], SLOW)
    story.run(0.5)
    assert times == {QUICK: 60, SLOW: 150}
