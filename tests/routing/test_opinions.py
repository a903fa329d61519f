"""The most confident device answers, and the next ones say whether they agree."""

import pytest
from hivewise.routing.hub.keeper.offers import EXPERTS

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Ask, Summary
from tests.sim.town import any_seed, keepers, named, tell, town

ROAD = Story.context(7)


def experts(seed, fog, others, first_s, **settings):
    story = town(fog, phones=0, seed=seed, **settings)
    story.phone("first", {ROAD: 0.95}, seconds=first_s, relay=False, dialable=False)
    for n in range(others):
        story.phone(f"p{n}", {ROAD: 0.6 - n / 20}, seconds=58.0 + 2 * n, relay=False)
    story.phone("asker", relay=False)
    story.settle()
    return story


@pytest.mark.parametrize(("others", "lie_s"), [(2, 480.0), (2, 12.0), (5, 150.0)])
@pytest.mark.parametrize("fog", [1, 12])
@any_seed
def test_a_lone_liar_is_disputed_from_the_first_question(seed, fog, others, lie_s):
    story = experts(seed, fog, others, lie_s)
    for asker in "asker", *named(story, "f"), "p0", "asker":
        asked = story.ask(asker, ROAD)
        outcome = asked.outcome  # from the most confident of those that agree
        assert (asked.node, outcome.answer.estimate.seconds) == ("p0", 58.0)
        assert outcome.reason == "disputed"
        assert 57 < outcome.consensus.seconds < 63 and outcome.consensus.experts >= 2


@any_seed
def test_a_liar_is_disputed_with_leases_off_and_cleared_once_it_agrees(seed):
    story = experts(seed, 2, 2, 480.0, lease_s=0)
    assert {story.ask("asker", ROAD).outcome.reason for _ in range(3)} == {"disputed"}
    story.models["first"].seconds = 61.0
    story.publish("first", {ROAD: 0.95})
    story.run(2)
    assert story.ask("asker", ROAD).vouched


@pytest.mark.parametrize(("others", "pooled"), [(0, 1), (1, 2), (3, 4), (5, 4)])
@any_seed
def test_an_answer_comes_with_the_consensus_of_up_to_four(seed, others, pooled):
    story = experts(seed, 1, others, 63.0)
    first = story.ask("asker", ROAD)
    assert first.vouched and first.outcome.consensus is not None
    story.run(0.5)
    asked = story.ask("asker", ROAD)
    consensus = asked.outcome.consensus
    assert (asked.node, asked.outcome.reason, consensus.experts) == ("first", None, pooled)
    assert consensus.low_s < 58 <= consensus.seconds <= 63 < consensus.high_s
    assert (consensus.seconds < 63) == (others > 0)


def test_a_liar_cannot_hold_its_rivals_back_by_posing_as_several_runs_of_itself():
    story = town(fog=EXPERTS + 1, phones=0)
    liar = story.phone("liar", {ROAD: 0.95}, seconds=480.0, relay=False)
    story.settle()
    zones = [(zone, 1, offers) for zone, offers in liar.router.summary.offers.items()]
    liar.router.homes.stop()  # so that it keeps every link

    def answer_for_any_run(by, to, message):
        if to == "liar" and isinstance(message, Ask):
            message.run = liar.router.summary.incarnation

    story.on_sent = answer_for_any_run
    for hub in named(story, "f"):
        address = story.devices[hub].address
        if hub not in liar.router.links.all:
            story.network.call(liar, lambda router, to=address: router.links.dial(to))
            story.run(1)
        tell(story, "liar", hub, Summary(int(hub[1:]), 1, [hub], zones))
    for _ in range(3):  # hubs drop a phone that sends no keep-alives
        story.run(15)
        story.network.call(liar, lambda router: [one.probe() for one in router.links.all.values()])
    assert (
        len(story.devices[keepers(story, ROAD)[0]].router.hub.keeper.table.rows[ROAD].entries)
        > EXPERTS
    )
    for name in "ann", "bob":
        story.phone(name, {ROAD: 0.6}, relay=False)
    story.run(5)
    assert story.ask("f0", ROAD).outcome.reason == "disputed"
