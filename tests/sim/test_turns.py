"""No repeat, merge or deputy gives one turn's consensus for another."""

import pytest
from hivewise.routing.hub.keeper import consulting
from msgspec.structs import replace

from hivewise.model.consensus import weigh
from tests.sim.test_deputies import ROAD, RUSH, city, deputies
from tests.sim.town import any_seed, named


@any_seed
@pytest.mark.source
def test_each_reply_in_a_rush_is_pooled_for_its_own_exit(seed, monkeypatch):
    def marked(estimates, exit, road):
        pooled, *rest = weigh(estimates, exit, road)
        return replace(pooled, trips=exit or 0), *rest

    monkeypatch.setattr(consulting, "weigh", marked)
    story, asked = city(seed), []
    askers, draw = named(story, "p") + named(story, "s"), story.random.choice
    for _ in range(8 * RUSH):
        exit = draw([None, 8, 23])
        asked.append((exit, story.send(draw(askers), draw(ROAD[:16]), exit=exit)))
        story.run(1 / RUSH)
    story.run(0.4)
    answered = [(exit, one.outcome) for exit, one in asked if one.outcome.answer]
    assert deputies(story) and len(answered) > 2 * RUSH
    assert all(outcome.consensus.trips == (exit or 0) for exit, outcome in answered)
