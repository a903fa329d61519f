"""Keepers reach a phone by the homes that it reports, so one of those must be able to reach it."""

import pytest

from hivewise.routing.params import PROBE_S
from tests.sim.poor_answers import ROAD, ask_for, town
from tests.sim.town import named


@pytest.mark.parametrize("seed", [1, 2])
def test_an_expert_that_has_found_a_new_home_does_not_name_its_dead_ones_again(seed):
    story = town(seed, boxes=8)
    story.publish("ann", {ROAD: 0.9})
    story.run(60)
    homes = story.devices["ann"].router.homes
    dead = [home.link.name for home in homes.all]
    asker = next(box for box in named(story, "f") if box not in dead)
    story.kill(*dead)
    story.run(6)
    story.ask("ann", story.context(9))
    story.run_until(lambda: any(h.settled and h.link.name not in dead for h in homes.all), 10)
    assert {one.node for one in ask_for(story, asker, 5)} == {"ann"}


def test_an_expert_that_is_back_with_its_agent_corrects_the_homes_that_it_reported():
    story = town(1, boxes=8)
    story.publish("ann", {ROAD: 0.9})
    story.run(60)
    heal = story.partition("ann")
    ask_for(story, "ann", 5)
    heal()
    ask_for(story, "ann", 3)
    homes = story.devices["ann"].router.homes
    other = next(box for box in named(story, "f") if box not in homes.placement.names())

    def report_a_box_that_it_has_left(_):
        homes._summary.homes = [other]
        homes.published([])

    story.network.call(story.devices["ann"], report_a_box_that_it_has_left)
    story.run(PROBE_S + 1)
    assert set(homes._summary.homes) & {home.link.name for home in homes.all}
