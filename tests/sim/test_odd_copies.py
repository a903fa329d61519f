"""Copies in a rush, where riders ask about turns or the volunteers have another edition."""

import pytest
from msgspec.structs import replace

from hivewise.model.estimate import Turn
from tests.sim.test_copies import HOT, ROAD, RUSH, city, rush, volunteers
from tests.sim.test_other_maps import MOVED
from tests.sim.test_turns import AHEAD, LEFT
from tests.sim.town import any_seed, both_ways, named

pytestmark = [any_seed, both_ways, pytest.mark.long]


def test_a_phone_on_another_edition_serves_from_a_copy(seed, deposit_s):
    story = city(seed, deposit_s, city=MOVED)
    asked = rush(story, 5)
    assert volunteers(story) and "unknown" not in {one.outcome.reason for one in asked}
    assert story.load(named(story, "s"), [HOT], 1, 3)[-1].node == "expert"


def test_no_copy_gives_one_turn_s_consensus_for_another(seed, deposit_s):
    story, asked, seconds = city(seed, deposit_s), [], {LEFT: 180, AHEAD: 120}
    for name, exit, confidence in ("expert", LEFT, 0.8), ("rival", AHEAD, 0.6):
        model = story.models[name]
        model.seconds = seconds[exit]
        model.publish(dict.fromkeys(ROAD, confidence))
        for road in ROAD:
            model.estimates[road] = replace(model.estimates[road], turns=(Turn(exit),))
        story.network.call(story.devices[name], lambda router: router.published(ROAD))
    story.run(2)
    askers, draw = named(story, "p") + named(story, "s"), story.random.choice
    for _ in range(8 * RUSH):
        exit = draw([None, AHEAD, LEFT])
        asked.append((exit, story.send(draw(askers), draw(ROAD[:16]), exit=exit)))
        story.run(1 / RUSH)
    story.run(0.4)
    on_duty, answered = volunteers(story), [(exit, one) for exit, one in asked if one.node]
    assert sum(one.path[-1] in on_duty for _, one in answered) > 2 * RUSH
    for exit, one in answered:
        pool = one.outcome.consensus
        if exit is None:
            assert pool.experts == 1 or seconds[AHEAD] < pool.seconds < seconds[LEFT]
        else:  # a keeper that has heard only the other live expert says so
            assert (pool.seconds != seconds[exit]) == pool.other_turn
