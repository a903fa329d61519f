"""Homes that die in a short cut hide its beginning from an asker."""

import pytest

from tests.sim.poor_answers import ROAD, ask_for, hubs, town
from tests.sim.town import both_ways, links_of, named, vouched_for

pytestmark = both_ways


def vouched_after_the_cut(seed, deposit_s, one_restarts):
    def both_ask(seconds):
        for _ in range(round(seconds * 10)):
            story.send("bob", ROAD)
            story.send("ann", story.context(9))
            story.run(0.1)

    story = town(seed, deposit_s=deposit_s, boxes=8)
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
@pytest.mark.parametrize("one_restarts", [False, True])
def test_an_asker_and_an_expert_are_cut_off_with_homes_that_die(deposit_s, one_restarts):
    seeds = range(5, 13) if one_restarts else range(1, 25)
    for seed in seeds if deposit_s else seeds[:4]:
        assert "low" not in vouched_after_the_cut(seed, deposit_s, one_restarts), f"seed {seed}"


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(
    ("cut", "homes_then"), [(True, "die"), (True, "restart"), (True, "stay"), (False, "die")]
)
def test_a_short_silence_hides_no_offer_and_by_itself_costs_no_label(deposit_s, cut, homes_then):
    story = town(1, deposit_s=deposit_s, boxes=12)
    story.load(["bob"], [ROAD], 0.2, 10)
    homes = list(links_of(story, "bob").values())
    heard = [link.heard_at for link in homes]
    story.run_until(lambda: heard != [link.heard_at for link in homes], 4)
    heal = story.partition("ann", "bob") if cut else lambda: None
    story.publish("ann", {ROAD: 0.9})
    for link in () if homes_then == "stay" else homes:
        story.kill(link.name) if homes_then == "die" else story.start(link.name)
    story.run(4.4)
    heal()
    story.run(20)
    asked = story.ask("bob", ROAD)
    assert asked.node == "ann" and (asked.vouched or (cut and homes_then != "stay"))
