"""A node remembers the queries that it has seen only until it restarts."""

import pytest

from hivewise.routing.messages import Ask
from tests.sim.town import (
    SPARE,
    both_ways,
    listen,
    named,
    road,
    tell,
    town,
)


@pytest.mark.parametrize("who", ["p0", "f0"], ids=["expert", "home"])
def test_a_node_that_restarts_in_mid_question_is_sent_no_copy_of_it(who):
    """Its replies are lost until then. A held-up copy dies with the session that it was sent on."""
    story = town(fog=1, phones=2, links="none", relay=False, deposit_s=0)
    mend = story.cut([who], story.devices)
    asked = story.send("p1", road("p0"), deadline_ms=5000)
    story.run(0.05)
    assert who in asked.visits
    story.start(who)
    mend()
    story.run(30)
    assert asked.visits.count(who) == 1
    assert story.ask("p1", road("p0")).visits == ["p1", "f0", "p0"]


def test_a_copy_that_is_held_up_for_longer_than_any_deadline_is_no_second_visit():
    story = town(fog=1, phones=1, links="none", relay=False, lease_s=0, deposit_s=0)
    said = listen(story)
    asked = story.ask("f0", road("p0"))
    copy = next(one for _, _, one in said if isinstance(one, Ask) and one.query is not None)
    story.load(["f0"], [road("p0")], 5, 12)
    tell(story, "f0", "p0", copy)
    story.run(1)
    assert asked.visits == ["f0", "p0"]


@pytest.mark.long
@pytest.mark.parametrize("seed", range(1, 11))
@both_ways
def test_no_query_visits_a_node_twice_though_packets_straggle_and_nodes_restart(seed, deposit_s):
    """A story fails by itself at any second visit."""
    story = town(fog=12, phones=16, seed=seed, lease_s=0, relay=False, deposit_s=deposit_s)
    phones, choice = named(story, "p"), story.random.choice
    for phone in phones:
        story.publish(phone, {SPARE: 0.8})
    story.impair(*named(story, "f"), reordering=0.4, straggle_s=2.5)
    for turn in range(1200):
        story.send(choice(phones), choice([SPARE, road(choice(phones))]), deadline_ms=3000)
        story.run(0.05)
        if turn % 10 == 0:
            story.start(choice(phones))
