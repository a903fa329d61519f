"""A node remembers the queries that it has seen only until it restarts."""

import pytest

from hivewise.routing.greetings import Ask
from tests.sim.town import SPARE, listen, named, road, tell, town


def test_a_copy_that_is_held_up_while_its_expert_restarts_is_no_second_visit():
    story = town(fog=1, phones=1, links="none", relay=False)
    said = listen(story)
    asked = story.ask("f0", road("p0"))
    copy = next(one for _, _, one in said if isinstance(one, Ask) and one.query is not None)
    story.start("p0")
    story.run(30)
    tell(story, "f0", "p0", copy)
    story.run(1)
    assert asked.visits == ["f0", "p0"]
    assert story.ask("f0", road("p0")).visits == ["f0", "p0"]


def test_a_copy_that_is_held_up_for_longer_than_any_deadline_is_no_second_visit():
    story = town(fog=1, phones=1, links="none", relay=False, lease_s=0)
    said = listen(story)
    asked = story.ask("f0", road("p0"))
    copy = next(one for _, _, one in said if isinstance(one, Ask) and one.query is not None)
    story.load(["f0"], [road("p0")], 5, 12)
    tell(story, "f0", "p0", copy)
    story.run(1)
    assert asked.visits == ["f0", "p0"]


def test_a_home_that_has_just_restarted_carries_no_resend():
    story = town(fog=1, phones=1, links="none", relay=False)
    said = listen(story)
    story.ask("f0", road("p0"))
    copy = next(one for _, _, one in said if isinstance(one, Ask) and one.query is not None)
    copy.resent_ms = 100
    story.start("f0")
    story.run(0.1)
    assert not story.devices["f0"].router.answering.admit_ask(copy)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(1, 11))
def test_no_query_visits_a_node_twice_though_packets_straggle_and_nodes_restart(seed):
    """A story fails by itself at any second visit."""
    story = town(fog=12, phones=16, seed=seed, lease_s=0, relay=False)
    phones, choice = named(story, "p"), story.random.choice
    for phone in phones:
        story.publish(phone, {SPARE: 0.8})
    story.impair(*named(story, "f"), reordering=0.4, straggle_s=2.5)
    for turn in range(1200):
        story.send(choice(phones), choice([SPARE, road(choice(phones))]), deadline_ms=3000)
        story.run(0.05)
        if turn % 10 == 0:
            story.start(choice(phones))
