"""Each way in which 0.3.0 was seen to give a poor answer with no label.

In all of them `ann` offers 0.5 and `best` 0.9, so an unlabelled answer from `ann` is the fault.
"""

from itertools import combinations

import pytest
from msgspec.structs import replace

from hivewise.lab.sim.story import Story
from hivewise.model.context import SLOT_BITS
from hivewise.routing.greetings import Query, Reply, pack_seats, unpack_seats
from hivewise.routing.hub.relay import Serving
from hivewise.routing.params import CUT_OFF_MEMORY_S, GRACE_S
from hivewise.routing.peer import Peer
from hivewise.routing.phone.asking import Question
from tests.sim.town import agent_of, any_seed, listen, named, road, shares, town, vouched_for

ROAD = Story.context(7)
ROADS = [Story.context(7 + 37 * n % 248) for n in range(8)]
LATER = [Story.context(context >> SLOT_BITS, hour=9) for context in ROADS]
"""For a box to learn. A phone that changes homes is delivered twice, which could hide a loss."""


def cast(seed, fog, best=None):
    story = town(fog, phones=0, seed=seed)
    story.phone("ann", dict.fromkeys(ROADS + LATER, 0.5), relay=False)
    story.phone("best", dict.fromkeys(ROADS, best) if best else None, relay=False, dialable=False)
    story.phone("asker", relay=False, dialable=False)
    story.settle()
    return story


def everyone_asks(story, seconds):
    """Hubs ask too, so that no keeper escapes by being out of favour."""
    return story.load(["asker", *named(story, "f")], ROADS, 40, seconds)


@pytest.mark.parametrize(("fog", "pause_s"), [(20, 3.5), (5, 9)])
@any_seed
def test_a_keeper_pauses_while_an_expert_publishes(seed, fog, pause_s):
    story = cast(seed, fog)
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
def test_an_expert_withdraws_and_offers_again_around_one_ask(seed):
    story = cast(seed, fog=3, best=0.9)
    keeper = story.ask("asker", ROAD).outcome.vouched_by
    story.run(2)
    mend = story.cut(["best"], [keeper])
    story.publish("best", {ROAD: 0})
    story.send(keeper, ROAD)
    story.run(0.05)
    story.publish("best", {ROAD: 0.9})
    mend()
    for wait_s in GRACE_S, CUT_OFF_MEMORY_S:
        story.run(wait_s)
        asked = story.load(["asker", keeper], [ROAD], 5, 2)
        assert vouched_for(asked) == {"best"} and shares(asked)["ann"] == 0


@any_seed
def test_an_expert_that_once_had_no_answer_keeps_its_offer(seed):
    story = cast(seed, fog=3, best=0.9)
    estimate = story.models["best"].estimates.pop(ROAD)
    assert shares(story.load(named(story, "f"), [ROAD], 10, 2))["ann"] == 1
    story.models["best"].estimates[ROAD] = estimate
    story.publish("best", {ROAD: 0.9})
    story.run(2)
    assert shares(story.load(named(story, "f"), [ROAD], 10, 2))["best"] == 1


@pytest.mark.parametrize(("fog", "reached"), [(4, 3), (4, 2), (4, 1), (12, 1)])
@any_seed
def test_an_expert_reaches_only_some_hubs(seed, fog, reached):
    story = cast(seed, fog)
    story.sever(["best"], story.random.sample(named(story, "f"), fog - reached))
    story.publish("best", dict.fromkeys(ROADS, 0.9))
    story.run(GRACE_S)
    assert vouched_for(everyone_asks(story, 5)) <= {"best"}
    assert shares(everyone_asks(story, 5))["best"] >= 0.98


@pytest.mark.parametrize("cut_from", [["near"], ["near", "best"], ["best"]], ids=" and ".join)
@any_seed
def test_two_hubs_cannot_reach_each_other_and_the_asker_reaches_both(seed, cut_from):
    story = Story(Peer, seed=seed)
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


def one_box(seed, expert="phone"):
    story = Story(Peer, seed=seed)
    story.fog("ann", {ROAD: 0.5})
    story.add("best", expert, {ROAD: 0.9} if expert == "phone" else {}, dialable=expert == "fog")
    story.phone("asker", dialable=False, start=False)
    return story


@pytest.mark.parametrize("cut", [True, False], ids=["expert cut off", "expert asleep"])
@any_seed
def test_a_wiped_seed_does_not_take_its_network_for_new(seed, cut):
    story = one_box(seed)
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


