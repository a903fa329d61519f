"""Each way in which 0.3.0 was seen to give a poor answer with no label.

In all of them `ann` offers 0.5 and `best` 0.9, so an unlabelled answer from `ann` is the fault.
"""

import pytest

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.messages import Question, Reply
from hivewise.routing.params import GRACE_S
from hivewise.routing.peer import Peer
from tests.sim.town import (
    any_seed,
    both_ways,
    entry_of,
    links_of,
    listen,
    named,
    road,
    shares,
    town,
    vouched_for,
)

ROAD = Story.context(7)
ROADS = [Story.context(7 + 37 * n % 248) for n in range(8)]
LATER = [Story.context(context >> SLOT_BITS, hour=9) for context in ROADS]
"""For a box to learn. A phone that changes homes is delivered twice, which could hide a loss."""


def cast(seed, fog, best=None, *, deposit_s):
    story = town(fog, phones=0, seed=seed, deposit_s=deposit_s)
    story.phone("ann", dict.fromkeys(ROADS + LATER, 0.5), relay=False)
    story.phone("best", dict.fromkeys(ROADS, best) if best else None, relay=False, dialable=False)
    story.phone("asker", relay=False, dialable=False)
    story.settle()
    return story


def everyone_asks(story, seconds):
    """Hubs ask too, so that no keeper escapes by being out of favour."""
    return story.load(["asker", *named(story, "f")], ROADS, 40, seconds)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(("fog", "pause_s"), [(20, 3.5), (5, 9)])
@any_seed
@both_ways
def test_a_keeper_pauses_while_an_expert_publishes(seed, fog, pause_s, deposit_s):
    story = cast(seed, fog, deposit_s=deposit_s)
    hours = [Story.context(ROAD >> SLOT_BITS, hour) for hour in range(9, 13)]
    story.publish("ann", dict.fromkeys(hours, 0.5))
    keeper = story.ask("asker", ROAD).outcome.vouched_by
    story.pause(keeper)
    everyone_asks(story, pause_s - 1.1)
    story.publish("best", {ROAD: 0.9})
    boxes = [name for name in named(story, "f") if name != keeper][:4]
    for box, context in zip(boxes, hours, strict=True):
        story.publish(box, {context: 0.9})
    story.run(0.7)
    story.resume(keeper)
    story.run(GRACE_S - 0.7)
    asked = story.load(["asker", keeper], [ROAD, *hours], 20, 20)
    assert vouched_for(asked) == {"best", *boxes} and shares(asked)["ann"] == 0


@any_seed
@both_ways
def test_an_expert_withdraws_and_offers_again_around_one_ask(seed, deposit_s):
    story = cast(seed, fog=3, best=0.9, deposit_s=deposit_s)
    keeper = story.ask("asker", ROAD).outcome.vouched_by
    story.run(2)
    mend = story.cut(["best"], [keeper])
    story.publish("best", {ROAD: 0})
    story.send(keeper, ROAD)
    story.run(0.05)
    story.publish("best", {ROAD: 0.9})
    mend()
    for wait_s in GRACE_S, 263:
        story.run(wait_s)
        asked = story.load(["asker", keeper], [ROAD], 5, 2)
        assert vouched_for(asked) == {"best"} and shares(asked)["ann"] == 0


