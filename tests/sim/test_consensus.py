"""Second opinions follow what their devices publish, and the first figure is the right one."""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.pki.identity import key_mark
from hivewise.routing.params import GRACE_S, LEASE_S
from tests.sim.town import SPARE, any_seed, both_ways, named, revoke, town

pytestmark = [any_seed, both_ways]
LATER = Story.context(SPARE >> SLOT_BITS, hour=9)


def riders(seed, deposit_s, **known):
    """Each rider is given as its confidence and its time for the road."""
    story = town(fog=6, phones=0, seed=seed, deposit_s=deposit_s)
    for name, (confidence, seconds) in known.items():
        story.phone(name, {SPARE: confidence}, seconds=seconds, dialable=False)
    story.phone("asker", dialable=False)
    story.settle()
    return story


def everyone_asks(story, seconds=2, context=SPARE):
    asked = story.load(["asker", *named(story, "f")], [context], 20, seconds)
    return [one.outcome for one in asked]


def test_a_change_of_time_at_the_same_confidence_reaches_the_consensus(seed, deposit_s):
    known = {"ann": (0.9, 60), "bob": (0.8, 60), "cy": (0.7, 60)}
    story = riders(seed, deposit_s, **known)
    assert everyone_asks(story)[-1].consensus.experts == 3
    for name, (confidence, _) in known.items():
        story.models[name].seconds = 120
        story.publish(name, {SPARE: confidence})
    everyone_asks(story, 2 * LEASE_S)
    for reply in everyone_asks(story):
        assert reply.reason is None and reply.answer.estimate.seconds == 120
        assert reply.consensus.seconds == pytest.approx(120, rel=0.01)


def test_the_consensus_follows_runners_up_that_change_alone(seed, deposit_s):
    story = riders(seed, deposit_s, ann=(0.9, 60), bob=(0.8, 60), cy=(0.7, 60))
    everyone_asks(story)
    for name, confidence in ("bob", 0.8), ("cy", 0.7):
        story.models[name].seconds = 70
        story.publish(name, {SPARE: confidence})
    everyone_asks(story, 2 * LEASE_S)
    for reply in everyone_asks(story):
        assert reply.answer.estimate.seconds == 60 and reply.consensus.seconds > 63


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("context", [SPARE, LATER], ids=["answer", "nearby"])
@pytest.mark.parametrize("how", ["erased", "suspended", "revoked"])
def test_a_device_that_has_gone_stops_voting(seed, deposit_s, how, context):
    story = riders(seed, deposit_s, ann=(0.9, 60), bob=(0.8, 180))

    def disputed():
        replies = everyone_asks(story, 2, context)
        assert all(reply.answer or reply.nearby for reply in replies)
        return {reply.reason == "disputed" or reply.nearby_disputed for reply in replies}

    everyone_asks(story, 2, context)
    assert disputed() == {True}
    if how == "erased":
        story.publish("bob", {SPARE: 0})
    elif how == "suspended":
        story.publish("bob", {SPARE: 0})  # as a node does before it leaves
        story.run_until(lambda: story.status("bob").shared_s is None, 1)
        story.leave("bob")
    else:
        revoke(story, "bob", at="f0")
        box, mark = story.devices["f0"], f" {key_mark(story.devices['bob'].alias_key):x}"
        story.network.call(box, lambda _: box.wire.revocations.revoke(mark, False))
    everyone_asks(story, GRACE_S - 0.4, context)
    assert disputed() == {False}
    assert {reply.consensus.experts for reply in everyone_asks(story)} == {1}


def outvoted(seed, deposit_s):
    return riders(seed, deposit_s, bike=(0.9, 100), ann=(0.7, 45), bob=(0.6, 46), cy=(0.5, 44))


def test_an_outvoted_expert_gives_way_to_the_most_confident_of_those_that_agree(seed, deposit_s):
    replies = everyone_asks(outvoted(seed, deposit_s), 6)
    assert {(one.answer.estimate.seconds, one.reason) for one in replies} == {(45, "disputed")}


def test_an_outvoted_expert_is_given_the_others_figure_too(seed, deposit_s):
    story = outvoted(seed, deposit_s)
    replies = [one.outcome for one in story.load(["bike"], [SPARE], 5, 3)]
    assert {(one.answer.estimate.seconds, one.reason) for one in replies} == {(45, "disputed")}


def test_an_outvoted_time_is_not_handed_out_for_the_next_hour(seed, deposit_s):
    replies = everyone_asks(outvoted(seed, deposit_s), 4, LATER)
    assert all(reply.answer is None and reply.nearby_disputed for reply in replies)
    assert {reply.nearby[1].estimate.seconds for reply in replies} == {45}
