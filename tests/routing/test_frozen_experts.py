"""A keeper waits for a silent expert to the last, and the runner-up's answer is in time even so."""

from tests.routing.test_idle_experts import ROAD, street, through_a_home
from tests.sim.town import any_seed, keepers


@any_seed
def test_the_runner_up_answers_in_time_for_an_expert_that_has_just_frozen(seed):
    story = street(seed, boxes=15, links="city", cy=0.5)
    through_a_home(story)
    story.sever(["bob"], keepers(story, ROAD))
    assert story.run_until(lambda: story.ask("bob", ROAD).node == "ann", 60)
    story.run(1.5)
    story.pause("ann")
    asked = story.ask("bob", ROAD)
    assert asked.node == "cy" and not asked.vouched and asked.wait_s < 0.4


@any_seed
def test_the_runner_up_is_asked_at_once_where_the_best_is_known_to_be_slow(seed):
    story = street(seed, links="city", cy=0.75)
    story.impair("ann", delay_s=0.4)
    link = story.devices["f0"].router.parts.links.all["ann"]
    link.rtt_s = 0.8
    asked = story.ask("bob", ROAD)
    assert asked.node == "cy" and asked.wait_s < 0.3
