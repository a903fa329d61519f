"""What a revocation, a list or an edition costs a box does not grow with the number of boxes."""

from collections import Counter
from math import ceil, sqrt

import pytest

from hivewise.lab.sim.story import Story, grid_city
from hivewise.model.revising import revise
from hivewise.routing.greetings import Hello, Members, Revoked, Sync
from hivewise.routing.hub.messages import PROTOCOL
from hivewise.routing.peer import Peer
from tests.sim.town import links_of, listen


def boxes(count, router=Peer, seed=1):
    """With two zones to a box, as in the target city."""
    story = Story(router, seed=seed, city=grid_city(2 * ceil(sqrt(2 * count))))
    story.boxes([f"f{n}" for n in range(count)])
    story.settle(120)
    story.run(20)
    return story


def revoke(story, mark, at="f0"):
    device = story.devices[at]
    story.network.call(device, lambda _: device.wire.revocations.revoke(f" {mark:x}", True))
    return lambda name: mark in story.devices[name].wire.revocations.marks()


def a_revocation(story):
    return revoke(story, 0xABC)


def a_list(story):
    authority = story.network.authority
    authority._issue(authority.current.contents.losing([0], authority.current.number + 1))
    story.hand_list("f0")
    return lambda name: story.devices[name].hubs.current.number == authority.current.number


def an_edition(story):
    old = story.network.city
    new = revise(old, list(old.segments.values())[1:], edition=1)
    for name in story.devices:
        story.remap(name, new)
    return lambda name: all(
        link.hello is None or link.hello.map.revision for link in links_of(story, name).values()
    )


def peak_of(story, event):
    """The messages about it that a box sends in the worst half second, until all have heard."""
    sent, began = Counter(), story.now

    def count(by, to, message):
        sent[int(2 * (story.now - began))] += isinstance(message, Hello | Revoked | Sync | Members)

    story.on_sent = count
    has_heard = event(story)
    story.run_until(lambda: all(map(has_heard, story.devices)), within_s=5)
    story.run(2)
    assert all(story.status(name).gauges["steady"] for name in story.devices)
    return max(sent.values()) / len(story.devices)


@pytest.mark.long
def test_twice_the_boxes_cost_each_box_at_most_a_quarter_more():
    few, many = boxes(40), boxes(80)
    for event in a_revocation, a_list, an_edition:
        assert peak_of(many, event) <= max(1.25 * peak_of(few, event), 5), event.__name__


@pytest.mark.long
def test_half_busy_boxes_recover_under_load_from_having_lost_each_other():
    story = boxes(40)
    names = list(story.devices)
    riders = [story.phone(f"r{n}", dialable=False).name for n in range(15)]

    def play(seconds):
        """A phone joins each second. Returns the share of questions that are answered."""
        asked = []
        for _ in range(seconds):
            knows = {story.context(n): 0.5 for n in range(0, 320, 40)}
            story.phone(f"p{len(story.devices)}", knows, dialable=False)
            asked += story.load(riders, list(knows), 40, 0.6)
        return sum(bool(one.node) for one in asked) / len(asked)

    def missing():
        return sum(story.status(name).gauges["hubs_missing"] for name in names) / len(names)

    play(20)
    story.set_speed(*names, speed=0.001)
    assert play(25) < 0.2 and missing() > 20
    story.set_speed(*names, speed=0.015)
    play(30)
    assert play(15) > 0.9 and missing() == 0


@pytest.mark.sweep(quick_every=4)
@pytest.mark.parametrize("seed", range(8))
def test_revocations_that_begin_anywhere_reach_every_box_along_any_chain(seed):
    story = boxes(10, seed=seed)
    names = story.random.sample(list(story.devices), 10)
    for place, name in enumerate(names):
        others = names[place + 2 :]
        story.sever([name], [other for other in others if story.random.random() < seed / 4])
    story.run(15)
    news = [revoke(story, mark, story.random.choice(names)) for mark in range(1, 6)]
    story.run_until(lambda: all(has(name) for has in news for name in names), within_s=10)


def test_a_box_that_cannot_take_a_revocation_is_not_sent_it_for_ever(monkeypatch):
    story = boxes(4)
    deaf = story.devices["f3"].wire.revocations
    accept = type(deaf).accept
    monkeypatch.setattr(type(deaf), "accept", lambda it, item: it is not deaf and accept(it, item))
    revoke(story, 1)
    story.run(10)
    said = listen(story)
    story.run(10)
    assert [message for _, _, message in said if isinstance(message, Hello | Revoked)] == []


def test_a_revocation_reaches_the_boxes_of_another_protocol():
    story = Story(lambda host: Peer(host, PROTOCOL - (host.settings.name == "old")))
    story.boxes(["f0", "f1", "old"])
    story.run(10)
    has_heard = revoke(story, 1)
    story.run_until(lambda: has_heard("old"), within_s=2)
