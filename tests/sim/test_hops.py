"""A hop limit binds the whole of its own question, and no other."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.routing.hub.messages import Passed
from hivewise.routing.messages import Ask, Question
from hivewise.routing.params import GRACE_S, HOMES, LEASE_S
from hivewise.routing.peer import Peer
from tests.sim.town import (
    any_seed,
    both_ways,
    keepers,
    listen,
    named,
)

pytestmark = any_seed


@pytest.mark.parametrize("homes_know", [True, False], ids=["all boxes know", "keepers know"])
@pytest.mark.long
def test_a_reply_that_a_low_limit_spoiled_is_repeated_to_nobody_else(seed, homes_know):
    story, road = Story(Peer, seed=seed, deposit_s=0), Story.context(7)
    for n in range(20):
        story.fog(f"f{n}", {road: 0.3})
    story.phone("expert", {road: 0.9}, dialable=False)
    riders = [story.phone(f"r{n}", dialable=False).name for n in range(40)]
    story.settle()
    for box in [] if homes_know else sorted({*named(story, "f")} - {*keepers(story, road)}):
        story.publish(box, {road: 0})
    for rider in 2 * riders:
        story.ask(rider, story.context(200))
    story.run(5)
    spoiled = 0
    for rider in riders:
        story.run(1.2 * LEASE_S)
        spoiled += story.ask(rider, road, hop_limit=2).node != "expert"
        assert story.ask(rider, road).node == "expert"
    assert spoiled


@pytest.mark.long
def test_the_ask_that_a_question_waits_for_keeps_to_its_limit_and_off_its_path(seed):
    """It follows the messages from sender to receiver, whatever ids they carry."""
    story = Story(Peer, seed=seed, links="none", deposit_s=0)
    draw, roads = story.random, [story.context(segment) for segment in range(256)]
    story.boxes(f"f{n}" for n in range(30))
    for n in range(60):
        knows = {road: draw.uniform(0.3, 0.9) for road in draw.sample(roads, 8)}
        story.phone(f"p{n}", knows, dialable=False)
    story.settle()
    said, longest = listen(story), {2: 0, 8: 0}
    for road in draw.sample(roads, 200):
        said.clear()
        chain, limit = [draw.choice(named(story, "p"))], draw.choice([2, 8])
        asked = story.ask(chain[0], road, hop_limit=limit)
        bodies = [(by, to, getattr(message, "body", message)) for by, to, message in said]
        steps = [
            (by, to)
            for by, to, body in bodies
            if isinstance(body, Question | Passed)
            or (isinstance(ask := getattr(body, "ask", body), Ask) and ask.query is not None)
        ]
        for by, to in dict.fromkeys(steps):
            chain += [to] * (by == chain[-1])
        if asked.node == chain[-1] and not asked.outcome.age_ms:
            assert len(set(chain)) == len(chain) <= limit + 1
            longest[limit] = max(longest[limit], len(chain) - 1)
        story.run(0.1)
    assert longest[2] == 2 and longest[8] > 3


@pytest.mark.parametrize("outvoted", [False, True], ids=["belied", "outvoted"])
@both_ways
def test_a_query_is_not_sent_back_to_an_expert_whose_answer_would_not_do(seed, outvoted, deposit_s):
    story, road = Story(Peer, seed=seed, links="none", deposit_s=deposit_s), Story.context(7)
    story.boxes(f"f{n}" for n in range(12))
    story.phone("ann", {road: 0.5})
    story.phone("bob", {road: 0.4})
    story.settle()
    box = min({*named(story, "f")} - {*keepers(story, road)})
    story.models[box].seconds = 400.0
    story.publish(box, {road: 0.9})
    story.run(2)
    if not outvoted:
        story.models[box].publish({road: 0})  # no keeper hears, as after a wipe
    for keeper in keepers(story, road):
        story.ask(keeper, road)
    story.run(2 * LEASE_S)
    asked = story.ask(box, road)
    assert asked.node == "ann" and asked.visits.count(box) == 1


def test_a_home_that_has_lost_its_expert_costs_one_hop(seed):
    story, road = Story(Peer, seed=seed, deposit_s=0), Story.context(7)
    story.boxes([f"f{n}" for n in range(20)])
    story.phone("expert", {road: 0.9}, dialable=False)
    story.phone("second", {road: 0.6}, dialable=False)
    story.settle()
    story.run(GRACE_S)
    alias = story.devices["expert"].router.parts.expert.name_in(story.network.city.zone_of[7])
    phones = {box: story.devices[box].router.role._live.phones for box in named(story, "f")}
    homes = [box for box in phones if alias in phones[box]]
    asker = next(box for box in keepers(story, road) if box not in homes)
    story.kill("expert")
    story.run(33)  # the homes have given it up, and the keepers still hold its offer
    asked = story.ask(asker, road, hop_limit=len(homes) + 2)
    assert len(homes) == HOMES and asked.node == "second"
    assert set(homes) <= set(asked.visits)
