"""No step between a keeper and the app removes a doubt, and what is unheard is a doubt too."""

from random import Random

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.links.agenda import Agenda
from hivewise.model.context import context_of
from hivewise.model.notices import RoadNotice
from hivewise.routing.interface import Answer
from hivewise.routing.messages import Question, Reply
from hivewise.routing.params import GRACE_S, LEASE_S
from hivewise.routing.records import confidence_of, is_near
from hivewise.routing.rpc.tries import Budget, Tries
from tests.deposits.crowds import figures
from tests.deposits.samples import sample
from tests.deposits.test_repeats import fill, town_with_entry
from tests.deposits.town import ROAD, Town
from tests.routing.test_opinions import experts
from tests.sim.town import any_seed, entry_of


def any_reply(random, keeper):
    """As a keeper may make it."""
    confidence = random.choice([0, 400, 420, 900])
    answer = Answer(keeper, 1, figures(confidence=confidence / 1000)) if confidence else None
    reasons = ["", "disputed", "notice", "catching_up"] if answer else ["unknown", "timeout"]
    reply = Reply(0, answer=answer, reason=random.choice(reasons), keeper=keeper, best=confidence)
    if reply.reason not in ("", "unknown", "notice"):
        reply.best = max(confidence, random.choice([0, 975]))
    if reply.reason == "notice":
        reply.notice = sample(RoadNotice)
    return reply


@pytest.mark.parametrize("seed", range(10))
def test_the_reply_that_an_asker_chooses_has_the_doubts_of_every_side(seed):
    random = Random(seed)
    for _ in range(100):
        replies, given = [any_reply(random, f"f{n}") for n in range(random.randint(1, 3))], []
        tries = Tries(Budget(Agenda(0.0)), Question(1, 0, 2, 0, 7, 1, 8, 0), 0.4, given.append)
        tries.plan_sides(len(replies))
        for number in range(1, len(replies)):
            tries.add(number, "f0")
        for reply in replies:
            tries.ended(replace(reply))
        (chosen,) = given
        assert chosen.best == max(one.best for one in replies)
        assert (chosen.notice is None) == all(one.notice is None for one in replies)
        if chosen.reason in ("", "unknown"):
            assert is_near(confidence_of(chosen.answer), chosen.best)
            assert not any(one.reason in ("disputed", "notice") for one in replies)
        elif all(one.reason in ("", "unknown", "catching_up") for one in replies):
            own = next(one for one in replies if one.keeper == chosen.keeper)
            assert own.reason == "catching_up" or not is_near(own.best, chosen.best)


@any_seed
def test_a_sick_boxs_better_offer_is_labelled_though_deposits_outvote_it(seed):
    town = Town(4, seed=seed)
    town.said_for(GRACE_S)
    box = entry_of(town, "cat")
    road = next(one for one in map(Story.context, range(256)) if box in town.keepers(one))
    for rider in "ann", "bob":
        town.publish(rider, {road: 0.4})
    town.run(3)
    town.sever([box], [name for name in town.all_boxes if name != box])
    town.said_for(GRACE_S, context=road)
    town.models[box].seconds = 240.0
    town.publish(box, {road: 0.975})
    town.said_for(GRACE_S, context=road)
    assert {reason for _, reason in town.said_for(5, context=road)} == {"disputed"}


@any_seed
@pytest.mark.source
@pytest.mark.parametrize("why", ["they are busy", "there is no time to ask"])
def test_an_answer_that_unheard_experts_could_outvote_is_labelled(seed, why):
    story = experts(seed, 0, 1, 0, 480.0, links="none")
    story.publish("f0", {(road := context_of(8, 1)): 0.95})
    for name in "first", "asker":
        story.publish(name, {road: 0.5})
    story.run(3)
    if why == "they are busy":
        fill(story, ["first", "asker"])
    asked = story.ask("f0", road, deadline_ms=400 if why == "they are busy" else 100)
    assert (asked.node, asked.outcome.reason) == ("f0", "expert_lost")


@any_seed
@pytest.mark.source
def test_one_unheard_expert_or_two_that_are_lost_cost_no_label(seed):
    story = experts(seed, 0, 1, 2, 60.0, links="none")
    fill(story, ["p0"])
    assert story.ask("f0", ROAD).vouched
    story.kill("p0", "p1")
    story.load(["f0"], [ROAD], 1, GRACE_S + 2)
    assert story.ask("f0", ROAD).vouched


def given_by_its_entry():
    """The entry has just learned the road, and no keeper has its record."""
    town = Town(8, links="none")
    town.run(10)
    entry = entry_of(town, "cat")
    road = next(c for c in map(Town.context, range(20, 256)) if entry not in town.keepers(c))
    mend = town.sever(["cat"], [box for box in town.all_boxes if box != entry])
    town.run(6)
    town.models[entry].publish({road: 0.9})
    asked = town.ask("cat", road)
    assert asked.node == entry != asked.outcome.vouched_by
    mend()
    town.sever(["cat"], list(set(town.all_boxes) - {entry, asked.outcome.vouched_by}))
    return town, entry, road


def test_an_answer_of_an_entry_that_then_dies_still_counts_for_labels():
    town, entry, road = given_by_its_entry()
    town.kill(entry)
    town.said_for(GRACE_S + 2)
    assert town.said_for(5, context=road) == {(None, "expert_lost")}


def test_an_entry_that_no_longer_adds_its_answer_shows_that_it_has_fallen():
    town, entry, road = given_by_its_entry()
    town.models[entry].publish({road: 0})
    town.run(2)
    assert town.says(context=road) == (None, "unknown")


def test_a_question_with_no_hop_for_a_keeper_gets_no_late_repeat():
    town, _, road = town_with_entry()
    town.ask("cat", road)
    town.run(LEASE_S)
    assert town.ask("cat", road, hop_limit=1).outcome.reason == "hop_limit"
