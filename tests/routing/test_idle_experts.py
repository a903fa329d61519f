"""A live expert keeps its radio awake. If that dozes all the same, it is labelled or waited for."""

import pytest

from hivewise.lab.citylinks import FOG_S, PAGING_S, PHONE_FIXED_S, Radio
from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Reply
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, keepers, links_of, revoke

ROAD = Story.context(7)


def street(seed=1, boxes=1, links="mobile", **others):
    """Ann knows the road best. Bob only asks."""
    story = Story(Peer, seed=seed, links=links, deposit_s=0)
    story.boxes([f"f{n}" for n in range(boxes)])
    for name, confidence in {"ann": 0.8, **others}.items():
        story.phone(name, {ROAD: confidence}, relay=False)
    story.phone("bob", relay=False)
    story.settle()
    return story


def doze(story, *names):
    """A carrier idles their radios early, and they have just missed a turn."""
    story.run(11)
    for name in names or ["ann"]:
        story.network.call(story.devices[name], lambda router: router.notify("network_changed"))
    story.run(1)  # so no check-in is due
    for name in names or ["ann"]:
        story.devices[name].radio = Radio(0.1, paged_at=story.now - 0.01)


def ask_idle(story, asker="bob", **more):
    doze(story)
    asked = story.ask(asker, ROAD, **more)
    story.run(2)
    return asked


def through_a_home(story):
    """Makes sure that no keeper of the road has a link to Ann."""
    kept = keepers(story, ROAD)
    story.kill("ann")
    story.sever(["ann"], kept)
    story.devices["ann"].settings.seeds[:] = [
        device.address for name, device in story.devices.items() if name[0] == "f"
    ]
    story.start("ann")
    story.run(150)
    assert not set(kept) & set(story.status("ann").neighbours)
    return kept[0]


@any_seed
@pytest.mark.parametrize("boxes", [1, 8])
def test_a_long_deadline_outwaits_an_idle_radio(seed, boxes):
    story = street(seed, boxes)
    asker = through_a_home(story) if boxes > 1 else "bob"
    asked = ask_idle(story, asker, deadline_ms=3000)
    soonest_s = PAGING_S - 0.01 + 2 * (FOG_S + PHONE_FIXED_S)  # its turn, then one trip each way
    assert (asked.node, asked.outcome.age_ms) == ("ann", 0) and soonest_s < asked.wait_s < 1.9
    assert asked.outcome.reason in (None, "catching_up")


@pytest.mark.sweep(quick_every=3)
@any_seed
@pytest.mark.parametrize(("asker", "boxes"), [("f0", 1), ("bob", 1), ("bob", 8)])
def test_an_idle_live_expert_on_a_mobile_link_answers_in_time(seed, asker, boxes):
    story = street(seed, boxes)
    asker = through_a_home(story) if boxes > 1 else asker
    for idle_s in 11, 25, 140, 168:
        story.run(idle_s)
        asked = story.ask(asker, ROAD)
        assert (asked.node, asked.vouched, asked.outcome.age_ms) == ("ann", True, 0)


def test_an_old_answer_is_not_repeated_while_a_radio_wakes():
    story = street()
    story.ask("bob", ROAD)
    doze(story)
    asked = story.load(["bob"], [ROAD], rate=10, seconds=3)
    assert not asked[0].vouched and asked[-1].vouched
    assert all(one.outcome.age_ms <= 1000 for one in asked)


@pytest.mark.parametrize(
    "change",
    [
        lambda story: story.publish("ann", {ROAD: 0}),
        lambda story: story.publish("ann", {ROAD: 0.8}),
        lambda story: story.leave("ann"),
        lambda story: revoke(story, "ann", "f0"),
    ],
    ids=["erased", "another time", "suspended", "revoked"],
)
def test_a_change_ends_earlier_answers_within_ten_seconds(change):
    story = street(boxes=4)
    assert story.ask("f0", ROAD).node == "ann"
    story.models["ann"].seconds = 120.0
    change(story)
    story.run(0.4)
    story.pause("ann")  # so that it stays as silent as an idle radio
    story.run(9.6)
    assert story.ask("f0", ROAD).node is None


