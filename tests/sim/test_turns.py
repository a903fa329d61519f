"""Each exit has its own pool, and no reply gives one turn's consensus for another."""

import pytest

from hivewise.model.estimate import Turn
from tests.deposits.crowds import ROAD, crowd
from tests.sim.town import any_seed, both_ways, named

pytestmark = [any_seed, both_ways]
LEFT, AHEAD = 23, 8


def junction(seed, deposit_s, turners):
    left = {"seconds": 180, "confidence": 0.8, "count": 24, "turns": (Turn(LEFT),)}
    ahead = {"seconds": 120, "confidence": 0.3, "count": 3, "turns": (Turn(AHEAD),)}
    return crowd([left] * turners + [ahead] * 2, seed=seed, deposit_s=deposit_s, boxes=5)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("turners", [18, 50])
def test_two_who_go_straight_on_give_their_own_time_among_many_who_queue(seed, deposit_s, turners):
    story = junction(seed, deposit_s, turners)
    for exit, pool in (AHEAD, (120, 2)), (LEFT, (180, 16)):
        outcome = story.ask("asker", ROAD, exit=exit).outcome
        assert (outcome.consensus.seconds, outcome.consensus.experts) == pool
        assert outcome.reason is None


@pytest.mark.sweep(quick_every=2)
def test_each_reply_in_a_rush_is_pooled_for_its_own_exit(seed, deposit_s):
    story, asked, rate = junction(seed, deposit_s, 18), [], 400
    askers, draw = named(story, "p"), story.random.choice
    for _ in range(8 * rate):
        exit = draw([None, AHEAD, LEFT])
        asked.append((exit, story.send(draw(askers), ROAD, exit=exit)))
        story.run(1 / rate)
    story.run(0.4)
    times = [(exit, one.outcome.consensus.seconds) for exit, one in asked if one.outcome.consensus]
    assert len(times) > 2 * rate and set(times) == {(None, 180), (LEFT, 180), (AHEAD, 120)}
