"""No overload outlasts its trigger: slow boxes ask for no work that would keep them slow."""

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.routing.peer import Peer
from tests.known.issues import should, unless_spared

SIDE = 32


def commuting_town(boxes, phones, seed=1):
    """Each phone knows a commute that crosses many zones."""
    story, known = Story(Peer, seed=seed, city=grid_city(SIDE)), []
    story.boxes(names := [f"f{n}" for n in range(boxes)], capacity=0)
    story.settle()
    for n in range(phones):
        x, y, knows = story.random.randrange(SIDE), story.random.randrange(SIDE), {}
        for step in range(60):
            x, y = (x + step % 2) % SIDE, (y + 1 - step % 2) % SIDE
            for hour in 7, 8, 9, 17:
                knows[Story.context(x * SIDE + y, hour)] = story.random.uniform(0.5, 0.6)
        story.phone(f"p{n}", knows, dialable=False)
        known += knows
    story.settle()
    return story, names, [f"p{n}" for n in range(phones)], known


def answered(asked):
    return sum(bool(one.node) for one in asked) / len(asked)


@pytest.mark.long
def test_the_last_of_four_boxes_is_not_swamped_by_repeated_deposits():
    story, boxes, phones, known = commuting_town(4, 56)
    story.set_speed(*boxes, speed=0.06)
    story.load(phones, known, 100, 5)
    story.kill(*boxes[1:])
    shares = [answered(story.load(phones, known, 100, 10)) for _ in range(9)]
    assert min(shares) >= 0.95, shares


@pytest.mark.long
@unless_spared("2000, slow keepers that have many new records to compare refuse most questions")
def test_boxes_that_were_six_times_slower_for_ten_seconds_are_back_within_twenty(struck):
    """Heartbeats and questions keep them over half busy, as in a large city."""
    story, boxes, phones, known = commuting_town(20, 60)
    if not struck:
        story.run(5)  # until the keepers have compared the new deposits
    story.set_speed(*boxes, speed=0.01)
    before = answered(story.load(phones, known, 20, 5))
    story.set_speed(*boxes, speed=0.01 / 6)
    assert answered(story.load(phones, known, 20, 10)) < 0.5
    story.set_speed(*boxes, speed=0.01)
    story.load(phones, known, 20, 10)
    after = answered(story.load(phones, known, 20, 10))
    should(min(before, after) >= 0.95, f"{before:.0%} are answered before, and {after:.0%} after")