@any_seed
def test_an_expert_that_once_had_no_answer_keeps_its_offer(seed):
    story = cast(seed, fog=3, best=0.9, deposit_s=0)
    estimate = story.models["best"].estimates.pop(ROAD)
    assert shares(story.load(named(story, "f"), [ROAD], 10, 2))["ann"] == 1
    story.models["best"].estimates[ROAD] = estimate
    story.publish("best", {ROAD: 0.9})
    story.run(2)
    assert shares(story.load(named(story, "f"), [ROAD], 10, 2))["best"] == 1


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize(("fog", "reached"), [(4, 3), (4, 2), (4, 1), (12, 1)])
@any_seed
@both_ways
def test_an_expert_reaches_only_some_hubs(seed, fog, reached, deposit_s):
    story = cast(seed, fog, deposit_s=deposit_s)
    story.sever(["best"], story.random.sample(named(story, "f"), fog - reached))
    story.publish("best", dict.fromkeys(ROADS, 0.9))
    story.run(GRACE_S)
    assert vouched_for(everyone_asks(story, 5)) <= {"best"}
    assert shares(everyone_asks(story, 5))["best"] >= 0.98


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("cut_from", [["near"], ["near", "best"], ["best"]], ids=" and ".join)
@any_seed
@both_ways
def test_two_hubs_cannot_reach_each_other_and_the_asker_reaches_both(seed, cut_from, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.fog("far", dict.fromkeys(ROADS, 0.5))
    story.run(0.5)
    story.fog("near")
    story.phone("best", dialable=False, relay=False)
    story.phone("asker", dialable=False, relay=False)
    story.settle()
    story.sever(["far"], cut_from)
    story.run(2)
    story.publish("best" if "best" in cut_from else "near", dict.fromkeys(ROADS, 0.9))
    asked = story.load(["asker"], ROADS, 1, 320)[round(GRACE_S) :]
    assert "far" not in vouched_for(asked)
    assert shares(asked)["best" if "best" in cut_from else "near"] >= 0.95


def one_box(seed, expert="phone", *, deposit_s):
    story = Story(Peer, seed=seed, deposit_s=deposit_s)
    story.fog("ann", {ROAD: 0.5})
    story.add("best", expert, {ROAD: 0.9} if expert == "phone" else {}, dialable=expert == "fog")
    story.phone("asker", dialable=False, start=False)
    return story


@pytest.mark.parametrize("cut", [True, False], ids=["expert cut off", "expert asleep"])
@any_seed
@both_ways
def test_a_wiped_seed_does_not_take_its_network_for_new(seed, cut, deposit_s):
    story = one_box(seed, deposit_s=deposit_s)
    story.settle()
    if cut:
        story.partition("best")
    story.run(3)
    story.wipe("ann")
    story.publish("ann", {ROAD: 0.5})
    story.run(1)
    story.start("asker")
    asked = story.load(["asker", "ann"], [ROAD], 5, 115)
    assert shares(asked)["ann" if cut else "best"] and "ann" not in vouched_for(asked)


@pytest.mark.sweep(quick_every=5)
@pytest.mark.parametrize("again", [None, Story.start, Story.wipe], ids=["stays", "restart", "wipe"])
@pytest.mark.parametrize("expert", ["fog", "phone"], ids=["a hub on its side", "no hub"])
@any_seed
@both_ways
def test_an_asker_was_with_an_expert_in_the_first_of_two_overlapping_cuts(
    seed, expert, again, deposit_s
):
    story = one_box(seed, expert, deposit_s=deposit_s)
    story.publish("best", {ROAD: 0})
    story.start("asker")
    story.settle()
    heal = story.partition("best", "asker")
    story.publish("best", {ROAD: 0.9})
    story.load(["asker"], [ROAD], 1, 18)
    story.partition("best")
    story.run(1)
    heal()
    story.run(1)
    if again:
        again(story, "asker")
    asked = story.load(["asker"], [ROAD], 2, 115)
    assert shares(asked)["ann"] > 0.9 and not vouched_for(asked)


@pytest.mark.parametrize(("frozen_s", "with_entry"), [(3, False), (6, False), (6, True), (8, True)])
@pytest.mark.parametrize("seed", [1, 2, 3])  # not every draw of the machine puts a delivery at risk
@both_ways
@pytest.mark.long
def test_an_offer_rises_while_a_machine_of_several_nodes_is_frozen(
    seed, frozen_s, with_entry, deposit_s
):
    """The machine holds three hubs of sixteen, and perhaps the expert's entry too."""
    story = cast(seed, fog=16, best=0.5, deposit_s=deposit_s)
    entry = entry_of(story, "best")
    machine = story.random.sample([name for name in named(story, "f") if name != entry], 3)
    machine += [entry] * with_entry
    story.pause(*machine)
    before_s = story.random.uniform(2, frozen_s - 0.5)
    everyone_asks(story, before_s)
    story.publish("best", dict.fromkeys(ROADS, 0.9))
    story.publish(min(set(named(story, "f")) - set(machine)), dict.fromkeys(LATER, 0.9))
    story.run(frozen_s - before_s - 0.4)
    story.resume(*machine)
    story.run(GRACE_S - (frozen_s - before_s - 0.4))
    asked = story.load(["asker", *machine], ROADS + LATER, 40, 10)
    assert {one.outcome.answer.estimate.confidence for one in asked if one.vouched} == {0.9}


@any_seed
@both_ways
def test_an_offer_rises_when_its_entry_is_heard_but_does_not_hear(seed, deposit_s):
    story = cast(seed, fog=12, best=0.5, deposit_s=deposit_s)
    entry = entry_of(story, "best")
    link = links_of(story, entry)["best"]
    story.cut(["best"], [entry])
    story.publish("best", dict.fromkeys(ROADS, 0.9))
    for _ in range(int(GRACE_S * 10)):  # as when it warns of one silent hub after another
        story.network.call(story.devices[entry], lambda _: link.keep_alive())
        story.run(0.1)
    asked = story.load(["asker"], ROADS, 20, 2)
    assert {one.outcome.answer.estimate.confidence for one in asked if one.vouched} == {0.9}


@any_seed
@both_ways
@pytest.mark.long
def test_phones_that_reach_both_halves_of_the_hubs_are_answered_from_both(seed, deposit_s):
    story = town(fog=8, phones=8, seed=seed, relay=False, deposit_s=deposit_s)
    boxes, phones = named(story, "f"), named(story, "p")
    for box, context in zip(boxes, ROADS, strict=True):
        story.publish(box, dict.fromkeys(ROADS, 0.4) | {context: 0.9})
    story.sever(boxes[:5], boxes[5:])
    story.load(phones, ROADS, 10, 15)
    asked = story.load(phones, ROADS, 20, 10)
    answers = [one.outcome.answer for one in asked if one.node]
    assert sum(answer.estimate.confidence == 0.9 for answer in answers) >= 0.97 * len(asked)
    asked = story.load(boxes, [road(phone) for phone in phones], 20, 10)
    assert shares(asked)[None] <= 0.02
    for phone, context in zip(phones, LATER, strict=True):
        story.publish(phone, {context: 0.9})
    story.run(2)
    assert shares(story.load(boxes, LATER, 20, 10))[None] <= 0.02


def wrongly_split(seed):
    """Each phone has stale word that its homes are apart."""
    story = town(fog=12, phones=24, seed=seed, relay=False, lease_s=0, deposit_s=0)
    boxes, phones = named(story, "f"), named(story, "p")
    for phone in phones:
        story.publish(phone, {context: story.random.uniform(0.5, 0.9) for context in ROADS})
    story.load(phones, ROADS, 50, 5)

    def mislead():
        for phone in phones:
            views = [home.view for home in story.devices[phone].router.role.homes.usable()]
            for view in filter(None, views):
                view.absent = [other.seat for other in views if other and other is not view]
        story.network.at(story.now + 0.1, mislead)

    mislead()
    return story, boxes, phones


@any_seed
@pytest.mark.long
def test_a_question_to_both_halves_visits_no_hub_twice_though_hubs_are_silent(seed):
    """Keepers ask their experts, but their replies to other hubs are lost."""
    story, boxes, phones = wrongly_split(seed)
    story.load(phones, ROADS, 50, 1)
    said = listen(story)

    def drops(sender, receiver, *_):
        judged = any(isinstance(one, Reply) and one.keeper for _, _, one in said)
        said.clear()
        return judged and sender.name in boxes and receiver.name in boxes

    story.network.drops = drops
    asked = story.load(phones, ROADS, 400, 2)  # a second visit would raise
    assert sum(one.wait_s > 0.3 for one in asked) > 5


@any_seed
@pytest.mark.parametrize("rate", [200, 600])
@pytest.mark.long
def test_a_question_to_both_halves_visits_no_hub_twice_when_they_have_just_rejoined(seed, rate):
    story, boxes, phones = wrongly_split(seed)
    roads = [road(phone) for phone in phones]
    said = listen(story)
    asked = story.load(phones, ROADS + roads, rate, 5)  # a second visit would raise
    tries = [one.attempt for _, _, one in said if isinstance(one, Question)]
    assert any(attempt and attempt.number for attempt in tries)
    assert max(len(set(one.visits) & set(boxes)) for one in asked) > 3
