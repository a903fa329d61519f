"""When a road's experts are gone, the best of the phones that they held back is called back."""

import pytest
from hivewise.routing.hub.keeper.offers import EXPERTS

from hivewise.lab.sim.story import Story
from hivewise.routing.greetings import Summary
from hivewise.routing.params import ACTIVE_S, PROBE_S, REST_S
from hivewise.routing.peer import Peer
from tests.sim.town import any_seed, listen, named

pytestmark = any_seed
ROAD = Story.context(7)
STABLE_S = 15
NUDGE_BYTES = 12
VANS = [f"van{n}" for n in range(EXPERTS)]


def held_back(seed, riders, boxes=4, links="city", nat_s=20):
    """`r0` has just begun a rest. `low` stays linked, since it is the expert for another road."""
    story = Story(Peer, seed=seed, links=links)
    story.boxes(f"f{n}" for n in range(boxes))
    for name in VANS:
        story.phone(name, {ROAD: 0.95}, dialable=False)
    story.phone("low", {ROAD: 0.2, Story.context(9): 0.8}, dialable=False)
    for n, confidence in enumerate(riders):
        story.phone(f"r{n}", {ROAD: confidence}, dialable=False, nat_s=nat_s)
    story.settle()
    story.run(2 * REST_S)
    summary = story.devices["r0"].router.summary
    story.run_until(lambda: summary.rest_until > story.devices["r0"].agenda.now + 115, 2 * REST_S)
    story.run(ACTIVE_S)
    assert not story.status("r0").neighbours
    return story


def is_answered_by_the_best(story, boxes=None):
    boxes = boxes or named(story, "f")
    story.load(boxes[:1], [ROAD], 2, STABLE_S)
    asked = story.load(boxes, [ROAD], 10, 10)
    return sum(one.node == "r0" for one in asked) >= 0.9 * len(asked)


@pytest.mark.parametrize("how", ["leave", "kill", "partition"])
@pytest.mark.parametrize(("boxes", "links"), [(1, "city"), (12, "city"), (4, "mobile")])
@pytest.mark.sweep(quick_every=5)
def test_a_runner_up_behind_a_forgetful_nat_is_recalled(seed, how, boxes, links):
    story = held_back(seed, [0.8, 0.6], boxes, links)
    getattr(story, how)(*VANS)
    assert is_answered_by_the_best(story)


def test_the_next_is_recalled_if_the_best_has_gone_too(seed):
    story = held_back(seed, [0.6, 0.7, 0.8], boxes=1)
    story.kill("r1", "r2")
    story.leave(*VANS)
    assert is_answered_by_the_best(story)


def test_a_phone_that_is_linked_for_its_questions_is_recalled(seed):
    story = held_back(seed, [0.8])
    story.load(["r0"], [Story.context(9)], 1, 5)
    story.leave(*VANS)
    assert is_answered_by_the_best(story)


def test_a_phone_that_says_that_it_has_moved_is_recalled_at_its_new_address(seed):
    story = held_back(seed, [0.8])
    story.move("r0")
    story.network.call(story.devices["r0"], lambda router: router.notify("network_changed"))
    story.run(PROBE_S)
    story.leave(*VANS)
    assert is_answered_by_the_best(story)


def test_a_crowd_is_not_recalled_where_one_will_do(seed):
    story = held_back(seed, [0.8 - n / 200 for n in range(60)], boxes=1)
    riders = [story.devices[name] for name in named(story, "r")]
    resting = {r.name for r in riders if r.router.summary.rest_until > r.agenda.now + STABLE_S}
    said = listen(story)
    story.leave(*VANS)
    story.run(STABLE_S - 1)
    assert len(resting) > 10 and len(resting & {by for by, _, _ in said}) <= 2


def test_forged_nudges_bring_few_calls(seed):
    story = held_back(seed, [0.8], boxes=1)
    said = listen(story)
    for _ in range(100):
        story.network.call(
            story.devices["r0"],
            lambda peer: peer.links.endpoint.nudged(story.devices["f0"].address, 0),
        )
        story.run(PROBE_S / 20)
    assert 0 < sum(by == "r0" and isinstance(one, Summary) for by, _, one in said) <= 6


def test_a_phone_with_a_poor_offer_is_recalled_when_it_is_the_best_that_is_left(seed):
    story = held_back(seed, [0.25])
    story.leave(*VANS)
    assert is_answered_by_the_best(story)


def test_a_runner_up_is_recalled_though_its_agent_has_restarted(seed):
    story = held_back(seed, [0.8], boxes=1)
    story.start("f0")
    story.leave(*VANS)
    story.run(STABLE_S)
    assert is_answered_by_the_best(story)


@pytest.mark.parametrize("nat_s", [20, 30])
@pytest.mark.parametrize("after_s", [4, 12])
@pytest.mark.parametrize("how", ["leave", "kill"])
def test_the_next_is_recalled_when_the_recalled_runner_up_leaves_too(seed, how, after_s, nat_s):
    story = held_back(seed, [0.6, 0.8], boxes=1, nat_s=nat_s)
    for van in VANS:
        story.publish(van, {ROAD: 0})
    story.run(after_s)
    assert story.ask("f0", ROAD).node == "r1"
    getattr(story, how)("r1")
    assert is_answered_by_the_best(story)


@pytest.mark.parametrize("rested_s", [13, 16, 20, 34])
def test_a_runner_up_is_recalled_behind_a_nat_of_15_s(seed, rested_s):
    story = held_back(seed, [0.8], nat_s=15)
    story.start("r0")  # in this run it has never been an expert, and has not tried its NAT
    story.run(5)
    story.run_until(lambda: not story.status("r0").neighbours, 2 * REST_S)
    story.run(rested_s)
    story.leave(*VANS)
    assert is_answered_by_the_best(story)


def test_a_nudge_draws_a_reply_only_from_an_agent_that_wants_the_phone(seed):
    story = held_back(seed, [0.8], boxes=2)
    senders = []
    story.network.on_send = lambda by, to, _: senders.append((by.name, to.name))
    story.run(60)
    assert {by for by, to in senders if "r0" in (by, to)} == {"r0"}


def test_two_hubs_do_not_answer_each_other_s_nudges(seed):
    story = held_back(seed, [0.8], boxes=2)
    sizes, forged = [], story.devices["f1"].address
    story.network.on_send = lambda by, to, size: sizes.extend([size] * (by.kind == to.kind))
    story.network.call(story.devices["f0"], lambda peer: peer.links.endpoint.nudged(forged, 1))
    story.run(1)
    assert sizes.count(NUDGE_BYTES) == 1


def test_a_replayed_nudge_does_not_move_the_phone(seed):
    story, heard = held_back(seed, [0.8], boxes=1, nat_s=60), []
    endpoint = story.devices["f0"].router.links.endpoint
    take = endpoint.on_nudge
    endpoint.on_nudge = lambda by, token: (heard.append(token), take(by, token))
    story.run_until(lambda: heard, 35)
    story.network.call(story.devices["f0"], lambda _: take(story.devices["low"].address, heard[0]))
    story.leave(*VANS)
    story.run(3)
    assert story.ask("f0", ROAD).node == "r0"
