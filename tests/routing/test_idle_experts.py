"""An expert whose radio is idle is waited for, and its earlier answer is the last resort."""

import pytest

from hivewise.lab.citylinks import FOG_S, PAGING_S, PHONE_FIXED_S, Radio
from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Ask, AskReply, Reply
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, keepers, listen, revoke

ROAD = Story.context(7)


def street(seed=1, boxes=1, links="mobile", **others):
    """Ann knows the road best. Bob only asks."""
    story = Story(Peer, seed=seed, links=links)
    story.boxes([f"f{n}" for n in range(boxes)])
    for name, confidence in {"ann": 0.8, **others}.items():
        story.phone(name, {ROAD: confidence}, relay=False)
    story.phone("bob", relay=False)
    story.settle()
    return story


def doze(story, *names):
    """Runs until their radios are idle, and have just missed a paging turn."""
    devices = [story.devices[name] for name in names or ["ann"]]
    sent_s = [story.now]
    for device in devices:
        device.on_packet = lambda _: sent_s.append(story.now)
    story.run_until(lambda: story.now > sent_s[-1] + 10.5, 300)
    for device in devices:
        device.radio = Radio(0.1, paged_at=story.now - 0.01)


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
    said = listen(story)
    asked = ask_idle(story, asker, deadline_ms=3000)
    assert sum(isinstance(one, Ask) and to == "ann" for _, to, one in said) <= 3
    soonest_s = PAGING_S - 0.01 + 2 * (FOG_S + PHONE_FIXED_S)  # its turn, then one trip each way
    assert (asked.node, asked.outcome.age_ms) == ("ann", 0) and soonest_s < asked.wait_s < 1.9
    assert asked.outcome.reason in (None, "catching_up")


@any_seed
@pytest.mark.parametrize(("asker", "boxes"), [("f0", 1), ("bob", 1), ("bob", 8)])
def test_an_answer_that_came_too_late_is_the_next_question_s_last_resort(seed, asker, boxes):
    story = street(seed, boxes)
    if boxes > 1:
        asker = through_a_home(story)
        ask_idle(story, asker)  # the home learns that radios sleep
    first = ask_idle(story, asker)
    assert not first.vouched
    asked = ask_idle(story, asker)
    outcome = asked.outcome
    assert (asked.node, outcome.reason, outcome.vouched_by) == ("ann", "stale", None)
    assert outcome.answer.estimate == story.models["ann"].estimates[ROAD]
    assert 0.3 <= asked.wait_s < 0.4 and "ann" in asked.visits
    since_ms = 1000 * (asked.asked_s + asked.wait_s - first.asked_s)
    assert since_ms - 400 < outcome.age_ms <= since_ms


def test_a_stale_answer_is_not_repeated_and_gives_way_to_a_fresh_one():
    story = street()
    ask_idle(story)
    doze(story)
    asked = story.load(["bob"], [ROAD], rate=10, seconds=2)
    reasons = [one.outcome.reason for one in asked]
    assert reasons[0] == "stale" and reasons[-1] is None
    for one in asked:
        stale = one.outcome.reason == "stale"
        assert one.wait_s >= 0.3 if stale else one.outcome.age_ms <= 1000


def test_no_stale_answer_is_over_three_minutes_old():
    story = street()
    ask_idle(story)
    story.run(140)
    assert 150_000 < ask_idle(story).outcome.age_ms <= 180_000
    story.run(168)
    assert ask_idle(story).outcome.answer is None


@pytest.mark.parametrize(
    "change",
    [
        None,
        lambda story: story.publish("ann", {ROAD: 0}),
        lambda story: story.publish("ann", {ROAD: 0.8}),
        lambda story: story.leave("ann"),
        lambda story: revoke(story, "ann", "f0"),
    ],
    ids=["none", "erased", "another time", "suspended", "revoked"],
)
def test_a_change_ends_stale_answers_within_ten_seconds(change):
    story = street(boxes=4)
    ask_idle(story, "f0")
    assert ask_idle(story, "f0").outcome.reason == "stale"
    story.models["ann"].seconds = 120.0
    if change is not None:
        change(story)
    story.run(0.4)
    story.pause("ann")  # so that it stays as silent as an idle radio
    story.run(9.6)
    assert story.ask("f0", ROAD).node == ("ann" if change is None else None)


def test_paging_is_not_taken_for_death():
    story = street()
    ask_idle(story)
    doze(story)
    hub, said = story.devices["f0"].router, listen(story)
    [expert] = hub.hub.keeper.table.experts.values()
    story.send("bob", ROAD)
    for _ in range(30):
        story.run(0.1)
        assert hub.links.all["ann"].usable and not expert.failing
    assert sum(isinstance(message, Ask) for _, _, message in said) == 2
    assert hub.links.all["ann"].rtt_s < 0.1
    assert story.devices["bob"].router.links.all["f0"].fault < 0.05


def test_a_near_equal_expert_is_asked_at_once():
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
    story.devices["cat"].radio, lost_from = None, story.now + 0.3  # the keeper's last reply
    story.network.drops = lambda *_: story.now > lost_from
    asked = story.ask("bob", ROAD)
    assert (asked.node, asked.outcome.reason) == ("cat", "timeout")
    assert asked.path == ["bob", "f0", "cat"]


def test_where_no_radio_sleeps_a_dead_expert_gives_way_to_its_runner_up():
    story = street(links="city", cat=0.5)
    story.ask("bob", ROAD)
    doze(story)
    story.kill("ann")
    said = listen(story)
    assert story.ask("f0", ROAD).node == "cat" == story.ask("bob", ROAD).node
    assert not any(isinstance(message, Reply) and message.interim for _, _, message in said)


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
        if by == "ann" and isinstance(message, AskReply):
            story.impair("ann", delay_s=0.9)
            story.cut(["f0"], ["ann"])

    story.on_sent = delay_the_reply
    asked = story.ask("f0", ROAD, deadline_ms=5000)
    assert (asked.node, asked.path, asked.outcome.age_ms) == ("ann", ["f0", "ann"], 0)