def test_paging_is_not_taken_for_death():
    story = street()
    ask_idle(story)
    doze(story)
    story.send("bob", ROAD)
    story.run(3)
    assert story.ask("bob", ROAD).vouched and links_of(story, "f0")["ann"].rtt_s < 0.1
    assert links_of(story, "bob")["f0"].fault < 0.05


def test_a_near_equal_expert_stands_in_for_one_that_dozes():
    story = street(cat=0.75, dan=0.5)
    doze(story, "ann", "cat", "dan")
    story.ask("f0", ROAD)
    story.run(2)
    doze(story, "ann", "cat", "dan")
    story.devices["cat"].radio = None
    asked = story.ask("f0", ROAD)
    assert asked.node == "cat" and asked.vouched and asked.wait_s < 0.09


def test_a_runner_up_that_is_the_fallback_is_on_the_path():
    story = street(cat=0.5)
    ask_idle(story)
    story.run(180)
    doze(story)
    asked = story.ask("bob", ROAD)
    assert (asked.node, asked.outcome.reason) == ("cat", "timeout")
    assert asked.path == ["bob", "f0", "cat"]


def test_where_no_radio_sleeps_a_dead_expert_gives_way_to_its_runner_up():
    story = street(links="city", cat=0.5)
    story.ask("bob", ROAD)
    doze(story)
    story.kill("ann")
    assert story.ask("f0", ROAD).node == "cat" == story.ask("bob", ROAD).node


def outvoted_street():
    story = street(cat=0.5, dan=0.45)
    story.models["ann"].seconds = 400.0
    story.publish("ann", {ROAD: 0.8})
    story.run(2)
    assert story.ask("f0", ROAD, deadline_ms=5000).node == "cat"
    return story


@pytest.mark.parametrize("awake", [None, "ann"])
def test_an_outvoted_figure_is_never_given_because_time_ran_out(awake):
    story = outvoted_street()
    for _ in range(2):
        doze(story, "ann", "cat", "dan")
        if awake:
            story.devices[awake].radio = None
        asked = story.ask("bob", ROAD)
        assert asked.node != "ann" and asked.outcome.reason is not None
        story.run(2)


def test_opinions_in_hand_take_the_place_of_those_that_idle_radios_owe():
    story = street(cat=0.6, dan=0.55, eve=0.5, fay=0.45, gil=0.4)
    story.models["ann"].seconds = 400.0
    story.publish("ann", {ROAD: 0.8})
    story.ask("f0", ROAD, deadline_ms=5000)
    for name in "cat", "dan", "eve":  # the next two are asked in their place
        story.publish(name, {ROAD: 0})
    story.run(2)
    assert story.ask("f0", ROAD, deadline_ms=5000).node == "fay"
    for name, confidence in ("cat", 0.6), ("dan", 0.55), ("eve", 0.5):
        story.publish(name, {ROAD: confidence})
    doze(story, "cat", "dan", "eve")
    for name in "ann", "fay":
        story.devices[name].radio = None
    asked = story.ask("f0", ROAD)
    assert (asked.node, asked.outcome.reason) == ("fay", "disputed")


def test_a_reply_to_an_ask_that_was_given_up_is_no_repeat_for_its_own_question():
    story = street(links="city", cat=0.5)
    story.run(60)
    doze(story, "cat")
    story.pause("cat")
    story.ask("ann", Story.context(9))

    def delay_the_reply(by, _, message):
        if by == "ann" and isinstance(message, Reply):
            story.impair("ann", delay_s=0.9)
            story.cut(["f0"], ["ann"])

    story.on_sent = delay_the_reply
    asked = story.ask("f0", ROAD, deadline_ms=5000)
    assert (asked.node, asked.path, asked.outcome.age_ms) == ("ann", ["f0", "ann"], 0)