@pytest.mark.parametrize("again", [None, Story.start, Story.wipe], ids=["stays", "restart", "wipe"])
@pytest.mark.parametrize("expert", ["fog", "phone"], ids=["a hub on its side", "no hub"])
@any_seed
def test_an_asker_was_with_an_expert_in_the_first_of_two_overlapping_cuts(seed, expert, again):
    story = one_box(seed, expert)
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


@pytest.mark.sweep(quick_every=3)
@pytest.mark.parametrize(("frozen_s", "with_agent"), [(3, False), (6, False), (6, True), (8, True)])
@pytest.mark.parametrize("seed", [1, 2, 3])  # not every draw of the machine puts a delivery at risk
def test_an_offer_rises_while_a_machine_of_several_nodes_is_frozen(seed, frozen_s, with_agent):
    """The machine holds three hubs of sixteen, and perhaps the expert's agent too."""
    story = cast(seed, fog=16, best=0.5)
    agent = agent_of(story, "best")
    machine = story.random.sample([name for name in named(story, "f") if name != agent], 3)
    machine += [agent] * with_agent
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
def test_an_offer_rises_when_its_agent_is_heard_but_does_not_hear(seed):
    story = cast(seed, fog=12, best=0.5)
    agent = agent_of(story, "best")
    link = story.devices[agent].router.links.all["best"]
    story.cut(["best"], [agent])
    story.publish("best", dict.fromkeys(ROADS, 0.9))
    for _ in range(int(GRACE_S * 10)):  # as when it warns of one silent hub after another
        story.network.call(story.devices[agent], lambda _: link.keep_alive())
        story.run(0.1)
    asked = story.load(["asker"], ROADS, 20, 2)
    assert {one.outcome.answer.estimate.confidence for one in asked if one.vouched} == {0.9}


@any_seed
def test_phones_that_reach_both_halves_of_the_hubs_are_answered_from_both(seed):
    story = town(fog=8, phones=8, seed=seed, relay=False)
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
    story = town(fog=12, phones=24, seed=seed, relay=False, lease_s=0)
    boxes, phones = named(story, "f"), named(story, "p")
    for phone in phones:
        story.publish(phone, {context: story.random.uniform(0.5, 0.9) for context in ROADS})
    story.load(phones, ROADS, 50, 5)
    for phone in phones:
        homes = [home for home in story.devices[phone].router.homes.all if home.link.member]
        for home in homes:
            apart = sum(1 << other.link.member.seat for other in homes if other is not home)
            home.see(replace(home.view, absent=pack_seats(apart)))
    return story, boxes, phones


@pytest.mark.source
@any_seed
@pytest.mark.long
def test_a_question_goes_to_no_other_half_after_a_hub_was_silent(seed, monkeypatch):
    """Keepers ask their experts, but their replies to other hubs are lost."""
    story, boxes, phones = wrongly_split(seed)
    story.load(phones, ROADS, 50, 1)
    monkeypatch.setattr(Serving, "on_reply", lambda *_: None)
    spare_ms = Question._spare_ms  # as after a slow spell, so that the first home gives up early
    monkeypatch.setattr(Question, "_spare_ms", lambda q, way: spare_ms(q, way) * 2 // 3)
    said = listen(story)
    asked = story.load(phones, ROADS, 400, 2)  # a second visit would raise
    assert sum(one.outcome.reason == "timeout" for one in asked) > 5
    doubtful = set()
    for by, to, message in said:
        if isinstance(message, Reply) and message.silent and to in phones:
            doubtful.add((to, message.id, by))
        elif isinstance(message, Query) and by in phones:
            assert all((by, message.id, hub) not in doubtful for hub in boxes if hub != to)
    assert doubtful


@any_seed
@pytest.mark.parametrize("rate", [200, 600])
@pytest.mark.long
def test_a_question_to_both_halves_visits_no_hub_twice_when_they_have_just_rejoined(seed, rate):
    story, boxes, phones = wrongly_split(seed)
    roads = [road(phone) for phone in phones]
    said = listen(story)
    asked = story.load(phones, ROADS + roads, rate, 5)  # a second visit would raise
    listed, allowed = story.devices["f0"].router.hub.mesh.directory.seating.listed, {}
    refused = {(one.id, by) for by, _, one in said if isinstance(one, Reply) and not one.reached}
    for by, to, query in said:  # a try that went no further has used no other hub
        if isinstance(query, Query) and by in phones and (query.id, to) not in refused:
            allowed.setdefault(query.id, {})[to] = listed & ~unpack_seats(query.avoid)
    pairs = [pair for tries in allowed.values() for pair in combinations(tries.values(), 2)]
    assert pairs and not any(one & other for one, other in pairs)
    assert max(len(set(one.visits) & set(boxes)) for one in asked) > 3
