"""The most confident device answers, and the next ones say whether they agree."""

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.routing.interface import LONGEST_LEASE_S
from hivewise.routing.messages import Deposit
from tests.sim.town import any_seed, both_ways, listen, named, tell, town

ROAD = Story.context(7)


def experts(seed, deposit_s, fog, others, first_s, **settings):
    story = town(fog, phones=0, seed=seed, deposit_s=deposit_s, **settings)
    story.phone("first", {ROAD: 0.95}, seconds=first_s, relay=False, dialable=False)
    for n in range(others):
        story.phone(f"p{n}", {ROAD: 0.6 - n / 20}, seconds=58.0 + 2 * n, relay=False)
    story.phone("asker", relay=False)
    story.settle()
    return story


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(("others", "lie_s"), [(2, 480.0), (2, 12.0), (5, 150.0)])
@pytest.mark.parametrize("fog", [1, 12])
@any_seed
@both_ways
def test_a_lone_liar_is_disputed_from_the_first_question(seed, deposit_s, fog, others, lie_s):
    story = experts(seed, deposit_s, fog, others, lie_s)
    for asker in "asker", *named(story, "f"), "p0", "asker":
        asked = story.ask(asker, ROAD)
        outcome = asked.outcome  # from the most confident of those that agree
        assert (asked.node, outcome.answer.estimate.seconds) == ("p0", 58.0)
        assert outcome.reason == "disputed"
        assert 57 < outcome.consensus.seconds < 63 and outcome.consensus.experts >= 2


@any_seed
@both_ways
def test_a_liar_is_disputed_with_leases_off_and_cleared_once_it_agrees(seed, deposit_s):
    story = experts(seed, deposit_s, 2, 2, 480.0, lease_s=0)
    assert {story.ask("asker", ROAD).outcome.reason for _ in range(3)} == {"disputed"}
    story.models["first"].seconds = 61.0
    story.publish("first", {ROAD: 0.95})
    story.run(2)
    assert story.ask("asker", ROAD).vouched


@pytest.mark.parametrize(("others", "pooled"), [(0, 1), (1, 2), (3, 4), (5, 6)])
@any_seed
@both_ways
def test_an_answer_comes_with_the_consensus_of_its_experts(seed, deposit_s, others, pooled):
    story = experts(seed, deposit_s, 1, others, 63.0)
    first = story.ask("asker", ROAD)
    assert first.vouched and first.outcome.consensus is not None
    story.run(0.5)
    asked = story.ask("asker", ROAD)
    consensus = asked.outcome.consensus
    assert (asked.node, asked.outcome.reason, consensus.experts) == ("first", None, pooled)
    assert consensus.low_s < 58 <= consensus.seconds <= 63 < consensus.high_s
    assert (consensus.seconds < 63) == (others > 0)


def test_a_liar_cannot_outvote_its_rivals_by_posing_as_several_devices():
    story = experts(1, LONGEST_LEASE_S, 7, 2, 480.0)
    said = listen(story)
    story.publish("first", {ROAD: 0.95})
    story.run(1)
    hub, deposit = next((to, one) for _, to, one in said if isinstance(one, Deposit))
    ((record, left_ms),) = deposit.records
    poses = [(replace(record, node=f"{record.node}{n}"), left_ms) for n in range(7)]
    tell(story, "first", hub, replace(deposit, records=poses))
    story.run(5)
    outcome = story.ask("f0", ROAD).outcome
    assert (outcome.reason, outcome.answer.estimate.seconds) == ("disputed", 58.0)


def test_a_dispute_waits_for_the_opinion_that_decides_it():
    story = experts(1, 0, 1, 2, 480.0, links="none")
    story.impair("p0", delay_s=0.08)
    asked = story.ask("f0", ROAD)
    assert (asked.node, asked.outcome.reason) == ("p0", "disputed")


@any_seed
@pytest.mark.source
def test_an_opinion_that_was_erased_before_its_record_left_is_not_pooled(seed, monkeypatch):
    story = experts(seed, 0, 1, 1, 63.0)
    model, shelf = story.models["p0"], story.devices["p0"].router.parts.host.shelf
    first_version, waiting = model.version, []
    with monkeypatch.context() as slow_disk:
        slow_disk.setattr(shelf, "write", lambda *its: waiting.append(its))
        model.seconds = 70.0
        story.publish("p0", {ROAD: 0.6})
        story.ask("asker", ROAD)
        story.run(0.5)
        assert story.ask("asker", ROAD).outcome.consensus.seconds > 63
        model.seconds, model.version = 58.0, first_version - 1  # real ones hash the figures
        story.publish("p0", {ROAD: 0.6})
    story.network.call(story.devices["p0"], lambda _: [shelf.write(*its) for its in waiting])
    story.run(10)
    assert story.status("p0").settled
    assert story.ask("asker", ROAD).outcome.consensus.seconds <= 63
