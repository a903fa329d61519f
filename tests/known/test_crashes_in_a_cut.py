"""Homes that die in a short cut hide its beginning from an asker."""

import pytest

from tests.known.issues import should, unless_spared
from tests.sim.poor_answers import ROAD, ask_for, hubs, town
from tests.sim.town import named, vouched_for


def vouched_after_the_cut(seed, one_restarts):
    def both_ask(seconds):
        for _ in range(round(seconds * 10)):
            story.send("bob", ROAD)
            story.send("ann", story.context(9))
            story.run(0.1)

    story = town(seed, boxes=8)
    story.run(10)
    homes = hubs(story)[1][:2]
    mend = story.sever(["ann", "bob"], [box for box in named(story, "f") if box not in homes])
    both_ask(150)
    mend()
    heal_homes = story.partition("ann", "bob", *homes)
    story.publish("ann", {ROAD: 0.9})
    both_ask(2)
    story.kill(*homes)
    both_ask(1.5)
    heal = story.partition("ann", "bob")
    heal_homes()
    if one_restarts:
        story.start(homes[0])
    both_ask(4.3)
    heal()
    both_ask(2.4)
    story.partition("ann")
    return vouched_for(ask_for(story, "bob", 20))


@pytest.mark.long
@unless_spared("an asker misses a break if its homes die early in a short cut")
def test_an_asker_and_an_expert_are_cut_off_with_homes_that_die(struck):
    for seed in range(1, 25) if struck else range(5, 13):
        vouched = vouched_after_the_cut(seed, one_restarts=not struck)
        should("low" not in vouched, f"seed {seed}: a poor answer has no label")
