"""Slow boxes go on answering, and what phones do about their silence does not keep them down.

`python -m bench.surges` has the figures.
"""

from collections import Counter

from hivewise.lab.sim.story import Story
from hivewise.routing.messages import Ping, Reply, View
from hivewise.routing.peer import Peer
from hivewise.routing.rpc.pressure import STRAINED
from tests.sim.town import SPARE, any_seed, both_ways, keepers, listen, named, shares, town

pytestmark = any_seed

KNOCK_BYTES = 28


def slow_city(seed, boxes, phones):
    story = Story(Peer, seed=seed)
    story.boxes([f"f{n}" for n in range(boxes)], capacity=100)
    story.phone("ann", {SPARE: 0.5}, dialable=False)
    for n in range(phones):
        story.phone(f"p{n}", dialable=False)
    story.settle()
    story.run(16)  # so that the phones have given up their links
    story.set_speed(*named(story, "f"), speed=0.02)
    return story


@both_ways
def test_an_idle_network_never_says_busy_because_its_box_stalled(seed, deposit_s):
    story = town(fog=1, phones=2, seed=seed, relay=False, deposit_s=deposit_s)
    story.phone("ann", {SPARE: 0.5}, relay=False)
    story.settle()
    story.set_speed("f0", speed=1)
    asked = []
    for stall_s in 0.15, 0.3, 0.2, 0.9, 0.5:
        story.pause("f0")
        asked += [story.send("p0", SPARE, deadline_ms=5000) for _ in range(30)]
        story.run(stall_s)
        story.resume("f0")
        story.run(0.05)
    story.run(5)
    assert all(one.vouched for one in asked)


def test_a_phone_with_a_link_is_served_while_a_crowd_wakes_and_calls(seed):
    story = slow_city(seed, boxes=1, phones=250)
    story.ask("p0", SPARE)
    for name in named(story, "p")[1:]:
        story.send(name, SPARE)
    assert shares(story.load(["p0"], [SPARE], 1, 8))["ann"] >= 0.75


def test_a_box_opens_few_sessions_for_second_tries(seed):
    story = slow_city(seed, boxes=2, phones=100)
    story.set_speed("f0", "f1", speed=1)
    for name in named(story, "p"):  # so that each has a ticket for its spare
        story.send(name, SPARE)
        story.run(0.05)
    story.run(50)
    said = listen(story)
    story.impair(*named(story, "p"), delay_s=0.1)  # so that every reply seems overdue
    story.load(named(story, "p"), [SPARE], 50, 1)
    pinging = {by for by, _, one in said if isinstance(one, Ping)}
    answered = {to for _, to, one in said if isinstance(one, Reply) and not one.keeper}
    assert 0 < len(answered) <= 15 < len(pinging)


def test_phones_that_hear_busy_hubs_send_few_pings(seed):
    story = slow_city(seed, boxes=16, phones=10)
    story.set_speed(*named(story, "f"), speed=1)
    sizes = Counter()
    story.network.drops = lambda by, _, payload: by.kind == "phone" and isinstance(payload, tuple)
    story.load(named(story, "p"), [SPARE], 10, 4)  # no resumption gets through
    story.network.on_send = lambda by, _, size: sizes.update([size] * (by.kind == "phone"))
    story.run(10)
    assert 0 < sizes[KNOCK_BYTES] < 10 * 10 * 4


def test_a_road_is_not_called_unknown_because_the_box_that_knows_it_was_busy(seed):
    story = Story(Peer, seed=seed)
    story.boxes([f"f{n}" for n in range(10)], capacity=30)
    for n in range(20):
        story.phone(f"p{n}", dialable=False)
    story.settle()
    for name in keepers(story, SPARE):
        story.publish(name, {SPARE: 0.5})
        story.run(15)
        asked = story.load(named(story, "p"), [SPARE], 200, 1)
        assert "unknown" not in {one.outcome.reason for one in asked}
        story.publish(name, {SPARE: 0})


def test_a_lost_view_from_a_strained_box_costs_no_label(seed):
    story = Story(Peer, seed=seed, links="none")
    story.boxes(["f0"], capacity=100)
    story.phone("ann", {SPARE: 0.5}, relay=False)
    story.phone("p0", relay=False)
    story.phone("p1", relay=False)
    story.settle()
    lost, asked = [], []

    def note(_, to, message):
        if to == "p1" and isinstance(message, View) and not lost:
            assert message.load >= STRAINED
            lost.append(message)
            story.network.at(story.now + 0.01, story.cut(["f0"], ["p1"]))

    for second in range(24):
        story.on_sent = note if second >= 8 else lambda *_: None
        asked.append(story.send("p1", SPARE))
        for _ in range(80):
            story.run(1 / 80)
            story.send("p0", SPARE)
    assert lost and all(one.vouched for one in asked)
